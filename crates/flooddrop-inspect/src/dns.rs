//! The name that a DNS message asks for.

use std::fmt;

use domain::base::name;
use flooddrop_core::PacketHeader;
use flooddrop_core::dns::DnsQuestion;
use serde::{Deserialize, Serialize};

/// A name in lower case. Names sort by their last label first, so a name directly precedes its subdomains.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DnsName(Vec<Box<[u8]>>);

impl DnsName {
    /// Returns the name of [`DnsQuestion::from_packet`].
    pub fn from_packet(header: &PacketHeader, payload: &[u8]) -> Option<Self> {
        let labels = DnsQuestion::from_packet(header, payload)?.iter_labels();
        let lowercase = labels.rev().map(|label| label.to_ascii_lowercase().into());
        Some(Self(lowercase.collect()))
    }

    /// Returns the labels, starting with the top-level domain. The root has none.
    pub fn get_labels(&self) -> &[Box<[u8]>] {
        &self.0
    }

    /// Shortens the name to its suffix of `label_count` labels.
    pub fn truncate(&mut self, label_count: usize) {
        self.0.truncate(label_count);
    }
}

/// The form of zone files, without the final dot. It is printable ASCII: any other byte is `\DDD`.
impl fmt::Display for DnsName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return formatter.write_str(".");
        }
        for (index, label) in self.0.iter().rev().enumerate() {
            // Only a faulty peer sends a label that is too long.
            let label = name::Label::from_slice(label).unwrap_or(name::Label::root());
            write!(formatter, "{}{label}", if index == 0 { "" } else { "." })?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use flooddrop_core::protocol;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    pub(crate) fn build_query<'a>(labels: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut query = vec![0xab, 0xcd, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0];
        for label in labels {
            query.push(label.len().try_into().unwrap());
            query.extend(label);
        }
        query.extend([0, 0, 1, 0, 1]);
        query
    }

    fn read_name(number: u8, dst_port: u16, payload: &[u8]) -> Option<String> {
        let header = PacketHeader {
            protocol: number,
            dst_port,
            ..PacketHeader::default()
        };
        DnsName::from_packet(&header, payload).map(|name| name.to_string())
    }

    #[test]
    fn name_is_read_in_lower_case_over_udp_and_tcp() {
        let query = build_query([&b"WwW"[..], b"Bank", b"example"]);
        let expected = Some("www.bank.example".to_owned());
        assert_eq!(read_name(protocol::UDP, 5353, &query), expected);
        let segment = [&[0, 34], &query[..]].concat();
        assert_eq!(read_name(protocol::TCP, 53, &segment), expected);
        assert_eq!(read_name(protocol::TCP, 443, &segment), None);
        assert_eq!(read_name(protocol::GRE, 53, &query), None);
        assert_eq!(read_name(protocol::UDP, 53, &build_query([])).unwrap(), ".");
    }

    #[test]
    fn response_is_read_although_its_answers_are_cut_off() {
        let mut response = build_query([&b"example"[..]]);
        (response[2], response[7]) = (0x81, 20);
        let header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
        let question = DnsQuestion::from_packet(&header, &response).unwrap();
        assert!(question.is_response);
        assert_eq!(read_name(protocol::UDP, 53, &response).unwrap(), "example");
    }

    #[test]
    fn special_bytes_are_escaped() {
        let query = build_query([&b"\x1b[2J\x9b\n"[..], b"a.b\\"]);
        let name = read_name(protocol::UDP, 53, &query).unwrap();
        assert_eq!(name, r"\027[2j\155\010.a\.b\\");
    }

    #[test]
    fn malformed_messages_have_no_name() {
        let query = build_query([&b"example"[..]]);
        for length in 0..query.len() {
            assert_eq!(read_name(protocol::UDP, 53, &query[..length]), None);
        }
        // An update, no question, two questions, and a reserved label type.
        for (index, byte) in [(2, 0x28), (5, 0), (5, 2), (12, 0x47)] {
            let mut changed = query.clone();
            changed[index] = byte;
            assert_eq!(read_name(protocol::UDP, 53, &changed), None, "{index}");
        }
        let pointer_loop = [&query[..12], &[1, b'a', 0xc0, 12, 0, 1, 0, 1]].concat();
        assert_eq!(read_name(protocol::UDP, 53, &pointer_loop), None);
        let too_long = build_query([&[b'a'; 63][..]; 4]);
        assert_eq!(read_name(protocol::UDP, 53, &too_long), None);
    }

    #[test]
    fn random_names_round_trip_and_mutations_stay_printable() {
        let mut random = StdRng::seed_from_u64(43);
        let header = PacketHeader::new([192, 0, 2, 1].into(), protocol::UDP);
        for _ in 0..50_000 {
            let labels: Vec<Vec<u8>> = (0..random.random_range(0..4))
                .map(|_| {
                    (0..random.random_range(1..=63))
                        .map(|_| random.random())
                        .collect()
                })
                .collect();
            let mut query = build_query(labels.iter().map(Vec::as_slice));
            let name = DnsName::from_packet(&header, &query).unwrap();
            let expected = labels.iter().rev().map(|it| it.to_ascii_lowercase().into());
            assert_eq!(name, DnsName(expected.collect()));
            for _ in 0..random.random_range(0..4) {
                let index = random.random_range(0..query.len());
                query[index] = [0xc0, 0, 12, random.random()][random.random_range(0..4)];
            }
            let text = read_name(protocol::UDP, 53, &query).unwrap_or_default();
            assert!(
                text.bytes().all(|byte| matches!(byte, b' '..=b'~')),
                "{text}"
            );
        }
    }
}
