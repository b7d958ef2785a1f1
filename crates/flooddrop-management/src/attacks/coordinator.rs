//! Groups the fleet's ongoing attacks into incidents, and lets one site announce each. It has no I/O.
//!
//! The sites repeat their attacks every few seconds, so a new coordinator needs no earlier state.
//! If the announcing site stops doing so, another one announces the incident again, under its own ID.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use flooddrop_core::{Prefix, SiteId};

use crate::query::{
    IncidentRequest, IncidentSummary, NotificationState, NotifierRole, NotifierRoles, SiteAttack,
};
use crate::victims::get_severity;

/// The first notification waits this long for other sites. It is below a site's interval of 1 s.
const GATHERING_TIME: Duration = Duration::from_millis(800);
/// A site that has not delivered the start by then may be cut off from the receiver, so another tries.
const ANNOUNCER_TERM: Duration = Duration::from_secs(15);
/// An attack that its site has not repeated for three intervals has ended.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(16);
/// The sites detect one flood within this time. A later attack on a part of its victim is another flood.
const MAX_NESTED_JOIN_DELAY: Duration = Duration::from_secs(4);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The 1,024 attacks of each of 300 sites fit, in about 60 MB. Further ones are announced by their sites.
const MAX_MEMBER_COUNT: usize = 400_000;
const MAX_NAMED_SITE_COUNT: usize = 10;

type MemberKey = (SiteId, u64);

struct Member {
    attack: SiteAttack,
    report_time: Instant,
    /// When the site first reported the attack's end.
    end_time: Option<Instant>,
}

struct Incident {
    receiver_digest: [u8; 16],
    victim: Prefix,
    start_time: Instant,
    members: HashMap<MemberKey, Member>,
    /// The highest packet and bit rates of each site.
    site_peaks: HashMap<SiteId, [u64; 2]>,
    /// The worst status of an attack that has ended.
    ended_status: Option<flooddrop_detect::AttackStatus>,
    /// The member that may send the start, and since when.
    candidate: Option<(MemberKey, Instant)>,
    /// The latest report of a member whose start the receiver has accepted, and whose end is still due.
    announcer_report: Option<(MemberKey, Instant)>,
}

impl Incident {
    fn iter_active_keys(&self) -> impl Iterator<Item = &MemberKey> {
        let active = self.members.iter().filter(|(_, it)| it.attack.is_active);
        active.map(|(key, _)| key)
    }

    /// Two simultaneous attacks at one site are two floods. An incident that has ended stays ended.
    fn accepts_attack(
        &self,
        now: Instant,
        site: SiteId,
        request: &IncidentRequest,
        attack: &SiteAttack,
    ) -> bool {
        let covers_member = |it: &Member| attack.victim.covers(&it.attack.victim);
        self.victim.overlaps(&attack.victim)
            && (attack.state != NotificationState::Pending
                || now - self.start_time < MAX_NESTED_JOIN_DELAY
                || self.members.values().any(covers_member))
            && self.receiver_digest == request.receiver_digest
            && self.iter_active_keys().next().is_some()
            && self.iter_active_keys().all(|key| key.0 != site)
    }

    fn update_member(&mut self, now: Instant, site: SiteId, attack: SiteAttack) {
        if attack.victim.covers(&self.victim) {
            self.victim = attack.victim;
        }
        let peaks = self.site_peaks.entry(site).or_default();
        *peaks = [peaks[0].max(attack.peak_pps), peaks[1].max(attack.peak_bps)];
        if !attack.is_active {
            let statuses = self.ended_status.into_iter().chain([attack.status]);
            self.ended_status = statuses.max_by_key(|it| get_severity(*it));
        }
        let key = (site, attack.id);
        if attack.state == NotificationState::Announced {
            (self.announcer_report, self.candidate) = (Some((key, now)), None);
        }
        let end_time = self.members.get(&key).and_then(|it| it.end_time);
        let member = Member {
            attack,
            report_time: now,
            end_time: (!attack.is_active).then(|| end_time.unwrap_or(now)),
        };
        self.members.insert(key, member);
    }

