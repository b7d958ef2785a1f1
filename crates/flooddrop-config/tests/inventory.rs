//! Provisioning from an inventory.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use flooddrop_config::{
    AgentConfig, ConfigError, Credentials, FleetDirectory, InitOptions, ProvisionedFleet,
    ReplicaConfig, RotationStep, provision_inventory,
};
use flooddrop_core::{Mode, PeerIdentity};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde_json::{Value, json};
use tempfile::TempDir;

const INVENTORY: &str = include_str!("../../../deploy/inventory.toml");

fn run_init(directory: &TempDir, inventory: &str) -> Result<ProvisionedFleet, ConfigError> {
    let path = directory.path().join("inventory.toml");
    fs::write(&path, inventory).unwrap();
    provision_inventory(&path, directory.path(), InitOptions::default())
}

#[test]
fn a_second_run_adds_hosts_and_keeps_keys_and_numbers() {
    let directory = TempDir::new().unwrap();
    let first = run_init(&directory, INVENTORY).unwrap();
    let credentials_file = directory.path().join("hosts/sjc-1/credentials.toml");
    let credentials = fs::read(&credentials_file).unwrap();

    // An unchanged file is skipped only if its permissions are right.
    fs::set_permissions(&credentials_file, fs::Permissions::from_mode(0o644)).unwrap();

    let extended = INVENTORY.replacen(
        "servers = [",
        "servers = [{ name = \"new\", address = \"198.18.1.9\" },",
        1,
    );
    let second = run_init(
        &directory,
        &format!("\u{feff}{}", extended.replace('\n', "\r\n")),
    )
    .unwrap();
    assert_eq!(first.token, second.token);
    assert_eq!(credentials, fs::read(&credentials_file).unwrap());
    assert!(
        first
            .hosts
            .iter()
            .zip(&second.hosts[1..])
            .all(|(old, new)| old.endpoint == new.endpoint)
    );
    let added = find_identity(&second, "new").server;
    assert!(
        first
            .hosts
            .iter()
            .all(|host| host.endpoint.identity.server != added)
    );
    for secret in [
        credentials_file,
        directory.path().join("authority.json"),
        directory.path().join("token"),
    ] {
        assert_eq!(
            fs::metadata(secret).unwrap().permissions().mode() & 0o077,
            0
        );
    }
}

#[test]
fn a_run_without_a_mode_keeps_the_previous_mode() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("inventory.toml");
    fs::write(&path, INVENTORY).unwrap();
    for (mode, expected) in [
        (Some(Mode::Observe), Mode::Observe),
        (None, Mode::Observe),
        (Some(Mode::Enforce), Mode::Enforce),
    ] {
        let options = InitOptions {
            mode,
            ..InitOptions::default()
        };
        provision_inventory(&path, directory.path(), options).unwrap();
        let config = ReplicaConfig::load(&directory.path().join("hosts/ams-log/replica.toml"));
        assert_eq!(config.unwrap().initial_policy.mode, expected);
    }
}

fn find_identity(fleet: &ProvisionedFleet, name: &str) -> PeerIdentity {
    let host = fleet.hosts.iter().find(|host| host.name == name);
    host.unwrap().endpoint.identity
}

fn add_site(inventory: &str, site: &str, host: &str, address: &str) -> String {
    format!(
        "{inventory}[[site]]\nname = '{site}'\nservers = [{{ name = '{host}', address = '{address}' }}]\n"
    )
}

#[test]
fn a_restored_directory_repeats_no_number_and_recovers_lost_ones() {
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let paths = ["authority.json", "directory.json"].map(|name| directory.path().join(name));
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    let deployed = run_init(
        &directory,
        &add_site(INVENTORY, "fra", "fra-1", "198.18.6.1"),
    );
    let deployed = find_identity(&deployed.unwrap(), "fra-1");
    for (content, path) in backup {
        fs::write(path, content).unwrap();
    }
    let inventory = add_site(INVENTORY, "nrt", "nrt-1", "198.18.7.1");
    let added = find_identity(&run_init(&directory, &inventory).unwrap(), "nrt-1");
    assert!(added.server != deployed.server && added.site != deployed.site);
    let fleet = run_init(
        &directory,
        &add_site(&inventory, "fra", "fra-1", "198.18.6.1"),
    );
    assert_eq!(find_identity(&fleet.unwrap(), "fra-1"), deployed);
}

