//! The packets of one request for `top` or a capture, from every source of this server.
//!
//! The kernel filter has taps of its own. Packet threads and exporters offer their packets here.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Instant, SystemTime};

use flooddrop_core::PacketHeader;
use flooddrop_core::frame::FrameSection;
use flooddrop_core::number::round_to_u64;
use flooddrop_core::source_set::SourceSet;
use flooddrop_filter::tap::{
    MAX_TAP_COUNT, Tap, TapOptions, TappedPacket, compute_sampling_exponent, repay_debt,
};
use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};

use crate::context::AgentContext;
use crate::exporter_batches::{ArrivalTimes, BatchSpans, ExporterId};

/// For each tap. It is the size of a tap's ring buffer in the kernel.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// Beyond this, a packet that both a data plane and a local exporter report may count twice.
const MAX_DESTINATION_COUNT: usize = 16_384;

/// The kind of request that a tap serves. No kind can take all of a server's taps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TapPurpose {
    /// `top`, for a token without prefixes.
    Top,
    /// `top`, for a token with prefixes.
    ConfinedTop,
    /// A capture.
    Capture,
}

impl TapPurpose {
    /// Whatever else is open, a server has room for three `Top` taps and one `Capture`.
    const fn get_max_count(self) -> usize {
        match self {
            Self::Top => 5,
            Self::ConfinedTop => 2,
            Self::Capture => 3,
        }
    }
}

/// Who offers packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PacketOrigin {
    Worker,
    /// An exporter on this host, which may see the same packets as the data plane.
    LocalExporter(ExporterId),
    RemoteExporter(ExporterId),
}

/// What a source says about one packet.
pub(crate) struct OfferedPacket {
    pub(crate) header: PacketHeader,
    pub(crate) weight: u32,
    pub(crate) is_dropped: bool,
}

#[derive(Default)]
struct QueuedPackets {
    packets: Vec<(PacketOrigin, TappedPacket)>,
    byte_count: usize,
    lost_count: u64,
    spans: BatchSpans,
}

struct TapQueue {
    purpose: TapPurpose,
    options: TapOptions,
    /// The set of the match, as it was when the tap opened.
    source_set: Option<Arc<SourceSet>>,
    /// See [`compute_sampling_exponent`].
    debt: AtomicU64,
    queued: Mutex<QueuedPackets>,
}

impl TapQueue {
    fn push_packet(&self, origin: PacketOrigin, mut packet: TappedPacket) {
        let mut byte_count = size_of::<TappedPacket>();
        if let Some(section) = &mut packet.section {
            section.bytes.truncate(self.options.max_frame_bytes);
            byte_count += section.bytes.capacity();
        }
        self.debt.fetch_add(1, Relaxed);
        let mut queued = self.queued.lock();
        if queued.byte_count + byte_count > MAX_QUEUED_BYTES {
            queued.lost_count += 1;
        } else {
            queued.byte_count += byte_count;
            queued.packets.push((origin, packet));
        }
    }
}

/// Returns how many packets to skip, if each is taken with probability 1 / 2^`exponent`.
fn draw_gap(exponent: u64) -> usize {
    if exponent == 0 {
        return 0;
    }
    let probability = (-(exponent as f64)).exp2();
    let gap = (1.0 - rand::random::<f64>()).ln() / (-probability).ln_1p();
    usize::try_from(round_to_u64(gap.floor())).unwrap_or(usize::MAX)
}

/// The open taps.
#[derive(Default)]
pub(crate) struct TapRegistry {
    has_open_tap: AtomicBool,
    queues: RwLock<Vec<Arc<TapQueue>>>,
    arrivals: Mutex<ArrivalTimes>,
}

impl TapRegistry {
    /// A source that has no open tap pays only for this call, once for each batch.
    pub(crate) fn has_open_tap(&self) -> bool {
        self.has_open_tap.load(Relaxed)
    }

