//! Authorization, retransmission, timeouts and overload.

use std::time::Duration;

use flooddrop_core::{ConnectionId, LinkEvent, RuleId};
use flooddrop_log::{
    FORMAT_VERSION, LogServer, Operation, Proposal, REQUEST_TIMEOUT, RefusalKind, Request,
};

use crate::fixture::*;
use crate::fleet::{Fleet, OPERATOR_TOKEN, REPLICA_COUNT, build_replica_endpoint, get_agent_id};

#[test]
fn an_agent_without_the_token_can_only_propose() {
    let mut fleet = Fleet::start(1, 6);
    let index = fleet.rank_agents(0)[5];
    let rule_id = get_rule_id(fleet.execute_operation(index, build_proposal(NARROW_MATCH)));
    assert_eq!(
        fleet
            .leader_state()
            .rules()
            .get(rule_id)
            .unwrap()
            .decode()
            .author
            .server,
        get_agent_id(index)
    );
    let cursor = fleet.leader_state().cursor();
    for token in [None, Some("read-only-token".into())] {
        for operation in [
            build_create(1),
            build_import(5000),
            Operation::Withdraw(rule_id),
            Operation::AdoptLog { unix_ms: 1 },
        ] {
            let id = fleet.agents[index].client.submit(
                fleet.now,
                Request {
                    token: token.clone(),
                    ..operation.into()
                },
            );
            assert_eq!(
                get_refusal_kind(fleet.wait_for_reply(index, id)),
                RefusalKind::Unauthorized
            );
        }
    }
    assert_eq!(fleet.leader_state().cursor(), cursor);
}

#[test]
fn a_revoked_relay_is_disconnected_and_replaced() {
    let mut fleet = Fleet::start(1, 6);
    let ranked = fleet.rank_agents(0);
    fleet
        .execute_operation(
            ranked[5],
            Operation::SetRevoked(get_agent_id(ranked[0]), true),
        )
        .unwrap();
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(
        get_refusal_kind(fleet.execute_operation(ranked[0], build_proposal(NARROW_MATCH))),
        RefusalKind::Unavailable
    );
    fleet.execute_operation(ranked[5], build_create(1)).unwrap();
    fleet.run_for(Duration::from_millis(10));
    let rule_counts: Vec<_> = ranked
        .iter()
        .map(|index| fleet.agents[*index].client.state().rules().len())
        .collect();
    assert_eq!(rule_counts, [0, 1, 1, 1, 1, 1]);
}

#[test]
fn a_request_applies_exactly_once_whenever_the_leader_fails() {
    for failure_delay_ms in (0..450).step_by(50) {
        let mut fleet = Fleet::start(1, 6);
        let index = fleet.rank_agents(0)[5];
        let id = fleet.submit_operation(index, build_create(1));
        fleet.run_for(Duration::from_millis(failure_delay_ms));
        fleet
            .network
            .servers_without_wan
            .insert(build_replica_endpoint(0).identity.server);
        fleet.elect_leader(1);
        let rule_id = get_rule_id(fleet.wait_for_reply(index, id));
        assert!(
            fleet.agents[index]
                .client
                .state()
                .rules()
                .get(rule_id)
                .is_some(),
            "the reply precedes its batch"
        );
        fleet.run_for(Duration::from_secs(2));
        assert_eq!(fleet.leader_state().rules().len(), 1);
    }
}

#[test]
fn a_request_held_in_a_partition_times_out_and_is_void_after_20_s() {
    let mut fleet = Fleet::start(1, 6);
    fleet
        .network
        .servers_without_wan
        .extend((0..6).map(get_agent_id));
    assert_eq!(
        get_refusal_kind(fleet.execute_operation(0, build_create(1))),
        RefusalKind::Unavailable
    );
    fleet.run_for(Duration::from_secs(11));
    fleet.network.servers_without_wan.clear();
    fleet.run_for(Duration::from_secs(5));
    assert!(fleet.leader_state().rules().is_empty());
}

