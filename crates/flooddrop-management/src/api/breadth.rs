//! Judges by their effect whether an operator's rules need `confirm_broad`. The log checks only
//! the lengths of their prefixes, since its replicas know neither the hosts nor the traffic.

use std::collections::{BTreeSet, HashMap};
use std::sync::LazyLock;

use flooddrop_config::FleetDirectory;
use flooddrop_core::dns::DNS_PORT;
use flooddrop_core::source_set::SourceSets;
use flooddrop_core::{
    AddressRange, DeferredConditions, Family, Field, Fragment, Match, PacketHeader, Prefix, Role,
    ValueRange, protocol,
};
use flooddrop_filter::export::PayloadShape;

/// A smaller baseline says too little about shares.
const MIN_BASELINE_COUNT: usize = 100;
/// With this many tests of its payload, a packet takes 30 µs, so 33,000 pps occupy a processor.
const MAX_EQUAL_HEADER_COUNT: usize = 1000;
/// The filter hashes a payload once for each of its shapes, which costs as much as testing one rule.
const MAX_PAYLOAD_SHAPE_COUNT: usize = 128;
const CLIENT_PORTS: ValueRange = ValueRange::new(1024, 65_535);

/// The left-aligned source and the other fields of packets that differ in every field.
static ORDINARY_PACKETS: LazyLock<[(u128, Match); 5]> = LazyLock::new(|| {
    [
        (23, "tcp tcp_flags=S", 50_123, 443, 64, 52),
        (81, "tcp tcp_flags=A", 33_456, 80, 1500, 117),
        (151, "tcp tcp_flags=PA", 2345, 41_234, 310, 44),
        (177, "udp", 61_234, 53, 90, 60),
        (213, "udp", 12_345, 27_123, 1280, 108),
    ]
    .map(|(first_byte, protocol, src_port, dst_port, length, ttl)| {
        let ports = format!("src_port={src_port} dst_port={dst_port}");
        let terms = format!("protocol={protocol} {ports} length={length} ttl={ttl} fragment=none");
        (
            first_byte << 120,
            terms.parse().expect("the terms are valid"),
        )
    })
});

/// An address in a form that sorts as ranges do.
type Address = (Family, u128);

fn get_bounds(range: AddressRange) -> [Address; 2] {
    range
        .bounds()
        .map(|bits| (range.to_covering_prefix().family(), bits))
}

/// Returns the elements of `sorted` whose address lies in `range`.
fn select_range<T>(sorted: &[(Address, T)], range: Option<AddressRange>) -> &[(Address, T)] {
    let Some([first, last]) = range.map(get_bounds) else {
        return sorted;
    };
    let tail = &sorted[sorted.partition_point(|(address, _)| *address < first)..];
    &tail[..tail.partition_point(|(address, _)| *address <= last)]
}

fn sort_by_address<T>(items: impl Iterator<Item = (Address, T)>) -> Vec<(Address, T)> {
    let mut sorted: Vec<_> = items.collect();
    sorted.sort_unstable_by_key(|(address, _)| *address);
    sorted
}

/// Returns whether the set of `matcher`, if it has one, has `source`.
fn admits_source(matcher: &Match, sets: &SourceSets, (family, bits): Address) -> bool {
    (matcher.get_source_set_name())
        .is_none_or(|name| sets.get(name).is_some_and(|set| set.contains(family, bits)))
}

