//! Scripted and seeded simulations of a fleet.

mod catch_up;
mod ended_rules;
mod fixture;
mod fleet_exchange;
mod leader_failures;
mod local_rules;
mod log_clock;
mod merged_rules;
mod observed_floods;
mod operator;
mod operator_reports;
mod overload;
mod overrides;
mod partial_faults;
mod paused_relays;
mod publishing;
mod rounds;
mod rule_scope;
mod saturation;
mod seeds;
mod startup;
mod withdrawal;
