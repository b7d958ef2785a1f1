//! The signals of the kinds of packets that make up a connection.

use flooddrop_core::{Field, PacketHeader};
use itertools::Itertools;

use super::sample::{VectorSample, count_pairs, multiply_strengths};
use crate::parameters::PARAMETERS;
use crate::protocols::{self, PacketKind};
use crate::randomness::{has_random_lengths, have_same_distribution};
use crate::statistics::{count_headers, count_values, find_mode, get_percent};

impl VectorSample<'_> {
    /// The headers hold both the opening or closing of connections, and their data.
    pub(super) fn measure_handshakes(&self) -> u64 {
        let is_handshake = |header: &PacketHeader| {
            header.is_opening_packet()
                || matches!(
                    PacketKind::from_header(header),
                    PacketKind::Syn | PacketKind::SynAck | PacketKind::Fin
                )
        };
        let is_data = |header: &PacketHeader| {
            !is_handshake(header)
                && (PacketKind::from_header(header).is_segment()
                    || protocols::is_stream_data(header))
        };
        let data_share = if self.is_tcp() {
            PARAMETERS.score.segment_share
        } else {
            PARAMETERS.score.dominant_share
        };
        multiply_strengths([
            PARAMETERS.score.sampled_handshake_share.scale_share(
                10 * count_headers(self.headers, is_handshake),
                self.header_count(),
            ),
            data_share.scale_value(get_percent(self.headers, is_data)),
        ])
    }

    /// The headers hold handshakes and data, or the two halves of open connections: requests and
    /// bare acknowledgements.
    pub(super) fn measure_conversation(&self) -> u64 {
        let count_segments = |kind, has_data| {
            count_headers(self.headers, |header| {
                PacketKind::from_header(header) == kind
                    && (protocols::get_transport_length(header) > protocols::MAX_TCP_HEADER_LENGTH)
                        == has_data
            })
        };
        let is_frequent = |kind, has_data| {
            count_segments(kind, has_data) * PARAMETERS.score.min_segment_kind_divisor
                > self.header_count()
                    + PARAMETERS.score.mismatched_segment_ratio * count_segments(kind, !has_data)
        };
        // Proxies that download send few requests.
        let has_requests = is_frequent(PacketKind::Push, true)
            || (self.senders.is_address_pool()
                && self
                    .headers
                    .iter()
                    .any(|header| protocols::is_stream_data(header)));
        if is_frequent(PacketKind::Ack, false) && has_requests {
            100
        } else {
            self.measure_handshakes()
        }
    }

    /// The flags are drawn independently of the rest: control packets are far more frequent than the
    /// clients', and SYNs have the lengths of the segments instead of a stack's. Such a mix is no
    /// conversation, so its parts do not excuse each other.
    pub(super) fn measure_random_flags(&self) -> u64 {
        // Unusual kinds of packets are shared more often, so the shared headers have the true
        // proportions only at a service where all are equally new.
        if !self.is_tcp()
            || self.baseline.is_starting_up
            || self
                .select_at_victim(|header| self.vector.shares_service(header))
                .len()
                >= PARAMETERS.min_reference_count
        {
            return 0;
        }
        let all = [self.headers, &self.siblings].concat();
        let select_kind = |is_selected: fn(PacketKind) -> bool| {
            let headers = all.iter().copied();
            headers
                .filter(|header| is_selected(PacketKind::from_header(header)))
                .collect_vec()
        };
        let syns = select_kind(|kind| kind == PacketKind::Syn);
        let segments = select_kind(PacketKind::is_segment);
        let has_stack_length = |header: &PacketHeader| {
            protocols::STACK_SYN_LENGTHS.contains(&protocols::get_transport_length(header))
        };
        let resembles_syns = |headers| {
            [Field::Length, Field::Ttl]
                .into_iter()
                .all(|field| have_same_distribution(field, headers, &syns))
        };
        if syns.len().min(segments.len()) < PARAMETERS.min_sample_count
            || get_percent(&syns, has_stack_length) > PARAMETERS.majority_percent
            || !resembles_syns(&segments)
            || !resembles_syns(self.headers)
        {
            return 0;
        }
        let is_control = |header: &PacketHeader| PacketKind::from_header(header) < PacketKind::Ack;
        let usual_percent = get_percent(self.reference.get_clients(), is_control)
            .max(PARAMETERS.score.min_usual_control_percent);
        multiply_strengths([
            (PARAMETERS.score.control_surplus_share).scale_value(
                get_percent(&all, is_control)
                    .saturating_sub(PARAMETERS.score.surplus_ratio * usual_percent),
            ),
            self.measure_unknown_senders(),
            100 - self.established,
        ])
    }

    /// The flags are those of whole connections, but no SYN has options and no segment has data.
    pub(super) fn measure_empty_conversation(&self) -> u64 {
        let is_empty = |header: &PacketHeader| {
            protocols::get_transport_length(header) <= protocols::MIN_TCP_HEADER_LENGTH
        };
        let has_kind = |kind| {
            get_percent(self.headers, |header| {
                PacketKind::from_header(header) == kind
            }) >= PARAMETERS.score.min_kind_percent
        };
        let is_generated = self.is_tcp()
            && get_percent(self.headers, is_empty) >= PARAMETERS.constant_percent as u64
            && has_kind(PacketKind::Syn)
            && (has_kind(PacketKind::Ack) || has_kind(PacketKind::Push));
        100 * u64::from(is_generated)
    }

    /// Returns whether each sender has more connections than a pool on a common stack. Repeated flows
    /// show only a pool of up to 2,000. But no sender has more connections than all have ports, and
    /// those of a pool are few, or in the ephemeral range.
    fn rules_out_connection_pools(&self) -> bool {
        let is_random = |equal_count: u64, pair_count: u64| {
            equal_count <= pair_count / PARAMETERS.score.pairs_per_random_collision
        };
        let has_random_ports = || {
            let ports = count_values(self.headers.iter().map(|header| header.src_port));
            let equal_count = ports.iter().map(|(count, _)| count_pairs(*count)).sum();
            let low_percent = get_percent(self.headers, |header| {
                header.src_port < protocols::FIRST_EPHEMERAL_PORT
            });
            is_random(equal_count, count_pairs(self.headers.len()))
                && PARAMETERS.score.low_port_share.scale_value(low_percent) == 100
        };
        self.senders.source_pair_count >= PARAMETERS.score.min_source_pair_count
            && is_random(self.senders.flow_pair_count, self.senders.source_pair_count)
            && has_random_ports()
    }

    /// Each segment is a whole message outside TLS, and all have one length and one window. A transfer
    /// pushes only the last segment of each write.
    pub(super) fn measure_repeated_message(&self) -> u64 {
        if !self.rules_out_connection_pools() {
            return 0;
        }
        let get_shape = |header: &PacketHeader| (header.length, header.tcp_window);
        let shape = find_mode(self.headers.iter().map(|header| get_shape(header)));
        self.measure_dominance(|header| {
            PacketKind::from_header(header) == PacketKind::Push
                && !protocols::has_tls_data(header)
                && shape.is_some_and(|(_, shape)| get_shape(header) == shape)
        })
    }

    /// The senders are identical devices that hold whole connections. All their packets are equally
    /// new, so the vector itself may hold the rest of the mix.
    pub(super) fn measure_device_connections(&self) -> u64 {
        let siblings = self
            .siblings
            .iter()
            .filter(|header| self.senders.has_source(header));
        let headers = self.headers.iter().chain(siblings).copied().collect_vec();
        let syns = headers
            .iter()
            .filter(|header| PacketKind::from_header(header) == PacketKind::Syn);
        let common_syn = syns
            .map(|header| (protocols::get_transport_length(header), header.tcp_window))
            .all_equal_value();
        let has_one_stack = common_syn.is_ok_and(|(length, window)| {
            protocols::STACK_SYN_LENGTHS.contains(&length)
                && window >= PARAMETERS.score.min_syn_window
        }) && self
            .senders
            .find_common_ttl_band()
            .is_some_and(|band| band % 2 == 1);
        let segment_percent = get_percent(&headers, |header| {
            PacketKind::from_header(header).is_segment()
        });
        // Unusual packets are shared far more often than the others.
        PARAMETERS
            .score
            .repeated_source_share
            .scale_value(segment_percent)
            * u64::from(has_one_stack)
    }

    /// The headers belong to UDP handshakes that their clients continue after the host has answered.
    /// At a busy service they are too few to change the counted mix.
    pub(super) fn measure_continued_handshakes(&self) -> u64 {
        if self.measure_dominance(protocols::is_udp_handshake) < 100 {
            return 0;
        }
        let (continued, opening): (Vec<&PacketHeader>, Vec<_>) =
            (self.headers.iter().chain(&self.siblings))
                .copied()
                .filter(|header| protocols::is_udp_handshake(header))
                .partition(|header| {
                    protocols::is_in_session(header) && protocols::continues_handshake(header)
                });
        // Bots that replay one message get answers too.
        let is_replayed = continued.iter().map(|header| header.length).all_equal();
        100 * u64::from(
            (1..=continued.len()).contains(&opening.len())
                && !is_replayed
                && !has_random_lengths(&continued),
        )
    }

    /// The headers are one kind of packet without the rest of its exchange.
    pub(super) fn measure_one_sided(&self) -> u64 {
        let control = self.measure_dominance(|header| {
            matches!(
                PacketKind::from_header(header),
                PacketKind::SynAck | PacketKind::Reset | PacketKind::Fin
            )
        });
        // Clients that get no answer also send nothing but opening packets.
        let opening = self.measure_dominance(|header| {
            PacketKind::from_header(header) == PacketKind::Syn
                || protocols::is_padded_opening_packet(header)
        }) / PARAMETERS.score.opening_divisor;
        let service = &self.reference.service;
        let has_only_segments = service
            .iter()
            .all(|header| PacketKind::from_header(header).is_segment());
        let usual = PARAMETERS
            .score
            .header_count
            .scale_value(service.len() as u64)
            * u64::from(has_only_segments);
        // Long connections have few handshakes too, and known clients have had theirs.
        let segments = multiply_strengths([
            PARAMETERS.score.segment_strength,
            self.measure_dominance(|header| PacketKind::from_header(header).is_segment()),
            100 - self.measure_conversation(),
            PARAMETERS
                .score
                .header_count
                .scale_value(PARAMETERS.score.segment_sample_ratio * self.header_count()),
            100 - multiply_strengths([self.stream_data, PARAMETERS.score.stream_discount_percent]),
            self.measure_unknown_senders(),
            100 - usual,
        ]) * u64::from(!self.has_download_windows());
        multiply_strengths([control, 100 - self.established])
            .max(opening)
            .max(segments)
    }
}
