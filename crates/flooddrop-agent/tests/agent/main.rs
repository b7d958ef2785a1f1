//! Agents and a replica on real sockets and disks, driven through the HTTP API.

mod adoption;
mod archivers;
mod attack_status;
mod client;
mod confined_tokens;
mod controls;
mod data_planes;
mod fleet;
mod floods;
mod history_faults;
mod incidents;
mod inspection;
mod large_batches;
mod other_sites;
mod overload;
mod partial_state;
mod past_verdicts;
mod records;
mod reports;
mod requests;
mod rule_totals;
mod rules;
mod status;
mod storage;
mod upgrade;
mod writes;
