//! Derives the policy from the options and the host's addresses.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use flooddrop_client::PolicyClient;
use flooddrop_config::{read_json_file, write_file_atomically};
use flooddrop_core::{Mode, Policy, Prefix};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use serde::{Deserialize, Serialize};

use super::directory::HostFleet;
use super::output::print_line;

/// What a flood at a fleet's default threshold gives a site at the default sample rate.
const SAMPLES_PER_SECOND_AT_THRESHOLD: u64 = 1000;
const MAX_SAMPLE_RATE: u64 = 1000;
const MIN_THRESHOLD_PPS: u64 = 100;
const ADDRESS_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Leaves room in the policy for the prefixes of `policy set`.
const MAX_PREFIX_COUNT: usize = Policy::MAX_LIST_LENGTH - 500;

pub(super) fn choose_sample_rate(threshold_pps: u64) -> Result<NonZeroU32> {
    ensure!(
        threshold_pps >= MIN_THRESHOLD_PPS,
        "--threshold-pps is {threshold_pps}, but must be at least {MIN_THRESHOLD_PPS}"
    );
    let rate = (threshold_pps / SAMPLES_PER_SECOND_AT_THRESHOLD).min(MAX_SAMPLE_RATE);
    Ok(NonZeroU32::new(rate.try_into()?).unwrap_or(NonZeroU32::MIN))
}

/// Fails unless the host has each of `interfaces`.
pub(super) fn check_interfaces(interfaces: &[String]) -> Result<()> {
    let names: BTreeSet<_> = getifaddrs()?.map(|entry| entry.interface_name).collect();
    if let Some(missing) = interfaces.iter().find(|name| !names.contains(*name)) {
        let names = Vec::from_iter(names).join(", ");
        bail!("the interface {missing:?} does not exist; this host has {names}");
    }
    Ok(())
}

/// The part of the policy that `protect` chooses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct HostSettings {
    threshold_pps: u64,
    mode: Mode,
    prefixes: BTreeSet<Prefix>,
}

impl HostSettings {
    /// Adds the addresses of every interface to `prefixes`: a service address is often on `lo`.
    pub(super) fn read(threshold_pps: u64, mode: Mode, prefixes: &[Prefix]) -> Result<Self> {
        let entries = getifaddrs().context("cannot list this host's addresses")?;
        let addresses = entries.filter_map(|entry| get_routable_address(&entry));
        Ok(Self {
            threshold_pps,
            mode,
            prefixes: cover_addresses(addresses, prefixes),
        })
    }

    pub(super) fn build_policy(&self) -> Policy {
        let mut policy = Policy::default();
        self.apply_difference(&Self::default(), &mut policy);
        policy
    }

    /// Applies only what has changed since `previous`. A restart with the same options therefore
    /// undoes no `policy set`, such as a switch to `observe`.
    fn apply_difference(&self, previous: &Self, policy: &mut Policy) {
        if self.threshold_pps != previous.threshold_pps {
            policy.threshold_pps = self.threshold_pps;
        }
        if self.mode != previous.mode {
            policy.mode = self.mode;
            if self.mode == Mode::Observe {
                policy.remove_enforce_overrides();
            }
        }
        let prefixes = &mut policy.protected_prefixes;
        prefixes
            .retain(|prefix| self.prefixes.contains(prefix) == previous.prefixes.contains(prefix));
        prefixes.extend(self.prefixes.difference(&previous.prefixes));
    }
}

/// Returns `prefixes` and a prefix for each of `addresses`. If those are too many for a policy, it
/// omits the addresses in `prefixes`, and then shortens the prefixes of the others until they fit.
fn cover_addresses(
    addresses: impl Iterator<Item = IpAddr>,
    prefixes: &[Prefix],
) -> BTreeSet<Prefix> {
    let mut cover: BTreeSet<_> = addresses.map(Prefix::from).collect();
    for host_bit_count in 0..=128 {
        if cover.len() + prefixes.len() <= MAX_PREFIX_COUNT {
            break;
        }
        cover.retain(|address| !prefixes.iter().any(|prefix| prefix.covers(address)));
        cover = cover
            .iter()
            .map(|prefix| {
                prefix.truncate(prefix.family().bit_count().saturating_sub(host_bit_count))
            })
            .collect();
    }
    cover.extend(prefixes);
    cover
}

fn get_routable_address(entry: &InterfaceAddress) -> Option<IpAddr> {
    let address = entry.address?;
    if let Some(address) = address.as_sockaddr_in() {
        let ip = address.ip();
        return (!ip.is_loopback() && !ip.is_link_local()).then_some(ip.into());
    }
    let ip = address.as_sockaddr_in6()?.ip();
    (!ip.is_loopback() && !ip.is_unicast_link_local()).then_some(ip.into())
}

