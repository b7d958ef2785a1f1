//! One server's logic, with no socket, disk or clock.
//!
//! [`Node`] joins the site exchange, the detector and the rule log's client. It owns the local
//! rules and their repair, the publishing duty, overrides and start-up gating. The agent and the
//! simulator run the same code, and equal inputs give equal outputs.

mod attacks;
mod event;
mod format;
mod gate;
mod local_rules;
mod lost_time;
mod match_index;
mod message;
mod node;
mod output;
mod overrides;
mod publisher;
mod pulse;
mod repair;
mod status;
mod storage;
mod summary;
mod suppressions;

pub use attacks::{AttackNotification, AttackReport};
pub use event::{DestinationModes, EnforcedRule, Event, EventKind, PolicyChange};
pub use flooddrop_log::{Request, RequestId};
pub use gate::EnforcementLevel;
pub use local_rules::MAX_LOCAL_RULES;
pub use node::{Node, NodeConfig};
pub use output::Output;
pub use overrides::{MAX_OVERRIDES, Override, OverrideError, OverrideScope, OverrideTarget};
pub use status::{NodeCounters, NodeStatus, SiteStatus};
pub use storage::{StorageCommand, StoredState};
pub use summary::{SiteTotals, TrafficRates};
