//! The classifier, counters and sampler of one packet thread.

use flooddrop_core::frame::{LinkType, ParsedPacket, parse_frame};
use flooddrop_core::{Action, PacketHeader, Sample, Verdict};

use crate::chunk::CHUNK_LENGTH;
use crate::classifier::Classifier;
use crate::deferred::{NO_PAYLOADS, PayloadSource};
use crate::sampler::Sampler;
use crate::simd::{Kernel, KernelTask};
use crate::snapshot::Snapshot;
use crate::tunnel_fragments::TunnelFragments;
use crate::verdict_writer::VerdictWriter;
use crate::{Filter, InstructionSet, RuleMatch};

/// How a worker samples and counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerConfig {
    /// One packet in `sample_rate` is sampled.
    pub sample_rate: u32,
    /// The number of packets that each classified packet stands for: 1, except for thinned
    /// traffic. At most `sample_rate`.
    pub packet_weight: u32,
}

impl Default for WorkerConfig {
    fn default() -> Self {
        Self {
            sample_rate: 1000,
            packet_weight: 1,
        }
    }
}

/// Classifies, counts and samples batches of packets on one thread. It takes no lock, and holds no
/// rules between batches.
// The alignment keeps workers in one array from sharing a cache line.
#[repr(align(128))]
pub struct Worker {
    filter: Filter,
    sample_rate: u32,
    classifier: Classifier,
    verdict_writer: VerdictWriter,
    sampler: Sampler,
    /// See [`Worker::enable_dense_samples`].
    dense_sampler: Option<Sampler>,
    dense_headers: Vec<PacketHeader>,
    /// The buffer of [`Worker::classify_frames`].
    parsed_headers: Vec<PacketHeader>,
    /// The indices of the frames that pass uncounted, in the same call.
    skipped_indices: Vec<usize>,
    tunnel_fragments: TunnelFragments,
}

impl Worker {
    pub(crate) fn new(filter: Filter, config: WorkerConfig) -> Self {
        let WorkerConfig {
            sample_rate,
            packet_weight,
        } = config;
        Self {
            sample_rate,
            classifier: Classifier::default(),
            verdict_writer: VerdictWriter::new(filter.0.counters.create_writer(), packet_weight),
            sampler: Sampler::new(f64::from(packet_weight) / f64::from(sample_rate.max(1))),
            dense_sampler: None,
            dense_headers: Vec::new(),
            parsed_headers: Vec::new(),
            skipped_indices: Vec::new(),
            tunnel_fragments: TunnelFragments::default(),
            filter,
        }
    }

    /// Replaces the default instruction set, which is the fastest, for tests and benchmarks.
    pub fn set_instruction_set(&mut self, instruction_set: InstructionSet) {
        self.classifier.instruction_set = instruction_set;
    }

    /// Also selects each header that no rule matches with `probability`. Call
    /// [`Worker::drain_dense_headers`] after each batch.
    pub fn enable_dense_samples(&mut self, probability: f64) {
        self.dense_sampler = Some(Sampler::new(probability));
    }

    /// Removes and returns the headers that were selected as dense samples.
    pub fn drain_dense_headers(&mut self) -> impl ExactSizeIterator<Item = PacketHeader> {
        self.dense_headers.drain(..)
    }

    /// Writes the verdict of each header, and appends a random selection of them to `samples`. Each
    /// chunk of 256 headers sees one state of the rules. Longer batches are faster. No condition on
    /// the payload matches.
    ///
    /// # Panics
    ///
    /// If `headers` and `verdicts` differ in length.
    pub fn classify(
        &mut self,
        headers: &[PacketHeader],
        verdicts: &mut [Verdict],
        samples: &mut Vec<Sample>,
    ) {
        assert_eq!(
            headers.len(),
            verdicts.len(),
            "headers and verdicts differ in length"
        );
        self.classify_packets(headers, NO_PAYLOADS, verdicts, samples);
    }

    fn classify_packets(
        &mut self,
        headers: &[PacketHeader],
        get_payload: PayloadSource<'_>,
        verdicts: &mut [Verdict],
        samples: &mut Vec<Sample>,
    ) {
        self.classifier.instruction_set.run_task(Batch {
            worker: self,
            headers,
            get_payload,
            verdicts,
            samples,
        });
    }

    /// Parses raw `frames` and classifies them as [`Worker::classify`] does. A frame may be cut off
    /// after 4 bytes of payload, but a condition on the payload then does not match.
    /// For a tunnel from one of the tunnel sources, the inner header counts, unless the allowlist
    /// matches the outer one of GRE or VXLAN.
    /// One that holds no IP packet, such as ARP, passes and is not counted. Nor is a later
    /// fragment of such a tunnel, which passes unless this worker has just dropped its first fragment.
    ///
    /// # Panics
    ///
    /// If `frames` and `verdicts` differ in length.
    pub fn classify_frames(
        &mut self,
        link_type: LinkType,
        frames: &[impl AsRef<[u8]>],
        verdicts: &mut [Verdict],
        samples: &mut Vec<Sample>,
    ) {
        assert_eq!(
            frames.len(),
            verdicts.len(),
            "frames and verdicts differ in length"
        );
        for (frames, verdicts) in frames
            .chunks(CHUNK_LENGTH)
            .zip(verdicts.chunks_mut(CHUNK_LENGTH))
        {
            self.classify_frame_chunk(link_type, frames, verdicts, samples);
        }
    }

    /// Returns the header that [`Worker::classify_frames`] classifies `frame` by, unless it counts no packet.
    pub fn parse_header(&self, link_type: LinkType, frame: &[u8]) -> Option<PacketHeader> {
        parse_packet(link_type, frame, &self.filter.0.published.load()).map(|packet| packet.header)
    }

