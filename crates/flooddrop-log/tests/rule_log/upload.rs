//! Long imports and feeds, which travel in parts and are saved or refused whole.

mod step_expiry;
mod steps;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{Family, FeatureLevel, Mode, Policy, Prefix, Rule, SiteId};
use flooddrop_log::{
    Effect, Operation, REQUEST_TIMEOUT, RefusalKind, Reply, Request, RequestId, RuleSpec, SetSpec,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::egress::{LoadedFleet, MAX_URGENT_LATENCY};
use crate::fixture::*;
use crate::fleet::{Fleet, OPERATOR_TOKEN, build_replica_endpoint, get_agent_id};
use crate::slow_links::build_random_import;

/// The format's version, and the first variant of a subscriber's frame.
const KEEPALIVE_FRAME: Bytes = Bytes::from_static(&[flooddrop_log::FORMAT_VERSION, 0]);

fn build_feed(indexes: impl Iterator<Item = u32>, ttl_s: u64) -> Operation {
    let build_spec = |index| RuleSpec {
        ttl: Some(Duration::from_secs(ttl_s)),
        ..build_drop_spec(index)
    };
    Operation::ReplaceFeed {
        name: "bots".into(),
        rules: indexes.map(build_spec).collect(),
    }
}

fn build_random_set(address_count: usize, seed: u64) -> Operation {
    let mut random = SmallRng::seed_from_u64(seed);
    let build_range = |_| Prefix::new(Family::V4, random.random(), 32).into();
    Operation::ReplaceSet(SetSpec {
        name: "bots".into(),
        entry_count: address_count,
        confirm_broad: false,
        content: SourceSet::from_ranges((0..address_count).map(build_range).collect()).into(),
    })
}

fn submit_with_key(
    fleet: &mut Fleet,
    agent_index: usize,
    token: &str,
    operation: Operation,
) -> RequestId {
    let request = Request {
        token: Some(token.into()),
        idempotency_key: Some("key".into()),
        ..operation.into()
    };
    fleet.agents[agent_index].client.submit(fleet.now, request)
}

fn execute_with_key(fleet: &mut Fleet, agent_index: usize, operation: Operation) -> Reply {
    let id = submit_with_key(fleet, agent_index, OPERATOR_TOKEN, operation);
    fleet.wait_for_reply(agent_index, id)
}

#[track_caller]
fn assert_agents_equal_leader(fleet: &mut Fleet) {
    fleet.wait_until_current(Duration::from_secs(3));
    for client in fleet.iter_running_clients() {
        assert!(client.state().rules() == fleet.leader_state().rules());
    }
}

/// Returns the rules without what depends on the time of the write.
fn list_timeless_rules(fleet: &Fleet) -> Vec<Rule> {
    let rules = fleet.leader_state().rules().iter();
    let remove_times = |rule: Rule| Rule {
        created_at_unix_ms: 0,
        expires_at_unix_ms: rule.expires_at_unix_ms.map(|_| 0),
        ..rule
    };
    rules.map(|rule| remove_times(rule.decode())).collect()
}

#[test]
fn uploads_have_the_results_of_whole_requests() {
    let build_varied_spec = |index: u32| RuleSpec {
        ttl: index
            .is_multiple_of(3)
            .then(|| Duration::from_secs(1000 + u64::from(index))),
        mode: [Mode::Enforce, Mode::Observe][index as usize / 700 % 2],
        sites: [2, 1, 2].map(SiteId)[..index as usize % 4].to_vec(),
        ..build_drop_spec(index)
    };
    let list = |indexes: std::ops::Range<u32>| indexes.map(build_varied_spec).collect::<Vec<_>>();
    let mut invalid = list(0..5000);
    invalid[4321].ttl = Some(Duration::ZERO);
    let operations = [
        Operation::Import([list(0..3000), list(0..3000)].concat()),
        build_feed(0..6000, 100),
        build_feed((2000..9000).rev().filter(|index| index % 7 > 0), 1000),
        Operation::ImportWithFeeds {
            rules: list(0..10),
            feeds: [("bots", 8000..12_000), ("empty", 0..0), ("other", 0..3000)]
                .map(|(name, indexes)| (name.into(), list(indexes)))
                .into(),
        },
        Operation::ReplaceFeed {
            name: "bots".into(),
            rules: list(5000..10_000),
        },
        Operation::Import(invalid),
        build_import(100_000),
        build_feed(0..0, 1),
    ];
    let [mut whole, mut uploaded] = [FeatureLevel::V3, FeatureLevel::V4]
        .map(|level| Fleet::start_from(&TestLog::with_level(build_policy(), level).machine));
    for operation in operations {
        let [expected, actual] = [&mut whole, &mut uploaded].map(|fleet| {
            let reply = fleet.execute_operation(0, operation.clone());
            reply.map(|outcome| (outcome.rule, outcome.effect))
        });
        assert_eq!(actual, expected);
        assert!(list_timeless_rules(&uploaded) == list_timeless_rules(&whole));
        assert_agents_equal_leader(&mut uploaded);
    }
    assert!(uploaded.leader_state().revision() > whole.leader_state().revision());
}

#[test]
fn an_import_and_a_feeds_changes_delay_no_urgent_write_on_a_slow_link() {
    let mut loaded = LoadedFleet::start(100.0);
    // The last two only move the expiry of all rules, which then end together.
    for operation in [
        build_random_import(100_000),
        build_feed(0..50_000, 100),
        build_feed(0..50_000, 2),
    ] {
        let id = loaded.fleet.submit_operation(0, operation);
        let report = loaded.run_load(9, 1000, build_create);
        assert!(loaded.fleet.agents[0].replies[&id].is_ok());
        assert!(
            report.max_urgent_latency <= MAX_URGENT_LATENCY && report.refused_count == 0,
            "{report:?}"
        );
    }
    assert_eq!(loaded.fleet.leader_state().list_feeds(|_| true), []);
}

#[test]
fn a_large_set_delays_no_urgent_write_on_a_slow_link() {
    let mut loaded = LoadedFleet::start(100.0);
    let operation = build_random_set(500_000, 1);
    let id = loaded.fleet.submit_operation(0, operation.clone());
    let report = loaded.run_load(9, 1000, build_create);
    assert!(loaded.fleet.agents[0].replies[&id].is_ok());
    assert!(
        report.max_urgent_latency <= MAX_URGENT_LATENCY,
        "{report:?}"
    );
    let Operation::ReplaceSet(spec) = operation else {
        unreachable!()
    };
    for client in loaded.fleet.iter_running_clients() {
        assert!(client.state().sets()["bots"].content == spec.content);
    }
}

#[test]
fn only_the_changed_chunks_of_a_set_are_streamed() {
    let mut fleet = Fleet::start(2, 1);
    let Operation::ReplaceSet(mut spec) = build_random_set(50_000, 1) else {
        unreachable!()
    };
    let chunks = spec.content.chunks().to_vec();
    let last_changed = [&chunks[..chunks.len() - 2], &chunks[chunks.len() - 1..]].concat();
    // Each streamed part, the set and the release of the parts take a revision.
    let first_count = chunks.len() as u64 + 2;
    for (chunks, revision_count) in [
        (chunks.clone(), first_count),
        (chunks, 0),
        (last_changed, 3),
    ] {
        spec.content = SourceSet::from_chunks(chunks).into();
        let revision = fleet.leader_state().revision().0;
        (fleet.execute_operation(0, Operation::ReplaceSet(spec.clone()))).unwrap();
        fleet.wait_until_current(Duration::from_secs(3));
        let state = fleet.agents[1].client.state();
        assert_eq!(state.revision().0 - revision, revision_count);
        assert!(state.sets() == fleet.leader_state().sets());
        assert!(state.sets()["bots"].content == spec.content);
    }
}

#[test]
fn an_unchanged_feed_takes_no_revision() {
    let mut fleet = Fleet::start(1, 1);
    fleet
        .execute_operation(0, build_feed(0..10_000, 1000))
        .unwrap();
    let cursor = fleet.leader_state().cursor();
    let outcome = fleet
        .execute_operation(0, build_feed(0..10_000, 1000))
        .unwrap();
    assert_eq!(
        outcome.effect,
        Effect::FeedReplaced(flooddrop_log::FeedChangeCounts::default())
    );
    assert_eq!(fleet.leader_state().cursor(), cursor);
}

#[test]
fn an_import_is_saved_whole_whenever_the_leader_fails() {
    for failure_delay_ms in (150..2000).step_by(200) {
        let mut fleet = Fleet::start(2, 2);
        let (id, start) = (fleet.submit_operation(0, build_import(20_000)), fleet.now);
        let mut rule_counts = BTreeSet::new();
        while !fleet.agents[0].replies.contains_key(&id) {
            if fleet.now - start == Duration::from_millis(failure_delay_ms) {
                let leader = build_replica_endpoint(0).identity.server;
                fleet.kill_server(leader);
                fleet.elect_leader(1);
                // A replica that starts from a snapshot has the parts too.
                let machine = fleet.copy_leader_machine();
                fleet.replicas[2].install_snapshot(fleet.now, machine);
            }
            fleet.run_for(Duration::from_millis(10));
            // A server that holds a part must know that it belongs to a saved list of all rules.
            rule_counts.extend(fleet.iter_running_clients().map(|client| {
                let (rules, lists) = (client.state().rules(), client.state().unfinished_lists());
                lists
                    .first()
                    .map_or_else(|| rules.len(), |list| list.change_count)
            }));
        }
        assert!(
            fleet.agents[0].replies[&id].is_ok(),
            "{failure_delay_ms} ms"
        );
        assert_eq!(rule_counts, [0, 20_000].into());
        let ids = fleet.leader_state().rules().iter();
        assert!(ids.map(|rule| rule.decode_id().number()).eq(1..=20_000));
        assert_agents_equal_leader(&mut fleet);
    }
}

#[test]
fn a_server_that_starts_during_an_import_gets_the_parts_in_its_snapshot() {
    let mut fleet = Fleet::start(2, 1);
    fleet.commit_latency = Duration::from_millis(800);
    let (id, revision) = (
        fleet.submit_operation(0, build_import(90_000)),
        fleet.leader_state().revision(),
    );
    fleet.wait_until(Duration::from_secs(1), |fleet| {
        fleet.leader_state().revision() > revision
    });
    fleet.restart_agent(1, flooddrop_log::LogState::default());
    fleet.wait_until(Duration::from_secs(2), |fleet| {
        fleet.agents[1].snapshot_count == 1
    });
    assert!(fleet.agents[1].client.state().rules().is_empty());
    fleet.wait_for_reply(0, id).unwrap();
    assert_agents_equal_leader(&mut fleet);
    assert_eq!(fleet.agents[1].snapshot_count, 1);
}

#[test]
fn an_import_that_outlasts_its_timeout_continues_under_the_same_key() {
    let mut fleet = LoadedFleet::start(20.0).fleet;
    let import = build_random_import(70_000);
    let refusal = execute_with_key(&mut fleet, 0, import.clone()).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unavailable);
    assert!(refusal.message.contains("changed no rule"), "{refusal}");
    assert!(fleet.leader_state().rules().is_empty());
    let mut retries = (1..10).map(|index| execute_with_key(&mut fleet, index, import.clone()));
    retries.find(Result::is_ok).unwrap().unwrap();
    assert_eq!(fleet.leader_state().rules().len(), 70_000);
}

