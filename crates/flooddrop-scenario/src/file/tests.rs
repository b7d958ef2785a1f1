use flooddrop_core::SiteId;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const VALID_TEXT: &str = r#"duration_s = 45
thinning = 100
[fleet]
sites = 3
servers_per_site = 4
wan_rtt_ms = 150.5
[policy]
protected_prefixes = ["198.18.0.0/15"]
threshold_pps = 1e6
rule_limit = 500
[[allow]]
src_addr = "192.0.2.0/24"
protocol = "udp"
[churn]
operations_per_site_per_minute = 600
preloaded_rules = 10
[[fault]]
at_s = 14.9
action = "kill"
site = 1
servers = "0-1"
duration_s = 10
[[fault]]
at_s = 20
action = "partition"
site = 0
[[fault]]
at_s = 30
action = "restore_old_disk"
replicas = "leader"
backup_at_s = 5
[[flow]]
name = "web"
kind = "legitimate"
pps = 1000
fields = { dst_addr = "198.18.0.1", protocol = "tcp" }
"#;

impl Scenario {
    pub(crate) fn parse_text(text: &str) -> Result<Self, ScenarioError> {
        let overrides = ScenarioOverrides::default();
        Self::parse(&ScenarioSource {
            path: "example.toml".into(),
            text: text.to_owned(),
            overrides,
        })
    }
}

#[test]
fn resolves_defaults_and_fault_targets() {
    let scenario = Scenario::parse_text(VALID_TEXT).unwrap();
    assert_eq!(scenario.name, "example");
    assert_eq!(
        (scenario.sample_rate, scenario.topology.replica_count),
        (1000, 5)
    );
    assert_eq!(scenario.policy.threshold_pps, 1_000_000);
    assert_eq!(
        scenario.allowlist,
        ["src_addr=192.0.2.0/24 protocol=udp".parse().unwrap()]
    );
    let targets: Vec<_> = scenario
        .faults
        .iter()
        .map(|fault| fault.target.clone())
        .collect();
    let whole_site = FaultTarget::Nodes(vec![0, 1, 2, 3, 12, 15]);
    assert_eq!(
        targets,
        [
            FaultTarget::Nodes(vec![4, 5]),
            whole_site,
            FaultTarget::Leader
        ]
    );
    assert_eq!(scenario.faults[1].interval, 20.0..f64::INFINITY);
}

#[test]
fn map_gives_each_pair_of_sites_a_round_trip_and_a_region_fails_with_its_replica() {
    let text = (VALID_TEXT.replace("wan_rtt_ms = 150.5", "map = \"world\""))
        .replace("sites = 3", "sites = 6")
        .replace("site = 0", "region = \"europe\"");
    let scenario = Scenario::parse_text(&text).unwrap();
    let nodes = vec![0, 1, 2, 3, 20, 21, 22, 23, 24];
    assert_eq!(
        scenario.topology.describe_nodes(&nodes),
        "8 servers of 2 sites, replica0"
    );
    assert_eq!(scenario.faults[1].target, FaultTarget::Nodes(nodes));
    let conditions = scenario.build_conditions();
    // Site 2 is in East Asia.
    for (site, expected_ms) in [(0, 0.0..0.1), (5, 2.0..40.0), (2, 100.0..170.0)] {
        let rtt_ms = conditions.compute_rtt_ms(SiteId(0), SiteId(site));
        assert!(expected_ms.contains(&rtt_ms), "site {site}: {rtt_ms} ms");
    }
}

#[test]
fn the_full_size_scenario_keeps_its_faults_with_smaller_sites() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/scale/full-size.toml");
    for (servers_per_site, expected) in [
        (
            None,
            ["20 servers of site 105", "6000 servers of 100 sites"],
        ),
        (
            Some(6),
            ["2 servers of site 105", "600 servers of 100 sites"],
        ),
    ] {
        let overrides = ScenarioOverrides {
            servers_per_site,
            ..ScenarioOverrides::default()
        };
        let source = ScenarioSource::read_file(&path, overrides).unwrap();
        let scenario = Scenario::parse(&source).unwrap();
        let Scenario {
            topology, faults, ..
        } = &scenario;
        let outages = faults.iter().filter_map(Fault::get_scheduled_outage);
        let descriptions = outages.map(|outage| topology.describe_nodes(&outage.nodes));
        assert_eq!(descriptions.collect::<Vec<_>>(), expected);

        let text = scenario.build_basic_source(&source).unwrap().text;
        assert!(!text.contains("server_fraction"));
        let basic = Scenario::parse_text(&text).unwrap();
        assert_eq!(
            (basic.topology, &basic.faults[..]),
            (*topology, &faults[..1])
        );
    }
}

