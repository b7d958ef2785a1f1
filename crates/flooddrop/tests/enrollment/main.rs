//! Enrollment, key rotation and retirement, on processes and through the command line.

mod fleet;
mod flood;
mod labels;
mod rotation;
mod stolen_keys;

use std::fs;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use flooddrop_config::{AgentConfig, Credentials, derive_host_token};

use self::fleet::{BINARY, Fleet, REPLICAS, SEED, expect_error, expect_success, wait_until};
use self::flood::run_during_flood;

const SITE_COUNT: usize = 10;
const HOSTS_PER_SITE: usize = 20;
/// Longer than the policy's `rule_ttl_s`, so that only a renewal keeps a rule.
const RENEWAL_TIME: Duration = Duration::from_secs(6);

/// Returns every secret in the credentials of the host `name`.
fn list_secrets(fleet: &Fleet, name: &str) -> Vec<String> {
    let path = fleet.get_path(&format!("fleet/hosts/{name}/credentials.toml"));
    let keys = Credentials::load(&path).unwrap();
    let hashes = keys
        .token_hashes
        .operator
        .iter()
        .chain(&keys.token_hashes.read_only);
    let symmetric = (keys.site_keys.iter().chain(&keys.stream_public_keys))
        .chain(hashes)
        .chain([&keys.stream_server_key]);
    let texts = symmetric.map(|key| format!("{:?}", key.0));
    texts
        .chain([keys.authority_pem.clone(), keys.private_key_pem.clone()])
        .collect()
}

/// A named token outlasts a rotation.
fn create_token(fleet: &Fleet) -> String {
    fleet.get_text(&format!(
        "token create monitor-{} --read-only",
        rand::random::<u32>()
    ))
}

fn wait_until_current(fleet: &Fleet, agent_count: usize) {
    let expected = format!("{agent_count} of {agent_count} current");
    wait_until(&expected, || fleet.get_text("status").contains(&expected));
}

/// Enrolls 200 hosts, of which the first `running_counts` of each site run. The others are revoked.
fn check_lifecycle(running_counts: [usize; SITE_COUNT]) {
    let mut fleet = Fleet::start(BINARY);
    let list_names = |site| {
        (0..HOSTS_PER_SITE)
            .map(|it| format!("site{site}-{it}"))
            .collect::<Vec<_>>()
    };
    let sites = (0..SITE_COUNT).map(list_names).collect::<Vec<_>>();
    for name in sites.iter().flatten() {
        fleet.assign_address(name);
    }
    let start_time = Instant::now();
    thread::scope(|scope| {
        for (site, names) in sites.iter().enumerate() {
            let (fleet, site) = (&fleet, format!("site{site}"));
            scope.spawn(move || names.iter().for_each(|name| fleet.enroll_host(&site, name)));
        }
    });
    println!("200 hosts were enrolled in {:?}", start_time.elapsed());
    assert!(start_time.elapsed() < Duration::from_mins(1));
    assert_eq!(fleet.list_agents(SEED).len(), 201);

    let mut running = Vec::new();
    for (site, (names, count)) in sites.iter().zip(running_counts).enumerate() {
        running.extend(names[..count].iter().map(String::as_str));
        if count == 0 {
            fleet.get_text(&format!("host revoke --site site{site}"));
        }
        for name in names[count..].iter().filter(|_| count > 0) {
            fleet.get_text(&format!("host revoke {name}"));
        }
    }
    for name in &running {
        fleet.start_node(name);
    }
    wait_until_current(&fleet, running.len() + 1);

    let old_secrets = running
        .iter()
        .flat_map(|name| list_secrets(&fleet, name))
        .collect::<Vec<_>>();
    fs::copy(fleet.get_path("fleet/token"), fleet.get_path("old-token")).unwrap();
    // Only the log brings the rule to the other sites.
    run_during_flood(
        &fleet,
        &create_token(&fleet),
        &running[..2],
        &running,
        || {
            let start_time = Instant::now();
            fleet.rotate_keys();
            println!(
                "{} agents rotated their keys in {:?}",
                running.len(),
                start_time.elapsed()
            );
            sleep(RENEWAL_TIME);
        },
    );
    fleet.assert_no_exit();
    wait_until_current(&fleet, running.len() + 1);
    for name in &running {
        assert!(
            !list_secrets(&fleet, name)
                .iter()
                .any(|it| old_secrets.contains(it)),
            "{name}"
        );
        assert_eq!(
            fleet.fetch_json(name, "/v1/status")["accepted_key_generations"],
            serde_json::json!([2])
        );
    }

    let (kept, retired) = (running[0], &sites[1][0]);
    let reply = expect_success(fleet.run_command_at(kept, "host revoke --site site1"));
    assert!(
        reply.contains(&format!("Revoked {} agents", running_counts[1])),
        "{reply}"
    );
    wait_until("the retired site is cut off", || {
        fleet.fetch_json(retired, "/v1/status")["log_connected"] == false
    });
    wait_until_current(&fleet, running.len() + 1 - running_counts[1]);
    fs::rename(fleet.get_path("old-token"), fleet.get_path("fleet/token")).unwrap();
    expect_error(
        &fleet.run_command_at(kept, "rule list"),
        "not valid for this fleet",
    );
}

