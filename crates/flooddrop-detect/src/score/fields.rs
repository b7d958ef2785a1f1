//! The signals of header values: new to the service, or constant or random as a packet generator's are.

use flooddrop_core::{Field, Fragment, PacketHeader, protocol};
use itertools::Itertools;

use super::Signal;
use super::sample::{Senders, VectorSample, multiply_strengths};
use crate::contrast::label_new_headers;
use crate::dimension::{Dimension, SHAPE_DIMENSIONS};
use crate::parameters::PARAMETERS;
use crate::protocols::{
    self, DNS_PORT, FIRST_EPHEMERAL_PORT, FIRST_UNPRIVILEGED_PORT, HTTPS_PORT, PacketKind,
};
use crate::randomness::{has_random_lengths, has_random_windows};
use crate::statistics::{Headers, count_headers, count_values, get_percent, thin_evenly};

const MAX_GENERATED_POINTS: u64 = Signal::GeneratedFields.get_weight().points.unsigned_abs() as u64;

/// Returns the strength with which `value_count` values of `field` make up `headers`, and not `usual`.
pub(super) fn measure_constancy(
    field: Field,
    value_count: usize,
    headers: &Headers,
    usual: &Headers,
) -> u64 {
    let dimension = Dimension::Field(field);
    let (counts, values): (Vec<_>, Vec<_>) = count_values(dimension.iter_values(headers))
        .into_iter()
        .k_largest(value_count)
        .unzip();
    let is_usual = get_percent(usual, |header| {
        dimension
            .get_value(header)
            .is_some_and(|value| values.contains(&value))
    }) >= PARAMETERS.score.usual_value_percent;
    if is_usual || headers.len() < PARAMETERS.score.min_constant_count * value_count {
        return 0;
    }
    PARAMETERS
        .score
        .dominant_share
        .scale_share(counts.iter().sum::<usize>() as u64, headers.len() as u64)
}

/// Returns whether `headers` are GRE of nearly one medium length. A tunnel carries short and full packets.
pub(super) fn has_narrow_tunnel_lengths(headers: &Headers) -> bool {
    headers.iter().all(|header| {
        header.protocol == protocol::GRE
            && (PARAMETERS.score.min_large_length..protocols::MIN_FULL_LENGTH)
                .contains(&header.length)
            && header.length.abs_diff(headers[0].length)
                <= headers[0].length / PARAMETERS.score.tunnel_length_divisor
    })
}

