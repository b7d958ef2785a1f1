//! A fleet of `fleet up`, controlled through `fleet.json`, HTTP, signals and files.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::host::build_preload_library;
use crate::record::{Process, Record, read_clock_ms};

pub(crate) const SITE_COUNT: usize = 3;
pub(crate) const SERVERS_PER_SITE: usize = 3;
pub(crate) const AGENTS: Range<usize> = 0..SITE_COUNT * SERVERS_PER_SITE;
pub(crate) const REPLICAS: Range<usize> = AGENTS.end..AGENTS.end + 5;
pub(crate) const RULE_LIMIT: usize = 24;
const THRESHOLD_PPS: u64 = 300_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn sleep_ms(duration_ms: u64) {
    std::thread::sleep(Duration::from_millis(duration_ms));
}

/// Returns whether `condition` became true within [`RECOVERY_TIMEOUT`].
fn wait_until(mut condition: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while start.elapsed() < RECOVERY_TIMEOUT {
        if condition() {
            return true;
        }
        sleep_ms(20);
    }
    false
}

#[derive(Deserialize)]
pub(crate) struct Node {
    pid: i32,
    command: Vec<String>,
    log_file: PathBuf,
    /// A replacement changes the name and the ID.
    pub(crate) name: Mutex<String>,
    pub(crate) server_id: Mutex<i64>,
    pub(crate) site: usize,
    pub(crate) api_url: String,
    pub(crate) config_file: PathBuf,
    pub(crate) data_directory: PathBuf,
    pub(crate) runtime_directory: PathBuf,
    pub(crate) peer_address: SocketAddr,
    pub(crate) sflow_address: Option<SocketAddr>,
}

#[derive(Deserialize)]
pub(crate) struct Manifest {
    token: Mutex<String>,
    read_token: Mutex<String>,
    conditions_file: PathBuf,
    pub(crate) nodes: Vec<Node>,
}

impl Manifest {
    pub(crate) fn get_token(&self) -> String {
        self.token.lock().unwrap().clone()
    }

    pub(crate) fn get_read_token(&self) -> String {
        self.read_token.lock().unwrap().clone()
    }

    /// Makes the clients use the tokens that `init` wrote to `output_directory`.
    pub(crate) fn load_tokens(&self, output_directory: &Path) {
        for (token, file_name) in [(&self.token, "token"), (&self.read_token, "read-token")] {
            let text = fs::read_to_string(output_directory.join(file_name)).unwrap();
            text.trim().clone_into(&mut token.lock().unwrap());
        }
    }
}

/// Killed and reaped when dropped.
pub(crate) struct ChildProcess(Child);

