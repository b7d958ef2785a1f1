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
