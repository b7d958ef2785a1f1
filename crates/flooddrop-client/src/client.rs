//! Requests to one agent's HTTP API.

use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use ureq::http::{Response, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::{Agent, Body, RequestBuilder};

use crate::agent_clock::record_date_header;
use crate::arguments::WriteOptions;
use crate::format::format_text;
use crate::query::QueryParameters;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the 10 s in which an agent answers a write, and the wait of `watch`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RESPONSE_BYTES: u64 = 1 << 30;

/// A request that changes state, with its JSON body.
#[derive(Clone, Copy)]
pub(crate) enum WriteMethod<'a> {
    Post(&'a dyn Display),
    PostEmpty,
    Put(&'a dyn Display),
    PutIfMatch(&'a dyn Display, &'a str),
    PutEmpty,
    Delete,
}

pub(crate) struct Client {
    agent: Agent,
    base_url: String,
    authorization: String,
}

impl Client {
    /// Calls `read_authority_pem` only for an HTTPS URL.
    pub(crate) fn new(
        url: &str,
        token: &str,
        read_authority_pem: impl FnOnce() -> Result<String>,
    ) -> Result<Self> {
        let uri: Uri = url
            .parse()
            .with_context(|| format!("--api-url {url:?} is not a URL"))?;
        // A proxy or a redirect would hand the token to another host.
        let mut config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(REQUEST_TIMEOUT));
        match uri.scheme_str() {
            Some("https") => config = config.tls_config(build_tls_config(&read_authority_pem()?)?),
            Some("http") => ensure!(
                is_loopback(&uri),
                "--api-url {url} would send the token unencrypted; use https://"
            ),
            _ => bail!("--api-url {url:?} must start with http:// or https://"),
        }
        Ok(Self {
            agent: config.build().into(),
            base_url: url.trim_end_matches('/').to_owned(),
            authorization: format!("Bearer {token}"),
        })
    }

    pub(crate) fn check_probe(&self, path: &str) -> Result<()> {
        let request = self
            .agent
            .get(self.build_url(path))
            .config()
            .timeout_global(Some(PROBE_TIMEOUT))
            .build();
        self.read_response(request.call(), "").map(drop)
    }

    pub(crate) fn get_response(
        &self,
        path: &str,
        query: &QueryParameters,
    ) -> Result<Response<Vec<u8>>> {
        self.read_response(
            self.prepare_request(self.agent.get(self.build_url(path)), query)
                .call(),
            "",
        )
    }

    pub(crate) fn query_json(&self, path: &str, query: &QueryParameters) -> Result<Value> {
        parse_body(&self.get_response(path, query)?)
    }

    pub(crate) fn get_json(&self, path: &str) -> Result<Value> {
        self.query_json(path, &QueryParameters::default())
    }

    /// Sends a `POST` that changes nothing.
    pub(crate) fn post_query(
        &self,
        path: &str,
        query: &QueryParameters,
        body: &Value,
    ) -> Result<Value> {
        let request = self.prepare_request(self.agent.post(self.build_url(path)), query);
        parse_body(&self.read_response(request.send(body.to_string()), "")?)
    }

    pub(crate) fn send_write(
        &self,
        path: &str,
        write: WriteMethod<'_>,
        options: &WriteOptions,
    ) -> Result<Value> {
        let key = options.get_idempotency_key();
        let url = self.build_url(path);
        let (mut request, body) = match write {
            WriteMethod::Post(body) => (self.agent.post(url), body.to_string()),
            WriteMethod::PostEmpty => (self.agent.post(url), String::new()),
            WriteMethod::Put(body) => (self.agent.put(url), body.to_string()),
            WriteMethod::PutIfMatch(body, tag) => (
                self.agent.put(url).header("If-Match", tag),
                body.to_string(),
            ),
            WriteMethod::PutEmpty => (self.agent.put(url), String::new()),
            WriteMethod::Delete => (self.agent.delete(url).force_send_body(), String::new()),
        };
        if let Some(fingerprint) = &options.fingerprint {
            request = request.header("Idempotency-Fingerprint", fingerprint);
        }
        let query = QueryParameters::default()
            .with_optional("user", options.get_user())
            .with_optional("reason", options.reason.as_ref())
            .with_optional("dry_run", options.is_dry_run.then_some(true));
        let result = self
            .prepare_request(request, &query)
            .header("Idempotency-Key", format!("{key}{}", options.part))
            .send(&body);
        let retry_hint = match write {
            // The body depends on the current state, so a retry with the same key would be refused.
            WriteMethod::Put(_) | WriteMethod::PutIfMatch(..) => {
                "\nIt is safe to repeat the command.".to_owned()
            }
            _ => format!("\nTo retry without applying it twice, add --idempotency-key {key}"),
        };
        parse_body(&self.read_response(result, &retry_hint)?)
    }

    fn build_url(&self, path: &str) -> String {
        format!("{}{path}", self.base_url)
    }

    fn prepare_request<B>(
        &self,
        request: RequestBuilder<B>,
        query: &QueryParameters,
    ) -> RequestBuilder<B> {
        request
            .header("Authorization", &self.authorization)
            .query_pairs(query.0.clone())
    }

    /// Appends `retry_hint` to the errors after which a write's outcome is unknown.
    fn read_response(
        &self,
        result: Result<Response<Body>, ureq::Error>,
        retry_hint: &str,
    ) -> Result<Response<Vec<u8>>> {
        let (head, body) = result
            .and_then(|response| {
                let (head, body) = response.into_parts();
                if let Some(date) = head.headers.get("date") {
                    record_date_header(date.to_str().unwrap_or_default());
                }
                Ok((
                    head,
                    body.into_with_config()
                        .limit(MAX_RESPONSE_BYTES)
                        .read_to_vec()?,
                ))
            })
            .map_err(|error| {
                anyhow::anyhow!(
                    "no reply from the agent at {}: {error}{retry_hint}",
                    self.base_url
                )
            })?;
        if head.status.is_success() {
            return Ok(Response::from_parts(head, body));
        }
        let error: Value = serde_json::from_slice(&body)
            .with_context(|| format!("{} answered {}", self.base_url, head.status))?;
        let hint = if head.status.is_server_error() {
            retry_hint
        } else if head.status == 401 {
            "\nTo use another token, set --token-file."
        } else {
            ""
        };
        // The user wrote options, not the JSON body that the message locates the error in.
        let message = format_text(&error["message"]).replace("confirm_broad", "--confirm-broad");
        let message = message
            .split(" at line 1 column ")
            .next()
            .unwrap_or_default();
        bail!("{message} ({}){hint}", format_text(&error["error"]))
    }
}

pub(crate) fn parse_body(response: &Response<Vec<u8>>) -> Result<Value> {
    serde_json::from_slice(response.body()).context("the reply is not JSON")
}

fn is_loopback(uri: &Uri) -> bool {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost"
        || host
            .parse::<IpAddr>()
            .is_ok_and(|address| address.is_loopback())
}

fn build_tls_config(authority_pem: &str) -> Result<TlsConfig> {
    let mut certificates = Vec::new();
    for item in parse_pem(authority_pem.as_bytes()) {
        if let PemItem::Certificate(certificate) = item.context("--ca-file is not PEM")? {
            certificates.push(certificate);
        }
    }
    ensure!(!certificates.is_empty(), "--ca-file has no certificate");
    #[expect(deprecated, reason = "the provider that the nodes use")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    Ok(TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&certificates))
        .unversioned_rustls_crypto_provider(provider)
        .build())
}
