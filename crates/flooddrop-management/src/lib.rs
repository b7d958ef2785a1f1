//! What an operator sees of an agent: the HTTP API, attack records, history, fleet view and
//! dashboard. All of it runs on one thread with a blocking pool, and detection never waits for it.
//!
//! Each module uses only those in later rows:
//!
//! | modules | content |
//! | --- | --- |
//! | `api` | The HTTP handlers |
//! | `fleet` | Asks other servers, and answers them |
//! | `inspection` | Runs `top`, captures and reports on a tree of servers |
//! | `report` | Stores the rules' packets, and groups attacks into incidents |
//! | `attacks` | Agrees on attack IDs within the site, and sends webhooks |
//! | `query` | The messages between servers |
//! | `history` | The stored entries |
//! | `view`, `rule_search`, `victims` | JSON forms, searches and sums |
//! | `status`, `events`, `attack_record`, `timeline` | This server's state; recent changes; one attack |

mod api;
mod attack_record;
mod attack_status;
mod attacks;
mod blocking;
mod confinement;
mod events;
#[cfg(test)]
mod fixtures;
mod fleet;
mod history;
mod inspection;
mod management;
mod query;
mod report;
mod rule_search;
mod status;
mod timeline;
mod upstream;
mod victims;
mod view;

pub use events::{Event, EventSubscription, EventsLost};
pub use management::{Management, ManagementInputs};
#[cfg(feature = "synthetic")]
pub use report::synthetic::{SyntheticAttack, write_synthetic_attacks};
pub use status::{Alert, Status};