#[test]
fn overload_is_refused_and_delays_no_withdrawal_or_proposal() {
    let mut fleet = Fleet::start(1, 3);
    let rule_id = get_rule_id(fleet.execute_operation(0, build_create(1)));
    for index in 0..70_000 {
        fleet.submit_operation(usize::from(index >= 40_000), build_create(index));
    }
    let urgent_ids = [Operation::Withdraw(rule_id), build_proposal(NARROW_MATCH)]
        .map(|operation| fleet.submit_operation(0, operation));
    fleet.run_for(Duration::from_millis(440));
    assert!(
        urgent_ids
            .iter()
            .all(|id| fleet.agents[0].replies[id].is_ok())
    );
    fleet.run_for(Duration::from_secs(2));
    let replies: Vec<_> = fleet
        .agents
        .iter()
        .flat_map(|agent| agent.replies.values())
        .collect();
    let refusals: Vec<_> = replies
        .iter()
        .filter_map(|reply| reply.as_ref().err())
        .collect();
    assert_eq!(replies.len(), 70_003);
    assert!(
        !refusals.is_empty()
            && refusals
                .iter()
                .all(|refusal| refusal.kind == RefusalKind::Overloaded)
    );
    assert_eq!(fleet.leader_state().rules().len(), 70_001 - refusals.len());
}

#[test]
fn repeated_failovers_retransmit_a_window_and_not_the_backlog() {
    let count_wan_bytes = |request_count: u64| {
        let mut fleet = Fleet::start(1, 1);
        for number in 0..request_count {
            fleet.submit_operation(0, Operation::Withdraw(RuleId::Global(number)));
        }
        // Each leader is replaced before it can commit a request.
        for leader_index in 1..=8 {
            fleet.elect_leader(leader_index % REPLICA_COUNT);
            fleet.run_for(Duration::from_millis(250));
        }
        let byte_count = fleet.network.wan_byte_count;
        fleet.run_for(Duration::from_secs(3));
        let replies = fleet.agents[0].replies.values();
        let answered =
            replies.filter(|reply| get_refusal_kind((*reply).clone()) == RefusalKind::NotFound);
        assert_eq!(answered.count() as u64, request_count);
        byte_count
    };
    let [small, large] = [5000, 50_000].map(count_wan_bytes);
    assert!(
        large < small * 2,
        "{large} bytes, and {small} for a tenth of the backlog"
    );
}

#[test]
fn a_backlog_that_is_timing_out_does_not_starve_later_requests() {
    let mut fleet = Fleet::start(1, 1);
    fleet.replicas[0].set_leader(fleet.now, false);
    let mut ids = Vec::new();
    for step in 0..1000 {
        if step == 900 {
            fleet.elect_leader(1);
        }
        let withdraw =
            |number| fleet.submit_operation(0, Operation::Withdraw(RuleId::Global(number)));
        ids.extend((0..140).map(withdraw));
        fleet.run_for(Duration::from_millis(10));
    }
    fleet.run_for(Duration::from_millis(500));
    let last_id = ids[900 * 140 - 1];
    let reply = fleet.agents[0].replies[&last_id].clone();
    assert_eq!(get_refusal_kind(reply), RefusalKind::NotFound);
}

#[test]
fn requests_that_time_out_reopen_the_send_window() {
    let mut fleet = Fleet::start(1, 1);
    // Turns each request into a keepalive, so that it is lost without a change of route.
    fleet.network.corrupt_frame = Some(Box::new(|frame| {
        if frame.windows(4).any(|window| window == b"lost") {
            vec![FORMAT_VERSION, 0].into()
        } else {
            frame
        }
    }));
    for index in 0..10_000 {
        let request = Request {
            reason: Some("lost".into()),
            ..build_create(index).into()
        };
        fleet.agents[0].client.submit(fleet.now, request);
    }
    fleet.run_for(REQUEST_TIMEOUT);
    assert_eq!(fleet.replicas[0].get_statistics().refusal_counts, [].into());
    fleet.execute_operation(0, build_create(1)).unwrap();
}

#[test]
fn a_relay_sees_no_token_and_cannot_alter_a_request() {
    let mut fleet = Fleet::start(1, 6);
    fleet.network.corrupt_frame = Some(Box::new(|frame| {
        let find_text = |text: &str| {
            frame
                .windows(text.len())
                .position(|window| window == text.as_bytes())
        };
        assert_eq!(find_text(OPERATOR_TOKEN), None);
        let mut altered = frame.to_vec();
        if let Some(index) = find_text("original reason") {
            altered[index] = b'O';
        }
        altered.into()
    }));
    let index = fleet.rank_agents(0)[5];
    let request = Request {
        token: Some(OPERATOR_TOKEN.into()),
        reason: Some("original reason".into()),
        ..build_create(1).into()
    };
    let id = fleet.agents[index].client.submit(fleet.now, request);
    assert_eq!(
        get_refusal_kind(fleet.wait_for_reply(index, id)),
        RefusalKind::Unauthorized
    );
    fleet.execute_operation(index, build_create(1)).unwrap();
}

