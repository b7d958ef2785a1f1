//! The rolling upgrade of docs/guide.md. A node's first restart gives it the new binary.

use rand::RngExt;
use rand::rngs::SmallRng;
use rustix::process::Signal;

use super::{
    Scenario, process, recovery, restart_nodes, sleep_past_drop_deadline, wait_until_ready,
};
use crate::fleet::{AGENTS, Fleet, SERVERS_PER_SITE};
use crate::record::{Disk, Operation};
use crate::workload::{finish_phase, start_flood};
use crate::writer::{send_write, withdraw_automatic_rule};

pub(crate) const SCENARIOS: &[Scenario] = &[
    process::restart_each_node,
    upgrade_agents,
    finish_upgrade,
    process::lose_majority,
    recovery::reboot_site_without_the_log,
];

const FINISH_ARGUMENTS: [&str; 4] = ["upgrade", "finish", "--fleet", "."];

/// Upgrades a third of each site at a time. One flood spans each step, and another follows it.
fn upgrade_agents(fleet: &Fleet, _: &[usize], random: &mut SmallRng) {
    for step in 0..SERVERS_PER_SITE {
        let mut spanning_flood = start_flood(fleet, step);
        sleep_past_drop_deadline();
        let is_refused = !fleet.run_command(&FINISH_ARGUMENTS);
        fleet.expect_condition(is_refused, "`upgrade finish` fails while old agents run");
        let agents: Vec<_> = AGENTS.skip(step).step_by(SERVERS_PER_SITE).collect();
        restart_nodes(
            fleet,
            &agents,
            Signal::TERM,
            Disk::Intact,
            random.random(),
            || (),
        );
        wait_until_ready(fleet, agents);
        let flood = start_flood(fleet, step + 1);
        send_write(fleet, Operation::Allow, flood.allowlisted_source, random);
        sleep_past_drop_deadline();
        // Each release has local rules of its own, so the agent that lists the rule is asked.
        spanning_flood.agents.end = spanning_flood.agents.start + 1;
        withdraw_automatic_rule(fleet, &spanning_flood, random);
        finish_phase(fleet);
    }
}

fn finish_upgrade(fleet: &Fleet, _: &[usize], _: &mut SmallRng) {
    fleet.wait_for_recovery("`upgrade finish` succeeds", || {
        fleet.run_command(&FINISH_ARGUMENTS)
    });
    let reply = fleet.retry_request("GET", "/v1/feature-level", None);
    fleet.expect_condition(reply["level"] == 4, &format!("{reply} has level 4"));
    sleep_past_drop_deadline();
}
