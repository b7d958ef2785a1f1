//! The lease that lets one server of a site at a time send webhooks.

use std::time::{Duration, Instant};

use flooddrop_core::ServerId;

pub(super) const LEASE_DURATION: Duration = Duration::from_secs(3);
/// A server that needs the lease asks once a second. It leaves the queue after this long.
const WAITER_TIMEOUT: Duration = Duration::from_secs(2);

/// The coordinator's record of the server that may send notifications, and until when.
#[derive(Default)]
pub(super) struct WebhookLease {
    holder: Option<(ServerId, Instant)>,
    /// In the order of their first requests, each with the time of its latest. Otherwise servers
    /// that cannot reach the receiver could pass the lease among themselves.
    waiters: Vec<(ServerId, Instant)>,
}

impl WebhookLease {
    /// Grants, renews or releases the lease. Returns whether `server` holds it.
    pub(super) fn handle_request(
        &mut self,
        now: Instant,
        server: ServerId,
        needs_lease: bool,
    ) -> bool {
        match self
            .waiters
            .iter_mut()
            .find(|(waiter, _)| *waiter == server)
        {
            Some((_, request_time)) => *request_time = now,
            None => self.waiters.push((server, now)),
        }
        self.waiters
            .retain(|(_, request_time)| now - *request_time < WAITER_TIMEOUT);
        self.holder.take_if(|(_, deadline)| *deadline <= now);
        let is_available = self.holder.unwrap_or(self.waiters[0]).0 == server;
        if is_available {
            self.holder = needs_lease.then_some((server, now + LEASE_DURATION));
        }
        if is_available || !needs_lease {
            self.waiters.retain(|(waiter, _)| *waiter != server);
        }
        is_available && needs_lease
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_goes_to_the_server_that_has_waited_longest() {
        let (now, mut lease) = (Instant::now(), WebhookLease::default());
        for (server, needs_lease, expected) in [
            (1, true, true),
            (2, true, false),
            (3, true, false),
            (1, false, false),
            (1, true, false),
            (2, true, true),
            (2, false, false),
            (1, true, false),
        ] {
            assert_eq!(
                lease.handle_request(now, ServerId(server), needs_lease),
                expected
            );
        }
        // Server 3 has stopped asking.
        assert!(lease.handle_request(now + LEASE_DURATION, ServerId(1), true));
    }

    #[test]
    fn lease_passes_on_after_a_release_or_a_timeout() {
        let (now, mut lease) = (Instant::now(), WebhookLease::default());
        assert!(lease.handle_request(now, ServerId(1), true));
        assert!(!lease.handle_request(now, ServerId(2), false));
        assert!(!lease.handle_request(now, ServerId(2), true));
        assert!(!lease.handle_request(now, ServerId(1), false));
        assert!(lease.handle_request(now, ServerId(2), true));
        assert!(lease.handle_request(now + LEASE_DURATION, ServerId(1), true));
    }
}
