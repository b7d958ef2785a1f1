//! A fleet of processes that starts from `init`, with each host at its own loopback address.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Command, Output};

use flooddrop_testbed::KillOnDrop;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_flooddrop");
pub(crate) const REPLICAS: [&str; 3] = ["log-1", "log-2", "log-3"];
/// The only agent of the first inventory. Commands go to it.
pub(crate) const SEED: &str = "ams-1";

#[track_caller]
pub(crate) fn wait_until(description: &str, is_satisfied: impl FnMut() -> bool) {
    flooddrop_testbed::wait_until(description, is_satisfied).unwrap();
}

#[track_caller]
pub(crate) fn expect_success(output: Output) -> String {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{message}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub(crate) fn expect_error(output: &Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected),
        "{message}"
    );
}

pub(crate) struct Fleet {
    processes: BTreeMap<String, KillOnDrop>,
    /// The last byte of each host's address.
    host_numbers: BTreeMap<String, u8>,
    /// A random /24 of 127.0.0.0/8, so that fleets can share the default ports.
    network: [u8; 2],
    /// The executable of `init` and of the nodes that start from now on.
    pub(crate) binary: PathBuf,
    directory: TempDir,
}

impl Fleet {
    /// Starts three replicas and [`SEED`] with `binary`.
    pub(crate) fn start(binary: impl Into<PathBuf>) -> Self {
        let mut fleet = Self {
            processes: BTreeMap::new(),
            host_numbers: BTreeMap::new(),
            network: [rand::random_range(1..255), rand::random()],
            binary: binary.into(),
            directory: TempDir::new().unwrap(),
        };
        fleet.write_inventory(&[SEED]);
        fleet.run_init("");
        for name in REPLICAS.into_iter().chain([SEED]) {
            fleet.start_node(name);
        }
        wait_until("the log is bootstrapped", || {
            fleet.run_log_command("bootstrap").status.success()
        });
        fleet.wait_until_connected(SEED);
        fleet
    }

    pub(crate) fn get_path(&self, relative: &str) -> PathBuf {
        self.directory.path().join(relative)
    }

    /// Gives `name` an address, unless it has one.
    pub(crate) fn assign_address(&mut self, name: &str) -> Ipv4Addr {
        let next_number = u8::try_from(self.host_numbers.len() + 1).unwrap();
        self.host_numbers
            .entry(name.to_owned())
            .or_insert(next_number);
        self.get_address(name)
    }

    pub(crate) fn get_address(&self, name: &str) -> Ipv4Addr {
        Ipv4Addr::new(
            127,
            self.network[0],
            self.network[1],
            self.host_numbers[name],
        )
    }

    pub(crate) fn get_api_url(&self, name: &str) -> String {
        let port = if REPLICAS.contains(&name) { 7411 } else { 7401 };
        format!("http://{}:{port}", self.get_address(name))
    }

    pub(crate) fn get_sflow_address(&self, name: &str) -> SocketAddr {
        (self.get_address(name), 6343).into()
    }