#[test]
fn a_renamed_site_keeps_the_number_of_its_policy_overrides() {
    let renamed = INVENTORY.replace("\"iad\"", "\"dca\"");
    for (inventory, host) in [
        (renamed.replace("198.18.2.", "198.18.20."), "iad-1"),
        (INVENTORY.replace("iad", "dca"), "dca-1"),
        (INVENTORY.replace("iad", "IAD"), "IAD-1"),
        (add_site(&renamed, "iad", "new-1", "198.18.6.1"), "iad-1"),
    ] {
        let directory = TempDir::new().unwrap();
        let expected = find_identity(&run_init(&directory, INVENTORY).unwrap(), "iad-1").site;
        let fleet = run_init(&directory, &inventory).unwrap();
        assert_eq!(find_identity(&fleet, host).site, expected);
        let members = fleet
            .hosts
            .iter()
            .filter(|host| host.endpoint.identity.site == expected);
        assert_eq!(members.count(), 3);
        assert!(fleet.warnings[0].starts_with("site iad is now named"));
    }
}

#[test]
fn a_removed_host_can_still_be_revoked_by_name() {
    let directory = TempDir::new().unwrap();
    let server = find_identity(&run_init(&directory, INVENTORY).unwrap(), "ams-2").server;
    let fleet = run_init(&directory, &INVENTORY.replace("{ name = \"ams-2", "#")).unwrap();
    assert!(fleet.warnings[0].contains("flooddrop host revoke ams-2"));
    let hosts = FleetDirectory::load(&directory.path().join("hosts/ams-1/directory.json")).unwrap();
    assert_eq!(hosts.find_server("AMS-2"), Some(server));
    assert_eq!(hosts.find_host_name(server), Some("ams-2"));
}

#[test]
fn rotation_steps_can_be_repeated_but_not_skipped() {
    use RotationStep::{Activate, Introduce, Retire};
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let take_step = |step| {
        let options = InitOptions {
            mode: None,
            rotation_step: Some(step),
        };
        provision_inventory(
            &directory.path().join("inventory.toml"),
            directory.path(),
            options,
        )
        .map(|_| fs::read(directory.path().join("hosts/ams-1/credentials.toml")).unwrap())
    };
    let mut previous = Vec::new();
    for (step, skipping_step) in [
        (Introduce, Retire),
        (Activate, Retire),
        (Retire, Introduce),
        (Introduce, Activate),
    ] {
        let error = take_step(skipping_step).unwrap_err();
        assert!(
            error.cause.contains(&format!("is `{}`", step.name())),
            "{error}"
        );
        let credentials = take_step(step).unwrap();
        assert!(credentials != previous && credentials == take_step(step).unwrap());
        previous = credentials;
    }
}

#[test]
fn the_most_specific_interfaces_apply() {
    let directory = TempDir::new().unwrap();
    let inventory = INVENTORY
        .replace(
            "name = \"iad\"",
            "name = 'iad'\ninterfaces = ['bond0', 'bond1']",
        )
        .replace("\"iad-2\",", "'iad-2', interfaces = [],");
    run_init(&directory, &inventory).unwrap();
    for (name, expected) in [
        ("ams-1", &["eth0"][..]),
        ("iad-1", &["bond0", "bond1"]),
        ("iad-2", &[]),
    ] {
        let config = AgentConfig::load(&directory.path().join(format!("hosts/{name}/agent.toml")));
        assert_eq!(config.unwrap().agent.interfaces, expected);
    }
}

#[test]
fn every_node_is_a_prometheus_target_and_grafana_has_a_dashboard() {
    let directory = TempDir::new().unwrap();
    let fleet = run_init(&directory, INVENTORY).unwrap();
    let path = directory.path().join("prometheus-targets.json");
    let targets: Vec<Value> = flooddrop_config::read_json_file(&path).unwrap();
    let dashboard: Value =
        flooddrop_config::read_json_file(&path.with_file_name("grafana.json")).unwrap();
    assert!(dashboard["panels"].is_array());
    assert_eq!(targets.len(), fleet.hosts.len());
    let labels =
        json!({"__scheme__": "https", "instance": "ams-log", "role": "replica", "site": "ams"});
    assert_eq!(
        targets[3],
        json!({"targets": ["198.18.1.10:7411"], "labels": labels})
    );
}

#[test]
fn the_browser_authority_is_valid_only_for_the_fleets_networks() {
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let authority = CertificateDer::from_pem_file(directory.path().join("browser-ca.pem")).unwrap();
    let anchors = [webpki::anchor_from_trusted_cert(&authority).unwrap()];
    let verify = |certificate: &CertificateDer| {
        let certificate = webpki::EndEntityCert::try_from(certificate).unwrap();
        let (algorithms, usage) = (
            webpki::ALL_VERIFICATION_ALGS,
            webpki::KeyUsage::server_auth(),
        );
        certificate
            .verify_for_usage(
                algorithms,
                &anchors,
                &[],
                UnixTime::now(),
                usage,
                None,
                None,
            )
            .map(drop)
    };
    let host = Credentials::load(&directory.path().join("hosts/ams-3/credentials.toml")).unwrap();
    verify(&CertificateDer::from_pem_slice(host.certificate_pem.as_bytes()).unwrap()).unwrap();

    let secrets: Value =
        flooddrop_config::read_json_file(&directory.path().join("authority.json")).unwrap();
    let key =
        rcgen::KeyPair::from_pem(secrets["active"]["authority_key_pem"].as_str().unwrap()).unwrap();
    let mut issuer = rcgen::CertificateParams::default();
    issuer
        .distinguished_name
        .push(rcgen::DnType::CommonName, "flooddrop authority 1");
    let issuer = rcgen::Issuer::new(issuer, &key);
    for name in ["example.com", "192.0.2.1", "2001:db8::1"] {
        let params = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        let result = verify(params.signed_by(&key, &issuer).unwrap().der());
        assert_eq!(
            result,
            Err(webpki::Error::NameConstraintViolation),
            "{name}"
        );
    }
}

