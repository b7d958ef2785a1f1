//! Membership, summary exchange and datagram authentication inside one site.
//!
//! [`Site`] has no socket and no clock. Its caller passes in datagrams and the time, and polls for
//! datagrams to send, the next timeout and events. It knows a summary only as a
//! [`MergeableSummary`](flooddrop_core::MergeableSummary). `docs/site-exchange.md` describes the
//! protocol.

mod authentication;
mod config;
mod counters;
mod datagram_size;
mod exchange;
mod fragment;
mod membership;
mod redundancy;
mod replay;
mod round_clock;
mod schedule;
mod server_set;
mod site;
mod transport;
mod wire;

pub use config::{ExchangeKind, SiteConfig, SiteError, SiteKey};
pub use counters::{RefusalCause, SiteCounters};
pub use datagram_size::DatagramSize;
pub use fragment::{DATAGRAM_PAYLOAD_BYTES, MAX_SUMMARY_BYTES};
pub use round_clock::RoundTrigger;
pub use site::{Site, SiteEvent};
pub use transport::Transmit;
pub use wire::{MAX_DATAGRAM_BYTES, MAX_MESSAGE_BYTES, peek_sender};

/// The largest number of servers that one site can have.
pub const MAX_SITE_SERVERS: usize = 1024;
