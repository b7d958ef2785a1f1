//! HTTP requests that wait for the API's own timeout, to any agent.

use std::net::Ipv4Addr;
use std::sync::LazyLock;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::fleet::{AGENTS, Fleet, sleep_ms};

/// The API answers within 10 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
/// The `user` of every write but the customer's.
pub(super) const OPERATOR_NAME: &str = "private-operator";

static CLIENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false)
        .max_idle_connections(256)
        .max_idle_connections_per_host(8)
        .timeout_global(Some(REQUEST_TIMEOUT));
    config.build().into()
});

/// A random /16 of 127.0.0.0/8, so that concurrent runs can share the default ports.
static HOST_NETWORK: LazyLock<u8> = LazyLock::new(|| rand::random_range(1..255));

/// Returns the address of the enrolled host with the index `agent`.
pub(super) fn get_host_address(agent: usize) -> Ipv4Addr {
    let [high, low] = u16::try_from(agent).unwrap().to_be_bytes();
    Ipv4Addr::new(127, *HOST_NETWORK, high, low)
}

pub(super) fn get_api_url(fleet: &Fleet, agent: usize) -> String {
    let node = fleet.manifest.nodes.get(agent);
    node.map_or_else(
        || format!("http://{}:7401", get_host_address(agent)),
        |node| node.api_url.clone(),
    )
}

pub(super) fn list_strings(array: &Value) -> Vec<String> {
    serde_json::from_value(array.clone()).unwrap_or_default()
}

#[derive(Clone, Copy)]
pub(super) struct Request<'a> {
    pub(super) method: &'a str,
    pub(super) path: &'a str,
    /// `Value::Null` sends no body.
    pub(super) body: &'a Value,
    /// `None` selects the fleet's current token.
    pub(super) token: Option<&'a str>,
    pub(super) idempotency_key: Option<u64>,
}

/// The last reply to a write.
#[derive(Default)]
pub(super) struct Reply {
    pub(super) agent: usize,
    /// 503 if no reply was definite.
    pub(super) status: u16,
    pub(super) body: Value,
    pub(super) attempt_count: usize,
    pub(super) overload_count: usize,
}

impl<'a> Request<'a> {
    pub(super) fn new(method: &'a str, path: &'a str, body: &'a Value) -> Self {
        Self {
            method,
            path,
            body,
            token: None,
            idempotency_key: None,
        }
    }

    pub(super) fn with_token(self, token: &'a str) -> Self {
        let token = Some(token);
        Self { token, ..self }
    }

    /// Returns the status and the body, or `None` without a complete reply.
    pub(super) fn fetch_bytes(self, fleet: &Fleet, agent: usize) -> Option<(u16, Vec<u8>)> {
        fleet.lock_record().features.request_count += 1;
        let fleet_token = fleet.manifest.get_token();
        let token = self.token.unwrap_or(&fleet_token);
        let mut request = ureq::http::Request::builder()
            .method(self.method)
            .uri(get_api_url(fleet, agent) + self.path)
            .header("Authorization", format!("Bearer {token}"));
        if let Some(key) = self.idempotency_key {
            request = request.header("Idempotency-Key", key);
        }
        let mut response = match self.body {
            Value::Null => CLIENT.run(request.body(()).unwrap()),
            body => CLIENT.run(request.body(body.to_string()).unwrap()),
        }
        .ok()?;
        let body = response.body_mut().read_to_vec().ok()?;
        Some((response.status().as_u16(), body))
    }

    pub(super) fn fetch_reply(self, fleet: &Fleet, agent: usize) -> Option<(u16, Value)> {
        let (status, body) = self.fetch_bytes(fleet, agent)?;
        Some((status, serde_json::from_slice(&body).unwrap_or_default()))
    }

    /// Returns the body of a successful reply.
    pub(super) fn fetch_json(self, fleet: &Fleet, agent: usize) -> Option<Value> {
        let (status, body) = self.fetch_reply(fleet, agent)?;
        (status < 300).then_some(body)
    }

    /// Repeats the write through random agents, with one key, until its outcome is known. A 429,
    /// or a 401 from an agent that is behind, is an outcome only of the first attempt.
    pub(super) fn complete_write(mut self, fleet: &Fleet, random: &mut SmallRng) -> Reply {
        self.idempotency_key = Some(random.random());
        let mut reply = Reply::default();
        let description = format!("{} {} is answered", self.method, self.path);
        fleet.wait_for_recovery(&description, || {
            // A third of the writes go to one agent.
            reply.agent = random.random_range(AGENTS) * usize::from(random.random_bool(0.75));
            reply.attempt_count += 1;
            let answer = self.fetch_reply(fleet, reply.agent);
            (reply.status, reply.body) = answer.unwrap_or((503, Value::Null));
            reply.overload_count += usize::from(reply.status == 429);
            if matches!(reply.status, 401 | 429) && reply.attempt_count > 1 {
                reply.status = 503;
                sleep_ms(200);
            }
            reply.status != 503
        });
        reply
    }

    /// Repeats the write until it is saved, and returns the reply's body.
    pub(super) fn save_write(self, fleet: &Fleet, random: &mut SmallRng) -> Value {
        let mut body = Value::Null;
        let description = format!("{} {} is saved", self.method, self.path);
        fleet.wait_for_recovery(&description, || {
            let reply = self.complete_write(fleet, random);
            body = reply.body;
            reply.status < 300
        });
        body
    }
}

/// Returns the body of a successful `GET` with the fleet's token.
pub(super) fn get_json(fleet: &Fleet, agent: usize, path: &str) -> Option<Value> {
    Request::new("GET", path, &Value::Null).fetch_json(fleet, agent)
}
