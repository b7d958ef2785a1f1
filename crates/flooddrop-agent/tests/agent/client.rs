//! A blocking API client.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use ureq::http::{HeaderMap, Request};

const WAIT_TIMEOUT: Duration = Duration::from_secs(40);

#[track_caller]
pub(crate) fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_satisfied() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Creates a named token, and returns a client that uses it.
pub(crate) fn create_token(operator: &Client, body: &Value) -> Client {
    let reply = operator.send_request("POST", "/v1/tokens", body);
    operator.with_token(reply.expect_status(201)["token"].as_str().unwrap())
}

pub(crate) fn build_drop_rule(destination: &str) -> Value {
    json!({"action": "drop", "match": {"dst_addr": destination}})
}

/// Returns the value of `key` in each element of `array`.
pub(crate) fn collect_values(array: &Value, key: &str) -> Vec<Value> {
    array
        .as_array()
        .unwrap()
        .iter()
        .map(|element| element[key].clone())
        .collect()
}

pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    pub(crate) body: Vec<u8>,
}

impl Reply {
    /// Checks the status and returns the JSON body.
    #[track_caller]
    pub(crate) fn expect_status(&self, expected_status: u16) -> Value {
        assert_eq!(
            self.status,
            expected_status,
            "{}",
            String::from_utf8_lossy(&self.body)
        );
        assert_eq!(self.headers["content-type"], "application/json");
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub(crate) fn expect_error(
        &self,
        expected_status: u16,
        expected_code: &str,
        expected_text: &str,
    ) {
        let body = self.expect_status(expected_status);
        assert_eq!(body["error"], expected_code);
        assert!(
            body["message"].as_str().unwrap().contains(expected_text),
            "{body} lacks {expected_text:?}"
        );
    }
}

#[derive(Clone)]
pub(crate) struct Client {
    pub(crate) http: ureq::Agent,
    pub(crate) url: String,
    headers: HeaderMap,
}

impl Client {
    pub(crate) fn new(url: String) -> Self {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(WAIT_TIMEOUT));
        Self {
            http: config.build().new_agent(),
            url,
            headers: HeaderMap::new(),
        }
    }

    pub(crate) fn with_header(&self, name: &'static str, value: &str) -> Self {
        let mut client = self.clone();
        client.headers.insert(name, value.parse().unwrap());
        client
    }

    pub(crate) fn with_url(&self, url: String) -> Self {
        Self {
            url,
            ..self.clone()
        }
    }

    pub(crate) fn with_token(&self, token: &str) -> Self {
        self.with_header("authorization", &format!("Bearer {token}"))
    }

    pub(crate) fn send_request(
        &self,
        method: &str,
        path: &str,
        body: &(impl ToString + ?Sized),
    ) -> Reply {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .body(body.to_string())
            .unwrap();
        request.headers_mut().clone_from(&self.headers);
        let (parts, mut body) = self.http.run(request).unwrap().into_parts();
        Reply {
            status: parts.status.as_u16(),
            headers: parts.headers,
            body: body.with_config().read_to_vec().unwrap(),
        }
    }

    #[track_caller]
    pub(crate) fn get_json(&self, path: &str) -> Value {
        self.send_request("GET", path, "").expect_status(200)
    }

    /// Returns the new rule's path.
    #[track_caller]
    pub(crate) fn create_rule(&self, rule: &Value) -> String {
        let reply = self.send_request("POST", "/v1/rules", rule);
        reply.expect_status(201);
        reply.headers["location"].to_str().unwrap().to_owned()
    }

    pub(crate) fn drops_destination(&self, destination: &str) -> bool {
        let reply = self.send_request(
            "POST",
            "/v1/classify",
            &json!({"packets": [{"dst_addr": destination}]}),
        );
        reply.expect_status(200)["verdicts"] == json!(["drop"])
    }

    pub(crate) fn explain_packet(&self, packet: &Value) -> Value {
        self.send_request("POST", "/v1/explain", &json!({"packet": packet}))
            .expect_status(200)
    }

    pub(crate) fn has_alert(&self, code: &str) -> bool {
        collect_values(&self.get_json("/v1/status")["alerts"], "code").contains(&code.into())
    }

    pub(crate) fn read_metric(&self, series: &str) -> u64 {
        let text = String::from_utf8(self.send_request("GET", "/metrics", "").body).unwrap();
        text.lines()
            .find_map(|line| line.strip_prefix(series)?.trim().parse().ok())
            .unwrap()
    }
}
