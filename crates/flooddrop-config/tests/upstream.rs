//! `uplink_bps` and `bgp_peers`, from an inventory to an agent's sessions.

use flooddrop_config::{AgentConfig, InitOptions, provision_inventory};
use tempfile::TempDir;

/// Returns the configurations of the servers of a site with `site_keys`, and of another site.
fn provision_agents(site_keys: &str) -> Result<[AgentConfig; 3], String> {
    let directory = TempDir::new().unwrap();
    let inventory = format!(
        "policy.protected_prefixes = ['203.0.113.0/24']
         agent.uplink_bps = '10G'
         [[site]]
         name = 'ams'
         {site_keys}
         servers = [{{ name = 'a', address = '10.0.0.1' }}, {{ name = 'b', address = '10.0.0.2', bgp_source_address = 'fd00::2' }}]
         replicas = [{{ name = 'log', address = '10.0.0.9' }}]
         [[site]]
         name = 'sin'
         servers = [{{ name = 'c', address = '10.0.1.1' }}]"
    );
    let path = directory.path().join("inventory.toml");
    std::fs::write(&path, inventory).unwrap();
    provision_inventory(&path, directory.path(), InitOptions::default())
        .map_err(|error| error.to_string())?;
    Ok(["a", "b", "c"].map(|name| {
        AgentConfig::load(&directory.path().join(format!("hosts/{name}/agent.toml"))).unwrap()
    }))
}

#[test]
fn a_sites_keys_reach_only_its_agents() {
    let [first, second, other] = provision_agents(
        "uplink_bps = 4e10
         bgp_peers = [{ address = '10.0.0.254', asn = 65000, md5_key = 'secret' }, { address = '[fd00::fe]:1179', asn = 64500, local_asn = 65000 }]",
    )
    .unwrap();
    let list_sessions = |config: &AgentConfig| -> Vec<_> {
        let sessions = config
            .agent
            .list_bgp_sessions(config.node.peer_address.ip())
            .unwrap();
        (sessions.iter())
            .map(|peer| {
                format!(
                    "{:?} {} {} {}",
                    peer.source_address,
                    peer.address,
                    peer.is_internal(),
                    peer.md5_key.is_some()
                )
            })
            .collect()
    };
    assert_eq!(
        list_sessions(&first),
        [
            "Some(10.0.0.1) 10.0.0.254:179 true true",
            "None [fd00::fe]:1179 false false"
        ]
    );
    assert_eq!(
        list_sessions(&second)[1],
        "Some(fd00::2) [fd00::fe]:1179 false false"
    );
    assert!(list_sessions(&other).is_empty() && !format!("{first:?}").contains("\"secret\""));
    assert_eq!(
        [first, other].map(|config| config.agent.uplink_bps),
        [Some(40_000_000_000), Some(10_000_000_000)]
    );
}

#[test]
fn invalid_keys_are_refused_with_their_cause() {
    for (site_keys, expected) in [
        ("uplink_bps = 10000", "site \"ams\": uplink_bps is 10000"),
        ("uplink_bps = '10 Gbit'", "is not a number"),
        ("bgp_max_routes = 0", "bgp_max_routes is 0"),
        (
            "bgp_peers = [{ address = 'router', asn = 1 }]",
            "\"router\" is not a router's address",
        ),
        (
            "bgp_peers = [{ address = '10.0.0.254' }]",
            "missing field `asn`",
        ),
        (
            "bgp_peers = [{ address = '10.0.0.254', asn = 0 }]",
            "AS number 0 is reserved",
        ),
        (
            "bgp_peers = [{ address = '10.0.0.254', asn = 1, md5_key = '' }]",
            "TCP-MD5 key",
        ),
        (
            "bgp_peers = [{ address = '::1', asn = 1 }, { address = '[::1]:179', asn = 2 }]",
            "listed twice",
        ),
    ] {
        let message = provision_agents(site_keys).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}
