//! The wall time of `top` and `capture` for a whole fleet, during a flood of random subdomains.

use std::fmt;
use std::net::UdpSocket;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etherparse::PacketBuilder;
use flooddrop_ingest::sflow::encode_frames;
use flooddrop_testbed::LocalFleet;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::report::Report;

const REPETITION_COUNT: usize = 5;
const SAMPLING_RATE: u32 = 10;
/// The exporters of all servers together. It gives each of 300 sites more names than it can report.
const FLEET_SAMPLES_PER_SECOND: usize = 150_000;
const MAX_SAMPLES_PER_DATAGRAM: usize = 250;
const DATAGRAMS_PER_SECOND: u32 = 25;
/// The exporters stop by themselves after this.
const MAX_FLOOD_DURATION_S: u32 = 120;
pub(super) const PAUSED_SITE_COUNT: usize = 3;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    product: crate::Product,
    /// Each as SITES x SERVERS x the round-trip time between sites in ms
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "1x1x0,1x60x0,300x1x100,300x1x300,300x3x100"
    )]
    fleets: Vec<FleetShape>,
}

#[derive(Clone, Copy)]
pub(super) struct FleetShape {
    pub(super) site_count: usize,
    pub(super) server_count: usize,
    rtt_ms: usize,
}

impl FromStr for FleetShape {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Result<Vec<usize>, _> = text.split('x').map(str::parse).collect();
        let [site_count, server_count, rtt_ms] = (numbers.ok().and_then(|it| it.try_into().ok()))
            .ok_or("expected a value such as 300x1x100")?;
        Ok(Self {
            site_count,
            server_count,
            rtt_ms,
        })
    }
}

impl fmt::Display for FleetShape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} x {}, {} ms",
            self.site_count, self.server_count, self.rtt_ms
        )
    }
}

impl FleetShape {
    pub(super) fn start_fleet(self, executable: &Path) -> Result<LocalFleet> {
        let options = format!(
            "--sites {} --servers-per-site {} --log-replicas 1 --wan-rtt-ms {}",
            self.site_count, self.server_count, self.rtt_ms
        );
        LocalFleet::start(executable, &options)
    }

    pub(super) const fn list_paused_nodes(self) -> Range<usize> {
        self.server_count..(1 + PAUSED_SITE_COUNT) * self.server_count
    }
}

pub(super) fn send_signal(
    mut pids: impl Iterator<Item = Option<u32>>,
    signal: Signal,
) -> Result<()> {
    pids.try_for_each(|pid| {
        let pid = pid.and_then(|it| Pid::from_raw(it.cast_signed()));
        Ok(kill_process(pid.context("a node has no process")?, signal)?)
    })
}

fn build_query_frame() -> Vec<u8> {
    let label = format!("{:016x}", rand::random::<u64>());
    let question = [
        b"\x10",
        label.as_bytes(),
        b"\x04bank\x07example\0\0\x01\0\x01",
    ]
    .concat();
    let message = [&[0, 7, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0], &question[..]].concat();
    let builder = PacketBuilder::ethernet2([2; 6], [4; 6])
        .ipv4(rand::random(), [198, 18, 0, 1], 64)
        .udp(4000, 53);
    let mut frame = Vec::new();
    (builder.write(&mut frame, &message)).expect("the message is short");
    frame
}

/// Sends sFlow to every agent's loopback port, each at its own phase.
fn report_flood(fleet: &LocalFleet, batch_length: usize, is_stopped: &AtomicBool) -> Result<()> {
    let (socket, start_time) = (UdpSocket::bind("127.0.0.1:0")?, Instant::now());
    let addresses = fleet.list_sflow_addresses();
    let sequence_numbers = 0..MAX_FLOOD_DURATION_S * DATAGRAMS_PER_SECOND;
    for sequence_number in sequence_numbers.take_while(|_| !is_stopped.load(Relaxed)) {
        for (index, address) in addresses.iter().enumerate() {
            let position = f64::from(sequence_number) + index as f64 / addresses.len() as f64;
            let offset = Duration::from_secs_f64(position) / DATAGRAMS_PER_SECOND;
            std::thread::sleep(offset.saturating_sub(start_time.elapsed()));
            let frames: Vec<_> = (0..batch_length).map(|_| build_query_frame()).collect();
            let datagram = encode_frames(address.ip(), sequence_number, SAMPLING_RATE, &frames);
            socket.send_to(&datagram, address)?;
        }
    }
    Ok(())
}

