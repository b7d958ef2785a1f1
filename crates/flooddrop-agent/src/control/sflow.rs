//! Turns sFlow datagrams into this server's samples.

use std::net::IpAddr;
use std::time::Instant;

use flooddrop_core::{Prefix, Sample};
use flooddrop_traffic::sflow;

use crate::context::AgentContext;

/// Counts the flow samples of `payload` in the filter, and returns those that are not allowlisted.
/// `source` is the datagram's IP source; the agent address inside the datagram is not trusted.
pub(super) fn convert_datagram(
    context: &AgentContext,
    payload: &[u8],
    source: IpAddr,
) -> Vec<Sample> {
    let (counters, source) = (&context.counters, source.to_canonical());
    if !context
        .config
        .agent
        .sflow_exporters
        .iter()
        .any(|prefix| prefix.covers(&Prefix::from(source)))
    {
        counters.sflow_refused_datagrams.add_count(1);
        if counters
            .sflow_refused_datagrams
            .get_count()
            .is_power_of_two()
        {
            tracing::warn!(%source, "refused an sFlow datagram from outside agent.sflow_exporters");
        }
        return Vec::new();
    }
    let datagram = match sflow::decode_datagram(payload) {
        Ok(datagram) => datagram,
        Err(error) => {
            counters.sflow_malformed_datagrams.add_count(1);
            if counters
                .sflow_malformed_datagrams
                .get_count()
                .is_power_of_two()
            {
                tracing::warn!(%source, %error, "refused a malformed sFlow datagram");
            }
            return Vec::new();
        }
    };
    counters.sflow_datagrams.add_count(1);
    counters
        .sflow_skipped_samples
        .add_count(datagram.skipped_sample_count);
    context
        .sources
        .record_exporter(Instant::now(), source, datagram.samples.len());
    let samples = datagram.samples.iter();
    samples
        .filter_map(|sample| {
            context
                .filter
                .classify_sample(&sample.header, sample.sampling_rate)
        })
        .collect()
}
