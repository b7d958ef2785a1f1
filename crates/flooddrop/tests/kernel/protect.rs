//! `flooddrop protect`, as an operator uses it.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use flooddrop_testbed::KillOnDrop;
use flooddrop_testbed::kernel::{
    Flood, FloodVector, TestNetwork, format_mount_option, run_clients, spawn_process,
};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::restarts::Prober;
use crate::services::Programs;
use crate::{EXECUTABLE, MAX_TIME_TO_DROP, build_flood, wait_until};

const ADD_RULE: &str = "flooddrop rule add dst_addr=198.18.0.1 protocol=udp payload_prefix=0";

/// A server with a `/run` and a `/var/lib` of its own, and flooddrop at `/run/flooddrop`.
struct Host {
    network: TestNetwork,
    mount_namespace: KillOnDrop,
    directory: TempDir,
}

impl Host {
    fn create() -> Self {
        let network = TestNetwork::create(1).unwrap();
        let host = Self {
            mount_namespace: network.create_mount_namespace().unwrap(),
            network,
            directory: tempfile::tempdir().unwrap(),
        };
        for path in ["/run", "/var/lib"] {
            host.run_command(&format!("mount -t tmpfs -o mode=1777 tmpfs {path}"))
                .unwrap();
        }
        // Another user may be unable to read the build directory.
        host.run_command(&format!("install {EXECUTABLE} /run/flooddrop"))
            .unwrap();
        host
    }

    fn format_command(&self, command_line: &str) -> String {
        format!(
            "nsenter {} env PATH=/run:/usr/sbin:/usr/bin {command_line}",
            format_mount_option(&self.mount_namespace)
        )
    }

    fn run_command(&self, command_line: &str) -> Result<String, String> {
        let command_line = self.format_command(&format!("timeout 30 {command_line}"));
        self.network.servers[0]
            .run_command(&command_line)
            .map_err(|error| error.to_string())
    }

    #[track_caller]
    fn expect_error(&self, command_line: &str, expected: &str) {
        let error = self.run_command(command_line).unwrap_err();
        assert!(
            error.split_once("failed:").unwrap().1.contains(expected),
            "{error}"
        );
    }

    fn get_output_file(&self) -> PathBuf {
        self.directory.path().join("output")
    }

    #[track_caller]
    fn wait_for_output(&self, expected: &str) {
        wait_until(expected, || {
            let output = fs::read_to_string(self.get_output_file()).unwrap();
            assert!(
                !output.contains("error") && !output.contains("WARN"),
                "{output}"
            );
            output.contains(expected)
        });
    }

    fn spawn_command(&self, command_line: &str) -> KillOnDrop {
        let command_line = self.format_command(command_line);
        let command: Vec<_> = command_line.split_whitespace().collect();
        spawn_process(&self.network.servers[0], &command, &self.get_output_file()).unwrap()
    }

    fn spawn_protect(&self, command_line: &str) -> KillOnDrop {
        fs::write(self.get_output_file(), "").unwrap();
        self.spawn_command(command_line)
    }

    fn start_protect(&self, command_line: &str) -> KillOnDrop {
        let process = self.spawn_protect(command_line);
        self.wait_for_output("Ctrl-C");
        process
    }

    fn is_dropping(&self) -> bool {
        Prober::open(&self.network).list_passing(&[0]).is_empty()
    }

    fn has_filter(&self) -> bool {
        self.run_command("ip link show eth0")
            .unwrap()
            .contains("xdp")
    }
}

fn stop_process(mut process: KillOnDrop, signal: Signal) {
    kill_process(Pid::from_child(&process.0), signal).unwrap();
    assert!(process.0.wait().unwrap().success());
}

