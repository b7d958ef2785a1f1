//! The UPDATE messages that announce and withdraw a route.
//!
//! Each message has one route. A router that treats a malformed message as a withdrawal
//! (RFC 7606) then loses no other route with it.

use std::net::IpAddr;

use bytes::BufMut;

use crate::PeerConfig;
use crate::message::{AddressFamily, convert_length, encode_message, message_type};
use crate::peer::AS_TRANS;
use crate::route::RouteKey;

/// The flags and type code of each path attribute.
mod attribute {
    const OPTIONAL: u8 = 0x80;
    const TRANSITIVE: u8 = 0x40;

    pub(super) const ORIGIN: [u8; 2] = [TRANSITIVE, 1];
    pub(super) const AS_PATH: [u8; 2] = [TRANSITIVE, 2];
    pub(super) const NEXT_HOP: [u8; 2] = [TRANSITIVE, 3];
    pub(super) const LOCAL_PREF: [u8; 2] = [TRANSITIVE, 5];
    pub(super) const COMMUNITIES: [u8; 2] = [OPTIONAL | TRANSITIVE, 8];
    pub(super) const MP_REACH_NLRI: [u8; 2] = [OPTIONAL, 14];
    pub(super) const MP_UNREACH_NLRI: [u8; 2] = [OPTIONAL, 15];
    pub(super) const EXTENDED_COMMUNITIES: [u8; 2] = [OPTIONAL | TRANSITIVE, 16];
    pub(super) const AS4_PATH: [u8; 2] = [OPTIONAL | TRANSITIVE, 17];
}

const ORIGIN_IGP: u8 = 0;
/// The header of an `AS_SEQUENCE` with one AS number.
const ONE_AS_SEQUENCE: [u8; 2] = [2, 1];
const DEFAULT_LOCAL_PREF: u32 = 100;
const NO_EXPORT: u32 = 0xffff_ff01;
const NO_ADVERTISE: u32 = 0xffff_ff02;
const BLACKHOLE: u32 = 0xffff_029a;
/// The `traffic-rate-bytes` community, with its informational AS number 0 (RFC 8955, section 7.1).
const TRAFFIC_RATE_BYTES: [u8; 4] = [0x80, 0x06, 0, 0];

/// `MAX_TERM_COUNT` keeps every value below 256 bytes, so none needs the extended length.
fn encode_attribute(header: [u8; 2], value: &[u8], output: &mut Vec<u8>) {
    output.extend(header);
    output.push(convert_length(value.len()));
    output.extend(value);
}

fn encode_update(withdrawn_nlri: &[u8], attributes: &[u8], nlri: &[u8], output: &mut Vec<u8>) {
    let mut body = Vec::new();
    for field in [withdrawn_nlri, attributes] {
        body.put_u16(convert_length(field.len()));
        body.extend(field);
    }
    body.extend(nlri);
    encode_message(message_type::UPDATE, &body, output);
}

fn encode_address_family(address_family: AddressFamily) -> Vec<u8> {
    [
        &address_family.get_afi().to_be_bytes()[..],
        &[address_family.get_safi()],
    ]
    .concat()
}

pub(crate) fn encode_withdrawal(key: &RouteKey, output: &mut Vec<u8>) {
    if key.address_family == AddressFamily::IPV4_UNICAST {
        return encode_update(&key.nlri, &[], &[], output);
    }
    let value = [&encode_address_family(key.address_family)[..], &key.nlri].concat();
    let mut attributes = Vec::new();
    encode_attribute(attribute::MP_UNREACH_NLRI, &value, &mut attributes);
    encode_update(&[], &attributes, &[], output);
}

/// What a session's announcements depend on.
pub(crate) struct AnnouncementEncoder<'a> {
    pub(crate) peer: &'a PeerConfig,
    pub(crate) local_address: IpAddr,
    pub(crate) has_four_octet_asn: bool,
}

impl AnnouncementEncoder<'_> {
    /// Announces `key`. A FlowSpec route passes `bytes_per_s`, and a unicast route is a blackhole.
    pub(crate) fn encode(&self, key: &RouteKey, bytes_per_s: u64, output: &mut Vec<u8>) {
        let AddressFamily {
            family,
            is_flowspec,
        } = key.address_family;
        let is_multiprotocol = key.address_family != AddressFamily::IPV4_UNICAST;
        let next_hop = match self.peer.get_blackhole_next_hop(family, self.local_address) {
            // RFC 8955, section 4.
            _ if is_flowspec => Vec::new(),
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        };
        let (as_path, as4_path) = self.encode_as_paths();

        // MP_REACH_NLRI is first (RFC 7606, section 5.1), and the others ascend by type code.
        let mut attributes = Vec::new();
        if is_multiprotocol {
            let mut value = encode_address_family(key.address_family);
            value.push(convert_length(next_hop.len()));
            value.extend(&next_hop);
            value.push(0); // Reserved.
            value.extend(&key.nlri);
            encode_attribute(attribute::MP_REACH_NLRI, &value, &mut attributes);
        }
        encode_attribute(attribute::ORIGIN, &[ORIGIN_IGP], &mut attributes);
        encode_attribute(attribute::AS_PATH, &as_path, &mut attributes);
        if !is_multiprotocol {
            encode_attribute(attribute::NEXT_HOP, &next_hop, &mut attributes);
        }
        if self.peer.is_internal() {
            encode_attribute(
                attribute::LOCAL_PREF,
                &DEFAULT_LOCAL_PREF.to_be_bytes(),
                &mut attributes,
            );
        }
        let communities = self.encode_communities(is_flowspec);
        if !communities.is_empty() {
            encode_attribute(attribute::COMMUNITIES, &communities, &mut attributes);
        }
        if is_flowspec {
            let action = [TRAFFIC_RATE_BYTES, (bytes_per_s as f32).to_be_bytes()].concat();
            encode_attribute(attribute::EXTENDED_COMMUNITIES, &action, &mut attributes);
        }
        if let Some(as4_path) = as4_path {
            encode_attribute(attribute::AS4_PATH, &as4_path, &mut attributes);
        }
        let plain_nlri = if is_multiprotocol { &[][..] } else { &key.nlri };
        encode_update(&[], &attributes, plain_nlri, output);
    }

    /// Returns `AS_PATH`, and `AS4_PATH` if the router needs it (RFC 6793, section 4.2.2).
    fn encode_as_paths(&self) -> (Vec<u8>, Option<Vec<u8>>) {
        let encode_path = |asn: &[u8]| [&ONE_AS_SEQUENCE, asn].concat();
        let four_octet_path = encode_path(&self.peer.local_asn.to_be_bytes());
        match u16::try_from(self.peer.local_asn) {
            // An empty path passes a router's FlowSpec validation (RFC 9117, section 4.1).
            _ if self.peer.is_internal() => (Vec::new(), None),
            _ if self.has_four_octet_asn => (four_octet_path, None),
            Ok(asn) => (encode_path(&asn.to_be_bytes()), None),
            Err(_) => (encode_path(&AS_TRANS.to_be_bytes()), Some(four_octet_path)),
        }
    }

    fn encode_communities(&self, is_flowspec: bool) -> Vec<u8> {
        let mut communities = Vec::new();
        if !is_flowspec {
            communities.put_u32(BLACKHOLE);
            communities.put_u32(NO_EXPORT);
        }
        if !self.peer.propagate {
            communities.put_u32(NO_ADVERTISE);
        }
        communities
    }
}
