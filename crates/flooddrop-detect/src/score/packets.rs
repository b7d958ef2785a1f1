//! The signals of connection state and protocol.

use flooddrop_core::{Connection, Field, Fragment, PacketHeader, protocol};

use itertools::Itertools;

use super::fields::{has_narrow_tunnel_lengths, measure_constancy};
use super::sample::{Senders, VectorSample, multiply_strengths};
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::protocols::{
    self, DNS_PORT, FIRST_UNPRIVILEGED_PORT, HTTPS_PORT, PacketKind, find_defect, is_in_session,
};
use crate::randomness::{has_random_lengths, has_random_payloads, has_random_windows};
use crate::statistics::{Headers, count_headers, count_values, find_mode, get_percent};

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
    fn measure_filler_segments(&self) -> u64 {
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

    fn has_short_packets(&self) -> bool {
        get_percent(self.headers, |header| {
            header.length <= PARAMETERS.score.max_short_length
        }) >= PARAMETERS.score.min_present_percent
    }

    /// Returns whether `IPsec` gateways send both short and full packets, as a tunnel carries them.
    fn has_tunneled_data(&self) -> bool {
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
    fn has_peer_senders(&self) -> bool {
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
