//! A vector's headers, with the statistics that several signals share.

use std::collections::HashSet;

use flooddrop_core::{Family, Field, PacketHeader, protocol};
use itertools::Itertools;

use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, get_host_prefix};
use crate::protocols::{self, FIRST_UNPRIVILEGED_PORT, PacketKind};
use crate::statistics::{Headers, count_headers, count_values, find_mode, get_percent};
use crate::vectors::{Baseline, Reference, Vector};
use crate::volume::scale_count;

/// Multiplies strengths in percent.
pub(super) fn multiply_strengths<const N: usize>(strengths: [u64; N]) -> u64 {
    strengths
        .into_iter()
        .fold(100, |product, strength| product * strength / 100)
}

/// Returns the number of pairs among `count` headers.
pub(super) const fn count_pairs(count: usize) -> u64 {
    (count * count.saturating_sub(1) / 2) as u64
}

/// How often the sources and the flows of a sample repeat.
#[derive(Default)]
pub(super) struct Senders<'a> {
    /// One header of each source.
    pub(super) sources: Vec<&'a PacketHeader>,
    /// The number of equally active senders that would repeat as often.
    pub(super) population: u64,
    /// The pairs of headers with the same source.
    pub(super) source_pair_count: u64,
    /// Those among them with the same flow.
    pub(super) flow_pair_count: u64,
    /// The sources with several headers, and those among them with several of one flow.
    pub(super) repeated_source_count: u64,
    pub(super) persistent_source_count: u64,
    /// The headers whose source repeats, and is not in the baseline.
    pub(super) repeated_new_count: u64,
    /// The strength with which flows repeat more often than random ports would.
    pub(super) long_flows: u64,
}

impl<'a> Senders<'a> {
    pub(super) fn new(headers: &Headers<'a>, baseline: &Baseline) -> Self {
        let get_flow = |header: &&PacketHeader| {
            let security_index =
                (header.protocol == protocol::ESP).then_some(header.payload_prefix);
            (
                header.src_addr,
                header.src_port,
                header.dst_port,
                security_index,
            )
        };
        let sorted = headers
            .iter()
            .copied()
            .sorted_unstable_by_key(get_flow)
            .collect_vec();
        let mut senders = Self::default();
        for (index, source) in sorted
            .chunk_by(|left, right| left.src_addr == right.src_addr)
            .enumerate()
        {
            // The first header of each source would be the one with the lowest port.
            senders.sources.push(source[index % source.len()]);
            if source.len() > 1 {
                let flows = source.chunk_by(|left, right| get_flow(left) == get_flow(right));
                let pair_count: u64 = flows.map(|flow| count_pairs(flow.len())).sum();
                senders.source_pair_count += count_pairs(source.len());
                senders.flow_pair_count += pair_count;
                senders.repeated_source_count += 1;
                senders.persistent_source_count += u64::from(pair_count > 0);
                senders.repeated_new_count +=
                    source.len() as u64 * u64::from(!baseline.has_source(source[0]));
            }
        }
        senders.population = (headers.len().pow(2) as u64 / 2 / (senders.source_pair_count + 1))
            .max(senders.sources.len() as u64);
        senders.long_flows = PARAMETERS.score.flow_repetition_share.scale_share(
            senders.flow_pair_count,
            senders.source_pair_count / PARAMETERS.score.pairs_per_random_collision + 1,
        );
        senders
    }

    pub(super) fn has_source(&self, header: &PacketHeader) -> bool {
        self.sources
            .binary_search_by_key(&header.src_addr, |source| source.src_addr)
            .is_ok()
    }

    /// Counts the /8 networks of the sources, or the /20 networks in IPv6.
    pub(super) fn count_networks(&self) -> usize {
        let get_network = |header: &&PacketHeader| {
            header.src_addr
                >> if header.family() == Family::V4 {
                    120
                } else {
                    108
                }
        };
        self.sources.iter().map(get_network).dedup().count()
    }

    pub(super) fn is_scattered(&self) -> bool {
        self.count_networks() >= PARAMETERS.score.scattered_network_count
    }

    /// Returns whether the sources may be a carrier's NAT addresses, each with many open connections.
    pub(super) fn is_address_pool(&self) -> bool {
        self.sources.len() >= PARAMETERS.score.scattered_network_count
            && self.count_networks() <= PARAMETERS.score.max_operator_network_count
    }

    /// Returns the TTL band that nearly all sources share.
    pub(super) fn find_common_ttl_band(&self) -> Option<u8> {
        let (count, band) = find_mode(
            self.sources
                .iter()
                .map(|header| protocols::get_ttl_band(header)),
        )?;
        (count as u64 * 100 >= self.sources.len() as u64 * PARAMETERS.nearly_all_percent)
            .then_some(band)
    }
}