/// Says so if `matches` together cover all traffic to one of `protected_prefixes`.
pub(super) fn check_protected_prefixes(
    matches: &[&Match],
    sets: &SourceSets,
    protected_prefixes: &[Prefix],
) -> Option<String> {
    let matches = matches
        .iter()
        .copied()
        .filter(|matcher| matcher.dst_addr.is_some());
    matches.clone().next()?;
    let mut covered = protected_prefixes.to_vec();
    retain_covered_prefixes(
        &mut covered,
        matches.clone().filter(|matcher| is_unconditional(matcher)),
    );
    if covered.is_empty() {
        // The conditions of several rules may complement each other.
        covered = protected_prefixes.to_vec();
        for (src_bits, packet) in &*ORDINARY_PACKETS {
            let matching = matches.clone().filter(|matcher| {
                let sources = matcher.get_address_ranges()[1].map(|range| range.bounds());
                sources.is_none_or(|[first, last]| (first..=last).contains(src_bits))
                    && (matcher.get_family())
                        .is_some_and(|family| admits_source(matcher, sets, (family, *src_bits)))
                    && matcher.overlaps(packet)
                    && !selects_payloads(matcher)
                    // A match overlaps a packet's match in every field that the latter omits.
                    && matcher.iter_ranges().all(|(field, _)| packet.get_range(field).is_some())
            });
            retain_covered_prefixes(&mut covered, matching);
            covered.first()?;
        }
    }
    Some(format!(
        "this matches all traffic to the protected prefix {}",
        covered.first()?
    ))
}

/// Keeps the `prefixes` that the destinations of `matches` together cover.
fn retain_covered_prefixes<'a>(
    prefixes: &mut Vec<Prefix>,
    matches: impl Iterator<Item = &'a Match>,
) {
    let bounds = matches.filter_map(|matcher| matcher.get_address_ranges()[0].map(get_bounds));
    let mut ranges = sort_by_address(bounds.map(|[first, last]| (first, last)));
    ranges.dedup_by(|(first, last), (_, previous_last)| {
        let (family, bits) = *previous_last;
        let is_contiguous =
            *first <= (family, bits.saturating_add(1 << (128 - family.bit_count())));
        if is_contiguous {
            *previous_last = (*last).max(*previous_last);
        }
        is_contiguous
    });
    prefixes.retain(|&prefix| {
        let [first, last] = get_bounds(prefix.into());
        ranges[..ranges.partition_point(|(start, _)| *start <= first)]
            .last()
            .is_some_and(|(_, end)| last <= *end)
    });
}

/// Returns whether a condition on the payload excludes most packets. An empty mask does not.
fn selects_payloads(matcher: &Match) -> bool {
    let deferred = matcher.get_deferred();
    (deferred.payload).is_some_and(|payload| payload.mask().iter().any(|mask| *mask != 0))
        || deferred.dns_name.is_some()
}

/// Returns whether the sample `header` shows that its packet meets the conditions on the payload.
fn shows_payload_match(matcher: &Match, header: &PacketHeader) -> bool {
    let deferred = matcher.get_deferred();
    // A sample has the first four bytes, which are zero in a packet without a payload.
    deferred.payload.is_none_or(|payload| {
        header.payload_prefix != 0 && payload.matches(&header.payload_prefix.to_be_bytes())
    })
        // Every query meets the name of the root.
        && (deferred.dns_name.as_ref())
            .is_none_or(|name| name.is_root() && header.dst_port == DNS_PORT)
}

/// Says so if many of `matches` differ only in the payload, and compare too many different parts of it.
pub(super) fn check_deferred_counts(matches: &[&Match]) -> Option<String> {
    let reads_payload = |matcher: &&&Match| matcher.get_deferred().reads_payload();
    let deferred = matches.iter().filter(reads_payload);
    let shapes: BTreeSet<_> = (deferred.clone())
        .map(|matcher| PayloadShape::from_conditions(matcher.get_deferred()))
        .collect();
    if shapes.len() <= MAX_PAYLOAD_SHAPE_COUNT {
        return None;
    }
    let mut counts = HashMap::<_, usize>::new();
    deferred.copied().find_map(|matcher| {
        let mut header_conditions = matcher.clone();
        header_conditions.replace_deferred(DeferredConditions::NONE);
        let count = counts.entry(header_conditions).or_default();
        *count += 1;
        (*count > MAX_EQUAL_HEADER_COUNT).then(|| {
            format!(
                "over {MAX_EQUAL_HEADER_COUNT} rules have the header conditions of \"{matcher}\", and the list has {} combinations of payload offset, mask and label count; above {MAX_PAYLOAD_SHAPE_COUNT}, each packet is tested against many of its rules, at about 30 ns each",
                shapes.len()
            )
        })
    })
}