#[test]
#[ignore = "needs root"]
fn protect_drops_a_flood_and_follows_the_hosts_addresses() {
    let host = Host::create();
    let process = host.start_protect("flooddrop protect eth0 --threshold-pps 4000");
    let flood = build_flood(FloodVector::DnsReflection)
        .send_frames(&host.network)
        .unwrap();
    assert!(
        flood
            .time_to_drop
            .is_some_and(|time| time <= MAX_TIME_TO_DROP),
        "{flood:?}"
    );
    host.wait_for_output("src_port=53");
    let status = host.run_command("flooddrop status").unwrap();
    assert!(
        status.contains("eth0 xdp-native") && status.contains(" mitigated"),
        "{status}"
    );
    for address in ["2001:db8::7", "2001:db8::8"] {
        host.run_command(&format!("ip address add {address} dev eth0"))
            .unwrap();
        host.wait_for_output(address);
    }
    host.expect_error("flooddrop protect eth0", "another `flooddrop protect`");
    stop_process(process, Signal::INT);
    assert!(!host.has_filter());
    println!(
        "{}{status}",
        fs::read_to_string(host.get_output_file()).unwrap()
    );
}

#[test]
#[ignore = "needs root"]
fn protect_stops_floods_while_clients_are_served() {
    let host = Host::create();
    let _services = Programs::start_services(&host.network.servers[0]);
    let _process = host.start_protect("flooddrop protect eth0 --threshold-pps 4000");
    let vectors = [
        FloodVector::DnsReflection,
        FloodVector::Syn,
        FloodVector::RandomUdp(None),
    ];
    let (clients, floods) = run_clients(&host.network, || {
        std::thread::sleep(Duration::from_secs(4));
        vectors.map(|vector| build_flood(vector).send_frames(&host.network).unwrap())
    })
    .unwrap();
    let output = fs::read_to_string(host.get_output_file()).unwrap();
    println!("{floods:#?}\n{clients:?}\n{output}");
    for flood in floods {
        assert!(
            flood
                .time_to_drop
                .is_some_and(|time| time <= MAX_TIME_TO_DROP)
        );
        assert!(flood.leaked_fraction < 0.01);
    }
    assert!(clients.open_connections.has_served(100));
    assert!(clients.new_connections.has_served(99) && clients.dns_queries.has_served(99));
}

#[test]
#[ignore = "needs root"]
fn samples_from_a_pause_of_the_agent_cause_no_rule() {
    let host = Host::create();
    let process = host.start_protect("flooddrop protect eth0 --threshold-pps 4000");
    for (signal, duration_s) in [(Signal::CONT, 2), (Signal::STOP, 3), (Signal::CONT, 2)] {
        kill_process(Pid::from_child(&process.0), signal).unwrap();
        let flood = Flood {
            vector: FloodVector::DnsReflection,
            pps: 1000,
            duration: Duration::from_secs(duration_s),
        };
        let report = flood.send_frames(&host.network).unwrap();
        assert_eq!(report.leaked_count, report.sent_count);
    }
}

#[test]
#[ignore = "needs root"]
fn protect_keeps_its_rules_across_restarts_and_a_power_loss() {
    let host = Host::create();
    let process = host.start_protect("flooddrop protect eth0 --mode observe");
    host.run_command(ADD_RULE).unwrap();
    assert!(!host.is_dropping());
    stop_process(process, Signal::INT);

    let process = host.start_protect("flooddrop protect eth0");
    assert!(host.is_dropping());
    host.run_command("flooddrop override set all").unwrap();
    assert!(!host.is_dropping());
    host.run_command("flooddrop override clear all").unwrap();
    stop_process(process, Signal::TERM);
    assert!(host.is_dropping());

    drop(host.start_protect("flooddrop protect eth0"));
    host.run_command("flooddrop protect --detach").unwrap();
    assert!(!host.has_filter());
    host.run_command("rm -r /run/flooddrop-protect").unwrap();
    let _process = host.start_protect("flooddrop protect eth0 --xdp-mode generic");
    host.wait_for_output("eth0 xdp-generic");
    assert!(host.is_dropping());
    host.run_command(ADD_RULE).unwrap();
}

