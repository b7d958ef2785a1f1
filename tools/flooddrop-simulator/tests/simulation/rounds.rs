//! The pace of a site's periodic rounds.

use flooddrop_core::FeatureLevel;
use flooddrop_simulator::FleetConfig;

use crate::fixture::{SECOND, Script, start_custom_fleet};

#[test]
fn quiet_site_runs_five_rounds_a_second_once_it_is_upgraded() {
    for (feature_level, expected) in [(FeatureLevel::V1, 180..=201), (FeatureLevel::V4, 49..=70)] {
        let mut fleet = start_custom_fleet(FleetConfig {
            site_count: 1,
            feature_level,
            ..FleetConfig::default()
        });
        fleet.run_for(10 * SECOND);
        let first_round = fleet.get_status(0).site.round;
        fleet.run_for(10 * SECOND);
        let round_count = fleet.get_status(0).site.round - first_round;
        assert!(
            expected.contains(&round_count),
            "{round_count} rounds at level {feature_level}"
        );
    }
}
