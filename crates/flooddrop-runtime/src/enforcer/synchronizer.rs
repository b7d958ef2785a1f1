//! Keeps the data plane's rules equal to the filter's, and reports when they are not.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::alerts::AlertCode;
use crate::context::AgentContext;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    /// The kernel may hold the rules of an earlier process. This one cannot withdraw them yet, so
    /// it lets their lease end.
    #[default]
    NotStarted,
    Synchronized,
    Failed,
}

#[derive(Default)]
pub(super) struct Synchronizer {
    state: Mutex<State>,
    /// Why the last synchronization left rules unenforced.
    failure: Mutex<Option<String>>,
    /// The data plane's total at the last renewal.
    lost_sample_count: AtomicU64,
}

impl Synchronizer {
    /// Returns whether this process has changed the filter.
    pub(super) fn has_started(&self) -> bool {
        *self.state.lock() != State::NotStarted
    }

    /// Call it after each change of the filter, before the change is reported.
    pub(super) fn synchronize_rules(&self, context: &AgentContext) {
        let (state, message) = match context.data_plane.synchronize_rules() {
            Ok(unenforced) => (
                State::Synchronized,
                unenforced.first().map(|id| {
                    format!(
                        "rules that do not fit in the data plane, and are not enforced: {}, including {id}",
                        unenforced.len()
                    )
                }),
            ),
            Err(error) => (
                State::Failed,
                Some(format!("the data plane refused the rules, so every packet passes: {error}")),
            ),
        };
        *self.state.lock() = state;
        *self.failure.lock() = message;
        self.update_alert(context);
    }

    fn update_alert(&self, context: &AgentContext) {
        let message = self.failure.lock().clone().or_else(|| {
            let name = context.sources.find_detached_interface()?;
            Some(format!("the interface {name:?} is missing or cannot be attached, so no rule is enforced on it"))
        });
        context
            .alerts
            .set_alert(AlertCode::RulesNotEnforced, message);
    }

    /// Renews the lease of this process's rules, or retries a failed synchronization.
    pub(super) fn renew_lease(&self, context: &AgentContext) {
        let state = *self.state.lock();
        match state {
            State::NotStarted => {}
            State::Synchronized => context.data_plane.renew_lease(),
            State::Failed => self.synchronize_rules(context),
        }
        let status = context.data_plane.get_status();
        // A renewal can fail to load an index that the filter has rebuilt.
        let has_failure = self.failure.lock().is_some();
        if state == State::Synchronized && has_failure != (status.unenforced_rule_count > 0) {
            self.synchronize_rules(context);
        }
        context.sources.set_interfaces(status.attachments);
        self.update_alert(context);
        let total = status.lost_sample_count;
        let lost_count =
            total.saturating_sub(self.lost_sample_count.swap(total, Ordering::Relaxed));
        context
            .counters
            .samples_dropped
            .add_count(lost_count.try_into().unwrap_or(usize::MAX));
    }
}
