//! What a node asks of its I/O shell.

use flooddrop_core::LinkCommand;
use flooddrop_exchange::OutgoingHint;
use flooddrop_log::{Reply, RequestId};
use flooddrop_site::Transmit;

use crate::{AttackNotification, EventBatch, StorageCommand};

/// One action. Carry out actions in order: a record is written before the high-water mark, and the
/// mark before the filter changes.
#[derive(Debug)]
pub enum Output {
    /// Send a datagram from the site's UDP socket.
    Datagram(Transmit),
    /// Act on a connection of the rule log.
    Link(LinkCommand),
    /// Act on a connection of the exchange between sites. Its IDs are separate from the log's.
    ExchangeLink(LinkCommand),
    /// Sign a hint, and send it from the site's UDP socket once the filter has its rule.
    Hint(OutgoingHint),
    /// Write to storage.
    Storage(StorageCommand),
    /// Apply the [`EventBatch::iter_filter_changes`] as its kind requires, then publish the events.
    Apply(EventBatch),
    /// Answer an operator's request.
    Reply(RequestId, Reply),
    /// Record that an attack started or ended.
    Attack(Box<AttackNotification>),
}
