//! Reads this server's tap into a table, or into batches of captured packets.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use flooddrop_core::dns::DNS_PORT;
use flooddrop_core::{AddressRange, Match, protocol};
use flooddrop_filter::tap::{MAX_TAPPED_BYTES, TapOptions, TappedPacket};
use flooddrop_ingest::capture::get_link_type_number;
use flooddrop_inspect::top::{Dimension, Rates, TopTable};
use flooddrop_runtime::{BatchSpans, ExporterId, MAX_BATCH_INTERVAL, ServerTap, TapPurpose};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{HEARTBEAT_INTERVAL, Inspector, UpdateSender, build_failure_update, spawn_producer};
use crate::blocking::run_blocking;
use crate::confinement::Confinement;
use crate::history::{Note, Subject};
use crate::query::{CaptureTask, CapturedPacket, Failure, Inspection, Task, TopTask, Update};

/// A tap's debt is repaid by about one doubling in this time, so its sampling probability is steady.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long `top` waits after its duration for the rest of an exporter's batch.
const BATCH_END_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest DNS question fits, behind a tunnel's headers.
const DNS_FRAME_BYTES: usize = 512;
/// A server sends at most one batch in this time. That is 20 MB/s, above a tap's rate of full-size frames.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BATCH_BYTES: usize = 2 << 20;
/// The captured frames that may wait for their batch.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// A capture must also work with a stalled disk. Its entry is then written later.
const HISTORY_TIMEOUT: Duration = Duration::from_millis(500);

/// Closes its tap on the blocking pool.
struct OpenTap {
    tap: Option<ServerTap>,
    opened_at: Instant,
    closes_at: Instant,
    /// Until then, the tap stays open past its duration while an exporter's batch is pending.
    batch_deadline: Instant,
    /// As of the latest poll.
    spans: BatchSpans,
}

type TappedPackets = Vec<(Option<ExporterId>, TappedPacket)>;

impl OpenTap {
    /// Returns the next packets, or `None` after the tap's duration. `update` counts the lost ones.
    async fn poll_packets(&mut self, update: &mut Update) -> Option<TappedPackets> {
        let tap = self.tap.as_mut()?;
        sleep_until(self.closes_at.min(Instant::now() + POLL_INTERVAL)).await;
        let (now, mut packets) = (Instant::now(), Vec::new());
        update.coverage.lost_count += tap.drain_packets(&mut packets);
        self.spans.clone_from(tap.get_spans());
        if now < self.closes_at {
            return Some(packets);
        }
        if now < self.batch_deadline && self.spans.has_pending_batch(now.into_std()) {
            self.closes_at = now + POLL_INTERVAL;
        } else {
            self.closes_at = now;
            self.close_tap();
        }
        Some(packets)
    }

    fn close_tap(&mut self) {
        if let (Some(tap), Ok(runtime)) = (self.tap.take(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(tap));
        }
    }
}

impl Drop for OpenTap {
    fn drop(&mut self) {
        self.close_tap();
    }
}

/// Narrows `matcher` to the destinations of a token as far as one range can, so that other
/// customers' floods thin its samples less.
fn narrow_match(mut matcher: Match, confinement: &Confinement) -> Match {
    let [destination, source] = matcher.get_address_ranges();
    let is_possible = |range: &AddressRange| {
        let family = range.to_covering_prefix().family();
        matcher.get_family().is_none_or(|other| other == family)
            && destination.is_none_or(|other| other.overlaps(*range))
    };
    let ranges = confinement.iter_prefixes().map(AddressRange::from);
    let ranges: Vec<_> = ranges.filter(is_possible).collect();
    let get_family = |range: &AddressRange| range.to_covering_prefix().family();
    if let Some(family) = ranges.first().map(get_family)
        && ranges.iter().all(|range| get_family(range) == family)
    {
        let [first, last] = destination.map_or([0, u128::MAX], |range| range.bounds());
        let bounds = || ranges.iter().flat_map(AddressRange::bounds);
        let narrowed = (bounds().min().zip(bounds().max()))
            .and_then(|(min, max)| AddressRange::new(family, min.max(first), max.min(last)));
        matcher.set_address_ranges([narrowed.or(destination), source]);
    }
    matcher
}

/// Returns whether `packet` is a UDP datagram at the DNS port, of which its source gave only the start.
fn is_cut_off_dns(packet: &TappedPacket) -> bool {
    let header = &packet.header;
    header.protocol == protocol::UDP
        && [header.src_port, header.dst_port].contains(&DNS_PORT)
        && (packet.section.as_ref())
            .is_some_and(|it| it.bytes.len() < DNS_FRAME_BYTES.min(it.frame_length as usize))
}