#[test]
#[ignore = "needs root"]
fn the_units_capabilities_suffice_and_errors_name_what_is_missing() {
    let host = Host::create();
    host.expect_error(
        "flooddrop protect eth7",
        "\"eth7\" does not exist; this host has eth0",
    );
    let format_command = |capabilities: &str| {
        format!(
            "setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs --pdeathsig keep --bounding-set -all,{capabilities} \
             --inh-caps -all,{capabilities} --ambient-caps {capabilities} flooddrop protect eth0"
        )
    };
    host.expect_error(&format_command("+net_admin,+perfmon"), "CAP_BPF");
    host.expect_error(&format_command("+bpf,+perfmon"), "CAP_NET_ADMIN");
    host.expect_error(&format_command("+bpf,+net_admin"), "CAP_PERFMON");

    // The unit's `ExecStartPre` does the same.
    for command in ["mkdir -p", "mount -t bpf -o mode=0700 bpf", "chown nobody"] {
        host.run_command(&format!("{command} /run/flooddrop-protect/localhost/bpf"))
            .unwrap();
    }
    for _ in 0..2 {
        let process = host.start_protect(&format_command("+bpf,+net_admin,+perfmon"));
        host.run_command(ADD_RULE).unwrap();
        drop(process);
        assert!(host.is_dropping());
    }
}

#[test]
#[ignore = "needs root"]
fn restart_in_observe_mode_drops_nothing() {
    let host = Host::create();
    let process = host.start_protect("flooddrop protect eth0");
    host.run_command(ADD_RULE).unwrap();
    host.run_command("flooddrop policy set mode=enforce --prefix 198.18.0.1")
        .unwrap();
    stop_process(process, Signal::INT);
    let _process = host.spawn_protect("flooddrop protect eth0 --mode observe --xdp-mode generic");
    let prober = Prober::open(&host.network);
    wait_until("protect has started", || {
        let output = fs::read_to_string(host.get_output_file()).unwrap();
        assert_eq!(prober.list_passing(&[0]), [0]);
        output.contains("nothing is dropped")
    });
}

#[test]
#[ignore = "needs root"]
fn rules_drop_in_a_time_namespace() {
    let host = Host::create();
    let _process =
        host.start_protect("unshare --time --monotonic=-40 --kill-child flooddrop protect eth0");
    host.run_command(ADD_RULE).unwrap();
    assert!(host.is_dropping());
}

#[test]
#[ignore = "needs root"]
fn deleted_interface_is_reported() {
    let host = Host::create();
    let _process = host.start_protect("flooddrop protect eth0");
    host.run_command("ip link delete eth0").unwrap();
    host.wait_for_output("\"eth0\" is missing");
}

#[test]
#[ignore = "needs root"]
fn protect_stops_although_nothing_reads_its_output() {
    let host = Host::create();
    let path = host.get_output_file();
    host.run_command(&format!("mkfifo {}", path.display()))
        .unwrap();
    let mut pipe = fs::File::options()
        .read(true)
        .write(true)
        .open(&path)
        .unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(&[0; 4096]).is_ok() {}
    let mut process = host.spawn_command("flooddrop protect eth0");
    wait_until("the rule is saved", || host.run_command(ADD_RULE).is_ok());
    // The summary is printed within one poll interval.
    std::thread::sleep(Duration::from_secs(1));
    kill_process(Pid::from_child(&process.0), Signal::INT).unwrap();
    wait_until("protect has stopped", || {
        process.0.try_wait().unwrap().is_some()
    });
    assert!(!host.has_filter());
}

#[test]
#[ignore = "needs root"]
fn protect_restarts_on_a_full_disk() {
    let host = Host::create();
    host.run_command("mount -o remount,size=64m /var/lib")
        .unwrap();
    let process = host.start_protect("flooddrop protect eth0 --xdp-mode generic");
    host.run_command(ADD_RULE).unwrap();
    stop_process(process, Signal::INT);
    host.expect_error(
        "dd if=/dev/zero of=/var/lib/filler bs=4k count=20000",
        "No space",
    );
    let _process = host.spawn_protect("flooddrop protect eth0 --xdp-mode generic");
    let prober = Prober::open(&host.network);
    wait_until("the rule drops", || prober.list_passing(&[0]).is_empty());
}
