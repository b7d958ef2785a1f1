//! Decides whether the packets that find no socket are `closed`.
//!
//! Address translation and load balancers deliver such packets too. So a port counts as closed only
//! while the kernel's counters show that it rejects about as many packets as the samples stand for.

use std::fs::File;
use std::io::{self, Seek};
use std::mem::offset_of;

use flooddrop_core::{Connection, protocol};

use crate::error::Context;
use crate::layout::{ConnectionMap, PortRecord, SampleRecord, TICK_SHIFT, convert_to_ticks};
use crate::probed_ports::ProbedPorts;
use crate::program::XDP_PASS;
use crate::shared_memory::SharedMemory;

/// With this many samples, a closed port is taken for a served one once in 100,000 comparisons.
const MIN_SAMPLE_COUNT: usize = 8;
/// The counters are also read at this interval: a server that has few samples of a flood must still
/// enforce another site's rule for `closed` packets.
const READING_INTERVAL_NS: u64 = 1_000_000_000;
/// Rejections that are further apart on average confirm nothing.
const MAX_REJECTION_INTERVAL_NS: u64 = 20_000_000;
/// A port whose packets the kernel did not reject is not `closed` for this long.
const SERVED_TICKS: u64 = convert_to_ticks(24 * 3_600_000);
/// The same for a probed port. Only this process can recheck it, so this process renews it.
const PROBED_TICKS: u64 = convert_to_ticks(10_000);

/// The protocols, in the order of the connection map, and their counters of rejected packets.
const PROTOCOL_COUNTERS: [(u8, &[&str]); 2] = [
    (protocol::TCP, &["Tcp:OutRsts", "Tcp:InCsumErrors"]),
    (
        protocol::UDP,
        &[
            "Udp:NoPorts",
            "Udp:InCsumErrors",
            "Udp6NoPorts",
            "Udp6InCsumErrors",
        ],
    ),
];

/// The counters of the network namespace in which they were opened.
struct KernelCounters {
    ipv4: File,
    /// Absent if IPv6 is disabled.
    ipv6: Option<File>,
}

impl KernelCounters {
    fn sum_counters(&self, names: &[&str]) -> io::Result<u64> {
        let read_text = |mut file: &File| file.rewind().and_then(|()| io::read_to_string(file));
        let (ipv4, ipv6) = (
            read_text(&self.ipv4)?,
            self.ipv6.as_ref().map(read_text).transpose()?,
        );
        // IPv4 has a line of names and a line of values for each group. IPv6 has a line for each counter.
        let lines: Vec<Vec<_>> = ipv4.lines().map(|line| line.split(' ').collect()).collect();
        let ipv4_counters = lines.chunks_exact(2).flat_map(|group| {
            let names = group[0].iter().map(|name| format!("{}{name}", group[0][0]));
            names.zip(group[1].iter().copied())
        });
        let ipv6_counters = ipv6
            .iter()
            .flat_map(|text| text.lines())
            .filter_map(|line| line.split_once(' '));
        let counters =
            ipv4_counters.chain(ipv6_counters.map(|(name, value)| (name.to_owned(), value.trim())));
        Ok(counters
            .filter(|(name, _)| names.contains(&name.as_str()))
            .filter_map(|(_, value)| value.parse::<u64>().ok())
            .sum())
    }
}

/// One protocol's interval since its last conclusion.
#[derive(Default)]
struct Interval {
    start_ns: u64,
    initial_rejection_count: u64,
    /// The destination port of each sample that found no socket and passed.
    sampled_ports: Vec<u16>,
    next_reading_ns: u64,
    /// A rule is dropping `closed` packets until then. They would pass without the confirmation.
    dropping_until_ns: u64,
    /// When the confirmation was last given, renewed or ended.
    drop_count_start_ns: u64,
    /// The dropped samples of `closed` packets since then.
    dropped_sample_count: usize,
    probed_ports: ProbedPorts,
    next_renewal_ns: u64,
}