impl Inspector {
    /// Runs `inspection` on this server alone.
    pub(crate) fn inspect_server(&self, inspection: Inspection) -> mpsc::Receiver<Update> {
        let inspector = self.clone();
        spawn_producer(move |sender| async move {
            let tap = match inspector.open_tap(&inspection).await {
                Ok(tap) => tap,
                Err(error) => {
                    let config = &inspector.context.config;
                    let failure = Failure {
                        site_name: config.site_name.clone(),
                        server_name: Some(config.node.name.clone()),
                        cause: error.to_string(),
                        is_busy: error.kind() == io::ErrorKind::ResourceBusy,
                    };
                    return sender.send_update(build_failure_update(failure)).await;
                }
            };
            if let Some(note) = inspection.build_note() {
                inspector.record_note(note).await;
            }
            match &inspection.task {
                Task::Top(task) => inspector.measure_top(tap, task, &sender).await,
                Task::Capture(task) => inspector.capture_packets(tap, task, &sender).await,
            }
        })
    }

    /// Adds `note` to this server's history.
    pub(crate) async fn record_note(&self, note: Note) {
        let (history, subject) = (Arc::clone(&self.history), Subject::Note(Box::new(note)));
        let write = tokio::spawn(async move { history.append_subject(subject).await });
        drop(timeout(HISTORY_TIMEOUT, write).await);
    }

    async fn open_tap(&self, inspection: &Inspection) -> io::Result<OpenTap> {
        let mut options = TapOptions {
            matcher: inspection.matcher.clone(),
            max_frame_bytes: 0,
        };
        let purpose = match &inspection.task {
            Task::Top(task) if task.confinement.is_confined() => {
                options.matcher = narrow_match(options.matcher, &task.confinement);
                TapPurpose::ConfinedTop
            }
            Task::Top(task) => {
                if task.dimensions.contains(&Dimension::DnsName) {
                    options.max_frame_bytes = DNS_FRAME_BYTES;
                }
                TapPurpose::Top
            }
            Task::Capture(_) => {
                options.max_frame_bytes = MAX_TAPPED_BYTES;
                TapPurpose::Capture
            }
        };
        let (context, duration) = (Arc::clone(&self.context), inspection.duration);
        run_blocking(move || {
            let tap = Some(ServerTap::open(context, purpose, options)?);
            let opened_at = Instant::now();
            Ok(OpenTap {
                tap,
                opened_at,
                closes_at: opened_at + duration,
                batch_deadline: match purpose {
                    TapPurpose::Capture => opened_at,
                    _ => opened_at + MAX_BATCH_INTERVAL.max(duration + BATCH_END_TIMEOUT),
                },
                spans: BatchSpans::default(),
            })
        })
        .await
    }

    fn finish_update(&self, mut update: Update) -> Update {
        update.coverage.sourceless_count = self.context.sources.list_sources().is_empty().into();
        update.is_last = true;
        update
    }

    async fn measure_top(
        &self,
        mut tap: OpenTap,
        task: &TopTask,
        sender: &UpdateSender,
    ) -> io::Result<()> {
        // Each exporter's packets stand for another time. The tap's rate bounds the rows of all tables.
        let (mut tables, mut update) = (HashMap::new(), Update::default());
        let needs_bytes = task.dimensions.contains(&Dimension::DnsName);
        let mut sent_at = Instant::now();
        while let Some(packets) = tap.poll_packets(&mut update).await {
            for (exporter, packet) in &packets {
                if packet.weight == 0 || !task.confinement.includes_header(&packet.header) {
                    continue;
                }
                update.coverage.header_only_count +=
                    u64::from(needs_bytes && packet.section.is_none());
                let (header, payload) = (&packet.header, packet.get_payload().unwrap_or_default());
                let counts = Rates::from_packets(header, packet.weight.into(), packet.is_dropped);
                let exporter = exporter.filter(|&id| tap.spans.has_exporter(id));
                let table =
                    (tables.entry(exporter)).or_insert_with(|| TopTable::new(&task.dimensions));
                let has_row = table.add_packet(header, payload, counts);
                update.coverage.cut_off_count += u64::from(!has_row && is_cut_off_dns(packet));
            }
            if sent_at.elapsed() >= HEARTBEAT_INTERVAL {
                sent_at = Instant::now();
                drop(sender.0.try_send(Update::default()));
            }
        }
        let mut merged = TopTable::new(&task.dimensions);
        for (exporter, table) in tables {
            let duration = exporter
                .and_then(|id| tap.spans.compute_duration(id, tap.closes_at.into_std()))
                .unwrap_or(tap.closes_at - tap.opened_at);
            let mut part = table.into_part(task.limit);
            part.divide_rates(duration.as_secs_f64());
            merged.merge_part(part);
        }
        update.top = merged.into_part(task.limit);
        update.coverage.server_count = 1;
        sender.send_update(self.finish_update(update)).await
    }

