//! `wait`: polls the probes of this host's node.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use flooddrop_config::NodeConfig;

use crate::arguments::parse_duration;
use crate::client::Client;
use crate::run_with_spinner;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The options of `wait`.
#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct WaitCommand {
    /// The node's agent.toml or replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// ready: it enforces rules, or is a current voter. healthy: it runs
    #[arg(long, value_parser = ["ready", "healthy"], default_value = "ready")]
    until: String,
    /// Fail after this long
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    timeout: Duration,
}

impl WaitCommand {
    /// Returns once the node's probe succeeds.
    pub fn execute(self) -> Result<()> {
        let node = NodeConfig::load(&self.config)?;
        let client = Client::new(&node.get_api_url(), "", || {
            Ok(node.load_credentials()?.authority_pem)
        })?;
        let path = if self.until == "ready" {
            "/readyz"
        } else {
            "/healthz"
        };
        let start = Instant::now();
        run_with_spinner("Waiting", || {
            loop {
                match client.check_probe(path) {
                    Err(_) if start.elapsed() < self.timeout => std::thread::sleep(POLL_INTERVAL),
                    result => return result,
                }
            }
        })
        .with_context(|| {
            format!(
                "{} is not {} after {:?}",
                node.name, self.until, self.timeout
            )
        })
    }
}
