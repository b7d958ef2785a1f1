//! The files of an agent that has joined with an invitation.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use flooddrop_core::{Endpoint, Role};
use serde::{Deserialize, Serialize};

use super::service::write_service_files;
use super::{CREDENTIALS_FILE, HostPlan};
use crate::{
    AgentConfig, AgentSettings, ConfigError, Credentials, DIRECTORY_FILE, Emulation, NodeConfig,
    write_file_durably,
};

/// Who an enrolled agent is, and where its replicas are. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnrolledHost {
    /// The agent's name.
    pub name: String,
    /// The name of the agent's site.
    pub site_name: String,
    /// See [`NodeConfig::fleet_id`].
    pub fleet_id: u64,
    /// The agent's identity and peer address.
    pub endpoint: Endpoint,
    /// See [`NodeConfig::replicas`].
    pub replicas: Vec<Endpoint>,
    /// See [`AgentConfig::seeds`].
    pub seeds: Vec<SocketAddr>,
    /// See [`crate::EnrollmentSettings::remote_api`].
    pub remote_api: bool,
}

impl EnrolledHost {
    /// Returns the agent's configuration. On a loopback address, where several agents share one
    /// machine, its directories are in `output_directory`, and it takes samples at that address.
    pub fn build_config(
        &self,
        mut agent: AgentSettings,
        api_port: u16,
        output_directory: &Path,
    ) -> AgentConfig {
        let address = self.endpoint.address.ip();
        let mut directories = ["/var/lib", "/run"].map(|it| get_default_directory(it, Role::Agent));
        let mut api_address = SocketAddr::from((Ipv4Addr::LOCALHOST, api_port));
        if self.remote_api || address.is_loopback() {
            api_address.set_ip(address);
        }
        if address.is_loopback() {
            directories = ["data", "runtime"].map(|name| output_directory.join(name));
            for exporter_address in [&mut agent.sflow_address]
                .into_iter()
                .chain(&mut agent.ipfix_address)
            {
                exporter_address.set_ip(address);
            }
        }
        let [data_directory, runtime_directory] = directories;
        AgentConfig {
            site_name: self.site_name.clone(),
            seeds: self.seeds.clone(),
            directory_file: DIRECTORY_FILE.into(),
            node: NodeConfig {
                name: self.name.clone(),
                fleet_id: self.fleet_id,
                identity: self.endpoint.identity,
                peer_address: self.endpoint.address,
                api_address,
                data_directory,
                runtime_directory,
                credentials_file: CREDENTIALS_FILE.into(),
                replicas: self.replicas.clone(),
                emulation: Emulation::default(),
            },
            agent,
        }
    }
}

pub(super) fn get_default_directory(parent: &str, role: Role) -> PathBuf {
    format!("{parent}/flooddrop-{}", role.name()).into()
}

/// Writes the agent's credentials, unit and install script, and last its `config_file`.
pub fn write_enrolled_agent(
    config: &AgentConfig,
    credentials: &Credentials,
    config_file: &Path,
) -> Result<(), ConfigError> {
    let node = config.node.clone();
    credentials.save(&config_file.with_file_name(CREDENTIALS_FILE))?;
    let plan = HostPlan {
        name: node.name,
        agent: Some(config.agent.clone()),
        peer_address: node.peer_address,
        api_address: node.api_address,
        data_directory: node.data_directory,
        runtime_directory: node.runtime_directory,
        emulation: node.emulation,
    };
    write_service_files(&plan, config_file, true)?;
    let text = toml::to_string(config).map_err(|error| ConfigError::new(config_file, error))?;
    write_file_durably(config_file, text.as_bytes(), 0o600)
}
