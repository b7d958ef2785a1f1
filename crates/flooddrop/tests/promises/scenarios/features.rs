//! The faults under which the feature workload runs.

use std::process::Command;

use super::{Scenarios, list_all_scenarios, maintenance, process, upgrade};
use crate::fleet::{Fleet, REPLICAS};

/// Four phases, which take about 35 s.
pub(crate) fn list_short_scenarios() -> Scenarios {
    Scenarios {
        site: vec![
            process::kill_first_node,
            process::pause_first_node,
            process::restart_agent_in_cut_off_site,
        ],
        log: vec![
            process::kill_two_leaders,
            process::reboot_majority,
            process::cut_first_node,
            process::pause_first_node,
        ],
        exclusive: Vec::new(),
    }
}

/// Every scenario, with a rotation that restarts no agent in place of the one that restarts all.
pub(crate) fn list_long_scenarios() -> Scenarios {
    let mut scenarios = list_all_scenarios();
    *scenarios.exclusive.last_mut().unwrap() = maintenance::rotate_keys_without_restarts;
    scenarios
}

/// The upgrade, and then faults under the clients that need its feature level.
pub(crate) fn list_upgrade_scenarios() -> Scenarios {
    let mut scenarios = Scenarios::from(upgrade::SCENARIOS);
    scenarios.exclusive.extend(list_short_scenarios().log);
    scenarios
}

/// Limits what each replica sends from its peer port to 20 Mbit/s, the least that the manual supports.
pub(crate) fn limit_replica_links(fleet: &Fleet) {
    let run_tc = |arguments: String| {
        let status = Command::new("tc").args(arguments.split(' ')).status();
        assert!(status.unwrap().success(), "tc refused {arguments}");
    };
    run_tc("qdisc add dev lo root handle 1: htb".to_owned());
    for node in REPLICAS {
        let port = fleet.manifest.nodes[node].peer_address.port();
        run_tc(format!(
            "class add dev lo parent 1: classid 1:{node} htb rate 20mbit quantum 1514"
        ));
        run_tc(format!(
            "filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{node}"
        ));
    }
}
