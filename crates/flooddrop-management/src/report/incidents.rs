//! Groups the sites' attacks into incidents: floods on nested victims at the same time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use flooddrop_core::Prefix;
use flooddrop_runtime::PacketTotals;

use crate::query::{AttackSummary, ReportTask};

/// A site ends an attack after a pause of this length, and so does an incident.
const MAX_GAP_MS: u64 = 3000;

pub(crate) struct Incident {
    /// At least one, in the order of their sites.
    pub(crate) attacks: Vec<AttackSummary>,
    /// The index of an attack, and an interval of the report in which its packets count.
    segments: Vec<(usize, [u64; 2])>,
}

/// Returns the parts of `interval` outside `other`.
fn subtract_interval(interval: [u64; 2], other: [u64; 2]) -> impl Iterator<Item = [u64; 2]> {
    let [start, end] = interval;
    let parts = [[start, end.min(other[0])], [start.max(other[1]), end]];
    parts.into_iter().filter(|[start, end]| start < end)
}

impl Incident {
    /// An attack counts all of its site's packets to its victim. Where several at one site cover the
    /// same destination and time, only the widest and then the largest one counts.
    fn new(mut attacks: Vec<AttackSummary>, task: &ReportTask) -> Self {
        attacks.sort_by_cached_key(|attack| {
            let packet_count = attack.sum_packets([0, u64::MAX]).count_packets();
            let size = (attack.victim.length(), Reverse(packet_count));
            (attack.site, attack.has_other_victims, size, attack.id)
        });
        let mut segments = Vec::new();
        for (index, attack) in attacks.iter().enumerate() {
            let mut parts = Vec::from_iter(task.clip_interval(attack.get_interval()));
            let earlier = attacks[..index].iter().rev();
            for other in earlier.take_while(|other| other.site == attack.site) {
                let covered @ [start, end] = other.get_interval();
                if other.victim.covers(&attack.victim)
                    && parts.iter().any(|part| part[0] < end && start < part[1])
                {
                    let subtract_covered = |part| subtract_interval(part, covered);
                    parts = parts.into_iter().flat_map(subtract_covered).collect();
                }
            }
            segments.extend(parts.into_iter().map(|part| (index, part)));
        }
        Self { attacks, segments }
    }

    pub(super) fn iter_segments(&self) -> impl Iterator<Item = (&AttackSummary, [u64; 2])> {
        (self.segments.iter()).map(|(index, interval)| (&self.attacks[*index], *interval))
    }

    /// Returns the packets in the report's interval.
    pub(crate) fn sum_packets(&self) -> PacketTotals {
        let mut totals = PacketTotals::default();
        for (attack, interval) in self.iter_segments() {
            totals += attack.sum_packets(interval);
        }
        totals
    }

    /// Returns the part of the passed packets that was shed, assuming an even share over each attack.
    pub(crate) fn sum_shed_packets(&self) -> u64 {
        let shedding = self.iter_segments().filter(|(it, _)| it.shed_packets > 0);
        let shares = shedding.map(|(attack, interval)| {
            let passed_packets = attack.sum_packets([0, u64::MAX]).passed_packets;
            let share =
                (attack.sum_packets(interval)).scale_totals(attack.shed_packets, passed_packets);
            share.passed_packets
        });
        shares.fold(0, u64::saturating_add)
    }

    /// Returns the highest sum of `get_peak` over simultaneous attacks.
    pub(crate) fn find_peak(&self, get_peak: fn(&AttackSummary) -> u64) -> u64 {
        let mut steps = Vec::with_capacity(2 * self.segments.len());
        for (attack, [start, end]) in self.iter_segments() {
            let rate = i128::from(get_peak(attack));
            steps.extend([(start, rate), (end, -rate)]);
        }
        steps.sort_unstable();
        let sums = steps.iter().scan(0, |sum, (_, change)| {
            *sum += change;
            Some(*sum)
        });
        let peak = u64::try_from(sums.max().unwrap_or(0)).unwrap_or(u64::MAX);
        self.attacks.iter().map(get_peak).fold(peak, u64::max)
    }