#[test]
fn a_replayed_request_is_counted_and_changes_nothing() {
    let mut fleet = Fleet::start(1, 1);
    let (sender, frames) = std::sync::mpsc::channel();
    fleet.network.corrupt_frame = Some(Box::new(move |frame| {
        if frame.windows(8).any(|window| window == b"replayed") {
            sender.send(frame.clone()).unwrap();
        }
        frame
    }));
    let request = Request {
        token: Some(OPERATOR_TOKEN.into()),
        reason: Some("replayed".into()),
        ..build_create(1).into()
    };
    let id = fleet.agents[0].client.submit(fleet.now, request);
    let rule_id = get_rule_id(fleet.wait_for_reply(0, id));
    fleet
        .execute_operation(0, Operation::Withdraw(rule_id))
        .unwrap();
    let (frame, peer) = (
        frames.recv().unwrap(),
        fleet.build_agent_endpoint(0).identity,
    );
    // The second replay comes after the reply has left the cache.
    for connection in [1000, 1001].map(ConnectionId::Inbound) {
        for event in [
            LinkEvent::Connected(connection, peer),
            LinkEvent::Frame(connection, frame.clone()),
        ] {
            fleet.replicas[0].handle_link_event(fleet.now, event);
        }
        fleet.run_for(Duration::from_secs(21));
    }
    let statistics = fleet.replicas[0].get_statistics();
    assert_eq!(statistics.duplicate_request_count, 2);
    assert_eq!(
        statistics.refusal_counts,
        [(RefusalKind::Unavailable, 1)].into()
    );
    assert!(fleet.leader_state().rules().is_empty());
}

#[test]
fn full_churn_is_batched_but_a_new_flood_is_not() {
    let mut fleet = Fleet::start(1, 3);
    let mut revisions = std::collections::BTreeSet::new();
    let mut proposal_id = None;
    for step in 0..1000 {
        (0..6).for_each(|index| _ = fleet.submit_operation(1, build_create(index)));
        match step {
            505 => proposal_id = Some(fleet.submit_operation(0, build_proposal(NARROW_MATCH))),
            712 => assert!(fleet.agents[0].replies[&proposal_id.unwrap()].is_ok()),
            _ => {}
        }
        fleet.run_for(Duration::from_millis(2));
        revisions.insert(fleet.leader_state().revision());
    }
    assert!(revisions.len() < 80, "{} batches in 2 s", revisions.len());
}

#[test]
fn sustained_new_floods_make_ten_batches_a_second_and_delay_no_withdrawal() {
    let mut fleet = Fleet::start(1, 2);
    let rule_id = get_rule_id(fleet.execute_operation(0, build_create(1)));
    let mut revisions = std::collections::BTreeSet::new();
    for step in 0..2500 {
        fleet.submit_operation(1, Operation::Propose(Proposal::new(build_host_match(step))));
        match step {
            1505 => _ = fleet.submit_operation(0, Operation::Withdraw(rule_id)),
            1658 => assert!(fleet.leader_state().rules().get(rule_id).is_none()),
            _ => {}
        }
        fleet.run_for(Duration::from_millis(2));
        revisions.insert(fleet.leader_state().revision());
    }
    assert!(revisions.len() <= 60, "{} batches in 5 s", revisions.len());
    fleet.run_for(Duration::from_millis(420));
    assert_eq!(fleet.leader_state().rules().len(), 2500);
}

#[test]
fn victims_that_every_site_reports_are_mostly_not_sent() {
    let mut fleet = Fleet::start(40, 1);
    for (site, victim) in (0..40).flat_map(|site| (0..1000).map(move |victim| (site, victim))) {
        fleet.submit_operation(
            site,
            Operation::Propose(Proposal::new(build_host_match(victim))),
        );
    }
    let delay = fleet.wait_until(Duration::from_millis(1500), |fleet| {
        fleet
            .agents
            .iter()
            .all(|agent| (agent.client.state().rules().len(), agent.replies.len()) == (1000, 1000))
    });
    let statistics = fleet.replicas[0].get_statistics();
    println!("{delay:?}, {statistics:?}");
    assert_eq!(statistics.saved_request_count, 1000);
    assert!(statistics.redundant_proposal_count < 15_000);
}

