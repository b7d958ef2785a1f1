//! What clients sent and got back, and which faults were injected. Times are Unix milliseconds.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::features::record::FeatureRecord;
use crate::traffic::{IPV6_VICTIM, get_victim_address};

pub(crate) fn read_clock_ms() -> u64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    elapsed.as_millis().try_into().unwrap()
}

/// Returns whether `text`, which is an address, a prefix or a range, includes `victim`.
pub(crate) fn covers_victim(text: &str, victim: Ipv4Addr) -> bool {
    if let Some((first, last)) = text.split_once('-') {
        let [first, last] = [first, last].map(|bound| bound.parse::<IpAddr>().unwrap());
        return (first..=last).contains(&get_victim_address(victim));
    }
    let (network, length) = text.split_once('/').unwrap_or((text, "128"));
    let difference = match (network.parse(), get_victim_address(victim)) {
        (Ok(IpAddr::V4(network)), IpAddr::V4(address)) => {
            u128::from(network.to_bits() ^ address.to_bits()) << 96
        }
        (Ok(IpAddr::V6(network)), IpAddr::V6(address)) => network.to_bits() ^ address.to_bits(),
        _ => return false,
    };
    difference.leading_zeros() >= length.parse().unwrap()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Addresses {
    pub(crate) src_addr: Option<String>,
    pub(crate) dst_addr: Option<String>,
    #[serde(default)]
    pub(crate) protocol: Option<String>,
}

/// The part of the API's `RULE` that the checkers read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(crate) id: String,
    pub(crate) version: u64,
    pub(crate) scope: String,
    pub(crate) action: String,
    #[serde(rename = "match")]
    pub(crate) addresses: Addresses,
}

impl Rule {
    pub(crate) fn is_global(&self) -> bool {
        self.scope == "global"
    }

    pub(crate) fn is_global_drop(&self) -> bool {
        self.is_global() && self.action == "drop"
    }

    /// Every rule that the harness creates has a source address of its own.
    pub(crate) fn get_source(&self) -> Option<Ipv4Addr> {
        self.addresses.src_addr.as_ref()?.parse().ok()
    }

    pub(crate) fn covers_destination(&self, victim: Ipv4Addr) -> bool {
        covers_victim(
            self.addresses.dst_addr.as_deref().unwrap_or_default(),
            victim,
        )
    }

    pub(crate) fn get_destination(&self) -> Option<Ipv4Addr> {
        match self.addresses.dst_addr.as_ref()?.parse().ok()? {
            IpAddr::V4(address) => Some(address),
            address @ IpAddr::V6(_) => {
                (address == get_victim_address(IPV6_VICTIM)).then_some(IPV6_VICTIM)
            }
        }
    }
}

/// The part of the API's `EVENT` that the checkers read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Event {
    pub(crate) sequence: u64,
    pub(crate) time_unix_ms: u64,
    #[serde(rename = "type")]
    pub(crate) kind: String,
    pub(crate) revision: Option<u64>,
    pub(crate) rule: Option<Rule>,
    #[serde(default)]
    pub(crate) rules: Vec<Rule>,
}

impl Event {
    pub(crate) fn get_ended_rule(&self) -> Option<&Rule> {
        let is_end = matches!(&*self.kind, "withdraw" | "expire" | "merge");
        self.rule.as_ref().filter(|_| is_end)
    }

    pub(crate) fn list_applied_rules(&self) -> impl Iterator<Item = &Rule> {
        let is_applied = matches!(&*self.kind, "create" | "update");
        self.rule
            .iter()
            .filter(move |_| is_applied)
            .chain(&self.rules)
    }
}

/// One `GET /readyz`, then one `GET /v1/rules`, then one `POST /v1/classify`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub(crate) time: Range<u64>,
    pub(crate) is_ready: bool,
    /// 0 while a restarted agent holds back the global drop rules.
    pub(crate) revision: u64,
    pub(crate) rules: Vec<Rule>,
    pub(crate) dropped: Vec<Probe>,
    pub(crate) passed: Vec<Probe>,
}

/// A packet that is classified.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Probe {
    /// From this source to an address that is never attacked.
    Source(Ipv4Addr),
    /// A packet of the flood against this victim.
    Flood(Ipv4Addr),
    /// A packet of this victim's normal traffic.
    Legitimate(Ipv4Addr),
    /// A flood packet from a source that is, or will be, allowlisted.
    Allowlisted { source: Ipv4Addr, victim: Ipv4Addr },
}