#[test]
fn a_bad_inventory_names_the_file_and_the_cause_and_writes_nothing() {
    for (valid, invalid, cause) in [
        (
            "198.18.1.2\"",
            "198.18.1.256\"",
            "line 22, key `site[0].servers[1].address`",
        ),
        (
            "threshold_pps",
            "treshold_pps",
            "unknown field `treshold_pps`",
        ),
        ("\"ams-2\"", "\"../ams\"", "host name \"../ams\" must be"),
        ("\"ams-2\"", "\"AMS-1\"", "listed twice"),
        (
            "198.18.1.2\"",
            "198.18.1.1\"",
            "another host has the address",
        ),
        ("\"1M\"", "5000", "sample_rate 1000 gives too few samples"),
        ("\"eth0\"", "\"eth 0\"", "interfaces: \"eth 0\" must be"),
        ("replicas = [{ name = \"ams-log\"", "# ", "4 `replicas`"),
    ] {
        let directory = TempDir::new().unwrap();
        let message = run_init(&directory, &INVENTORY.replace(valid, invalid))
            .err()
            .unwrap()
            .to_string();
        assert!(
            message.contains("inventory.toml") && message.contains(cause),
            "{message}"
        );
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}

/// Adds and renames a site, and restores the earlier files. Returns the directory, the current
/// inventory, and the identity that the site's host has.
fn restore_before_rename() -> (TempDir, String, PeerIdentity) {
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let paths = ["authority.json", "directory.json"].map(|name| directory.path().join(name));
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    let [added, renamed] =
        ["fra", "frankfurt"].map(|name| add_site(INVENTORY, name, "fra-1", "198.18.6.1"));
    let deployed = find_identity(&run_init(&directory, &added).unwrap(), "fra-1");
    let line = format!("id = {}", deployed.site.0);
    assert!(run_init(&directory, &renamed).unwrap().warnings[0].contains(&line));
    for (content, path) in backup {
        fs::write(path, content).unwrap();
    }
    (directory, renamed, deployed)
}

#[test]
fn a_renamed_site_without_an_id_keeps_its_number_after_a_restore() {
    let (directory, renamed, deployed) = restore_before_rename();
    let identity = find_identity(&run_init(&directory, &renamed).unwrap(), "fra-1");
    assert_eq!(identity, deployed, "the site has another number");
}

#[test]
fn a_renamed_site_with_an_id_keeps_its_number_after_a_restore() {
    let (directory, renamed, deployed) = restore_before_rename();
    fs::remove_file(directory.path().join("inventory.toml.lock")).unwrap();
    let fleet = run_init(&directory, &format!("{renamed}id = {}", deployed.site.0)).unwrap();
    assert_eq!(find_identity(&fleet, "fra-1"), deployed);
    let error = run_init(&directory, &format!("{renamed}id = 0"))
        .err()
        .unwrap();
    assert!(
        error.cause.contains("which is the number of site"),
        "{error}"
    );
}

#[test]
fn an_outdated_directory_does_not_take_an_unknown_name_for_a_number() {
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let hosts = FleetDirectory::load(&directory.path().join("directory.json")).unwrap();
    let resolve_names = |version| {
        ["sjc-1", "1", "3000000000"].map(|name| hosts.resolve_server(name, version).is_some())
    };
    assert_eq!(resolve_names(hosts.version), [true; 3]);
    assert_eq!(resolve_names(hosts.version + 1), [true, false, true]);
}

#[test]
fn an_unchanged_directory_of_the_first_release_gets_a_version() {
    let directory = TempDir::new().unwrap();
    run_init(&directory, INVENTORY).unwrap();
    let path = directory.path().join("directory.json");
    let mut content: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    content.as_object_mut().unwrap().remove("version").unwrap();
    fs::write(&path, content.to_string()).unwrap();
    run_init(&directory, INVENTORY).unwrap();
    assert!(FleetDirectory::load(&path).unwrap().version > 0);
}
