//! Gives an attack that began before this process the ID and start time that its site already uses.

use std::collections::HashMap;

use flooddrop_node::AttackReport;

#[derive(Default)]
pub(super) struct Resumptions {
    /// The attacks that were ongoing at start-up, and that the detector has not yet found again.
    candidates: Vec<AttackReport>,
    /// The earlier report, by the ID that this process's detector assigned.
    resumed: HashMap<u64, AttackReport>,
}

impl Resumptions {
    pub(super) fn set_candidates(&mut self, candidates: Vec<AttackReport>) {
        self.candidates = candidates;
    }

    /// If the detector's `report` continues an earlier attack, merges that into it and returns true.
    pub(super) fn resume_attack(&mut self, report: &mut AttackReport) -> bool {
        let attack = &mut report.attack;
        // One victim can have two attacks: the excess that has rules, and the excess that has none.
        let is_same_attack = |earlier: &AttackReport| {
            earlier.attack.victim.overlaps(&attack.victim)
                && earlier.attack.matches.is_empty() == attack.matches.is_empty()
        };
        if !self.resumed.contains_key(&attack.id)
            && let Some(index) = self.candidates.iter().position(is_same_attack)
        {
            let earlier = self.candidates.remove(index);
            self.candidates
                .retain(|other| other.attack.id != earlier.attack.id);
            // With an equal ID this server saw the attack's first round, so the attack is new.
            if earlier.attack.id != attack.id {
                self.resumed.insert(attack.id, earlier);
            }
        }
        let Some(earlier) = self.resumed.get(&attack.id) else {
            return false;
        };
        attack.id = earlier.attack.id;
        attack.duration_ms += report
            .started_at_unix_ms
            .saturating_sub(earlier.started_at_unix_ms);
        attack.peak_pps = attack.peak_pps.max(earlier.attack.peak_pps);
        attack.peak_bps = attack.peak_bps.max(earlier.attack.peak_bps);
        attack.evidence.clone_from(&earlier.attack.evidence);
        report.started_at_unix_ms = earlier.started_at_unix_ms;
        true
    }

    pub(super) fn is_resumed(&self, id: u64) -> bool {
        self.resumed.values().any(|earlier| earlier.attack.id == id)
    }
}
