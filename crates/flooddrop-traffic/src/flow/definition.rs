//! A `[[flow]]` table as written, and the validation of its rate and time keys.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::Deserialize;
use toml::{Spanned, Value};

use super::distribution::{MAX_ZIPF_EXPONENT, parse_number};
use super::schedule::compute_shares;
use super::{FlowKind, IndexList, KeyError, Pulse, ScenarioContext, Schedule};

/// The most pulses of one flow.
pub const MAX_PULSES: u32 = 1_000_000;
const MAX_RATE_PPS: f64 = 1e12;
const MAX_TIME_S: f64 = 1e8;
const MIN_DURATION_S: f64 = 0.001;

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

impl FlowDefinition {
    pub(super) fn build_schedule(
        &self,
        context: &ScenarioContext,
        seed: u64,
    ) -> Result<Schedule, KeyError> {
        let sites = read_indexes("sites", self.sites.as_ref(), context.site_count)?;
        let servers = read_indexes("servers", self.servers.as_ref(), context.servers_per_site)?;
        let read_or_zero = |key, value: &Option<Spanned<Value>>, maximum| {
            value
                .as_ref()
                .map_or(Ok(0.0), |value| read_number(key, value, 0.0..=maximum))
        };
        let site_skew = read_or_zero("site_skew", &self.site_skew, MAX_ZIPF_EXPONENT)?;
        let server_skew = read_or_zero("server_skew", &self.server_skew, MAX_ZIPF_EXPONENT)?;
        let start_s = read_or_zero("start_s", &self.start_s, context.duration_s)?;
        let mut end_s = context.duration_s;
        if let Some(duration) = &self.duration_s {
            end_s = end_s
                .min(start_s + read_number("duration_s", duration, MIN_DURATION_S..=MAX_TIME_S)?);
        }
        Ok(Schedule {
            total_pps: self.read_total_rate(sites.len() * servers.len())?,
            start_s,
            end_s,
            ramp_s: read_or_zero("ramp_s", &self.ramp_s, MAX_TIME_S)?,
            jitter: read_or_zero("jitter", &self.jitter, 1.0)?,
            pulse: self
                .pulse
                .as_ref()
                .map(|pulse| pulse.build_pulse(end_s - start_s))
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