#[test]
fn hosts_enroll_rotate_every_key_during_a_flood_and_retire_by_site() {
    check_lifecycle([3, 2, 1, 0, 0, 0, 0, 0, 0, 0]);
}

#[test]
#[ignore = "runs 204 processes"]
fn all_200_hosts_rotate_every_key_during_a_flood() {
    check_lifecycle([HOSTS_PER_SITE; SITE_COUNT]);
}

#[test]
fn an_invitation_works_once_and_only_unchanged() {
    let mut fleet = Fleet::start(BINARY);
    for name in ["first", "second"] {
        fleet.assign_address(name);
    }
    fleet.invite_host("ams", "invitation");
    let token = fs::read_to_string(fleet.get_path("invitation")).unwrap();
    let mut changed = token.clone().into_bytes();
    changed[30] = if changed[30] == b'0' { b'1' } else { b'0' };
    let operator_token = fs::read(fleet.get_path("fleet/token")).unwrap();
    for (content, expected) in [
        (changed, "invitation is unknown"),
        (operator_token, "expected the whole token"),
    ] {
        fs::write(fleet.get_path("other"), content).unwrap();
        expect_error(&fleet.run_join("first", "other"), expected);
    }
    expect_success(fleet.run_join("first", "invitation"));
    expect_error(&fleet.run_join("first", "invitation"), "has joined already");
    expect_error(&fleet.run_join("second", "invitation"), "already used");
    fs::write(
        fleet.get_path("short"),
        fleet.get_text("host invite --site ams --ttl 1s"),
    )
    .unwrap();
    sleep(Duration::from_millis(1500));
    expect_error(&fleet.run_join("second", "short"), "has expired");

    let directory = fleet.get_path("fleet/hosts/first");
    let config = AgentConfig::load(&directory.join("agent.toml")).unwrap();
    assert_eq!(
        (&*config.site_name, config.agent.history_limit_mb.get()),
        ("ams", 17)
    );
    let secrets = list_secrets(&fleet, "first");
    let is_private_key_on_host_only = |path: &str| {
        !fs::read_to_string(fleet.get_path(path))
            .unwrap()
            .contains(secrets.last().unwrap().lines().nth(2).unwrap())
    };
    assert!(
        ["fleet/authority.json", "fleet/hosts/log-1/issuer.toml"]
            .into_iter()
            .all(is_private_key_on_host_only)
    );
    let files = fs::read_dir(directory)
        .unwrap()
        .map(|it| it.unwrap().file_name());
    let mut files = files.collect::<Vec<_>>();
    files.sort();
    assert_eq!(
        files,
        [
            "agent.toml",
            "credentials.toml",
            "flooddrop-agent.service",
            "install"
        ]
    );
}

#[test]
fn a_host_that_the_inventory_adds_is_revoked_by_name_through_an_agent_with_older_files() {
    let mut fleet = Fleet::start(BINARY);
    fleet.add_agent("fra", "fra-1");
    fleet.write_inventory(&[SEED, "ams-2"]);
    fleet.run_init("");
    wait_until("the enrolled agent lists the new host", || {
        fleet.list_agents("fra-1") == ["ams/ams-1", "ams/ams-2", "fra/fra-1"]
    });
    expect_success(fleet.run_command_at("fra-1", "host revoke ams-2"));
    wait_until("the revocation is listed", || {
        fleet.get_text("host list-revoked").contains("ams-2")
    });

    fleet.write_inventory(&[SEED, "fra-1"]);
    fs::rename(
        fleet.get_path("fleet/hosts/fra-1"),
        fleet.get_path("enrolled"),
    )
    .unwrap();
    fleet.run_init("");
    wait_until("the replicas report the conflict", || {
        fleet.get_text("status").contains("inventory_conflict")
    });
    assert_eq!(fleet.list_agents(SEED), ["ams/ams-1", "fra/fra-1"]);
}