    /// Returns the start of the first attack, and the end of the last.
    pub(crate) fn get_interval(&self) -> [u64; 2] {
        let intervals = self.attacks.iter().map(AttackSummary::get_interval);
        intervals.fold([u64::MAX, 0], |[start, end], other| {
            [start.min(other[0]), end.max(other[1])]
        })
    }

    pub(crate) fn is_active(&self) -> bool {
        self.attacks.iter().any(|attack| attack.is_active)
    }
}

/// Returns the root of `index` in the disjoint sets `parents`.
fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}

/// Returns the incidents: the ongoing ones, and then the others, each the latest first.
pub(crate) fn group_attacks(mut attacks: Vec<AttackSummary>, task: &ReportTask) -> Vec<Incident> {
    attacks.sort_unstable_by_key(|attack| (attack.started_at_unix_ms, attack.site, attack.id));
    let lengths: BTreeSet<_> = attacks.iter().map(|it| it.victim.length()).collect();
    let mut parents: Vec<_> = (0..attacks.len()).collect();
    // For each victim, the end and the index of its attack that ends last.
    let mut latest = BTreeMap::<Prefix, (u64, usize)>::new();
    for (index, attack) in attacks.iter().enumerate() {
        let (victim, [start_ms, end_ms]) = (attack.victim, attack.get_interval());
        let wider = (lengths.range(..victim.length()))
            .filter_map(|length| latest.get_key_value(&victim.truncate(*length)));
        let nested = (latest.range(victim..)).take_while(|(other, _)| victim.covers(other));
        let overlapping: Vec<_> = wider.chain(nested).map(|(key, it)| (*key, *it)).collect();
        for (other_victim, (other_end_ms, other_index)) in overlapping {
            let has_ended = other_end_ms.saturating_add(MAX_GAP_MS) < start_ms;
            if !has_ended {
                let [root, other_root] = [index, other_index].map(|it| find_root(&mut parents, it));
                parents[root] = other_root;
            }
            if has_ended || other_end_ms <= end_ms && victim.covers(&other_victim) {
                latest.remove(&other_victim);
            }
        }
        latest.entry(victim).or_insert((end_ms, index));
    }
    let mut groups = vec![Vec::new(); attacks.len()];
    for (index, attack) in attacks.into_iter().enumerate() {
        let group = &mut groups[find_root(&mut parents, index)];
        // Most incidents have one attack, for which `push` would allocate room for four.
        group.reserve_exact(group.is_empty().into());
        group.push(attack);
    }
    let groups = groups.into_iter().filter(|group| !group.is_empty());
    let mut incidents: Vec<_> = groups.map(|group| Incident::new(group, task)).collect();
    incidents.sort_by_cached_key(|it| Reverse((it.is_active(), it.get_interval())));
    incidents
}

#[cfg(test)]
mod tests {
    use flooddrop_core::SiteId;
    use flooddrop_detect::AttackStatus;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::fixtures::build_report_task;
    use crate::report::TimeSeries;
    use crate::timeline::Timeline;

    /// Returns an attack that drops 1,000 packets per second.
    fn build_attack(site: u16, victim: &str, [start_s, end_s]: [u64; 2]) -> AttackSummary {
        let totals = PacketTotals {
            dropped_packets: 1000 * (end_s - start_s),
            ..PacketTotals::default()
        };
        AttackSummary {
            site: SiteId(site),
            id: rand::random(),
            victim: victim.parse().unwrap(),
            started_at_unix_ms: 1000 * start_s,
            is_active: false,
            status: AttackStatus::Mitigated,
            peak_pps: 1000,
            peak_bps: 0,
            has_other_victims: false,
            lacks_totals: false,
            shed_packets: 0,
            timeline: Timeline::default().finish(1000 * (end_s - start_s), totals),
        }
    }

