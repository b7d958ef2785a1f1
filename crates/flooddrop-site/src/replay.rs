//! Detection of repeated sequence numbers from one sender session.

use std::collections::VecDeque;

/// A datagram that this many later ones from its sender have overtaken is refused.
const WINDOW_LENGTH: usize = 64;

/// The highest sequence numbers accepted so far, ascending.
///
/// A sender numbers its datagrams to all recipients in one sequence, so the numbers that one
/// recipient sees are sparse and a bitmap would cover too few of them.
#[derive(Default)]
pub(crate) struct ReplayWindow {
    accepted: VecDeque<u64>,
}

impl ReplayWindow {
    /// Records `sequence`. Returns false if it may have been recorded before.
    pub(crate) fn accept_sequence(&mut self, sequence: u64) -> bool {
        let is_full = self.accepted.len() == WINDOW_LENGTH;
        match self.accepted.binary_search(&sequence) {
            Ok(_) => return false,
            Err(0) if is_full => return false,
            Err(index) if is_full => {
                self.accepted.pop_front();
                self.accepted.insert(index - 1, sequence);
            }
            Err(index) => self.accepted.insert(index, sequence),
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn no_sequence_is_accepted_twice_under_reordering() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut window = ReplayWindow::default();
        let mut accepted = BTreeSet::new();
        for base in 0..20_000 {
            let sequence = base + random.random_range(0..300);
            let later_count = accepted.range(sequence..).count();
            let expected = later_count < WINDOW_LENGTH && accepted.insert(sequence);
            assert_eq!(
                window.accept_sequence(sequence),
                expected,
                "sequence {sequence}"
            );
        }
    }
}
