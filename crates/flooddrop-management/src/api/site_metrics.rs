//! `GET /metrics/site`: a site's ongoing attacks by victim, in a bounded number of series.

use std::sync::Arc;

use axum::extract::{Extension, State};
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde_json::json;

use super::error::ApiResult;
use super::parameters::QueryString;
use super::reader::Reader;
use super::state::Api;
use super::status::SiteParameters;
use crate::attack_record::AttackRecord;
use crate::query::PeerQuery;
use crate::victims::{VictimTotals, merge_all_victims};

/// With four series each, a site has under 100. The less serious victims share [`OTHER_LABEL`].
const MAX_NAMED_VICTIM_COUNT: usize = 20;
const OTHER_LABEL: &str = "other";

type LabeledGauges = Family<Vec<(&'static str, String)>, Gauge>;

/// `victims` has the most serious first.
fn encode_metrics(victims: &[VictimTotals]) -> String {
    let [excess, dropped, passed, statuses] = [(); 4].map(|()| LabeledGauges::default());
    for (index, totals) in victims.iter().enumerate() {
        let name = (index < MAX_NAMED_VICTIM_COUNT).then(|| totals.victim.to_string());
        let mut labels = vec![("victim", name.unwrap_or_else(|| OTHER_LABEL.to_owned()))];
        for (gauges, pps) in [
            (&excess, totals.excess_pps),
            (&dropped, totals.dropped_pps),
            (&passed, totals.passed_pps),
        ] {
            gauges.get_or_create(&labels).inc_by(pps.cast_signed());
        }
        let status = json!(totals.status);
        labels.push(("status", status.as_str().unwrap_or_default().to_owned()));
        statuses.get_or_create(&labels).inc();
    }
    let mut registry = Registry::with_prefix("flooddrop_site");
    let victim_count = ConstGauge::new((victims.len() as u64).cast_signed());
    registry.register("victims", "Destinations under attack", victim_count);
    for (name, help, gauges) in [
        ("victim_status", "Victims by their worst status", statuses),
        (
            "victim_excess_pps",
            "The victim's traffic above its baseline",
            excess,
        ),
        (
            "victim_dropped_pps",
            "The victim's dropped traffic",
            dropped,
        ),
        (
            "victim_passed_pps",
            "The victim's traffic that passes, legitimate packets included",
            passed,
        ),
    ] {
        registry.register(name, help, gauges);
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a String accepts every write");
    text
}

pub(super) async fn get_site_metrics(
    State(api): State<Arc<Api>>,
    Extension(reader): Extension<Reader>,
    QueryString(parameters): QueryString<SiteParameters>,
) -> ApiResult {
    let site = match &parameters.site {
        Some(name) => api.fleet.find_site(name).await?.id,
        None => api.fleet.get_own_site(),
    };
    let records: Vec<AttackRecord> = api.fleet.query_site(site, None, PeerQuery::Attacks).await?;
    let active = records.iter().filter(|record| record.is_active());
    let confined = active.filter_map(|record| reader.confinement.confine_attack(record));
    let victims = merge_all_victims(confined.map(|it| VictimTotals::from(&*it)).collect());
    let content_type = (header::CONTENT_TYPE, "text/plain; version=0.0.4");
    Ok(([content_type], encode_metrics(&victims)).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_attack_record;

    #[test]
    fn any_number_of_victims_has_few_series_with_all_of_their_traffic() {
        let build_victim = |index: u64| {
            let mut record = build_attack_record(&format!("10.0.{}.{}", index / 256, index % 256));
            record.excess_pps = index;
            VictimTotals::from(&record)
        };
        let text = encode_metrics(&merge_all_victims((1..=1000).map(build_victim).collect()));
        assert_eq!(text.lines().filter(|it| !it.starts_with('#')).count(), 85);
        for expected in [
            "flooddrop_site_victims 1000",
            "flooddrop_site_victim_excess_pps{victim=\"10.0.3.232\"} 1000",
            "flooddrop_site_victim_excess_pps{victim=\"other\"} 480690",
            "flooddrop_site_victim_status{victim=\"other\",status=\"mitigated\"} 980",
        ] {
            assert!(text.lines().any(|line| line == expected), "{text}");
        }
    }
}
