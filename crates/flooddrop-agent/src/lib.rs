//! The agent that runs on every edge server. It joins [`flooddrop_runtime`], which detects and
//! drops, with [`flooddrop_management`], which serves the API on a thread of its own.
//!
//! A packet processor needs only this crate. With `default-features = false` it leaves out the
//! dashboard. It classifies through one worker per packet thread:
//!
//! ```no_run
//! use flooddrop_agent::{Agent, AgentConfig, PacketHeader, Verdict};
//!
//! let agent = Agent::start(AgentConfig::load("/etc/flooddrop/agent.toml".as_ref())?)?;
//! let mut worker = agent.create_worker("eth0 queue 0");
//! let headers = [PacketHeader::default(); 64];
//! let mut verdicts = [Verdict::Pass; 64];
//! worker.classify(&headers, &mut verdicts);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod agent;
mod kernel;
mod key_renewal;

pub use agent::{Agent, AgentHandle, run_agent};
pub use flooddrop_config::AgentConfig;
pub use flooddrop_core::frame::LinkType;
pub use flooddrop_core::{PacketHeader, RuleId, Sample, Verdict};
pub use flooddrop_filter::{Attachment, Counter, DataPlane, DataPlaneStatus, Filter, Totals};
pub use flooddrop_management::{Alert, Event, EventSubscription, EventsLost, Status};
pub use flooddrop_node::{DestinationModes, EnforcedRule, EventKind, PolicyChange, SnapshotRules};
pub use flooddrop_runtime::{AgentError, AgentWorker, Counters, SourceKind, SourceStatus};
pub use kernel::{detach_data_plane, prepare_data_plane};
