//! `POST /v1/top` and `POST /v1/captures`.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use flooddrop_config::Access;
use flooddrop_core::Match;
use flooddrop_core::number::round_to_u64;
use flooddrop_ingest::capture::{PcapNgEncoder, PcapNgPacket};
use flooddrop_inspect::top::{Dimension, Rates, TopTable};
use flooddrop_net::host::read_system_unix_ms;
use futures_util::stream;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::auth::{OperatorRequest, check_token};
use super::body::JsonBody;
use super::error::{ApiError, ApiResult, ErrorCode};
use super::overrides::send_to_members;
use super::parameters::NoParameters;
use super::reader::Reader;
use super::state::Api;
use crate::history::Note;
use crate::inspection::{CoverageReport, GrantIssuer, SiteServers};
use crate::query::{
    CaptureTask, Coverage, Inspection, MAX_CAPTURE_BYTES, PAYLOAD_DIMENSIONS, PeerQuery, Task,
    TopTask, Update,
};

const DEFAULT_TOP_DURATION_MS: u64 = 1000;
const DEFAULT_ROW_COUNT: usize = 20;
const DEFAULT_DIMENSIONS: [Dimension; 3] = [
    Dimension::Destination,
    Dimension::Field(flooddrop_core::Field::Protocol),
    Dimension::Field(flooddrop_core::Field::DstPort),
];
const DEFAULT_CAPTURE_DURATION_MS: u64 = 30_000;
const DEFAULT_PACKET_COUNT: usize = 10_000;
/// A capture checks its token again after this time. A named token's check asks the control thread.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Bounds the connections that this agent's clients cause, at a few hundred for each request.
pub(super) struct InspectionPermits {
    unconfined: Arc<Semaphore>,
    confined: Arc<Semaphore>,
}

impl Default for InspectionPermits {
    fn default() -> Self {
        let [unconfined, confined] = [12, 4].map(|count| Arc::new(Semaphore::new(count)));
        Self {
            unconfined,
            confined,
        }
    }
}

impl InspectionPermits {
    fn acquire_permit(&self, reader: &Reader) -> ApiResult<OwnedSemaphorePermit> {
        let permits = if reader.confinement.is_confined() {
            &self.confined
        } else {
            &self.unconfined
        };
        Arc::clone(permits).try_acquire_owned().map_err(|_| {
            let message = "too many requests for top or a capture are in progress";
            ErrorCode::Overloaded.with_message(message)
        })
    }
}

