//! The messages of `top`, captures and reports. One request is answered by a series of [`Update`]s.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{Author, Endpoint, Field, Match, ServerId, Signature, ValueError};
use flooddrop_inspect::top::{Dimension, TopRows};
use serde::{Deserialize, Serialize};

use super::report::{ReportPart, ReportTask};
use crate::confinement::Confinement;
use crate::history::Note;

/// A shorter measurement is mostly noise.
pub(crate) const MIN_DURATION: Duration = Duration::from_millis(100);
const MAX_TOP_DURATION: Duration = Duration::from_secs(10);
const MAX_CAPTURE_DURATION: Duration = Duration::from_mins(10);
const MAX_DIMENSION_COUNT: usize = 6;
/// The rows of 300 sites are then merged in a fraction of a second.
const MAX_ROW_COUNT: usize = 200;
const MAX_PACKET_COUNT: usize = 100_000;
/// The frames of one capture.
pub(crate) const MAX_CAPTURE_BYTES: usize = 256 << 20;
/// Their rows show what packets carry.
pub(crate) const PAYLOAD_DIMENSIONS: [Dimension; 2] =
    [Dimension::DnsName, Dimension::Field(Field::PayloadPrefix)];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TopTask {
    pub(crate) dimensions: Vec<Dimension>,
    pub(crate) limit: usize,
    pub(crate) confinement: Confinement,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CaptureTask {
    pub(crate) packet_count: usize,
    /// The length of a server's first batch: its share of `packet_count`.
    pub(crate) first_batch_length: usize,
    /// The servers that capture, for the history.
    pub(crate) scope: String,
    pub(crate) author: Author,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    Top(TopTask),
    Capture(CaptureTask),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inspection {
    pub(crate) matcher: Match,
    /// How long each server keeps its tap open.
    pub(crate) duration: Duration,
    pub(crate) task: Task,
}

fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), ValueError> {
    if (1..=max_count).contains(&count) {
        return Ok(());
    }
    Err(ValueError::new(format!(
        "{name} is {count}, expected 1 to {max_count}"
    )))
}

impl Inspection {
    /// The API checks the limits, and so does each server that it asks.
    pub(crate) fn validate(&self) -> Result<(), ValueError> {
        self.matcher.validate()?;
        self.matcher.refuse_mapped_addresses()?;
        let max_duration = match &self.task {
            Task::Top(task) => {
                let dimensions = &task.dimensions;
                check_count("the length of by", dimensions.len(), MAX_DIMENSION_COUNT)?;
                let mut indexed = dimensions.iter().enumerate();
                if let Some((_, repeated)) =
                    indexed.find(|(end, it)| dimensions[..*end].contains(it))
                {
                    return Err(ValueError::new(format!("by has {} twice", repeated.name())));
                }
                check_count("limit", task.limit, MAX_ROW_COUNT)?;
                MAX_TOP_DURATION
            }
            Task::Capture(task) => {
                check_count("count", task.packet_count, MAX_PACKET_COUNT)?;
                MAX_CAPTURE_DURATION
            }
        };
        if !(MIN_DURATION..=max_duration).contains(&self.duration) {
            return Err(ValueError::new(format!(
                "the duration is {:?}, expected {MIN_DURATION:?} to {max_duration:?}",
                self.duration
            )));
        }
        Ok(())
    }

    /// Returns the packets for which the author needs an operator's token, if the answer tells what
    /// packets carry.
    pub(crate) fn find_operator_scope(&self) -> Option<Match> {
        match &self.task {
            Task::Top(task)
                if !task
                    .dimensions
                    .iter()
                    .any(|it| PAYLOAD_DIMENSIONS.contains(it)) =>
            {
                let payload_field = self.matcher.get_deferred().iter_payload_fields().next();
                payload_field.map(|_| self.matcher.clone())
            }
            _ => Some(Match::default()),
        }
    }

    /// Returns the history's entry of a capture.
    pub(crate) fn build_note(&self) -> Option<Note> {
        let Task::Capture(task) = &self.task else {
            return None;
        };
        let packets = if self.matcher == Match::default() {
            "packets".to_owned()
        } else {
            format!("packets of {}", self.matcher)
        };
        let message = format!(
            "started a capture at {} of up to {} {packets}, for up to {:?}",
            task.scope, task.packet_count, self.duration
        );
        Some(Note {
            matcher: Some(self.matcher.clone()),
            author: Some(task.author.clone()),
            ..Note::new("capture", message)
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NamedServer {
    pub(crate) endpoint: Endpoint,
    pub(crate) name: String,
}

/// What a tree of servers works on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Job {
    Inspection(Box<Inspection>),
    Report(ReportTask),
}

impl Job {
    /// Returns the task, unless the job is a report.
    pub(crate) fn get_task(&self) -> Option<&Task> {
        match self {
            Self::Inspection(inspection) => Some(&inspection.task),
            Self::Report(_) => None,
        }
    }
}

impl From<Inspection> for Job {
    fn from(inspection: Inspection) -> Self {
        Self::Inspection(Box::new(inspection))
    }
}

/// Who may have an inspection run, where and when.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GrantTerms {
    /// The named token that signs. `None` is the fleet's operator token.
    pub(crate) token_name: Option<Arc<str>>,
    /// The agent that received the API request.
    pub(crate) asker: ServerId,
    /// The server that answers for its site.
    pub(crate) site_server: ServerId,
    pub(crate) unix_ms: u64,
    pub(crate) log_time_ms: u64,
    pub(crate) nonce: u64,
}

/// An operator's signature of an inspection and of `terms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) terms: GrantTerms,
    pub(crate) signature: Signature,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InspectionRequest {
    /// Needed if the job has an [`Inspection::find_operator_scope`].
    pub(crate) grant: Option<Grant>,
    pub(crate) job: Job,
    /// If present, the receiver answers for these servers of its site, and for the site's other live
    /// ones. Otherwise it answers for itself.
    pub(crate) site_servers: Option<Vec<NamedServer>>,
}

/// A site or a server whose packets are missing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub(crate) site_name: String,
    /// `None` for the whole site.
    pub(crate) server_name: Option<String>,
    pub(crate) cause: String,
    /// Whether the server has too many open taps.
    pub(crate) is_busy: bool,
}

impl Failure {
    pub(crate) const fn new(site_name: String, server_name: Option<String>) -> Self {
        Self {
            site_name,
            server_name,
            cause: String::new(),
            is_busy: false,
        }
    }
}

/// What an answer covers and lacks.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The servers that have opened a tap, or have sent their part of a report.
    pub(crate) server_count: u64,
    /// Those of them that had neither a data plane nor an exporter at the end.
    pub(crate) sourceless_count: u64,
    /// The tapped packets whose bytes were needed, but whose source has only headers.
    pub(crate) header_only_count: u64,
    /// The tapped packets at the DNS port whose section ends before a question does.
    pub(crate) cut_off_count: u64,
    /// The tapped packets that found a buffer full.
    pub(crate) lost_count: u64,
    pub(crate) failures: Vec<Failure>,
}

impl Coverage {
    pub(crate) fn add_coverage(&mut self, other: Self) {
        for (sum, count) in [
            (&mut self.server_count, other.server_count),
            (&mut self.sourceless_count, other.sourceless_count),
            (&mut self.header_only_count, other.header_only_count),
            (&mut self.cut_off_count, other.cut_off_count),
            (&mut self.lost_count, other.lost_count),
        ] {
            *sum = sum.saturating_add(count);
        }
        self.failures.extend(other.failures);
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CapturedPacket {
    pub(crate) server_name: Arc<str>,
    /// The time since the Unix epoch.
    pub(crate) timestamp: Duration,
    /// The number that capture files use.
    pub(crate) link_type: u32,
    pub(crate) bytes: Bytes,
    pub(crate) frame_length: u32,
    /// The number of packets that this one stands for.
    pub(crate) weight: u32,
    pub(crate) is_dropped: bool,
}

/// What a server or a site has added since its previous update.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Update {
    pub(crate) coverage: Coverage,
    pub(crate) packets: Vec<CapturedPacket>,
    /// Only the last update of `top` has rows.
    pub(crate) top: TopRows,
    /// Only the last update of a report has a part.
    pub(crate) report: ReportPart,
    /// Whether each of a capture's servers has opened its tap by now, or has failed.
    pub(crate) has_started: bool,
    pub(crate) is_last: bool,
}
