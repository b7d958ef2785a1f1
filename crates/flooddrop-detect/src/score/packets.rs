//! The signals of connection state and protocol.

use flooddrop_core::{Connection, Field, Fragment, PacketHeader, protocol};
use itertools::Itertools;

use super::fields::{has_narrow_tunnel_lengths, measure_constancy};
use super::sample::{Senders, VectorSample, multiply_strengths};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{self, FIRST_UNPRIVILEGED_PORT, is_in_session};
use crate::randomness::has_random_lengths;
use crate::statistics::{count_headers, count_values, find_mode, get_percent};

impl VectorSample<'_> {
    /// UDP packets neither have nor open a session, at a service whose packets normally have one.
    pub(super) fn measure_no_session(&self) -> u64 {
        let ports = Dimension::Field(Field::DstPort).sort_values(self.headers);
        // The reference of a vector with many ports holds every service of its protocol, and replies.
        let mut service = if self.vector.has_scattered_ports() {
            self.select_at_victim(|header| {
                self.vector.shares_service(header) && !protocols::is_reply(header)
            })
        } else {
            self.reference.service.clone()
        };
        service.retain(|header| {
            (ports.first()..=ports.last()).contains(&Some(&header.dst_port.into()))
        });
        // A service on a few ports says nothing about a stream to the range around them.
        let is_other_service = self.stream_data > PARAMETERS.majority_percent
            && count_values(service.iter().map(|header| header.dst_port)).len()
                * PARAMETERS.score.port_range_ratio
                < ports.iter().dedup().count().min(service.len())
            && self.vector.has_scattered_ports()
            && self.measure_unique_sources() <= PARAMETERS.majority_percent
            && self.measure_port_scatter() == 0;
        let has_reference = service.len() >= PARAMETERS.min_reference_count && !is_other_service;
        // A service may have sessions for one type of message and none for another.
        let has_same_type =
            |header: &PacketHeader| header.payload_prefix == self.first.payload_prefix;
        if self.measure_dominance(has_same_type) == 100
            && count_headers(&service, has_same_type) >= PARAMETERS.score.min_message_type_count
        {
            service.retain(|header| has_same_type(header));
        }
        let has_sessions = has_reference
            && get_percent(&service, is_in_session) >= PARAMETERS.score.min_session_percent;
        self.measure_share(|header| {
            has_sessions
                && header.protocol == protocol::UDP
                && header.connection() == Connection::New
                && !header.is_opening_packet()
        })
    }

    pub(super) fn measure_stream_data(&self) -> u64 {
        let is_replayed = self
            .headers
            .iter()
            .all(|header| header.payload_prefix == self.first.payload_prefix);
        let contradiction = if self.has_copied_prefix() || self.has_clustered_sequence_numbers() {
            100
        } else if self.is_tcp() && self.first.length >= protocols::MIN_FULL_LENGTH {
            // A transfer has many packets from each source, and their data differ unless it is a speed test's zeros.
            self.measure_unique_sources()
                .max(self.measure_filler_segments())
                .max(self.large_crowd * u64::from(self.has_scattered_copies()))
                .max(self.large_crowd * u64::from(is_replayed && self.first.payload_prefix != 0))
        } else {
            0
        };
        // `is_stream_data` accepts half of all random payloads, so only a dominant share counts.
        multiply_strengths([
            self.measure_dominance(protocols::is_stream_data),
            100 - self.measure_dominance(protocols::has_reserved_source),
            100 - contradiction,
        ])
    }

    /// Returns whether nearly all of many senders have one payload prefix, where each stream would have
    /// its own. A small flood on random ports shares its vector with a few headers of the victim's services.
    fn has_copied_prefix(&self) -> bool {
        let sources = &self.senders.sources;
        let varying = (sources.iter()).filter(|header| protocols::has_varying_prefix(header));
        sources.len() >= PARAMETERS.min_host_count
            && find_mode(varying.map(|header| header.payload_prefix)).is_some_and(|(count, _)| {
                count * 100 >= sources.len() * PARAMETERS.score.copied_prefix_percent
            })
    }

    /// Returns whether segments of one length and flags go to random ports, including reserved ones,
    /// which no transfer is assigned.
    fn has_scattered_copies(&self) -> bool {
        let get_shape = |header: &PacketHeader| (header.length, header.tcp_flags);
        self.vector.has_scattered_ports()
            && !self.baseline.is_starting_up
            && (self.headers.iter().map(|header| header.dst_port))
                .filter(|port| *port < FIRST_UNPRIVILEGED_PORT)
                .unique()
                .count()
                >= PARAMETERS.score.min_reserved_port_count
            && get_percent(self.headers, |header| {
                get_shape(header) == get_shape(self.first)
            }) >= PARAMETERS.constant_percent as u64
    }

    /// Returns whether dozens of senders have almost the same RTP sequence number. Each real one starts
    /// at a random number, so these bytes are a length or a type of another protocol.
    fn has_clustered_sequence_numbers(&self) -> bool {
        // Some endpoints start at a low number, but only a mixer lists contributing sources.
        let sources = (self.senders.sources.iter().copied())
            .filter(|header| header.payload_prefix & 0x0f00_0000 != 0);
        let numbers = sources.filter_map(protocols::get_rtp_sequence_number);
        let numbers = numbers.sorted_unstable().collect_vec();
        numbers.len() >= PARAMETERS.min_sample_count
            && 2 * numbers.len() > self.senders.sources.len()
            && numbers[numbers.len() * PARAMETERS.score.clustered_sequence_percent / 100]
                < PARAMETERS.score.max_low_sequence_number
    }

    pub(super) fn measure_reflection(&self) -> u64 {
        let listed =
            self.measure_share(|header| protocols::is_reflected(header) && !is_in_session(header));
        // Many servers that answer from one port are reflectors even if the tables do not list it.
        let unlisted = if !self.reference.service.is_empty()
            || self.measure_dominance(protocols::is_from_syslog) == 100
        {
            0
        } else if !self.vector.is_reply() {
            multiply_strengths([
                PARAMETERS.score.unlisted_reflection_strength,
                self.measure_replies_to_one_port(),
            ])
        } else if self.is_tcp() {
            let is_new_server =
                self.first.src_port < FIRST_UNPRIVILEGED_PORT && !self.baseline.is_starting_up;
            multiply_strengths([
                PARAMETERS.score.unlisted_reflection_strength,
                100 - self.measure_conversation(),
                self.large_crowd,
            ]) * u64::from(is_new_server)
        } else if protocols::has_ordinary_replies(self.first.src_port) || self.has_tunneled_data() {
            multiply_strengths([PARAMETERS.score.ordinary_reply_strength, self.crowd])
        } else {
            multiply_strengths([PARAMETERS.score.unlisted_reflection_strength, self.crowd])
                * u64::from(!self.has_peer_senders())
        };
        let reflectors = if listed + unlisted == 0 || self.is_tcp() {
            100
        } else if protocols::is_from_amplifier(self.first) {
            // The servers of one network may be the victim's own.
            if self.senders.count_networks() > PARAMETERS.score.max_operator_network_count {
                100
            } else {
                PARAMETERS.score.one_operator_strength
            }
        } else {
            multiply_strengths([
                PARAMETERS
                    .score
                    .reflector_population
                    .scale_value(self.senders.population),
                100 - self.compare_with_clients().0,
            ])
        };
        multiply_strengths([listed.max(unlisted), reflectors])
    }

    pub(super) fn has_short_packets(&self) -> bool {
        get_percent(self.headers, |header| {
            header.length <= PARAMETERS.score.max_short_length
        }) >= PARAMETERS.score.min_present_percent
    }

    /// Returns whether `IPsec` gateways send both short and full packets, as a tunnel carries them.
    pub(super) fn has_tunneled_data(&self) -> bool {
        self.measure_dominance(protocols::is_gateway_data) == 100
            && !has_random_lengths(self.headers)
            && self.has_short_packets()
            && get_percent(self.headers, |header| {
                header.length >= protocols::MIN_FULL_LENGTH
            }) >= PARAMETERS.score.min_present_percent
    }

    /// Hundreds of hosts send large datagrams from one port to another. Clients with a fixed port send
    /// small ones, or a stream.
    fn measure_replies_to_one_port(&self) -> u64 {
        let is_amplified = |header: &PacketHeader| {
            header.protocol == protocol::UDP
                && header.src_port != header.dst_port
                && header.length >= PARAMETERS.score.min_amplified_length
                && header.connection() != Connection::Established
                && !protocols::is_single_exchange(header)
        };
        multiply_strengths([
            measure_constancy(Field::SrcPort, 1, &self.senders.sources, &[]),
            (PARAMETERS.score.deployment_population).scale_value(self.senders.population),
            100 - self.stream_data,
        ]) * u64::from(get_percent(self.headers, is_amplified) > PARAMETERS.majority_percent)
    }

    /// Returns whether the packets are replies of a known amplifier, or go to ports that no client uses.
    pub(super) fn has_unrequested_replies(&self) -> bool {
        self.measure_share(|header| {
            protocols::is_reflected(header)
                || (self.vector.is_reply() && header.dst_port < FIRST_UNPRIVILEGED_PORT)
        }) > PARAMETERS.majority_percent
    }

    /// ICMP carries no service, and a tunnel has few endpoints.
    pub(super) fn measure_portless(&self, out_of_range: u64) -> u64 {
        let strength = self.measure_portless_protocol();
        if strength == 0 {
            return 0;
        }
        // A relay or a ping beacon has always had many senders, and may get more of the same.
        let usual = Senders::new(
            &self.select_at_victim(|header| self.vector.shares_service(header)),
            self.baseline,
        );
        let usual_crowd = PARAMETERS
            .score
            .deployment_population
            .scale_value(usual.population)
            * u64::from(
                usual.population * PARAMETERS.score.population_ratio > self.senders.population
                    || usual.repeated_source_count * PARAMETERS.score.repeated_source_divisor
                        < usual.sources.len() as u64,
            );
        multiply_strengths([
            strength,
            100 - multiply_strengths([usual_crowd, self.crowd, 100 - out_of_range]),
        ])
    }

    /// Later fragments, unless they come from servers that the victim has queried, or queries now.
    pub(super) fn measure_orphan_fragments(&self) -> u64 {
        if self.first.fragment() != Fragment::Later {
            return 0;
        }
        let mut replies = self.select_at_victim(protocols::is_ordinary_reply);
        let destinations = self.vector.cover_destinations();
        let mut requested = self.shared.to_vec();
        requested.retain(|header| {
            header.fragment() == Fragment::First
                && is_in_session(header)
                && destinations.contains_destination(header)
        });
        // A few requested replies do not explain a flood of fragments.
        if requested.len() * PARAMETERS.score.max_later_fragment_count >= self.headers.len() {
            replies.extend(requested);
        }
        let servers = Senders::new(&replies, self.baseline);
        let known_count = count_headers(self.headers, |header| servers.has_source(header));
        100 - PARAMETERS
            .score
            .repeated_source_share
            .scale_share(known_count, self.header_count())
    }

    fn measure_portless_protocol(&self) -> u64 {
        match self.first.protocol {
            protocol::TCP | protocol::UDP
                if self.measure_dominance(protocols::has_hashed_source_port) == 0 =>
            {
                0
            }
            protocol::ICMP | protocol::ICMPV6 => 100,
            // A VPN has many clients, but each keeps its security parameter index.
            protocol::ESP => multiply_strengths([
                PARAMETERS.score.esp_strength,
                self.large_crowd,
                100 - self.senders.long_flows,
            ]),
            _ => {
                // The vector may be only the quietest endpoints of a service.
                let population =
                    Senders::new(&[self.headers, &self.siblings].concat(), self.baseline)
                        .population;
                let [hundreds, dozens] = [
                    PARAMETERS.score.large_population,
                    PARAMETERS.score.deployment_population,
                ]
                .map(|ramp| ramp.scale_value(population));
                // Dozens of new tunnels do not all carry packets of one medium length.
                let is_generated = has_narrow_tunnel_lengths(self.headers)
                    && self
                        .siblings
                        .iter()
                        .all(|header| has_narrow_tunnel_lengths(&[self.first, header]))
                    && !self.baseline.is_starting_up;
                let generated = multiply_strengths([
                    PARAMETERS
                        .score
                        .deployment_population
                        .scale_value(PARAMETERS.score.narrow_tunnel_ratio * population),
                    self.measure_unknown_senders(),
                ]) * u64::from(is_generated);
                multiply_strengths([
                    hundreds.midpoint(dozens).max(generated),
                    PARAMETERS
                        .score
                        .header_count
                        .scale_value(PARAMETERS.score.tunnel_sample_ratio * self.header_count()),
                ])
            }
        }
    }
}