#[test]
fn a_host_that_misses_a_rotation_keeps_dropping_and_returns_but_a_copy_of_old_keys_does_not() {
    let mut fleet = Fleet::start(BINARY);
    for name in ["absent", "copied", "revoked"] {
        fleet.add_agent(name, name);
    }
    fleet.get_text("host revoke revoked");
    fleet.kill_node("absent");
    let credentials_file = fleet.get_path("fleet/hosts/copied/credentials.toml");
    let old_credentials = fs::read(&credentials_file).unwrap();
    for step in ["introduce", "activate", "retire"] {
        fleet.run_init(&format!("--rotate-keys {step}"));
        wait_until("only the absent host is pending", || {
            let progress = fleet.fetch_json(SEED, "/v1/keys");
            progress["step"] == step && progress["pending_hosts"] == serde_json::json!(["absent"])
        });
    }
    // With no replica to renew its keys, it detects and drops a flood by itself.
    for name in REPLICAS {
        fleet.kill_node(name);
    }
    fleet.start_node("absent");
    let absent_file = fleet.get_path("fleet/hosts/absent/credentials.toml");
    let host_token = derive_host_token(&Credentials::load(&absent_file).unwrap());
    run_during_flood(&fleet, &host_token, &["absent"], &["absent"], || {
        sleep(Duration::from_secs(1));
    });
    for name in REPLICAS {
        fleet.start_node(name);
    }
    fleet.wait_until_connected("absent");
    fleet.get_text("host keys --wait retire --timeout 1m");

    fleet.kill_node("copied");
    fs::write(&credentials_file, &old_credentials).unwrap();
    fleet.start_node("copied");
    for (name, expected) in [
        ("copied", "has replaced this certificate"),
        ("revoked", "is revoked"),
    ] {
        wait_until(&format!("the leader refuses the host {name}"), || {
            fs::read_to_string(fleet.get_path(&format!("{name}.log")))
                .unwrap()
                .contains(expected)
        });
    }
    assert_eq!(fs::read(&credentials_file).unwrap(), old_credentials);
}

#[test]
fn an_agent_asks_again_after_a_leader_that_lacked_the_last_step() {
    let mut fleet = Fleet::start(BINARY);
    fleet.add_agent("fra", "fra-1");
    fleet.kill_node("fra-1");
    let files = ["credentials.toml", "issuer.toml"];
    let paths =
        REPLICAS.map(|name| files.map(|it| fleet.get_path(&format!("fleet/hosts/{name}/{it}"))));
    let old_contents: Vec<_> = paths
        .iter()
        .flatten()
        .map(|it| fs::read(it).unwrap())
        .collect();
    let wait_for_generations = |fleet: &Fleet, name: &str, count: usize| {
        wait_until(&format!("{name} accepts {count} generations"), || {
            let status = fleet.fetch_json(name, "/v1/status");
            status["accepted_key_generations"].as_array().map(Vec::len) == Some(count)
        });
    };
    fleet.run_init("--rotate-keys introduce");
    wait_for_generations(&fleet, SEED, 2);
    for (path, content) in paths.iter().flatten().zip(old_contents) {
        fs::write(path, content).unwrap();
    }
    for name in REPLICAS {
        wait_for_generations(&fleet, name, 1);
    }
    fleet.start_node("fra-1");
    fleet.wait_until_connected("fra-1");
    // The agent asks within 2 s of its first state.
    sleep(Duration::from_secs(4));
    fleet.run_init("");
    wait_for_generations(&fleet, "fra-1", 2);
}

