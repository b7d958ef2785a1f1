//! Writes the records of attacks that never happened, for the benchmark of reports.

use std::io;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Instant;

use flooddrop_core::{Action, Evidence, Match, Origin, PacketHeader, Prefix, Rule, RuleId, SiteId};
use flooddrop_detect::{AttackEventKind, AttackStatus};
use flooddrop_runtime::{PacketTotals, TrafficProfile};

use super::ledger::{Ledger, RuleKey};
use crate::attack_record::{AttackProgress, AttackRecord, VictimTraffic};
use crate::attack_status::AttackTotals;
use crate::history::{HistoryStore, Subject};

const LIMIT_BYTES: u64 = 256_000_000;
const SOURCE_COUNT: usize = 24;

/// An attack at one server, whose rule drops a constant rate.
pub struct SyntheticAttack {
    /// The number of the attack and of its global rule.
    pub number: u64,
    /// The destination.
    pub victim: Prefix,
    /// The start.
    pub started_at_unix_ms: u64,
    /// The duration.
    pub duration_s: u64,
    /// The rate.
    pub pps: u64,
}

impl SyntheticAttack {
    fn build_totals(&self, age_s: u64) -> PacketTotals {
        PacketTotals {
            dropped_packets: self.pps * age_s,
            ..PacketTotals::default()
        }
    }

    fn build_record(&self, site: SiteId, age_s: u64) -> AttackRecord {
        let mut progress = AttackProgress {
            is_active: age_s < self.duration_s,
            totals: Some(AttackTotals::default()),
            ..AttackProgress::default()
        };
        progress.outcome.traffic = Some(VictimTraffic {
            dropped_packets: self.pps * age_s,
            ..VictimTraffic::default()
        });
        for second in 0..age_s {
            (progress.timeline).record_totals(1000 * second, self.build_totals(second));
        }
        AttackRecord {
            site,
            started_at_unix_ms: self.started_at_unix_ms,
            id: self.number,
            victim: self.victim,
            status: AttackStatus::Mitigated,
            duration_ms: 1000 * age_s,
            excess_pps: self.pps,
            peak_pps: self.pps,
            peak_bps: 4000 * self.pps,
            evidence: Evidence {
                example_headers: vec![PacketHeader::new(Ipv4Addr::BROADCAST.into(), 17); 4],
                ..Evidence::default()
            },
            matches: vec![Match::from_destination(self.victim)],
            progress,
        }
    }

    fn add_traffic(&self, ledger: &mut Ledger) {
        let (id, totals) = (
            RuleId::Global(self.number),
            self.build_totals(self.duration_s),
        );
        let matcher = Match::from_destination(self.victim);
        let key = RuleKey {
            id,
            global_id: None,
            rule: Some((&Rule::new(id, Origin::Automatic, Action::Drop, matcher)).into()),
        };
        let mut profile = TrafficProfile::default();
        for _ in 0..SOURCE_COUNT {
            let (source, share) = (
                Ipv4Addr::from_bits(rand::random()),
                totals.scale_totals(1, 100),
            );
            (profile.sources).add_totals(source.into(), share, SOURCE_COUNT);
        }
        let interval = [0, 1000 * self.duration_s].map(|it| self.started_at_unix_ms + it);
        ledger.add_traffic(
            interval,
            vec![(key, totals)],
            [(self.victim, profile)].into(),
        );
    }
}

/// Adds `attacks`, which are oldest first, to the `data_directory` of a stopped agent of `site`.
pub fn write_synthetic_attacks(
    data_directory: &Path,
    site: SiteId,
    attacks: &[SyntheticAttack],
) -> io::Result<()> {
    let mut history = HistoryStore::open_directory(&data_directory.join("history"), LIMIT_BYTES);
    let mut ledger = Ledger::open_directory(&data_directory.join("traffic"), LIMIT_BYTES / 5);
    for attack in attacks {
        for (kind, age_s) in [
            (AttackEventKind::Started, 0),
            (AttackEventKind::Updated, attack.duration_s / 2),
            (AttackEventKind::Ended, attack.duration_s),
        ] {
            let subject = Subject::Attack(kind, Box::new(attack.build_record(site, age_s)));
            history.append_subject(attack.started_at_unix_ms + 1000 * age_s, subject)?;
        }
        attack.add_traffic(&mut ledger);
        ledger.save_period(Instant::now(), true)?;
    }
    history.flush_files()
}
