//! The checkers that need the scenario's traffic or faults. [`crate::check`] has the others.

mod allowlist;
mod combined_floods;
mod cross_check;
mod mitigation;
mod validity;

pub(super) use self::allowlist::check_allowlist;
pub(super) use self::combined_floods::check_combined_floods;
pub(super) use self::cross_check::check_filter_counters;
pub(super) use self::mitigation::{check_fleet_mitigation, check_site_mitigation};
pub(super) use self::validity::{check_agent_progress, check_run_validity};
