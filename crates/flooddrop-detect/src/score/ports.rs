//! The signal `port_scatter`: destination ports that are random or swept.

use flooddrop_core::Field;

use super::sample::{VectorSample, multiply_strengths};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{self, FIRST_UNPRIVILEGED_PORT};
use crate::statistics::{count_values, get_percent};

impl VectorSample<'_> {
    /// Returns whether hosts with different stacks share high ports far more often than random ones
    /// would, as the peers of a few hundred subscribers do. A flood may go to a list of ports too, so
    /// they must also keep their ports, or send a stream or short packets.
    fn has_shared_ports(&self) -> bool {
        let sources = &self.senders.sources;
        let ports = (sources.iter().map(|header| header.dst_port))
            .filter(|port| *port > FIRST_UNPRIVILEGED_PORT);
        let counts = count_values(ports);
        if counts.len() < PARAMETERS.min_sample_count
            || self.senders.find_common_ttl_band().is_some()
        {
            return false;
        }
        let repeat_count: usize = counts.iter().map(|(count, _)| count - 1).sum();
        if !self.keeps_destination_ports()
            && self.stream_data <= PARAMETERS.majority_percent
            && !self.has_short_packets()
        {
            return false;
        }
        repeat_count
            >= PARAMETERS.score.min_shared_port_count
                + sources.len() / PARAMETERS.score.shared_port_divisor
    }

    /// Returns whether a fifth of the repeats of a source go to the same port, or there are too few.
    /// A busy peer has sessions at several ports.
    fn keeps_destination_ports(&self) -> bool {
        let flows = (self.headers.iter()).map(|header| (header.src_addr, header.dst_port));
        let source_count = self.senders.sources.len();
        let flow_count = count_values(flows).len();
        flow_count - source_count
            <= PARAMETERS.score.port_change_ratio * (self.headers.len() - flow_count + 1)
    }

    /// Returns whether hosts with one source port are players or peers.
    pub(super) fn has_peer_senders(&self) -> bool {
        let are_players = self.has_short_packets()
            && self.first.src_port >= FIRST_UNPRIVILEGED_PORT
            && self.keeps_destination_ports()
            && count_values(self.headers.iter().map(|header| header.dst_port)).len()
                >= PARAMETERS.min_reference_count
            && get_percent(self.headers, protocols::is_reflected)
                < PARAMETERS.score.max_player_reply_percent
            && self
                .measure_dominance(|header| header.length < PARAMETERS.score.min_amplified_length)
                == 100
            && self.has_port_range(Field::DstPort, PARAMETERS.score.max_service_port_span);
        are_players || self.has_shared_ports()
    }

    /// Hosts with one stack return to another port each time. A relay may use as many ports, so this
    /// needs further evidence.
    fn measure_changing_ports(&self) -> u64 {
        let senders = &self.senders;
        let is_comparable = self.vector.has_scattered_ports()
            && !self.baseline.is_starting_up
            && senders.find_common_ttl_band().is_some();
        multiply_strengths([
            PARAMETERS.score.changing_port_strength,
            PARAMETERS
                .score
                .diverse_source_count
                .scale_value(senders.repeated_source_count),
            100 - senders
                .long_flows
                .max(self.stream_data)
                .max(self.measure_conversation()),
        ]) * u64::from(is_comparable)
    }

    pub(super) fn measure_port_scatter(&self) -> u64 {
        let port = Dimension::Field(Field::DstPort);
        let ports = port.sort_values(self.headers);
        // A server at an unlisted port may answer many ephemeral ports with stream data, but no reserved ones.
        let is_false_reply = self.vector.is_reply()
            && self.first.src_port >= FIRST_UNPRIVILEGED_PORT
            && (self.stream_data == 0
                || ports
                    .get(1)
                    .is_some_and(|port| *port < FIRST_UNPRIVILEGED_PORT.into()))
            && self.measure_conversation() == 0
            && !(self.has_tunneled_data()
                && ports
                    .first()
                    .is_some_and(|port| *port >= FIRST_UNPRIVILEGED_PORT.into()));
        match ports.chunk_by(PartialEq::eq).count() {
            _ if !self.vector.has_scattered_ports() && !is_false_reply => 0,
            count if count >= PARAMETERS.min_swept_port_count && port.is_drifting(self.headers) => {
                100
            }
            count
                if count >= PARAMETERS.score.min_scattered_port_count
                    && !self.has_shared_ports() =>
            {
                // Several services' port ranges span as much, but not evenly.
                let quantiles = [1, 3, 5, 7, 9].map(|tenths| ports[ports.len() * tenths / 10]);
                let [low, .., high] = quantiles;
                let span = quantiles
                    .windows(2)
                    .map(|pair| PARAMETERS.score.quantile_span_ratio * (pair[1] - pair[0]))
                    .fold(high - low, u128::min);
                let ephemeral = if span >= PARAMETERS.score.min_ephemeral_port_span {
                    self.measure_changing_ports()
                } else {
                    0
                };
                ephemeral.max(PARAMETERS.score.port_span_share.scale_share(
                    span.try_into().unwrap_or(0),
                    if high <= FIRST_UNPRIVILEGED_PORT.into() {
                        FIRST_UNPRIVILEGED_PORT.into()
                    } else {
                        1 << 16
                    },
                ))
            }
            _ => 0,
        }
    }
}
