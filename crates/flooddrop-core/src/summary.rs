//! The contract between the detector's summary and the site exchange that carries it.

use crate::{ServerId, ValueError};

/// What the servers of a site exchange each round.
pub trait MergeableSummary: Clone {
    /// Adds another server's contribution. Commutative and associative, so that the same
    /// contributors give the same result in every exchange topology. Not idempotent.
    fn merge(&mut self, other: &Self);

    /// Reduces a complete merge to the size that is sent to every server. Deterministic. Every
    /// exchange calls it exactly once per round, after the last [`merge`](Self::merge).
    fn compact(&mut self);

    /// Returns the server for whose work on this merge the others will wait. It is sent the merge first.
    fn get_first_recipient(&self) -> Option<ServerId> {
        None
    }

    /// Appends the encoding to `buffer`. Decoding it gives an equal summary.
    fn encode(&self, buffer: &mut Vec<u8>);

    /// Decodes untrusted bytes, with time and memory proportional to their length.
    fn decode(bytes: &[u8]) -> Result<Self, ValueError>;
}
