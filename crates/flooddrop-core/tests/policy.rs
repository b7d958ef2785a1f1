//! Policy parsing, overrides and limits.

use std::time::Duration;

use flooddrop_core::{Mode, Policy, SiteId};
use serde_json::json;

#[test]
fn the_longest_prefix_wins_per_setting_and_the_site_fills_in() {
    let policy: Policy = serde_json::from_value(json!({
        "threshold_pps": 2e6,
        "rule_ttl_s": 1.5,
        "site_overrides": [{"site": 1, "mode": "observe", "threshold_pps": "3M"}],
        "prefix_overrides": [
            {"prefix": "192.0.2.0/28", "threshold_pps": 5000},
            {"prefix": "192.0.2.0/24", "threshold_pps": 4000, "mode": "enforce"},
        ],
    }))
    .unwrap();
    assert_eq!(policy.rule_ttl, Duration::from_millis(1500));
    for (site, destination, expected) in [
        (0, "198.18.0.1", (2_000_000, Mode::Enforce)),
        (1, "192.0.0.0/16", (3_000_000, Mode::Observe)),
        (1, "192.0.2.99", (4000, Mode::Enforce)),
        (1, "192.0.2.1", (5000, Mode::Enforce)),
    ] {
        let resolved = policy.resolve_destination(SiteId(site), &destination.parse().unwrap());
        assert_eq!(
            (resolved.threshold_pps, resolved.mode),
            expected,
            "{destination}"
        );
    }
    assert_eq!(policy, serde_json::from_value(json!(policy)).unwrap());
    assert_eq!(
        policy,
        postcard::from_bytes(&postcard::to_vec(&policy).unwrap()).unwrap()
    );
}

#[test]
fn validation_names_the_key() {
    assert_eq!(Policy::default().validate(), Ok(()));
    for (value, cause) in [
        (
            json!({"threshold_pps": 0}),
            "threshold_pps of the fleet is 0",
        ),
        (json!({"rule_limit": 2_000_000}), "rule_limit is 2000000"),
        (json!({"rule_ttl_s": 0}), "rule_ttl_s is 0"),
        (
            json!({"site_overrides": [{"site": 1}, {"site": 1}]}),
            "lists 1 twice",
        ),
    ] {
        let message = serde_json::from_value::<Policy>(value)
            .unwrap()
            .validate()
            .unwrap_err()
            .to_string();
        assert!(message.contains(cause), "{message}");
    }
}
