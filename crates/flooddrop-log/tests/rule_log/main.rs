//! Tests of the rule log through its public API.

mod capacity;
mod failover;
mod fixture;
mod fleet;
mod fuzz;
mod lifecycle;
mod lifecycle_model;
mod network;
mod requests;
mod stream;
