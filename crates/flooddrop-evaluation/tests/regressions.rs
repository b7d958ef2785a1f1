//! Generated cases that once got a wrong rule.

use std::process::Command;

#[test]
fn surge_of_a_small_service_with_a_port_range_gets_no_rule() {
    let output = Command::new(env!("CARGO_BIN_EXE_flooddrop-evaluation"))
        .args("--seed 24 surges --duration-s 120 --count 1".split(' '))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{report}");
}
