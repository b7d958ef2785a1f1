//! A run-length coded set of server IDs.

use flooddrop_core::ServerId;
use serde::{Deserialize, Serialize};

use crate::MAX_SITE_SERVERS;

/// The IDs of a site are consecutive, so the set of all its servers takes a few bytes at any size.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServerSet {
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    /// The number of absent IDs between the previous run and this one.
    gap: u32,
    length: u16,
}

impl ServerSet {
    /// A run takes at most 7 bytes, and the number of runs 2.
    pub(crate) const MAX_ENCODED_BYTES: usize = 7 * MAX_SITE_SERVERS + 2;

    /// Encodes at most [`MAX_SITE_SERVERS`] `servers`, which are in ascending order.
    pub(crate) fn from_sorted(servers: &[ServerId]) -> Self {
        let mut runs: Vec<Run> = Vec::new();
        let mut next_id = 0;
        for &ServerId(id) in servers {
            match runs.last_mut() {
                Some(run) if id == next_id => run.length += 1,
                _ => runs.push(Run {
                    gap: id.wrapping_sub(next_id),
                    length: 1,
                }),
            }
            next_id = id.wrapping_add(1);
        }
        Self { runs }
    }

    /// Returns the first [`MAX_SITE_SERVERS`] IDs.
    pub(crate) fn to_vec(&self) -> Vec<ServerId> {
        let mut next_id = 0_u32;
        let expand_run = |run: &Run| {
            let first_id = next_id.wrapping_add(run.gap);
            next_id = first_id.wrapping_add(run.length.into());
            (0..run.length).map(move |offset| ServerId(first_id.wrapping_add(offset.into())))
        };
        self.runs
            .iter()
            .flat_map(expand_run)
            .take(MAX_SITE_SERVERS)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::encode;

    #[test]
    fn sparse_ids_round_trip() {
        let servers = [0, 1, 2, 7, 9, 10, u32::MAX].map(ServerId);
        assert_eq!(ServerSet::from_sorted(&servers).to_vec(), servers);
    }

    #[test]
    fn consecutive_ids_take_six_bytes() {
        let servers: Vec<_> = (17_000..17_240).map(ServerId).collect();
        assert_eq!(encode(&ServerSet::from_sorted(&servers)).len(), 6);
    }

    #[test]
    fn expansion_is_bounded() {
        let runs = vec![
            Run {
                gap: u32::MAX,
                length: u16::MAX
            };
            100
        ];
        assert_eq!(ServerSet { runs }.to_vec().len(), MAX_SITE_SERVERS);
    }
}
