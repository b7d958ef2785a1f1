//! Finds the suspects that match a header, without testing most of them.
//!
//! A flood at 300 sites has dozens of variants, and each count compares them with thousands of
//! headers. Those fall into few kinds, and most kinds rule out every variant.

use flooddrop_core::{Field, Match, PacketHeader, ValueRange};

use crate::suspect::Suspect;

/// Ports from this one on are of one kind.
const MIN_CLIENT_PORT: u16 = 1024;

pub(super) struct SuspectIndex<'a> {
    suspects: &'a [&'a Suspect],
    /// Each suspect's shapes, reduced to their conditions on the protocol, TCP flags, attributes and ports.
    kind_shapes: Vec<Vec<Match>>,
    /// The indexes of the suspects that may match each kind that was seen.
    candidates: foldhash::HashMap<u64, Vec<usize>>,
}

/// Returns a match for the kinds of all headers that `shape` may match.
fn reduce_shape(shape: &Match) -> Match {
    let mut reduced = Match::default();
    (reduced.tcp_flags, reduced.connection) = (shape.tcp_flags, shape.connection);
    for field in [Field::Protocol, Field::Fragment] {
        reduced.set_range(field, shape.get_range(field));
    }
    for field in [Field::SrcPort, Field::DstPort] {
        let clamp_range = |range: ValueRange| {
            let [min, max] = [range.min, range.max].map(|port| port.min(MIN_CLIENT_PORT.into()));
            ValueRange::new(min, max)
        };
        reduced.set_range(field, shape.get_range(field).map(clamp_range));
    }
    reduced
}

impl<'a> SuspectIndex<'a> {
    pub(super) fn new(suspects: &'a [&'a Suspect]) -> Self {
        let reduce_shapes = |it: &&Suspect| it.selector.shapes.iter().map(reduce_shape).collect();
        Self {
            suspects,
            kind_shapes: suspects.iter().map(reduce_shapes).collect(),
            candidates: foldhash::HashMap::default(),
        }
    }

    /// Returns the indexes of the suspects that match `header`.
    pub(super) fn iter_matches(&mut self, header: &PacketHeader) -> impl Iterator<Item = usize> {
        let suspects = self.suspects;
        (self.list_candidates(header).iter().copied())
            .filter(move |index| suspects[*index].selector.matches(header))
    }

    /// Returns whether any suspect matches `header`.
    pub(super) fn matches_header(&mut self, header: &PacketHeader) -> bool {
        self.iter_matches(header).next().is_some()
    }

    #[inline]
    fn list_candidates(&mut self, header: &PacketHeader) -> &[usize] {
        let ports = [header.src_port, header.dst_port].map(|port| port.min(MIN_CLIENT_PORT));
        let bytes = [0, header.protocol, header.tcp_flags, header.attributes];
        let kind = u64::from(u32::from_be_bytes(bytes)) << 32
            | u64::from(ports[0]) << 16
            | u64::from(ports[1]);
        self.candidates.entry(kind).or_insert_with(|| {
            let mut example = *header;
            // Without a window, the flags of a truncated header may be unknown, which matches more.
            ([example.src_port, example.dst_port], example.tcp_window) = (ports, 0);
            let may_match = |shapes: &Vec<Match>| shapes.iter().any(|it| it.may_match(&example));
            itertools::Itertools::positions(self.kind_shapes.iter(), may_match).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, protocol};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn index_finds_the_same_suspects_as_a_scan() {
        let suspects = [
            "protocol=tcp dst_port=443 tcp_flags=S/SA",
            "protocol=tcp tcp_flags=A tcp_window=0-100",
            "protocol=udp src_port=53 length=1000-1500",
            "protocol=udp dst_port=1000-2000",
            "protocol=udp dst_port=30000-65535 connection=closed",
            "protocol=udp fragment=later",
            "protocol=icmp icmp_type=8",
        ]
        .map(|text| {
            let matcher = format!("dst_addr=198.18.0.1 {text}").parse().unwrap();
            Suspect::from_matches(Action::Drop, &[&matcher], true).remove(0)
        });
        let (suspects, mut random) = (suspects.each_ref(), SmallRng::seed_from_u64(1));
        let (mut index, mut match_counts) = (SuspectIndex::new(&suspects), [0; 7]);
        for _ in 0..100_000 {
            let protocols = [protocol::TCP, protocol::UDP, protocol::ICMP];
            let protocol = *protocols.choose(&mut random).unwrap();
            let mut header = PacketHeader::new([198, 18, 0, 1].into(), protocol);
            let values = [0, 8, 53, 443, 999, 1023, 1024, 1200, 2001, 40_000];
            [
                header.src_port,
                header.dst_port,
                header.length,
                header.tcp_window,
            ] = [(); 4].map(|()| *values.choose(&mut random).unwrap());
            header.tcp_flags = *[0, 2, 16, 18].choose(&mut random).unwrap();
            header.attributes = random.random::<u8>() & random.random::<u8>();
            let expected: Vec<_> = (0..suspects.len())
                .filter(|index| suspects[*index].selector.matches(&header))
                .collect();
            assert_eq!(index.iter_matches(&header).collect::<Vec<_>>(), expected);
            for index in expected {
                match_counts[index] += 1;
            }
        }
        assert!(
            match_counts.iter().all(|count| *count > 0),
            "{match_counts:?}"
        );
    }
}