#[test]
fn a_repeated_key_gets_the_first_outcome_also_across_an_upgrade() {
    let mut fleet = Fleet::start_at_level_3(1, 1);
    let outcome = execute_with_key(&mut fleet, 0, build_import(5000)).unwrap();
    fleet
        .execute_operation(0, Operation::RaiseFeatureLevel(FeatureLevel::V4))
        .unwrap();
    assert_eq!(
        execute_with_key(&mut fleet, 0, build_import(5000)),
        Ok(outcome)
    );
    let conflict = execute_with_key(&mut fleet, 0, build_import(5001));
    assert_eq!(get_refusal_kind(conflict), RefusalKind::IdempotencyConflict);
    assert_eq!(fleet.leader_state().rules().len(), 5000);
}

#[test]
fn a_list_above_the_rule_limit_is_refused_before_its_upload() {
    let policy = Policy {
        rule_limit: 1000,
        ..build_policy()
    };
    let mut fleet = Fleet::start_from(&TestLog::new(policy).machine);
    let revision = fleet.leader_state().revision();
    let reply = fleet.execute_operation(0, build_import(20_000));
    assert_eq!(get_refusal_kind(reply), RefusalKind::RuleLimit);
    assert_eq!(
        fleet.leader_state().revision(),
        revision,
        "servers received parts"
    );
}

