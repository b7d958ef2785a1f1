//! The keys, configuration and data of a protected host.

use std::fs::{DirBuilder, File, TryLockError};
use std::net::Ipv4Addr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use flooddrop_client::PROTECT_DIRECTORY;
use flooddrop_config::{
    AgentConfig, AgentSettings, Emulation, FleetPlan, HostPlan, ReplicaConfig, SitePlan,
    build_link_local_allowlist, provision, read_text_file, write_file_atomically,
};
use flooddrop_core::Policy;
use serde_json::json;

const DEFAULT_RUNTIME_DIRECTORY: &str = "/run/flooddrop-protect";
const AGENT_NAME: &str = "localhost";
const REPLICA_NAME: &str = "log";
/// More than all configuration files of a host with 10,000 addresses.
const WRITE_PROBE_BYTES: usize = 1 << 20;
/// The peer ports of a fleet's hosts. Each node serves its API on the next port.
const AGENT_PORT: u16 = 7400;
const REPLICA_PORT: u16 = 7410;

/// The two nodes of a protected host.
pub(super) struct HostFleet {
    pub(super) agent: AgentConfig,
    pub(super) replica: ReplicaConfig,
    pub(super) token: String,
}

/// A directory that no other `protect` uses while this exists.
pub(super) struct StateDirectory {
    path: PathBuf,
    _lock: File,
}

impl StateDirectory {
    /// Creates the directory at `path` if it is missing.
    pub(super) fn lock(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let created = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let lock = created
            .and_then(|()| File::open(&path))
            .with_context(|| format!("cannot open {}; run this as root", path.display()))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path, _lock: lock }),
            Err(TryLockError::WouldBlock) => bail!(
                "another `flooddrop protect` is using {}; one process can protect several interfaces",
                path.display()
            ),
            Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
        }
    }

    pub(super) fn get_settings_file(&self) -> PathBuf {
        self.path.join("settings.json")
    }

    /// Reads the configuration of the last run.
    pub(super) fn load_agent_config(&self) -> Result<AgentConfig> {
        let directory = self.path.join("hosts").join(AGENT_NAME);
        Ok(AgentConfig::load(&directory.join("agent.toml"))?)
    }

    /// Writes both nodes' configuration, and the `fleet.json` through which other commands find
    /// them. Existing keys and rules stay, so `policy` applies only to the first run.
    ///
    /// If the directory cannot be written, the files of the last run serve, with the settings `agent`.
    pub(super) fn provision_fleet(
        &self,
        policy: Policy,
        agent: AgentSettings,
    ) -> Result<HostFleet> {
        policy.validate()?;
        let result = self.write_configuration(policy, agent.clone());
        if let Err(error) = result {
            if self.is_writable() || self.load_fleet().is_err() {
                return Err(error);
            }
            tracing::warn!("starting with the files of the last run: {error:#}");
        }
        let mut fleet = self.load_fleet()?;
        fleet.agent.agent = agent;
        Ok(fleet)
    }

    fn is_writable(&self) -> bool {
        let path = self.path.join("write-probe");
        let result = std::fs::write(&path, vec![0xff; WRITE_PROBE_BYTES]);
        drop(std::fs::remove_file(&path));
        result.is_ok()
    }

    fn load_fleet(&self) -> Result<HostFleet> {
        let replica_directory = self.path.join("hosts").join(REPLICA_NAME);
        Ok(HostFleet {
            agent: self.load_agent_config()?,
            replica: ReplicaConfig::load(&replica_directory.join("replica.toml"))?,
            token: read_text_file(&self.path.join("token"))?.trim().to_owned(),
        })
    }

    fn write_configuration(&self, policy: Policy, agent: AgentSettings) -> Result<()> {
        let hosts = vec![
            self.plan_host(AGENT_NAME, AGENT_PORT, Some(agent)),
            self.plan_host(REPLICA_NAME, REPLICA_PORT, None),
        ];
        let plan = FleetPlan {
            policy,
            allowlist: build_link_local_allowlist(),
            sites: vec![SitePlan {
                name: "local".to_owned(),
                hosts,
            }],
            is_local: true,
            ..FleetPlan::default()
        };
        let fleet = provision(&plan, &self.path)?;
        let agent = self.load_agent_config()?;
        let manifest = json!({
            "token": fleet.token,
            "nodes": [{"name": AGENT_NAME, "role": "agent", "api_url": agent.node.get_api_url()}],
        });
        write_file_atomically(
            &self.path.join("fleet.json"),
            manifest.to_string().as_bytes(),
            0o600,
        )?;
        Ok(())
    }

    fn plan_host(&self, name: &str, port: u16, agent: Option<AgentSettings>) -> HostPlan {
        let runtime_root = if self.path == Path::new(PROTECT_DIRECTORY) {
            DEFAULT_RUNTIME_DIRECTORY.into()
        } else {
            self.path.join("run")
        };
        HostPlan {
            name: name.to_owned(),
            agent,
            peer_address: (Ipv4Addr::LOCALHOST, port).into(),
            api_address: (Ipv4Addr::LOCALHOST, port + 1).into(),
            data_directory: self.path.join("data").join(name),
            runtime_directory: runtime_root.join(name),
            emulation: Emulation::default(),
        }
    }
}
