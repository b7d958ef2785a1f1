//! `init`: provisions real hosts from an inventory.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result};
use flooddrop_client::{Output, run_with_spinner};
use flooddrop_config::{InitOptions, ProvisionedFleet, RotationStep, provision_inventory};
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
    /// Take this step of the three that replace all keys and tokens. Install the replicas after each
    #[arg(long, value_name = "STEP", value_parser = ["introduce", "activate", "retire"])]
    rotate_keys: Option<String>,
}

impl InitCommand {
    pub(crate) fn execute(self, output: Output) -> Result<()> {
        let options = InitOptions {
            mode: serde_json::from_value(json!(self.mode))?,
            rotation_step: serde_json::from_value(json!(self.rotate_keys))?,
        };
        let fleet = run_with_spinner("Writing keys and configuration", || {
            let fleet = provision_inventory(&self.inventory, &self.output, options)?;
            // One call makes the files of every host durable; 90,000 fsync calls would take minutes.
            rustix::fs::syncfs(File::open(&self.output)?)
                .with_context(|| format!("cannot sync {}", self.output.display()))?;
            Ok(fleet)
        })?;
        for warning in &fleet.warnings {
            eprintln!("warning: {warning}.");
        }
        let hosts: Vec<_> = fleet
            .hosts
            .iter()
            .map(|host| json!({"name": host.name, "role": host.endpoint.identity.role, "address": host.endpoint.address.ip(), "config_file": host.config_file}))
            .collect();
        let result = json!({
            "hosts": hosts,
            "key_generation": fleet.key_generation,
            "warnings": fleet.warnings,
        });
        output.print_result(&result, |_| self.format_instructions(&fleet))
    }

    fn format_instructions(&self, fleet: &ProvisionedFleet) -> String {
        let directory = self.output.display();
        let agent_count = fleet
            .hosts
            .iter()
            .filter(|host| host.endpoint.identity.role == Role::Agent)
            .count();
        let next_step = match fleet.rotation_step {
            RotationStep::Introduce => {
                "Key rotation, step 1 of 3: hosts accept the new keys.\nOnce `flooddrop host keys --wait introduce` returns and API clients have the new ca.pem, run `init --rotate-keys activate`."
            }
            RotationStep::Activate => {
                "Key rotation, step 2 of 3: hosts use the new keys.\nOnce `flooddrop host keys --wait activate` returns and API clients have the new tokens, run `init --rotate-keys retire`."
            }
            RotationStep::Retire if self.rotate_keys.is_some() => {
                "Key rotation, step 3 of 3: hosts refuse the old keys and tokens.\n`flooddrop host keys --wait retire` returns once all do."
            }
            RotationStep::Retire if fleet.is_new => {
                "On the replicas, this first time only, run `install --bootstrap`."
            }
            RotationStep::Retire => {
                "Existing keys were kept. If hosts have changed, run `install --reload` on the replicas first: they update the log's directory.\nA running log ignores the inventory's [policy] and [[allow]]; use `flooddrop policy set` and `flooddrop allow add`."
            }
        };
        let installation = match self.rotate_keys {
            Some(_) => {
                "Copy hosts/NAME to each replica, and run `install --reload` there as root. The agents fetch their keys."
            }
            None => "Copy hosts/NAME to each host, and run its `install` there as root.",
        };
        format!(
            "Wrote {} and {} with key generation {} to {directory}/hosts, and the API tokens to {directory}/token and read-token.\n\
             {installation}\n{next_step}",
            format_host_count(agent_count, "agent"),
            format_host_count(fleet.hosts.len() - agent_count, "replica"),
            fleet.key_generation
        )
    }
}

fn format_host_count(count: usize, role: &str) -> String {
    format!("{count} {role}{}", if count == 1 { "" } else { "s" })
}
