//! Rebuilds a large index on a temporary thread, while the writer keeps editing the old one.

use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{io, mem};

use crate::SharedState;
use crate::index::{Index, IndexEdit, Workspace};
use crate::store::RuleStore;

/// The thread takes the writer's lock after a pass that found at most this many changed rules.
const MAX_FINAL_CHANGE_COUNT: usize = 16;
/// If the rules change as fast as the thread follows, it takes the lock after this many passes.
const MAX_PASS_COUNT: usize = 64;

/// Starts a thread that rebuilds the index after `delay`, or once it is unparked. It gives up as soon
/// as it is not the writer's `rebuild_thread`.
pub(crate) fn spawn_rebuild(shared: &Arc<SharedState>, delay: Duration) -> io::Result<Thread> {
    let shared = Arc::downgrade(shared);
    let builder = thread::Builder::new().name("filter-rebuild".to_owned());
    let handle = builder.spawn(move || {
        thread::park_timeout(delay);
        rebuild_index(&shared)
    })?;
    Ok(handle.thread().clone())
}

fn is_current_thread(thread: &Thread) -> bool {
    thread.id() == thread::current().id()
}

/// An index, and the rules that it holds.
struct RebuiltIndex {
    rules: RuleStore,
    index: Index,
    /// A copy of `index` for the standby snapshot.
    standby_index: Index,
    workspace: Workspace,
}

impl RebuiltIndex {
    /// Applies the differences from `current_rules`, and returns their number.
    fn follow_rules(&mut self, current_rules: &RuleStore) -> usize {
        let mut change_count = 0;
        self.rules
            .replay_changes(current_rules, |slot, old_rule, new_rule| {
                let edit = IndexEdit {
                    slot,
                    old_rule: old_rule.map(Into::into),
                    new_rule: new_rule.map(Into::into),
                };
                self.index.apply_edit(&edit, &mut self.workspace);
                change_count += 1;
            });
        self.standby_index.replay_changes(&self.index, |_| {});
        change_count
    }
}

/// Copies the published rules to `rules`. Returns `None` if the rebuild is no longer needed.
fn fetch_rules(shared: &Weak<SharedState>, rules: &mut RuleStore) -> Option<()> {
    let shared = shared.upgrade()?;
    rules.copy_changes(&shared.published.load().rules);
    // Checked after the copy: a writer that replaces the whole store cancels the rebuild first.
    let writer = shared.writer.lock();
    writer
        .rebuild_thread
        .as_ref()
        .is_some_and(is_current_thread)
        .then_some(())
}

fn rebuild_index(shared: &Weak<SharedState>) -> Option<()> {
    let (mut current_rules, mut workspace) = (RuleStore::default(), Workspace::default());
    fetch_rules(shared, &mut current_rules)?;
    let mut rebuilt = RebuiltIndex {
        index: Index::build(&current_rules, &mut workspace.rng),
        rules: current_rules.clone(),
        standby_index: Index::default(),
        workspace,
    };
    // The first pass also clones the index, which takes time even if no rule has changed.
    for pass_index in 0..MAX_PASS_COUNT {
        fetch_rules(shared, &mut current_rules)?;
        if rebuilt.follow_rules(&current_rules) <= MAX_FINAL_CHANGE_COUNT && pass_index > 0 {
            break;
        }
    }
    // The old indexes end up in `rebuilt`, so they are freed after the lock is released.
    publish_index(&*shared.upgrade()?, &mut rebuilt)
}

fn publish_index(shared: &SharedState, rebuilt: &mut RebuiltIndex) -> Option<()> {
    let mut writer = shared.writer.lock();
    writer
        .rebuild_thread
        .take_if(|thread| is_current_thread(thread))?;
    let publisher = &mut writer.publisher;
    publisher.publish_edit(&shared.published, |snapshot| {
        rebuilt.follow_rules(&snapshot.rules);
        mem::swap(&mut snapshot.index, &mut rebuilt.index);
    });
    let standby = publisher.wait_for_standby(&shared.published.load())?;
    mem::swap(&mut standby.index, &mut rebuilt.standby_index);
    Some(())
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Action, FilterChange, Origin, Rule, RuleId};

    use super::*;
    use crate::Filter;
    use crate::index::Condition;

    fn build_upsert(id: u64) -> FilterChange {
        let rule = Rule::new(
            RuleId::Global(id),
            Origin::Operator,
            Action::Drop,
            format!("dst_addr=192.0.2.1 src_port={id}").parse().unwrap(),
        );
        FilterChange::Upsert {
            rule: Arc::new(rule),
            observe: false,
        }
    }

    #[test]
    fn thread_publishes_a_current_index_without_a_further_change() {
        let filter = Filter::new();
        let assess_condition = || filter.0.published.load().index.assess_condition();
        filter.apply((0..1000).map(build_upsert));
        let mut writer = filter.0.writer.lock();
        writer.apply_changes(
            (0..800).map(|id| FilterChange::Remove(RuleId::Global(id))),
            &filter.0,
        );
        assert!(assess_condition() == Condition::Outdated);
        writer.rebuild_thread.as_ref().unwrap().unpark();
        drop(writer);
        while filter.0.writer.lock().rebuild_thread.is_some() {
            thread::yield_now();
        }
        assert!(assess_condition() == Condition::Current);
        assert_eq!(filter.0.published.load().index.get_rule_count(), 200);
    }
}
