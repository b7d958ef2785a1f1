//! Times each API endpoint, and measures an agent's CPU and memory, on a fleet of real processes.

mod commands;
mod cost;
mod endpoints;
mod fleet;

use anyhow::{Context, ensure};
use serde_json::{Value, json};

fn build_result(case: &str, unit: &str, value: f64) -> Value {
    json!({"case": case, "unit": unit, "value": (value * 100.0).round() / 100.0, "peer_value": null, "advantage": null})
}

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let executable = arguments
        .next()
        .context("usage: agent_benchmark FLOODDROP [endpoints|commands|cost]")?;
    let part = arguments.next();
    let mut results = Vec::new();
    if part.as_deref().is_none_or(|part| part == "endpoints") {
        results.extend(endpoints::time_endpoints(&fleet::Fleet::start_processes(
            &executable,
        )?)?);
    }
    if part.as_deref().is_none_or(|part| part == "commands") {
        results.extend(commands::time_commands(&executable)?);
    }
    if part.as_deref().is_none_or(|part| part == "cost") {
        results.extend(cost::measure_cost(&fleet::Fleet::start_processes(
            &executable,
        )?)?);
    }
    ensure!(
        !results.is_empty(),
        "the part is {part:?}, expected endpoints, commands or cost"
    );
    println!("{}", json!({"results": results}));
    Ok(())
}
