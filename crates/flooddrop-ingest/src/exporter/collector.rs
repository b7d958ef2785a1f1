//! Turns the datagrams of many exporters into one stream of samples in which each packet on the
//! wire counts once, and at the time scale at which it arrived.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use flooddrop_core::{MonotonicTime, PacketHeader, Prefix};

use super::backlog::BacklogDetector;
use super::datagram::{
    Datagram, FlowSample, INTERFACE_INTERNAL, INTERFACE_UNKNOWN, SampleDetails, SampleDirection,
};
use super::datagram_loss::LossEstimator;
use super::drops::DropEstimator;
use super::pacer::SamplePacer;

/// Samples of further exporters, or of an exporter's further data sources, are used uncorrected.
const MAX_EXPORTER_COUNT: usize = 256;
const MAX_DATA_SOURCE_COUNT: usize = 1024;
/// Samples that arrive while this many wait are released at once.
const MAX_QUEUED_SAMPLES: usize = 65_536;
const EXPORTER_TIMEOUT: Duration = Duration::from_mins(1);

/// An interface counts as sampling on ingress for this long after such a sample, which an exporter
/// may hold for 1 s.
const INGRESS_TIMEOUT: Duration = Duration::from_secs(2);

/// The datagram's IP source and agent address.
type DeviceKey = (IpAddr, Option<IpAddr>);
/// The device, the sub-agent ID and the source port, which alone tells apart processes that have
/// the same configuration.
type ExporterKey = (DeviceKey, u32, u16);

/// When the interfaces of one device, in any of its sub-agents, last sampled on ingress.
#[derive(Default)]
struct IngressTimes {
    by_source: BTreeMap<[u32; 2], MonotonicTime>,
    latest: Option<MonotonicTime>,
}

#[derive(Default)]
struct Exporter {
    backlog: BacklogDetector,
    pacer: SamplePacer,
    data_sources: BTreeMap<[u32; 2], DropEstimator>,
    loss: LossEstimator,
    /// `drops` of the latest sample.
    drop_count: u32,
    last_heard_time: MonotonicTime,
}

impl Exporter {
    /// Makes `sample` stand for dropped samples too, and returns the number of new drops.
    fn correct_for_drops(&mut self, sample: &mut FlowSample, details: &SampleDetails) -> u32 {
        let previous_count = std::mem::replace(&mut self.drop_count, details.counters.drop_count);
        if self.data_sources.len() >= MAX_DATA_SOURCE_COUNT
            && !self.data_sources.contains_key(&details.source_id)
        {
            return 0;
        }
        let drops = self
            .data_sources
            .entry(details.source_id)
            .or_insert_with(|| DropEstimator::new(details.counters, sample.sampling_rate));
        let drop_count = drops.add_sample(details.counters, sample.sampling_rate, previous_count);
        sample.sampling_rate = drops.correct_sampling_rate(sample.sampling_rate);
        drop_count
    }
}

impl IngressTimes {
    /// Returns whether the sample shows a packet that the device sent itself, or one that it could
    /// already sample on the way in.
    fn record_sample(&mut self, now: MonotonicTime, details: &SampleDetails) -> bool {
        let ingress_time = match details.direction {
            SampleDirection::Ingress => {
                self.latest = Some(now);
                // The data source can be a member port of the input interface.
                for key in [details.source_id, details.input] {
                    if self.by_source.len() < MAX_DATA_SOURCE_COUNT
                        || self.by_source.contains_key(&key)
                    {
                        self.by_source.insert(key, now);
                    }
                }
                None
            }
            SampleDirection::Unknown => None,
            SampleDirection::Egress {
                input: INTERFACE_INTERNAL,
            } => return true,
            SampleDirection::Egress {
                input: INTERFACE_UNKNOWN,
            } => self.latest,
            SampleDirection::Egress { input } => self.by_source.get(&[0, input]).copied(),
        };
        ingress_time.is_some_and(|time| now - time < INGRESS_TIMEOUT)
    }
}

/// What [`Collector::add_datagram`] found besides samples.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DatagramReport {
    /// The samples that the exporter has newly dropped.
    pub drop_count: usize,
    /// The egress samples that were left out.
    pub egress_count: usize,
    /// The outer source and the inner header of each tunnel packet that was not opened,
    /// because it is not from one of the tunnel sources.
    pub unopened_tunnels: Vec<(IpAddr, PacketHeader)>,
    /// The samples that follow a pause of the exporter. They belong in totals, but show no rate, so
    /// they are never released.
    pub backlog: Vec<FlowSample>,
    /// For a datagram with sections, each sample that counts, with the index of its section. One of
    /// the backlog has the sampling rate 0.
    pub indexed_samples: Vec<(usize, FlowSample)>,
}

/// The state of every exporter that sends to one socket.
#[derive(Default)]
pub struct Collector {
    exporters: BTreeMap<ExporterKey, Exporter>,
    ingress_times: BTreeMap<DeviceKey, IngressTimes>,
    undelayed_samples: Vec<FlowSample>,
    queued_count: usize,
    /// The time of the latest [`Self::release_samples`].
    poll_time: MonotonicTime,
}

