//! The export of automatic rules as FlowSpec routes, on the simulator's nodes.

use flooddrop_evaluation::{Case, FloodFamily, evaluate_exports};
use flooddrop_scenario::ScenarioOverrides;

#[test]
fn routes_stay_within_the_collateral_limits() {
    // Only the TTL separates the second flood from some real clients' SYNs.
    for (family, seed, is_exported) in [
        (FloodFamily::MultiVector, 12, true),
        (FloodFamily::OneField, 110, false),
    ] {
        let case = Case::generate_flood(family, seed, None).unwrap();
        let score =
            evaluate_exports(&case.parse_scenario(ScenarioOverrides::default()).unwrap()).unwrap();
        assert!(
            score.misses.is_empty() && score.rule_count > 0,
            "{score:#?}"
        );
        assert_eq!(score.flood_share > Some(0.9), is_exported, "{score:#?}");
    }
}
