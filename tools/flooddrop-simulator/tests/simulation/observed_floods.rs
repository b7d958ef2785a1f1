//! A flood that observe mode has let pass must not become the baseline.

use flooddrop_core::Mode;
use flooddrop_node::EventKind;
use flooddrop_simulator::FleetConfig;
use flooddrop_simulator::traffic::{Flood, THRESHOLD_PPS, Vector};

use crate::fixture::{SECOND, Script, start_custom_fleet};

/// It has no legitimate traffic.
const VICTIM_INDEX: u8 = 10;

/// A server holds another site's new rule if even one sample of its history matches it.
#[test]
fn observed_flood_leaves_no_sample_in_the_baseline() {
    for (vector, threshold_percent) in [(Vector::Ntp, 1000), (Vector::Ntp, 10), (Vector::Syn, 150)]
    {
        let mut fleet = start_custom_fleet(FleetConfig {
            site_count: 2,
            servers_per_site: 3,
            ..FleetConfig::default()
        });
        fleet.edit_policy(|policy| policy.mode = Mode::Observe);
        fleet.run_for(10 * SECOND);
        let floods = [(0, 1000), (1, threshold_percent)].map(|(site, percent)| {
            fleet.start_flood(Flood {
                pps_per_site: THRESHOLD_PPS * percent / 100,
                ..Flood::new(VICTIM_INDEX, vector, [site])
            })
        });
        fleet.run_for(14 * SECOND);
        for flood in floods {
            fleet.stop_flood(flood);
        }
        fleet.edit_policy(|policy| policy.mode = Mode::Enforce);
        fleet.run_for(20 * SECOND);
        assert_eq!(fleet.list_automatic_ids(3, false), []);
        (3..6).for_each(|host| drop(fleet.take_batches(host)));
        let flood = fleet.start_flood(Flood::new(VICTIM_INDEX, vector, [0]));
        fleet.wait_until_dropped(0..6, flood, 3 * SECOND);
        let batches = (3..6).flat_map(|host| fleet.take_batches(host));
        let held_count = (batches.flat_map(|batch| batch.events))
            .filter(|event| matches!(&event.kind, EventKind::Create(entry) if entry.is_observed))
            .count();
        assert_eq!(
            held_count, 0,
            "{vector:?} at {threshold_percent}% of the threshold"
        );
    }
}
