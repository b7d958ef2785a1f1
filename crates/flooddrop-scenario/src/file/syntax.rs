//! The syntax of a scenario file, and its validation.

use std::collections::BTreeMap;

use flooddrop_core::{Match, Policy};
use flooddrop_site::ExchangeKind;
use flooddrop_traffic::{FlowDefinition, IndexList, ScenarioContext, resolve_flows};
use serde::Deserialize;
use toml::{Spanned, Table, Value};

use super::fault::FaultTable;
use super::key::{KeyError, Number, read_count, read_number, read_optional_number};
use super::{Churn, Fault, MAX_WAN_RTT_MS, Scenario, ScenarioError, ScenarioSource};
use crate::topology::Topology;

pub(super) const MAX_DURATION_S: f64 = 86_400.0;
const MAX_FAULTS: usize = 5_000;
const MAX_SAMPLE_RATE: usize = 1_000_000;
const MAX_OPERATIONS_PER_SITE_PER_MINUTE: f64 = 600_000.0;
const DEFAULT_SAMPLE_RATE: u32 = 1_000;
const DEFAULT_CHURN_TTL_S: f64 = 20.0;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScenarioFile {
    name: Option<String>,
    #[serde(default)]
    seed: u64,
    duration_s: Number,
    thinning: Option<Number>,
    fleet: FleetTable,
    #[serde(default)]
    policy: BTreeMap<String, Spanned<Value>>,
    #[serde(default)]
    allow: Vec<Spanned<BTreeMap<String, Spanned<Value>>>>,
    #[serde(default)]
    flow: Vec<FlowDefinition>,
    churn: Option<Spanned<ChurnTable>>,
    #[serde(default)]
    fault: Vec<Spanned<FaultTable>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetTable {
    sites: Number,
    servers_per_site: Number,
    log_replicas: Option<Number>,
    sample_rate: Option<Number>,
    wan_rtt_ms: Option<Number>,
    map: Option<Spanned<MapName>>,
    control_loss: Option<Number>,
    clock_skew_ms: Option<Number>,
    #[serde(default)]
    exchange: ExchangeKind,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum MapName {
    World,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChurnTable {
    operations_per_site_per_minute: Option<Number>,
    automatic_rules_per_site_per_minute: Option<Number>,
    sites: Option<Spanned<IndexList>>,
    ttl_s: Option<Number>,
    preloaded_rules: Option<Number>,
}

impl Scenario {
    pub fn parse(source: &ScenarioSource) -> Result<Self, ScenarioError> {
        let ScenarioSource {
            path,
            text,
            overrides,
        } = source;
        let mut file: ScenarioFile =
            toml::from_str(text).map_err(|cause| ScenarioError::Syntax {
                path: path.clone(),
                cause: cause.into(),
            })?;
        if let Some(site_count) = overrides.sites {
            *file.fleet.sites.get_mut() = site_count.into();
        }
        if let Some(server_count) = overrides.servers_per_site {
            *file.fleet.servers_per_site.get_mut() = server_count.into();
        }
        let mut scenario = file
            .resolve_settings(source)
            .map_err(|error| error.attach_source(source))?;
        if let Some(thinning) = overrides.thinning {
            let sample_rate = scenario.sample_rate;
            if !(1..=sample_rate).contains(&thinning) {
                return Err(ScenarioError::Thinning {
                    path: path.clone(),
                    thinning,
                    sample_rate,
                });
            }
            scenario.thinning = thinning;
        }
        let context = ScenarioContext {
            path,
            text,
            seed: scenario.seed,
            duration_s: scenario.duration_s,
            site_count: scenario.topology.site_count,
            servers_per_site: scenario.topology.servers_per_site,
        };
        if overrides.without_connection {
            for flow in &mut file.flow {
                flow.remove_field("connection");
            }
        }
        scenario.flows = resolve_flows(&file.flow, &context)?;
        Ok(scenario)
    }
}

impl ScenarioFile {
    /// Validates everything except the flows.
    fn resolve_settings(&self, source: &ScenarioSource) -> Result<Scenario, KeyError> {
        let fleet = &self.fleet;
        let duration_s = read_number("duration_s", &self.duration_s, 0.1..=MAX_DURATION_S)?;
        let topology = fleet.resolve_topology()?;
        let sample_rate = fleet
            .sample_rate
            .as_ref()
            .map_or(Ok(DEFAULT_SAMPLE_RATE), |rate| {
                read_count("fleet.sample_rate", rate, 1..=MAX_SAMPLE_RATE)
            })?;
        let read_thinning = |thinning| read_count("thinning", thinning, 1..=MAX_SAMPLE_RATE);
        let thinning = self.thinning.as_ref().map_or(Ok(1), read_thinning)?;
        if let Some(value) = self.thinning.as_ref().filter(|_| thinning > sample_rate) {
            let cause = format!("{thinning} exceeds fleet.sample_rate, which is {sample_rate}");
            return Err(KeyError::new("thinning", value, cause));
        }
        let policy = deserialize_by_key("policy", &self.policy, Policy::validate)?;
        if let (Some(map), Some(_)) = (&fleet.map, &fleet.wan_rtt_ms) {
            return Err(KeyError::new(
                "fleet.map",
                map,
                "cannot be combined with `wan_rtt_ms`",
            ));
        }
        let file_stem = source.path.file_stem().unwrap_or_default();
        Ok(Scenario {
            name: self
                .name
                .clone()
                .unwrap_or_else(|| file_stem.display().to_string()),
            seed: source.overrides.seed.unwrap_or(self.seed),
            duration_s,
            thinning,
            is_sent_as_frames: false,
            topology,
            sample_rate,
            wan_rtt_ms: read_optional_number(
                "fleet.wan_rtt_ms",
                fleet.wan_rtt_ms.as_ref(),
                MAX_WAN_RTT_MS,
            )?,
            is_on_map: fleet.map.is_some(),
            control_loss: read_optional_number(
                "fleet.control_loss",
                fleet.control_loss.as_ref(),
                1.0,
            )?,
            clock_skew_ms: read_optional_number(
                "fleet.clock_skew_ms",
                fleet.clock_skew_ms.as_ref(),
                1e11,
            )?,
            exchange: fleet.exchange,
            allowlist: self
                .allow
                .iter()
                .map(resolve_allow_entry)
                .collect::<Result<_, _>>()?,
            flows: Vec::new(),
            churn: self.churn.as_ref().map_or(Ok(Churn::default()), |table| {
                resolve_churn(table, &policy, topology.site_count)
            })?,
            faults: self.resolve_faults(topology, duration_s)?,
            policy,
        })
    }

    fn resolve_faults(&self, topology: Topology, duration_s: f64) -> Result<Vec<Fault>, KeyError> {
        if let Some(table) = self.fault.get(MAX_FAULTS) {
            return Err(KeyError::new(
                "fault",
                table,
                format!("the scenario has more than {MAX_FAULTS} faults"),
            ));
        }
        self.fault
            .iter()
            .map(|table| table.get_ref().resolve_fault(topology, duration_s))
            .collect()
    }
}

impl FleetTable {
    fn resolve_topology(&self) -> Result<Topology, KeyError> {
        let read_replica_count =
            |count| read_count("fleet.log_replicas", count, 1..=Topology::MAX_REPLICAS);
        let size_key = "fleet.servers_per_site";
        let topology = Topology {
            site_count: read_count("fleet.sites", &self.sites, 1..=Topology::MAX_SITES)?,
            servers_per_site: read_count(
                size_key,
                &self.servers_per_site,
                1..=Topology::MAX_SERVERS_PER_SITE,
            )?,
            replica_count: self
                .log_replicas
                .as_ref()
                .map_or(Ok(5), read_replica_count)?,
        };
        topology
            .check_agent_count()
            .map_err(|cause| KeyError::new(size_key, &self.servers_per_site, cause))?;
        Ok(topology)
    }
}

/// Deserializes a table whose keys are all optional. Keys are added one at a time, so that an error
/// of the type's own parser or validator is attributed to a key and its line.
fn deserialize_by_key<T: Default + for<'de> Deserialize<'de>>(
    table_name: &str,
    entries: &BTreeMap<String, Spanned<Value>>,
    validate: fn(&T) -> Result<(), flooddrop_core::ValueError>,
) -> Result<T, KeyError> {
    let mut table = Table::new();
    let mut result = T::default();
    for (name, value) in entries {
        let key = format!("{table_name}.{name}");
        table.insert(name.clone(), value.get_ref().clone());
        result = table
            .clone()
            .try_into()
            .map_err(|error: toml::de::Error| KeyError::new(&key, value, error.message()))?;
        validate(&result).map_err(|error| KeyError::new(&key, value, error))?;
    }
    Ok(result)
}

fn resolve_allow_entry(
    entry: &Spanned<BTreeMap<String, Spanned<Value>>>,
) -> Result<Match, KeyError> {
    if entry.get_ref().is_empty() {
        return Err(KeyError::new(
            "allow",
            entry,
            "the entry has no field, so it would allow every packet",
        ));
    }
    deserialize_by_key("allow", entry.get_ref(), Match::validate)
}

fn resolve_churn(
    table: &Spanned<ChurnTable>,
    policy: &Policy,
    site_count: usize,
) -> Result<Churn, KeyError> {
    if policy.protected_prefixes.is_empty() {
        return Err(KeyError::new(
            "churn",
            table,
            "churn rules need policy.protected_prefixes, which is empty",
        ));
    }
    let ChurnTable {
        operations_per_site_per_minute,
        automatic_rules_per_site_per_minute,
        sites,
        ttl_s,
        preloaded_rules,
    } = table.get_ref();
    let rate_per_minute = read_optional_number(
        "churn.operations_per_site_per_minute",
        operations_per_site_per_minute.as_ref(),
        MAX_OPERATIONS_PER_SITE_PER_MINUTE,
    )?;
    let read_ttl = |ttl_s| read_number("churn.ttl_s", ttl_s, 0.001..=MAX_DURATION_S);
    let read_rule_count = |count| {
        read_count(
            "churn.preloaded_rules",
            count,
            0..=policy.rule_limit as usize,
        )
    };
    Ok(Churn {
        operations_per_site_per_s: rate_per_minute / 60.0,
        automatic_rules_per_site_per_s: read_optional_number(
            "churn.automatic_rules_per_site_per_minute",
            automatic_rules_per_site_per_minute.as_ref(),
            MAX_OPERATIONS_PER_SITE_PER_MINUTE,
        )? / 60.0,
        sites: match sites {
            Some(list) => list
                .get_ref()
                .resolve(site_count)
                .map_err(|cause| KeyError::new("churn.sites", list, cause))?,
            None => (0..site_count).collect(),
        },
        ttl_s: ttl_s.as_ref().map_or(Ok(DEFAULT_CHURN_TTL_S), read_ttl)?,
        preloaded_rule_count: preloaded_rules.as_ref().map_or(Ok(0), read_rule_count)?,
    })
}
