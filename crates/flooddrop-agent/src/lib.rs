//! The agent that runs on every edge server: the I/O shell around [`flooddrop_node::Node`].
//!
//! | thread | work | may wait for |
//! | --- | --- | --- |
//! | `control` | the node, site datagrams, log connections, samples | nothing |
//! | `enforcer` | the high-water mark, filter changes, events | the disk, for a bounded time |
//! | `storage` | writes to the data directory, then the enforcer's steps that waited for them | the disk |
//! | `api` | HTTP, fleet queries, history, webhook | its pool of blocking threads |
//!
//! A packet processor embeds the agent and classifies through one worker per packet thread:
//!
//! ```no_run
//! use flooddrop_agent::Agent;
//! use flooddrop_config::AgentConfig;
//! use flooddrop_core::{PacketHeader, Verdict};
//!
//! let agent = Agent::start(AgentConfig::load("/etc/flooddrop/agent.toml".as_ref())?)?;
//! let mut worker = agent.create_worker("eth0 queue 0");
//! let headers = [PacketHeader::default(); 64];
//! let mut verdicts = [Verdict::Pass; 64];
//! worker.classify(&headers, &mut verdicts);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod agent;
mod api;
mod attacks;
mod context;
mod control;
mod counters;
mod enforcer;
mod events;
#[cfg(test)]
mod fixtures;
mod fleet;
mod history;
mod sources;
mod status;
mod storage;
mod view;
mod worker;

pub use agent::{Agent, AgentError, AgentHandle, run_agent};
pub use counters::Counters;
pub use events::{Event, EventSubscription, EventsLost};
pub use flooddrop_node::{DestinationModes, EnforcedRule, EventKind, PolicyChange};
pub use sources::{SourceKind, SourceStatus};
pub use status::{Alert, Status};
pub use worker::AgentWorker;
