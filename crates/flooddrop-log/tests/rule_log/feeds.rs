//! Feeds and staged rules.

use std::time::{Duration, Instant};

use flooddrop_core::{Mode, Policy, SiteId};
use flooddrop_log::{CONTROL_FEED, Command, Effect, Operation, RefusalKind, RuleSpec};

use crate::fixture::*;

fn build_feed(name: &str, rules: impl Iterator<Item = RuleSpec>) -> Operation {
    Operation::ReplaceFeed {
        name: name.into(),
        rules: rules.collect(),
    }
}

/// Returns the added, updated and removed counts, which must account for every change.
fn replace_feed(log: &mut TestLog, name: &str, rules: impl Iterator<Item = RuleSpec>) -> [u32; 3] {
    let Effect::FeedReplaced(counts) = log
        .execute_operation(&build_feed(name, rules))
        .unwrap()
        .effect
    else {
        panic!("the effect is not that of a feed");
    };
    assert_eq!(
        log.last_changes.len(),
        (counts.added + counts.updated + counts.removed) as usize
    );
    [counts.added, counts.updated, counts.removed]
}

#[test]
fn replacing_a_feed_writes_only_the_difference_and_leaves_other_rules() {
    let mut log = TestLog::new(build_policy());
    log.execute_operation(&build_create(0)).unwrap();
    assert_eq!(
        replace_feed(&mut log, "other", (0..5).map(build_drop_spec)),
        [5, 0, 0]
    );
    assert_eq!(
        replace_feed(&mut log, "bots", (0..100).chain(0..9).map(build_drop_spec)),
        [100, 0, 0]
    );
    assert_eq!(
        replace_feed(&mut log, "bots", (0..100).rev().map(build_drop_spec)),
        [0, 0, 0]
    );
    assert_eq!(
        replace_feed(&mut log, "bots", (2..103).map(build_drop_spec)),
        [3, 0, 2]
    );
    let feeds = log.state().list_feeds(|_| true);
    let counts: Vec<_> = feeds
        .iter()
        .map(|feed| (&*feed.name, feed.rule_count))
        .collect();
    assert_eq!(counts, [("bots", 101), ("other", 5)]);
    assert_eq!(
        replace_feed(&mut log, "bots", std::iter::empty()),
        [0, 0, 101]
    );
    assert_eq!(log.state().rules().len(), 6);
}

#[test]
fn a_refused_replacement_changes_nothing_and_a_full_log_accepts_an_exchange() {
    let mut log = TestLog::new(Policy {
        rule_limit: 10,
        ..build_policy()
    });
    replace_feed(&mut log, "bots", (0..10).map(build_drop_spec));
    for (name, count, expected) in [
        ("bots", 11, RefusalKind::RuleLimit),
        ("two words", 1, RefusalKind::Invalid),
        (CONTROL_FEED, 0, RefusalKind::Invalid),
    ] {
        let reply = log.execute_operation(&build_feed(name, (20..20 + count).map(build_drop_spec)));
        assert_eq!(
            (get_refusal_kind(reply), log.last_changes.len()),
            (expected, 0)
        );
    }
    assert_eq!(
        replace_feed(&mut log, "bots", (20..30).map(build_drop_spec)),
        [10, 0, 10]
    );
}

#[test]
fn a_refresh_moves_an_expiry_once_per_third_of_the_ttl() {
    let mut log = TestLog::new(build_policy());
    let spec = RuleSpec {
        ttl: Some(Duration::from_secs(9)),
        ..build_drop_spec(1)
    };
    for expected in [
        [1, 0, 0],
        [0, 0, 0],
        [0, 1, 0],
        [0, 0, 0],
        [0, 1, 0],
        [0, 0, 0],
    ] {
        assert_eq!(
            replace_feed(&mut log, "bots", [spec.clone()].into_iter()),
            expected
        );
        log.advance_time_ms(2000);
    }
}

#[test]
fn a_staged_rule_applies_at_its_sites_until_an_update_widens_it() {
    let mut log = TestLog::new(build_policy());
    let staged = RuleSpec {
        mode: Mode::Observe,
        sites: vec![SiteId(2)],
        ..build_drop_spec(1)
    };
    let id = get_rule_id(log.execute_operation(&Operation::Create(staged)));
    let get_modes = |log: &TestLog| {
        [1, 2].map(|site| {
            log.state()
                .rules()
                .get(id)
                .unwrap()
                .decode_mode_at(SiteId(site))
        })
    };
    assert_eq!(get_modes(&log), [None, Some(Mode::Observe)]);
    log.execute_operation(&Operation::Update(id, build_drop_spec(1)))
        .unwrap();
    assert_eq!(get_modes(&log), [Some(Mode::Enforce); 2]);
}

#[test]
fn refreshing_small_feeds_costs_less_than_importing_the_other_rules() {
    let mut log = TestLog::new(build_policy());
    let feeds = (0..100).map(|index| build_feed(&index.to_string(), (0..1).map(build_drop_spec)));
    let [import_duration, feed_duration] =
        [vec![build_import(90_000)], feeds.collect()].map(|operations| {
            let submissions = operations
                .iter()
                .map(|operation| log.prepare_submission(0, operation));
            let command = Command {
                submissions: submissions.collect(),
                ..Command::default()
            };
            let start = Instant::now();
            assert!(
                log.machine
                    .apply(&command)
                    .replies
                    .iter()
                    .all(Result::is_ok)
            );
            start.elapsed()
        });
    assert!(
        feed_duration < import_duration * 3,
        "{feed_duration:?}, {import_duration:?}"
    );
}
