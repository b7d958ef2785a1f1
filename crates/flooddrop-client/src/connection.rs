//! Finds the agents to ask, and the token to use.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::parser::ValueSource;
use flooddrop_config::{NodeConfig, derive_host_token, read_json_file, read_text_file};
use flooddrop_core::Role;
use serde::Deserialize;

use crate::client::Client;

/// Where `flooddrop protect` keeps its `fleet.json`. Commands use it on a host that has no agent.
pub const PROTECT_DIRECTORY: &str = "/var/lib/flooddrop-protect";
const DEFAULT_AGENT_CONFIG: &str = "/etc/flooddrop/agent/agent.toml";

/// How a command reaches an agent.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection", about = None, long_about = None)]
pub struct ConnectionOptions {
    /// The directory of a local fleet from `fleet up`
    #[arg(long, global = true, env = "FLOODDROP_FLEET", value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// The agent of --fleet to ask [default: the first that is ready]
    #[arg(long, global = true, value_name = "NAME")]
    server: Option<String>,
    /// The agent's API [default: that of --agent-config]
    #[arg(long, global = true, env = "FLOODDROP_API_URL", value_name = "URL")]
    api_url: Option<String>,
    /// The file with the API token: `token` or `read-token` from `init` [default: read-only
    /// access with the keys of --agent-config]
    #[arg(long, global = true, env = "FLOODDROP_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The fleet's authority, for HTTPS [default: ca.pem beside the token file]
    #[arg(long, global = true, env = "FLOODDROP_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// This host's agent, which is asked without --fleet or --api-url
    #[arg(
        long,
        global = true,
        value_name = "FILE",
        default_value = DEFAULT_AGENT_CONFIG
    )]
    agent_config: PathBuf,
    /// Whether both `fleet` and `api_url` come from the environment.
    #[arg(skip)]
    has_two_variables: bool,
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
    /// Discards the environment variables that name another agent than an option in `matches` does.
    pub fn apply_precedence(&mut self, matches: &clap::ArgMatches) {
        let is_option = |id| matches.value_source(id) == Some(ValueSource::CommandLine);
        let is_variable = |id| matches.value_source(id) == Some(ValueSource::EnvVariable);
        if is_option("fleet") && is_variable("api_url") {
            self.api_url = None;
            self.token_file.take_if(|_| is_variable("token_file"));
        }
        if is_option("agent_config") {
            self.api_url.take_if(|_| is_variable("api_url"));
            self.fleet.take_if(|_| is_variable("fleet"));
        }
        self.has_two_variables = is_variable("fleet") && is_variable("api_url");
    }

    pub(crate) fn create_client(&self) -> Result<Client> {
        ensure!(
            self.server.is_none() || self.fleet.is_some() && self.api_url.is_none(),
            "--server needs --fleet, and no --api-url"
        );
        let fleet: Option<FleetFile> = self
            .fleet
            .as_deref()
            .or_else(|| self.find_protect_directory())
            .map(|directory| read_json_file(&directory.join("fleet.json")))
            .transpose()
            .context("--fleet names no running fleet")?;
        if let Some((url, fleet)) = self.api_url.as_ref().zip(fleet.as_ref()) {
            let has_url = |node: &FleetNode| node.api_url == url.trim_end_matches('/');
            ensure!(
                !self.has_two_variables || fleet.nodes.iter().any(has_url),
                "FLOODDROP_API_URL is {url}, which is no agent of FLOODDROP_FLEET; unset one of them, or give --api-url or --fleet"
            );
        }
        let token = self.token_file.as_deref().map(read_token).transpose()?;
        let (url, token) = match (&self.api_url, fleet) {
            (None, None) => return self.connect_to_own_agent(token),
            (None, Some(fleet)) => {
                return self.select_agent(&fleet, token.as_ref().unwrap_or(&fleet.token));
            }
            (Some(url), fleet) => (url, token.or(fleet.map(|fleet| fleet.token))),
        };
        Client::new(url, &token.context("--api-url needs --token-file")?, || {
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

    fn find_protect_directory(&self) -> Option<&Path> {
        let has_no_other_agent = self.api_url.is_none()
            && self.agent_config == Path::new(DEFAULT_AGENT_CONFIG)
            && !self.agent_config.exists();
        Some(Path::new(PROTECT_DIRECTORY))
            .filter(|directory| has_no_other_agent && directory.join("fleet.json").exists())
    }

    fn connect_to_own_agent(&self, token: Option<String>) -> Result<Client> {
        let node = NodeConfig::load(&self.agent_config)
            .context("give --fleet DIR, or --api-url URL and --token-file FILE, or run this as root on a server")?;
        let credentials = node.load_credentials()?;
        let token = token.unwrap_or_else(|| derive_host_token(&credentials));
        Client::new(
            &node.get_api_url(),
            &token,
            || Ok(credentials.authority_pem),
        )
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