    async fn capture_packets(
        &self,
        mut tap: OpenTap,
        task: &CaptureTask,
        sender: &UpdateSender,
    ) -> io::Result<()> {
        let mut update = Update::default();
        (update.coverage.server_count, update.has_started) = (1, true);
        sender.send_update(std::mem::take(&mut update)).await?;
        let mut buffer = CaptureBuffer::new(self.context.config.node.name.as_str().into(), task);
        let mut sent_at = Instant::now();
        while let Some(packets) = tap.poll_packets(&mut update).await {
            buffer.add_packets(packets, &mut update);
            if buffer.remaining_count == 0 {
                tap.close_tap();
            }
            let interval = if buffer.packets.is_empty() {
                HEARTBEAT_INTERVAL
            } else {
                BATCH_INTERVAL
            };
            // A slow reader must not keep the tap open, nor delay its reading.
            if sent_at.elapsed() >= interval
                && let Ok(permit) = sender.0.try_reserve()
            {
                update.packets = buffer.take_batch();
                permit.send(std::mem::take(&mut update));
                sent_at = Instant::now();
            }
        }
        loop {
            update.packets = buffer.take_batch();
            if buffer.packets.is_empty() {
                return sender.send_update(self.finish_update(update)).await;
            }
            sender.send_update(std::mem::take(&mut update)).await?;
            sleep(BATCH_INTERVAL).await;
        }
    }
}

/// Releases captured packets in batches that start at this server's share and then double. In a
/// flood every server is therefore in the file, and a server that alone has packets soon sends them all.
struct CaptureBuffer {
    server_name: Arc<str>,
    packets: VecDeque<CapturedPacket>,
    byte_count: usize,
    remaining_count: usize,
    batch_length: usize,
}

impl CaptureBuffer {
    fn new(server_name: Arc<str>, task: &CaptureTask) -> Self {
        Self {
            server_name,
            packets: VecDeque::new(),
            byte_count: 0,
            remaining_count: task.packet_count,
            batch_length: task.first_batch_length.max(1),
        }
    }

    fn add_packets(&mut self, packets: TappedPackets, update: &mut Update) {
        for (_, packet) in packets {
            match packet.section {
                _ if self.remaining_count == 0 => return,
                None => update.coverage.header_only_count += 1,
                Some(_) if self.byte_count >= MAX_BUFFERED_BYTES => update.coverage.lost_count += 1,
                Some(section) => {
                    self.byte_count += section.bytes.len();
                    self.remaining_count -= 1;
                    self.packets.push_back(CapturedPacket {
                        server_name: Arc::clone(&self.server_name),
                        timestamp: packet.time.duration_since(UNIX_EPOCH).unwrap_or_default(),
                        link_type: get_link_type_number(section.link_type),
                        bytes: section.bytes.into(),
                        frame_length: section.frame_length,
                        weight: packet.weight,
                        is_dropped: packet.is_dropped,
                    });
                }
            }
        }
    }

    fn take_batch(&mut self) -> Vec<CapturedPacket> {
        let (mut batch, initial_bytes) = (Vec::new(), self.byte_count);
        while batch.len() < self.batch_length
            && initial_bytes - self.byte_count < MAX_BATCH_BYTES
            && let Some(packet) = self.packets.pop_front()
        {
            self.byte_count -= packet.bytes.len();
            batch.push(packet);
        }
        self.batch_length = self.batch_length.max(2 * batch.len());
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_is_narrowed_to_a_range_that_has_all_of_the_tokens_packets() {
        let (v4, mixed) = ("192.0.2.0/28 192.0.2.32/28", "192.0.2.0/28 2001:db8::/32");
        for (prefixes, matcher, expected) in [
            (v4, "ttl=1", "dst_addr=192.0.2.0-192.0.2.47 ttl=1"),
            (v4, "dst_addr=192.0.2.0/27", "dst_addr=192.0.2.0/28"),
            (v4, "dst_addr=192.0.2.33", "dst_addr=192.0.2.33"),
            (mixed, "ttl=1", "ttl=1"),
            (mixed, "src_addr=::1", "src_addr=::1 dst_addr=2001:db8::/32"),
        ] {
            let prefixes: Vec<_> = prefixes.split(' ').map(|it| it.parse().unwrap()).collect();
            let narrowed = narrow_match(matcher.parse().unwrap(), &Confinement::new(&prefixes));
            assert_eq!(narrowed, expected.parse().unwrap());
        }
    }
}
