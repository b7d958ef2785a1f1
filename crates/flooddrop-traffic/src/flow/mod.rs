//! The `[[flow]]` tables of a scenario file.

mod definition;
pub(crate) mod distribution;
mod fields;
mod index_list;
pub(crate) mod pool;
mod reaction;
mod schedule;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flooddrop_core::PacketHeader;
use serde::{Deserialize, Serialize};
use toml::Spanned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::definition::FlowDefinition;
use self::fields::{Destinations, FieldCompiler};
pub use self::index_list::IndexList;
pub use self::reaction::Reaction;
pub use self::schedule::{MAX_PULSES, Pulse, RateSchedule};
use crate::generator::HeaderSource;

/// The most flows in one scenario.
pub const MAX_FLOWS: usize = 10_000;

/// The label that scoring uses. The defense never sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlowKind {
    /// Traffic that must pass.
    Legitimate,
    /// Traffic that must be dropped.
    Flood,
}

/// The parts of a scenario that its flows depend on.
#[derive(Clone, Copy, Debug)]
pub struct ScenarioContext<'a> {
    /// The scenario file. Errors name it, and `pcap` paths are relative to it.
    pub path: &'a Path,
    /// The text from which the flows were deserialized, for line numbers.
    pub text: &'a str,
    /// The scenario's seed.
    pub seed: u64,
    /// The scenario's duration, which must be finite.
    pub duration_s: f64,
    /// The number of sites.
    pub site_count: usize,
    /// The number of servers at each site.
    pub servers_per_site: usize,
}

/// Why a scenario's flows are invalid.
#[derive(Debug, thiserror::Error)]
pub enum FlowError {
    /// The text is not TOML, or has an unknown, missing or mistyped key.
    #[error("{path}: {cause}")]
    Syntax {
        /// The scenario file.
        path: PathBuf,
        /// The parser's error, which quotes the line.
        cause: Box<toml::de::Error>,
    },
    /// A key has an invalid value.
    #[error("{path}, line {line}: flow {flow:?}, key `{key}`: {cause}")]
    Value {
        /// The scenario file.
        path: PathBuf,
        /// The line of the value, from 1.
        line: usize,
        /// The name of the flow.
        flow: String,
        /// The key, relative to the flow's table.
        key: String,
        /// What is wrong with the value.
        cause: String,
    },
}

/// An invalid value, before the file and the flow are attached.
struct KeyError {
    key: String,
    offset: usize,
    cause: String,
}

impl KeyError {
    fn new<T>(key: impl Into<String>, value: &Spanned<T>, cause: impl Into<String>) -> Self {
        Self {
            key: key.into(),
            offset: value.span().start,
            cause: cause.into(),
        }
    }

    fn into_flow_error(self, flow: &str, context: &ScenarioContext) -> FlowError {
        let preceding_text = context.text.get(..self.offset).unwrap_or_default();
        FlowError::Value {
            path: context.path.to_owned(),
            line: preceding_text.matches('\n').count() + 1,
            flow: flow.to_owned(),
            key: self.key,
            cause: self.cause,
        }
    }
}

/// A validated flow. Clones share its tables.
#[derive(Clone, Debug)]
pub struct Flow {
    /// The name, which is unique in the scenario.
    pub name: String,
    /// The label for scoring.
    pub kind: FlowKind,
    /// The rate by site, server and time.
    pub schedule: RateSchedule,
    /// What the senders do when they are dropped. Without one, they ignore it.
    pub reaction: Option<Reaction>,
    pub(crate) source: Arc<HeaderSource>,
    /// Derived from the scenario's seed and `name`, so that adding a flow changes no other.
    pub(crate) seed: u64,
    destinations: Arc<Destinations>,
}

impl Flow {
    /// Returns whether the headers are drawn from a capture.
    pub fn is_capture(&self) -> bool {
        self.source.is_capture()
    }

    /// Returns whether the distribution of headers changes over time.
    pub fn is_time_dependent(&self) -> bool {
        self.source.is_time_dependent
    }

    /// Returns false only if the two flows have no destination in common.
    pub fn may_share_destination(&self, other: &Self) -> bool {
        self.destinations.may_overlap(&other.destinations)
    }

    /// Returns whether the flow's `dst_addr` can produce the destination of `header`. For a flood,
    /// that destination is a victim.
    pub fn can_produce_destination(&self, header: &PacketHeader) -> bool {
        self.destinations.contains(header)
    }
}

/// Deserializes and validates the flows of `context.text`, ignoring its other tables.
pub fn parse_flows(context: &ScenarioContext) -> Result<Vec<Flow>, FlowError> {
    #[derive(Deserialize)]
    struct Scenario {
        #[serde(default)]
        flow: Vec<FlowDefinition>,
    }
    let scenario: Scenario = toml::from_str(context.text).map_err(|cause| FlowError::Syntax {
        path: context.path.to_owned(),
        cause: cause.into(),
    })?;
    resolve_flows(&scenario.flow, context)
}

/// Validates `definitions`, reads their captures and builds their sampling tables.
pub fn resolve_flows(
    definitions: &[FlowDefinition],
    context: &ScenarioContext,
) -> Result<Vec<Flow>, FlowError> {
    let mut names = HashSet::new();
    let mut compiler = FieldCompiler::new(context);
    let mut resolve_flow = |definition: &FlowDefinition| {
        let name = definition.name.get_ref();
        if !names.insert(name.clone()) {
            return Err(KeyError::new(
                "name",
                &definition.name,
                "an earlier flow has the same name",
            ));
        }
        if names.len() > MAX_FLOWS {
            let cause = format!("the scenario has more than {MAX_FLOWS} flows");
            return Err(KeyError::new("name", &definition.name, cause));
        }
        let seed = xxh3_64_with_seed(name.as_bytes(), context.seed);
        let schedule = definition.build_schedule(context, seed)?;
        let (source, destinations) = compiler.compile_flow(definition, seed)?;
        Ok(Flow {
            name: name.clone(),
            kind: definition.kind,
            schedule,
            reaction: definition.build_reaction(context.seed)?,
            source: source.into(),
            seed,
            destinations: destinations.into(),
        })
    };
    definitions
        .iter()
        .map(|definition| {
            resolve_flow(definition)
                .map_err(|error| error.into_flow_error(definition.name.get_ref(), context))
        })
        .collect()
}
