//! One signed webhook request. The signature follows the Standard Webhooks specification.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use flooddrop_config::WebhookSecret;
use flooddrop_net::host::read_system_unix_ms;
use ring::hmac;
use ureq::http::{HeaderValue, Uri, header};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Statuses that refuse the body itself. A retry cannot succeed, and would block later notifications.
const PERMANENT_FAILURE_STATUSES: [u16; 3] = [400, 413, 422];

/// The system's roots, or Mozilla's on a system that has none.
static ROOT_CERTIFICATES: LazyLock<RootCerts> = LazyLock::new(|| {
    let certificates = rustls_native_certs::load_native_certs().certs;
    if certificates.is_empty() {
        return RootCerts::WebPki;
    }
    RootCerts::from(
        certificates
            .iter()
            .map(|der| Certificate::from_der(der).to_owned()),
    )
});

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum DeliveryError {
    #[error("{0}; the notification is discarded")]
    Permanent(String),
    #[error("the receiver asks for a retry after {0:?}")]
    Throttled(Duration),
    #[error("{0}")]
    Transient(String),
}

pub(super) struct WebhookMessage {
    /// The same for every attempt.
    pub(super) id: String,
    pub(super) body: String,
}

impl WebhookMessage {
    /// Blocks until the receiver at `url` has answered.
    pub(super) fn send_request(
        &self,
        url: &str,
        secret: Option<&WebhookSecret>,
    ) -> Result<(), DeliveryError> {
        let timestamp_s = read_system_unix_ms() / 1000;
        let mut request = create_client(url, ureq::Proxy::try_from_env())
            .post(url)
            .content_type("application/json")
            .header("Idempotency-Key", &self.id)
            .header("Webhook-Id", &self.id)
            .header("Webhook-Timestamp", timestamp_s);
        if let Some(secret) = secret {
            request = request.header(
                "Webhook-Signature",
                self.compute_signature(secret, timestamp_s),
            );
        }
        let response = request
            .send(&self.body)
            .map_err(|error| DeliveryError::Transient(error.to_string()))?;
        let (status, retry_after) = (
            response.status(),
            response.headers().get(header::RETRY_AFTER),
        );
        let description = format!("HTTP status {status}");
        if status.is_success() {
            Ok(())
        } else if PERMANENT_FAILURE_STATUSES.contains(&status.as_u16()) {
            Err(DeliveryError::Permanent(description))
        } else if let Some(delay) = retry_after.and_then(parse_retry_after) {
            Err(DeliveryError::Throttled(delay))
        } else {
            Err(DeliveryError::Transient(description))
        }
    }

    fn compute_signature(&self, secret: &WebhookSecret, timestamp_s: u64) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.decode_key());
        let content = format!("{}.{timestamp_s}.{}", self.id, self.body);
        format!("v1,{}", BASE64.encode(hmac::sign(&key, content.as_bytes())))
    }
}

fn create_client(url: &str, proxy: Option<ureq::Proxy>) -> ureq::Agent {
    #[expect(deprecated, reason = "the provider that the nodes use")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls_config = TlsConfig::builder()
        .root_certs(ROOT_CERTIFICATES.clone())
        .unversioned_rustls_crypto_provider(provider);
    ureq::Agent::config_builder()
        .timeout_global(Some(REQUEST_TIMEOUT))
        .http_status_as_error(false)
        // A followed redirect would turn the POST into a GET, and report it as delivered.
        .max_redirects(0)
        .proxy(proxy.filter(|_| !is_loopback_url(url)))
        .tls_config(tls_config.build())
        .build()
        .new_agent()
}

fn is_loopback_url(url: &str) -> bool {
    let uri: Uri = url.parse().unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost")
        || host
            .parse()
            .is_ok_and(|address: IpAddr| address.to_canonical().is_loopback())
}

/// Reads a number of seconds, or a date.
fn parse_retry_after(value: &HeaderValue) -> Option<Duration> {
    let text = value.to_str().ok()?.trim();
    text.parse().ok().map(Duration::from_secs).or_else(|| {
        let time = httpdate::parse_http_date(text).ok()?;
        Some(time.duration_since(SystemTime::now()).unwrap_or_default())
    })
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;

    use super::*;
    use crate::blocking::run_blocking;

    /// The example of the Standard Webhooks reference libraries.
    fn build_message() -> WebhookMessage {
        WebhookMessage {
            id: "msg_p5jXN8AQM9LWM0D4loKWxJek".to_owned(),
            body: r#"{"test": 2432232314}"#.to_owned(),
        }
    }

    #[test]
    fn signature_equals_that_of_the_reference_libraries() {
        let secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw".to_owned();
        assert_eq!(
            build_message().compute_signature(&secret.try_into().unwrap(), 1_614_265_330),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
        );
    }

    #[test]
    fn loopback_receiver_is_not_reached_through_the_proxy() {
        for (url, expected) in [
            ("http://127.0.0.9:80/", false),
            ("https://[::1]/", false),
            ("http://LocalHost/", false),
            ("https://example.com/", true),
        ] {
            let client = create_client(url, ureq::Proxy::new("http://proxy.invalid").ok());
            assert_eq!(client.config().proxy().is_some(), expected, "{url}");
        }
    }

    #[tokio::test]
    async fn reply_decides_whether_and_when_to_retry() {
        let reply_with_status = async |uri: Uri| {
            let status: StatusCode = uri.path()[1..].parse().unwrap();
            let retry_after = match status.as_u16() {
                400 | 429 => "7",
                503 => "Sun, 06 Nov 1994 08:49:37 GMT",
                _ => "",
            };
            (status, [("location", "/200"), ("retry-after", retry_after)])
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router = axum::Router::new().fallback(reply_with_status);
        tokio::spawn(axum::serve(listener, router).into_future());
        let describe = |status| format!("HTTP status {status}");
        for (status, expected) in [
            (
                502,
                Err(DeliveryError::Transient(describe("502 Bad Gateway"))),
            ),
            (302, Err(DeliveryError::Transient(describe("302 Found")))),
            (
                400,
                Err(DeliveryError::Permanent(describe("400 Bad Request"))),
            ),
            (429, Err(DeliveryError::Throttled(Duration::from_secs(7)))),
            (503, Err(DeliveryError::Throttled(Duration::ZERO))),
            (204, Ok(())),
        ] {
            let url = format!("http://{address}/{status}");
            let result = run_blocking(move || build_message().send_request(&url, None));
            assert_eq!(result.await, expected);
        }
    }
}
