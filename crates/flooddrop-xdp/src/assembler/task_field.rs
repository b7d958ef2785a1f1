//! The fields of the kernel's `task_struct` that a program can read. Their offsets differ between
//! kernels, so the kernel fills them in while it loads the program (`Documentation/bpf/llvm_reloc.rst`).

/// A member of the program's own description of `task_struct`.
#[derive(Clone, Copy)]
pub(crate) enum TaskField {
    /// The number of voluntary context switches.
    SleepCount,
    Flags,
    Name,
}

impl TaskField {
    pub(super) const ALL: [Self; 3] = [Self::SleepCount, Self::Flags, Self::Name];
    /// The size of each member in that description. The kernel compares only the kinds of their types.
    pub(super) const BYTES: u32 = 8;

    pub(super) const fn get_kernel_name(self) -> &'static str {
        match self {
            Self::SleepCount => "nvcsw",
            Self::Flags => "flags",
            Self::Name => "comm",
        }
    }

    /// Returns the offset in that description, which the kernel replaces.
    pub(super) const fn get_local_offset(self) -> u32 {
        self as u32 * Self::BYTES
    }
}
