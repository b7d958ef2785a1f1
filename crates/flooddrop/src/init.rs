//! `init`: provisions real hosts from an inventory.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::Result;
use flooddrop_client::{Output, run_with_spinner};
use flooddrop_config::{InitOptions, ProvisionedFleet, RotationStage, provision_inventory};
use flooddrop_core::Role;
use serde_json::json;

#[derive(Debug, clap::Args)]
pub(crate) struct InitCommand {
    /// The TOML file that lists the sites and hosts
    inventory: PathBuf,
    /// Where to write. It holds the fleet's secret keys: keep it private, and back it up
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The mode in which a new fleet starts [default: the previous --mode, or the inventory's]
    #[arg(long, value_parser = ["enforce", "observe"])]
    mode: Option<String>,
    /// Take the next of three steps that replace all keys and tokens. Deploy to every host after each
    #[arg(long)]
    rotate_keys: bool,
}

impl InitCommand {
    pub(crate) fn execute(self, output: Output) -> Result<()> {
        let options = InitOptions {
            mode: serde_json::from_value(json!(self.mode))?,
            advance_rotation: self.rotate_keys,
        };
        let fleet = run_with_spinner("Writing keys and configuration", || {
            Ok(provision_inventory(&self.inventory, &self.output, options)?)
        })?;
        self.warn_of_removed_hosts(&fleet)?;
        let hosts: Vec<_> = fleet
            .hosts
            .iter()
            .map(|host| json!({"name": host.name, "role": host.endpoint.identity.role, "address": host.endpoint.address.ip(), "config_file": host.config_file}))
            .collect();
        output.print_result(&json!({"hosts": hosts}), |_| {
            self.format_instructions(&fleet)
        })
    }

    /// The directory of a host that has left the inventory still holds a valid credential.
    fn warn_of_removed_hosts(&self, fleet: &ProvisionedFleet) -> Result<()> {
        let names: HashSet<_> = fleet.hosts.iter().map(|host| host.name.as_str()).collect();
        for entry in std::fs::read_dir(self.output.join("hosts"))? {
            let entry = entry?;
            if names.contains(&*entry.file_name().to_string_lossy()) {
                continue;
            }
            let remedy = if entry.path().join("replica.toml").exists() {
                "The set of replicas has changed, so install every host again. Do not start this one, and delete it"
            } else {
                "If it was deployed, run `flooddrop host revoke` on it. Then delete it"
            };
            eprintln!(
                "warning: {} is not in the inventory. {remedy}.",
                entry.path().display()
            );
        }
        Ok(())
    }

    fn format_instructions(&self, fleet: &ProvisionedFleet) -> String {
        let directory = self.output.display();
        let agent_count = fleet
            .hosts
            .iter()
            .filter(|host| host.endpoint.identity.role == Role::Agent)
            .count();
        let next_step = match fleet.rotation_stage {
            RotationStage::Introduced => {
                "Key rotation, step 1 of 3: hosts accept the new keys.\nOnce every host runs this and API clients have the new ca.pem, repeat with --rotate-keys."
            }
            RotationStage::Activated => {
                "Key rotation, step 2 of 3: hosts use the new keys.\nOnce every host runs this and API clients have the new tokens, repeat with --rotate-keys."
            }
            RotationStage::Complete if self.rotate_keys => {
                "Key rotation, step 3 of 3: hosts refuse the old keys and tokens."
            }
            RotationStage::Complete if fleet.is_new => {
                "On the replicas, this first time only, run `install --bootstrap`."
            }
            RotationStage::Complete => {
                "Existing keys were kept. A running log keeps its policy and allowlist, whatever the inventory says.\nChange them with `flooddrop policy set`, and for new hosts `flooddrop allow import --skip-existing control-allowlist.txt`."
            }
        };
        format!(
            "Wrote {agent_count} agents and {} replicas to {directory}/hosts, and the API tokens to {directory}/token and read-token.\n\
             Copy hosts/NAME to each host, and run its `install` there as root.\n{next_step}",
            fleet.hosts.len() - agent_count
        )
    }
}
