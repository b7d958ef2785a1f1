//! The Query service, through which one server asks another for reports and records.

mod attack_sync;
mod client;
mod incident_sync;
mod inspection;
mod protocol;
mod report;

pub(crate) use self::attack_sync::{
    Announcement, AttackKey, AttackState, Delivery, SyncReply, SyncRequest,
};
pub(crate) use self::client::{HEDGE_DELAY, MAX_ATTEMPTS, QUERY_TIMEOUT, QueryClient};
pub(crate) use self::incident_sync::{
    IncidentRequest, IncidentSummary, NotificationState, NotifierRole, NotifierRoles, SiteAttack,
};
pub(crate) use self::inspection::{
    CaptureTask, CapturedPacket, Coverage, Failure, Grant, GrantTerms, Inspection,
    InspectionRequest, Job, MAX_CAPTURE_BYTES, MIN_DURATION, NamedServer, PAYLOAD_DIMENSIONS, Task,
    TopTask, Update,
};
pub(crate) use self::protocol::{
    AttackAnswer, FORMAT_VERSION, HistoryAnswer, MAX_REPORTED_RULES, MIN_FORMAT_VERSION, PeerQuery,
    ReplicaReport, ServerReport, SiteStatusReport, UNKNOWN_QUERY_CAUSE, decode_frame, decode_query,
    encode_frame, encode_query,
};
pub(crate) use self::report::{AttackSummary, PROFILE_LENGTH, ReportPart, ReportTask, RuleTotals};
