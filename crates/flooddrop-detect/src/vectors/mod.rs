//! Divides a sample of excess traffic into vectors: groups of packets that one cause explains.

mod baseline;
mod destination_groups;
mod mixtures;
mod port_ranges;
mod services;

use flooddrop_core::{Field, Match, PacketHeader, protocol};
use itertools::Itertools;

pub use self::baseline::Baseline;
use self::baseline::MAX_REFERENCE_COUNT;
pub(crate) use self::baseline::Reference;
use self::destination_groups::{group_destinations, is_unrelated_destination};
use self::mixtures::split_mixture;
use self::port_ranges::add_port_range;
pub(crate) use self::services::{
    build_class_match, get_class, group_services, remove_popular_ports, split_services,
};
use self::services::{find_popular_value, get_protocol_class};
use crate::client_syns::is_syn;
use crate::contrast::label_new_headers;
use crate::dimension::{Dimension, SHAPE_DIMENSIONS};
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, cover_addresses};
use crate::protocols::{
    FIRST_UNPRIVILEGED_PORT, HIGHEST_TTL_BAND, PacketKind, find_defect, get_ttl_band, is_dns_query,
    is_reflected, is_unrequested_reply,
};
use crate::randomness::has_random_lengths;
use crate::statistics::{Headers, ShapeFilter, count_values, find_mode, get_percent, thin_evenly};

/// Packets of one service that are judged together.
#[derive(Clone, Debug)]
pub struct Vector<'a> {
    /// The protocol, and the port, port range or ICMP type if the packets share one.
    pub(crate) service: Match,
    /// Oldest first, of one address family, and never empty.
    pub(crate) headers: Vec<&'a PacketHeader>,
}

