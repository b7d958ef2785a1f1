//! The packet headers of floods and of normal traffic, and their sFlow export.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::time::{Duration, Instant};

use flooddrop_ingest::sflow::{FlowSample, MAX_SAMPLES_PER_DATAGRAM, encode_datagram};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

use crate::fleet::{AGENTS, Fleet, SERVERS_PER_SITE};
use crate::record::{Probe, read_clock_ms};

const VICTIM_COUNT: usize = 16;
const EXPORT_INTERVAL: Duration = Duration::from_millis(20);
const SAMPLING_RATE: u32 = 1000;
/// Per agent and interval: 200,000 pps.
const LEGITIMATE_SAMPLE_COUNT: usize = 4;
/// Per site, so that one agent's share is above the threshold.
pub(crate) const FLOOD_PPS: u32 = 2_400_000;
/// The rate at a site that gives each of its agents one sample per interval.
const SITE_PPS_PER_SAMPLE: u32 = 150_000;
pub(crate) const UNATTACKED_DESTINATION: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
/// The source of one sample per agent and interval, whose total a report must give.
pub(crate) const COUNTED_SOURCE: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
pub(crate) const COUNTED_PPS: u64 = 50_000;
/// Stands in the record for the victim `2001:db8::1`.
pub(crate) const IPV6_VICTIM: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 6);

pub(crate) fn get_victim_address(victim: Ipv4Addr) -> IpAddr {
    if victim == IPV6_VICTIM {
        Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1).into()
    } else {
        victim.into()
    }
}

pub(crate) fn get_victim(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, (index % VICTIM_COUNT * 17).try_into().unwrap(), 1)
}

/// Half of the victims get a SYN flood, and the others NTP reflection.
pub(crate) fn draw_header(probe: Probe, random: &mut SmallRng) -> Value {
    // 11.0.0.0 to 99.255.255.255 overlaps no source of an operator's rule.
    let random_source = Ipv4Addr::from_bits(random.random_range(11 << 24..100 << 24));
    let (source, destination, is_flood) = match probe {
        Probe::Source(source) => (source, UNATTACKED_DESTINATION, false),
        Probe::Flood(victim) => (random_source, victim, true),
        Probe::Legitimate(victim) => (random_source, victim, false),
        Probe::Allowlisted { source, victim } => (source, victim, true),
    };
    let port = random.random_range(1024..=65_535);
    let mut header = if !is_flood {
        let length = random.random_range(52..=1500);
        json!({"protocol": "tcp", "src_port": port, "dst_port": 443, "tcp_flags": "A", "length": length})
    } else if destination.octets()[2] % 4 < 2 {
        json!({"protocol": "tcp", "src_port": port, "dst_port": 443, "tcp_flags": "S", "length": 40})
    } else {
        json!({"protocol": "udp", "src_port": 123, "dst_port": port, "length": 468})
    };
    header["src_addr"] = json!(source);
    header["dst_addr"] = json!(destination);
    if matches!(
        probe,
        Probe::Flood(IPV6_VICTIM) | Probe::Legitimate(IPV6_VICTIM)
    ) {
        let source = random.random_range(0x2400 << 112..0x2c00 << 112);
        header["src_addr"] = json!(Ipv6Addr::from_bits(source));
        header["dst_addr"] = json!(get_victim_address(destination));
        header["length"] = json!(header["length"].as_u64().unwrap() + 20);
    }
    header["ttl"] = json!(random.random_range(44..=60));
    header
}

/// Sends each agent samples of normal traffic and of the record's current floods.
pub(crate) fn export_samples(
    fleet: &Fleet,
    has_counted_traffic: bool,
    random: &mut SmallRng,
    is_running: &dyn Fn() -> bool,
) {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let mut sequence_numbers = [0; AGENTS.end];
    let mut next_export = Instant::now();
    while is_running() {
        let mut floods = fleet.lock_record().floods.clone();
        floods.retain(|flood| flood.time.contains(&read_clock_ms()));
        for agent in AGENTS {
            let mut probes: Vec<_> = (0..LEGITIMATE_SAMPLE_COUNT)
                .map(|_| Probe::Legitimate(get_victim(random.random_range(0..VICTIM_COUNT))))
                .collect();
            probes.extend(has_counted_traffic.then_some(Probe::Source(COUNTED_SOURCE)));
            for flood in floods.iter().filter(|flood| flood.agents.contains(&agent)) {
                let site_pps = flood.site_pps[(agent - flood.agents.start) / SERVERS_PER_SITE];
                let sample_count =
                    (site_pps + random.random_range(0..SITE_PPS_PER_SAMPLE)) / SITE_PPS_PER_SAMPLE;
                probes.extend((0..sample_count).map(|_| Probe::Flood(flood.victim)));
            }
            let draw_sample = |probe| FlowSample {
                header: serde_json::from_value(draw_header(probe, random)).unwrap(),
                sampling_rate: SAMPLING_RATE,
            };
            let samples: Vec<_> = probes.into_iter().map(draw_sample).collect();
            for chunk in samples.chunks(MAX_SAMPLES_PER_DATAGRAM) {
                sequence_numbers[agent] += 1;
                let datagram =
                    encode_datagram([127, 0, 0, 1].into(), sequence_numbers[agent], chunk);
                let address = fleet.manifest.nodes[agent].sflow_address.unwrap();
                socket.send_to(&datagram, address).unwrap();
            }
        }
        next_export += EXPORT_INTERVAL;
        std::thread::sleep(next_export.saturating_duration_since(Instant::now()));
    }
}
