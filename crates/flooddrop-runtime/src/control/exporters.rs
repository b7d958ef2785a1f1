//! Turns the datagrams of sFlow and IPFIX exporters into this server's samples.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use flooddrop_core::{Action, MonotonicTime, PacketHeader, Policy, Sample};
use flooddrop_ingest::exporter::{Collector, Datagram, FlowSample};
use foldhash::quality::FixedState;

use super::duplicate_filter::DuplicateFilter;
use super::tunnel_alert;
use crate::context::AgentContext;
use crate::exporter_batches::ExporterId;
use crate::sources::SourceKind;
use crate::subsampler::Subsampler;
use crate::tap::{OfferedPacket, PacketOrigin};

/// An exporter may send a second's samples at once.
const SUBSAMPLING_BURST: Duration = Duration::from_secs(2);
/// The interval between readings of the data plane's totals, which take a system call.
const TOTALS_INTERVAL: Duration = Duration::from_millis(100);
/// The samples of a batch reach the onset test at least this often. Rounds alone may be 200 ms apart.
const RELEASE_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct ExporterReceiver {
    collector: Collector,
    subsampler: Subsampler,
    /// The collector of the exporters on this host, which may see the same packets as the data plane.
    local_collector: Collector,
    duplicate_filter: DuplicateFilter,
    next_totals_time: MonotonicTime,
    /// When to release samples again, if a collector still holds some.
    pub(super) release_time: Option<MonotonicTime>,
}

impl ExporterReceiver {
    pub(super) fn new() -> Self {
        Self {
            collector: Collector::default(),
            subsampler: Subsampler::new(Instant::now(), SUBSAMPLING_BURST, rand::random()),
            local_collector: Collector::default(),
            duplicate_filter: DuplicateFilter::default(),
            next_totals_time: MonotonicTime::ZERO,
            release_time: None,
        }
    }

    pub(super) fn record_data_plane_samples(&mut self, now: MonotonicTime, samples: &[Sample]) {
        let is_needed = self.local_collector.has_exporter();
        self.duplicate_filter
            .add_samples(now, if is_needed { samples } else { &[] });
    }

    /// `sender` is the datagram's source; the agent address inside the datagram is not trusted.
    pub(super) fn add_datagram(
        &mut self,
        context: &AgentContext,
        policy: &Policy,
        now: MonotonicTime,
        kind: SourceKind,
        sender: SocketAddr,
        datagram: &Datagram,
    ) {
        let source = sender.ip().to_canonical();
        let is_local =
            source.is_loopback() || source == context.config.node.get_endpoint().address.ip();
        let collector = if is_local {
            &mut self.local_collector
        } else {
            &mut self.collector
        };
        let mut report =
            collector.add_datagram(now, sender, datagram, &policy.tunnel_sources, |header| {
                is_allowlisted(context, header)
            });
        if is_local {
            self.deduct_duplicates(context, &mut report.backlog);
        }
        self.count_samples(context, &report.backlog);
        if !datagram.samples.is_empty() {
            offer_to_taps(context, is_local, sender, datagram, &report.indexed_samples);
        }
        let counters = &context.counters;
        counters
            .sflow_skipped_samples
            .add_count(datagram.skipped_sample_count);
        counters.sflow_egress_samples.add_count(report.egress_count);
        counters.sflow_exporter_drops.add_count(report.drop_count);
        // An exporter that sends only counters, or only egress samples, is no sample source.
        let sample_count = datagram.samples.len() - report.egress_count;
        if sample_count > 0 {
            context
                .sources
                .record_exporter(Instant::now(), (kind, source), sample_count);
        }
        if let Some((source, inner)) = report.unopened_tunnels.first()
            && policy.is_protected(&inner.destination().into())
        {
            tunnel_alert::raise_alert(&context.alerts, *source, inner.destination());
        }
    }