#[test]
fn the_parts_of_an_abandoned_or_refused_import_are_released() {
    let mut fleet = Fleet::start(1, 1);
    let count_bytes = |fleet: &Fleet| fleet.agents[0].client.state().encode_snapshot().len();
    let max_bytes = count_bytes(&fleet) + 100;
    let mut specs: Vec<_> = (0..20_000).map(build_drop_spec).collect();
    specs[19_999].ttl = Some(Duration::ZERO);
    let reply = fleet.execute_operation(0, Operation::Import(specs));
    assert_eq!(get_refusal_kind(reply), RefusalKind::Invalid);
    assert_agents_equal_leader(&mut fleet);
    assert!(count_bytes(&fleet) < max_bytes);
    fleet.submit_operation(0, build_import(90_000));
    fleet.run_for(Duration::from_millis(300));
    fleet.restart_agent(0, flooddrop_log::LogState::default());
    fleet.run_for(REQUEST_TIMEOUT);
    assert!(count_bytes(&fleet) > max_bytes);
    fleet.run_for(Duration::from_mins(2));
    assert!(count_bytes(&fleet) < max_bytes && fleet.leader_state().rules().is_empty());
}

#[test]
fn an_unchanged_feed_that_outlasts_its_timeout_continues_under_the_same_key() {
    let mut fleet = Fleet::start(2, 1);
    let feed = build_feed(0..90_000, 1000);
    fleet.execute_operation(0, feed.clone()).unwrap();
    fleet.run_for(Duration::from_secs(5));
    fleet.commit_latency = Duration::from_secs(5);
    let refusal = execute_with_key(&mut fleet, 0, feed.clone()).unwrap_err();
    assert!(refusal.message.contains("changed no rule"), "{refusal}");
    let mut retries = (1..5).map(|index| execute_with_key(&mut fleet, index % 2, feed.clone()));
    retries.find(Result::is_ok).unwrap().unwrap();
}

