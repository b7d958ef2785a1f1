//! Returns the working memory of a large batch to the kernel.
//!
//! An import's parts and decoded rules are freed between the allocations that stay, where glibc keeps
//! them resident. `journal/rule-store.md` has the measurements.

use std::thread;

use flooddrop_node::{EventBatch, EventKind};

/// A batch with fewer rules leaves only a few megabytes behind.
const MIN_RULE_COUNT: usize = 50_000;
/// The other threads have freed their part within this many renewals of the lease, which are seconds.
const DELAY_TICK_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct HeapTrimmer {
    /// The rules applied since the last tick.
    rule_count: usize,
    remaining_tick_count: u32,
}

impl HeapTrimmer {
    pub(super) fn record_batch(&mut self, batch: &EventBatch) {
        self.rule_count += match batch.events.first().map(|event| &event.kind) {
            Some(EventKind::Snapshot { rules, .. }) => rules.len(),
            _ => batch.events.len(),
        };
    }

    /// Call it once a second.
    pub(super) fn handle_tick(&mut self) {
        if std::mem::take(&mut self.rule_count) >= MIN_RULE_COUNT {
            self.remaining_tick_count = DELAY_TICK_COUNT;
        } else if self.remaining_tick_count > 0 {
            self.remaining_tick_count -= 1;
            if self.remaining_tick_count == 0 {
                // Without the thread, the memory only stays resident.
                drop(
                    thread::Builder::new()
                        .name("heap-trim".to_owned())
                        .spawn(trim_heap),
                );
            }
        }
    }
}

#[cfg_attr(
    target_env = "gnu",
    expect(unsafe_code, reason = "the standard library has no binding")
)]
fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` has no preconditions, and releases only free memory.
    unsafe {
        libc::malloc_trim(0);
    }
}
