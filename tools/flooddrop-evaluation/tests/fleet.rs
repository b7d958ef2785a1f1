//! The exchange between sites, on the files of `scenarios/fleet`.

use flooddrop_evaluation::evaluate_scenario;
use flooddrop_scenario::{Scenario, ScenarioOverrides, ScenarioSource};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

/// The floods and faults of the files start at 11 or 12 s. Here they start 6 s earlier.
const DURATION_S: i64 = 10;

#[test]
fn every_file_passes_with_a_short_baseline() {
    let entries: Vec<_> = std::fs::read_dir("../../scenarios/fleet")
        .unwrap()
        .collect();
    assert!(!entries.is_empty());
    entries.into_par_iter().for_each(|entry| {
        let path = entry.unwrap().path();
        let mut source = ScenarioSource::read_file(&path, ScenarioOverrides::default()).unwrap();
        let mut file: toml::Table = source
            .text
            .replace("_s = 12\n", "_s = 6\n")
            .replace("_s = 11\n", "_s = 5\n")
            .parse()
            .unwrap();
        file.insert("duration_s".into(), DURATION_S.into());
        source.text = file.to_string();
        let score = evaluate_scenario(&Scenario::parse(&source).unwrap()).unwrap();
        assert_eq!(score.misses, [], "{}", path.display());
        let is_attacked = score
            .report
            .floods
            .iter()
            .any(|flood| !flood.sites.is_empty());
        assert_eq!(
            score.report.automatic_rule_count > 0,
            is_attacked,
            "{}",
            path.display()
        );
    });
}

/// Runs the flows of `floods` from 6 s on at five sites, with the normal traffic of `scenarios/fleet`
/// and a fleet threshold of 5% of each site's. Returns the missed targets.
fn list_misses(floods: &str) -> String {
    let path = std::path::Path::new("../../scenarios/fleet/carpet-bombing.toml");
    let mut source = ScenarioSource::read_file(path, ScenarioOverrides::default()).unwrap();
    let mut file: toml::Table = format!("{}\n{floods}", source.text).parse().unwrap();
    file["flow"].as_array_mut().unwrap().remove(0);
    file["duration_s"] = 14.into();
    file["fleet"]["sites"] = 5.into();
    file["policy"]["fleet_threshold_pps"] = 250_000.into();
    source.text = file.to_string();
    let score = evaluate_scenario(&Scenario::parse(&source).unwrap()).unwrap();
    assert!(
        score
            .report
            .floods
            .iter()
            .all(|flood| !flood.sites.is_empty())
    );
    format!("{:?}", score.misses)
}

fn format_udp_flood(index: usize, settings: &str, fields: &str) -> String {
    format!("[[flow]]; name = 'flood-{index}'; kind = 'flood'; start_s = 6; {settings}; [flow.fields]; protocol = 'udp'; {fields};")
        .replace(';', "\n")
}

#[test]
fn botnet_with_other_sources_at_each_site_is_dropped() {
    let floods = [0, 1, 2, 3, 4].map(|site| {
        let fields = format!(
            "dst_addr = '198.18.0.0'; dst_port = 443; length = '77-300'; ttl = '44-60'; \
             src_port = '32768-60999'; src_addr = {{ over = '2{site}.0.0.0/8', count = 5 }}"
        );
        format_udp_flood(site, &format!("pps = 600_000; sites = [{site}]"), &fields)
    });
    assert_eq!(list_misses(&floods.concat()), "[]");
}

fn list_reflection_misses(settings: &str, destination: &str) -> String {
    let fields = format!("dst_addr = {destination}; src_port = 123; length = 468");
    list_misses(&format_udp_flood(
        0,
        &format!("pps = 275_000; {settings}"),
        &fields,
    ))
}

#[test]
fn flood_at_300_scattered_victims_is_dropped() {
    assert_eq!(
        list_reflection_misses("", "{ over = '198.18.0.0/15', count = 300 }"),
        "[]"
    );
}

#[test]
#[should_panic(expected = "Deadline")]
fn known_bug_half_second_pulses_at_the_fleets_threshold_are_dropped() {
    assert_eq!(
        list_reflection_misses("pulse = { on_s = 0.5, off_s = 3 }", "'198.18.0.7'"),
        "[]"
    );
}

#[test]
fn dozens_of_floods_below_every_sites_threshold_are_dropped_in_time() {
    let floods: [_; 36] = std::array::from_fn(|index| {
        let (port, length) = ([123, 1900, 389, 11211, 19][index % 5], 400 + 5 * index);
        let fields = format!("dst_addr = '198.19.{index}.7'; src_port = {port}; length = {length}");
        format_udp_flood(index, "pps = 275_000", &fields)
    });
    // The margin is narrow, so not every count would show a miss.
    for flood_count in [30, 36, 33, 27, 24, 21] {
        assert_eq!(list_misses(&floods[..flood_count].concat()), "[]");
    }
}