#[test]
fn the_retry_of_a_saved_import_uploads_nothing() {
    let mut fleet = Fleet::start(2, 1);
    let outcome = execute_with_key(&mut fleet, 0, build_import(90_000)).unwrap();
    let cursor = fleet.leader_state().cursor();
    fleet.commit_latency = Duration::from_secs(2);
    assert_eq!(
        execute_with_key(&mut fleet, 1, build_import(90_000)),
        Ok(outcome)
    );
    assert_eq!(fleet.leader_state().cursor(), cursor);
}

#[test]
fn concurrent_imports_with_one_key_get_one_outcome() {
    for delay_ms in (0..2000).step_by(400) {
        let mut fleet = Fleet::start(2, 1);
        let first_id = submit_with_key(&mut fleet, 0, OPERATOR_TOKEN, build_import(20_000));
        fleet.run_for(Duration::from_millis(delay_ms));
        let second = execute_with_key(&mut fleet, 1, build_import(20_000));
        assert_eq!(second, Ok(fleet.wait_for_reply(0, first_id).unwrap()));
        assert_eq!(fleet.leader_state().rules().len(), 20_000);
        assert_agents_equal_leader(&mut fleet);
    }
}

#[test]
fn an_import_whose_token_is_revoked_saves_nothing_and_another_token_can_repeat_it() {
    let mut fleet = Fleet::start(1, 1);
    let spec = crate::tokens::build_spec();
    let revocation = Operation::RevokeToken(spec.name.clone());
    fleet
        .execute_operation(0, Operation::CreateToken(spec))
        .unwrap();
    let id = submit_with_key(&mut fleet, 0, crate::tokens::SECRET, build_import(50_000));
    fleet.run_for(Duration::from_millis(200));
    fleet.execute_operation(0, revocation).unwrap();
    let reply = fleet.wait_for_reply(0, id);
    assert_eq!(get_refusal_kind(reply), RefusalKind::Unauthorized);
    assert!(fleet.leader_state().rules().is_empty());
    execute_with_key(&mut fleet, 0, build_import(50_000)).unwrap();
    assert_eq!(fleet.leader_state().rules().len(), 50_000);
}