    /// Lists `servers` and the replicas at the site `ams`, and an empty site with its own settings.
    pub(crate) fn write_inventory(&mut self, servers: &[&str]) {
        let mut format_host = |name: &str, is_agent: bool| {
            let address = self.assign_address(name);
            let directory = self.get_path(&format!("fleet/hosts/{name}"));
            let directory = directory.display();
            let sflow = is_agent.then(|| format!(", sflow_address = '{address}:6343'"));
            format!(
                "{{ name = '{name}', address = '{address}', data_directory = '{directory}/data', runtime_directory = '{directory}/runtime'{} }}",
                sflow.unwrap_or_default()
            )
        };
        let replicas = REPLICAS.map(|name| format_host(name, false)).join(", ");
        let servers = servers
            .iter()
            .map(|name| format_host(name, true))
            .collect::<Vec<_>>()
            .join(", ");
        let text = format!(
            "[policy]\nprotected_prefixes = ['198.18.0.0/15']\nthreshold_pps = 1000000\nrule_ttl_s = 5\n\
             [agent]\nhistory_limit_mb = 17\n\
             [[site]]\nname = 'ams'\nservers = [{servers}]\nreplicas = [{replicas}]\n"
        );
        fs::write(self.get_path("inventory.toml"), text).unwrap();
    }

    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .current_dir(&self.directory)
            .args(arguments.split_whitespace());
        command
    }

    /// The running replicas read the files that this replaces.
    pub(crate) fn run_init(&self, options: &str) {
        let arguments = format!("init inventory.toml --output fleet {options}");
        expect_success(self.build_command(&arguments).output().unwrap());
    }

    pub(crate) fn run_log_command(&self, arguments: &str) -> Output {
        let arguments = format!("log {arguments} --config fleet/hosts/log-1/replica.toml");
        self.build_command(&arguments).output().unwrap()
    }

    /// Runs an operator's command against the agent `name`.
    pub(crate) fn run_command_at(&self, name: &str, arguments: &str) -> Output {
        self.run_command_with_token(name, arguments, "fleet/token")
    }

    pub(crate) fn run_command_with_token(
        &self,
        name: &str,
        arguments: &str,
        token_file: &str,
    ) -> Output {
        let url = self.get_api_url(name);
        let arguments = format!("{arguments} --api-url {url} --token-file {token_file}");
        self.build_command(&arguments).output().unwrap()
    }

    /// Creates the named token `name`, and writes it to the file `NAME.token`.
    pub(crate) fn create_operator_token(&self, name: &str) {
        let token = self.get_text(&format!("token create {name}"));
        fs::write(self.get_path(&format!("{name}.token")), token).unwrap();
    }

    #[track_caller]
    pub(crate) fn get_text(&self, arguments: &str) -> String {
        expect_success(self.run_command_at(SEED, arguments))
    }

    /// Returns the reply to `GET path`, or null.
    pub(crate) fn fetch_json(&self, name: &str, path: &str) -> Value {
        let token = fs::read_to_string(self.get_path("fleet/token")).unwrap();
        let client: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = client.get(format!("{}{path}", self.get_api_url(name)));
        let response = request
            .header("Authorization", format!("Bearer {}", token.trim()))
            .call();
        response
            .and_then(|mut it| it.body_mut().read_json())
            .unwrap_or_default()
    }

    /// Returns `SITE/NAME` for each agent in the directory of the agent `name`, in sorted order.
    pub(crate) fn list_agents(&self, name: &str) -> Vec<String> {
        let (directory, mut agents) = (self.fetch_json(name, "/v1/directory"), Vec::new());
        for site in directory["sites"].as_array().into_iter().flatten() {
            let hosts = site["hosts"].as_array().into_iter().flatten();
            agents.extend(hosts.filter(|host| host["role"] == "agent").map(|host| {
                [&site["name"], &host["name"]]
                    .map(|it| it.as_str().unwrap())
                    .join("/")
            }));
        }
        agents.sort();
        agents
    }

    /// Writes an invitation's token to the file `token_file`.
    pub(crate) fn invite_host(&self, site: &str, token_file: &str) {
        let token = self.get_text(&format!("host invite --site {site}"));
        fs::write(self.get_path(token_file), token).unwrap();
    }

    /// Runs `join` for the host `name`, which has an address.
    pub(crate) fn run_join(&self, name: &str, token_file: &str) -> Output {
        let (url, address) = (self.get_api_url(SEED), self.get_address(name));
        let arguments = format!(
            "join {url} --token-file {token_file} --output fleet/hosts/{name} --address {address} --name {name}"
        );
        self.build_command(&arguments).output().unwrap()
    }

    /// Invites the host `name`, which has an address, and joins it.
    pub(crate) fn enroll_host(&self, site: &str, name: &str) {
        let token_file = format!("{name}.invitation");
        self.invite_host(site, &token_file);
        expect_success(self.run_join(name, &token_file));
    }

    pub(crate) fn add_agent(&mut self, site: &str, name: &str) {
        self.assign_address(name);
        self.enroll_host(site, name);
        self.start_node(name);
        self.wait_until_connected(name);
    }

    /// Kills any earlier process of the node first.
    pub(crate) fn start_node(&mut self, name: &str) {
        self.kill_node(name);
        let role = if REPLICAS.contains(&name) {
            "replica"
        } else {
            "agent"
        };
        let log_file = self.get_path(&format!("{name}.log"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_file)
            .unwrap();
        let mut command =
            self.build_command(&format!("{role} --config fleet/hosts/{name}/{role}.toml"));
        let child = command
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap();
        self.processes.insert(name.to_owned(), KillOnDrop(child));
    }

    pub(crate) fn kill_node(&mut self, name: &str) {
        self.processes.remove(name);
    }

    pub(crate) fn assert_no_exit(&mut self) {
        for (name, process) in &mut self.processes {
            assert_eq!(process.0.try_wait().unwrap(), None, "{name}");
        }
    }

    #[track_caller]
    pub(crate) fn wait_until_connected(&self, name: &str) {
        wait_until(&format!("{name} is ready and connected"), || {
            let status = self.fetch_json(name, "/v1/status");
            status["ready"] == true && status["log_connected"] == true
        });
    }

    /// Takes one step of a rotation, and waits for every agent.
    pub(crate) fn take_rotation_step(&self, step: &str) {
        self.run_init(&format!("--rotate-keys {step}"));
        self.get_text(&format!("host keys --wait {step} --timeout 1m"));
    }

    pub(crate) fn rotate_keys(&self) {
        for step in ["introduce", "activate", "retire"] {
            self.take_rotation_step(step);
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for name in self
            .host_numbers
            .keys()
            .take(12)
            .filter(|_| std::thread::panicking())
        {
            let log = fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap_or_default();
            let lines = log.lines().collect::<Vec<_>>();
            eprintln!(
                "{name}:\n{}",
                lines[lines.len().saturating_sub(12)..].join("\n")
            );
        }
    }
}
