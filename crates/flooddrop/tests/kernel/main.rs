//! The product on real packets, in network namespaces. `.ci/kernel` runs these tests as root.

mod exporter;
mod floods;
mod inspection;
mod install;
mod legitimate;
mod protect;
mod reaction;
mod restarts;
mod saturation;
mod services;
mod signatures;

use std::time::Duration;

use flooddrop_config::XdpSettings;
use flooddrop_testbed::kernel::{Flood, FloodVector, KernelFleet};
use serde_json::Value;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_flooddrop");
/// The time within which P4 promises to drop a flood.
const MAX_TIME_TO_DROP: Duration = Duration::from_secs(3);

fn start_fleet(server_count: u8) -> KernelFleet {
    KernelFleet::start(EXECUTABLE.as_ref(), server_count, &XdpSettings::default()).unwrap()
}

/// Returns the start of a command line that calls the API of the first server.
fn format_client_command(fleet: &KernelFleet) -> String {
    let config = fleet.load_config(0).unwrap();
    let mut directories = config.node.data_directory.ancestors();
    let token_file = directories.find_map(|it| Some(it.join("token")).filter(|path| path.exists()));
    format!(
        "{EXECUTABLE} --api-url {} --token-file {}",
        config.node.get_api_url(),
        token_file.unwrap().display()
    )
}

/// Returns a flood at five times the threshold.
const fn build_flood(vector: FloodVector) -> Flood {
    Flood {
        vector,
        pps: 5 * KernelFleet::THRESHOLD_PPS,
        duration: Duration::from_secs(6),
    }
}

#[track_caller]
fn wait_until(description: &str, is_satisfied: impl FnMut() -> bool) {
    flooddrop_testbed::wait_until(description, is_satisfied).unwrap();
}

/// Returns each rule that the site has derived, as its action and its match.
fn list_derived_rules(fleet: &KernelFleet) -> Vec<String> {
    let page = fleet
        .send_request(0, "GET", "/v1/events?after=0", "")
        .unwrap();
    let events = page["events"].as_array().unwrap().iter();
    events
        .filter(|event| event["type"] == "create" && event["rule"]["scope"] == "local")
        .map(|event| format_rule(&event["rule"]))
        .collect()
}

fn format_rule(rule: &Value) -> String {
    let matcher: flooddrop_core::Match = serde_json::from_value(rule["match"].clone()).unwrap();
    format!("{} {matcher}", rule["action"].as_str().unwrap())
}