enum Conclusion {
    /// The kernel rejects the packets that find no socket.
    Closed,
    /// It does not reject the packets to these ports.
    Served(Vec<u16>),
}

impl Interval {
    fn restart_drop_count(&mut self, now_ns: u64) {
        (self.drop_count_start_ns, self.dropped_sample_count) = (now_ns, 0);
    }

    /// Returns whether the traffic to closed ports has fallen below half of the rate that confirms
    /// them. It must then pass again, because a dropped packet cannot show that its port is served.
    fn is_confirmation_expired(&self, sample_rate: u32, now_ns: u64) -> bool {
        let packet_count = 2 * MIN_SAMPLE_COUNT as u64 * u64::from(sample_rate);
        now_ns - self.drop_count_start_ns
            > (packet_count * MAX_REJECTION_INTERVAL_NS).max(5 * READING_INTERVAL_NS)
    }

    /// Takes the kernel's `total_count` of rejections, and ends the interval unless it needs more samples.
    fn record_reading(
        &mut self,
        total_count: u64,
        sample_rate: u32,
        now_ns: u64,
    ) -> Option<Conclusion> {
        self.next_reading_ns = now_ns + READING_INTERVAL_NS;
        let rejection_count = total_count.saturating_sub(self.initial_rejection_count);
        let expected_count = self.sampled_ports.len() as u64 * u64::from(sample_rate);
        let is_closed = 2 * rejection_count >= expected_count
            && rejection_count > (now_ns - self.start_ns) / MAX_REJECTION_INTERVAL_NS;
        if !is_closed && (1..MIN_SAMPLE_COUNT).contains(&self.sampled_ports.len()) {
            return None;
        }
        (self.start_ns, self.initial_rejection_count) = (now_ns, total_count);
        let ports = std::mem::take(&mut self.sampled_ports);
        if 8 * rejection_count < expected_count {
            return Some(Conclusion::Served(ports));
        }
        is_closed.then_some(Conclusion::Closed)
    }
}

/// Returns the offset of `is_closed_confirmed` for the protocol at `index`.
const fn locate_confirmation(index: usize) -> usize {
    offset_of!(ConnectionMap, header.is_closed_confirmed) + index * size_of::<u64>()
}

/// Returns whether the kernel has been rejecting the packets of protocol `number` that find no socket.
pub(crate) fn is_closed_confirmed(connections: &SharedMemory, number: u8) -> bool {
    let index = PROTOCOL_COUNTERS
        .iter()
        .position(|(other, _)| *other == number);
    index.is_some_and(|index| {
        let flag = connections.mapping.get_u64(locate_confirmation(index));
        flag.load(std::sync::atomic::Ordering::Relaxed) != 0
    })
}

/// Returns the offset of the record for `port` of the protocol at `index`.
pub(crate) const fn locate_port_record(index: usize, port: u16) -> usize {
    offset_of!(ConnectionMap, ports) + (index << 16 | port as usize) * size_of::<PortRecord>()
}

const fn locate_served_time(index: usize, port: u16) -> usize {
    locate_port_record(index, port) + offset_of!(PortRecord, served_until)
}

fn mark_served(
    connections: &SharedMemory,
    index: usize,
    ports: impl IntoIterator<Item = u16>,
    now_ns: u64,
    duration_ticks: u64,
) {
    let end = u32::try_from((now_ns >> TICK_SHIFT) + duration_ticks).unwrap_or(u32::MAX);
    for port in ports {
        connections.write_values(locate_served_time(index, port), &[end]);
    }
}

pub(crate) struct ClosedPortMonitor {
    counters: KernelCounters,
    intervals: [Interval; 2],
    sample_rate: u32,
}

impl ClosedPortMonitor {
    pub(crate) fn open(sample_rate: u32) -> io::Result<Self> {
        const PATH: &str = "/proc/thread-self/net/snmp";
        let counters = KernelCounters {
            ipv4: File::open(PATH).add_context(format_args!("cannot open {PATH}"))?,
            ipv6: File::open(format!("{PATH}6")).ok(),
        };
        Ok(Self {
            counters,
            intervals: Default::default(),
            sample_rate,
        })
    }

