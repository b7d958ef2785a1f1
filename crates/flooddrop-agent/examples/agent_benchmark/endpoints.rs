//! The latency of each endpoint, and how long it makes the control and enforcer threads wait.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::build_result;
use crate::fleet::{Fleet, build_import_body, build_rule};

const REPEAT_COUNT: usize = 9;
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

fn list_requests() -> Vec<(&'static str, String)> {
    let packet = json!({"dst_addr": "198.19.0.1", "protocol": "udp", "src_port": 1, "length": 500});
    let mut requests: Vec<_> = [
        "GET /v1/status",
        "GET /metrics",
        "GET /v1/policy",
        "GET /v1/fleet",
        "GET /v1/fleet/sites/1",
        "GET /v1/attacks",
        "GET /v1/traffic",
        "GET /v1/rules?limit=50",
        "GET /v1/rules?limit=10000",
        "GET /v1/rules?address=192.0.2.1",
        "GET /v1/rules?search=absent",
        "GET /v1/events?limit=10000",
        "GET /v1/history",
        "GET /v1/history?address=192.0.2.1",
    ]
    .map(|request_line| (request_line, String::new()))
    .into();
    requests.extend([
        ("POST /v1/classify", json!({"packets": [packet]})),
        ("POST /v1/classify", json!({"packets": vec![&packet; 400_000]})),
        ("POST /v1/explain", json!({"packet": packet})),
        ("POST /v1/rules/dry-run", build_rule(0)),
        ("POST /v1/rules", build_rule(0)),
        ("POST /v1/rules/batch", json!({"operations": (0..1000).map(|index| json!({"operation": "create", "rule": build_rule(index)})).collect::<Value>()})),
    ].map(|(request_line, body)| (request_line, body.to_string())));
    requests
}

fn time_request(fleet: &Fleet, request_line: &str, body: &str) -> anyhow::Result<f64> {
    let started_at = Instant::now();
    fleet.send_request(0, request_line, body)?;
    Ok(started_at.elapsed().as_secs_f64() * 1e3)
}

/// `/healthz` passes through the control and enforcer threads, as a new local rule does, so its
/// worst latency is an upper bound on the delay to detection.
fn measure_case(
    fleet: &Fleet,
    table_name: &str,
    request_line: &str,
    body: &str,
    repeat_count: usize,
) -> anyhow::Result<Value> {
    let is_finished = AtomicBool::new(false);
    let (times_ms, probe_ms) = std::thread::scope(|scope| {
        let probe = scope.spawn(|| {
            let mut worst_ms = 0.0;
            while !is_finished.load(Ordering::Relaxed) {
                worst_ms = time_request(fleet, "GET /healthz", "")?.max(worst_ms);
                std::thread::sleep(PROBE_INTERVAL);
            }
            anyhow::Ok(worst_ms)
        });
        let times_ms: anyhow::Result<Vec<_>> = (0..repeat_count)
            .map(|_| time_request(fleet, request_line, body))
            .collect();
        is_finished.store(true, Ordering::Relaxed);
        (times_ms, probe.join().expect("the probe does not panic"))
    });
    let (mut times_ms, probe_ms) = (times_ms?, probe_ms?);
    times_ms.sort_by(f64::total_cmp);
    let (median_ms, worst_ms) = (times_ms[repeat_count / 2], times_ms[repeat_count - 1]);
    let case = format!("{table_name}: {request_line} ({} B)", body.len());
    println!("{case:<52}{median_ms:>9.2}{worst_ms:>9.2}{probe_ms:>9.2}");
    Ok(build_result(&case, "ms", median_ms))
}

pub(crate) fn time_endpoints(fleet: &Fleet) -> anyhow::Result<Vec<Value>> {
    println!(
        "{:<52}{:>9}{:>9}{:>9}",
        "rules: request (body), in ms", "median", "worst", "probe"
    );
    let (requests, mut results) = (list_requests(), Vec::new());
    for rule_count in [100, 100_000] {
        let table_name = rule_count.to_string();
        results.push(measure_case(
            fleet,
            &table_name,
            "POST /v1/rules/import",
            &build_import_body(rule_count),
            1,
        )?);
        // Every agent now writes the import to its history.
        std::thread::sleep(Duration::from_secs(1));
        for (request_line, body) in &requests {
            results.push(measure_case(
                fleet,
                &table_name,
                request_line,
                body,
                REPEAT_COUNT,
            )?);
        }
    }
    Ok(results)
}
