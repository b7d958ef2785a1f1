//! The messages of the Query service. A new version only appends fields and variants.
//!
//! An agent answers each [`PeerQuery`] with one postcard frame, whose type the variant names. A replica
//! answers any frame with the JSON of its `GET /v1/status`.

use std::io;

use flooddrop_core::{Match, Revision, ServerId};
use flooddrop_log::EncodedRule;
use flooddrop_runtime::TrafficPoint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::attack_sync::{SyncRequest, list_totals, set_totals};
use super::incident_sync::IncidentRequest;
use super::inspection::InspectionRequest;
use crate::attack_record::{AttackRecord, AttackSearch};
use crate::confinement::Confinement;
use crate::history::{HistorySearch, Note, PastPacket, StoredEntry};
use crate::rule_search::Term;
use crate::status::{Alert, Status};
use crate::victims::VictimTotals;

/// Follows each query.
pub(crate) const FORMAT_VERSION: u32 = 3;
/// That of release 0.3.0, which is sent attack records in its own layout.
pub(crate) const MIN_FORMAT_VERSION: u32 = 2;
/// The longest answer to [`PeerQuery::LocalRules`].
pub(crate) const MAX_REPORTED_RULES: usize = 50;
const MAX_MISSING_FIELDS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerQuery {
    /// Answered with a [`SiteStatusReport`].
    Site,
    /// Answered with a [`ServerReport`].
    Server,
    /// Answered with a `Vec<AttackRecord>`.
    Attacks,
    /// Answered with an [`AttackAnswer`].
    SearchAttacks(AttackSearch),
    /// Answered with a [`HistoryAnswer`].
    History(Box<HistorySearch>),
    /// Keeps the later variants' tags. Only release 0.1.0 sent it.
    Retired,
    /// Answered with a `MatchEstimate`.
    Estimate(Box<Match>),
    /// Answered with an `Option<SyncReply>`, which is `None` for a server of another site.
    SyncAttacks(SyncRequest),
    /// Answered with a `String`: the JSON array of the matching local rules.
    LocalRules(Vec<Term>),
    /// Answered with the highest `FeatureLevel` that the server supports.
    FeatureLevel,
    /// Adds the change of a site's override to the history. Answered with whether it was accepted.
    RecordOverride(Box<Note>),
    /// Like `SearchAttacks`. A peer of release 0.3.0 refuses it.
    ConfinedAttacks(AttackSearch, Confinement),
    /// Like `History`. A peer of release 0.3.0 refuses it.
    ConfinedHistory(Box<HistorySearch>, Confinement),
    /// Answered with an `UpstreamAnswer`.
    Upstream,
    /// Answered with a series of `Update`s, which ends the connection. A peer of release 0.3.0 refuses it.
    Inspect(Box<InspectionRequest>),
    /// Answered with `PastRules`. With `true`, a server whose history has a gap asks its peers.
    PastRules(PastPacket, bool),
    /// Answered with `NotifierRoles`. It is sent only from feature level 4 on.
    SyncIncidents(IncidentRequest),
}

/// Why a peer may have ended a query that release 0.3.0 lacks.
pub(crate) const UNKNOWN_QUERY_CAUSE: &str =
    "it closed the connection, as a server of release 0.3.0 does";

impl PeerQuery {
    /// Returns whether a peer of release 0.3.0 closes the connection in place of an answer.
    pub(crate) const fn needs_upgraded_peer(&self) -> bool {
        matches!(
            self,
            Self::ConfinedAttacks(..)
                | Self::ConfinedHistory(..)
                | Self::Upstream
                | Self::PastRules(..)
        )
    }

    pub(crate) fn build_attack_search(search: AttackSearch, confinement: &Confinement) -> Self {
        if confinement.is_confined() {
            Self::ConfinedAttacks(search, confinement.clone())
        } else {
            Self::SearchAttacks(search)
        }
    }