    /// Returns each incident's number of attacks, peak and dropped packets.
    fn list_figures(attacks: &[(u16, &str, [u64; 2])], interval_s: [u64; 2]) -> Vec<[u64; 3]> {
        let attacks = attacks.iter().map(|it| build_attack(it.0, it.1, it.2));
        let task = build_report_task(interval_s.map(|second| 1000 * second));
        let get_figures = |incident: &Incident| {
            [
                incident.attacks.len() as u64,
                incident.find_peak(|attack| attack.peak_pps),
                incident.sum_packets().dropped_packets,
            ]
        };
        let incidents = group_attacks(attacks.collect(), &task);
        incidents.iter().map(get_figures).collect()
    }

    #[test]
    fn simultaneous_attacks_on_nested_victims_are_one_incident() {
        let attacks = [
            (0, "192.0.2.1", [10, 20]),
            (1, "192.0.2.0/30", [11, 21]),
            (2, "192.0.2.2", [23, 25]),
            (0, "192.0.2.9", [12, 13]),
            (0, "192.0.2.1", [30, 31]),
        ];
        let expected = [[1, 1000, 1000], [1, 1000, 1000], [3, 2000, 22_000]];
        assert_eq!(list_figures(&attacks, [0, 99]), expected);
    }

    #[test]
    fn packets_that_two_attacks_of_a_site_have_measured_count_once() {
        let attacks = [
            (0, "192.0.2.1", [10, 30]),
            (0, "192.0.2.0/24", [15, 20]),
            (0, "192.0.2.1", [12, 14]),
        ];
        assert_eq!(list_figures(&attacks, [0, 99]), [[3, 1000, 20_000]]);
    }

    #[test]
    fn shed_packets_follow_the_passed_ones_of_the_interval() {
        let mut attack = build_attack(0, "192.0.2.1", [10, 20]);
        let totals = PacketTotals {
            passed_packets: 1000,
            ..PacketTotals::default()
        };
        (attack.timeline, attack.shed_packets) = (Timeline::default().finish(10_000, totals), 400);
        let incidents = group_attacks(vec![attack], &build_report_task([15_000, 99_000]));
        assert_eq!(incidents[0].sum_shed_packets(), 200);
    }

    #[test]
    fn adjacent_reports_divide_the_packets_of_an_incident() {
        let attacks = [(0, "192.0.2.1", [10, 20])];
        assert_eq!(list_figures(&attacks, [0, 13]), [[1, 1000, 3000]]);
        assert_eq!(list_figures(&attacks, [13, 99]), [[1, 1000, 7000]]);
    }

    #[test]
    fn groups_are_the_connected_attacks_and_the_series_has_their_packets() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..200 {
            let attacks: Vec<_> = (0..30)
                .map(|_| {
                    let length = random.random_range(29..=32);
                    let host = random.random_range(0..16) >> (32 - length) << (32 - length);
                    let start_s = random.random_range(0..400);
                    let interval_s = [start_s, start_s + random.random_range(1..40)];
                    let victim = format!("192.0.2.{host}/{length}");
                    build_attack(random.random_range(0..3), &victim, interval_s)
                })
                .collect();
            let mut parents: Vec<_> = (0..attacks.len()).collect();
            for (left, right) in (0..30).flat_map(|left| (0..30).map(move |right| (left, right))) {
                let [first, second] = [left, right].map(|it| attacks[it].get_interval());
                if attacks[left].victim.overlaps(&attacks[right].victim)
                    && first[0].max(second[0]) <= first[1].min(second[1]) + MAX_GAP_MS
                {
                    let [root, other] = [left, right].map(|it| find_root(&mut parents, it));
                    parents[root] = other;
                }
            }
            let expected_count = (0..30).filter(|it| parents[*it] == *it).count();
            let incidents = group_attacks(attacks, &build_report_task([0, u64::MAX]));
            assert_eq!(incidents.len(), expected_count);
            let series = serde_json::json!(TimeSeries::from_incidents(&incidents));
            let points = series["dropped_packets"].as_array().unwrap();
            let totals = incidents.iter().map(|it| it.sum_packets().dropped_packets);
            let series_total: u64 = points.iter().map(|it| it.as_u64().unwrap()).sum();
            assert_eq!(series_total, totals.sum::<u64>());
        }
    }
}
