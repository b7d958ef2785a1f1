//! Decides which rules a site exports to its routers as FlowSpec routes, with no socket or clock.
//!
//! Each server runs an [`Exporter`], and the site merges their [`UpstreamSummary`] values in its
//! rounds. While the uplink is congested, a rule becomes routes in these steps:
//!
//! | step | module | what happens |
//! | --- | --- | --- |
//! | Rank | `candidates` | One round sums the sampled bit rate of each drop rule |
//! | Group | `group` | With more rules than routes, those of one vector in a /20 or /44 become one |
//! | Widen | `region` | The rule loses the conditions that FlowSpec lacks |
//! | Count | `query` | The next round counts the result against every server's baseline |
//! | Narrow | `narrowing` | If legitimate samples match, they are cut out, and the count repeats |
//! | Agree | `plan` | Every server adds the region to its copy of the site's plan |
//! | Subtract | `exclusion`, `routes` | Each server cuts out its allowlist, and applies the route cap |
//! | Announce | `speakers` | Three servers send their routes to the routers |
//!
//! `journal/upstream-export.md` has the alternatives and the measurements.

mod candidates;
mod exclusion;
mod exporter;
mod group;
mod link;
mod narrowing;
mod plan;
mod query;
mod region;
mod report;
mod routes;
mod speakers;
mod summary;
mod value_set;
mod view;

pub use exporter::{ExportConfig, Exporter, RoundOutcome};
pub use query::{CollateralLimits, DropRule};
pub use report::{Refusal, RouteReport, UpstreamReport};
pub use speakers::{MAX_PEER_COUNT, SESSION_LEASE, SessionSummary};
pub use summary::UpstreamSummary;
pub use view::{RuleState, ServerView};