    pub(crate) fn build_history_search(search: HistorySearch) -> Self {
        match search.confinement.clone() {
            confinement if confinement.is_confined() => {
                Self::ConfinedHistory(Box::new(search), confinement)
            }
            _ => Self::History(Box::new(search)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AttackAnswer {
    pub(crate) records: Vec<AttackRecord>,
    /// Matching attacks that ended before this time may be missing.
    pub(crate) complete_since_unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HistoryAnswer {
    pub(crate) entries: Vec<StoredEntry>,
    /// Each server numbers its own entries, so only this one can continue the search.
    pub(crate) server: ServerId,
    /// The server has every attack of its site since this time.
    pub(crate) complete_since_unix_ms: u64,
    /// The rules that were live from before the interval until after it.
    pub(crate) live_rules: Vec<EncodedRule>,
    /// The server has recorded no change before this time. It is 0 in version 2.
    pub(crate) recorded_since_unix_ms: u64,
    /// Whether the server may have left some of the matching changes to its site's archivers.
    pub(crate) has_omissions: bool,
}

/// One server's own state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerReport {
    pub(crate) ready: bool,
    pub(crate) revision: Revision,
    pub(crate) log_connected: bool,
    pub(crate) log_age_ms: Option<u64>,
    pub(crate) version: String,
    pub(crate) alerts: Vec<Alert>,
    pub(crate) key_generation: Option<u32>,
}

impl From<Status> for ServerReport {
    fn from(status: Status) -> Self {
        Self {
            ready: status.ready,
            revision: status.revision,
            log_connected: status.log_connected,
            log_age_ms: status.log_age_ms,
            version: status.version.to_owned(),
            alerts: status.alerts,
            key_generation: Some(status.keys.key_generation),
        }
    }
}

/// A site as one of its servers knows it from the summary exchange.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SiteStatusReport {
    pub(crate) round: u64,
    pub(crate) member_count: usize,
    pub(crate) contributor_count: usize,
    pub(crate) min_revision: Revision,
    pub(crate) max_revision: Revision,
    pub(crate) ready_count: u64,
    pub(crate) log_connected_count: u64,
    pub(crate) passed_pps: u64,
    pub(crate) dropped_pps: u64,
    pub(crate) passed_bps: u64,
    pub(crate) dropped_bps: u64,
    /// In ascending order.
    pub(crate) members: Vec<ServerId>,
    /// That of the reporting server.
    pub(crate) log_age_ms: Option<u64>,
    /// Those of any server of the site.
    pub(crate) alerts: Vec<Alert>,
    pub(crate) active_attack_count: usize,
    /// The first few attacks.
    pub(crate) attacks: Vec<AttackRecord>,
    /// Newest first.
    pub(crate) traffic: Vec<TrafficPoint>,
    pub(crate) allowed_pps: u64,
    pub(crate) observed_pps: u64,
    pub(crate) suppressed_pps: u64,
    pub(crate) victims: Vec<VictimTotals>,
}

/// The part of a replica's status that the fleet view shows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ReplicaReport {
    pub(crate) ready: bool,
    pub(crate) not_ready_reason: Option<String>,
    pub(crate) revision: Revision,
    pub(crate) is_leader: bool,
    pub(crate) is_voter: bool,
    pub(crate) key_generation: Option<u32>,
    pub(crate) alerts: Vec<Alert>,
}

pub(crate) fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(message).expect("every sequence has a known length")
}

pub(crate) fn encode_query(query: &PeerQuery) -> Vec<u8> {
    let mut frame = encode_frame(&(query, FORMAT_VERSION));
    if let PeerQuery::SyncAttacks(request) = query {
        let flags = request.states.iter().map(|state| state.is_provisional);
        frame.extend(encode_frame(&(
            flags.collect::<Vec<_>>(),
            list_totals(&request.states),
        )));
    }
    frame
}

/// Returns the query and the sender's format version.
pub(crate) fn decode_query(frame: &[u8]) -> io::Result<(PeerQuery, u32)> {
    let (mut query, version, flags, totals): (_, _, Vec<bool>, _) = decode_frame(frame)?;
    if let PeerQuery::SyncAttacks(request) = &mut query {
        set_totals(&mut request.states, totals);
        for (state, is_provisional) in request.states.iter_mut().zip(flags) {
            state.is_provisional = is_provisional;
        }
    }
    Ok((query, version))
}

/// Ignores the trailing fields of a later version, and reads those that an earlier one lacks as
/// zero or empty.
pub(crate) fn decode_frame<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(&[frame, &[0; MAX_MISSING_FIELDS]].concat())
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.to_string()))
}
