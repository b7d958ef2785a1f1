//! What the export of rules to routers needs from the detector.

use flooddrop_core::{Connection, MonotonicTime, PacketHeader, Prefix, Rule};

use super::Detector;
use crate::history::MIN_BASELINE_MS;
use crate::parameters::PARAMETERS;

impl Detector {
    /// The share of a victim's, the site's and one service's legitimate packets that rules may
    /// match, in parts per million.
    pub const COLLATERAL_LIMITS_PPM: [u64; 3] = [
        PARAMETERS.victim_collateral_ppm,
        PARAMETERS.site_collateral_ppm,
        PARAMETERS.flow_collateral_ppm,
    ];

    /// Returns this server's samples from before the attack at `victim`, and the later ones of
    /// established connections. The other later ones can be the flood's.
    pub fn iter_baseline(
        &self,
        now: MonotonicTime,
        victim: Prefix,
    ) -> impl Iterator<Item = &PacketHeader> {
        let attacks = (self.attacks.iter()).filter(|attack| attack.victim.overlaps(&victim));
        let duration_ms = attacks.map(|attack| attack.duration_ms).max();
        let min_age_ms = duration_ms.unwrap_or(0) + MIN_BASELINE_MS;
        (self.samples.history.entries().iter())
            .filter(move |entry| {
                entry.get_age_ms(now) >= min_age_ms
                    || entry.header.connection() == Connection::Established
            })
            .map(|entry| &entry.header)
    }

    /// Keeps the attack of the automatic `rule` open. A router limits its flood to less than the
    /// detector would count as one.
    pub fn prolong_attack(&mut self, rule: &Rule) {
        if let Some((evidence, destination)) = rule.evidence.as_deref().zip(rule.matcher.dst_addr) {
            let victim = evidence.victim.filter(|victim| victim.covers(&destination));
            (self.attacks).record_rules(
                victim.unwrap_or(destination),
                evidence,
                std::iter::once(&rule.matcher),
            );
        }
    }
}
