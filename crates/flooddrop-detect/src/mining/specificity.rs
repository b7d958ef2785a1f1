//! How far a vector's match may reach beyond its victims, which depends on what else it could match.

use flooddrop_core::{Connection, Field, Match, Prefix, ValueRange};
use itertools::Itertools;

use super::Miner;
use crate::protocols::{
    Defect, FIRST_EPHEMERAL_PORT, find_defect, is_from_amplifier, is_reflected,
};
use crate::statistics::Headers;

/// The address bits that divide a prefix into the parts that a flood must all reach.
pub(super) const QUARTER_BITS: u8 = 2;
pub(super) const EIGHTH_BITS: u8 = 3;

fn is_constant(signature: &Match, field: Field) -> bool {
    signature.get_range(field).is_some_and(ValueRange::is_exact)
}

/// Returns whether `signature` has a constant source port, length or payload. Any new service may match another.
pub(super) fn is_specific(signature: &Match) -> bool {
    [Field::SrcPort, Field::Length, Field::PayloadPrefix]
        .into_iter()
        .any(|field| is_constant(signature, field))
}

/// Returns whether the evidence in single packets of `flood` holds for all that `signature` matches.
fn implies_evidence(signature: &Match, flood: &Headers) -> bool {
    let Some(example) = flood.iter().find(|header| signature.matches(header)) else {
        return false;
    };
    let has_constant = |field| is_constant(signature, field);
    let has_constant_flags = (signature.tcp_flags).is_some_and(|flags| flags.mask == u8::MAX);
    let is_malformed = match find_defect(example) {
        Some(Defect::Flags) => has_constant_flags,
        Some(Defect::SynWithoutOptions) => has_constant_flags && has_constant(Field::Length),
        Some(Defect::SynWindow) => has_constant_flags && has_constant(Field::TcpWindow),
        _ => false,
    };
    // A client may have an amplifier's port by chance, but not its message too. The evidence must not
    // rest on a field that `signature` lacks, or the rule would match ordinary NTP packets.
    let mut requested = **example;
    requested.dst_port = FIRST_EPHEMERAL_PORT;
    if !has_constant(Field::PayloadPrefix) {
        requested.payload_prefix = 0;
    }
    let is_amplified = is_from_amplifier(example)
        && is_reflected(&requested)
        && has_constant(Field::SrcPort)
        && (has_constant(Field::Length) || has_constant(Field::PayloadPrefix));
    (signature.connection)
        .is_some_and(|states| states == Connection::Closed.into() || is_malformed || is_amplified)
}

/// Returns whether each of the `1 << bit_count` equal parts of `prefix` has one of `victims`.
pub(super) fn has_victim_in_each_part(prefix: Prefix, bit_count: u8, victims: &[Prefix]) -> bool {
    let inside = victims.iter().filter(|victim| prefix.covers(victim));
    let length = prefix.length() + bit_count;
    let parts = inside.map(|victim| victim.truncate(length).bits());
    parts.unique().count() >= 1 << bit_count
}

impl Miner<'_> {
    /// Returns whether the rule for `flood` at `prefix` would match no packet that a service can use,
    /// not even one that starts later.
    pub(super) fn matches_no_service(
        &self,
        signature: &Match,
        flood: &Headers,
        prefix: Prefix,
    ) -> bool {
        let mut signature = signature.clone();
        for field in self.list_changing_fields(&signature, &vec![prefix].into()) {
            signature.set_range(field, None);
        }
        implies_evidence(&signature, flood)
    }
}
