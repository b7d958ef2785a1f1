//! The kernel for any processor. The compiler vectorizes parts of it for the baseline target.

use std::array;

use flooddrop_core::PacketHeader;

use super::{GROUP_LENGTH, Kernel, NodeGroup};
use crate::pattern::{Pattern, RangeBound};
use crate::tree::{Block, NodeKind};

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Kernel for Portable {
    #[inline]
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline]
    fn match_ranges(self, pattern: &Pattern, header: &PacketHeader) -> bool {
        let (addresses, masks) = (pattern.get_addresses(), pattern.get_address_masks());
        let mismatch = (header.dst_addr ^ addresses[0]) & masks[0]
            | (header.src_addr ^ addresses[1]) & masks[1];
        let values = RangeBound::from_header(header).to_lanes();
        let (min, max) = (pattern.min.to_lanes(), pattern.max.to_lanes());
        let excess = (0..values.len()).fold(0, |excess, index| {
            excess
                | min[index].saturating_sub(values[index])
                | values[index].saturating_sub(max[index])
        });
        mismatch | u128::from(excess) == 0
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
