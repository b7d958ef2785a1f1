//! Posts the start, the growth and the end of each flood, while this server holds the lease.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use flooddrop_core::number::format_count;
use flooddrop_detect::AttackEventKind;
use flooddrop_runtime::AlertCode;
use serde_json::json;
use tokio::time::sleep;

use super::table::PendingNotification;
use super::tracker::AttackTracker;
use super::webhook_client::{DeliveryError, WebhookMessage};
use crate::attack_record::get_event_name;
use crate::blocking::run_blocking;
use crate::query::IncidentSummary;
use crate::view::AttackView;

/// A notification that is this old gets no retry.
const DELIVERY_TIMEOUT: Duration = Duration::from_mins(15);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A server whose requests have failed for this long may be the only one that is cut off.
const LEASE_FAILURE_TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for every other server to request the lease.
const LEASE_YIELD_DURATION: Duration = Duration::from_secs(2);
/// A notification that is this old raises an alert.
const OVERDUE_AGE: Duration = Duration::from_secs(30);

fn build_message(notification: &PendingNotification, site_name: &str) -> WebhookMessage {
    let (event_name, record) = (get_event_name(notification.kind), &notification.record);
    let incident = (notification.incident.clone())
        .unwrap_or_else(|| IncidentSummary::from_record(record, site_name));
    let (sites, reason) = match incident.site_count {
        1 => (
            site_name.to_owned(),
            format!(": {}", record.describe_status()),
        ),
        count => {
            let rest = if count > incident.sites.len() {
                ", …"
            } else {
                ""
            };
            let sites = format!("{count} sites ({}{rest})", incident.sites.join(", "));
            (sites, " at the worst site".to_owned())
        }
    };
    let text = format!(
        "flooddrop: {} at {sites}: {}pps, {}bit/s to {} ({}{reason})",
        event_name.replace('_', " "),
        format_count(incident.peak_pps as f64),
        format_count(incident.peak_bps as f64),
        incident.victim,
        json!(incident.status).as_str().unwrap_or_default(),
    );
    let suffix = match notification.kind {
        AttackEventKind::Updated => format!("-{}", notification.announcement.sequence),
        AttackEventKind::Started | AttackEventKind::Ended => String::new(),
    };
    let attack = AttackView::from(record);
    let body = json!({
        "type": event_name, "text": text, "site_name": site_name, "attack": attack, "incident": incident,
    });
    WebhookMessage {
        id: format!("{}-{event_name}{suffix}", record.format_id()),
        body: body.to_string(),
    }
}

impl AttackTracker {
    pub(super) fn update_webhook_alert(&self) {
        let notification = self.table.lock().find_notification(Instant::now());
        let is_overdue = notification.is_some_and(|pending| pending.age >= OVERDUE_AGE);
        let message = "the webhook's receiver has not accepted a notification of this site";
        let alerts = &self.context.alerts;
        alerts.set_alert(
            AlertCode::WebhookFailing,
            is_overdue.then(|| message.to_owned()),
        );
    }

    /// Never returns.
    pub(super) async fn deliver_notifications(&self) {
        let (mut lease, mut last_attempt) = (self.lease_deadline.subscribe(), None);
        while lease.changed().await.is_ok() {
            if let Some(url) = &self.context.config.agent.webhook_url {
                self.deliver_pending_notifications(url.as_str(), &mut last_attempt)
                    .await;
            }
        }
    }

    /// A retry repeats the figures of `last_attempt`, so that one `Idempotency-Key` has one body.
    async fn deliver_pending_notifications(
        &self,
        url: &str,
        last_attempt: &mut Option<PendingNotification>,
    ) {
        let begin_notification = || self.table.lock().begin_notification(Instant::now());
        let (counters, mut progress_time) = (&self.context.counters, Instant::now());
        while self.holds_lease()
            && let Some(mut notification) = begin_notification()
        {
            if let Some(last) = last_attempt.take_if(|last| last.has_same_key(&notification)) {
                notification = PendingNotification {
                    age: notification.age,
                    ..last
                };
            }
            let notification = &*last_attempt.insert(notification);
            let is_sent = !notification.announcement.is_covered();
            let result = if is_sent {
                self.attempt_delivery(url, notification).await
            } else {
                Ok(())
            };
            match result {
                Ok(()) => counters.webhook_deliveries.add_count(is_sent.into()),
                Err(DeliveryError::Permanent(_)) => {
                    counters.webhook_lost_notifications.add_count(1);
                }
                // Keeping the lease makes the whole site wait.
                Err(DeliveryError::Throttled(delay)) => {
                    sleep(delay.clamp(MIN_RETRY_DELAY, DELIVERY_TIMEOUT)).await;
                    continue;
                }
                Err(DeliveryError::Transient(_)) => {
                    // The delay depends only on the age, so it keeps growing when the lease passes on.
                    sleep((notification.age / 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
                    if progress_time.elapsed() >= LEASE_FAILURE_TIMEOUT {
                        return self.yield_lease().await;
                    }
                    continue;
                }
            }
            self.update_table(|table| table.complete_notification(notification));
            self.sync_requested.notify_one();
            progress_time = Instant::now();
        }
    }

    async fn attempt_delivery(
        &self,
        url: &str,
        notification: &PendingNotification,
    ) -> Result<(), DeliveryError> {
        let has_expired = notification.age >= DELIVERY_TIMEOUT;
        // After a long downtime, the receiver still lists the attack as ongoing.
        if has_expired && notification.kind != AttackEventKind::Ended {
            return Err(DeliveryError::Permanent(
                "the notification has expired".to_owned(),
            ));
        }
        let config = &self.context.config;
        let message = build_message(notification, &config.site_name);
        let (id, url) = (message.id.clone(), url.to_owned());
        let secret = config.agent.webhook_secret.clone();
        let result = run_blocking(move || message.send_request(&url, secret.as_ref())).await;
        result.map_err(|error| {
            self.context.counters.webhook_failed_attempts.add_count(1);
            // The URL is left out because it usually contains a secret.
            tracing::warn!(%error, notification = id, "a webhook request failed");
            if has_expired {
                DeliveryError::Permanent(error.to_string())
            } else {
                error
            }
        })
    }

    async fn yield_lease(&self) {
        self.is_yielding_lease.store(true, Ordering::Relaxed);
        self.sync_requested.notify_one();
        sleep(LEASE_YIELD_DURATION).await;
        self.is_yielding_lease.store(false, Ordering::Relaxed);
        self.sync_requested.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_attack_record;

    #[test]
    fn each_notification_has_its_own_id_and_gives_both_rates() {
        for (kind, expected_id) in [
            (
                AttackEventKind::Started,
                "3-00000000000000ab-attack_started",
            ),
            (
                AttackEventKind::Updated,
                "3-00000000000000ab-attack_updated-2",
            ),
        ] {
            let record = build_attack_record("192.0.2.1");
            let notification = PendingNotification {
                kind,
                announcement: crate::query::Announcement::new(2, &record),
                record,
                incident: None,
                age: Duration::ZERO,
            };
            let message = build_message(&notification, "ams");
            assert_eq!(message.id, expected_id);
            let text = "at ams: 2.50Mpps, 800Mbit/s to 192.0.2.1 (mitigated: rules drop it)";
            assert!(message.body.contains(text), "{}", message.body);
        }
    }
}