    /// Returns the records of `drain_records`, after comparing them with the counters. It writes any
    /// conclusion to `connections`, and to the records that no rule has matched.
    pub(crate) fn review_samples(
        &mut self,
        mut drain_records: impl FnMut() -> Vec<SampleRecord>,
        connections: &SharedMemory,
        now_ns: u64,
    ) -> Vec<SampleRecord> {
        let mut records = drain_records();
        for (index, (number, names)) in PROTOCOL_COUNTERS.into_iter().enumerate() {
            let interval = &mut self.intervals[index];
            let is_unserved =
                |record: &SampleRecord| record.is_unserved != 0 && record.header.protocol == number;
            for record in &records {
                if record.action == XDP_PASS && record.header.protocol == number {
                    (interval.probed_ports).record_sample(&record.header, is_unserved(record));
                }
            }
            for record in records.iter().filter(|record| is_unserved(record)) {
                if record.action == XDP_PASS {
                    interval.sampled_ports.push(record.header.dst_port);
                } else if record.header.connection() == Connection::Closed {
                    interval.dropping_until_ns = now_ns + READING_INTERVAL_NS;
                    interval.dropped_sample_count += 1;
                }
            }
            if now_ns >= interval.next_renewal_ns {
                interval.next_renewal_ns = now_ns + READING_INTERVAL_NS;
                let ports = interval.probed_ports.iter_ports();
                mark_served(connections, index, ports, now_ns, PROBED_TICKS);
            }
            // The previous process's confirmation lasts until this one has had time to renew it.
            let is_first_review = interval.drop_count_start_ns == 0;
            if is_first_review || interval.dropped_sample_count >= MIN_SAMPLE_COUNT {
                interval.restart_drop_count(now_ns);
            } else if interval.is_confirmation_expired(self.sample_rate, now_ns) {
                interval.restart_drop_count(now_ns);
                connections.write_values(locate_confirmation(index), &[0_u64]);
            }
            if interval.sampled_ports.len() < MIN_SAMPLE_COUNT && now_ns < interval.next_reading_ns
            {
                continue;
            }
            let total_count = self.counters.sum_counters(names).ok();
            // The counters just read may include the rejections of samples that are still in the ring.
            // In the next interval, those samples would look like packets that were delivered.
            records.extend(drain_records());
            if let Some(count) = total_count {
                for port in (interval.probed_ports).take_rejected_ports(count, self.sample_rate) {
                    connections.write_values(locate_served_time(index, port), &[0_u32]);
                }
            }
            let state = match total_count
                .and_then(|count| interval.record_reading(count, self.sample_rate, now_ns))
            {
                None => continue,
                Some(Conclusion::Closed) => {
                    interval.restart_drop_count(now_ns);
                    Connection::Closed
                }
                Some(Conclusion::Served(ports)) => {
                    if now_ns < interval.dropping_until_ns {
                        interval.probed_ports.add_ports(&ports);
                        mark_served(connections, index, ports, now_ns, PROBED_TICKS);
                    } else {
                        mark_served(connections, index, ports, now_ns, SERVED_TICKS);
                    }
                    Connection::Unknown
                }
            };
            let is_confirmed = state == Connection::Closed || now_ns < interval.dropping_until_ns;
            connections.write_values(locate_confirmation(index), &[u64::from(is_confirmed)]);
            for record in &mut records {
                if is_unserved(record) && record.generation == 0 {
                    record.header.set_connection(state);
                }
            }
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use bytemuck::Zeroable;

    use super::*;
    use crate::program::XDP_DROP;

    /// Returns a monitor whose kernel has rejected 200 UDP packets, and an empty connection map.
    fn create_monitor() -> (ClosedPortMonitor, SharedMemory) {
        let counter_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&counter_file, "Udp: NoPorts\nUdp: 200\n").unwrap();
        let mut monitor = ClosedPortMonitor::open(1).unwrap();
        monitor.counters = KernelCounters {
            ipv4: counter_file.reopen().unwrap(),
            ipv6: None,
        };
        // A reading for TCP would drain a batch too.
        monitor.intervals[0].next_reading_ns = u64::MAX;
        let map_file = tempfile::tempfile().unwrap();
        map_file.set_len(size_of::<ConnectionMap>() as u64).unwrap();
        let connections =
            SharedMemory::from_map(map_file.into(), size_of::<ConnectionMap>()).unwrap();
        (monitor, connections)
    }

    /// Reviews `batches` of samples of one UDP port, each as its action and length. The kernel has
    /// rejected 200 packets when the first has been drained, and none later. Returns whether closed
    /// ports are then confirmed, and whether the port is served.
    fn review_batches(batches: &[(u32, usize)]) -> [bool; 2] {
        let (mut monitor, connections) = create_monitor();
        let mut record = SampleRecord::zeroed();
        (record.is_unserved, record.header.protocol) = (1, protocol::UDP);
        record.header.set_connection(Connection::Closed);

        let mut pending = batches
            .iter()
            .map(|&(action, length)| vec![SampleRecord { action, ..record }; length]);
        let mut drain_records = || pending.next().unwrap_or_default();
        let reviewed = (1..=3)
            .flat_map(|now_ns| monitor.review_samples(&mut drain_records, &connections, now_ns));
        assert_eq!(
            reviewed.count(),
            batches.iter().map(|batch| batch.1).sum::<usize>()
        );
        [locate_confirmation(1), locate_served_time(1, 0)]
            .map(|offset| connections.mapping.get_words(offset)[0].load(Relaxed) != 0)
    }

    #[test]
    fn port_stays_closed_if_its_rejections_are_counted_before_its_samples_are_drained() {
        assert_eq!(review_batches(&[(XDP_PASS, 100); 2]), [true, false]);
    }

    #[test]
    fn confirmation_of_the_previous_process_lasts_until_it_could_have_been_renewed() {
        let (mut monitor, connections) = create_monitor();
        connections.write_values(locate_confirmation(1), &[1_u64]);
        let confirmations = [1000, 1004, 1006].map(|now_s| {
            monitor.review_samples(Vec::new, &connections, now_s * READING_INTERVAL_NS);
            connections
                .mapping
                .get_u64(locate_confirmation(1))
                .load(Relaxed)
        });
        assert_eq!(confirmations, [1, 1, 0]);
    }

    #[test]
    fn probed_port_stays_served_only_while_its_process_renews_it() {
        let (mut monitor, connections) = create_monitor();
        let mut record = SampleRecord::zeroed();
        (record.is_unserved, record.header.protocol) = (1, protocol::UDP);
        record.header.set_connection(Connection::Closed);
        for (now_ns, action) in (1..).zip([XDP_PASS, XDP_DROP, XDP_PASS]) {
            let mut batch = vec![SampleRecord { action, ..record }; 100];
            monitor.review_samples(|| std::mem::take(&mut batch), &connections, now_ns);
        }
        let now_ns = 100 * READING_INTERVAL_NS;
        monitor.review_samples(Vec::new, &connections, now_ns);
        let end = connections.mapping.get_words(locate_served_time(1, 0))[0].load(Relaxed);
        assert_eq!(u64::from(end), (now_ns >> TICK_SHIFT) + PROBED_TICKS);
    }

    #[test]
    fn port_is_served_if_later_samples_have_no_rejections() {
        assert_eq!(review_batches(&[(XDP_PASS, 100); 3]), [false, true]);
    }

    #[test]
    fn rejections_confirm_closed_ports_without_a_sample() {
        assert_eq!(review_batches(&[]), [true, false]);
    }

    #[test]
    fn served_port_does_not_interrupt_a_rule_for_closed_ports() {
        let batches = [XDP_PASS, XDP_PASS, XDP_DROP, XDP_PASS].map(|action| (action, 100));
        assert_eq!(review_batches(&batches), [true, true]);
    }
}