    fn add_queue(
        &self,
        purpose: TapPurpose,
        options: TapOptions,
        source_set: Option<Arc<SourceSet>>,
    ) -> io::Result<Arc<TapQueue>> {
        let mut queues = self.queues.write();
        let count = queues.iter().filter(|it| it.purpose == purpose).count();
        if queues.len() >= MAX_TAP_COUNT || count >= purpose.get_max_count() {
            let message = "too many requests for top or a capture are in progress";
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
        }
        let queue = Arc::new(TapQueue {
            purpose,
            options,
            source_set,
            debt: 0.into(),
            queued: Mutex::default(),
        });
        queues.push(Arc::clone(&queue));
        self.has_open_tap.store(true, Relaxed);
        Ok(queue)
    }

    fn remove_queue(&self, queue: &Arc<TapQueue>) {
        let mut queues = self.queues.write();
        queues.retain(|other| !Arc::ptr_eq(other, queue));
        self.has_open_tap.store(!queues.is_empty(), Relaxed);
    }

    /// Records the arrival of a datagram with samples, after any offer of them.
    pub(crate) fn record_datagram(&self, now: Instant, exporter: ExporterId, is_offered: bool) {
        self.arrivals.lock().record_datagram(now, exporter);
        if is_offered {
            for queue in self.queues.read().iter() {
                queue.queued.lock().spans.record_datagram(now, exporter);
            }
        }
    }

    /// Offers the packets at the indices below `packet_count`. It asks only for those that it draws.
    pub(crate) fn offer_packets(
        &self,
        origin: PacketOrigin,
        packet_count: usize,
        get_packet: impl Fn(usize) -> Option<OfferedPacket>,
        copy_section: impl Fn(usize) -> Option<FrameSection>,
    ) {
        for queue in self.queues.read().iter() {
            let (options, mut index) = (&queue.options, 0_usize);
            loop {
                let exponent = compute_sampling_exponent(queue.debt.load(Relaxed));
                index = index.saturating_add(draw_gap(exponent));
                if index >= packet_count {
                    break;
                }
                if let Some(offered) = get_packet(index)
                    && options.selects_packet(&offered.header, queue.source_set.as_deref(), || {
                        copy_section(index)
                    })
                {
                    let packet = TappedPacket {
                        header: offered.header,
                        weight: offered.weight.saturating_mul(1 << exponent),
                        is_dropped: offered.is_dropped,
                        time: SystemTime::now(),
                        section: (options.max_frame_bytes > 0)
                            .then(|| copy_section(index))
                            .flatten(),
                    };
                    queue.push_packet(origin, packet);
                }
                index += 1;
            }
        }
    }
}

/// A tap on every source of this server. Opening and dropping it may block for some milliseconds.
pub struct ServerTap {
    context: Arc<AgentContext>,
    kernel_tap: Option<Box<dyn Tap>>,
    queue: Arc<TapQueue>,
    drained_at: Instant,
    /// Those of the data plane's packets. A local exporter's packets to them are duplicates.
    destinations: HashSet<u128>,
    /// As of the latest [`Self::drain_packets`].
    spans: BatchSpans,
}

impl ServerTap {
    /// Starts to take the packets of `options`. The error is `ResourceBusy` if too many taps are open.
    pub fn open(
        context: Arc<AgentContext>,
        purpose: TapPurpose,
        options: TapOptions,
    ) -> io::Result<Self> {
        let set_name = options.matcher.get_source_set_name();
        let source_set = set_name.and_then(|name| context.filter.find_source_set(name));
        let mut tap = Self {
            queue: context.taps.add_queue(purpose, options, source_set)?,
            context,
            kernel_tap: None,
            drained_at: Instant::now(),
            destinations: HashSet::default(),
            spans: BatchSpans::default(),
        };
        tap.kernel_tap = tap.context.data_plane.open_tap(&tap.queue.options)?;
        // Every source starts now, although the kernel's tap took some time to open.
        let spans = BatchSpans::new(Instant::now(), &tap.context.taps.arrivals.lock());
        *tap.queue.queued.lock() = QueuedPackets {
            spans,
            ..QueuedPackets::default()
        };
        Ok(tap)
    }

    /// Returns the times that the exporters' drained packets stand for.
    pub const fn get_spans(&self) -> &BatchSpans {
        &self.spans
    }

    fn record_destination(&mut self, packet: &TappedPacket) {
        if self.destinations.len() < MAX_DESTINATION_COUNT {
            self.destinations.insert(packet.header.dst_addr);
        }
    }

