//! The I/O shell around [`flooddrop_node::Node`]: everything that an agent needs to drop a flood.
//!
//! | thread | work | may wait for |
//! | --- | --- | --- |
//! | `control` | the node, site datagrams, log connections, samples | nothing |
//! | `enforcer` | the high-water mark, filter changes, events | the disk, for a bounded time |
//! | `storage` | writes to the data directory, then the enforcer's steps that waited for them | the disk |

mod alerts;
mod context;
mod control;
mod control_client;
mod counters;
mod enforcer;
mod error;
mod exporter_batches;
#[cfg(test)]
mod fixtures;
mod meter;
mod onset_monitor;
mod runtime;
mod sample_queue;
mod server_alerts;
mod sources;
mod storage;
mod subsampler;
mod tap;
mod traffic;
mod worker;

pub use alerts::{AlertCode, AlertSet, SiteFlags};
pub use context::AgentContext;
pub use control::ControlOutputs;
pub use control_client::{ControlClient, ControlStopped};
pub use counters::{AtomicCounter, AtomicCounters, Counters};
pub use error::{AgentError, bind_address};
pub use exporter_batches::{BatchSpans, ExporterId, MAX_BATCH_INTERVAL};
pub use meter::{
    METER_INTERVAL, PacketTotals, PortKey, RuleTraffic, TopTotals, TrafficMeter, TrafficProfile,
};
pub use runtime::{AgentRuntime, build_executor};
pub use server_alerts::list_alerts;
pub use sources::{SourceKind, SourceRegistry, SourceStatus};
pub use storage::{WriteQueue, read_valid_records, record_file};
pub use subsampler::Subsampler;
pub use tap::{ServerTap, TapPurpose};
pub use traffic::{TRAFFIC_INTERVAL, TrafficPoint, TrafficSeries};
pub use worker::AgentWorker;