    fn classify_frame_chunk(
        &mut self,
        link_type: LinkType,
        frames: &[impl AsRef<[u8]>],
        verdicts: &mut [Verdict],
        samples: &mut Vec<Sample>,
    ) {
        let mut headers = std::mem::take(&mut self.parsed_headers);
        headers.clear();
        let snapshot = self.filter.0.published.load();
        let tunnel_sources = &snapshot.tunnel_sources;
        for (index, frame) in frames.iter().enumerate() {
            match parse_frame(link_type, frame.as_ref()) {
                Some(packet)
                    if tunnel_sources.contains(packet.header.family(), packet.header.src_addr) =>
                {
                    self.tunnel_fragments.add_packet(index, &packet);
                    if packet.header.is_later_tunnel_fragment() {
                        self.skipped_indices.push(index);
                    } else {
                        headers.push(open_tunnel(packet, &snapshot).header);
                    }
                }
                Some(packet) => headers.push(packet.header),
                None => self.skipped_indices.push(index),
            }
        }
        let skipped_indices = std::mem::take(&mut self.skipped_indices);
        // Few packets need their payload, so those are parsed again.
        let get_payload = |header_index: usize| {
            let index = (skipped_indices.iter()).fold(header_index, |index, &skipped| {
                index + usize::from(skipped <= index)
            });
            parse_packet(link_type, frames[index].as_ref(), &snapshot)
                .map_or(&[][..], |packet| packet.payload)
        };
        self.classify_packets(
            &headers,
            &get_payload,
            &mut verdicts[..headers.len()],
            samples,
        );
        (self.parsed_headers, self.skipped_indices) = (headers, skipped_indices);
        // From the back, move each run of verdicts up by the number of frames skipped before it.
        let mut end = frames.len();
        while let Some(index) = self.skipped_indices.pop() {
            let skipped_count = self.skipped_indices.len() + 1;
            verdicts.copy_within(index + 1 - skipped_count..end - skipped_count, index + 1);
            verdicts[index] = Verdict::Pass;
            end = index;
        }
        self.tunnel_fragments.propagate_drops(verdicts);
    }
}

/// Returns the packet that rules see in `frame`: the inner one, for a tunnel from a tunnel source.
fn parse_packet<'a>(
    link_type: LinkType,
    frame: &'a [u8],
    snapshot: &Snapshot,
) -> Option<ParsedPacket<'a>> {
    let packet = parse_frame(link_type, frame)?;
    if !(snapshot.tunnel_sources).contains(packet.header.family(), packet.header.src_addr) {
        return Some(packet);
    }
    (!packet.header.is_later_tunnel_fragment()).then(|| open_tunnel(packet, snapshot))
}

/// Returns the inner packet of `packet`, unless it has none, or is GRE or VXLAN and allowlisted.
fn open_tunnel<'a>(packet: ParsedPacket<'a>, snapshot: &Snapshot) -> ParsedPacket<'a> {
    let header = &packet.header;
    let is_allowlisted = header.is_gre_or_vxlan()
        && (snapshot.find_slot(header, &[]))
            .is_some_and(|slot| snapshot.describe_match(slot, header).action == Action::Allow);
    if is_allowlisted {
        return packet;
    }
    packet.parse_inner_packet().unwrap_or(packet)
}

struct Batch<'a, 'p> {
    worker: &'a mut Worker,
    headers: &'a [PacketHeader],
    get_payload: PayloadSource<'p>,
    verdicts: &'a mut [Verdict],
    samples: &'a mut Vec<Sample>,
}

impl KernelTask for Batch<'_, '_> {
    fn run(self, kernel: impl Kernel) {
        let Self {
            worker,
            headers,
            get_payload,
            verdicts,
            samples,
        } = self;
        let shared = &*worker.filter.0;

        for (chunk_index, (headers, verdicts)) in headers
            .chunks(CHUNK_LENGTH)
            .zip(verdicts.chunks_mut(CHUNK_LENGTH))
            .enumerate()
        {
            // Loaded for each chunk, so that the writer can soon reuse the previous snapshot.
            let snapshot = shared.published.load();
            let (weight, mut cached_ticks) = (worker.verdict_writer.packet_weight, None);
            let mut limiter = |limit, header: &_| {
                (shared.rate_limiters).admit_source(limit, header, weight, &mut cached_ticks)
            };
            let classification = worker.classifier.classify_chunk(
                &snapshot,
                headers,
                chunk_index * CHUNK_LENGTH,
                get_payload,
                Some(&mut limiter),
            );
            kernel.run_vectorized(
                #[inline(always)]
                || {
                    worker.verdict_writer.enforce_matches(
                        kernel,
                        &snapshot,
                        &shared.rate_limiters,
                        headers,
                        classification,
                        verdicts,
                    );
                },
            );
            if let Some(sampler) = &mut worker.dense_sampler {
                sampler.select_samples(headers.len(), |index| {
                    if classification.matches.get_slot(index).is_none() {
                        worker.dense_headers.push(headers[index]);
                    }
                });
            }
            worker.sampler.select_samples(headers.len(), |index| {
                let header = &headers[index];
                let rule = classification
                    .matches
                    .get_slot(index)
                    .map(|slot| snapshot.describe_match(slot, header));
                samples.extend(build_sample(
                    header,
                    worker.sample_rate,
                    rule,
                    verdicts[index],
                ));
            });
        }
    }
}

pub(crate) fn build_sample(
    header: &PacketHeader,
    weight: u32,
    rule: Option<RuleMatch>,
    verdict: Verdict,
) -> Option<Sample> {
    rule.is_none_or(|rule| rule.action != Action::Allow)
        .then(|| Sample {
            header: *header,
            weight,
            rule: rule.map(|rule| rule.id),
            verdict,
        })
}
