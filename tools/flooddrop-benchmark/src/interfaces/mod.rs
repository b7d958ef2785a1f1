//! Times each API endpoint and command, on a fleet of real processes.

mod commands;
mod endpoints;
pub(crate) mod large_feed;
pub(crate) mod top;
pub(crate) mod week_report;

pub(crate) use self::commands::time_commands;
pub(crate) use self::endpoints::time_endpoints;

const FLEET_OPTIONS: &str = "--sites 2 --servers-per-site 6 --log-replicas 3 --rule-limit 200000";
