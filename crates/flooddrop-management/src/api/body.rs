//! Reads and parses request bodies, within limits on size, time and total memory.

use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use futures_util::StreamExt;
use http_body::{Frame, SizeHint};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::{ApiError, ApiResult, ErrorCode};
use super::state::Api;
use crate::blocking::run_blocking;

const MAX_BODY_BYTES: usize = 32_000_000;
/// A feed cannot be split. This holds a million IPv6 addresses, each with a TTL and a mode.
const MAX_FEED_BODY_BYTES: usize = 128_000_000;
/// A longer body needs a permit, and is parsed on the blocking pool.
const LARGE_BODY_BYTES: usize = 128 << 10;
/// The number of large bodies that are read or parsed at a time.
pub(super) const MAX_LARGE_BODIES: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_mins(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// While no permit is free, a large body that sends nothing for this long is refused.
const CONTENDED_READ_TIMEOUT: Duration = Duration::from_secs(3);
const PERMIT_TIMEOUT: Duration = Duration::from_secs(8);

/// The policy has its own permits, so that no upload delays a change to observe mode.
static POLICY_PERMITS: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Arc::new(Semaphore::new(2)));

/// A JSON object, whatever the `Content-Type`.
pub(super) struct JsonBody<T>(pub(super) T);

impl<T: DeserializeOwned + Send + 'static> FromRequest<Arc<Api>> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, api: &Arc<Api>) -> ApiResult<Self> {
        let declared_length =
            usize::try_from(request.body().size_hint().lower()).unwrap_or(usize::MAX);
        let permits = match request.uri().path() {
            "/v1/policy" => &*POLICY_PERMITS,
            _ => &api.large_body_permits,
        };
        let max_bytes = if request.uri().path().starts_with("/v1/feeds/") {
            MAX_FEED_BODY_BYTES
        } else {
            MAX_BODY_BYTES
        };
        let mut chunks = request.into_body().into_data_stream();
        let result = timeout(
            READ_TIMEOUT,
            read_body(&mut chunks, declared_length, max_bytes, permits),
        )
        .await;
        let result = result.map_err(|_| {
            ErrorCode::InvalidRequest.with_message(format!(
                "the request body did not arrive within {READ_TIMEOUT:?}"
            ))
        })?;
        match result? {
            (data, None) => parse_json(&data),
            (data, Some(_permit)) => run_blocking(move || parse_json(&data)).await,
        }
        .map(Self)
    }
}

async fn read_body(
    chunks: &mut BodyDataStream,
    declared_length: usize,
    max_bytes: usize,
    permits: &Arc<Semaphore>,
) -> ApiResult<(Vec<u8>, Option<OwnedSemaphorePermit>)> {
    let (mut data, mut permit) = (Vec::new(), None);
    loop {
        let length = declared_length.max(data.len());
        if length > max_bytes {
            return Err(ErrorCode::TooLarge.with_message(format!(
                "the request body has at least {length} bytes, but the limit is {max_bytes}"
            )));
        }
        if length > LARGE_BODY_BYTES && permit.is_none() {
            let acquisition = timeout(PERMIT_TIMEOUT, Arc::clone(permits).acquire_owned()).await;
            permit = acquisition
                .map_err(|_| {
                    ErrorCode::Overloaded.with_message(
                        "this agent is busy with other large request bodies; nothing was saved",
                    )
                })?
                .ok();
        }
        data.reserve(length - data.len());
        let Ok(chunk) = timeout(CONTENDED_READ_TIMEOUT, chunks.next()).await else {
            if permit.is_some() && permits.available_permits() == 0 {
                return Err(ErrorCode::Overloaded.with_message(format!(
                    "the request body stalled for {CONTENDED_READ_TIMEOUT:?}; nothing was saved"
                )));
            }
            continue;
        };
        match chunk {
            Some(Ok(chunk)) => data.extend_from_slice(&chunk),
            Some(Err(error)) => {
                return Err(ErrorCode::InvalidRequest
                    .with_message(format!("cannot read the request body: {error}")));
            }
            None => return Ok((data, permit)),
        }
    }
}

/// Middleware that reads the rest of a refused request while its reply is sent. Most clients finish
/// sending before they read, and would otherwise see a reset connection instead of the reply.
pub(super) async fn drain_unread_body(request: Request) -> Request {
    request.map(|body| {
        if body.is_end_stream() {
            body
        } else {
            Body::new(DrainOnDrop(body))
        }
    })
}

struct DrainOnDrop(Body);

impl HttpBody for DrainOnDrop {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for DrainOnDrop {
    fn drop(&mut self) {
        if !self.0.is_end_stream()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut chunks = std::mem::take(&mut self.0).into_data_stream();
            runtime.spawn(timeout(DRAIN_TIMEOUT, async move {
                while let Some(Ok(_)) = chunks.next().await {}
            }));
        }
    }
}

fn parse_json<T: DeserializeOwned>(data: &[u8]) -> ApiResult<T> {
    let data = data.strip_prefix("\u{feff}".as_bytes()).unwrap_or(data);
    flooddrop_core::number::check_count_literals(str::from_utf8(data).unwrap_or_default())?;
    let error = match serde_json::from_slice(data) {
        Ok(Object(value)) => return Ok(value),
        Err(error) => error,
    };
    // Tracking the path allocates for every key, so only a failed body is parsed that way.
    let located = serde_path_to_error::deserialize::<_, Object<T>>(
        &mut serde_json::Deserializer::from_slice(data),
    );
    Err(ErrorCode::InvalidRequest.with_message(
        located
            .err()
            .map_or_else(|| error.to_string(), |error| error.to_string()),
    ))
}

/// A struct that must be written as a JSON object. Serde also accepts an array of the field values,
/// so that `[]` would be the default policy.
pub(super) struct Object<T>(pub(super) T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor(PhantomData))
    }
}

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = Object<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
        T::deserialize(MapAccessDeserializer::new(map)).map(Object)
    }
}

/// An array of at most `LIMIT` objects. The body limit alone would admit ten million `{}`.
pub(super) struct ObjectList<T, const LIMIT: usize>(pub(super) Vec<T>);

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for ObjectList<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Visitor<'de> for ObjectList<T, LIMIT> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of JSON objects")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<Self, A::Error> {
        while let Some(Object(element)) = elements.next_element()? {
            if self.0.len() == LIMIT {
                return Err(Error::custom(format!(
                    "the array exceeds the limit of {LIMIT} elements"
                )));
            }
            self.0.push(element);
        }
        Ok(self)
    }
}
