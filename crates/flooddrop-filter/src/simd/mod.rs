//! The vector operations of the search, and the run-time choice of their implementation.

mod portable;
#[cfg(target_arch = "x86_64")]
mod x86;

use flooddrop_core::PacketHeader;

use crate::pattern::PackedPattern;
use crate::tree::{Block, NodeKind, NodeRef};

/// The number of references that [`Kernel::select_nodes`] takes at once.
pub(crate) const GROUP_LENGTH: usize = 16;

pub(crate) type NodeGroup = [NodeRef; GROUP_LENGTH];

pub(crate) trait Kernel: Copy {
    /// Calls `function` from a function that is compiled for this kernel's instruction set. Only
    /// code that is inlined into `function` benefits.
    fn run_vectorized<R>(self, function: impl FnOnce() -> R) -> R;

    /// Returns whether the key and the flags of `header` meet the conditions of `pattern`.
    fn match_key(self, pattern: &PackedPattern, header: &PacketHeader) -> bool;

    /// Returns a bit for each child of `block` whose ranges contain `header`.
    fn match_block(self, block: &Block, header: &PacketHeader) -> u8;

    /// Copies the `nodes` of `kind` to the start of `output`, and returns their count.
    fn select_nodes(self, nodes: &NodeGroup, kind: NodeKind, output: &mut NodeGroup) -> usize;

    /// Starts to load the cache line at the start of `value`, if the kernel can.
    #[inline(always)]
    fn prefetch_line<T>(self, _value: &T) {}

    /// Returns whether `pattern` contains `header`.
    #[inline(always)]
    fn match_pattern(self, pattern: &PackedPattern, header: &PacketHeader) -> bool {
        if pattern.needs_extension() {
            std::hint::cold_path();
            return self.match_key(pattern, header) & pattern.matches_extension(header);
        }
        self.match_key(pattern, header)
    }
}

/// A computation that is written once for all kernels.
pub(crate) trait KernelTask {
    fn run(self, kernel: impl Kernel);
}

/// An instruction set that this processor supports. The default is the fastest.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(Implementation);

#[derive(Clone, Copy, Debug)]
enum Implementation {
    #[cfg(target_arch = "x86_64")]
    Avx512(x86::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(x86::Avx2),
    Portable,
}

impl InstructionSet {
    /// Returns the supported instruction sets, fastest first.
    pub fn iter_supported() -> impl Iterator<Item = Self> {
        let implementations = [
            #[cfg(target_arch = "x86_64")]
            x86::Avx512::detect().map(Implementation::Avx512),
            #[cfg(target_arch = "x86_64")]
            x86::Avx2::detect().map(Implementation::Avx2),
            Some(Implementation::Portable),
        ];
        implementations.into_iter().flatten().map(Self)
    }

    /// Returns `avx512`, `avx2` or `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(_) => "avx2",
            Implementation::Portable => "portable",
        }
    }

    pub(crate) fn run_task(self, task: impl KernelTask) {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(kernel) => task.run(kernel),
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(kernel) => task.run(kernel),
            Implementation::Portable => task.run(portable::Portable),
        }
    }
}

impl Default for InstructionSet {
    fn default() -> Self {
        Self::iter_supported()
            .next()
            .unwrap_or(Self(Implementation::Portable))
    }
}