impl ChildProcess {
    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub(crate) fn spawn(command: &mut Command, log_file: &Path) -> Self {
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_file)
            .unwrap();
        Self(
            command
                .stdout(log.try_clone().unwrap())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The content of the conditions file.
#[derive(Default, Serialize)]
struct Conditions {
    wan_rtt_ms: u64,
    datagram_loss: f64,
    cuts: Vec<Value>,
}

pub(crate) struct Fleet {
    pub(crate) manifest: Manifest,
    pub(crate) directory: PathBuf,
    pub(crate) binary: String,
    preload_library: PathBuf,
    /// By node. `None` until the launcher's process has been replaced.
    restarted_nodes: Vec<Mutex<Option<ChildProcess>>>,
    conditions: Mutex<Conditions>,
    record: Mutex<Record>,
    client: ureq::Agent,
    _launcher: ChildProcess,
}

impl Fleet {
    pub(crate) fn start(
        initial_binary: &str,
        binary: &str,
        directory: &Path,
        wan_rtt_ms: u64,
    ) -> Self {
        let arguments = format!(
            "fleet up --sites {SITE_COUNT} --servers-per-site {SERVERS_PER_SITE} --rule-limit {RULE_LIMIT} \
             --threshold-pps {THRESHOLD_PPS} --wan-rtt-ms {wan_rtt_ms} --directory"
        );
        let preload_library = build_preload_library(directory);
        let launcher = ChildProcess::spawn(
            Command::new(initial_binary)
                .env("LD_PRELOAD", &preload_library)
                .args(arguments.split(' '))
                .arg(directory),
            &directory.join("launcher.log"),
        );
        let path = directory.join("fleet.json");
        assert!(
            wait_until(|| path.exists()),
            "{} was not written",
            path.display()
        );
        let client = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .max_idle_connections(64)
            .timeout_connect(Some(REQUEST_TIMEOUT))
            .timeout_recv_response(Some(REQUEST_TIMEOUT))
            .timeout_recv_body(Some(REQUEST_TIMEOUT));
        let manifest: Manifest = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        manifest
            .nodes
            .iter()
            .for_each(Node::register_data_directory);
        Self {
            manifest,
            directory: directory.to_owned(),
            binary: binary.to_owned(),
            preload_library,
            restarted_nodes: (0..REPLICAS.end).map(|_| Mutex::default()).collect(),
            conditions: Mutex::new(Conditions {
                wan_rtt_ms,
                ..Conditions::default()
            }),
            record: Mutex::new(Record {
                rule_limit: RULE_LIMIT,
                agents: vec![vec![Process::default()]; AGENTS.end],
                ..Record::default()
            }),
            client: client.build().into(),
            _launcher: launcher,
        }
    }

    pub(crate) fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    /// Waits for `condition`, and records a timeout.
    pub(crate) fn wait_for_recovery(&self, description: &str, condition: impl FnMut() -> bool) {
        if !wait_until(condition) {
            let message = format!("timeout of {RECOVERY_TIMEOUT:?} until {description}");
            self.lock_record().failed_expectations.push(message);
        }
    }

    /// Records a failure unless `condition` becomes true within `limit_ms`.
    pub(crate) fn expect_within(
        &self,
        limit_ms: u64,
        description: &str,
        condition: impl FnMut() -> bool,
    ) {
        let start = Instant::now();
        let is_met = wait_until(condition);
        let elapsed = start.elapsed();
        self.expect_condition(
            is_met && elapsed <= Duration::from_millis(limit_ms),
            &format!("{description} within {limit_ms} ms (waited {elapsed:?})"),
        );
    }

    pub(crate) fn expect_condition(&self, condition: bool, description: &str) {
        if !condition {
            let message = format!("at {}, expected that {description}", read_clock_ms());
            self.lock_record().failed_expectations.push(message);
        }
    }

    /// Repeats a request to the first agent until it succeeds, and returns the reply.
    pub(crate) fn retry_request(&self, method: &str, path: &str, body: Option<&Value>) -> Value {
        let (mut reply, mut key) = (None, rand::random::<u64>());
        self.wait_for_recovery(&format!("{method} {path} succeeds"), || {
            let request = self.build_request(0, method, path, &self.manifest.get_token());
            reply = self.send_request(request.header("Idempotency-Key", key), body);
            // The log repeats a refusal for the same key.
            if matches!(reply, Some((409, _))) {
                key += 1;
            }
            matches!(reply, Some((..300, _)))
        });
        reply.unwrap_or_default().1
    }

    pub(crate) fn has_alert(&self, node: usize, name: &str) -> bool {
        self.get_json(node, "/v1/status")
            .is_some_and(|status| status["alerts"].to_string().contains(name))
    }

    pub(crate) fn build_request(
        &self,
        node: usize,
        method: &str,
        path: &str,
        token: &str,
    ) -> ureq::http::request::Builder {
        ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.manifest.nodes[node].api_url))
            .header("Authorization", format!("Bearer {token}"))
    }

    /// Returns the status and the body, or `None` without a complete reply.
    pub(crate) fn send_request(
        &self,
        request: ureq::http::request::Builder,
        body: Option<&Value>,
    ) -> Option<(u16, Value)> {
        let mut response = match body {
            Some(body) => self.client.run(request.body(body.to_string()).unwrap()),
            None => self.client.run(request.body(()).unwrap()),
        }
        .ok()?;
        let body = response.body_mut().read_to_vec().ok()?;
        Some((
            response.status().as_u16(),
            serde_json::from_slice(&body).unwrap_or_default(),
        ))
    }