#[test]
fn slow_consensus_holds_back_and_then_refuses_routine_writes() {
    let mut fleet = Fleet::start(1, 1);
    fleet.execute_operation(0, build_create(0)).unwrap();
    // 10,000 operations a second, of the 40,000 that are offered.
    fleet.commit_time_per_byte = Duration::from_micros(2);
    let mut withdrawal_id = None;
    for step in 0..400 {
        (0..400).for_each(|index| _ = fleet.submit_operation(0, build_create(index)));
        if step == 300 {
            withdrawal_id = Some(fleet.submit_operation(0, Operation::Withdraw(RuleId::Global(1))));
        }
        fleet.run_for(Duration::from_millis(10));
    }
    let delay = fleet.wait_until(Duration::from_secs(9), |fleet| {
        fleet.agents[0]
            .replies
            .contains_key(&withdrawal_id.unwrap())
    });
    assert_eq!(delay, Duration::ZERO, "the withdrawal took over 1 s");
    let statistics = fleet.replicas[0].get_statistics();
    assert!(statistics.saved_request_count > 20_000, "{statistics:?}");
    let replies = fleet.agents[0].replies.values();
    let refusals = replies.filter_map(|reply| reply.as_ref().err());
    let overload_count = refusals
        .filter(|refusal| refusal.kind == RefusalKind::Overloaded)
        .count();
    assert!(overload_count > 50_000, "{overload_count} refusals");
}

#[test]
fn writes_in_transit_through_a_revoked_relay_are_saved() {
    let mut fleet = Fleet::start(1, 6);
    let ranked = fleet.rank_agents(0);
    fleet.submit_operation(
        ranked[1],
        Operation::SetRevoked(get_agent_id(ranked[0]), true),
    );
    let mut requests = Vec::new();
    for _ in 0..40 {
        for &index in &ranked[2..] {
            requests.push((index, fleet.submit_operation(index, build_create(1))));
        }
        fleet.run_for(Duration::from_millis(10));
    }
    for (index, id) in requests {
        fleet.wait_for_reply(index, id).unwrap();
    }
}

#[test]
fn a_forwarded_write_is_repeated_after_a_handover_or_a_failed_forward() {
    for notify_follower in [
        LogServer::record_leader_change,
        LogServer::record_forwarding_failure,
    ] {
        let mut fleet = Fleet::start(1, 1);
        let replicas = [0, 1].map(|index| build_replica_endpoint(index).identity.server);
        fleet
            .network
            .one_way_cuts
            .extend(replicas.map(|replica| (replica, get_agent_id(0))));
        fleet.run_for(Duration::from_secs(3));
        let id = fleet.submit_operation(0, build_create(1));
        let is_forwarding =
            |replica: &LogServer| replica.get_statistics().pending_request_count > 0;
        fleet.wait_until(Duration::from_secs(1), |fleet| {
            is_forwarding(&fleet.replicas[0])
        });
        fleet.elect_leader(1);
        let follower = fleet.replicas.iter().position(is_forwarding);
        notify_follower(&mut fleet.replicas[follower.unwrap()], fleet.now);
        fleet.wait_for_reply(0, id).unwrap();
    }
}

#[test]
fn a_saved_write_is_not_confirmed_by_a_server_that_has_not_applied_it() {
    let mut fleet = Fleet::start(1, 6);
    let index = fleet.rank_agents(0)[0];
    // The version byte, the variant `Chunk`, and `is_first`: without it, no record is complete.
    fleet.network.corrupt_frame = Some(Box::new(|frame| match &frame[..] {
        [FORMAT_VERSION, 8, 1, rest @ ..] => [&[FORMAT_VERSION, 8, 0], rest].concat().into(),
        _ => frame,
    }));
    let refusal = fleet.execute_operation(index, build_create(1)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unavailable);
    assert!(
        refusal.message.contains("was saved at revision"),
        "{refusal}"
    );
}