impl Vector<'_> {
    #[inline]
    pub(crate) fn shares_service(&self, header: &PacketHeader) -> bool {
        get_protocol_class(header) == get_protocol_class(self.headers[0])
            && self.service.matches(header)
    }

    /// Returns those of `headers` for which [`Self::shares_service`] holds.
    pub(crate) fn select_service<'b>(&self, headers: &Headers<'b>) -> Vec<&'b PacketHeader> {
        let (class, service) = (
            get_protocol_class(self.headers[0]),
            ShapeFilter::new(&self.service),
        );
        (headers.iter().copied())
            .filter(|header| service.matches(header) && get_protocol_class(header) == class)
            .collect()
    }

    pub(crate) fn is_reply(&self) -> bool {
        self.service.get_range(Field::SrcPort).is_some()
    }

    pub(crate) fn has_scattered_ports(&self) -> bool {
        self.headers[0].has_field(Field::DstPort)
            && !self.is_reply()
            && self.service.get_range(Field::DstPort).is_none()
    }

    /// Returns the destinations, without those that only a few unrelated headers have.
    pub(crate) fn cover_destinations(&self) -> PrefixSet {
        let addresses = self.headers.iter().map(|header| header.dst_addr).collect();
        let mut cover = cover_addresses(self.headers[0].family(), addresses);
        let highest_count = cover.iter().map(|(_, count)| *count).max().unwrap_or(0);
        cover.retain(|(_, count)| count * PARAMETERS.vectors.destination_divisor >= highest_count);
        cover
            .into_iter()
            .map(|(prefix, _)| prefix)
            .collect_vec()
            .into()
    }

    /// Divides the vector by `labels` if at least `min_percent` are true. Small parts are omitted.
    fn split_by_labels(self, labels: &[bool], min_percent: usize) -> Vec<Self> {
        if labels.iter().filter(|label| **label).count() * 100 < labels.len() * min_percent {
            return vec![self];
        }
        let build_part = |selected: bool| {
            let members = self
                .headers
                .iter()
                .zip(labels)
                .filter(|(_, label)| **label == selected);
            Self {
                service: self.service.clone(),
                headers: members.map(|(header, _)| *header).collect(),
            }
        };
        [true, false]
            .map(build_part)
            .into_iter()
            .filter(Self::is_large_enough)
            .collect()
    }

    fn split_by(self, min_percent: usize, predicate: impl Fn(&PacketHeader) -> bool) -> Vec<Self> {
        let labels = self
            .headers
            .iter()
            .map(|header| predicate(header))
            .collect_vec();
        self.split_by_labels(&labels, min_percent)
    }

    fn is_large_enough(&self) -> bool {
        self.headers.len() >= PARAMETERS.min_sample_count
    }

    /// Returns whether no popular port or protocol has selected the packets.
    fn is_remainder(&self) -> bool {
        self.has_scattered_ports() || self.service == Match::default()
    }

    /// Separates the floods that differ from one victim to the next.
    fn split_victims(self) -> Vec<Self> {
        let parts = split_mixture(&self.headers);
        if matches!(&parts[..], [part] if part.len() == self.headers.len()) {
            return vec![self];
        }
        let build_vectors = |headers: Vec<_>| {
            if self.is_remainder() {
                return split_services(&headers);
            }
            let service = self.service.clone();
            vec![Self { service, headers }]
        };
        parts.into_iter().flat_map(build_vectors).collect()
    }

    /// Divides the packets that no popular port or protocol selected. Together, the small services
    /// of different addresses would have scattered ports, and the sum of their rates.
    fn split_unrelated_services(self) -> Vec<Self> {
        if !self.is_large_enough() || !self.is_remainder() {
            return vec![self];
        }
        match &group_destinations(&self.headers)[..] {
            [_] => vec![self],
            groups => (groups.iter().flat_map(|group| split_services(group))).collect(),
        }
    }

    /// Gives each destination prefix with a fifth of the packets a vector of its own, if they suffice
    /// for one. Unrelated packets are separated however few they are, or they would share a flood's rate.
    fn split_destinations(self, baseline: &Baseline) -> Vec<Self> {
        let destinations = self.cover_destinations();
        let few = destinations.iter().take(
            if destinations.len() <= PARAMETERS.vectors.max_split_destination_count {
                PARAMETERS.vectors.max_split_destination_count
            } else {
                0
            },
        );
        few.fold(vec![self], |parts, prefix| {
            let is_inside =
                |header: &PacketHeader| prefix.contains(header.family(), header.dst_addr);
            parts
                .into_iter()
                .flat_map(|part| {
                    if destinations.len() > 1 && is_unrelated_destination(&part, *prefix, baseline)
                    {
                        return part.split_by(0, is_inside);
                    }
                    let min_percent =
                        (100 * PARAMETERS.min_sample_count).div_ceil(part.headers.len());
                    part.split_by(
                        min_percent.max(PARAMETERS.vectors.min_part_percent),
                        is_inside,
                    )
                })
                .collect()
        })
    }

    /// Divides a result of [`group_services`] by its senders and shapes.
    pub(crate) fn split_causes(self, baseline: &Baseline) -> Vec<Self> {
        (add_port_range(self, baseline)
            .split_heavy_sources(baseline)
            .into_iter())
        .flat_map(|vector| vector.split_new_shapes(&baseline.recent_headers))
        .flat_map(|vector| {
            if baseline.is_starting_up {
                let reference = baseline.select_reference(&vector);
                vector.split_new_shapes(&reference.service)
            } else {
                vector.split_new_shapes(&baseline.headers)
            }
        })
        .flat_map(|vector| vector.split_packet_kinds(baseline.is_starting_up))
        .collect()
    }

    /// Separates the sources that repeat and are not in the baseline.
    fn split_heavy_sources(self, baseline: &Baseline) -> Vec<Self> {
        let sources = count_values(self.headers.iter().map(|header| header.src_addr));
        let get_count = |header: &&PacketHeader| {
            let index = sources.partition_point(|(_, source)| *source < header.src_addr);
            if baseline.has_source(header) {
                0
            } else {
                sources[index].0
            }
        };
        let counts = self.headers.iter().map(get_count).collect_vec();
        // The smaller their share, the more often they must repeat to differ from a crowd's busiest clients.
        let splits =
            PARAMETERS
                .vectors
                .heavy_source_splits
                .into_iter()
                .find(|(min_count, min_percent)| {
                    counts.iter().filter(|count| *count >= min_count).count() * 100
                        >= counts.len() * min_percent
                });
        let mut min_count = splits.map_or(usize::MAX, |(min_count, _)| min_count);
        // Without a baseline, one steady resolver among far busier sources would hide their onset.
        if baseline.is_starting_up && is_dns_query(self.headers[0]) {
            let median_count = counts.iter().sorted_unstable().nth(counts.len() / 2);
            min_count = min_count.max(
                median_count.map_or(0, |count| count / PARAMETERS.vectors.steady_source_divisor),
            );
        }
        self.split_by_labels(
            &counts.iter().map(|count| *count >= min_count).collect_vec(),
            1,
        )
    }

    /// Separates the packets that are unlike those of `reference` with the same connection state.
    fn split_new_shapes(self, reference: &Headers) -> Vec<Self> {
        let (class, service) = (get_class(self.headers[0]), ShapeFilter::new(&self.service));
        let reference = reference
            .iter()
            .copied()
            .filter(|header| service.matches(header) && get_class(header) == class);
        let mut reference = thin_evenly(&reference.collect_vec(), 4 * MAX_REFERENCE_COUNT);
        // Ports alone tell a service on one port from a vector with scattered ports.
        if self.has_scattered_ports() {
            reference = remove_popular_ports(&reference, &reference);
            reference
                .retain(|header| header.src_port.min(header.dst_port) >= FIRST_UNPRIVILEGED_PORT);
        }
        let reference = thin_evenly(&reference, MAX_REFERENCE_COUNT);
        let dimensions = [
            &SHAPE_DIMENSIONS[..],
            &[Dimension::Field(Field::Ttl), Dimension::Source],
        ]
        .concat();
        let labels = label_new_headers(&self.headers, &reference, &dimensions);
        self.split_by_labels(&labels, 1)
            .into_iter()
            .flat_map(|part| part.split_known_payloads(&reference))
            .collect()
    }

    /// Separates the payloads of `reference` from a new one that most packets have. This needs far
    /// fewer samples than a comparison of distributions.
    fn split_known_payloads(self, reference: &Headers) -> Vec<Self> {
        let payload = Dimension::Field(Field::PayloadPrefix);
        let known = payload.sort_values(reference);
        let is_known = |value| known.binary_search(&value).is_ok();
        match find_mode(payload.iter_values(&self.headers)) {
            Some((count, value))
                if count * 100 >= self.headers.len() * PARAMETERS.vectors.new_payload_percent
                    && !is_known(value) =>
            {
                self.split_by(1, |header| payload.get_value(header).is_some_and(is_known))
            }
            _ => vec![self],
        }
    }

    /// Separates a source port that many hosts share. Floods together could pass for a conversation.
    fn split_shared_client_port(self) -> Vec<Self> {
        let flows =
            count_values((self.headers.iter()).map(|header| (header.src_port, header.src_addr)));
        match find_mode(flows.into_iter().map(|(_, (port, _))| port)) {
            Some((64.., port)) => self.split_by(20, |header| header.src_port == port),
            _ => vec![self],
        }
    }

    /// Separates each kind of TCP control packet that is more frequent than in a conversation, and
    /// the packets that are evidence by themselves.
    fn split_packet_kinds(self, is_starting_up: bool) -> Vec<Self> {
        if self.headers[0].protocol != protocol::TCP {
            // Without a baseline, only their lengths tell a flood from the service that it imitates.
            return match (is_starting_up, has_random_lengths(&self.headers)) {
                (false, _) if self.is_reply() => vec![self],
                (false, _) => self.split_by(
                    PARAMETERS.vectors.discovery_split_percent,
                    is_discovery_reply,
                ),
                (true, false) => self.split_by(PARAMETERS.vectors.min_part_percent, is_reflected),
                (true, true) => {
                    let popular = find_popular_value(&self.headers, Field::Length, |_| true);
                    self.split_by(0, |header| header.get_value(Field::Length) == popular)
                }
            };
        }
        let kinds = [
            PacketKind::Syn,
            PacketKind::SynAck,
            PacketKind::InvalidFlags,
            PacketKind::Reset,
            PacketKind::Fin,
        ];
        let parts = kinds
            .into_iter()
            .fold(self.split_shared_client_port(), |parts, kind| {
                let split_part = |part: Self| {
                    part.split_by(PARAMETERS.vectors.control_split_percent, |header| {
                        PacketKind::from_header(header) == kind
                    })
                };
                parts.into_iter().flat_map(split_part).collect()
            });
        parts
            .into_iter()
            .flat_map(|part| {
                // Two SYN floods together could span the clients' values of every field.
                let is_foreign_syn = |header: &PacketHeader| {
                    is_syn(header)
                        && (find_defect(header).is_some()
                            || get_ttl_band(header) == HIGHEST_TTL_BAND)
                };
                let has_no_clients =
                    get_percent(&part.headers, is_foreign_syn) >= PARAMETERS.nearly_all_percent;
                let min_percent = if has_no_clients {
                    PARAMETERS.vectors.min_part_percent
                } else {
                    PARAMETERS.vectors.defect_split_percent
                };
                part.split_by(min_percent, |header| find_defect(header).is_some())
            })
            .collect()
    }
}

