//! Legitimate traffic and a flood that have the same packets get the same action.

use flooddrop_evaluation::evaluate_scenario;
use flooddrop_scenario::{Scenario, ScenarioOverrides, ScenarioSource};

#[test]
fn moved_connections_and_their_replay_are_dropped_except_for_some_resets() {
    let path = "tests/undecidable/moved-connections.toml".as_ref();
    let [moved, replayed] = ["legitimate", "flood"].map(|kind| {
        let mut source = ScenarioSource::read_file(path, ScenarioOverrides::default()).unwrap();
        source.text = (source.text).replace(
            r#""moved", kind = "legitimate""#,
            &format!(r#""moved", kind = "{kind}""#),
        );
        evaluate_scenario(&Scenario::parse(&source).unwrap()).unwrap()
    });
    assert_eq!(replayed.misses, []);
    let dropped_fraction = replayed.report.floods[0].dropped_fraction.unwrap();
    assert!(
        (0.995..0.999).contains(&dropped_fraction),
        "{dropped_fraction}"
    );
    let [moved_rules, replayed_rules] = [moved, replayed].map(|score| {
        let rules = score.report.automatic_rules.into_iter();
        rules
            .map(|rule| (rule.time_s, rule.action, rule.matcher))
            .collect::<Vec<_>>()
    });
    assert_eq!(moved_rules.len(), 1);
    assert_eq!(moved_rules, replayed_rules);
}

#[test]
fn hosts_that_repeat_one_message_on_every_port_get_rules_that_name_them() {
    let path = "tests/undecidable/repeated-message.toml".as_ref();
    let [proxies, bots] = ["legitimate", "flood"].map(|kind| {
        let mut source = ScenarioSource::read_file(path, ScenarioOverrides::default()).unwrap();
        source.text = (source.text).replace(
            "\"messages\"\nkind = \"legitimate\"",
            &format!("\"messages\"\nkind = \"{kind}\""),
        );
        evaluate_scenario(&Scenario::parse(&source).unwrap()).unwrap()
    });
    assert!(bots.report.floods[0].dropped_fraction.unwrap() > 0.99);
    let [proxy_matches, bot_matches] = [proxies, bots].map(|score| {
        let rules = score.report.automatic_rules.into_iter();
        rules.map(|rule| rule.matcher).collect::<Vec<_>>()
    });
    assert!(bot_matches.iter().all(|matcher| matcher.src_addr.is_some()));
    assert_eq!(proxy_matches, bot_matches);
}
