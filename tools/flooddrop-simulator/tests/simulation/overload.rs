//! The rule path behind bounded links, where a timeout that adds load would sustain an overload.

use std::time::Duration;

use flooddrop_core::{Action, Match, Revision, RuleId};
use flooddrop_log::{Operation, RuleSpec};
use flooddrop_simulator::traffic::build_victim;
use flooddrop_simulator::{Fault, FleetConfig, HostIndex, Simulation};

use crate::fixture::{SECOND, Script};

const SITE_COUNT: u16 = 40;
/// 20 Mbit/s, the slowest link that the log supports.
const LINK_BYTES_PER_S: u32 = 2_500_000;
const STEP: Duration = Duration::from_millis(10);
const NORMAL_WRITES_PER_STEP: usize = 4;

struct LoadedFleet {
    fleet: Simulation,
    /// Each site edits one rule again and again.
    rules: Vec<(HostIndex, RuleId)>,
    write_count: usize,
}

fn build_spec() -> RuleSpec {
    RuleSpec::new(Action::Drop, Match::from_destination(build_victim(100)))
}

impl LoadedFleet {
    fn start() -> Self {
        let mut fleet = Simulation::new(FleetConfig {
            site_count: SITE_COUNT,
            servers_per_site: 3,
            generates_traffic: false,
            ..FleetConfig::default()
        });
        fleet.run_for(3 * SECOND);
        let import = Operation::Import(vec![build_spec(); SITE_COUNT.into()]);
        let outcome = fleet.execute_operation(0, import).unwrap();
        let ids = (outcome.rule.unwrap().0.number()..).map(RuleId::Global);
        let hosts = (0..SITE_COUNT).map(|site| fleet.config().get_site_agents(site).start);
        let rules = hosts.zip(ids).collect();
        fleet.limit_egress(LINK_BYTES_PER_S);
        Self {
            fleet,
            rules,
            write_count: 0,
        }
    }

    fn run_load(&mut self, multiple: usize, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            for _ in 0..multiple * NORMAL_WRITES_PER_STEP {
                let (host, id) = self.rules[self.write_count % self.rules.len()];
                (self.fleet).submit_operation(host, Operation::Update(id, build_spec()));
                self.write_count += 1;
            }
            self.fleet.run_for(STEP);
        }
    }

    /// Asserts that each write of the next second is saved, and on every server a second later.
    #[track_caller]
    fn assert_normal(&mut self) {
        let first_index = self.fleet.history().operations.len();
        self.run_load(1, SECOND);
        let indexes = first_index..self.fleet.history().operations.len();
        self.run_load(1, SECOND);
        let fleet = &self.fleet;
        let revisions = fleet
            .config()
            .agents()
            .map(|host| fleet.get_status(host).revision);
        let revision: Revision = revisions.min().unwrap();
        let writes = &fleet.history().operations[indexes];
        let late_count = (writes.iter())
            .filter(
                |write| !matches!(write.reply, Some(Ok(outcome)) if outcome.revision <= revision),
            )
            .count();
        assert_eq!(
            late_count,
            0,
            "of {} writes, some failed or are late",
            writes.len()
        );
    }
}

#[test]
fn writes_are_normal_five_seconds_after_a_tenfold_overload_that_deposes_no_leader() {
    let mut loaded = LoadedFleet::start();
    loaded.assert_normal();
    let term = loaded.fleet.get_latest_term();
    loaded.run_load(10, 4 * SECOND);
    loaded.run_load(1, 5 * SECOND);
    loaded.assert_normal();
    assert_eq!(loaded.fleet.get_latest_term(), term);
}

#[test]
fn death_of_a_loaded_leader_costs_one_election_and_no_write() {
    let mut loaded = LoadedFleet::start();
    loaded.assert_normal();
    let term = loaded.fleet.get_latest_term();
    let leader = loaded.fleet.find_leader().unwrap();
    loaded.fleet.inject_fault(Fault::Kill(leader));
    loaded.run_load(1, 4 * SECOND);
    loaded.assert_normal();
    assert_eq!(loaded.fleet.get_latest_term(), term + 1);
    let mut writes = loaded.fleet.history().operations.iter();
    assert_eq!(
        writes.find(|write| matches!(write.reply, Some(Err(_)))),
        None
    );
}