/// Returns whether `header` has the payload of a DHT, SSDP or WS-Discovery reply, which come from any port.
pub(crate) fn is_discovery_reply(header: &PacketHeader) -> bool {
    let payload = header.payload_prefix.to_be_bytes();
    matches!(&payload, b"d1:r" | b"d2:i" | b"HTTP" | b"<?xm") && is_unrequested_reply(header)
}

/// Returns the vectors of `headers`, which are oldest first.
pub fn find_vectors<'a>(headers: &[&'a PacketHeader], baseline: &Baseline) -> Vec<Vector<'a>> {
    (group_services(headers, baseline, false).into_iter())
        .flat_map(|group| group.split_causes(baseline))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{borrow_headers, draw_headers};

    #[test]
    fn floods_are_separated_from_each_other_and_from_a_crowd() {
        let web = "protocol = 'tcp'; dst_port = 443; tcp_flags = ['A', 'PA']";
        let normal = draw_headers(1000, web);
        let parts = [
            draw_headers(100, web),
            draw_headers(110, "protocol = 'tcp'; dst_port = 443; length = 40"),
            draw_headers(
                120,
                "protocol = 'udp'; src_port = 123; dst_port = 443; length = 468",
            ),
            draw_headers(130, "protocol = 'udp'; dst_port = 443"),
            draw_headers(140, "protocol = 'udp'"),
        ];
        let headers = parts.concat();
        let vectors = find_vectors(
            &borrow_headers(&headers),
            &Baseline::new(borrow_headers(&normal), false),
        );
        let sizes = vectors
            .iter()
            .map(|vector| vector.headers.len())
            .sorted()
            .collect_vec();
        assert_eq!(
            sizes.iter().map(|size| (size + 2) / 5 * 5).collect_vec(),
            [100, 110, 120, 130, 140]
        );
    }
}
