//! Sends a new host's application to an agent, for `join`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::Value;

use crate::client::Client;
use crate::query::QueryParameters;

/// Covers an election, and a burst of hosts that join through one agent.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns the reply of the agent at `url`, whose certificate must be from `authority_pem`.
pub fn send_application(url: &str, authority_pem: &str, application: &Value) -> Result<Value> {
    let client = Client::new(url, "none", || Ok(authority_pem.to_owned()))?;
    let start_time = Instant::now();
    loop {
        let error = match client.post_query("/enrollment", &QueryParameters::default(), application)
        {
            Ok(reply) => return Ok(reply),
            Err(error) => format!("{error:#}"),
        };
        let is_transient = ["(overloaded)", "(unavailable)"]
            .iter()
            .any(|code| error.contains(code));
        if !is_transient || start_time.elapsed() >= RETRY_TIMEOUT {
            // The client's other messages name the options of the operator's commands.
            let first_line = error.lines().next().unwrap_or_default();
            anyhow::bail!("{}", first_line.replace("--api-url ", "the URL "));
        }
        sleep(RETRY_DELAY);
    }
}
