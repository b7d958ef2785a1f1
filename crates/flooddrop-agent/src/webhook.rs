//! Posts the start and the end of each attack to the operator's URL, in order, with retries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flooddrop_core::number::format_count;
use flooddrop_detect::AttackEventKind;
use serde_json::json;
use tokio::sync::mpsc;

use crate::attacks::{AttackRecord, get_event_name};
use crate::context::{AgentContext, run_blocking};
use crate::counters::AtomicCounters;
use crate::view::{AttackView, format_attack_id};

const QUEUE_LENGTH: usize = 1024;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A notification that is this old gets no further attempt.
const DELIVERY_TIMEOUT: Duration = Duration::from_mins(15);
/// Statuses that refuse the body itself. A retry cannot succeed, and would block later notifications.
const PERMANENT_FAILURE_STATUSES: [u16; 3] = [400, 413, 422];

#[derive(Clone)]
struct Notification {
    idempotency_key: String,
    body: String,
    deadline: Instant,
}

impl Notification {
    fn new(kind: AttackEventKind, record: &AttackRecord, site_name: &str) -> Self {
        let (event_name, attack) = (get_event_name(kind), &record.report.attack);
        let text = format!(
            "flooddrop: {} at {site_name}: {}pps to {} ({})",
            event_name.replace('_', " "),
            format_count(attack.peak_pps as f64),
            attack.victim,
            json!(attack.status).as_str().unwrap_or_default()
        );
        Self {
            idempotency_key: format!("{}-{event_name}", format_attack_id(record)),
            body: json!({"type": event_name, "text": text, "site_name": site_name, "attack": AttackView::from(record)}).to_string(),
            deadline: Instant::now() + DELIVERY_TIMEOUT,
        }
    }

    fn send_request(&self, url: &str) -> Result<(), ureq::Error> {
        // A followed redirect would turn the POST into a GET, and report it as delivered.
        let config = ureq::Agent::config_builder()
            .timeout_global(Some(REQUEST_TIMEOUT))
            .max_redirects(0);
        let request = config
            .build()
            .new_agent()
            .post(url)
            .header("Idempotency-Key", &self.idempotency_key);
        let status = request
            .content_type("application/json")
            .send(&self.body)?
            .status();
        if status.is_success() {
            Ok(())
        } else {
            Err(ureq::Error::StatusCode(status.as_u16()))
        }
    }

    async fn deliver_with_retries(self, url: &str, counters: &AtomicCounters) {
        let mut delay = FIRST_RETRY_DELAY;
        while Instant::now() < self.deadline {
            let (notification, url) = (self.clone(), url.to_owned());
            let Err(error) = run_blocking(move || notification.send_request(&url)).await else {
                return counters.webhook_deliveries.add_count(1);
            };
            counters.webhook_failed_attempts.add_count(1);
            // The URL is left out because it usually contains a secret.
            tracing::warn!(%error, notification = self.idempotency_key, "a webhook request failed");
            if matches!(error, ureq::Error::StatusCode(status) if PERMANENT_FAILURE_STATUSES.contains(&status))
            {
                break;
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
        counters.webhook_lost_notifications.add_count(1);
    }
}

pub(crate) struct Webhook {
    context: Arc<AgentContext>,
    queue: mpsc::Sender<Notification>,
}

impl Webhook {
    /// Starts the delivery task, if `agent.webhook_url` is set.
    pub(crate) fn start_if_configured(context: &Arc<AgentContext>) -> Option<Self> {
        let url = context.config.agent.webhook_url.clone()?;
        let (queue, mut notifications) = mpsc::channel::<Notification>(QUEUE_LENGTH);
        let task_context = Arc::clone(context);
        tokio::spawn(async move {
            while let Some(notification) = notifications.recv().await {
                notification
                    .deliver_with_retries(url.as_str(), &task_context.counters)
                    .await;
            }
        });
        Some(Self {
            context: Arc::clone(context),
            queue,
        })
    }

    pub(crate) fn queue_notification(&self, kind: AttackEventKind, record: &AttackRecord) {
        if self
            .queue
            .try_send(Notification::new(
                kind,
                record,
                &self.context.config.site_name,
            ))
            .is_err()
        {
            self.context
                .counters
                .webhook_lost_notifications
                .add_count(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::http::{HeaderMap, HeaderValue, StatusCode};
    use parking_lot::Mutex;

    use super::*;
    use crate::Counters;
    use crate::fixtures::build_attack_report;

    /// Returns each request's key and body, and the counters, for a receiver that answers `statuses`.
    async fn deliver_notification(
        statuses: &'static [StatusCode],
    ) -> (Vec<(HeaderValue, String)>, Counters) {
        let requests = Arc::new(Mutex::new(Vec::new()));
        let received = Arc::clone(&requests);
        let receive_request = async move |headers: HeaderMap, body: String| {
            let mut received = received.lock();
            received.push((headers["idempotency-key"].clone(), body));
            (statuses[received.len() - 1], [("location", "/")])
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(receive_request)).into_future(),
        );

        let record = AttackRecord {
            report: build_attack_report("192.0.2.1"),
            is_active: true,
        };
        let counters = AtomicCounters::default();
        Notification::new(AttackEventKind::Started, &record, "ams")
            .deliver_with_retries(&url, &counters)
            .await;

        (requests.lock().clone(), counters.get_snapshot())
    }

    #[tokio::test]
    async fn refused_body_is_not_sent_again() {
        let (requests, counters) =
            deliver_notification(&[StatusCode::BAD_REQUEST, StatusCode::OK]).await;
        assert_eq!(
            (requests.len(), counters.webhook_lost_notifications),
            (1, 1)
        );
    }

    #[tokio::test]
    async fn failed_request_is_repeated_with_the_same_key_and_body() {
        let (requests, counters) = deliver_notification(&[
            StatusCode::BAD_GATEWAY,
            StatusCode::FOUND,
            StatusCode::NO_CONTENT,
        ])
        .await;
        assert_eq!(requests, vec![requests[0].clone(); 3]);
        assert_eq!(requests[0].0, "3-00000000000000ab-attack_started");
        assert!(
            requests[0]
                .1
                .contains("attack started at ams: 2.50Mpps to 192.0.2.1 (mitigated)")
        );
        assert_eq!(
            (
                counters.webhook_failed_attempts,
                counters.webhook_deliveries
            ),
            (2, 1)
        );
    }
}
