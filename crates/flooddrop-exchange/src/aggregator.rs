//! An aggregator's connections. Any agent is one for as long as delegates connect to it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, LinkCommand, LinkEvent, MonotonicTime, PeerIdentity};

use crate::Links;
use crate::message::{FrameDecoder, encode_frame};
use crate::sums::SumTable;

/// The interval at which every key is sent again. With no keys, that is the heartbeat.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The least interval between frames with changed keys.
const CHANGE_INTERVAL: Duration = Duration::from_millis(20);
/// A site has one connection, or up to three in a small fleet, and more while its delegates change.
/// A further one closes the oldest.
const MAX_SITE_CONNECTION_COUNT: usize = 8;
const MAX_CONNECTION_COUNT: usize = 4096;
/// A connection is closed if this many bytes are queued twice without reaching its socket.
const FLUSH_INTERVAL_BYTES: usize = 512 << 10;

#[derive(Debug)]
struct DelegateLink {
    peer: PeerIdentity,
    decoder: FrameDecoder,
    /// The bytes since the last `Flush` command.
    queued_bytes: usize,
    is_flushing: bool,
}

impl DelegateLink {
    /// Returns false if the delegate has stopped reading.
    fn send_frame(&mut self, id: ConnectionId, frame: &Bytes, links: &mut Links) -> bool {
        links
            .commands
            .push_back(LinkCommand::Send(id, frame.clone()));
        self.queued_bytes += frame.len() + size_of::<Bytes>();
        if self.queued_bytes < FLUSH_INTERVAL_BYTES {
            return true;
        }
        self.queued_bytes = 0;
        links.commands.push_back(LinkCommand::Flush(id));
        !std::mem::replace(&mut self.is_flushing, true)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Aggregator {
    connections: BTreeMap<ConnectionId, DelegateLink>,
    table: SumTable,
    next_refresh_time: MonotonicTime,
    next_change_time: MonotonicTime,
}

impl Aggregator {
    pub(crate) fn handle_event(&mut self, now: MonotonicTime, event: LinkEvent, links: &mut Links) {
        match event {
            LinkEvent::Connected(id, peer) => self.accept_connection(now, id, peer, links),
            LinkEvent::Frame(id, frame) => {
                let Some(link) = self.connections.get_mut(&id) else {
                    return;
                };
                let Some(items) = link.decoder.decode_frame(now, &frame) else {
                    tracing::warn!(peer = %link.peer, "a delegate sent an invalid frame");
                    return self.close_connection(id, links);
                };
                self.table.add_report(now, link.peer.site, items);
            }
            LinkEvent::Receiving(_) => {}
            LinkEvent::Flushed(id) => {
                self.connections
                    .entry(id)
                    .and_modify(|link| link.is_flushing = false);
            }
            LinkEvent::Closed(id) => self.close_connection(id, links),
        }
    }

    fn list_connections(&self, predicate: impl Fn(PeerIdentity) -> bool) -> Vec<ConnectionId> {
        let selected = self
            .connections
            .iter()
            .filter(|(_, link)| predicate(link.peer));
        selected.map(|(id, _)| *id).collect()
    }

    fn accept_connection(
        &mut self,
        now: MonotonicTime,
        id: ConnectionId,
        peer: PeerIdentity,
        links: &mut Links,
    ) {
        let site_connections = self.list_connections(|other| other.site == peer.site);
        if site_connections.len() >= MAX_SITE_CONNECTION_COUNT {
            self.close_connection(site_connections[0], links);
        }
        if self.connections.len() >= MAX_CONNECTION_COUNT {
            return links.commands.push_back(LinkCommand::Close(id));
        }
        let mut link = DelegateLink {
            peer,
            decoder: FrameDecoder::default(),
            queued_bytes: 0,
            is_flushing: false,
        };
        link.send_frame(id, &encode_frame(&self.table.list_states(now)), links);
        self.connections.insert(id, link);
    }

    /// The flood of a site that has failed moves to other sites, so its counts must not remain.
    fn close_connection(&mut self, id: ConnectionId, links: &mut Links) {
        let Some(closed) = self.connections.remove(&id) else {
            return;
        };
        links.commands.push_back(LinkCommand::Close(id));
        if self.connections.is_empty() {
            self.table = SumTable::default();
        } else if self
            .connections
            .values()
            .all(|link| link.peer.site != closed.peer.site)
        {
            self.table.remove_counts(closed.peer.site);
        }
    }

    pub(crate) fn close_revoked(&mut self, links: &mut Links) {
        for id in self.list_connections(|peer| links.revoked.contains(&peer.server)) {
            self.close_connection(id, links);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let change_time = self.table.has_changes().then_some(self.next_change_time);
        let timeout = self
            .next_refresh_time
            .min(change_time.unwrap_or(MonotonicTime::MAX));
        (!self.connections.is_empty()).then_some(timeout)
    }

    pub(crate) fn send_due_updates(&mut self, now: MonotonicTime, links: &mut Links) {
        let is_refresh_due = !self.connections.is_empty() && now >= self.next_refresh_time;
        if is_refresh_due {
            self.next_refresh_time = now + REFRESH_INTERVAL;
            self.table.start_refresh(now);
        }
        if is_refresh_due || (self.table.has_changes() && now >= self.next_change_time) {
            self.next_change_time = now + CHANGE_INTERVAL;
            let frame = encode_frame(&self.table.take_changed_states(now));
            let connections = self.connections.iter_mut();
            let stalled: Vec<_> = connections
                .filter_map(|(id, link)| (!link.send_frame(*id, &frame, links)).then_some(*id))
                .collect();
            for id in stalled {
                self.close_connection(id, links);
            }
        }
    }
}
