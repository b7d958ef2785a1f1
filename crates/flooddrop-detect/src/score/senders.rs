//! The signals of who sends a vector's packets, and how.

use flooddrop_core::{Field, PacketHeader, protocol};

use super::fields::measure_constancy;
use super::sample::{Senders, VectorSample, multiply_strengths};
use crate::parameters::PARAMETERS;
use crate::protocols::{
    self, DNS_PORT, FIRST_EPHEMERAL_PORT, FIRST_UNPRIVILEGED_PORT, HIGHEST_TTL_BAND, HTTPS_PORT,
    get_ttl_band,
};
use crate::randomness::has_random_lengths;
use crate::statistics::{Headers, count_headers, get_percent};

impl VectorSample<'_> {
    /// Returns the percentage of sources with `predicate`, less twice that of the `usual` headers.
    fn get_surplus_percent(
        &self,
        usual: &Headers,
        predicate: impl Fn(&PacketHeader) -> bool,
    ) -> u64 {
        let usual_count = count_headers(usual, &predicate);
        // One standard deviation more, or some of many small samples would show a surplus by chance.
        let usual_percent =
            ((usual_count + usual_count.isqrt()) * 100).checked_div(usual.len() as u64);
        get_percent(&self.senders.sources, &predicate)
            .saturating_sub(PARAMETERS.score.surplus_ratio * usual_percent.unwrap_or(100))
    }

    /// Returns whether the packets are RTP, at the ports of media or where the victim has received it before.
    fn is_rtp_service(&self) -> bool {
        let is_rtp = |header: &PacketHeader| protocols::get_rtp_sequence_number(header).is_some();
        let is_service = |header: &PacketHeader| self.vector.shares_service(header);
        // A quarter of all random payloads have the form of RTP.
        self.measure_dominance(is_rtp) == 100
            && (self.baseline.is_starting_up
                || self.measure_dominance(|header| header.dst_port >= FIRST_UNPRIVILEGED_PORT) == 100
                // Media servers use port 443 to pass firewalls.
                || (self.first.dst_port == HTTPS_PORT && !has_random_lengths(self.headers))
                || get_percent(&self.select_at_victim(is_service), is_rtp) > PARAMETERS.score.min_rtp_percent)
    }

    /// A few new sources use a new port for every packet, and complete no handshake.
    pub(super) fn measure_flow_churn(&self) -> u64 {
        // A gateway has a port for each of thousands of calls, and a NAT address one for each session.
        let nat_sessions = self.stream_data
            * u64::from(
                !self.is_tcp() && (self.is_rtp_service() || self.senders.is_address_pool()),
            );
        let new_ports = if self.is_control() {
            100
        } else {
            let strength = (100 - self.senders.long_flows) * u64::from(self.has_client_ports());
            multiply_strengths([
                strength.max(self.measure_unusual_queries()),
                self.measure_size(),
            ])
        };
        multiply_strengths([
            PARAMETERS
                .score
                .dominant_share
                .scale_share(self.senders.repeated_new_count, self.header_count()),
            100 - self.large_crowd,
            100 - self
                .measure_conversation()
                .max(multiply_strengths([
                    self.established,
                    100 - self.measure_repeated_message(),
                ]))
                .max(nat_sessions),
            new_ports,
        ])
    }

    /// Many new sources return, but never in the same flow, and without a handshake in between.
    pub(super) fn measure_random_ports(&self) -> u64 {
        let measure_persistence = |senders: &Senders| {
            PARAMETERS.score.persistent_source_share.scale_share(
                senders.persistent_source_count,
                senders.repeated_source_count,
            )
        };
        let has_flows = (self.has_client_ports() && !protocols::is_single_exchange(self.first))
            || self.first.protocol == protocol::ESP;
        // Each address of a NAT pool has many open connections.
        let open_connections = if self.senders.is_scattered() {
            self.measure_handshakes()
        } else {
            self.stream_data.max(self.measure_conversation())
        };
        let strength = multiply_strengths([
            PARAMETERS
                .score
                .diverse_source_count
                .scale_value(self.senders.repeated_source_count),
            100 - measure_persistence(&self.senders)
                .max(self.senders.long_flows * (100 - self.large_crowd) / 100),
            100 - open_connections.max(self.established),
            self.measure_unknown_senders(),
        ]);
        if strength == 0 || !has_flows || self.is_control() {
            return 0;
        }
        // It says little where the site's clients do not keep their ports either.
        let usual = measure_persistence(&Senders::new(self.reference.get_clients(), self.baseline));
        multiply_strengths([
            strength,
            usual.max(if self.first.protocol == protocol::UDP {
                0
            } else {
                (PARAMETERS.score.min_tcp_persistence_strength * (100 - self.stream_data))
                    .div_ceil(100)
            }),
        ])
    }

    pub(super) fn measure_long_flows(&self) -> u64 {
        // Resolvers change ports (RFC 5452), so a kept port does not excuse far longer queries.
        multiply_strengths([
            self.senders.long_flows,
            100 - self.measure_unusual_queries(),
        ]) * u64::from(!self.is_control() && !self.first.has_field(Field::IcmpType))
    }

    /// A million real clients do not repeat either, but they have several stacks.
    pub(super) fn measure_unrepeated_sources(&self) -> u64 {
        // The clients of an update all have one stack, and then also its range of ports.
        let is_windows = get_percent(self.headers, protocols::has_windows_stack)
            >= PARAMETERS.nearly_all_percent;
        let strength = self.measure_unique_sources();
        if self.has_one_stack(self.reference.get_clients()) && !is_windows {
            strength
        } else {
            strength - strength.div_ceil(PARAMETERS.score.varied_stack_divisor)
        }
    }

    pub(super) fn measure_unique_sources(&self) -> u64 {
        let repeated_count = self.senders.repeated_new_count + self.known_count;
        multiply_strengths([
            100 - PARAMETERS
                .score
                .repeated_source_share
                .scale_share(repeated_count, self.header_count()),
            PARAMETERS
                .score
                .spoofed_population
                .scale_value(self.senders.population),
            100 - self.measure_conversation(),
        ])
    }

    pub(super) fn measure_unroutable_sources(&self) -> u64 {
        let clients = self.reference.get_clients();
        let percent = self.get_surplus_percent(clients, protocols::has_unroutable_source);
        let reserved_percent = self.get_surplus_percent(clients, protocols::has_reserved_source);
        // A private network may have many clients, but not so many that none returns.
        let impossible = (PARAMETERS
            .score
            .dominant_share
            .scale_value(reserved_percent))
        .max(multiply_strengths([
            PARAMETERS.score.dominant_share.scale_value(percent),
            self.measure_unique_sources(),
        ]));
        multiply_strengths([
            // An eighth of all addresses are unroutable, and such sources also count as unrepeated.
            (PARAMETERS.score.unroutable_share.scale_value(percent)
                + PARAMETERS.score.packet_share.scale_value(percent)
                + 2 * impossible)
                / 4,
            PARAMETERS
                .score
                .header_count
                .scale_value(self.senders.sources.len().min(self.reference.site.len()) as u64),
        ])
    }

    pub(super) fn measure_impossible_ttl(&self) -> u64 {
        let (sources, clients) = (&self.senders.sources[..], self.reference.get_clients());
        let is_impossible = |header: &PacketHeader| get_ttl_band(header).is_multiple_of(2);
        let impossible_percent = get_percent(sources, is_impossible)
            .saturating_sub(PARAMETERS.score.surplus_ratio * get_percent(clients, is_impossible));
        let impossible = PARAMETERS
            .score
            .impossible_ttl_share
            .scale_value(impossible_percent);
        let highest_percent =
            self.get_surplus_percent(clients, |header| get_ttl_band(header) == HIGHEST_TTL_BAND);
        // Paths from many networks differ in length.
        let is_constant = self.senders.is_scattered()
            && measure_constancy(Field::Ttl, 1, sources, clients) > PARAMETERS.majority_percent;
        let improbable = if is_constant {
            PARAMETERS.score.constant_ttl_strength
        } else {
            // Routers start from 255 too.
            multiply_strengths([
                PARAMETERS.score.highest_ttl_strength,
                PARAMETERS.score.packet_share.scale_value(highest_percent),
                100 - self.measure_long_flows(),
            ])
        };
        multiply_strengths([impossible, self.measure_diversity()])
            .max(multiply_strengths([improbable, self.crowd]))
    }

    /// Half strength for one initial TTL, and half for source ports outside the ephemeral range,
    /// where the site's clients have neither.
    pub(super) fn measure_unusual_stacks(&self) -> u64 {
        let clients = self.reference.get_clients();
        multiply_strengths([
            u64::midpoint(
                100 * u64::from(self.has_one_stack(clients)),
                self.measure_low_ports(clients),
            ),
            self.measure_diversity(),
            100 - self.measure_conversation(),
        ])
    }

    /// Returns whether the senders have one initial TTL, and those of `usual` do not.
    fn has_one_stack(&self, usual: &Headers) -> bool {
        let band = self.senders.find_common_ttl_band();
        band.is_some_and(|band| {
            get_percent(usual, |header| get_ttl_band(header) != band)
                >= PARAMETERS.score.min_other_stack_percent
        })
    }

    fn measure_low_ports(&self, usual: &Headers) -> u64 {
        // Resolvers use the whole port range.
        let has_ephemeral_ports = self.has_client_ports()
            && self.first.dst_port != DNS_PORT
            && measure_constancy(Field::SrcPort, 1, &self.senders.sources, &[]) == 0;
        let percent = self.get_surplus_percent(usual, |header| {
            header.src_port < FIRST_EPHEMERAL_PORT && header.src_port != header.dst_port
        });
        PARAMETERS.score.low_port_share.scale_value(percent) * u64::from(has_ephemeral_ports)
    }

    /// The service's other new packets have other senders: they differ in both TTL and ports, or
    /// have none of the vector's sources although those return often.
    pub(super) fn measure_separate_senders(&self) -> u64 {
        let siblings = &self.siblings[..];
        let expected_count =
            2 * self.senders.repeated_source_count * siblings.len() as u64 / self.header_count();
        let count = count_headers(siblings, |header| self.senders.has_source(header));
        let by_source = multiply_strengths([
            PARAMETERS
                .score
                .missing_header_count
                .scale_value(expected_count),
            100 - PARAMETERS
                .score
                .known_client_share
                .scale_share(PARAMETERS.score.shared_source_ratio * count, expected_count),
            // The busiest few clients of a crowd are a vector of their own, but TCP clients keep their ports.
            self.large_crowd
                .max((100 - self.senders.long_flows) * u64::from(self.is_tcp())),
        ]);
        let by_stack = self.measure_low_ports(siblings)
            * u64::from(
                siblings.len() >= PARAMETERS.min_reference_count && self.has_one_stack(siblings),
            );
        multiply_strengths([
            by_source.max(by_stack),
            100 - self
                .measure_conversation()
                .max(self.stream_data)
                .max(self.established)
                // Like a SYN, a QUIC Initial comes from a client that has sent nothing else yet.
                .max(self.measure_dominance(protocols::is_padded_opening_packet)),
        ]) * u64::from(!self.is_control() && !self.baseline.is_starting_up)
    }

    /// The packets are valid requests whose first bytes name the client's software, from addresses, TTLs
    /// and ports that real hosts have. Each release of that software may bring a new constant there.
    pub(super) fn measure_client_requests(&self) -> u64 {
        let requests = self.measure_dominance(protocols::has_request_header);
        if requests == 0 {
            return 0;
        }
        let clients = self.reference.get_clients();
        let unroutable_percent =
            self.get_surplus_percent(clients, protocols::has_unroutable_source);
        let spoofed = (PARAMETERS
            .score
            .unroutable_share
            .scale_value(unroutable_percent))
        .max(self.measure_impossible_ttl())
        .max(self.measure_low_ports(clients));
        multiply_strengths([requests, 100 - spoofed])
    }

    fn measure_diversity(&self) -> u64 {
        PARAMETERS
            .score
            .diverse_source_count
            .scale_value(self.senders.sources.len() as u64)
    }
}