impl Collector {
    /// Takes a datagram from `source`. For a tunnel packet from one of
    /// `tunnel_sources`, the inner header counts, unless it is GRE or VXLAN and `is_allowlisted`.
    pub fn add_datagram(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        datagram: &Datagram,
        tunnel_sources: &[Prefix],
        is_allowlisted: impl Fn(&PacketHeader) -> bool,
    ) -> DatagramReport {
        let device = (source.ip(), datagram.agent_address);
        let key = (device, datagram.sub_agent_id, source.port());
        self.follow_port_change(key, datagram.sequence_number);
        let is_tracked =
            self.exporters.len() < MAX_EXPORTER_COUNT || self.exporters.contains_key(&key);
        let (exporter, ingress_times) = if is_tracked {
            (
                self.exporters.entry(key).or_default(),
                self.ingress_times.entry(device).or_default(),
            )
        } else {
            (&mut Exporter::default(), &mut IngressTimes::default())
        };
        exporter.last_heard_time = now;
        let mut report = DatagramReport::default();
        let mut has_sample_gap = datagram.is_gap_a_loss;
        exporter.loss.add_datagram(datagram.sequence_number);
        let samples = datagram.samples.iter().copied().zip(&datagram.details);
        for (index, (mut sample, details)) in samples.enumerate() {
            let source = exporter.data_sources.get(&details.source_id);
            has_sample_gap |= source.is_some_and(|drops| drops.has_gap_before(details.counters));
            report.drop_count += exporter.correct_for_drops(&mut sample, details) as usize;
            sample.sampling_rate = exporter.loss.correct_sampling_rate(sample.sampling_rate);
            let is_redundant = ingress_times.record_sample(now, details);
            if is_redundant {
                report.egress_count += 1;
                continue;
            }
            if sample.header.is_later_tunnel_fragment() && sample.header.is_from_any(tunnel_sources)
            {
                continue;
            }
            match details.inner_header {
                Some(_) if sample.header.is_gre_or_vxlan() && is_allowlisted(&sample.header) => {}
                Some(inner) if sample.header.is_from_any(tunnel_sources) => sample.header = inner,
                Some(inner) => report
                    .unopened_tunnels
                    .push((sample.header.source(), inner)),
                None => {}
            }
            let sample = sample.split_merged_packet();
            let is_backlog = exporter.backlog.record_sample(self.poll_time, now);
            if !datagram.sections.is_empty() {
                let sampling_rate = if is_backlog { 0 } else { sample.sampling_rate };
                report.indexed_samples.push((
                    index,
                    FlowSample {
                        sampling_rate,
                        ..sample
                    },
                ));
            }
            if is_backlog {
                report.backlog.push(sample);
            } else if is_tracked && self.queued_count < MAX_QUEUED_SAMPLES {
                exporter.pacer.add_sample(self.poll_time, now, sample);
                self.queued_count += 1;
            } else {
                self.undelayed_samples.push(sample);
            }
        }
        if !datagram.samples.is_empty() {
            exporter.loss.update_estimate(has_sample_gap);
        }
        report
    }

    /// Gives an unknown `key` the state of the exporter whose stream it continues from another port.
    fn follow_port_change(&mut self, key: ExporterKey, sequence_number: u32) {
        if self.exporters.contains_key(&key) {
            return;
        }
        let (device, sub_agent_id, _) = key;
        let ports = (device, sub_agent_id, 0)..=(device, sub_agent_id, u16::MAX);
        let previous = (self.exporters)
            .extract_if(ports, |_, exporter| {
                exporter.loss.is_continued_by(sequence_number)
            })
            .next();
        self.exporters
            .extend(previous.map(|(_, exporter)| (key, exporter)));
    }

    /// Returns whether any exporter has sent a datagram within the last minute.
    pub fn has_exporter(&self) -> bool {
        !self.exporters.is_empty()
    }

    /// Returns whether a later [`Self::release_samples`] has samples to return.
    pub const fn has_pending_samples(&self) -> bool {
        self.queued_count > 0 || !self.undelayed_samples.is_empty()
    }

    /// Returns the samples that are due. Call it each time that the socket has been emptied.
    pub fn release_samples(&mut self, now: MonotonicTime) -> Vec<FlowSample> {
        self.poll_time = now;
        let mut samples = Vec::new();
        self.exporters.retain(|_, exporter| {
            exporter.pacer.release_samples(now, &mut samples);
            now - exporter.last_heard_time < EXPORTER_TIMEOUT
        });
        self.ingress_times.retain(|_, times| {
            times
                .latest
                .is_some_and(|time| now - time < INGRESS_TIMEOUT)
        });
        self.queued_count -= samples.len();
        samples.append(&mut self.undelayed_samples);
        samples
    }
}

#[cfg(test)]
mod tests;