    fn summarize(&self, own: &SiteAttack, site_names: &HashMap<SiteId, String>) -> IncidentSummary {
        let attacks = self.members.values().map(|member| member.attack);
        let statuses = attacks.filter(|it| it.is_active).map(|it| it.status);
        let active_status = statuses.max_by_key(|it| get_severity(*it));
        let mut sites: Vec<_> = self.site_peaks.iter().collect();
        sites.sort_unstable_by_key(|(site, peaks)| (Reverse(peaks[0]), **site));
        let sum_peaks = |index: usize| {
            sites
                .iter()
                .fold(0, |sum, it| it.1[index].saturating_add(sum))
        };
        let names = sites.iter().filter_map(|(site, _)| site_names.get(site));
        IncidentSummary {
            victim: self.victim,
            active: active_status.is_some(),
            status: active_status.or(self.ended_status).unwrap_or(own.status),
            peak_pps: sum_peaks(0),
            peak_bps: sum_peaks(1),
            site_count: sites.len(),
            sites: names.take(MAX_NAMED_SITE_COUNT).cloned().collect(),
        }
    }

    /// Returns the role of the member `key`, which has sent nothing, unless it may send the start now.
    fn find_silent_role(&mut self, now: Instant, key: MemberKey) -> Option<NotifierRole> {
        let member = self.members.get(&key)?;
        let has_announcer = match self.announcer_report {
            Some((_, time)) if member.end_time.is_some_and(|end_time| end_time <= time) => {
                return Some(NotifierRole::Covered);
            }
            Some((announcer, _)) => (self.members.get(&announcer))
                .is_some_and(|it| it.attack.state == NotificationState::Announced),
            // The announcer may not have reached this coordinator yet.
            None => {
                member.attack.state == NotificationState::Standby
                    && now - self.start_time < MEMBER_TIMEOUT
            }
        };
        if has_announcer {
            return Some(NotifierRole::Standby);
        }
        (!self.grant_term(now, key)).then_some(NotifierRole::Waiting)
    }

    /// Returns whether the member `key`, whose start nobody has delivered, may send it now.
    fn grant_term(&mut self, now: Instant, key: MemberKey) -> bool {
        let is_alone = self.members.len() == 1;
        let is_free = |(holder, since): (MemberKey, Instant)| {
            // The last holder lets the others ask first.
            let term = ANNOUNCER_TERM * if holder == key && !is_alone { 2 } else { 1 };
            now - since >= term
        };
        if now - self.start_time >= GATHERING_TIME && self.candidate.is_none_or(is_free) {
            self.candidate = Some((key, now));
        }
        self.candidate.is_some_and(|(holder, _)| holder == key)
    }
}

#[derive(Default)]
pub(super) struct IncidentCoordinator {
    incidents: HashMap<u64, Incident>,
    incident_ids: HashMap<MemberKey, u64>,
    site_names: HashMap<SiteId, String>,
    last_incident_id: u64,
    last_expiry_time: Option<Instant>,
}

impl IncidentCoordinator {
    fn remove_expired_members(&mut self, now: Instant) {
        if (self.last_expiry_time).is_some_and(|time| now - time < EXPIRY_INTERVAL) {
            return;
        }
        self.last_expiry_time = Some(now);
        self.incidents.retain(|_, incident| {
            let is_expired = |_: &_, it: &mut Member| now - it.report_time >= MEMBER_TIMEOUT;
            for (key, _) in incident.members.extract_if(is_expired) {
                self.incident_ids.remove(&key);
            }
            !incident.members.is_empty()
        });
    }

    /// Returns the ID of the incident to which the new `attack` belongs.
    fn find_or_insert_incident(
        &mut self,
        now: Instant,
        site: SiteId,
        request: &IncidentRequest,
        attack: &SiteAttack,
    ) -> u64 {
        // An attack that ended unannounced may be long past.
        let may_join = attack.is_active || attack.state == NotificationState::Announced;
        let accepting = (self.incidents.iter())
            .filter(|(_, it)| may_join && it.accepts_attack(now, site, request, attack));
        let closest = accepting
            .min_by_key(|(id, it)| (it.victim.length().abs_diff(attack.victim.length()), **id));
        if let Some((id, _)) = closest {
            return *id;
        }
        self.last_incident_id += 1;
        let incident = Incident {
            receiver_digest: request.receiver_digest,
            victim: attack.victim,
            start_time: now,
            members: HashMap::new(),
            site_peaks: HashMap::new(),
            ended_status: None,
            candidate: None,
            announcer_report: None,
        };
        self.incidents.insert(self.last_incident_id, incident);
        self.last_incident_id
    }