/// Returns the selected sites, or `None` for this server alone.
async fn select_sites(
    api: &Api,
    site: Option<&str>,
    all_sites: bool,
) -> ApiResult<Option<Vec<SiteServers>>> {
    let site = match (site, all_sites) {
        (None, false) => return Ok(None),
        (None, true) => None,
        (Some(name), false) => Some(api.fleet.find_site(name).await?.id),
        (Some(_), true) => {
            let message = "the request has both site and all_sites, expected at most one";
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
    };
    Ok(Some(api.fleet.list_site_servers(site).await?))
}

async fn start_inspection(
    api: &Api,
    headers: &HeaderMap,
    inspection: Inspection,
    sites: Option<Vec<SiteServers>>,
) -> ApiResult<mpsc::Receiver<Update>> {
    let mut inspector = api.responder.create_inspector();
    let Some(sites) = sites else {
        return Ok(inspector.inspect_server(inspection));
    };
    if inspection.find_operator_scope().is_some() {
        let (secret, token) = check_token(api, headers, Access::Operator).await?;
        let name = token.map(|token| Arc::clone(&token.spec.name));
        let log_time_ms = api.get_snapshot().await?.log_time_ms;
        inspector.issuer = Some(GrantIssuer::new(&api.context, &secret, name, log_time_ms).into());
    }
    Ok(inspector.inspect_sites(inspection, sites))
}

/// Returns the error of a request that no server has taken.
fn refuse_request(coverage: Coverage, reader: &Reader) -> ApiError {
    let code = if coverage.failures.iter().any(|failure| failure.is_busy) {
        ErrorCode::Overloaded
    } else {
        ErrorCode::Unavailable
    };
    let report = CoverageReport::new(coverage, reader.confinement.is_confined());
    code.with_message(report.warnings.join(" "))
}

async fn receive_update(updates: &mut mpsc::Receiver<Update>) -> io::Result<Update> {
    let update = updates.recv().await;
    update.ok_or_else(|| io::Error::other("the agent is stopping, or its reply was not read"))
}

fn convert_error(error: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unavailable.with_message(error)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TopBody {
    #[serde(default, rename = "match")]
    matcher: Match,
    by: Option<Vec<Dimension>>,
    limit: Option<usize>,
    duration_ms: Option<u64>,
    site: Option<String>,
    #[serde(default)]
    all_sites: bool,
}

#[derive(Serialize)]
struct RatesJson {
    pps: Value,
    bps: u64,
    dropped_pps: Value,
}

impl From<Rates> for RatesJson {
    /// A packet rate is whole, unless that would hide a rare packet.
    fn from(rates: Rates) -> Self {
        let round_rate = |pps: f64| match round_to_u64(pps) {
            0 if pps > 0.0 => ((pps * 100.0).round() / 100.0).into(),
            whole => whole.into(),
        };
        Self {
            pps: round_rate(rates.pps),
            bps: round_to_u64(rates.bps),
            dropped_pps: round_rate(rates.dropped_pps),
        }
    }
}

#[derive(Serialize)]
struct RowJson {
    key: Map<String, Value>,
    #[serde(flatten)]
    rates: RatesJson,
}

#[derive(Serialize)]
pub(super) struct TopReply {
    rows: Vec<RowJson>,
    total: RatesJson,
    #[serde(flatten)]
    coverage: CoverageReport,
}

/// Runs `task` on the servers that the arguments of [`select_sites`] in `scope` name.
async fn collect_top(
    api: &Api,
    (reader, headers): (&Reader, &HeaderMap),
    matcher: Match,
    duration_ms: Option<u64>,
    task: TopTask,
    (site, all_sites): (Option<&str>, bool),
) -> ApiResult<(TopTable, Coverage)> {
    let (mut table, mut coverage) = (TopTable::new(&task.dimensions), Coverage::default());
    let inspection = Inspection {
        matcher,
        duration: Duration::from_millis(duration_ms.unwrap_or(DEFAULT_TOP_DURATION_MS)),
        task: Task::Top(task),
    };
    inspection.validate()?;
    super::sets::require_set(api, &inspection.matcher).await?;
    let _permit = api.inspection_permits.acquire_permit(reader)?;
    let sites = select_sites(api, site, all_sites).await?;
    let mut updates = start_inspection(api, headers, inspection, sites).await?;
    let mut is_last = false;
    while !is_last {
        let update = receive_update(&mut updates).await.map_err(convert_error)?;
        coverage.add_coverage(update.coverage);
        table.merge_part(update.top);
        is_last = update.is_last;
    }
    if coverage.server_count == 0 {
        return Err(refuse_request(coverage, reader));
    }
    Ok((table, coverage))
}

/// Measures the traffic of `matcher` at `site`, or at this server, for the default duration of `top`.
pub(super) async fn measure_match(
    api: &Api,
    (reader, headers): (&Reader, &HeaderMap),
    matcher: Match,
    site: Option<&str>,
) -> ApiResult<Rates> {
    let task = TopTask {
        dimensions: vec![Dimension::Field(flooddrop_core::Field::Protocol)],
        limit: 1,
        confinement: reader.confinement.clone(),
    };
    let (table, _) =
        collect_top(api, (reader, headers), matcher, None, task, (site, false)).await?;
    Ok(table.into_result(1).total)
}

pub(super) async fn measure_top(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    headers: HeaderMap,
    _: NoParameters,
    JsonBody(body): JsonBody<TopBody>,
) -> ApiResult<Json<TopReply>> {
    let dimensions = body.by.unwrap_or_else(|| DEFAULT_DIMENSIONS.to_vec());
    let grouping = (dimensions.iter().find(|it| PAYLOAD_DIMENSIONS.contains(it)))
        .map(|dimension| ("grouping by", dimension.name()));
    let payload_field = body.matcher.get_deferred().iter_payload_fields().next();
    if let Some((usage, name)) = grouping.or(payload_field.map(|name| ("matching", name)))
        && (reader.confinement.is_confined()
            || check_token(&api, &headers, Access::Operator).await.is_err())
    {
        let message = format!("{usage} {name} needs an operator's token without prefixes");
        return Err(ErrorCode::Unauthorized.with_message(message));
    }
    if let Some(destination) = body.matcher.dst_addr
        && !(reader.confinement.iter_prefixes()).any(|prefix| prefix.overlaps(&destination))
    {
        reader.check_match(&body.matcher)?;
    }
    let limit = body.limit.unwrap_or(DEFAULT_ROW_COUNT);
    let task = TopTask {
        dimensions: dimensions.clone(),
        limit,
        confinement: reader.confinement.clone(),
    };
    let scope = (body.site.as_deref(), body.all_sites);
    let (table, coverage) = collect_top(
        &api,
        (&reader, &headers),
        body.matcher,
        body.duration_ms,
        task,
        scope,
    )
    .await?;
    let top = table.into_result(limit);
    let rows = top.rows.into_iter().map(|(key, rates)| RowJson {
        key: (dimensions.iter().zip(&key))
            .map(|(dimension, value)| (dimension.name().into(), dimension.convert_to_json(value)))
            .collect(),
        rates: rates.into(),
    });
    Ok(Json(TopReply {
        rows: rows.collect(),
        total: top.total.into(),
        coverage: CoverageReport::new(coverage, reader.confinement.is_confined()),
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CaptureBody {
    #[serde(default, rename = "match")]
    matcher: Match,
    count: Option<usize>,
    duration_ms: Option<u64>,
    site: Option<String>,
    #[serde(default)]
    all_sites: bool,
}

/// The state of a capture's reply.
struct CaptureStream {
    api: Arc<Api>,
    headers: HeaderMap,
    token_checked_at: Instant,
    is_token_refused: bool,
    updates: mpsc::Receiver<Update>,
    encoder: PcapNgEncoder,
    coverage: Coverage,
    byte_count: usize,
    has_ended: bool,
    _permit: OwnedSemaphorePermit,
}

impl CaptureStream {
    /// Encodes the next update, and returns whether packets are being taken by now.
    async fn encode_update(&mut self) -> io::Result<bool> {
        let update = receive_update(&mut self.updates).await?;
        self.coverage.add_coverage(update.coverage);
        self.has_ended = update.is_last;
        if self.token_checked_at.elapsed() >= TOKEN_CHECK_INTERVAL {
            self.token_checked_at = Instant::now();
            let result = check_token(&self.api, &self.headers, Access::Operator).await;
            if result.is_err_and(|error| error.code == ErrorCode::Unauthorized) {
                (self.is_token_refused, self.has_ended) = (true, true);
                return Ok(true);
            }
        }
        for packet in &update.packets {
            let mut comments = vec![Cow::from(
                ["passed", "dropped"][usize::from(packet.is_dropped)],
            )];
            comments.extend((packet.weight > 1).then(|| format!("1 in {}", packet.weight).into()));
            self.byte_count += packet.bytes.len();
            self.encoder.add_packet(PcapNgPacket {
                interface_name: &packet.server_name,
                link_type: packet.link_type,
                timestamp: packet.timestamp,
                bytes: &packet.bytes,
                frame_length: packet.frame_length,
                comments,
            })?;
        }
        Ok(update.has_started || update.is_last || !update.packets.is_empty())
    }

    fn encode_summary(&mut self) -> io::Result<()> {
        let mut warnings = CoverageReport::new(std::mem::take(&mut self.coverage), false).warnings;
        if self.byte_count + flooddrop_filter::tap::MAX_TAPPED_BYTES > MAX_CAPTURE_BYTES {
            let limit_mib = MAX_CAPTURE_BYTES >> 20;
            warnings.push(format!(
                "The capture ended at its limit of {limit_mib} MiB."
            ));
        }
        if self.is_token_refused {
            warnings.push("The capture ended because its token was revoked or has expired.".into());
        }
        let now = Duration::from_millis(read_system_unix_ms());
        self.encoder.add_summary(now, &warnings)
    }

    /// Returns the next bytes of the file, and the stream unless they are the last.
    async fn read_chunk(mut self) -> io::Result<(Vec<u8>, Option<Self>)> {
        let mut bytes = self.encoder.take_bytes();
        if bytes.is_empty() && !self.has_ended {
            self.encode_update().await?;
            bytes = self.encoder.take_bytes();
        }
        if self.has_ended {
            self.encode_summary()?;
        } else if bytes.is_empty() {
            // Only a write reveals that the client has left.
            self.encoder.add_keepalive()?;
        }
        bytes.extend(self.encoder.take_bytes());
        Ok((bytes, (!self.has_ended).then_some(self)))
    }
}

/// Each capturing server records the capture. This adds it at the servers of the asked site that do
/// not capture: all of them, or with `is_capturing` all but this one.
async fn record_capture(api: &Arc<Api>, note: Note, is_capturing: bool) {
    let query = PeerQuery::RecordOverride(Box::new(note.clone()));
    tokio::spawn(send_to_members(Arc::clone(api), query));
    if !is_capturing {
        api.responder.create_inspector().record_note(note).await;
    }
}

/// The reply starts once the servers take packets.
pub(super) async fn capture_packets(
    State(api): State<Arc<Api>>,
    operator: OperatorRequest,
    headers: HeaderMap,
    JsonBody(body): JsonBody<CaptureBody>,
) -> ApiResult {
    let sites = select_sites(&api, body.site.as_deref(), body.all_sites).await?;
    let packet_count = body.count.unwrap_or(DEFAULT_PACKET_COUNT);
    let server_count: usize = sites.iter().flatten().map(|site| site.servers.len()).sum();
    let inspection = Inspection {
        matcher: body.matcher,
        duration: Duration::from_millis(body.duration_ms.unwrap_or(DEFAULT_CAPTURE_DURATION_MS)),
        task: Task::Capture(CaptureTask {
            packet_count,
            first_batch_length: packet_count.div_ceil(server_count.max(1)),
            // A customer can read the entry, so it names no server. The author does.
            scope: match sites.as_deref() {
                None => format!("one server of site {}", api.context.config.site_name),
                Some([site]) => format!("site {}", site.name),
                Some(_) => "all sites".to_owned(),
            },
            author: operator.author,
        }),
    };
    inspection.validate()?;
    let permit = api.inspection_permits.acquire_permit(&operator.reader)?;
    let has_own_site = (sites.iter().flatten()).any(|it| it.name == api.context.config.site_name);
    let (note, is_local) = (inspection.build_note(), sites.is_none());
    let mut capture = CaptureStream {
        api: Arc::clone(&api),
        token_checked_at: Instant::now(),
        is_token_refused: false,
        updates: start_inspection(&api, &headers, inspection, sites).await?,
        headers,
        encoder: PcapNgEncoder::new().map_err(convert_error)?,
        coverage: Coverage::default(),
        byte_count: 0,
        has_ended: false,
        _permit: permit,
    };
    while !capture.encode_update().await.map_err(convert_error)? {}
    if capture.coverage.server_count == 0 {
        return Err(refuse_request(capture.coverage, &operator.reader));
    }
    if let Some(note) = note.filter(|_| !has_own_site) {
        record_capture(&api, note, is_local).await;
    }
    let chunks = stream::try_unfold(Some(capture), async |capture| match capture {
        Some(capture) => capture.read_chunk().await.map(Some),
        None => Ok(None),
    });
    let content_type = [(header::CONTENT_TYPE, "application/x-pcapng")];
    Ok((content_type, Body::from_stream(chunks)).into_response())
}
