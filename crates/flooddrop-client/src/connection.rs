//! Finds the agents to ask, and the token to use.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flooddrop_config::{AGENT_API_PORT, read_json_file, read_text_file};
use flooddrop_core::Role;
use serde::Deserialize;

use crate::client::Client;

/// How a command reaches an agent.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection", about = None, long_about = None)]
pub struct ConnectionOptions {
    /// The directory of a local fleet from `fleet up`
    #[arg(long, global = true, env = "FLOODDROP_FLEET", value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// The agent of --fleet to ask [default: the first that answers]
    #[arg(long, global = true, value_name = "NAME")]
    server: Option<String>,
    /// The agent's API [default: this host's, on port 7401]
    #[arg(long, global = true, env = "FLOODDROP_API_URL", value_name = "URL")]
    api_url: Option<String>,
    /// The file with the API token: `token` or `read-token` from `init`
    #[arg(long, global = true, env = "FLOODDROP_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The fleet's authority, for HTTPS [default: ca.pem beside the token file]
    #[arg(long, global = true, env = "FLOODDROP_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
struct FleetFile {
    token: String,
    nodes: Vec<FleetNode>,
}

#[derive(Deserialize)]
struct FleetNode {
    name: String,
    role: Role,
    api_url: String,
}

impl ConnectionOptions {
    pub(crate) fn create_client(&self) -> Result<Client> {
        let fleet: Option<FleetFile> = self
            .fleet
            .as_ref()
            .map(|directory| read_json_file(&directory.join("fleet.json")))
            .transpose()
            .context("--fleet names no running fleet")?;
        let token = match &self.token_file {
            Some(path) => read_token(path)?,
            None => fleet
                .as_ref()
                .context("give --fleet DIR, or --token-file FILE and --api-url URL")?
                .token
                .clone(),
        };
        if let (Some(fleet), None) = (fleet, &self.api_url) {
            return self.select_agent(&fleet, &token);
        }
        ensure!(
            self.server.is_none(),
            "--server needs --fleet, and no --api-url"
        );
        let url = self
            .api_url
            .clone()
            .unwrap_or_else(|| format!("http://127.0.0.1:{AGENT_API_PORT}"));
        Client::new(&url, &token, || {
            let beside_token = self
                .token_file
                .as_ref()
                .map(|path| path.with_file_name("ca.pem"));
            let path = self
                .ca_file
                .clone()
                .or(beside_token)
                .context("HTTPS needs --ca-file")?;
            read_text_file(&path).context("HTTPS needs the fleet's ca.pem; give it with --ca-file")
        })
    }

    fn select_agent(&self, fleet: &FleetFile, token: &str) -> Result<Client> {
        let is_selected = |node: &&FleetNode| {
            node.role == Role::Agent && self.server.as_ref().is_none_or(|name| *name == node.name)
        };
        let mut agents = fleet.nodes.iter().filter(is_selected).peekable();
        while let Some(agent) = agents.next() {
            let client = Client::new(&agent.api_url, token, || {
                anyhow::bail!("a local fleet does not use HTTPS")
            })?;
            // The last candidate is not probed: the request itself reports why it fails.
            if agents.peek().is_none() || client.check_probe("/readyz").is_ok() {
                return Ok(client);
            }
        }
        anyhow::bail!(
            "the fleet has no agent named {:?}",
            self.server.as_deref().unwrap_or_default()
        )
    }
}

fn read_token(path: &Path) -> Result<String> {
    let token = read_text_file(path)?.trim().to_owned();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{}: expected one token and nothing else",
        path.display()
    );
    Ok(token)
}
