//! Tests of the rule log through its public API.

mod agreement;
mod blackholes;
mod capacity;
mod clock_offset;
mod directory;
mod egress;
mod failover;
mod feature_level;
mod feeds;
mod fixture;
mod fleet;
mod fuzz;
mod inventory;
mod lifecycle;
mod lifecycle_model;
mod preconditions;
mod requests;
mod sets;
mod slow_links;
mod stream;
mod tokens;
mod upload;
mod withdrawal;
