//! The expiry of a list that is written in steps, also after a restore.

use std::time::Duration;

use flooddrop_core::{Action, Revision, RuleId};
use flooddrop_log::{Command, EncodedRule, Operation, RuleSpec};

use super::build_feed;
use super::steps::{run_until_saved, start_list, start_log};
use crate::fixture::*;
use crate::fleet::Fleet;

/// Whether its TTL passes during the steps or after them, no packet is dropped that the list allows.
#[test]
fn an_allowlist_entry_expires_after_the_drop_rules_of_its_list() {
    const LAST_INDEX: u32 = 20_000;
    for (ttl_ms, is_feed) in [(1000, true), (1000, false), (30, true), (30, false)] {
        let build_spec = |(action, index)| RuleSpec {
            ttl: Some(Duration::from_millis(ttl_ms)),
            ..RuleSpec::new(action, build_host_match(index))
        };
        let entries = std::iter::once((Action::Allow, LAST_INDEX))
            .chain((0..=LAST_INDEX).map(|index| (Action::Drop, index)));
        let (name, rules) = ("bots".into(), entries.map(build_spec).collect());
        let operation = if is_feed {
            Operation::ReplaceFeed { name, rules }
        } else {
            Operation::Import(rules)
        };
        let mut fleet = Fleet::start(1, 1);
        let id = fleet.submit_operation(0, operation);
        let [entry_id, last_id] = [1, u64::from(LAST_INDEX) + 2].map(RuleId::Global);
        while !(fleet.agents[0].replies.contains_key(&id)
            && fleet.leader_state().rules().is_empty())
        {
            fleet.run_for(Duration::from_millis(1));
            let rules = fleet.agents[0].client.state().rules();
            assert!(
                rules.get(entry_id).is_some() || rules.get(last_id).is_none(),
                "the allowlist entry with a TTL of {ttl_ms} ms ended before the drop rule"
            );
        }
        fleet.wait_for_reply(0, id).unwrap();
    }
}

#[test]
fn a_restore_finishes_a_saved_list_at_the_time_of_its_backup() {
    let mut log = start_log(100_000);
    log.execute_operation(&build_feed(0..10_000, 10)).unwrap();
    start_list(&mut log, &build_feed(0..20_000, 100));
    run_until_saved(&mut log);
    let mut machine = log.machine;
    machine.apply(&Command {
        epoch: 1,
        ..Command::default()
    });
    machine.skip_lost_changes(Revision(100_000), &[]);
    let state = machine.state();
    assert!(state.unfinished_lists().is_empty() && state.rules().len() == 20_000);
    let mut rules = state.rules().iter().map(EncodedRule::decode);
    assert!(rules.all(|rule| rule.expires_at_unix_ms == Some(START_UNIX_MS + 100_000)));
}
