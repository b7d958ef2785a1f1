//! Benchmarks that generate scenarios and pass them to `flooddrop run`.

mod cases;
mod cost;
mod early_rounds;
mod runner;
mod time_to_drop;

pub(crate) use cost::{AgentCostArguments, ChatterArguments};
pub(crate) use early_rounds::EarlyRoundsArguments;
pub(crate) use time_to_drop::TimeToDropArguments;