/// Returns whether the conditions besides the destination exclude no ordinary TCP or UDP packet.
fn is_unconditional(matcher: &Match) -> bool {
    let get_ordinary_range = |field: Field| match field {
        Field::Protocol => ValueRange::new(protocol::TCP.into(), protocol::UDP.into()),
        Field::SrcPort => CLIENT_PORTS,
        Field::Length => ValueRange::new(64, 1500),
        Field::Ttl => ValueRange::new(32, 128),
        Field::Fragment => ValueRange::exact(Fragment::None as u32),
        _ => ValueRange::new(1, field.max_value()),
    };
    matcher.src_addr.is_none_or(|prefix| prefix.length() <= 1)
        && matcher.get_source_set_name().is_none()
        && matcher.tcp_flags.is_none()
        && !selects_payloads(matcher)
        && matcher
            .iter_ranges()
            .all(|(field, range)| range.covers(get_ordinary_range(field)))
}

/// The addresses of the fleet's hosts, each with its role and its peer port.
pub(super) struct ControlEndpoints(Vec<(Address, (Role, u16))>);

impl ControlEndpoints {
    pub(super) fn new(directory: &FleetDirectory) -> Self {
        let hosts = directory.sites.iter().flat_map(|site| &site.hosts);
        Self(sort_by_address(hosts.map(|host| {
            (
                Family::split_address(host.address.ip()),
                (host.role, host.address.port()),
            )
        })))
    }

    /// Says so if one of `matches` can match a packet between two hosts, at a peer port or `api_port`.
    pub(super) fn check_matches(
        &self,
        matches: &[&Match],
        sets: &SourceSets,
        api_port: u16,
    ) -> Option<String> {
        let listeners: BTreeSet<_> = self.0.iter().map(|(_, listener)| *listener).collect();
        let mut hosts_by_set = HashMap::new();
        matches.iter().find_map(|matcher| {
            let [receivers, mut senders] = matcher
                .get_address_ranges()
                .map(|range| select_range(&self.0, range));
            receivers.first()?;
            if let Some(name) = matcher.get_source_set_name() {
                senders = hosts_by_set.entry(name).or_insert_with(|| {
                    let hosts = self
                        .0
                        .iter()
                        .filter(|(address, _)| admits_source(matcher, sets, *address));
                    hosts.copied().collect::<Vec<_>>()
                });
            }
            senders.first()?;
            // Encrypted bytes can meet a condition on `payload`, but hardly form a query for a name.
            matcher.get_deferred().dns_name.is_none().then_some(())?;
            let can_match = |number: u8, src_ports, dst_ports| {
                let mut packets = Match::default();
                for (field, range) in [
                    (Field::Protocol, ValueRange::exact(number.into())),
                    (Field::Fragment, ValueRange::exact(Fragment::None as u32)),
                    (Field::SrcPort, src_ports),
                    (Field::DstPort, dst_ports),
                ] {
                    packets.set_range(field, Some(range));
                }
                matcher.overlaps(&packets) && matcher.iter_protocols().any(|other| other == number)
            };
            let to_range = |port: u16| ValueRange::exact(port.into());
            let receiver = receivers.iter().find(|(_, (role, port))| {
                [*port, api_port]
                    .iter()
                    .any(|&port| can_match(protocol::TCP, CLIENT_PORTS, to_range(port)))
                    // Site datagrams and QUIC go from one peer port to another.
                    || listeners.iter().any(|(sender_role, sender_port)| {
                        [role, sender_role].contains(&&Role::Agent)
                            && can_match(protocol::UDP, to_range(*sender_port), to_range(*port))
                    })
            });
            let find_sender = || {
                senders
                    .iter()
                    .find(|(_, (_, port))| can_match(protocol::TCP, to_range(*port), CLIENT_PORTS))
            };
            let ((family, bits), _) = receiver.or_else(find_sender)?;
            Some(format!(
                "\"{matcher}\" matches the fleet's own control traffic at {}",
                family.build_address(*bits)
            ))
        })
    }
}

/// A uniform sample of this server's normal traffic.
pub(super) struct BaselineSample {
    headers: Vec<PacketHeader>,
    /// The indexes of `headers`, by destination and by source.
    indexes: [Vec<(Address, usize)>; 2],
}

