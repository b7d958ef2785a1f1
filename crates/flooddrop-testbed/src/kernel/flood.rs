//! Sends a bounded flood of real frames, and counts those that reach the servers' network stacks.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use etherparse::{PacketBuilder, TcpOptionElement};
use flooddrop_xdp::testing::FrameSocket;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::KernelFleet;
use super::clients::DNS_QUERY;
use super::network::{SERVICE_ADDRESS, TestNetwork, draw_source_address};
use super::tap::FrameTap;

/// Follows each flood frame's IP packet and index, where no filter looks.
const TRAILER: [u8; 8] = *b"floodend";
/// Linux's defaults, which the real clients have too.
const CLIENT_PORTS: Range<u16> = 32_768..61_000;
const CLIENT_TTL: u8 = 64;
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// A flood counts as dropped once at most 1% passes of any this many consecutive frames.
const WINDOW_FRAME_COUNT: usize = 2000;

/// The frames of a flood. All have spoofed sources, drawn like the real clients' addresses.
#[derive(Clone, Copy, Debug)]
pub enum FloodVector {
    /// Large DNS responses that nobody asked for.
    DnsReflection,
    /// Random payloads of random length, to this port or else to random ports.
    RandomUdp(Option<u16>),
    /// SYNs to port 80, with the headers and options of a Linux client.
    Syn,
    /// SYNs to port 80 without options, and with a window that no client has.
    BareSyn,
    /// Copies of the clients' DNS queries.
    DnsQuery,
    /// ACKs to port 80, with the headers and options of a Linux client.
    Ack,
}

impl FloodVector {
    pub(super) fn build_frame(self, source: Ipv4Addr, random: &mut SmallRng) -> Result<Vec<u8>> {
        use TcpOptionElement::{
            MaximumSegmentSize, Noop, SelectiveAcknowledgementPermitted, Timestamp, WindowScale,
        };
        let ip = PacketBuilder::ethernet2([2, 0, 0, 0, 0, 2], [2, 0, 0, 0, 0, 1]).ipv4(
            source.octets(),
            SERVICE_ADDRESS.octets(),
            CLIENT_TTL,
        );
        let (port, mut frame) = (random.random_range(CLIENT_PORTS), Vec::new());
        match self {
            Self::DnsReflection => {
                let mut payload = draw_payload(1200..1400, random);
                payload[2..4].copy_from_slice(&[0x81, 0x80]);
                ip.udp(53, port).write(&mut frame, &payload)?;
            }
            Self::RandomUdp(dst_port) => {
                let dst_port = dst_port.unwrap_or_else(|| random.random_range(1024..=u16::MAX));
                ip.udp(port, dst_port)
                    .write(&mut frame, &draw_payload(16..1400, random))?;
            }
            Self::Syn => {
                let timestamp = Timestamp(random.random(), 0);
                let options = [
                    MaximumSegmentSize(1460),
                    SelectiveAcknowledgementPermitted,
                    timestamp,
                    Noop,
                    WindowScale(7),
                ];
                ip.tcp(port, 80, random.random(), 64_240)
                    .syn()
                    .options(&options)?
                    .write(&mut frame, &[])?;
            }
            Self::BareSyn => {
                (ip.tcp(port, 80, random.random(), 512).syn()).write(&mut frame, &[])?;
            }
            Self::DnsQuery => {
                let payload = [&random.random::<[u8; 2]>(), DNS_QUERY].concat();
                ip.udp(port, 53).write(&mut frame, &payload)?;
            }
            Self::Ack => {
                let options = [Noop, Noop, Timestamp(random.random(), random.random())];
                // A window of 64,240 bytes, at the scales that Linux uses.
                let window = if random.random() { 502 } else { 63 };
                ip.tcp(port, 80, random.random(), window)
                    .ack(random.random())
                    .options(&options)?
                    .write(&mut frame, &[])?;
            }
        }
        Ok(frame)
    }
}

fn draw_payload(lengths: Range<usize>, random: &mut SmallRng) -> Vec<u8> {
    let mut payload = vec![0; random.random_range(lengths)];
    random.fill(&mut payload[..]);
    payload
}

/// A flood at the service address, spread evenly over the servers.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// The frames.
    pub vector: FloodVector,
    /// The frames per second.
    pub pps: u32,
    /// The flood ends after this time, even if the sender has fallen behind.
    pub duration: Duration,
}