    /// As [`Tap::drain_packets`], with the exporter of each packet that is not from a data plane.
    pub fn drain_packets(&mut self, packets: &mut Vec<(Option<ExporterId>, TappedPacket)>) -> u64 {
        // Taken first, so that the kernel's copy of each of these packets is read by now.
        let queued = {
            let mut guard = self.queue.queued.lock();
            let queued = std::mem::take(&mut *guard);
            guard.spans.clone_from(&queued.spans);
            queued
        };
        self.spans = queued.spans;
        let mut kernel_packets = Vec::new();
        let lost_count =
            (self.kernel_tap.as_mut()).map_or(0, |tap| tap.drain_packets(&mut kernel_packets));
        for packet in kernel_packets {
            self.record_destination(&packet);
            packets.push((None, packet));
        }
        for (origin, packet) in queued.packets {
            let exporter = match origin {
                PacketOrigin::Worker => {
                    self.record_destination(&packet);
                    None
                }
                PacketOrigin::LocalExporter(_)
                    if self.destinations.contains(&packet.header.dst_addr) =>
                {
                    continue;
                }
                PacketOrigin::LocalExporter(id) | PacketOrigin::RemoteExporter(id) => Some(id),
            };
            packets.push((exporter, packet));
        }
        let previous_time = std::mem::replace(&mut self.drained_at, Instant::now());
        repay_debt(&self.queue.debt, self.drained_at - previous_time);
        lost_count + queued.lost_count
    }
}

impl Drop for ServerTap {
    fn drop(&mut self) {
        // The queue stands for the kernel's tap in the count of open taps.
        self.kernel_tap = None;
        self.context.taps.remove_queue(&self.queue);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn customers_and_viewers_leave_room_for_a_capture() {
        let registry = TapRegistry::default();
        let open_taps = |purpose| {
            std::iter::from_fn(|| {
                registry
                    .add_queue(purpose, TapOptions::default(), None)
                    .ok()
            })
            .collect::<Vec<_>>()
        };
        let purposes = [
            TapPurpose::ConfinedTop,
            TapPurpose::Top,
            TapPurpose::Capture,
        ];
        let queues = purposes.map(open_taps);
        assert_eq!(queues.each_ref().map(Vec::len), [2, 5, 1]);
        (queues.iter().flatten()).for_each(|queue| registry.remove_queue(queue));
        assert!(!registry.has_open_tap());
    }

    #[test]
    fn flood_is_sampled_without_bias_and_hides_no_rare_packet() {
        const BATCH_LENGTH: usize = 256;
        const BATCH_COUNT: usize = 20_000;
        let registry = TapRegistry::default();
        assert!(!registry.has_open_tap());
        let queues = ["ttl=1-64", "ttl=7"].map(|matcher| {
            let options = TapOptions {
                matcher: matcher.parse().unwrap(),
                max_frame_bytes: 0,
            };
            registry.add_queue(TapPurpose::Top, options, None).unwrap()
        });
        assert!(registry.has_open_tap());
        for batch_index in 0..BATCH_COUNT {
            let get_packet = |index| {
                let is_rare = batch_index % 2000 == 1999 && index == 9;
                let header = PacketHeader {
                    ttl: if is_rare { 7 } else { 64 },
                    ..PacketHeader::default()
                };
                Some(OfferedPacket {
                    header,
                    weight: 3,
                    is_dropped: false,
                })
            };
            registry.offer_packets(PacketOrigin::Worker, BATCH_LENGTH, get_packet, |_| None);
        }
        let [all_weights, rare_weights] = queues.map(|queue| {
            let packets = &queue.queued.lock().packets;
            let weights = packets.iter().map(|(_, packet)| packet.weight as usize);
            weights.collect::<Vec<_>>()
        });
        assert_eq!(rare_weights, [3; 10]);
        assert!(all_weights.len() < 6000, "{}", all_weights.len());
        // The standard deviation of the estimate is 4%.
        let expected = 3 * BATCH_LENGTH * BATCH_COUNT;
        assert!(all_weights.iter().sum::<usize>().abs_diff(expected) < expected / 4);
    }
}