impl BaselineSample {
    pub(super) fn new(headers: Vec<PacketHeader>) -> Self {
        let indexes = [0, 1].map(|side| {
            sort_by_address(
                headers
                    .iter()
                    .map(|header| (header.family(), [header.dst_addr, header.src_addr][side]))
                    .zip(0..),
            )
        });
        Self { headers, indexes }
    }

    /// Says so if `matches` together match most of the baseline.
    pub(super) fn check_matches(&self, matches: &[&Match], sets: &SourceSets) -> Option<String> {
        let mut is_matched = vec![false; self.headers.len()];
        for matcher in matches
            .iter()
            .filter(|_| self.headers.len() >= MIN_BASELINE_COUNT)
        {
            let side = usize::from(matcher.src_addr.is_some());
            for &(_, index) in select_range(&self.indexes[side], matcher.get_address_ranges()[side])
            {
                let header = &self.headers[index];
                is_matched[index] |= matcher.matches_header_conditions(header)
                    && (!selects_payloads(matcher) || shows_payload_match(matcher, header))
                    && admits_source(matcher, sets, (header.family(), header.src_addr));
            }
        }
        let percent = (100 * is_matched.iter().filter(|&&flag| flag).count())
            .checked_div(self.headers.len())?;
        (percent > 50).then(|| {
            format!("this matches {percent}% of the normal traffic of the server that was asked")
        })
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::source_set::SourceSet;

    use super::*;

    static SETS: LazyLock<SourceSets> = LazyLock::new(|| {
        let build_set = |entry: &str| SourceSet::from_ranges(vec![entry.parse().unwrap()]).into();
        let sets = [("all", "0.0.0.0/0"), ("bots", "192.0.2.0/24")];
        sets.map(|(name, entry)| (name.into(), build_set(entry)))
            .into()
    });

    /// Asserts for each list of matches, separated by semicolons, whether `check` finds it broad.
    fn assert_breadth(cases: &[(&str, bool)], check: impl Fn(&[&Match]) -> Option<String>) {
        for (text, expected) in cases {
            let matches: Vec<Match> = text
                .split(';')
                .map(|terms| terms.parse().unwrap())
                .collect();
            assert_eq!(
                check(&matches.iter().collect::<Vec<_>>()).is_some(),
                *expected,
                "{text}"
            );
        }
    }

    #[test]
    fn complementary_conditions_cover_a_prefix() {
        let cases = [
            (
                "dst_addr=10.0.0.0/24 length=0-600;dst_addr=10.0.0.0/24 length=500-9000",
                true,
            ),
            (
                "dst_addr=10.0.0.0/24 protocol=tcp;dst_addr=10.0.0.0/24 protocol=udp",
                true,
            ),
            (
                "dst_addr=10.0.0.0/24 protocol=tcp;dst_addr=10.0.0.0/25 protocol=udp",
                false,
            ),
            ("dst_addr=10.0.0.0/24 icmp_type=8", false),
            ("dst_addr=10.0.0.0/24 payload_prefix=7", false),
            ("dst_addr=10.0.0.0/24 payload=8:07", false),
            ("dst_addr=10.0.0.0/24 src_addr=@all", true),
            ("dst_addr=10.0.0.0/24 src_addr=@bots", false),
            ("dst_addr=10.0.0.0/24 payload=0:00/00", true),
            ("dst_addr=10.0.0.0/24 dns_name=example", false),
        ];
        let prefixes = ["10.0.0.0/24".parse().unwrap()];
        assert_breadth(&cases, |matches| {
            check_protected_prefixes(matches, &SETS, &prefixes)
        });
    }

    #[test]
    fn covering_a_protected_prefix_is_broad_however_it_is_written() {
        let protected = ["203.0.113.0/24", "2001:db8::/32"].map(|text| text.parse().unwrap());
        let cases = [
            ("dst_addr=203.0.113.0/24", true),
            (
                "dst_addr=203.0.0.0/16 src_addr=0.0.0.0/0 length=20-1500 dst_port=1-65535",
                true,
            ),
            (
                "dst_addr=203.0.113.128/25; dst_addr=203.0.113.0-203.0.113.127",
                true,
            ),
            ("dst_addr=2001:db8::/33; dst_addr=2001:db8:8000::/33", true),
            ("dst_addr=203.0.113.128/25; dst_addr=203.0.113.0/26", false),
            ("dst_addr=203.0.113.0/24 protocol=udp", false),
        ];
        assert_breadth(&cases, |matches| {
            check_protected_prefixes(matches, &SETS, &protected)
        });
    }

    #[test]
    fn matching_traffic_between_the_hosts_is_broad() {
        let hosts = [1, 2].map(|host| {
            (
                Family::split_address([10, 0, 0, host].into()),
                (Role::Agent, 7400),
            )
        });
        let cases = [
            ("src_addr=192.0.2.1; src_addr=10.0.0.0/8", true),
            ("dst_addr=10.0.0.2 tcp_flags=S", true),
            ("dst_addr=10.0.0.2 dst_port=7401", true),
            ("dst_addr=10.0.0.2 payload=0:17", true),
            ("src_addr=@bots; src_addr=@all", true),
            ("src_addr=@bots", false),
            ("dst_addr=10.0.0.2 dns_name=example", false),
            ("dst_addr=10.0.0.2 protocol=tcp src_port=7400", true),
            (
                "dst_addr=10.0.0.2 src_addr=192.0.2.0/24 dst_port=7400",
                false,
            ),
            (
                "dst_addr=10.0.0.2 dst_port=80; dst_addr=10.0.0.2 src_port=123; dst_addr=10.0.0.2 icmp_type=8",
                false,
            ),
        ];
        assert_breadth(&cases, |matches| {
            ControlEndpoints(hosts.into()).check_matches(matches, &SETS, 7401)
        });
    }

    #[test]
    fn matching_quic_between_an_agent_and_a_replica_is_broad() {
        let hosts = [(1, (Role::Agent, 7400)), (2, (Role::Replica, 7410))]
            .map(|(host, listener)| (Family::split_address([10, 0, 0, host].into()), listener));
        let cases = [
            ("dst_addr=10.0.0.1 protocol=udp src_port=7410", true),
            ("dst_addr=10.0.0.2 protocol=udp dst_port=7410", true),
            ("dst_addr=10.0.0.2 protocol=udp src_port=123", false),
            ("dst_addr=10.0.0.1 protocol=udp dst_port=7410", false),
        ];
        assert_breadth(&cases, |matches| {
            ControlEndpoints(hosts.into()).check_matches(matches, &SETS, 7401)
        });
    }

    #[test]
    fn payload_that_most_of_the_baseline_starts_with_is_broad() {
        let build_header = |index| PacketHeader {
            payload_prefix: if index < 110 { 0x1703_0305 } else { 0 },
            ..PacketHeader::new([198, 18, 0, 1].into(), protocol::TCP)
        };
        let baseline = BaselineSample::new((0..200).map(build_header).collect());
        let cases = [
            ("payload=0:17030305", true),
            ("payload=1:0303", true),
            ("payload=0:10/f0", true),
            ("payload=0:16", false),
            // The samples do not show the fifth byte, or a name.
            ("payload=0:1703030500", false),
            ("payload=0:17 dns_name=example", false),
        ];
        assert_breadth(&cases, |matches| baseline.check_matches(matches, &SETS));
    }

    #[test]
    fn matching_most_of_the_baseline_is_broad() {
        let baseline = BaselineSample::new(
            (0..200)
                .map(|host| PacketHeader::new([198, 18, 0, host].into(), protocol::TCP))
                .collect(),
        );
        let cases = [
            ("dst_addr=198.18.0.0/25 protocol=tcp", true),
            ("dst_addr=198.18.0.0/26; dst_addr=198.18.0.128/26", true),
            ("dst_addr=198.18.0.0/26; dst_addr=198.18.0.0/26", false),
            ("dst_addr=198.18.0.0/24 protocol=udp", false),
            ("src_addr=@all", true),
            ("src_addr=@bots", false),
        ];
        assert_breadth(&cases, |matches| baseline.check_matches(matches, &SETS));
    }
}