    pub(super) fn handle_request(
        &mut self,
        now: Instant,
        site: SiteId,
        request: &IncidentRequest,
    ) -> NotifierRoles {
        self.remove_expired_members(now);
        self.site_names.insert(site, request.site_name.clone());
        let mut roles = Vec::new();
        for attack in &request.attacks {
            let key = (site, attack.id);
            let id = match self.incident_ids.get(&key) {
                Some(id) => *id,
                None if !attack.is_active && attack.state == NotificationState::Finished => {
                    continue;
                }
                // Otherwise a restart of the coordinator would make each such site announce its own.
                None if !attack.is_active && attack.state == NotificationState::Standby => {
                    roles.push((attack.id, NotifierRole::Covered));
                    continue;
                }
                None if self.incident_ids.len() >= MAX_MEMBER_COUNT => {
                    roles.push((attack.id, NotifierRole::Announcer(None)));
                    continue;
                }
                None => self.find_or_insert_incident(now, site, request, attack),
            };
            self.incident_ids.insert(key, id);
            let Some(incident) = self.incidents.get_mut(&id) else {
                continue;
            };
            incident.update_member(now, site, *attack);
            let role = match attack.state {
                NotificationState::Finished => continue,
                NotificationState::Pending | NotificationState::Standby => {
                    (incident.find_silent_role(now, key)).unwrap_or_else(|| {
                        NotifierRole::Candidate(incident.summarize(attack, &self.site_names))
                    })
                }
                NotificationState::Announced => {
                    NotifierRole::Announcer(Some(incident.summarize(attack, &self.site_names)))
                }
            };
            roles.push((attack.id, role));
        }
        roles
    }
}

#[cfg(test)]
mod tests {
    use NotificationState::{Announced, Finished, Pending, Standby};
    use flooddrop_detect::AttackStatus;

    use super::*;

    struct Fixture {
        coordinator: IncidentCoordinator,
        origin: Instant,
        receiver: u8,
    }

    impl Fixture {
        fn new() -> Self {
            Self {
                coordinator: IncidentCoordinator::default(),
                origin: Instant::now(),
                receiver: 0,
            }
        }

        /// Reports an attack, which is unmitigated only at site 9, and describes its role.
        fn report_attack(
            &mut self,
            second: u64,
            (site, id, victim): (u16, u64, &str),
            is_active: bool,
            state: NotificationState,
        ) -> String {
            let attack = SiteAttack {
                id,
                victim: victim.parse().unwrap(),
                status: [AttackStatus::Mitigated, AttackStatus::Unmitigated]
                    [usize::from(site == 9)],
                is_active,
                peak_pps: 100,
                peak_bps: 0,
                state,
            };
            let request = IncidentRequest {
                receiver_digest: [self.receiver; 16],
                site_name: format!("site{site}"),
                attacks: vec![attack],
            };
            let now = self.origin + Duration::from_secs(second);
            match (self.coordinator.handle_request(now, SiteId(site), &request)).pop() {
                Some((_, NotifierRole::Announcer(Some(it)) | NotifierRole::Candidate(it))) => {
                    let activity = if it.active { "active" } else { "ended" };
                    format!("{activity} {} {:?} {}", it.victim, it.status, it.peak_pps)
                }
                Some((_, role)) => format!("{role:?}"),
                None => String::new(),
            }
        }
    }

    const FIRST: (u16, u64, &str) = (1, 1, "192.0.2.1");
    const SECOND: (u16, u64, &str) = (9, 1, "192.0.2.0/30");

    #[test]
    fn one_site_announces_the_start_and_holds_the_end_for_all() {
        let mut fixture = Fixture::new();
        for (second, attack, is_active, state, expected) in [
            (0, FIRST, true, Pending, "Waiting"),
            (0, SECOND, true, Pending, "Waiting"),
            (
                1,
                FIRST,
                true,
                Pending,
                "active 192.0.2.0/30 Unmitigated 200",
            ),
            (1, SECOND, true, Pending, "Waiting"),
            (
                1,
                FIRST,
                true,
                Announced,
                "active 192.0.2.0/30 Unmitigated 200",
            ),
            (2, SECOND, true, Pending, "Standby"),
            (
                5,
                FIRST,
                false,
                Announced,
                "active 192.0.2.0/30 Unmitigated 200",
            ),
            (6, (1, 2, "192.0.2.1"), true, Pending, "Standby"),
            (7, SECOND, false, Standby, "Standby"),
            (
                7,
                FIRST,
                false,
                Announced,
                "active 192.0.2.0/30 Mitigated 200",
            ),
            (8, SECOND, false, Standby, "Covered"),
            (8, SECOND, false, Finished, ""),
            (8, (1, 2, "192.0.2.1"), false, Standby, "Standby"),
            (9, (2, 1, "192.0.2.1"), true, Pending, "Waiting"),
            (
                9,
                FIRST,
                false,
                Announced,
                "ended 192.0.2.0/30 Unmitigated 200",
            ),
            (
                10,
                (2, 1, "192.0.2.1"),
                true,
                Pending,
                "active 192.0.2.1 Mitigated 100",
            ),
        ] {
            let role = fixture.report_attack(second, attack, is_active, state);
            assert_eq!(role, expected, "{attack:?} at {second} s");
        }
    }