/// What one process of an agent answered, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    /// Whether it started with the directories as the previous process left them.
    pub(crate) has_intact_disk: bool,
    pub(crate) observations: Vec<Observation>,
    pub(crate) events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Operation {
    Drop {
        ttl_s: Option<u64>,
    },
    Allow,
    Update {
        id: String,
    },
    Withdraw {
        id: String,
    },
    /// Withdraws an automatic rule. The write's `source` is the victim.
    Suppress {
        id: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    pub(crate) id: String,
    pub(crate) version: u64,
    pub(crate) revision: u64,
}

/// A write, from its first attempt to its first reply other than 429 or 503.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub(crate) time: Range<u64>,
    pub(crate) idempotency_key: u64,
    pub(crate) operation: Operation,
    pub(crate) source: Ipv4Addr,
    pub(crate) attempt_count: usize,
    /// The agent that replied.
    pub(crate) agent: usize,
    pub(crate) status: u16,
    pub(crate) acknowledgement: Option<Acknowledgement>,
}

/// An unauthorized or malformed request to drop `source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InvalidWrite {
    pub(crate) source: Ipv4Addr,
    pub(crate) expected_status: u16,
    pub(crate) status: u16,
}

/// What happens to a node's directories while it is down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Disk {
    Intact,
    Rebooted,
    Wiped,
    Corrupted,
    Restored,
    RestoredAndRebooted,
    /// Rebooted, with only the files and bytes that were synced.
    PowerLost,
    /// Wiped and rebooted, as on a new host.
    Replaced,
}

/// How a running node's disk responds to writes. The values are those of `enum disk_state`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    Healthy,
    Full,
    Stalled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FaultKind {
    Restart(Disk),
    /// The node is stopped, suspended or starved of CPU.
    Pause,
    Storage(DiskState),
    Cut {
        direction: String,
    },
    /// A port is blocked or large packets are dropped, which excuses no delay.
    Firewall,
    /// Throughout the interval, a majority of the replicas does not run.
    NoMajority,
    /// From before the loss of a majority until a majority can vote, with or without a leader.
    LogOutage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub(crate) time: Range<u64>,
    pub(crate) kind: FaultKind,
    /// Indexes in `fleet.json`: agents, then replicas.
    pub(crate) nodes: Vec<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Flood {
    pub(crate) time: Range<u64>,
    pub(crate) agents: Range<usize>,
    /// The rate at each site of `agents`.
    pub(crate) site_pps: Vec<u32>,
    pub(crate) victim: Ipv4Addr,
    /// The source that is allowlisted during the flood.
    pub(crate) allowlisted_source: Ipv4Addr,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Record {
    pub(crate) rule_limit: usize,
    /// Each agent's processes, oldest first.
    pub(crate) agents: Vec<Vec<Process>>,
    pub(crate) writes: Vec<Write>,
    pub(crate) invalid_writes: Vec<InvalidWrite>,
    pub(crate) faults: Vec<Fault>,
    pub(crate) floods: Vec<Flood>,
    /// The recoveries, alerts and verdicts that a scenario expected, and did not get in time.
    pub(crate) failed_expectations: Vec<String>,
    pub(crate) features: FeatureRecord,
}

impl Record {
    pub(crate) fn list_processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        let agents = self.agents.iter().enumerate();
        agents.flat_map(|(agent, processes)| processes.iter().map(move |process| (agent, process)))
    }

    pub(crate) fn list_observations(&self) -> impl Iterator<Item = (usize, &Observation)> {
        self.list_processes().flat_map(|(agent, process)| {
            process
                .observations
                .iter()
                .map(move |observation| (agent, observation))
        })
    }

    pub(crate) fn list_events(&self) -> impl Iterator<Item = (usize, &Event)> {
        self.list_processes()
            .flat_map(|(agent, process)| process.events.iter().map(move |event| (agent, event)))
    }

    pub(crate) fn list_saved_writes(&self) -> impl Iterator<Item = (&Write, &Acknowledgement)> {
        self.writes
            .iter()
            .filter_map(|write| Some((write, write.acknowledgement.as_ref()?)))
    }

    /// Every listed or applied rule, with a time by which it was enforced.
    pub(crate) fn list_enforced_rules(&self) -> impl Iterator<Item = (u64, &Rule)> {
        let listed = self.list_observations().flat_map(|(_, observation)| {
            observation
                .rules
                .iter()
                .map(|rule| (observation.time.end, rule))
        });
        listed.chain(self.list_events().flat_map(|(_, event)| {
            event
                .list_applied_rules()
                .map(|rule| (event.time_unix_ms, rule))
        }))
    }

    pub(crate) fn format_totals(&self) -> String {
        format!(
            "{} faults, {} floods, {} writes ({} saved, {} refused at the limit, {} retried), {} listings, {} events",
            self.faults
                .iter()
                .filter(|fault| !fault.nodes.is_empty())
                .count(),
            self.floods.len(),
            self.writes.len(),
            self.list_saved_writes().count(),
            self.writes
                .iter()
                .filter(|write| write.status == 409)
                .count(),
            self.writes
                .iter()
                .filter(|write| write.attempt_count > 1)
                .count(),
            self.list_observations().count(),
            self.list_events().count(),
        )
    }
}