/// The input of every signal. The integer fields are strengths in percent.
pub(super) struct VectorSample<'a> {
    pub(super) vector: &'a Vector<'a>,
    pub(super) headers: &'a Headers<'a>,
    /// The oldest header. All have its address family, and its protocol if that has ports or types.
    pub(super) first: &'a PacketHeader,
    pub(super) shared: &'a Headers<'a>,
    /// The other shared headers of the same service and destinations.
    pub(super) siblings: Vec<&'a PacketHeader>,
    pub(super) senders: Senders<'a>,
    pub(super) baseline: &'a Baseline<'a>,
    pub(super) reference: Reference<'a>,
    /// Dozens of senders.
    pub(super) crowd: u64,
    /// Hundreds of senders.
    pub(super) large_crowd: u64,
    /// The number of headers whose source is in the baseline.
    pub(super) known_count: u64,
    /// The host is serving the senders.
    pub(super) established: u64,
    /// The packets look like the data of a transfer or a media stream.
    pub(super) stream_data: u64,
    /// There is no baseline, so the vector may be a service that has always run.
    pub(super) may_be_steady: bool,
}

impl<'a> VectorSample<'a> {
    pub(super) fn new(
        vector: &'a Vector<'a>,
        shared: &'a Headers<'a>,
        baseline: &'a Baseline<'a>,
    ) -> Self {
        let headers = &vector.headers[..];
        let senders = Senders::new(headers, baseline);
        let members: HashSet<_> = headers
            .iter()
            .map(|header| std::ptr::from_ref(*header))
            .collect();
        let destinations = vector.cover_destinations();
        let siblings = shared.iter().copied().filter(|header| {
            vector.shares_service(header)
                && destinations.contains_destination(header)
                && !members.contains(&std::ptr::from_ref(*header))
        });
        let mut sample = Self {
            vector,
            headers,
            shared,
            siblings: siblings.collect(),
            first: headers[0],
            baseline,
            reference: baseline.select_reference(vector),
            crowd: PARAMETERS
                .score
                .crowd_source_count
                .scale_value(senders.population),
            large_crowd: PARAMETERS
                .score
                .large_population
                .scale_value(senders.population),
            known_count: count_headers(headers, |header| baseline.has_source(header)),
            established: PARAMETERS
                .score
                .packet_share
                .scale_value(get_percent(headers, protocols::is_in_session)),
            stream_data: 0,
            may_be_steady: baseline.is_starting_up,
            senders,
        };
        sample.stream_data = sample.measure_stream_data();
        sample
    }

    pub(super) const fn header_count(&self) -> u64 {
        self.headers.len() as u64
    }

    pub(super) const fn is_tcp(&self) -> bool {
        self.first.protocol == protocol::TCP
    }

    /// Returns the strength with which there are enough headers to show what is absent.
    pub(super) fn measure_size(&self) -> u64 {
        PARAMETERS
            .score
            .header_count
            .scale_value(self.header_count())
    }

    /// Returns the strength with which `predicate` holds for nearly all headers.
    pub(super) fn measure_dominance(&self, predicate: impl Fn(&PacketHeader) -> bool) -> u64 {
        PARAMETERS
            .score
            .dominant_share
            .scale_value(get_percent(self.headers, predicate))
    }

    /// Returns the strength of a percentage of packets, as far as two disjoint samples both show it.
    pub(super) fn measure_halves(&self, get_percent: impl Fn(&Headers) -> u64) -> u64 {
        let (older, newer) = self.headers.split_at(self.headers.len() / 2);
        PARAMETERS
            .score
            .packet_share
            .scale_value(get_percent(older).min(get_percent(newer)))
    }

    pub(super) fn measure_share(&self, predicate: impl Fn(&PacketHeader) -> bool) -> u64 {
        self.measure_halves(|half| get_percent(half, &predicate))
    }

    /// Returns the strengths with which the senders are, and are not, the service's usual ones. Both
    /// are 0 if the service has too many clients for samples to show that.
    pub(super) fn compare_with_clients(&self) -> (u64, u64) {
        let (service, header_count) = (&self.reference.service, self.header_count());
        let clients = Senders::new(service, self.baseline);
        let returning_count =
            (service.len() - clients.sources.len()) as u64 + clients.repeated_source_count;
        let expected_count = scale_count(
            header_count,
            returning_count.saturating_sub(PARAMETERS.score.chance_return_count),
            service.len() as u64,
        );
        let count = count_headers(self.headers, |header| clients.has_source(header));
        let known = PARAMETERS.score.known_client_share.scale_share(
            count.saturating_sub(1),
            expected_count.max(header_count / PARAMETERS.score.min_known_client_divisor),
        );
        (
            known,
            multiply_strengths([
                100 - known,
                PARAMETERS
                    .score
                    .diverse_source_count
                    .scale_value(expected_count),
            ]),
        )
    }

