//! Benchmarks that generate scenarios and pass them to `flooddrop run`.

mod agent_cost;
mod cases;
mod chatter;
mod early_rounds;
mod hints;
mod runner;
mod time_to_drop;
mod usage;

pub(crate) use self::usage::read_field;
pub(crate) use agent_cost::AgentCostArguments;
pub(crate) use chatter::ChatterArguments;
pub(crate) use early_rounds::EarlyRoundsArguments;
pub(crate) use hints::HintsArguments;
pub(crate) use time_to_drop::TimeToDropArguments;
