//! One server's list of its site's attacks, with their site-wide IDs and webhook progress. It has no I/O.

mod entry;
mod identity;
mod incidents;
mod notifications;
mod storage;
#[cfg(test)]
mod tests;

pub(super) use self::entry::AttackStep;
pub(super) use self::identity::{AttackRecordTable, START_UP_PERIOD};
pub(super) use self::notifications::PendingNotification;
