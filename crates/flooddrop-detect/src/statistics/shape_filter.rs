//! A match, compiled for scans over thousands of samples.
//!
//! The reference matcher branches on each field, and those branches are unpredictable in a sample of
//! mixed traffic. A filter compares the common fields at once, and leaves the rest to that matcher.

use flooddrop_core::{Field, Match, PacketHeader, ValueRange, protocol};

const LANE_COUNT: usize = 8;
/// The last lane has the TCP flags. An ICMP header has its type and code in the ports.
const LANE_FIELDS: [(usize, Field); 9] = [
    (0, Field::SrcPort),
    (0, Field::IcmpType),
    (1, Field::DstPort),
    (1, Field::IcmpCode),
    (2, Field::Length),
    (3, Field::TcpWindow),
    (4, Field::Protocol),
    (5, Field::Ttl),
    (6, Field::Fragment),
];

/// Gives the results of [`Match::matches`] and [`Match::may_match`].
pub(crate) struct ShapeFilter<'a> {
    shape: &'a Match,
    lowest_values: [u16; LANE_COUNT],
    /// The highest value of each lane, less the lowest.
    widths: [u16; LANE_COUNT],
    flag_mask: u8,
    /// The conditions that the lanes do not decide for a header with all fields of its protocol.
    remainder: Match,
}

impl<'a> ShapeFilter<'a> {
    pub(crate) fn new(shape: &'a Match) -> Self {
        let mut filter = Self {
            shape,
            lowest_values: [0; LANE_COUNT],
            widths: [u16::MAX; LANE_COUNT],
            flag_mask: 0,
            remainder: shape.clone(),
        };
        let only_protocol = (shape.get_range(Field::Protocol))
            .filter(|range| range.is_exact())
            .and_then(|range| u8::try_from(range.min).ok());
        for (lane, field) in LANE_FIELDS {
            let exists = !field.is_transport()
                || only_protocol.is_some_and(|number| field.exists_in_protocol(number));
            if let Some(ValueRange { min, max }) = shape.get_range(field).filter(|_| exists)
                && let (Ok(min), Ok(max)) = (u16::try_from(min), u16::try_from(max))
                && min <= max
            {
                (filter.lowest_values[lane], filter.widths[lane]) = (min, max - min);
                filter.remainder.set_range(field, None);
            }
        }
        if only_protocol == Some(protocol::TCP)
            && let Some(flags) = filter.remainder.tcp_flags.take()
        {
            filter.flag_mask = flags.mask;
            filter.lowest_values[LANE_COUNT - 1] = flags.value.into();
            filter.widths[LANE_COUNT - 1] = 0;
        }
        filter
    }

    #[inline]
    pub(crate) fn matches(&self, header: &PacketHeader) -> bool {
        (self.compare_complete(header)).unwrap_or_else(|| self.shape.matches(header))
    }

    #[inline]
    pub(crate) fn may_match(&self, header: &PacketHeader) -> bool {
        (self.compare_complete(header)).unwrap_or_else(|| self.shape.may_match(header))
    }

    /// Returns `None` if the result depends on a field that `header` lacks or does not show.
    #[inline]
    fn compare_complete(&self, header: &PacketHeader) -> Option<bool> {
        if header.attributes & (PacketHeader::TRUNCATED | PacketHeader::MERGED) != 0 {
            return None;
        }
        let values = [
            header.src_port,
            header.dst_port,
            header.length,
            header.tcp_window,
            header.protocol.into(),
            header.ttl.into(),
            header.fragment() as u16,
            (header.tcp_flags & self.flag_mask).into(),
        ];
        let excesses: [u16; LANE_COUNT] = std::array::from_fn(|lane| {
            (values[lane].wrapping_sub(self.lowest_values[lane])).saturating_sub(self.widths[lane])
        });
        if excesses != [0; LANE_COUNT] {
            return Some(false);
        }
        (header.has_transport()).then(|| self.remainder.matches(header))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn filter_agrees_with_the_reference_matcher() {
        let shapes = [
            "protocol=tcp dst_port=443 tcp_flags=S/SA length=0-53",
            "tcp_flags=A tcp_window=0-100",
            "protocol=tcp tcp_window=0 ttl=0-53",
            "src_port=0-53",
            "protocol=udp dst_port=0-443 connection=closed payload_prefix=0-8",
            "protocol=udp fragment=later length=443-1500",
            "protocol=icmp icmp_type=8 icmp_code=0",
            "protocol=1-17 dst_addr=198.18.0.1 ttl=8",
        ];
        let mut random = SmallRng::seed_from_u64(1);
        for shape in shapes.map(|text| text.parse::<Match>().unwrap()) {
            let (filter, mut match_count) = (ShapeFilter::new(&shape), 0);
            for _ in 0..50_000 {
                let protocols = [protocol::TCP, protocol::UDP, protocol::ICMP, protocol::GRE];
                let destination = [198, 18, 0, random.random_range(1..3)].into();
                let mut header =
                    PacketHeader::new(destination, *protocols.choose(&mut random).unwrap());
                for field in Field::ALL {
                    if ![Field::Protocol, Field::Fragment].contains(&field) {
                        header.set_value(field, *[0, 8, 53, 54, 443].choose(&mut random).unwrap());
                    }
                }
                header.tcp_flags = *[0, 2, 16, 18].choose(&mut random).unwrap();
                header.attributes = random.random::<u8>() & random.random::<u8>();
                header.normalize();
                assert_eq!(
                    (filter.matches(&header), filter.may_match(&header)),
                    (shape.matches(&header), shape.may_match(&header)),
                    "{shape} {header:?}"
                );
                match_count += usize::from(shape.matches(&header));
            }
            assert!(match_count > 0, "{shape}");
        }
    }
}
