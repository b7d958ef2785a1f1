//! The import of a million rules, and an agent's memory and start with them.

use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flooddrop_core::{PacketHeader, protocol};
use flooddrop_testbed::{LocalFleet, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::Product;
use crate::process::ChildProcess;
use crate::report::Report;
use crate::scenarios::read_field;

/// The measured agent. It is at another site than the first, which receives the import.
const AGENT_INDEX: usize = 2;
/// An agent has released an import's working memory by then.
const SETTLING_TIME: Duration = Duration::from_secs(7);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    product: Product,
    /// The number of source addresses
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    rule_count: u32,
    /// The policy's limit
    #[arg(long, default_value_t = 1_200_000)]
    rule_limit: u32,
    /// Use IPv6 addresses
    #[arg(long)]
    ipv6: bool,
    /// The options of the import, separated by spaces
    #[arg(
        long,
        allow_hyphen_values = true,
        default_value = "--feed=list --reason=daily-threat-list"
    )]
    import_options: String,
}

fn read_private_mb(pid: u32) -> Option<f64> {
    let directory = format!("/proc/{pid}");
    Some(read_field(Path::new(&directory), "status", "RssAnon:")? * 1024.0 / 1e6)
}

/// Returns the seconds that an allowlist entry takes, which is an urgent write.
fn time_urgent_write(fleet: &LocalFleet, index: u32) -> anyhow::Result<f64> {
    let source = Ipv4Addr::from_bits(0xc000_0000 + index);
    let body = json!({"action": "allow", "match": {"src_addr": source}}).to_string();
    let started_at = Instant::now();
    fleet.send_request(AGENT_INDEX + 1, "POST /v1/rules", &body)?;
    Ok(started_at.elapsed().as_secs_f64())
}

impl Arguments {
    /// Returns distinct, scattered addresses outside the fleet's own.
    fn get_address(&self, index: u32) -> IpAddr {
        let offset = index.wrapping_mul(0x9e37_79b1) % (1 << 29);
        if self.ipv6 {
            Ipv6Addr::from_bits(0x3fff << 112 | (u128::from(offset) * (1 << 72 | 1))).into()
        } else {
            Ipv4Addr::from_bits(0x2000_0000 + offset).into()
        }
    }

    fn wait_for_last_rule(&self, fleet: &LocalFleet) -> anyhow::Result<()> {
        let source = self.get_address(self.rule_count - 1);
        let mut header = PacketHeader::new(source, protocol::UDP);
        header.src_addr = header.dst_addr;
        wait_until("the agent enforces the last rule", || {
            let verdicts = fleet.classify_packets(AGENT_INDEX, &[header]);
            verdicts.is_ok_and(|verdicts| verdicts == ["drop"])
        })
    }

    /// Returns the time of the command, and that of the slowest urgent write during it.
    fn import_rules(&self, fleet: &LocalFleet) -> anyhow::Result<[f64; 2]> {
        let mut list = String::new();
        for index in 0..self.rule_count {
            writeln!(list, "{}", self.get_address(index))?;
        }
        std::fs::write(fleet.directory.path().join("list.txt"), list)?;
        let mut command = Command::new(std::fs::canonicalize(&self.product.executable)?);
        command.args(["--fleet", ".", "rule", "import", "list.txt"]);
        command.args(self.import_options.split_whitespace());
        command.current_dir(&fleet.directory).stdout(Stdio::null());
        let started_at = Instant::now();
        thread::scope(|scope| {
            let import = scope.spawn(|| command.status());
            let (mut max_write_s, mut index) = (0.0_f64, 0);
            while !import.is_finished() {
                index += 1;
                let write_s = time_urgent_write(fleet, index).unwrap_or(f64::INFINITY);
                max_write_s = max_write_s.max(write_s);
                thread::sleep(PROBE_INTERVAL);
            }
            let status = import.join().ok().context("the import's thread panicked")?;
            ensure!(status?.success(), "`rule import` failed");
            self.wait_for_last_rule(fleet)?;
            Ok([started_at.elapsed().as_secs_f64(), max_write_s])
        })
    }

    pub(crate) fn run_benchmark(&self, report: &mut Report) -> anyhow::Result<()> {
        let fleet = LocalFleet::start(
            &self.product.executable,
            &format!(
                "--sites 2 --servers-per-site 2 --log-replicas 3 --rule-limit {}",
                self.rule_limit
            ),
        )?;
        let [import_s, write_s] = self.import_rules(&fleet)?;
        report.add_result("import, until enforced", "s", [import_s]);
        report.add_result("slowest urgent write", "s", [write_s]);
        thread::sleep(SETTLING_TIME);
        for (name, node) in [
            ("agent", AGENT_INDEX),
            ("importing agent", 0),
            ("replica", 4),
        ] {
            report.add_result(name, "MB", fleet.get_pid(node).and_then(read_private_mb));
        }
        let pid = fleet
            .get_pid(AGENT_INDEX)
            .and_then(|pid| Pid::from_raw(pid.cast_signed()));
        kill_process(pid.context("the agent has no process")?, Signal::KILL)?;
        let (program, arguments) =
            (fleet.get_command(AGENT_INDEX).split_first()).context("the agent has no command")?;
        // The first write of a process replaces its record file with a snapshot.
        for (index, source) in (1 << 20..).zip(["the import's records", "a snapshot"]) {
            thread::sleep(Duration::from_secs(1));
            let started_at = Instant::now();
            let agent = ChildProcess::spawn(program, arguments, Stdio::null())?;
            self.wait_for_last_rule(&fleet)?;
            report.add_result(
                &format!("start from {source}"),
                "s",
                [started_at.elapsed().as_secs_f64()],
            );
            time_urgent_write(&fleet, index)?;
            thread::sleep(SETTLING_TIME);
            report.add_result(
                &format!("agent, started from {source}"),
                "MB",
                read_private_mb(agent.id()),
            );
        }
        Ok(())
    }
}