#[test]
fn errors_name_the_file_the_line_and_the_key() {
    for (valid, invalid, line, key) in [
        ("duration_s = 45", "duration_s = nan", 1, "duration_s"),
        ("thinning = 100", "thinning = 2000", 2, "thinning"),
        ("sites = 3", "sites = 0", 4, "sites"),
        ("sites = 3", "sites = 2.5", 4, "sites"),
        ("sites = 3", "sites = \"three\"", 4, "sites"),
        ("wan_rtt_ms", "wan_rt_ms", 6, "wan_rt_ms"),
        (
            "wan_rtt_ms = 150.5",
            "control_loss = 1.5",
            6,
            "control_loss",
        ),
        ("wan_rtt_ms = 150.5", "map = \"moon\"", 6, "world"),
        ("wan_rtt_ms", "map = \"world\"\nwan_rtt_ms", 6, "fleet.map"),
        ("site = 1", "region = \"europe\"", 20, "another target"),
        ("site = 0", "region = \"atlantis\"", 26, "east_asia"),
        ("site = 0", "sites = \"2-3\"", 26, "fault.sites"),
        ("site = 1", "sites = [1]", 20, "only with `server_fraction`"),
        (
            "site = 0",
            "server_fraction = [0, 1]",
            26,
            "requires `sites`",
        ),
        (
            "site = 0",
            "server_fraction = [0, 0.1]\nsites = [0]",
            26,
            "one of the 4 servers",
        ),
        (
            "site = 0",
            "region = \"oceania\"",
            26,
            "none of the 3 sites",
        ),
        ("0.0/15", "0.0/33", 8, "protected_prefixes"),
        ("1e6", "-5", 9, "threshold_pps"),
        ("rule_limit = 500", "rule_limit = 0", 10, "rule_limit"),
        ("rule_limit = 500", "rule_limt = 500", 10, "rule_limt"),
        ("\"udp\"", "\"upd\"", 13, "protocol"),
        (
            "preloaded_rules = 10",
            "preloaded_rules = 501",
            16,
            "preloaded_rules",
        ),
        ("14.9", "46", 18, "at_s"),
        ("\"kill\"", "\"reboot\"", 19, "action"),
        ("site = 1", "site = 3", 20, "site"),
        ("\"0-1\"", "\"0-4\"", 21, "servers"),
        ("\"leader\"", "[5]", 30, "replicas"),
        ("backup_at_s = 5", "backup_at_s = 31", 31, "backup_at_s"),
        ("backup_at_s = 5", "", 29, "backup_at_s"),
        ("pps = 1000", "pps = -1", 35, "pps"),
    ] {
        let message = Scenario::parse_text(&VALID_TEXT.replace(valid, invalid))
            .unwrap_err()
            .to_string();
        for expected in ["example.toml", &format!("line {line}"), key] {
            assert!(
                message.contains(expected),
                "{invalid}: {message:?} lacks {expected:?}"
            );
        }
    }
}

#[test]
fn mutated_files_parse_or_name_the_file() {
    let values = [
        "0",
        "-1",
        "1e300",
        "inf",
        "0.5",
        "\"\"",
        "[]",
        "{}",
        "true",
        "[[1]]",
        "\"9-1\"",
        "1979-05-27",
    ];
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mutate_line = |line: &str| match line.split_once('=') {
            _ if random.random_bool(0.01) => String::new(),
            Some((key, _)) if random.random_bool(0.04) => {
                format!("{key}= {}\n", values.choose(&mut random).unwrap())
            }
            _ => format!("{line}\n"),
        };
        let text: String = VALID_TEXT.lines().map(mutate_line).collect();
        if let Err(error) = Scenario::parse_text(&text) {
            assert!(error.to_string().contains("example.toml"), "{error}");
        }
    }
}

#[test]
fn the_manuals_example_and_the_shipped_scenarios_are_valid() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let manual = std::fs::read_to_string(root.join("docs/scenarios.md")).unwrap();
    let example = manual
        .split("```")
        .find_map(|block| block.strip_prefix("toml"));
    Scenario::parse_text(example.unwrap()).unwrap();

    let mut file_count = 0;
    for entry in walkdir::WalkDir::new(root.join("scenarios")) {
        let path = entry.unwrap().into_path();
        let needs_captures = path.parent().unwrap().ends_with("captures");
        if path.extension() == Some("toml".as_ref())
            && !needs_captures
            && !path.ends_with("ruff.toml")
        {
            Scenario::parse(
                &ScenarioSource::read_file(&path, ScenarioOverrides::default()).unwrap(),
            )
            .unwrap();
            file_count += 1;
        }
    }
    assert!(file_count > 0);
}
