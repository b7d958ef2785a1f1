//! A `[[flow]]` table as written, and the validation of its rate and time keys.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::distribution::{
    Component, Distribution, MAX_ZIPF_EXPONENT, MAX_ZIPF_VALUES, parse_number,
};
use super::reaction::{Reaction, ReactionKind};
use super::schedule::{Burst, Drift, compute_shares};
use super::{FlowKind, IndexList, KeyError, MAX_PULSES, Pulse, RateSchedule, ScenarioContext};
use crate::generator::{Sessions, ValueSampler};

const MAX_RATE_PPS: f64 = 1e12;
const MAX_BURST_FACTOR: f64 = 1000.0;
const MAX_TIME_S: f64 = 1e8;
const MIN_DURATION_S: f64 = 0.001;
const DEFAULT_ROUND_TRIP_S: f64 = 0.1;
const REACTION_TIMES_MS: RangeInclusive<f64> = 1.0..=600_000.0;
/// A flow is generated at this multiple of its rate, and then thinned.
const MAX_REACTION_RATE: f64 = 10.0;

/// One `[[flow]]` table, not yet validated: pass it to [`resolve_flows`](super::resolve_flows).
/// It records source positions, so it deserializes only from TOML text.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowDefinition {
    pub(super) name: Spanned<String>,
    pub(super) kind: FlowKind,
    pps: Option<Spanned<Value>>,
    pps_per_server: Option<Spanned<Value>>,
    sites: Option<Spanned<IndexList>>,
    site_skew: Option<Spanned<Value>>,
    servers: Option<Spanned<IndexList>>,
    server_skew: Option<Spanned<Value>>,
    start_s: Option<Spanned<Value>>,
    duration_s: Option<Spanned<Value>>,
    ramp_s: Option<Spanned<Value>>,
    jitter: Option<Spanned<Value>>,
    pulse: Option<PulseDefinition>,
    burst: Option<BurstDefinition>,
    drift: Option<DriftDefinition>,
    reaction: Option<ReactionDefinition>,
    pub(super) sessions: Option<SessionsDefinition>,
    #[serde(default)]
    pub(super) per_source: Vec<Spanned<String>>,
    pub(super) pcap: Option<Spanned<String>>,
    #[serde(default)]
    pub(super) fields: BTreeMap<Spanned<String>, Value>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct PulseDefinition {
    on_s: Spanned<Value>,
    off_s: Spanned<Value>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct BurstDefinition {
    factor: Spanned<Value>,
    duration_s: Spanned<Value>,
    probability: Spanned<Value>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct DriftDefinition {
    amplitude: Spanned<Value>,
    period_s: Spanned<Value>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReactionDefinition {
    kind: ReactionKind,
    rtt_ms: Option<Spanned<Value>>,
    timeout_ms: Option<Spanned<Value>>,
    rate: Option<Spanned<Value>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SessionsDefinition {
    count: Spanned<u32>,
    duration_s: Option<Spanned<Value>>,
    zipf: Option<Spanned<Value>>,
}

impl FlowDefinition {
    /// Gives the field `name` its default distribution.
    pub fn remove_field(&mut self, name: &str) {
        self.fields.remove(name);
        self.per_source.retain(|field| field.get_ref() != name);
    }

    pub(super) fn build_sessions(&self, seed: u64) -> Result<Option<Sessions>, KeyError> {
        let Some(SessionsDefinition {
            count,
            duration_s,
            zipf,
        }) = &self.sessions
        else {
            return Ok(None);
        };
        if !(1..=MAX_ZIPF_VALUES).contains(count.get_ref()) {
            let cause = format!(
                "expected an integer from 1 to {MAX_ZIPF_VALUES}, found {}",
                count.get_ref()
            );
            return Err(KeyError::new("sessions.count", count, cause));
        }
        let slots = Component::Zipf {
            first: 0,
            count: *count.get_ref(),
            exponent: read_or_zero("sessions.zipf", zipf.as_ref(), MAX_ZIPF_EXPONENT)?,
        };
        let read_duration =
            |value| read_number("sessions.duration_s", value, MIN_DURATION_S..=MAX_TIME_S);
        Ok(Some(Sessions {
            slots: ValueSampler::new(&Distribution {
                components: vec![(slots, 1.0)],
            }),
            mean_duration_s: duration_s
                .as_ref()
                .map_or(Ok(f64::INFINITY), read_duration)?,
            seed,
        }))
    }

    /// With the scenario's `seed`, a source has the same timers in all flows.
    pub(super) fn build_reaction(&self, seed: u64) -> Result<Option<Reaction>, KeyError> {
        let Some(ReactionDefinition {
            kind,
            rtt_ms,
            timeout_ms,
            rate,
        }) = &self.reaction
        else {
            return Ok(None);
        };
        let read_timeout = |value| read_number("reaction.timeout_ms", value, REACTION_TIMES_MS);
        let read_rate = |value| read_number("reaction.rate", value, 0.0..=MAX_REACTION_RATE);
        let timeout_ms = timeout_ms.as_ref().map(read_timeout).transpose()?;
        Ok(Some(Reaction {
            kind: *kind,
            round_trip_s: (rtt_ms.as_ref()).map_or(
                Ok(DEFAULT_ROUND_TRIP_S..=DEFAULT_ROUND_TRIP_S),
                read_round_trips,
            )?,
            timeout_s: timeout_ms.map(|time_ms| time_ms / 1000.0),
            dropped_rate: (rate.as_ref()).map_or(Ok(kind.get_default_rate()), read_rate)?,
            seed,
        }))
    }

    pub(super) fn build_schedule(
        &self,
        context: &ScenarioContext,
        seed: u64,
    ) -> Result<RateSchedule, KeyError> {
        let sites = read_indexes("sites", self.sites.as_ref(), context.site_count)?;
        let servers = read_indexes("servers", self.servers.as_ref(), context.servers_per_site)?;
        let site_skew = read_or_zero("site_skew", self.site_skew.as_ref(), MAX_ZIPF_EXPONENT)?;
        let server_skew =
            read_or_zero("server_skew", self.server_skew.as_ref(), MAX_ZIPF_EXPONENT)?;
        let start_s = read_or_zero("start_s", self.start_s.as_ref(), context.duration_s)?;
        let mut end_s = context.duration_s;
        if let Some(duration) = &self.duration_s {
            end_s = end_s
                .min(start_s + read_number("duration_s", duration, MIN_DURATION_S..=MAX_TIME_S)?);
        }
        Ok(RateSchedule {
            total_pps: self.read_total_rate(sites.len() * servers.len())?,
            start_s,
            end_s,
            ramp_s: read_or_zero("ramp_s", self.ramp_s.as_ref(), MAX_TIME_S)?,
            jitter: read_or_zero("jitter", self.jitter.as_ref(), 1.0)?,
            pulse: self
                .pulse
                .as_ref()
                .map(|pulse| pulse.build_pulse(end_s - start_s))
                .transpose()?,
            burst: self
                .burst
                .as_ref()
                .map(BurstDefinition::build_burst)
                .transpose()?,
            drift: self
                .drift
                .as_ref()
                .map(DriftDefinition::build_drift)
                .transpose()?,
            site_shares: compute_shares(&sites, site_skew, context.site_count),
            server_shares: compute_shares(&servers, server_skew, context.servers_per_site),
            seed,
        })
    }

    fn read_total_rate(&self, server_count: usize) -> Result<f64, KeyError> {
        match (&self.pps, &self.pps_per_server) {
            (Some(rate), None) => read_number("pps", rate, 0.0..=MAX_RATE_PPS),
            (None, Some(rate)) => {
                Ok(read_number("pps_per_server", rate, 0.0..=MAX_RATE_PPS)? * server_count as f64)
            }
            (Some(_), Some(rate)) => Err(KeyError::new(
                "pps_per_server",
                rate,
                "set either `pps` or `pps_per_server`, not both",
            )),
            (None, None) => Err(KeyError::new(
                "pps",
                &self.name,
                "missing; set `pps` or `pps_per_server`",
            )),
        }
    }
}

impl PulseDefinition {
    fn build_pulse(&self, duration_s: f64) -> Result<Pulse, KeyError> {
        let on_s = read_number("pulse.on_s", &self.on_s, MIN_DURATION_S..=MAX_TIME_S)?;
        let off_s = read_number("pulse.off_s", &self.off_s, 0.0..=MAX_TIME_S)?;
        if duration_s / (on_s + off_s) > MAX_PULSES.into() {
            return Err(KeyError::new(
                "pulse",
                &self.on_s,
                format!("the flow has more than {MAX_PULSES} pulses"),
            ));
        }
        Ok(Pulse { on_s, off_s })
    }
}

impl BurstDefinition {
    fn build_burst(&self) -> Result<Burst, KeyError> {
        Ok(Burst {
            factor: read_number("burst.factor", &self.factor, 1.0..=MAX_BURST_FACTOR)?,
            duration_s: read_number(
                "burst.duration_s",
                &self.duration_s,
                MIN_DURATION_S..=MAX_TIME_S,
            )?,
            probability: read_number("burst.probability", &self.probability, 0.0..=1.0)?,
        })
    }
}

impl DriftDefinition {
    fn build_drift(&self) -> Result<Drift, KeyError> {
        Ok(Drift {
            amplitude: read_number("drift.amplitude", &self.amplitude, 0.0..=1.0)?,
            period_s: read_number(
                "drift.period_s",
                &self.period_s,
                MIN_DURATION_S..=MAX_TIME_S,
            )?,
        })
    }
}

/// Converts one number of milliseconds, or a minimum and a maximum, to seconds.
fn read_round_trips(value: &Spanned<Value>) -> Result<RangeInclusive<f64>, KeyError> {
    let parse_range = |first, last| {
        let min_ms = parse_number(first, REACTION_TIMES_MS)?;
        Ok(min_ms / 1000.0..=parse_number(last, min_ms..=*REACTION_TIMES_MS.end())? / 1000.0)
    };
    match value.get_ref().as_array().map(Vec::as_slice) {
        None => parse_range(value.get_ref(), value.get_ref()),
        Some([first, last]) => parse_range(first, last),
        Some(_) => Err("expected a number, or a list of a minimum and a maximum".to_owned()),
    }
    .map_err(|cause| KeyError::new("reaction.rtt_ms", value, cause))
}

fn read_or_zero(key: &str, value: Option<&Spanned<Value>>, maximum: f64) -> Result<f64, KeyError> {
    value.map_or(Ok(0.0), |value| read_number(key, value, 0.0..=maximum))
}

fn read_number(
    key: &str,
    value: &Spanned<Value>,
    bounds: RangeInclusive<f64>,
) -> Result<f64, KeyError> {
    parse_number(value.get_ref(), bounds).map_err(|cause| KeyError::new(key, value, cause))
}

/// Returns the listed indexes, or all below `count` if there is no list.
fn read_indexes(
    key: &str,
    list: Option<&Spanned<IndexList>>,
    count: usize,
) -> Result<Vec<usize>, KeyError> {
    match list {
        Some(list) => list
            .get_ref()
            .resolve(count)
            .map_err(|cause| KeyError::new(key, list, cause)),
        None => Ok((0..count).collect()),
    }
}