#[test]
fn an_import_needs_no_retry_when_commits_are_slow() {
    let mut fleet = Fleet::start(1, 1);
    fleet.commit_latency = Duration::from_millis(1500);
    fleet.execute_operation(0, build_import(90_000)).unwrap();
}

/// A list in one record takes 400 ms, and its time on the link: another 300 ms for 100,000 rules.
/// The steps then take 90 ms to check it and 340 ms to write it, for work that takes no time here.
#[test]
fn an_import_takes_few_round_trips_on_a_fast_link() {
    let mut fleet = LoadedFleet::start(1000.0).fleet;
    for (rule_count, max_saved_ms, max_ms) in [(3000, 700, 700), (100_000, 2090, 2400)] {
        let (start, previous_count) = (fleet.now, fleet.leader_state().rules().len());
        let id = fleet.submit_operation(0, build_random_import(rule_count));
        fleet.wait_until(Duration::from_millis(max_saved_ms), |fleet| {
            fleet.agents[0].client.state().rules().len() > previous_count
        });
        fleet.wait_for_reply(0, id).unwrap();
        let duration = fleet.now - start;
        assert!(
            duration.as_millis() <= max_ms,
            "{rule_count} rules: {duration:?}"
        );
        fleet.run_for(Duration::from_secs(5));
    }
}

#[test]
fn an_import_without_a_key_continues_through_the_same_agent() {
    let mut fleet = LoadedFleet::start(20.0).fleet;
    let import = build_random_import(90_000);
    let refusal = fleet.execute_operation(0, import.clone()).unwrap_err();
    assert!(refusal.message.contains("changed no rule"), "{refusal}");
    fleet.execute_operation(0, import).unwrap();
    assert_eq!(fleet.leader_state().rules().len(), 90_000);
}

#[test]
fn concurrent_imports_of_one_list_without_a_key_are_both_saved() {
    let mut fleet = Fleet::start(1, 1);
    let ids = [0, 300].map(|delay_ms| {
        fleet.run_for(Duration::from_millis(delay_ms));
        fleet.submit_operation(0, build_import(5000))
    });
    for id in ids {
        fleet.wait_for_reply(0, id).unwrap();
    }
    assert_eq!(fleet.leader_state().rules().len(), 10_000);
}

#[test]
fn an_import_is_committed_again_if_its_commit_overtakes_a_part() {
    let mut fleet = Fleet::start(1, 1);
    let id = fleet.submit_operation(0, build_import(5000));
    // The first part waits for the frames that follow its commit.
    let (mut first_part, mut has_delayed) = (None, false);
    let release = Rc::new(Cell::new(false));
    let is_released = Rc::clone(&release);
    fleet.network.corrupt_frame = Some(Box::new(move |frame| {
        if frame.len() > 8000 && !std::mem::replace(&mut has_delayed, true) {
            first_part = Some(frame);
            return KEEPALIVE_FRAME;
        }
        let part = first_part.take_if(|_| is_released.get() && frame == KEEPALIVE_FRAME);
        part.unwrap_or(frame)
    }));
    fleet.run_for(Duration::from_secs(1));
    assert!(fleet.leader_state().rules().is_empty() && fleet.agents[0].replies.is_empty());
    release.set(true);
    fleet.wait_for_reply(0, id).unwrap();
    assert_eq!(fleet.leader_state().rules().len(), 5000);
}

#[test]
fn a_sites_urgent_writes_do_not_wait_behind_its_import() {
    for rank in [0, 1, 5] {
        let mut fleet = Fleet::start(1, 6);
        let ranked = fleet.rank_agents(0);
        // The connections share 8 Mbit/s from the site to the leader.
        fleet.network.slow_senders = fleet.get_site_agents(0).map(get_agent_id).collect();
        fleet.network.slow_receivers = [build_replica_endpoint(0).identity.server].into();
        fleet.network.slow_bytes_per_ms = 1000;
        let id = fleet.submit_operation(ranked[rank], build_random_import(90_000));
        for number in 1..=6 {
            let (start, matcher) = (fleet.now, format!("dst_addr=198.18.0.{number}"));
            (fleet.execute_operation(ranked[4], build_proposal(&matcher))).unwrap();
            assert!(
                fleet.now - start < Duration::from_millis(450),
                "rank {rank}"
            );
        }
        fleet.wait_for_reply(ranked[rank], id).unwrap();
    }
}