/// Writes each change of the [`HostSettings`] to the policy in the log.
pub(super) struct PolicyUpdater {
    client: PolicyClient,
    /// Holds `applied` between runs.
    settings_file: PathBuf,
    /// `None` until this process has read the policy.
    applied: Option<HostSettings>,
    next_poll_time: Instant,
}

impl PolicyUpdater {
    pub(super) fn new(fleet: &HostFleet, settings_file: PathBuf) -> Result<Self> {
        Ok(Self {
            client: PolicyClient::new(&fleet.agent.node.get_api_url(), &fleet.token)?,
            settings_file,
            applied: None,
            next_poll_time: Instant::now(),
        })
    }

    /// Returns whether `mode` is `observe`, and an earlier run had the option `enforce`.
    pub(super) fn ends_enforcement(&self, mode: Mode) -> bool {
        mode == Mode::Observe
            && read_json_file(&self.settings_file)
                .is_ok_and(|previous: HostSettings| previous.mode == Mode::Enforce)
    }

    pub(super) fn is_due(&self) -> bool {
        self.next_poll_time <= Instant::now()
    }

    /// Returns the resulting policy, or `None` if this process has already applied `settings`.
    pub(super) fn apply_settings(&mut self, settings: HostSettings) -> Result<Option<Policy>> {
        self.next_poll_time = Instant::now() + ADDRESS_POLL_INTERVAL;
        let previous = match &self.applied {
            Some(applied) if *applied == settings => return Ok(None),
            Some(applied) => applied.clone(),
            None => read_json_file(&self.settings_file).unwrap_or_default(),
        };
        let reason = "the options of `protect` or the host's addresses changed";
        let policy = self.client.update_policy(reason, |policy| {
            settings.apply_difference(&previous, policy);
        })?;
        write_file_atomically(&self.settings_file, &serde_json::to_vec(&settings)?, 0o644)?;
        if (policy.mode, policy.threshold_pps) != (settings.mode, settings.threshold_pps) {
            print_line(
                "note: the mode and threshold of the last `flooddrop policy set` stay, because the options are unchanged",
            );
        }
        self.applied = Some(settings);
        Ok(Some(policy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_prefixes<T: FromIterator<Prefix>>(text: &str) -> T {
        text.split(' ').map(|text| text.parse().unwrap()).collect()
    }

    #[test]
    fn only_changed_settings_replace_those_of_the_operator() {
        let previous = HostSettings {
            threshold_pps: 5000,
            mode: Mode::Enforce,
            prefixes: parse_prefixes("192.0.2.1 192.0.2.2 192.0.2.3"),
        };
        let mut policy = Policy {
            mode: Mode::Observe,
            protected_prefixes: parse_prefixes("192.0.2.1 192.0.2.2 192.0.2.4 198.18.0.0/24"),
            ..previous.build_policy()
        };
        let current = HostSettings {
            threshold_pps: 7000,
            prefixes: parse_prefixes("192.0.2.2 192.0.2.3 192.0.2.4"),
            ..previous
        };
        current.apply_difference(&previous, &mut policy);
        assert_eq!((policy.mode, policy.threshold_pps), (Mode::Observe, 7000));
        let expected: Vec<_> = parse_prefixes("192.0.2.2 198.18.0.0/24 192.0.2.4");
        assert_eq!(policy.protected_prefixes, expected);
    }

    #[test]
    fn policy_covers_more_addresses_than_it_can_list() {
        let addresses =
            (0..10_050_u32).map(|index| IpAddr::from((0x0a00_0000 + 3 * index).to_be_bytes()));
        for option in ["10.0.0.0/8", "192.0.2.0/24"] {
            let cover = cover_addresses(addresses.clone(), &parse_prefixes::<Vec<_>>(option));
            assert!(cover.len() <= Policy::MAX_LIST_LENGTH);
            assert!(
                addresses
                    .clone()
                    .map(Prefix::from)
                    .all(|address| cover.iter().any(|prefix| prefix.covers(&address)))
            );
        }
    }

    #[test]
    fn sample_rate_follows_the_threshold() {
        for (threshold_pps, expected) in [(100, 1), (20_000, 20), (u64::MAX, 1000)] {
            assert_eq!(choose_sample_rate(threshold_pps).unwrap().get(), expected);
        }
        assert!(choose_sample_rate(99).is_err());
    }
}
