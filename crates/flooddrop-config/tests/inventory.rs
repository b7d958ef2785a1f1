//! Provisioning from an inventory.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use flooddrop_config::{
    AgentConfig, ConfigError, InitOptions, ProvisionedFleet, ReplicaConfig, provision_inventory,
};
use flooddrop_core::{Match, Mode, PacketHeader, Role};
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
    let added = AgentConfig::load(&second.hosts[0].config_file).unwrap();
    assert_eq!(added.node.identity.server.0 as usize, first.hosts.len());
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

#[test]
fn every_control_connection_is_allowlisted_and_other_ports_are_not() {
    let directory = TempDir::new().unwrap();
    let fleet = run_init(&directory, INVENTORY).unwrap();
    let allowlist = ReplicaConfig::load(&directory.path().join("hosts/ams-log/replica.toml"))
        .unwrap()
        .initial_allowlist;
    let is_allowed = |fields: String| {
        let header = PacketHeader::try_from(&fields.parse::<Match>().unwrap()).unwrap();
        allowlist.iter().any(|entry| entry.matches(&header))
    };
    for client in fleet.hosts.iter().map(|host| host.endpoint) {
        for server in fleet.hosts.iter().map(|host| host.endpoint) {
            let (client_ip, server_ip, port) = (
                client.address.ip(),
                server.address.ip(),
                server.address.port(),
            );
            if server.identity.role == Role::Replica || server.identity.site == client.identity.site
            {
                assert!(is_allowed(format!(
                    "protocol=tcp src_addr={client_ip} dst_addr={server_ip} dst_port={port}"
                )));
                assert!(is_allowed(format!(
                    "protocol=tcp src_addr={server_ip} dst_addr={client_ip} src_port={port}"
                )));
            }
            assert!(!is_allowed(format!(
                "protocol=tcp src_addr={client_ip} dst_addr={server_ip} dst_port=443"
            )));
        }
    }
}

#[test]
fn a_bad_inventory_names_the_file_and_the_cause_and_writes_nothing() {
    for (valid, invalid, cause) in [
        (
            "198.18.1.2\"",
            "198.18.1.256\"",
            "line 20, key `site[0].servers[1].address`",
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
