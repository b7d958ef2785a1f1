//! Lists that are too long for one batch, and what other writes see of them.

use std::collections::BTreeSet;
use std::time::Duration;

use flooddrop_core::{Action, FeatureLevel, Match, Mode, Policy, Rule, RuleId, SiteId};
use flooddrop_log::{
    Command, Effect, EncodedRule, FeedChangeCounts, LogState, Operation, RefusalKind, Reply,
    RuleSpec,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::build_feed;
use crate::fixture::*;
use crate::fleet::Fleet;

fn build_named_feed(name: &str, rules: Vec<RuleSpec>) -> Operation {
    let name = name.into();
    Operation::ReplaceFeed { name, rules }
}

pub(super) fn start_log(rule_limit: u32) -> TestLog {
    TestLog::new(Policy {
        rule_limit,
        ..build_policy()
    })
}

/// Submits a list, and returns the ID of its request.
pub(super) fn start_list(log: &mut TestLog, operation: &Operation) -> u64 {
    let submission = log.prepare_submission(0, operation);
    let request_id = submission.request_id;
    let replies = log.apply_command(&Command {
        submissions: vec![submission],
        ..Command::default()
    });
    assert_eq!(replies[0].as_ref().unwrap().effect, Effect::Pending);
    request_id
}

pub(super) fn run_until_saved(log: &mut TestLog) {
    while log.state().unfinished_lists().is_empty() {
        log.run_step();
    }
}

fn get_changes(reply: Reply) -> [u32; 3] {
    let Effect::FeedReplaced(FeedChangeCounts {
        added,
        updated,
        removed,
    }) = reply.unwrap().effect
    else {
        panic!("the operation replaced no feed");
    };
    [added, updated, removed]
}

fn list_rules(state: &LogState) -> Vec<Rule> {
    state.rules().iter().map(EncodedRule::decode).collect()
}

/// Returns, for two sites, the indexes of the protected addresses whose packets are dropped.
fn list_dropped_hosts(state: &LogState) -> BTreeSet<(SiteId, u128)> {
    let (mut dropped, mut allowed) = (BTreeSet::new(), BTreeSet::new());
    for rule in list_rules(state)
        .iter()
        .filter(|it| it.mode == Mode::Enforce)
    {
        let prefix = rule.matcher.dst_addr.unwrap();
        let first = prefix.bits() >> 96;
        let sites = [1, 2].map(SiteId).into_iter();
        for site in sites.filter(|site| rule.sites.is_empty() || rule.sites.contains(site)) {
            let hosts = (first..first + (1 << (32 - prefix.length()))).map(|host| (site, host));
            [&mut dropped, &mut allowed][usize::from(rule.action == Action::Allow)].extend(hosts);
        }
    }
    &dropped - &allowed
}

/// Returns overlapping rules and allowlist entries of every mode, for various sites.
fn build_random_specs(random: &mut SmallRng) -> Vec<RuleSpec> {
    let mut keys = BTreeSet::new();
    let mut build_spec = |_| {
        let host = build_host_match(random.random_range(0..12_000)).dst_addr?;
        let prefix = host.truncate([31, 32, 32][random.random_range(0..3)]);
        let (is_allowed, is_observed) = (random.random_bool(0.2), random.random_bool(0.2));
        let action = [Action::Drop, Action::Allow][usize::from(is_allowed)];
        let sites = [&[][..], &[1], &[2]][random.random_range(0..3)];
        keys.insert((prefix, is_allowed)).then(|| RuleSpec {
            mode: [Mode::Enforce, Mode::Observe][usize::from(is_observed && !is_allowed)],
            sites: sites.iter().copied().map(SiteId).collect(),
            ..RuleSpec::new(action, Match::from_destination(prefix))
        })
    };
    (0..9000).filter_map(&mut build_spec).collect()
}

#[test]
fn every_packet_has_its_old_or_its_new_verdict_after_each_step() {
    // The lower limit makes old rules end before all new ones exist.
    for rule_limit in [7000, 100_000] {
        let (mut log, mut random) = (start_log(rule_limit), SmallRng::seed_from_u64(1));
        let mut whole = TestLog::with_level(build_policy(), FeatureLevel::V3);
        for _ in 0..3 {
            let feed = build_named_feed("bots", build_random_specs(&mut random));
            let expected = whole.execute_operation(&feed).unwrap().effect;
            let [old, new] = [&log, &whole].map(|log| list_dropped_hosts(log.state()));
            let (id, mut step_count) = (start_list(&mut log, &feed), 0);
            while !log.deferred_replies.contains_key(&id) {
                log.run_step();
                step_count += 1;
                let dropped = list_dropped_hosts(log.state());
                assert!((&old & &new).is_subset(&dropped) && dropped.is_subset(&(&old | &new)));
            }
            assert!(step_count > 1 && list_dropped_hosts(log.state()) == new);
            assert_eq!(log.finish_list(id).unwrap().effect, expected);
        }
    }
}

#[test]
fn a_feed_at_the_rule_limit_is_replaced_within_that_limit() {
    let mut log = start_log(25_000);
    log.execute_operation(&build_feed(0..24_000, 1000)).unwrap();
    let specs: Vec<_> = (24_000..48_000).map(build_drop_spec).collect();
    let mut fleet = Fleet::start_from(&log.machine);
    let id = fleet.submit_operation(0, build_named_feed("bots", specs));
    while !fleet.agents[0].replies.contains_key(&id) {
        fleet.run_for(Duration::from_millis(10));
        assert!(fleet.leader_state().rules().len() <= 25_000);
    }
    assert_eq!(
        get_changes(fleet.wait_for_reply(0, id)),
        [24_000, 0, 24_000]
    );
}

/// The kernel filter holds 1,310,720 rules, so it could not hold both generations of a large feed.
#[test]
fn a_feed_that_overlaps_its_successor_is_replaced_within_the_rule_limit() {
    let mut log = start_log(10_000);
    log.execute_operation(&build_feed(0..9000, 1000)).unwrap();
    let build_spec = |index| RuleSpec::new(Action::Challenge, build_host_match(index));
    let feed = build_named_feed("bots", (0..9000).map(build_spec).collect());
    let id = start_list(&mut log, &feed);
    while !log.deferred_replies.contains_key(&id) {
        log.run_step();
        let count = log.state().rules().len();
        assert!(count <= 10_000, "{count} rules exceed rule_limit 10000");
    }
}

#[test]
fn a_saved_list_has_its_ids_and_its_room_before_its_rules_exist() {
    let mut log = start_log(10_000);
    let id = start_list(&mut log, &build_feed(0..9899, 1000));
    run_until_saved(&mut log);
    assert!(log.state().rules().len() < 9899);
    let rule_id = get_rule_id(log.execute_operation(&build_create(20_000)));
    assert_eq!(rule_id, RuleId::Global(9900));
    let refusal = log.execute_operation(&build_create(20_001));
    assert_eq!(get_refusal_kind(refusal), RefusalKind::RuleLimit);
    assert_eq!(get_changes(log.finish_list(id)), [9899, 0, 0]);
    let ids = list_rules(log.state()).into_iter().map(|rule| rule.id);
    assert!(ids.eq((1..=9900).map(RuleId::Global)));
}

#[test]
fn a_list_is_refused_whole_if_another_write_takes_its_room_first() {
    let mut log = start_log(10_000);
    let id = start_list(&mut log, &build_feed(0..9900, 1000));
    log.execute_operation(&build_create(20_000)).unwrap();
    assert_eq!(
        get_refusal_kind(log.finish_list(id)),
        RefusalKind::RuleLimit
    );
    assert_eq!(log.state().rules().len(), 1);
}

#[test]
fn no_later_step_undoes_a_withdrawal_or_an_update() {
    let mut log = start_log(100_000);
    log.execute_operation(&build_feed(0..20_000, 100)).unwrap();
    let id = start_list(&mut log, &build_feed(2..20_000, 1000));
    // One of each pair is no longer listed, and the other is to be renewed.
    let [withdrawn, updated] = [[1, 19_999], [2, 20_000]].map(|it| it.map(RuleId::Global));
    run_until_saved(&mut log);
    let mut operations = withdrawn.map(Operation::Withdraw).to_vec();
    operations.extend(updated.map(|id| Operation::Update(id, build_drop_spec(30_000))));
    for operation in operations {
        log.execute_operation(&operation).unwrap();
    }
    assert_eq!(get_changes(log.finish_list(id))[0], 0);
    let get_rule = |id| log.state().rules().get(id).map(EncodedRule::decode);
    assert_eq!(withdrawn.map(get_rule), [None, None]);
    for rule in updated.map(get_rule) {
        let rule = rule.unwrap();
        assert_eq!((rule.feed, rule.matcher), (None, build_host_match(30_000)));
    }
    assert_eq!(log.state().rules().len(), 19_998);
}

#[test]
fn a_listed_rule_does_not_expire_before_its_renewal_but_others_do() {
    let mut log = start_log(100_000);
    log.execute_operation(&build_feed(0..10_000, 2)).unwrap();
    let other = RuleSpec {
        ttl: Some(Duration::from_secs(3)),
        ..build_drop_spec(20_000)
    };
    log.execute_operation(&Operation::Create(other)).unwrap();
    let id = start_list(&mut log, &build_feed(1..10_000, 1000));
    log.advance_time_ms(5000);
    assert_eq!(log.state().rules().len(), 10_000);
    assert_eq!(get_changes(log.finish_list(id)), [0, 9999, 1]);
    log.advance_time_ms(1_000_000);
    assert!(log.state().rules().is_empty());
}

#[test]
fn the_lists_of_one_feed_keep_their_order_and_do_not_delay_another_feed() {
    let mut log = start_log(100_000);
    let first_id = start_list(&mut log, &build_feed(0..30_000, 1000));
    let second_id = start_list(&mut log, &build_feed(0..1, 1000));
    let other = build_named_feed("other", (0..5000).map(build_drop_spec).collect());
    assert_eq!(get_changes(log.execute_operation(&other)), [5000, 0, 0]);
    assert!(log.deferred_replies.is_empty());
    assert_eq!(get_changes(log.finish_list(second_id)), [0, 0, 29_999]);
    assert_eq!(get_changes(log.finish_list(first_id)), [30_000, 0, 0]);
}

#[test]
fn a_short_difference_of_a_long_feed_is_one_batch() {
    let mut log = start_log(100_000);
    log.execute_operation(&build_feed(0..20_000, 1000)).unwrap();
    let reply = log.execute_operation(&build_feed(2048..22_048, 1000));
    assert_eq!(get_changes(reply), [2048, 0, 2048]);
    assert_eq!(log.last_changes.len(), 4096);
}

#[test]
fn a_list_is_not_saved_long_after_its_request() {
    let mut log = start_log(100_000);
    let id = start_list(&mut log, &build_feed(0..5000, 1000));
    log.advance_time_ms(21_000);
    assert_eq!(
        get_refusal_kind(log.finish_list(id)),
        RefusalKind::Unavailable
    );
    assert!(log.state().rules().is_empty());
}

#[test]
fn a_restored_log_finishes_a_saved_list_with_unused_ids() {
    let mut log = start_log(100_000);
    let id = start_list(&mut log, &build_feed(0..20_000, 1000));
    log.run_step();
    run_until_saved(&mut log);
    let restored_count = log.state().rules().len();
    log.apply_command(&Command {
        epoch: 1,
        ..Command::default()
    });
    assert_eq!(get_changes(log.finish_list(id)), [20_000, 0, 0]);
    let rules = list_rules(log.state());
    assert!(
        rules[restored_count..]
            .iter()
            .all(|it| it.id.number() > 20_000)
    );
    assert_eq!(rules.len(), 20_000);
}

/// A server applies a batch on one thread, ahead of every later change.
#[test]
fn no_batch_of_a_long_list_is_long() {
    let mut fleet = Fleet::start(1, 1);
    for (operation, expected_count) in [
        (build_feed(0..90_000, 1000), 90_000),
        (build_feed(0..0, 1), 0),
        (build_feed(0..90_000, 2), 0),
    ] {
        fleet.execute_operation(0, operation).unwrap();
        fleet.run_for(Duration::from_secs(4));
        assert_eq!(fleet.leader_state().rules().len(), expected_count);
    }
    assert!(fleet.agents[0].max_batch_length <= 5000);
}

#[test]
fn a_set_stays_while_a_list_that_refers_to_it_is_written() {
    let mut log = start_log(100_000);
    log.execute_operation(&super::build_random_set(10, 0))
        .unwrap();
    let mut specs: Vec<_> = (0..10_000).map(build_drop_spec).collect();
    specs.push(RuleSpec::new(
        Action::Drop,
        "src_addr=@bots".parse().unwrap(),
    ));
    let id = start_list(&mut log, &build_named_feed("bots", specs));
    run_until_saved(&mut log);
    let refusal = log
        .execute_operation(&Operation::RemoveSet("bots".into()))
        .unwrap_err();
    assert!(refusal.message.contains("being imported"), "{refusal}");
    log.finish_list(id).unwrap();
}