impl VectorSample<'_> {
    /// Returns whether the headers are bare ACKs from ephemeral ports, with the windows of one kind of
    /// receiver: they vary as its buffer fills, within a factor of four.
    pub(super) fn has_download_windows(&self) -> bool {
        let is_client_ack = |header: &PacketHeader| {
            PacketKind::from_header(header) == PacketKind::Ack
                && header.payload_prefix == 0
                && header.src_port >= FIRST_EPHEMERAL_PORT
        };
        if self.measure_dominance(is_client_ack) < 100 || !self.may_have_connections() {
            return false;
        }
        let windows = Dimension::Field(Field::TcpWindow).sort_values(self.headers);
        let margin = windows.len() / PARAMETERS.outlier_divisor;
        matches!(windows[margin..windows.len() - margin], [low, .., high] if (low * PARAMETERS.score.min_window_spread_percent / 100..low * PARAMETERS.score.max_window_spread_percent / 100).contains(&high) && high <= PARAMETERS.score.max_scaled_window)
            && windows.iter().dedup().count()
                > (windows.len() / 2).min(PARAMETERS.score.distinct_window_count)
    }

    /// Returns whether the victim has had the service, or now receives more there than bare ACKs.
    fn may_have_connections(&self) -> bool {
        let is_service = |header: &PacketHeader| self.vector.shares_service(header);
        self.baseline.is_starting_up
            || (self.headers.iter().chain(&self.siblings))
                .any(|header| PacketKind::from_header(header) != PacketKind::Ack)
            || !self.select_at_victim(is_service).is_empty()
    }

    pub(super) fn measure_new_shape(&self) -> u64 {
        if self.vector.has_scattered_ports() {
            return 0;
        }
        let mut dimensions = SHAPE_DIMENSIONS.to_vec();
        if self.has_download_windows() {
            dimensions.retain(|dimension| *dimension != Dimension::Field(Field::TcpWindow));
        }
        if self.measure_client_requests() > PARAMETERS.majority_percent {
            dimensions.retain(|dimension| *dimension != Dimension::Field(Field::PayloadPrefix));
        }
        let labels = label_new_headers(
            &thin_evenly(self.headers, PARAMETERS.score.max_shape_header_count),
            &self.reference.service,
            &dimensions,
        );
        let new_count = labels.iter().filter(|is_new| **is_new).count();
        // A burst of SYNs is one-sided, but those of common stacks are no new shape.
        let client_syns = self.measure_dominance(|header| {
            PacketKind::from_header(header) == PacketKind::Syn
                && protocols::is_client_syn(header)
                && !protocols::has_unroutable_source(header)
        });
        // A few legitimate senders can have new values by chance.
        multiply_strengths([
            PARAMETERS
                .score
                .packet_share
                .scale_share(new_count as u64, labels.len() as u64),
            100 - client_syns,
            self.crowd.max(self.measure_oversized_messages()),
        ])
    }

    /// Several hosts without a session repeat one UDP length, which is twice the longest that hundreds
    /// of the victim's clients send, but too short for a transfer.
    fn measure_oversized_messages(&self) -> u64 {
        if self.crowd == 100
            || self.senders.sources.len() < PARAMETERS.min_host_count
            || self.first.protocol != protocol::UDP
            || self.vector.is_reply()
            || !(PARAMETERS.score.min_large_length..protocols::MIN_FULL_LENGTH)
                .contains(&self.first.length)
        {
            return 0;
        }
        let usual = self.select_at_victim(|header| self.vector.shares_service(header));
        let is_oversized = usual.len() >= PARAMETERS.large_reference_count
            && get_percent(&usual, |header| {
                header.length > self.first.length / PARAMETERS.score.oversized_ratio
            }) == 0;
        multiply_strengths([
            measure_constancy(Field::Length, 1, self.headers, &usual),
            (PARAMETERS.score.large_population)
                .scale_value(Senders::new(&usual, self.baseline).population),
            100 - self.established.max(self.stream_data),
        ]) * u64::from(is_oversized)
    }

    /// The lengths or payloads are outside the service's range. A crowd that repeats one
    /// request is a new shape too, but within that range.
    pub(super) fn measure_out_of_range(&self) -> u64 {
        let (_, usual) = self.select_same_kind(&self.reference.service);
        // Idle clients, which have several stacks, send little more than the header of their usual datagrams.
        let may_be_keepalives = self.first.protocol == protocol::UDP
            && !protocols::is_single_exchange(self.first)
            && self.senders.find_common_ttl_band().is_none();
        let ranges = [Field::Length, Field::PayloadPrefix].map(|field| {
            let values = Dimension::Field(field).sort_values(&usual);
            // The ends may be the vector's own first packets.
            let margin = values.len() / PARAMETERS.score.range_outlier_divisor;
            (values.len() >= PARAMETERS.min_reference_count).then(|| {
                let tolerance = PARAMETERS.score.max_keepalive_deficit
                    * u128::from(field == Field::Length && may_be_keepalives);
                (
                    Dimension::Field(field),
                    values[margin].saturating_sub(tolerance)..=values[values.len() - 1 - margin],
                )
            })
        });
        let outside = self.measure_dominance(|header| {
            ranges.iter().flatten().any(|(dimension, range)| {
                dimension
                    .get_value(header)
                    .is_some_and(|value| !range.contains(&value))
            })
        });
        multiply_strengths([
            outside,
            100 - self.stream_data.max(self.measure_conversation()),
        ])
    }

    /// The senders keep their ports, and their DNS queries are half as long again as the victim's
    /// longest. EDNS options add less.
    pub(super) fn measure_unusual_queries(&self) -> u64 {
        let is_query = protocols::is_dns_query;
        if !is_query(self.first) || self.senders.long_flows == 0 {
            return 0;
        }
        let lengths = Dimension::Field(Field::Length).sort_values(&self.select_at_victim(is_query));
        if lengths.len() < PARAMETERS.min_reference_count {
            return 0;
        }
        let max_length =
            lengths[lengths.len() - 1 - lengths.len() / PARAMETERS.score.range_outlier_divisor];
        self.measure_dominance(|header| {
            u128::from(header.length) > max_length * PARAMETERS.score.long_query_percent / 100
        })
    }

    /// Fields are constant or random where those of real senders are not.
    pub(super) fn measure_generated_fields(&self) -> u64 {
        let (kind, usual) = self.select_same_kind(if self.is_tcp() {
            self.reference.get_clients()
        } else {
            &self.reference.service
        });
        let length = self.rate_lengths(&usual);
        let content = multiply_strengths([
            length + self.rate_payloads(&usual, length >= 100 * PARAMETERS.score.field_points),
            100 - self.stream_data,
        ]);
        let stack = multiply_strengths([
            PARAMETERS.score.field_points
                * (self.measure_windows(kind, &usual) + self.measure_constant_port(&usual)),
            PARAMETERS
                .score
                .deployment_population
                .scale_value(self.senders.population),
        ]);
        // A few programs on open connections may well repeat one request.
        let repeated_request =
            self.measure_long_flows() * u64::from(self.is_tcp() && self.large_crowd == 0);
        multiply_strengths([
            ((content + stack) / MAX_GENERATED_POINTS).min(100),
            100 - repeated_request,
        ])
        .max(self.measure_shared_port(&usual))
        .max(self.measure_empty_conversation())
    }

    /// Returns whether the port explains one length. It does not if that length goes to other ports too.
    fn is_fixed_length_service(&self) -> bool {
        let has_fixed_length = |header: &PacketHeader| {
            let may_be_quic_transfer = self.may_be_steady
                && (header.protocol, header.dst_port) == (protocol::UDP, HTTPS_PORT)
                && header.length > protocols::MIN_FULL_LENGTH;
            protocols::has_fixed_length_port(header) || may_be_quic_transfer
        };
        let get_key = |header: &PacketHeader| (header.dst_addr, header.protocol, header.length);
        let is_at_other_port = |header: &PacketHeader| {
            get_key(header) == get_key(self.first) && !has_fixed_length(header)
        };
        has_fixed_length(self.first)
            && (self.large_crowd < 100
                || count_headers(self.shared, is_at_other_port)
                    < PARAMETERS.min_sample_count as u64)
    }

    /// Returns whether a few large lengths make up a vector that no reference could divide by length.
    fn has_few_large_lengths(&self) -> bool {
        let lengths = (self.headers.iter().map(|header| header.length))
            .filter(|length| *length >= PARAMETERS.score.min_large_length);
        let counts = count_values(lengths).into_iter().map(|(count, _)| count);
        // The full datagrams of a transfer differ by their path MTUs and headers.
        let may_be_transfer = self.first.dst_port >= FIRST_UNPRIVILEGED_PORT
            && self.measure_dominance(|header| header.length >= protocols::MIN_FULL_LENGTH) == 100
            && get_percent(self.headers, protocols::has_filler) <= PARAMETERS.majority_percent
            && self.measure_unique_sources() <= PARAMETERS.majority_percent;
        self.reference.service.is_empty()
            && !may_be_transfer
            && self.senders.find_common_ttl_band().is_some()
            && !self.baseline.is_starting_up
            && counts
                .k_largest(PARAMETERS.score.max_large_length_count)
                .sum::<usize>()
                * 100
                >= self.headers.len() * PARAMETERS.constant_percent
    }

    /// Returns the points of the lengths, in hundredths.
    fn rate_lengths(&self, usual: &Headers) -> u64 {
        let (headers, first) = (self.headers, self.first);
        let (is_udp, is_starting_up) = (
            first.protocol == protocol::UDP,
            self.baseline.is_starting_up,
        );
        if protocols::has_fixed_length(first)
            || get_percent(headers, protocols::has_fixed_length) > PARAMETERS.majority_percent
            || self.is_fixed_length_service()
        {
            return 0;
        }
        if get_percent(headers, protocols::is_long_syn) >= PARAMETERS.nearly_all_percent
            && get_percent(usual, protocols::is_long_syn) < PARAMETERS.score.rare_percent
        {
            return 100 * PARAMETERS.score.all_lengths_points;
        }
        if usual.is_empty() && !is_starting_up && has_narrow_tunnel_lengths(headers) {
            return self.crowd * PARAMETERS.score.field_points;
        }
        if has_random_lengths(headers) {
            // Segments, tunnels and answers have any length, and only a baseline shows that a UDP service's do not.
            let is_unusual = is_udp
                && !(is_starting_up
                    || protocols::has_ordinary_replies(first.src_port)
                    || has_random_lengths(usual));
            let spans_all_lengths = headers
                .iter()
                .any(|header| header.length < PARAMETERS.score.max_least_length)
                && headers
                    .iter()
                    .any(|header| header.length > PARAMETERS.score.min_greatest_length);
            return self.crowd
                * u64::from(is_unusual)
                * if spans_all_lengths {
                    PARAMETERS.score.all_lengths_points
                } else {
                    PARAMETERS.score.field_points
                };
        }
        // Hundreds of clients may send the same short request, but not the same large datagram.
        let is_large = is_udp
            && first.length >= PARAMETERS.score.min_large_length
            && first.fragment() == Fragment::None
            && !first.is_opening_packet();
        let constancy = if is_large && self.has_few_large_lengths() {
            100
        } else {
            measure_constancy(Field::Length, 1, headers, usual)
        };
        // Known clients may all repeat one message, but it is no smaller than their usual ones.
        let is_message = constancy > 0
            && get_percent(usual, |header| header.length <= first.length)
                > PARAMETERS.score.min_shorter_percent
            && (is_udp || self.senders.long_flows > PARAMETERS.majority_percent);
        let known_clients = if is_message {
            self.compare_with_clients()
                .0
                .max(100 - self.measure_unknown_senders())
        } else {
            0
        };
        multiply_strengths([constancy, 100 - known_clients]) * PARAMETERS.score.field_points
            + multiply_strengths([constancy, self.large_crowd, 100 - self.established])
                * u64::from(is_large)
                * (MAX_GENERATED_POINTS - PARAMETERS.score.field_points)
    }

    /// Returns the points of the payloads, in hundredths.
    fn rate_payloads(&self, usual: &Headers, has_generated_length: bool) -> u64 {
        let has_payload = |header: &PacketHeader| {
            !self.is_tcp() || header.length > 100 || header.payload_prefix != 0
        };
        // Most protocols begin with a constant, but the large packets of a transfer do not.
        let is_replayed = has_generated_length
            && self.first.protocol == protocol::UDP
            && self.first.length >= PARAMETERS.score.min_replayed_length
            && self.senders.sources.len() >= PARAMETERS.min_host_count;
        let points = if get_percent(self.headers, has_payload) <= PARAMETERS.majority_percent
            || get_percent(self.headers, protocols::is_fragmented_ike) > PARAMETERS.majority_percent
            || self.measure_client_requests() > PARAMETERS.majority_percent
        {
            0
        } else if get_percent(self.headers, protocols::has_filler) > PARAMETERS.majority_percent {
            MAX_GENERATED_POINTS - PARAMETERS.score.field_points
        } else {
            PARAMETERS.score.field_points
                * u64::from(is_replayed || !self.reference.service.is_empty())
        };
        points * measure_constancy(Field::PayloadPrefix, 1, self.headers, usual)
    }

    fn measure_windows(&self, kind: PacketKind, usual: &Headers) -> u64 {
        let measure_values = |value_count| {
            measure_constancy(Field::TcpWindow, value_count, &self.senders.sources, usual)
        };

        measure_values(1).max(if kind == PacketKind::Syn {
            100 * u64::from(has_random_windows(self.headers) && !has_random_windows(usual))
        } else {
            measure_values(PARAMETERS.score.max_window_count)
        })
    }

    /// Hosts in unrelated networks share one source port, at a service whose clients choose theirs at random.
    fn measure_shared_port(&self, usual: &Headers) -> u64 {
        let has_random_ports =
            self.is_tcp() || matches!(self.first.dst_port, DNS_PORT | HTTPS_PORT);
        if !has_random_ports
            || self.first.src_port < FIRST_UNPRIVILEGED_PORT
            || self.first.dst_port >= FIRST_UNPRIVILEGED_PORT
            || self.senders.count_networks() < PARAMETERS.score.shared_port_network_count
        {
            return 0;
        }
        multiply_strengths([
            measure_constancy(Field::SrcPort, 1, &self.senders.sources, usual),
            100 - self.stream_data.max(self.measure_conversation()),
        ])
    }

    fn measure_constant_port(&self, usual: &Headers) -> u64 {
        let is_client_port = self.first.src_port != self.first.dst_port
            && !protocols::is_reply(self.first)
            && self
                .headers
                .iter()
                .map(|header| header.dst_port)
                .all_equal();
        // Some games have a fixed client port.
        let strength = if self.reference.service.is_empty() {
            PARAMETERS.score.new_service_port_strength
        } else {
            100
        };
        multiply_strengths([
            measure_constancy(Field::SrcPort, 1, &self.senders.sources, usual),
            strength * u64::from(is_client_port),
        ])
    }
}