    /// Returns the body of a successful reply.
    pub(crate) fn call_api(
        &self,
        node: usize,
        method: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Option<Value> {
        let request = self.build_request(node, method, path, &self.manifest.get_token());
        let (status, body) = self.send_request(request, body)?;
        (status < 300).then_some(body)
    }

    pub(crate) fn get_json(&self, node: usize, path: &str) -> Option<Value> {
        self.call_api(node, "GET", path, None)
    }

    fn get_status_flag(&self, node: usize, key: &str) -> bool {
        self.get_json(node, "/v1/status")
            .is_some_and(|status| status[key] == true)
    }

    pub(crate) fn is_leader(&self, node: usize) -> bool {
        self.get_status_flag(node, "is_leader")
    }

    pub(crate) fn is_voter(&self, node: usize) -> bool {
        self.get_status_flag(node, "is_voter")
    }

    pub(crate) fn is_ready(&self, node: usize) -> bool {
        self.get_json(node, "/readyz").is_some()
    }

    fn get_pid(&self, node: usize) -> Pid {
        match &*self.restarted_nodes[node].lock().unwrap() {
            Some(child) => Pid::from_child(&child.0),
            None => Pid::from_raw(self.manifest.nodes[node].pid).unwrap(),
        }
    }

    fn has_exited(&self, node: usize) -> bool {
        let pid = self.get_pid(node);
        match &mut *self.restarted_nodes[node].lock().unwrap() {
            Some(child) => child.0.try_wait().unwrap().is_some(),
            None => test_kill_process(pid).is_err(),
        }
    }

    pub(crate) fn send_signal(&self, node: usize, signal: Signal) {
        let log_file = self.manifest.nodes[node].log_file.display();
        assert!(
            !self.has_exited(node),
            "node {node} exited by itself; see {log_file}"
        );
        kill_process(self.get_pid(node), signal).unwrap();
    }

    pub(crate) fn stop_node(&self, node: usize, signal: Signal) {
        self.send_signal(node, signal);
        assert!(
            wait_until(|| self.has_exited(node)),
            "node {node} still runs after {signal:?}"
        );
    }

    pub(crate) fn start_node(&self, node: usize) {
        let Node {
            command, log_file, ..
        } = &self.manifest.nodes[node];
        let child = ChildProcess::spawn(
            Command::new(&self.binary)
                .args(&command[1..])
                .env("LD_PRELOAD", &self.preload_library),
            log_file,
        );
        *self.restarted_nodes[node].lock().unwrap() = Some(child);
    }

    /// Stops `node`, and returns the function that resumes it with no advance of its monotonic clock.
    pub(crate) fn suspend_node(&self, node: usize) -> impl FnOnce() {
        self.send_signal(node, Signal::STOP);
        let is_stopped = || {
            let mut threads = fs::read_dir(format!("/proc/{}/task", self.get_pid(node)))
                .unwrap()
                .flatten();
            threads.all(|thread| {
                fs::read_to_string(thread.path().join("stat"))
                    .is_ok_and(|text| text.contains(") T "))
            })
        };
        assert!(wait_until(is_stopped), "node {node} runs after SIGSTOP");
        let start = Instant::now();
        move || {
            self.manifest.nodes[node].add_suspended_time(start.elapsed());
            self.send_signal(node, Signal::CONT);
        }
    }

    /// Runs `flooddrop` in the fleet's directory, logs to `commands.log`, and returns whether it succeeded.
    pub(crate) fn run_command(&self, arguments: &[&str]) -> bool {
        let mut child = ChildProcess::spawn(
            Command::new(&self.binary)
                .args(arguments)
                .current_dir(&self.directory),
            &self.directory.join("commands.log"),
        );
        child.0.wait().unwrap().success()
    }

    pub(crate) fn run_with_datagram_loss(&self, fraction: f64, action: impl FnOnce()) {
        self.edit_conditions(|conditions| conditions.datagram_loss = fraction);
        action();
        self.edit_conditions(|conditions| conditions.datagram_loss = 0.0);
    }

    /// Separates `nodes` from the other nodes of `outside` while `action` runs.
    pub(crate) fn run_with_cut(
        &self,
        nodes: &[usize],
        outside: Range<usize>,
        direction: &str,
        action: impl FnOnce(),
    ) {
        let build_selector = |node: usize| json!({"server": self.manifest.nodes[node].server_id});
        let inside: Vec<_> = nodes.iter().copied().map(build_selector).collect();
        let mut cut = json!({"inside": inside, "direction": direction});
        // Without `outside`, the cut also applies to enrolled hosts.
        if outside != (0..REPLICAS.end) {
            cut["outside"] = outside.map(build_selector).collect();
        }
        self.edit_conditions(|conditions| conditions.cuts.push(cut.clone()));
        action();
        self.edit_conditions(|conditions| conditions.cuts.retain(|other| *other != cut));
    }

    fn edit_conditions(&self, edit: impl FnOnce(&mut Conditions)) {
        let mut conditions = self.conditions.lock().unwrap();
        edit(&mut conditions);
        let temporary_file = self.manifest.conditions_file.with_extension("new");
        fs::write(&temporary_file, serde_json::to_vec(&*conditions).unwrap()).unwrap();
        fs::rename(temporary_file, &self.manifest.conditions_file).unwrap();
    }
}
