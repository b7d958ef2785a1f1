//! The signal `malformed`: packets that no working client sends.

use flooddrop_core::{Field, Fragment, PacketHeader, protocol};

use super::fields::measure_constancy;
use super::sample::{VectorSample, multiply_strengths};
use crate::parameters::PARAMETERS;
use crate::protocols::{self, DNS_PORT, HTTPS_PORT, PacketKind, find_defect, is_in_session};
use crate::randomness::{has_random_payloads, has_random_windows};
use crate::statistics::{Headers, count_headers, count_values, get_percent};

impl VectorSample<'_> {
    pub(super) fn measure_malformed(&self) -> u64 {
        let defects = self.measure_halves(|half| {
            // A third of all random lengths are valid by chance.
            (self.get_defective_percent(half) * PARAMETERS.score.defect_scale_percent / 100)
                .max(self.get_invalid_payload_percent(half))
        });
        if self.is_tcp() {
            // A speed test uploads zeros.
            defects
                .max(self.measure_filler_segments() * u64::from(self.first.payload_prefix != 0))
                .max(self.measure_random_syn_windows())
        } else {
            defects
                .max(self.measure_replayed_query())
                .max(self.measure_foreign_replies())
                .max(self.measure_random_payloads())
                .max(self.measure_invalid_tunnel_header())
                .max(self.measure_fragmented_quic())
        }
    }

    /// The payloads are random, at a victim whose service has always had a format. Many new clients
    /// could have a new protocol, but no other tunnel header.
    fn measure_random_payloads(&self) -> u64 {
        if self.vector.has_scattered_ports()
            || self.vector.is_reply()
            || protocols::has_security_index(self.first)
            || !has_random_payloads(self.headers)
        {
            return 0;
        }
        let usual = self.select_at_victim(|header| self.vector.shares_service(header));
        let first_bytes = count_values(usual.iter().map(|header| header.payload_prefix >> 24));
        let has_format = usual.len() >= PARAMETERS.min_reference_count
            && first_bytes.len() <= usual.len().min(256) / PARAMETERS.score.format_divisor;
        let may_be_clients = self.first.protocol == protocol::UDP;
        // A few tunnels have few values, however random each of them is.
        let values = count_values(self.headers.iter().map(|header| header.payload_prefix));
        let is_random =
            100 * values.len() >= PARAMETERS.score.distinct_payload_percent * self.headers.len();
        (100 - self.crowd * u64::from(may_be_clients)) * u64::from(has_format && is_random)
    }

    /// Hundreds of hosts send only fragments to the port of QUIC, which forbids them (RFC 9000), at
    /// a victim that has never received any.
    fn measure_fragmented_quic(&self) -> u64 {
        let is_fragment = |header: &PacketHeader| header.fragment() == Fragment::First;
        let is_unusual = is_fragment(self.first)
            && (self.first.protocol, self.first.dst_port) == (protocol::UDP, HTTPS_PORT)
            && !self.baseline.is_starting_up
            && self.select_at_victim(is_fragment).is_empty();
        multiply_strengths([
            self.measure_dominance(is_fragment),
            self.measure_unknown_senders(),
            self.large_crowd,
            100 - self.established,
        ]) * u64::from(is_unusual && self.stream_data == 0)
    }

    /// The packets repeat one GRE header that no tunnel sends, and that the victim has never received.
    fn measure_invalid_tunnel_header(&self) -> u64 {
        if !protocols::has_invalid_gre_header(self.first) || self.baseline.is_starting_up {
            return 0;
        }
        let usual = self.select_at_victim(|header| self.vector.shares_service(header));
        measure_constancy(Field::PayloadPrefix, 1, self.headers, &usual)
    }

    /// Many senders' segments hold a filler, at a service whose data never does.
    pub(super) fn measure_filler_segments(&self) -> u64 {
        let has_data = |header: &PacketHeader| header.length > 100;
        let is_filler = |header: &PacketHeader| has_data(header) && protocols::has_filler(header);
        let [data_count, filler_count] = [
            count_headers(&self.reference.service, has_data),
            count_headers(&self.reference.service, is_filler),
        ];
        let is_unusual = data_count
            >= PARAMETERS.min_reference_count as u64 + PARAMETERS.score.filler_ratio * filler_count;
        multiply_strengths([self.measure_share(is_filler), self.crowd]) * u64::from(is_unusual)
    }

    /// Large replies arrive at a service that has only received requests. SIP peers send both.
    fn measure_foreign_replies(&self) -> u64 {
        let service = &self.reference.service;
        let has_only_requests = !self.vector.has_scattered_ports()
            && (!self.vector.is_reply() || self.first.src_port == self.first.dst_port)
            && !service.is_empty()
            && count_headers(service, protocols::is_reflected) == 0;
        self.measure_share(|header| {
            has_only_requests
                && header.length > PARAMETERS.score.min_foreign_reply_length
                && header.dst_port != protocols::SIP_PORT
                && protocols::is_reflected(header)
                && !is_in_session(header)
        })
    }

    /// Many senders use one DNS transaction ID.
    fn measure_replayed_query(&self) -> u64 {
        let service = &self.reference.service;
        if self.first.dst_port != DNS_PORT || service.is_empty() {
            return 0;
        }
        multiply_strengths([
            measure_constancy(Field::PayloadPrefix, 1, self.headers, service),
            self.crowd,
            100 - self.stream_data,
        ])
    }

    fn measure_random_syn_windows(&self) -> u64 {
        let (kind, usual) = self.select_same_kind(&self.reference.site);
        let is_comparable = !self.baseline.is_starting_up
            && kind == PacketKind::Syn
            && usual.len() >= PARAMETERS.min_reference_count
            && self.is_control();
        100 * u64::from(
            is_comparable && has_random_windows(self.headers) && !has_random_windows(&usual),
        )
    }

    /// Returns the share of `headers` with a defect that similar packets in the baseline do not have.
    fn get_defective_percent(&self, headers: &Headers) -> u64 {
        let defects = headers
            .iter()
            .filter_map(|header| Some((PacketKind::from_header(header), find_defect(header)?)));
        let unusual = count_values(defects)
            .into_iter()
            .filter(|(_, (kind, defect))| {
                let mut similar = if *kind == PacketKind::Other {
                    &self.reference.service
                } else {
                    &self.reference.site
                }
                .clone();
                similar.retain(|header| PacketKind::from_header(header) == *kind);
                similar.len() < PARAMETERS.score.min_similar_count
                    || get_percent(&similar, |header| find_defect(header) == Some(*defect))
                        < PARAMETERS.score.rare_percent
            });
        (unusual.map(|(count, _)| count).sum::<usize>() * 100 / headers.len().max(1)) as u64
    }

    /// Returns the share of `headers` with a filler or a random payload, at a UDP service whose
    /// payloads have a known format.
    fn get_invalid_payload_percent(&self, headers: &Headers) -> u64 {
        let is_valid =
            |header: &PacketHeader| protocols::is_stream_data(header) || header.is_opening_packet();
        // Without a baseline, the reference is another customer's service. If it is small, its
        // payloads may also be valid by chance.
        let is_uncertain = self.baseline.is_starting_up
            && (protocols::is_single_exchange(self.first)
                || self.reference.service.len() < PARAMETERS.score.min_start_up_format_count);
        if self.first.protocol != protocol::UDP
            || is_uncertain
            || self.vector.has_scattered_ports()
            || get_percent(&self.reference.service, is_valid) < PARAMETERS.score.min_valid_percent
        {
            return 0;
        }
        // Half of all random payloads look valid.
        if has_random_payloads(headers) {
            return 2 * get_percent(headers, |header| !is_valid(header));
        }
        get_percent(headers, |header| {
            protocols::has_filler(header) && !is_valid(header)
        })
    }
}
