//! Hosts that join the running fleet: those that stay, and those that are revoked again.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rustix::process::Signal;
use serde_json::json;

use super::Context;
use super::client::{Reply, Request, get_api_url, get_host_address, get_json};
use super::record::Register;
use super::registers::{record_write, remove_item};
use crate::checkers::CONVERGENCE_LIMIT_MS;
use crate::disk::clear_directory;
use crate::fleet::{AGENTS, ChildProcess, Fleet, sleep_ms};
use crate::record::{Disk, FaultKind};
use crate::scenarios::record_fault;

/// The agent index of the host of version 0. It is above those of the hosts that stay.
const FIRST_REVOKED_AGENT: usize = 1000;

pub(super) struct Host {
    pub(super) agent: usize,
    directory: PathBuf,
    process: Option<ChildProcess>,
}

impl Host {
    /// Invites and joins a host, and gives it the fleet's network emulation.
    fn enroll(fleet: &Fleet, agent: usize, site: &str, name: &str, entry: usize) -> Option<Self> {
        let body = json!({"site": site});
        let reply = Request::new("POST", "/v1/invitations", &body).fetch_json(fleet, entry)?;
        let token_file = format!("{name}.invitation");
        fs::write(fleet.directory.join(&token_file), reply["token"].as_str()?).unwrap();
        let (url, address) = (get_api_url(fleet, entry), get_host_address(agent));
        let arguments = format!(
            "join {url} --token-file {token_file} --output {name} --address {address} --name {name}"
        );
        let arguments: Vec<_> = arguments.split(' ').collect();
        (0..2).find(|_| fleet.run_command(&arguments))?;
        let read_config =
            |path| -> toml::Table { fs::read_to_string(path).unwrap().parse().unwrap() };
        let directory = fleet.directory.join(name);
        let mut config = read_config(directory.join("agent.toml"));
        let template = read_config(fleet.manifest.nodes[0].config_file.clone());
        let node_table = config["node"].as_table_mut().unwrap();
        node_table.insert("emulation".into(), template["node"]["emulation"].clone());
        fs::write(directory.join("agent.toml"), config.to_string()).unwrap();
        Some(Self {
            agent,
            directory,
            process: None,
        })
    }

    fn start_process(&mut self, fleet: &Fleet) {
        let mut command = Command::new(&fleet.binary);
        command.args(["agent", "--config"]);
        command.arg(self.directory.join("agent.toml"));
        let log_file = self.directory.join("agent.log");
        self.process = Some(ChildProcess::spawn(&mut command, &log_file));
    }

    fn send_signal(&self, signal: Signal) {
        self.process.as_ref().unwrap().send_signal(signal);
    }

    /// An enrolled host that cannot connect has lost its enrollment.
    fn wait_until_connected(&self, fleet: &Fleet) {
        let description = format!("the host in {} is connected", self.directory.display());
        fleet.wait_for_recovery(&description, || {
            get_json(fleet, self.agent, "/v1/status")
                .is_some_and(|status| status["ready"] == true && status["log_connected"] == true)
        });
    }
}

/// Enrolls and starts `agents`, each at a new site.
pub(super) fn add_sites(fleet: &Fleet, agents: Range<usize>) -> Vec<Host> {
    let add_site = |agent| {
        let (site, name) = (format!("enrolled{agent}"), format!("private-host{agent}"));
        let mut host = Host::enroll(fleet, agent, &site, &name, 0).expect("see commands.log");
        host.start_process(fleet);
        host
    };
    let hosts: Vec<_> = agents.map(add_site).collect();
    for host in &hosts {
        host.wait_until_connected(fleet);
    }
    hosts
}

/// Pauses, kills or wipes a third of `hosts` at a time. In a fleet with hubs, half of them are hubs.
pub(super) fn fail_hosts(context: &Context<'_>, hosts: &mut [Host], random: &mut SmallRng) {
    let (fleet, failed_count) = (context.fleet, hosts.len().div_ceil(3));
    while context.is_running() {
        let mut failed = hosts.iter_mut().sample(random, failed_count);
        let agents: Vec<_> = failed.iter().map(|host| host.agent).collect();
        let duration_ms = random.random_range(500..7000);
        if random.random() {
            record_fault(fleet, FaultKind::Pause, &agents, || {
                for signal in [Signal::STOP, Signal::CONT] {
                    for host in &failed {
                        host.send_signal(signal);
                    }
                    context.sleep_while_running(duration_ms * u64::from(signal == Signal::STOP));
                }
            });
        } else {
            let is_wiped = random.random();
            let disk = if is_wiped {
                Disk::Replaced
            } else {
                Disk::Intact
            };
            record_fault(fleet, FaultKind::Restart(disk), &agents, || {
                for host in &mut failed {
                    host.process = None;
                    for name in ["data", "runtime"].into_iter().filter(|_| is_wiped) {
                        clear_directory(&host.directory.join(name));
                    }
                }
                context.sleep_while_running(duration_ms);
                for host in &mut failed {
                    host.start_process(fleet);
                }
            });
        }
        context.sleep_while_running(random.random_range(3000..8000));
    }
}

/// Enrolls, starts and revokes one host after another, and records what each still receives.
pub(super) fn enroll_and_revoke_hosts(
    context: &Context<'_>,
    register: Register,
    random: &mut SmallRng,
) {
    let fleet = context.fleet;
    while context.is_running() {
        let mut host = None;
        let (write, _) = record_write(context, register, false, |version| {
            let agent = FIRST_REVOKED_AGENT + usize::from(version);
            let name = register.get_name(version);
            host = Host::enroll(
                fleet,
                agent,
                "temporary",
                &name,
                random.random_range(AGENTS),
            );
            if host.is_none() {
                let status = 503;
                return Reply {
                    status,
                    ..Reply::default()
                };
            }
            // `join` prints no revision, so that of a later write bounds it.
            let source = register.get_address(version, 0);
            let body = json!({"action": "allow", "match": {"src_addr": source}});
            let mut reply = Request::new("POST", "/v1/rules", &body).complete_write(fleet, random);
            if reply.status >= 300 {
                reply.status = 503;
            }
            reply
        });
        let Some(mut host) = host.filter(|_| write.get_revision().is_some()) else {
            sleep_ms(500);
            continue;
        };
        host.start_process(fleet);
        host.wait_until_connected(fleet);
        let path = format!("/v1/revocations/{}", register.get_name(write.version));
        let revocation = remove_item(context, register, ("PUT", &path), random);
        context.sleep_while_running(CONVERGENCE_LIMIT_MS + 1000);
        if let Some(status) = get_json(fleet, host.agent, "/v1/status") {
            let entry = (revocation.time.end, status["revision"].as_u64().unwrap());
            fleet.lock_record().features.revoked_hosts.push(entry);
        }
    }
}