#[test]
fn a_restore_keeps_later_hosts_and_revocations_and_accepts_no_earlier_invitation() {
    let mut fleet = Fleet::start(BINARY);
    for name in ["fra-1", "fra-2", "fra-3"] {
        fleet.add_agent("fra", name);
    }
    for name in ["stopped", "replay"] {
        fleet.assign_address(name);
    }
    fleet.invite_host("sin", "invitation");
    expect_success(fleet.run_log_command("backup log.backup"));
    expect_success(fleet.run_join("stopped", "invitation"));
    fleet.add_agent("sin", "sin-1");
    fleet.get_text("host revoke fra-3");
    let expected = ["fra/fra-1", "fra/fra-2", "sin/sin-1", "sin/stopped"];
    let has_expected_agents = |fleet: &Fleet, name| {
        fleet
            .list_agents(name)
            .ends_with(&expected.map(String::from))
    };
    for name in ["fra-1", "fra-2", "sin-1"] {
        wait_until("the agents are current", || {
            has_expected_agents(&fleet, name)
        });
    }

    // The inventory's only agent is gone too, so only the backup's directory names any agent.
    for name in REPLICAS.into_iter().chain([SEED]) {
        fleet.kill_node(name);
        for directory in ["data", "runtime"] {
            fs::remove_dir_all(fleet.get_path(&format!("fleet/hosts/{name}/{directory}"))).unwrap();
        }
    }
    for name in REPLICAS {
        fleet.start_node(name);
    }
    wait_until("the log is restored", || {
        fleet.run_log_command("restore log.backup").status.success()
    });
    wait_until("the log is adopted", || {
        fleet.run_command_at("fra-1", "adopt-log").status.success()
    });
    fleet.start_node(SEED);
    fleet.wait_until_connected(SEED);
    assert!(
        has_expected_agents(&fleet, SEED),
        "{:?}",
        fleet.list_agents(SEED)
    );
    assert!(fleet.get_text("host list-revoked").contains("fra-3"));
    expect_error(
        &fleet.run_join("replay", "invitation"),
        "invitation is unknown",
    );
    fleet.start_node("stopped");
    fleet.rotate_keys();
}

#[test]
fn a_host_that_no_agent_could_report_to_a_new_log_adds_itself() {
    let mut fleet = Fleet::start(BINARY);
    fleet.assign_address("fra-1");
    fleet.enroll_host("fra", "fra-1");
    for name in REPLICAS.into_iter().chain([SEED]) {
        fleet.kill_node(name);
        for directory in ["data", "runtime"] {
            fs::remove_dir_all(fleet.get_path(&format!("fleet/hosts/{name}/{directory}"))).unwrap();
        }
        fleet.start_node(name);
    }
    wait_until("the log is bootstrapped", || {
        fleet.run_log_command("bootstrap").status.success()
    });
    fleet.start_node("fra-1");
    wait_until("the host is listed", || {
        fleet.list_agents(SEED) == ["ams/ams-1", "fra/fra-1"]
    });
    fleet.rotate_keys();
}

#[test]
#[ignore = "needs FLOODDROP_PROMISES_RELEASED_BINARY; see .ci/upgrade"]
fn upgraded_fleet_adopts_enrollment_and_renewal_during_a_flood() {
    let mut fleet = Fleet::start(std::env::var("FLOODDROP_PROMISES_RELEASED_BINARY").unwrap());
    fleet.binary = BINARY.into();
    for name in REPLICAS.into_iter().chain([SEED]) {
        fleet.start_node(name);
        wait_until("the log has a leader", || {
            fleet.run_log_command("status").status.success()
        });
    }
    fleet.wait_until_connected(SEED);
    let old_secrets = list_secrets(&fleet, SEED);
    let invite_host = |fleet: &Fleet| fleet.run_command_at(SEED, "host invite --site fra");
    expect_error(&invite_host(&fleet), "upgrade finish");
    fleet.assign_address("fra-1");
    run_during_flood(&fleet, &create_token(&fleet), &[SEED], &[SEED], || {
        wait_until("the level is raised", || {
            fleet
                .run_command_at(SEED, "upgrade finish")
                .status
                .success()
        });
        wait_until("the log has a directory", || {
            !fleet.fetch_json(SEED, "/v1/keys").is_null()
        });
        expect_error(&invite_host(&fleet), "run `flooddrop init` again");
        fleet.run_init("");
        assert_eq!(list_secrets(&fleet, SEED), old_secrets);
        wait_until("the replicas can issue certificates", || {
            invite_host(&fleet).status.success()
        });
        fleet.enroll_host("fra", "fra-1");
    });
    fleet.start_node("fra-1");
    run_during_flood(
        &fleet,
        &create_token(&fleet),
        &[SEED],
        &[SEED, "fra-1"],
        || {
            fleet.rotate_keys();
            sleep(RENEWAL_TIME);
        },
    );
    fleet.assert_no_exit();
}
