//! Requests to one agent's HTTP API.

use std::fmt::Display;
use std::io::Read;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use ureq::http::{Response, Uri};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::typestate::WithBody;
use ureq::{Agent, Body, RequestBuilder};

use crate::agent_clock::record_date_header;
use crate::arguments::WriteOptions;
use crate::format::format_text;
use crate::query::QueryParameters;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the 10 s in which an agent answers a write, and the wait of `watch`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// For the transfer of what a stream has buffered by its end.
const STREAM_ALLOWANCE: Duration = Duration::from_mins(2);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RESPONSE_BYTES: u64 = 1 << 30;
/// The log uploads no shorter list in parts, since its JSON is longer than its encoding.
const MIN_UPLOAD_BYTES: usize = 32 << 10;
/// These take about the 2 minutes for which the log keeps a part.
const MAX_UPLOAD_ATTEMPTS: usize = 12;
/// An agent that is slow to check a body answers before the log, with a 503 that shows no progress.
/// So a body gets at least one retry for each multiple of this size.
const BYTES_PER_ATTEMPT: usize = 2 << 20;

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

    /// Sends a `POST` whose reply takes about `duration`, and returns the reader of its body.
    pub(crate) fn open_stream(
        &self,
        path: &str,
        query: &QueryParameters,
        body: &Value,
        duration: Duration,
    ) -> Result<impl Read + use<>> {
        let request = self.prepare_request(self.agent.post(self.build_url(path)), query);
        let request = (request.config().timeout_global(None))
            .timeout_recv_response(Some(duration.saturating_add(STREAM_ALLOWANCE)))
            .timeout_recv_body(Some(duration.saturating_add(STREAM_ALLOWANCE)))
            .build();
        match request.send(body.to_string()) {
            Ok(response) if response.status().is_success() => {
                Ok(response.into_body().into_reader())
            }
            result => Err(self
                .read_response(result, "")
                .expect_err("the status is no success")),
        }
    }

    /// A long list can take the log more than one request's timeout. It is sent again with the same
    /// idempotency key while each 503 differs from the last, since that names the saved parts.
    pub(crate) fn send_write(
        &self,
        path: &str,
        write: WriteMethod<'_>,
        options: &WriteOptions,
    ) -> Result<Value> {
        let body = match write {
            WriteMethod::Post(body) | WriteMethod::Put(body) | WriteMethod::PutIfMatch(body, _) => {
                body.to_string()
            }
            WriteMethod::PostEmpty | WriteMethod::PutEmpty | WriteMethod::Delete => String::new(),
        };
        let retry_hint = match write {
            // The body depends on the current state, so a retry with the same key would be refused.
            WriteMethod::Put(_) | WriteMethod::PutIfMatch(..) => {
                "\nIt is safe to repeat the command.".to_owned()
            }
            _ => format!(
                "\nTo retry without applying it twice, add --idempotency-key {}",
                options.get_idempotency_key()
            ),
        };
        let mut errors = Vec::new();
        loop {
            let result = self.prepare_write(path, write, options).send(&body);
            let is_resumable = body.len() >= MIN_UPLOAD_BYTES
                && errors.len() + 1 < MAX_UPLOAD_ATTEMPTS
                && (result.as_ref()).is_ok_and(|response| response.status() == 503);
            match self.read_response(result, &retry_hint) {
                Err(error)
                    if is_resumable
                        && (errors.last() != Some(&error.to_string())
                            || errors.len() < body.len() / BYTES_PER_ATTEMPT) =>
                {
                    errors.push(error.to_string());
                }
                // A 429 or 401 says only that this attempt saved nothing.
                Err(error) if !errors.is_empty() && !error.to_string().ends_with(&retry_hint) => {
                    bail!(
                        "{error}\nAn earlier attempt got 503, and may have been saved.{retry_hint}"
                    )
                }
                response => return parse_body(&response?),
            }
        }
    }

    fn prepare_write(
        &self,
        path: &str,
        write: WriteMethod<'_>,
        options: &WriteOptions,
    ) -> RequestBuilder<WithBody> {
        let key = options.get_idempotency_key();
        let url = self.build_url(path);
        let mut request = match write {
            WriteMethod::Post(_) | WriteMethod::PostEmpty => self.agent.post(url),
            WriteMethod::Put(_) | WriteMethod::PutEmpty => self.agent.put(url),
            WriteMethod::PutIfMatch(_, tag) => self.agent.put(url).header("If-Match", tag),
            WriteMethod::Delete => self.agent.delete(url).force_send_body(),
        };
        if let Some(fingerprint) = &options.fingerprint {
            request = request.header("Idempotency-Fingerprint", fingerprint);
        }
        let query = QueryParameters::default()
            .with_optional("user", options.get_user())
            .with_optional("reason", options.reason.as_ref())
            .with_optional("dry_run", options.is_dry_run.then_some(true));
        self.prepare_request(request, &query)
            .header("Idempotency-Key", format!("{key}{}", options.part))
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// Sends a body of `body_bytes` to a server that answers with the statuses and messages of
    /// `replies`. Returns the result, after checking that each reply was used under one key.
    fn send_to_mock(body_bytes: usize, replies: &[(u16, &str)]) -> Result<Value> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let replies: Vec<_> = (replies.iter())
            .map(|(status, message)| (*status, serde_json::json!({"message": message}).to_string()))
            .collect();
        let (reply_count, (key_sender, keys)) = (replies.len(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            for (status, body) in replies {
                let mut stream = BufReader::new(listener.accept().unwrap().0);
                let lines = stream.by_ref().lines().map(Result::unwrap);
                for line in lines.take_while(|line| !line.is_empty()) {
                    if line.starts_with("idempotency-key") {
                        key_sender.send(line).unwrap();
                    }
                }
                stream.read_exact(&mut vec![0; body_bytes]).unwrap();
                let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length");
                write!(stream.get_mut(), "{head}: {}\r\n\r\n{body}", body.len()).unwrap();
            }
        });
        let client = Client::new(&url, "token", || unreachable!()).unwrap();
        let body = " ".repeat(body_bytes);
        let result = client.send_write("/", WriteMethod::Put(&body), &WriteOptions::default());
        let keys: Vec<_> = keys.try_iter().collect();
        assert_eq!(keys, vec![keys[0].clone(); reply_count]);
        result
    }

    #[test]
    fn a_long_list_is_sent_again_while_its_upload_advances() {
        let advancing = [(503, "5 of 9"), (503, "8 of 9"), (200, "saved")];
        send_to_mock(MIN_UPLOAD_BYTES, &advancing).unwrap();
        let without_progress = [(503, "timeout"), (503, "timeout"), (200, "saved")];
        send_to_mock(2 * BYTES_PER_ATTEMPT, &without_progress).unwrap();
        for (body_bytes, replies, expected) in [
            (MIN_UPLOAD_BYTES, &[(503, "0 of 9"); 2][..], "0 of 9"),
            (
                MIN_UPLOAD_BYTES,
                &[(503, "late"), (429, "busy")],
                "may have been saved",
            ),
            (10, &[(503, "no leader")], "no leader"),
        ] {
            let error = send_to_mock(body_bytes, replies).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
