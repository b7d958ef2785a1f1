//! Tells the clients' SYNs in a baseline from those that an earlier flood has left there.

use std::collections::BTreeMap;

use flooddrop_core::{PacketHeader, protocol};

use crate::parameters::PARAMETERS;
use crate::protocols::{PacketKind, is_client_syn};
use crate::statistics::Headers;

pub(crate) fn is_syn(header: &PacketHeader) -> bool {
    PacketKind::from_header(header) == PacketKind::Syn
}

/// Removes the SYNs that no common stack sends, at each address whose TCP packets are mostly SYNs.
pub(crate) fn remove_flood_syns(headers: &mut Vec<&PacketHeader>) {
    let mut surpluses = BTreeMap::<u128, i64>::new();
    for header in headers
        .iter()
        .filter(|header| header.protocol == protocol::TCP)
    {
        *surpluses.entry(header.dst_addr).or_default() += if is_syn(header) { 1 } else { -1 };
    }
    headers.retain(|header| {
        !is_syn(header)
            || is_client_syn(header)
            || surpluses[&header.dst_addr] < PARAMETERS.vectors.min_syn_surplus_count
    });
}

pub(crate) fn select_client_syns<'a>(headers: &Headers<'a>) -> Vec<&'a PacketHeader> {
    let mut syns = headers.to_vec();
    remove_flood_syns(&mut syns);
    syns.retain(|header| is_syn(header));
    syns
}