    #[test]
    fn sites_take_turns_until_one_has_delivered_and_a_silent_one_does_not_hold_the_end() {
        let mut fixture = Fixture::new();
        for second in 0..46 {
            let roles = [FIRST, SECOND].map(|it| fixture.report_attack(second, it, true, Pending));
            let index = roles.iter().position(|role| role != "Waiting");
            let expected_index = (second > 0).then(|| usize::from((16..31).contains(&second)));
            // The holder asks first, so it learns of the handover a second later.
            if second != 16 {
                assert_eq!(index, expected_index, "at {second} s");
            }
        }
        let role = fixture.report_attack(60, FIRST, false, Announced);
        assert!(role.starts_with("active"), "{role}");
        let role = fixture.report_attack(61, FIRST, false, Announced);
        assert!(role.starts_with("ended"), "{role}");
    }

    #[test]
    fn one_site_replaces_an_announcer_that_stops_or_ends_early() {
        const THIRD: (u16, u64, &str) = (3, 1, "192.0.2.1");
        for (is_active, ends_early) in [(true, false), (false, false), (true, true)] {
            let mut fixture = Fixture::new();
            fixture.report_attack(0, FIRST, true, Announced);
            for (second, is_active) in [(1, true), (15, is_active)] {
                for attack in [SECOND, THIRD] {
                    let role = fixture.report_attack(second, attack, is_active, Standby);
                    assert_eq!(role, "Standby", "at {second} s");
                }
            }
            if ends_early {
                fixture.report_attack(15, FIRST, false, Finished);
            }
            let roles = [SECOND, THIRD].map(|it| fixture.report_attack(16, it, is_active, Standby));
            assert!(
                roles[0].ends_with(" 300") && roles[1] == "Waiting",
                "{roles:?}"
            );
            fixture.report_attack(17, SECOND, is_active, Announced);
            let role = fixture.report_attack(18, THIRD, is_active, Pending);
            assert_eq!(role, if is_active { "Standby" } else { "Covered" });
        }
    }

    #[test]
    fn new_coordinator_waits_for_the_announcer_of_a_standby_site() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.report_attack(0, SECOND, false, Standby), "Covered");
        for second in [0, 15] {
            assert_eq!(
                fixture.report_attack(second, FIRST, true, Standby),
                "Standby"
            );
        }
        let role = fixture.report_attack(16, FIRST, true, Standby);
        assert_eq!(role, "active 192.0.2.1 Mitigated 100");
    }

    #[test]
    fn later_flood_on_a_part_of_a_wide_victim_gets_its_own_notifications() {
        let mut fixture = Fixture::new();
        fixture.report_attack(0, SECOND, true, Announced);
        for (second, attack, expected) in [
            (3, FIRST, "Standby"),
            (9, (2, 1, "192.0.2.1"), "Standby"),
            (9, (3, 1, "192.0.2.0/30"), "Standby"),
            (9, (4, 1, "192.0.2.2"), "Waiting"),
            (10, (4, 1, "192.0.2.2"), "active 192.0.2.2 Mitigated 100"),
        ] {
            let role = fixture.report_attack(second, attack, true, Pending);
            assert_eq!(role, expected, "{attack:?} at {second} s");
        }
    }

    #[test]
    fn other_victims_receivers_and_attacks_of_the_same_site_get_their_own_notifications() {
        let mut fixture = Fixture::new();
        fixture.report_attack(0, FIRST, true, Announced);
        for (receiver, attack) in [
            (0, (2, 1, "192.0.2.2")),
            (0, (1, 2, "192.0.2.1")),
            (1, (3, 1, "192.0.2.1")),
        ] {
            fixture.receiver = receiver;
            assert_eq!(fixture.report_attack(1, attack, true, Pending), "Waiting");
            let role = fixture.report_attack(2, attack, true, Pending);
            assert!(role.ends_with("Mitigated 100"), "{attack:?}: {role}");
        }
    }
}