/// What the servers' network stacks received of a flood.
#[derive(Clone, Copy, Debug)]
pub struct LeakReport {
    /// The frames sent.
    pub sent_count: usize,
    /// The frames that passed, before and after the time-to-drop.
    pub leaked_count: usize,
    /// From the first frame until 99% were dropped for good. `None` if that did not happen.
    pub time_to_drop: Option<Duration>,
    /// The share of the frames after the time-to-drop that passed.
    pub leaked_fraction: f64,
}

impl Flood {
    /// Sends the flood into `network`, and returns when it has ended.
    pub fn send_frames(&self, network: &TestNetwork) -> Result<LeakReport> {
        let mut links = Vec::new();
        for (index, server) in network.servers.iter().enumerate() {
            links.push((
                FrameSocket::open(&network.clients, &format!("server{index}"))?,
                FrameTap::open(server)?,
            ));
        }
        let mut random = SmallRng::from_rng(&mut rand::rng());
        let (mut send_times, mut leaked_indexes) = (Vec::new(), Vec::new());
        let (start_time, mut due_time) = (Instant::now(), Duration::ZERO);
        // After a stall, the overdue frames of a flood below the threshold would be a burst above it.
        let max_backlog = if self.pps < KernelFleet::THRESHOLD_PPS {
            5 * SEND_INTERVAL
        } else {
            self.duration
        };
        while start_time.elapsed() < self.duration {
            while let elapsed = start_time.elapsed()
                && elapsed < self.duration
                && due_time <= elapsed
            {
                due_time = due_time.max(elapsed.saturating_sub(max_backlog));
                due_time += Duration::from_secs(1) / self.pps;
                let index = send_times.len();
                let mut frame = self
                    .vector
                    .build_frame(draw_source_address(&mut random), &mut random)?;
                frame.extend(index.to_be_bytes().into_iter().chain(TRAILER));
                if links[index % links.len()].0.send_frames(&[frame])? == 1 {
                    send_times.push(elapsed);
                }
            }
            std::thread::sleep(SEND_INTERVAL);
            for (_, tap) in &mut links {
                while let Some(frame) = tap.poll_frame()? {
                    let index = frame.strip_suffix(&TRAILER).and_then(<[u8]>::last_chunk);
                    leaked_indexes.extend(index.copied().map(usize::from_be_bytes));
                }
            }
        }
        leaked_indexes.sort_unstable();
        Ok(LeakReport::new(&send_times, &leaked_indexes))
    }
}

impl LeakReport {
    /// `leaked_indexes` are ascending indexes into `send_times`.
    fn new(send_times: &[Duration], leaked_indexes: &[usize]) -> Self {
        let first_dropped_index = leaked_indexes
            .windows(WINDOW_FRAME_COUNT / 100 + 1)
            .rfind(|leaks| leaks[leaks.len() - 1] - leaks[0] < WINDOW_FRAME_COUNT)
            .map_or(0, |leaks| leaks[leaks.len() - 1] + 1);
        let later_count = send_times.len() - first_dropped_index;
        let later_leaks = leaked_indexes
            .iter()
            .filter(|index| **index >= first_dropped_index);
        let is_dropped = later_count >= WINDOW_FRAME_COUNT;
        Self {
            sent_count: send_times.len(),
            leaked_count: leaked_indexes.len(),
            time_to_drop: is_dropped.then(|| send_times[first_dropped_index]),
            leaked_fraction: if is_dropped {
                later_leaks.count() as f64 / later_count as f64
            } else {
                1.0
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_to_drop_ends_with_the_last_window_that_leaks_over_one_percent() {
        let send_times: Vec<_> = (0..10_000).map(Duration::from_millis).collect();
        let compute_time = |later_leaks: &mut dyn Iterator<Item = usize>| {
            let leaks: Vec<_> = (0..500).chain(later_leaks).collect();
            LeakReport::new(&send_times, &leaks)
                .time_to_drop
                .map(|time| time.as_millis())
        };
        assert_eq!(compute_time(&mut (3000..10_000).step_by(200)), Some(500));
        assert_eq!(compute_time(&mut (4000..4100)), Some(4100));
        assert_eq!(compute_time(&mut (500..10_000).step_by(50)), None);
    }
}
