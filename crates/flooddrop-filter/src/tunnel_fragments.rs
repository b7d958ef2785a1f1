//! Drops the later fragments of a tunnel packet whose first fragment was dropped. They would fill
//! the receiver's reassembly memory, and no other fragmented packet would arrive.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use flooddrop_core::frame::ParsedPacket;
use flooddrop_core::{Fragment, Verdict};

const TABLE_LENGTH: usize = 256;
/// The sender may soon use the identification for another datagram.
const RETENTION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct TunnelFragments {
    hasher: foldhash::quality::RandomState,
    /// The frame index, the datagram's hash and the kind of each fragment in the current chunk.
    fragments: Vec<(usize, u64, Fragment)>,
    /// The hash of each datagram whose first fragment was dropped, and the time of that.
    dropped_datagrams: Vec<Option<(u64, Instant)>>,
}

impl TunnelFragments {
    /// Records the frame at `index`, which is from a tunnel source, if it is a fragment.
    pub(crate) fn add_packet(&mut self, index: usize, packet: &ParsedPacket) {
        let header = &packet.header;
        if header.fragment() == Fragment::First || header.is_later_tunnel_fragment() {
            let hash = self
                .hasher
                .hash_one((header.src_addr, header.dst_addr, packet.fragment_id));
            self.fragments.push((index, hash, header.fragment()));
        }
    }

    /// Gives each later fragment of the chunk the verdict of its first fragment, if that was a drop.
    pub(crate) fn propagate_drops(&mut self, verdicts: &mut [Verdict]) {
        if self.fragments.is_empty() {
            return;
        }
        self.dropped_datagrams.resize(TABLE_LENGTH, None);
        let now = Instant::now();
        for (index, hash, fragment) in self.fragments.drain(..) {
            let entry = &mut self.dropped_datagrams[(hash >> 32) as usize % TABLE_LENGTH];
            if fragment == Fragment::First {
                *entry = (verdicts[index] == Verdict::Drop).then_some((hash, now));
            } else if entry.is_some_and(|(other, time)| other == hash && now - time < RETENTION) {
                verdicts[index] = Verdict::Drop;
            }
        }
    }
}
