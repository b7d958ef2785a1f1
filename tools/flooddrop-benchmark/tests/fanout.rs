//! Small trials on real processes. The driver itself fails if any running hash differs.

use std::process::Command;

/// Returns the standard output.
fn run_benchmark(arguments: &str) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_flooddrop-benchmark"))
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_write_reaches_every_subscriber_although_the_relays_are_killed() {
    let arguments = "rule-log --sites 1 --servers-per-site 6 --live-rules 100 --operations-per-s 100 \
                     --duration-s 3 --fault kill-relays --fault-at-s 1 --fault-duration-s 0";
    let output = run_benchmark(arguments);
    let report: serde_json::Value = serde_json::from_str(output.lines().next().unwrap()).unwrap();
    assert_eq!(report["saved_count"], 300);
    assert!(report["write_to_slowest_ms"]["max"].as_f64() > Some(0.0));
}

#[test]
#[ignore = "needs root and iproute2"]
fn sites_behind_limited_links_get_every_saved_write_although_a_hub_falls_silent() {
    let arguments = "rule-log-overload hub --sites 6 --hubs 2 --servers-per-site 2 --live-rules 200 \
                     --changes-per-s 30 --egress-mbit 20 --fault-duration-s 3";
    let output = run_benchmark(arguments);
    let report: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    let get_value = |case: &str| {
        let mut results = report["results"].as_array().unwrap().iter();
        results.find(|result| result["case"] == case).unwrap()["value"].as_f64()
    };
    // Four WAN delays, and the silence after which a site leaves its hub.
    assert!(get_value("hub_withdrawal_max") > Some(700.0), "{output}");
    assert!(get_value("hub_egress") > Some(0.0), "{output}");
}
