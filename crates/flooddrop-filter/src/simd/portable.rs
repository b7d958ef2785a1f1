//! The kernel for any processor. The compiler vectorizes parts of it for the baseline target.

use std::array;

use flooddrop_core::PacketHeader;

use super::{GROUP_LENGTH, Kernel, NodeGroup};
use crate::pattern::{KEY_LENGTH, PackedPattern, extract_key};
use crate::tree::{Block, NodeKind};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Kernel for Portable {
    #[inline]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline]
    fn match_key(self, pattern: &PackedPattern, header: &PacketHeader) -> bool {
        let (key, [minima, spans]) = (extract_key(header), pattern.get_range_vectors());
        let compute_excess = |index: usize| {
            key[index]
                .wrapping_sub(minima[index])
                .saturating_sub(spans[index])
        };
        (0..KEY_LENGTH).fold(
            u16::from(!pattern.matches_flags(header)),
            |excess, index| excess | compute_excess(index),
        ) == 0
    }

    #[inline]
    fn match_block(self, block: &Block, header: &PacketHeader) -> u8 {
        let keys: [u16; 32] = bytemuck::cast([block.extract_key(header); 8]);
        let (minima, spans) = (block.minima.as_flattened(), block.spans.as_flattened());
        let excess: [u16; 32] = array::from_fn(|index| {
            keys[index]
                .wrapping_sub(minima[index])
                .saturating_sub(spans[index])
        });
        bytemuck::cast::<_, [u64; 8]>(excess)
            .iter()
            .rfold(0, |child_set, excess| {
                child_set << 1 | u8::from(*excess == 0)
            })
    }

    #[inline]
    fn select_nodes(self, nodes: &NodeGroup, kind: NodeKind, output: &mut NodeGroup) -> usize {
        let mut count = 0;
        for &node in nodes {
            output[count % GROUP_LENGTH] = node;
            count += usize::from(node.has_kind(kind));
        }
        count
    }
}