    /// Counts the samples that are due in the filter, and returns those for the detector.
    pub(super) fn release_samples(
        &mut self,
        context: &AgentContext,
        now: MonotonicTime,
    ) -> Vec<Sample> {
        if now >= self.next_totals_time {
            self.next_totals_time = now + TOTALS_INTERVAL;
            let total = (self.local_collector.has_exporter())
                .then(|| context.data_plane.get_totals().allowed.packets);
            self.duplicate_filter.record_allowed_total(total);
        }
        let mut flow_samples = self.collector.release_samples(now);
        let mut local_samples = self.local_collector.release_samples(now);
        self.release_time = (self.collector.has_pending_samples()
            || self.local_collector.has_pending_samples())
        .then_some(now + RELEASE_INTERVAL);
        self.deduct_duplicates(context, &mut local_samples);
        flow_samples.append(&mut local_samples);
        let mut samples = self.count_samples(context, &flow_samples);
        if !flow_samples.is_empty() {
            self.subsampler.thin_samples(Instant::now(), &mut samples);
        }
        samples
    }

    /// Removes the packets that the data plane has counted from `samples` of a local exporter.
    fn deduct_duplicates(&mut self, context: &AgentContext, samples: &mut Vec<FlowSample>) {
        samples.retain_mut(|sample| {
            let (duplicates, header) = (&mut self.duplicate_filter, &sample.header);
            // The data plane counts allowlisted packets, but does not sample them.
            sample.sampling_rate = if !is_allowlisted(context, header) {
                duplicates.deduct_packets(header, sample.sampling_rate)
            } else if duplicates.has_destination(header) {
                0
            } else {
                duplicates.deduct_allowed_packets(sample.sampling_rate)
            };
            if sample.sampling_rate == 0 {
                context.counters.sflow_skipped_samples.add_count(1);
            }
            sample.sampling_rate > 0
        });
    }

    /// Counts `flow_samples` in the filter, and returns them with their verdicts.
    fn count_samples(
        &mut self,
        context: &AgentContext,
        flow_samples: &[FlowSample],
    ) -> Vec<Sample> {
        let (headers, weights): (Vec<_>, Vec<_>) = flow_samples
            .iter()
            .map(|sample| (sample.header, sample.sampling_rate))
            .unzip();
        let mut samples = Vec::with_capacity(headers.len());
        if !headers.is_empty() {
            context
                .filter
                .classify_samples(&headers, &weights, |sample| samples.push(sample));
        }
        let total_weight: u64 = weights.into_iter().map(u64::from).sum();
        let sampled_weight: u64 = samples.iter().map(|sample| u64::from(sample.weight)).sum();
        self.duplicate_filter
            .add_exported_allowed_packets(total_weight - sampled_weight);
        samples
    }
}

/// A tap takes samples as they arrive, without the pacing of a batch.
fn offer_to_taps(
    context: &AgentContext,
    is_local: bool,
    sender: SocketAddr,
    datagram: &Datagram,
    samples: &[(usize, FlowSample)],
) {
    let stream = (sender, datagram.agent_address, datagram.sub_agent_id);
    let exporter = ExporterId(FixedState::default().hash_one(stream));
    let origin = if is_local {
        PacketOrigin::LocalExporter(exporter)
    } else {
        PacketOrigin::RemoteExporter(exporter)
    };
    let get_packet = |index: usize| {
        let (_, sample) = samples[index];
        Some(OfferedPacket {
            header: sample.header,
            weight: sample.sampling_rate,
            is_dropped: false,
        })
    };
    let copy_section = |index: usize| datagram.sections[samples[index].0].clone();
    let is_offered = !datagram.sections.is_empty();
    if is_offered {
        (context.taps).offer_packets(origin, samples.len(), get_packet, copy_section);
    }
    (context.taps).record_datagram(Instant::now(), exporter, is_offered);
}

fn is_allowlisted(context: &AgentContext, header: &PacketHeader) -> bool {
    (context.filter.find_rule(header)).is_some_and(|rule| rule.action == Action::Allow)
}