/// Runs the command [`REPETITION_COUNT`] times, and returns the seconds and the reply of each run.
pub(super) fn time_command(
    executable: &Path,
    fleet: &LocalFleet,
    arguments: &str,
) -> Result<Vec<(f64, Value)>> {
    let mut command = Command::new(std::path::absolute(executable)?);
    command
        .current_dir(&fleet.directory)
        .args(arguments.split(' '));
    command.args(["--json", "--fleet", "."]);
    let run_command = |_| {
        let (start_time, output) = (Instant::now(), command.output()?);
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments}: {message}");
        Ok((
            start_time.elapsed().as_secs_f64(),
            serde_json::from_slice(&output.stdout)?,
        ))
    };
    (0..REPETITION_COUNT).map(run_command).collect()
}

impl Arguments {
    pub(crate) fn run_benchmark(&self, report: &mut Report) -> Result<()> {
        for shape in &self.fleets {
            let (site_count, server_count) = (shape.site_count, shape.server_count);
            let fleet = shape.start_fleet(&self.product.executable)?;
            let batch_length = (FLEET_SAMPLES_PER_SECOND / DATAGRAMS_PER_SECOND as usize)
                .div_ceil(site_count * server_count)
                .min(MAX_SAMPLES_PER_DATAGRAM);
            let is_stopped = AtomicBool::new(false);
            let case = FleetCase {
                shape: *shape,
                server_pps: batch_length as f64 * f64::from(SAMPLING_RATE * DATAGRAMS_PER_SECOND),
            };
            std::thread::scope(|scope| {
                let flood = scope.spawn(|| report_flood(&fleet, batch_length, &is_stopped));
                let result = case.time_commands(&self.product.executable, &fleet, report);
                is_stopped.store(true, Relaxed);
                flood
                    .join()
                    .expect("the exporter does not panic")
                    .and(result)
            })?;
        }
        Ok(())
    }
}

struct FleetCase {
    shape: FleetShape,
    server_pps: f64,
}

impl FleetCase {
    fn time_commands(
        &self,
        executable: &Path,
        fleet: &LocalFleet,
        report: &mut Report,
    ) -> Result<()> {
        let runs = time_command(
            executable,
            fleet,
            "capture --all-sites --output capture.pcapng",
        )?;
        let case = format!("{}: capture of 10,000 packets", self.shape);
        report.add_result(&case, "s", runs.iter().map(|(seconds, _)| *seconds));
        for (_, reply) in runs.iter().filter(|(_, it)| it["packet_count"] != 10_000) {
            report.failures.push(format!("{case}: {reply}"));
        }
        self.time_top(executable, fleet, 0, report)?;
        if self.shape.site_count <= PAUSED_SITE_COUNT {
            return Ok(());
        }
        let pids = || {
            self.shape
                .list_paused_nodes()
                .map(|node| fleet.get_pid(node))
        };
        send_signal(pids(), Signal::STOP)?;
        let result = self.time_top(executable, fleet, PAUSED_SITE_COUNT, report);
        send_signal(pids(), Signal::CONT).and(result)
    }

    fn time_top(
        &self,
        executable: &Path,
        fleet: &LocalFleet,
        paused_count: usize,
        report: &mut Report,
    ) -> Result<()> {
        let runs = time_command(executable, fleet, "top --all-sites --by dns_name")?;
        let case = format!("{}, {paused_count} sites paused: top", self.shape);
        report.add_result(&case, "s", runs.iter().map(|(seconds, _)| *seconds));
        let server_count = (self.shape.site_count - paused_count) * self.shape.server_count;
        let compute_error = |(_, reply): &(f64, Value)| {
            let pps = reply["rows"][0]["pps"].as_f64().unwrap_or_default();
            100.0 * (pps / (self.server_pps * server_count as f64) - 1.0)
        };
        report.add_result(
            &format!("{case}, error of the rate"),
            "%",
            runs.iter().map(compute_error),
        );
        let paused_sites: Vec<_> = (1..=paused_count).map(|it| format!("site{it}")).collect();
        for (_, reply) in runs {
            if reply["rows"][0]["key"]["dns_name"] != "bank.example"
                || reply["server_count"] != server_count
                || reply["unreachable_sites"] != json!(paused_sites)
            {
                report.failures.push(format!("{case}: {reply}"));
            }
        }
        Ok(())
    }
}