    /// Returns the strength with which no sender is a known client of the site.
    pub(super) fn measure_unknown_senders(&self) -> u64 {
        100 - PARAMETERS
            .score
            .repeated_source_share
            .scale_share(self.known_count, self.header_count())
    }

    /// Returns the baseline samples to the vector's destinations for which `predicate` holds.
    pub(super) fn select_at_victim(
        &self,
        predicate: impl Fn(&PacketHeader) -> bool,
    ) -> Vec<&'a PacketHeader> {
        self.select_at_destinations(&self.vector.cover_destinations(), predicate)
    }

    pub(super) fn select_at_destinations(
        &self,
        destinations: &PrefixSet,
        predicate: impl Fn(&PacketHeader) -> bool,
    ) -> Vec<&'a PacketHeader> {
        let headers = self.baseline.headers.iter().copied();
        headers
            .filter(|header| {
                !self.baseline.is_starting_up
                    && predicate(header)
                    && destinations.contains_destination(header)
            })
            .collect()
    }

    /// Returns whether nearly all headers go to one address, or are spread evenly over one prefix.
    pub(super) fn has_uniform_destinations(&self) -> bool {
        self.vector.cover_destinations().iter().any(|prefix| {
            let is_inside =
                |header: &PacketHeader| prefix.contains(header.family(), header.dst_addr);
            let bit_count = (prefix.family().bit_count() - prefix.length())
                .min(PARAMETERS.score.uniform_subnet_bit_count);
            let subnets = (self.headers.iter().filter(|header| is_inside(header)))
                .map(|header| get_host_prefix(header).truncate(prefix.length() + bit_count));
            let counts = count_values(subnets).into_iter().map(|(count, _)| count);
            let (total, squares) = counts.fold((0, 0), |sums, count| {
                (sums.0 + count, sums.1 + count * count)
            });
            // Pearson's statistic is `(squares << bit_count) / total - total`.
            self.measure_dominance(is_inside) > PARAMETERS.majority_percent
                && squares << bit_count
                    <= total * (total + PARAMETERS.score.max_uniform_chi_squared)
        })
    }

    /// Returns whether each sender's own stack chose the source ports.
    pub(super) fn has_client_ports(&self) -> bool {
        self.first.has_field(Field::SrcPort)
            && !self.vector.is_reply()
            && !protocols::has_hashed_source_port(self.first)
            && !self.has_server_ports()
    }

    /// Returns whether dozens of hosts answer scattered ports from one short range, as game servers do.
    fn has_server_ports(&self) -> bool {
        self.first.protocol == protocol::UDP
            && self.vector.has_scattered_ports()
            && self.crowd == 100
            && (self.senders.long_flows > 0
                || self.headers.len() < PARAMETERS.score.min_session_header_count)
            && self.has_port_range(Field::SrcPort, PARAMETERS.score.max_server_port_span)
    }

    /// Returns whether the ports in `field`, without outliers, are unreserved and at most `max_span` apart.
    pub(super) fn has_port_range(&self, field: Field, max_span: u128) -> bool {
        let dimension = Dimension::Field(field);
        let ports = dimension.sort_values(self.headers);
        let outlier_count = ports.len() / PARAMETERS.port_outlier_divisor;
        matches!(ports[outlier_count..ports.len() - outlier_count], [low, .., high] if low >= FIRST_UNPRIVILEGED_PORT.into() && high - low <= max_span)
            && !dimension.is_drifting(self.headers)
    }

    /// Returns whether the headers are TCP handshakes or resets, which no real flow repeats.
    pub(super) fn is_control(&self) -> bool {
        self.measure_dominance(|header| PacketKind::from_header(header) < PacketKind::Ack) == 100
    }

    /// Returns the vector's most frequent kind of packet, and the headers of that kind in `reference`.
    pub(super) fn select_same_kind(
        &self,
        reference: &Headers<'a>,
    ) -> (PacketKind, Vec<&'a PacketHeader>) {
        let kinds = self
            .headers
            .iter()
            .map(|header| PacketKind::from_header(header));
        let kind = find_mode(kinds).map_or(PacketKind::Other, |(_, kind)| kind);
        (
            kind,
            reference
                .iter()
                .copied()
                .filter(|header| PacketKind::from_header(header) == kind)
                .collect(),
        )
    }
}
