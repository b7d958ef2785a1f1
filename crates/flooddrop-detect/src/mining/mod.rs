//! Turns shared headers into candidates: a score and a match for each vector.

mod consolidation;
mod destinations;
mod essential;
mod exclusion;
mod fitting;
mod flag_groups;
mod import;
mod prediction;
mod recall;
mod shape;
mod specificity;

use flooddrop_core::{
    Connection, Field, Fragment, Match, MonotonicTime, OPENING_PACKETS, PacketHeader, Prefix, Rule,
    ValueRange, protocol,
};
use itertools::Itertools;

pub(crate) use self::consolidation::consolidate_rules;
use self::destinations::fills_prefix;
use self::exclusion::exclude_services;
use self::fitting::{
    Fitter, cover_sources, has_all_sources, remove_known_clients, remove_tolerated_overlap,
};
pub(crate) use self::recall::MIN_RECALLED_HEADER_COUNT;
use self::shape::{ORDERED_FIELDS, build_signature, remove_state, restrict_length};
use crate::backlog::Shard;
use crate::candidate::{CHALLENGED_FLAGS, Candidate, Mitigation, Selector};
use crate::client_syns::{is_syn, remove_flood_syns, select_client_syns};
use crate::memory::VectorMemory;
use crate::parameters::PARAMETERS;
use crate::pool::MitigatedVector;
use crate::prefix_set::{PrefixSet, get_block, get_host_prefix};
use crate::protocols::{
    COMMON_SYN_WINDOW, HTTPS_PORT, PacketKind, has_unroutable_source, is_client_syn, is_in_session,
    is_reply,
};
use crate::score::{MixClass, Score, Signal, select_mix_class};
use crate::statistics::{Headers, count_headers, find_mode, get_percent, thin_evenly};
use crate::thresholds::ProtectedPrefixes;
use crate::vectors::{Baseline, Vector, group_services, is_discovery_reply};
use crate::volume::PPM;

/// About as many candidates as fit in a query.
pub(crate) const MAX_MINED_VECTOR_COUNT: usize = 16;
/// Fewer suspects than this leave room in a round for the exchange's queries.
const MIN_SKIPPED_SUSPECT_COUNT: usize = 8;

/// What mining knows besides the shared headers.
pub(crate) struct Miner<'a> {
    pub(crate) baseline: &'a Baseline<'a>,
    pub(crate) protected: &'a ProtectedPrefixes,
    /// Baseline samples of other servers, which earlier candidates matched.
    pub(crate) counterexamples: Vec<&'a PacketHeader>,
    /// The signature and victim of each recently refused candidate.
    pub(crate) refusals: Vec<(&'a Match, Prefix)>,
    /// The candidates that have just been counted without a result. Other vectors come first.
    pub(crate) counted: Vec<&'a Selector>,
    pub(crate) mitigations: Vec<&'a MitigatedVector>,
    pub(crate) memory: &'a VectorMemory,
    /// This server's last few samples, dropped or not.
    pub(crate) latest_headers: Vec<&'a PacketHeader>,
    pub(crate) now: MonotonicTime,
    /// The rate at which the site's miners get passing headers.
    pub(crate) headers_per_s: f64,
    /// The number of passing headers that are mined.
    pub(crate) passing_count: usize,
    pub(crate) shard: Shard,
    /// Whether floods have waited so long for enough headers of their own that they get common rules.
    pub(crate) is_overdue: bool,
}

impl Miner<'_> {
    /// Returns whether `group` is in this miner's shard. The vectors at one victim share theirs, because
    /// they are summed and spare each other.
    fn owns_group(&self, group: &Vector) -> bool {
        let blocks = (group.headers.iter()).map(|header| get_block(get_host_prefix(header)));
        match find_mode(blocks) {
            Some((count, block)) if 2 * count > group.headers.len() => {
                self.shard.contains_key(&block)
            }
            _ => self.shard.contains_key(&group.service),
        }
    }

    /// Scores the vectors of `headers` that `is_passing`, until it has enough floods for a query. The
    /// largest come first, and those that the site has just counted last.
    fn score_vectors<'a>(
        &self,
        headers: &Headers<'a>,
        is_passing: impl Fn(&Vector) -> bool,
    ) -> Vec<(Score, Vector<'a>)> {
        // Counting many suspects again would spend the rounds that the exchange needs to confirm them.
        let mut suspects = self.memory.list_suspects(self.now);
        if suspects.len() < MIN_SKIPPED_SUSPECT_COUNT {
            suspects.clear();
        }
        let is_passing = |vector: &Vector| {
            let is_reported = |suspect: &&Selector| {
                let mut headers = vector.headers.iter();
                headers.all(|header| suspect.matches(header))
            };
            is_passing(vector) && !suspects.iter().any(is_reported)
        };
        let mut groups = group_services(headers, self.baseline, self.is_overdue);
        groups.retain(|group| is_passing(group) && self.owns_group(group));
        if groups.len() > MAX_MINED_VECTOR_COUNT {
            groups.sort_by_cached_key(|group| {
                let newest = group.headers[group.headers.len() - 1];
                let last_count =
                    (self.counted.iter()).rposition(|selector| selector.matches(newest));
                (last_count, std::cmp::Reverse(group.headers.len()))
            });
        }
        let (mut scored, mut flood_count) = (Vec::new(), 0);
        for group in groups {
            if flood_count >= MAX_MINED_VECTOR_COUNT {
                break;
            }
            for vector in group
                .split_causes(self.baseline)
                .into_iter()
                .filter(&is_passing)
            {
                let score = Score::measure_vector(&vector, headers, self.baseline);
                flood_count += usize::from(score.may_become_flood());
                scored.push((score, vector));
            }
        }
        scored
    }

    /// Returns a candidate for each vector of `headers` that `is_passing`, highest score first.
    pub(crate) fn mine_candidates(
        &self,
        headers: &Headers,
        is_passing: impl Fn(&Vector) -> bool,
    ) -> Vec<Candidate> {
        let scored = (self.score_vectors(headers, is_passing).into_iter())
            .sorted_by_key(|(score, _)| score.get_rank())
            .collect_vec();
        let (floods, others): (Vec<_>, Vec<_>) =
            (scored.iter()).partition(|(score, _)| score.may_become_flood());
        let flood_headers = floods.iter().flat_map(|(_, vector)| &vector.headers);
        let flood_headers = flood_headers.sorted_unstable().collect_vec();
        // A service that began together with the flood is in no baseline.
        let list_bystanders = |vector: &Vector| {
            if self.baseline.is_starting_up {
                let is_bystander = |header: &&_| flood_headers.binary_search(&header).is_err();
                return headers.iter().copied().filter(is_bystander).collect_vec();
            }
            (others.iter().map(|(_, other)| other))
                .filter(|other| other.service != vector.service)
                .flat_map(|other| thin_evenly(&other.headers, 128))
                .collect()
        };
        let mut candidates = (scored.iter().take(MAX_MINED_VECTOR_COUNT))
            .filter_map(|(score, vector)| {
                self.build_candidate(vector, *score, &list_bystanders(vector))
            })
            .collect_vec();
        let mut selectors = std::collections::BTreeSet::new();
        candidates.retain_mut(|Candidate { selector, .. }| {
            shape::extend_to_other_ports(selector, headers);
            selectors.insert(selector.clone())
        });
        candidates
    }

    fn build_candidate(
        &self,
        vector: &Vector,
        score: Score,
        bystanders: &Headers,
    ) -> Option<Candidate> {
        let flood = &vector.headers[..];
        // Without a baseline, a vector may hold legitimate packets, which only a constant excludes.
        let signature = build_signature(
            vector,
            if self.baseline.is_starting_up {
                PARAMETERS.mining.start_up_signature_percent
            } else {
                PARAMETERS.mining.signature_percent
            },
        );
        let mut destinations = vector.cover_destinations();
        let victim = destinations.get_covering_prefix()?;
        let refusals = self
            .refusals
            .iter()
            .filter(|(other, prefix)| **other == signature && prefix.overlaps(&victim));
        let attempt_count = u8::try_from(refusals.count()).unwrap_or(u8::MAX);
        let is_lenient = attempt_count < PARAMETERS.mining.max_lenient_attempt_count;
        if is_lenient && fills_prefix(&destinations, victim) {
            destinations = vec![victim].into();
        }
        let predicted = is_lenient.then(|| self.predict_destinations(flood, &signature, victim));
        let destinations = (predicted.flatten())
            .or_else(|| self.confine_cover(&destinations, &signature, flood))?;
        let counted_service =
            select_counted_service(vector).filter(|_| !self.is_foreign_reply(vector));
        let mut candidate = Candidate {
            service: counted_service.or_else(|| {
                (score.get_strength(Signal::FlowChurn) > 0).then(|| vector.service.clone())
            }),
            score,
            mix_class: select_mix_class(flood),
            attempt_count,
            continues_flood: self
                .mitigations
                .iter()
                .any(|other| other.signature == signature),
            ..Candidate::new(destinations, signature)
        };
        candidate.selector.destinations.first()?;
        if score.may_become_flood() {
            self.fit_candidate(&mut candidate, vector, bystanders, is_lenient);
        }
        self.select_mitigation(&mut candidate, vector);
        candidate.add_examples(flood)
    }

    /// Returns whether `vector` holds replies of a protocol that its service has never received,
    /// which no crowd explains.
    fn is_foreign_reply(&self, vector: &Vector) -> bool {
        let is_usual = |header: &&_| is_discovery_reply(header) && vector.shares_service(header);
        get_percent(&vector.headers, is_discovery_reply) >= PARAMETERS.mining.single_kind_percent
            && !self.baseline.headers.iter().any(is_usual)
    }

    /// Narrows `candidate`, whose only shape is its signature, until it spares the legitimate traffic.
    fn fit_candidate(
        &self,
        candidate: &mut Candidate,
        vector: &Vector,
        bystanders: &Headers,
        is_lenient: bool,
    ) {
        let (flood, mut signature) = (&vector.headers[..], candidate.signature.clone());
        let mut fields = ORDERED_FIELDS.to_vec();
        if is_lenient {
            for field in self.list_changing_fields(&signature, &candidate.selector.destinations) {
                signature.set_range(field, None);
                fields.retain(|other| *other != field);
            }
        }
        let selector = &mut candidate.selector;
        let is_to_victim =
            |header: &&PacketHeader| selector.destinations.contains_destination(header);
        let mut opening_packets = self.redirect_client_syns(flood, &selector.destinations);
        let served = self.build_served_syns(vector, candidate.score, &selector.destinations);
        opening_packets.extend(served.into_iter().flatten());
        if vector.has_scattered_ports()
            && candidate.score.get_strength(Signal::NoSession) > PARAMETERS.majority_percent
        {
            // New sessions go to the ports of the open ones, which are then cut out.
            let sessions = (self.baseline.headers.iter().copied()).filter(|header| {
                is_to_victim(header) && is_in_session(header) && !is_reply(header)
            });
            opening_packets.extend(sessions.copied().map(|mut header| {
                header.set_connection(Connection::New);
                header
            }));
        }
        // Such sources are no clients elsewhere on the site, so those samples are the flood's own beginning.
        let has_unroutable_sources =
            candidate.score.get_strength(Signal::UnroutableSources) >= PARAMETERS.majority_percent;
        let is_legitimate = |header: &&PacketHeader| {
            !(has_unroutable_sources
                && has_unroutable_source(header)
                && is_to_victim(header)
                && candidate.signature.may_match(header))
        };
        let own = (self.baseline.iter_headers().chain(&opening_packets)).filter(is_legitimate);
        let legitimate = own.clone().chain(
            self.counterexamples
                .iter()
                .chain(bystanders)
                .copied()
                .filter(is_legitimate),
        );
        let (mut at_victim, elsewhere): (Vec<_>, _) = legitimate
            .filter(|header| header.family() == flood[0].family())
            .partition(is_to_victim);
        // Without a baseline, the victim of an older SYN flood would be cut out as a service.
        if self.baseline.is_starting_up
            && selector.destinations.len() > 1
            && get_percent(flood, is_syn) >= PARAMETERS.mining.single_kind_percent
        {
            remove_flood_syns(&mut at_victim);
        }
        let mut packet_score = candidate.score;
        packet_score.set_strength(Signal::FlowChurn, 0);
        // Such a verdict is about these senders, and says nothing about others with the same packets.
        if candidate.score.get_strength(Signal::FlowChurn) > PARAMETERS.majority_percent
            && !packet_score.has_direct_evidence()
            && selector.destinations.len() == 1
            && let Some(sources) = cover_sources(flood)
            && (!packet_score.is_flood() || has_all_sources(&sources, flood))
        {
            selector.sources = remove_known_clients(sources, flood, &at_victim);
            selector.shapes = vec![signature];
            return;
        }
        if fields.contains(&Field::Length)
            && (self.baseline.is_starting_up
                || get_percent(flood, is_syn) >= PARAMETERS.mining.single_kind_percent)
        {
            signature = restrict_length(signature, flood);
        }
        let fitter = Fitter {
            flood,
            has_scattered_ports: vector.has_scattered_ports(),
            lacks_client_syns: get_percent(flood, is_syn) >= PARAMETERS.mining.single_kind_percent
                && self.select_usual_syns(&selector.destinations).is_none(),
            is_first_attempt: candidate.attempt_count == 0 && !candidate.continues_flood,
            // The count checks this against the vector's onset, unless the site is starting up.
            may_precede_baseline: is_lenient
                && (!self.baseline.is_starting_up
                    || packet_score.has_direct_evidence()
                    || candidate.mix_class == MixClass::Control),
            fields,
            uniform: own
                .filter(|header| is_lenient && is_to_victim(header))
                .collect(),
            at_victim,
            elsewhere,
        };
        fitter.fit_selector(selector, signature);
        remove_unmatched_destinations(selector, flood);
    }

    /// Returns the SYNs to other addresses than `victims`, readdressed like those of a SYN `flood`.
    /// Clients open every connection alike, and most victims have too few samples to show how.
    fn redirect_client_syns(&self, flood: &Headers, victims: &PrefixSet) -> Vec<PacketHeader> {
        if get_percent(flood, is_syn) < PARAMETERS.mining.single_kind_percent {
            return Vec::new();
        }
        let mut syns = select_client_syns(&self.baseline.headers);
        syns.retain(|header| {
            header.family() == flood[0].family() && !victims.contains_destination(header)
        });
        std::iter::zip(thin_evenly(&syns, 512), flood.iter().cycle())
            .map(|(syn, target)| PacketHeader {
                dst_addr: target.dst_addr,
                ..*syn
            })
            .collect()
    }

    /// Returns copies of a SYN flood on random ports at the TCP ports that `victims` serve, if the
    /// clients' own SYNs are too few to show those ports.
    fn build_served_syns(
        &self,
        vector: &Vector,
        score: Score,
        victims: &PrefixSet,
    ) -> Option<Vec<PacketHeader>> {
        if !vector.has_scattered_ports()
            || !score.has_any(&[Signal::PortScatter])
            || self.baseline.is_starting_up
            || get_percent(&vector.headers, is_syn) < PARAMETERS.mining.single_kind_percent
            || self.select_usual_syns(victims).is_some()
        {
            return None;
        }
        let segments = self.baseline.iter_headers().filter(|header| {
            PacketKind::from_header(header).is_segment()
                && !is_reply(header)
                && victims.contains_destination(header)
        });
        let syns = vector
            .headers
            .iter()
            .filter(|header| is_syn(header))
            .cycle();
        let copies = std::iter::zip(thin_evenly(&segments.collect_vec(), 512), syns).map(
            |(segment, syn)| PacketHeader {
                dst_addr: segment.dst_addr,
                dst_port: segment.dst_port,
                ..**syn
            },
        );
        Some(copies.collect())
    }

    /// Returns the clients' SYNs, if there are enough to compare a flood at `victims` with them.
    fn select_usual_syns(&self, victims: &PrefixSet) -> Option<Vec<&PacketHeader>> {
        let mut usual = select_client_syns(&self.baseline.headers);
        usual.retain(|header| {
            !(self.baseline.is_starting_up && victims.contains_destination(header))
        });
        (usual.len() >= PARAMETERS.mining.min_client_syn_count).then_some(usual)
    }

    /// Chooses a milder action than `Drop` for packets that new clients send too.
    fn select_mitigation(&self, candidate: &mut Candidate, vector: &Vector) {
        let (flood, selector) = (&vector.headers[..], &mut candidate.selector);
        if get_percent(flood, is_syn) >= PARAMETERS.mining.single_kind_percent {
            let served = self.build_served_syns(vector, candidate.score, &selector.destinations);
            let usual = (served.as_ref().map(|syns| syns.iter().collect()))
                .or_else(|| self.select_usual_syns(&selector.destinations));
            let resembles_clients = if let Some(usual) = usual {
                count_headers(&usual, |header| selector.matches_shape(header)) * PPM
                    > (usual.len() as u64 + PARAMETERS.mining.unsampled_syn_count)
                        * PARAMETERS.flow_collateral_ppm
            } else {
                let matches_client = |header: &PacketHeader| {
                    let similar = PacketHeader {
                        tcp_window: COMMON_SYN_WINDOW,
                        ..*header
                    };
                    header.connection() != Connection::Closed
                        && (is_client_syn(header)
                            || (is_client_syn(&similar) && selector.matches_shape(&similar)))
                };
                selector.sources.is_empty()
                    && get_percent(flood, matches_client) > PARAMETERS.mining.min_copy_percent
            };
            candidate.mitigation = Mitigation::DropOrChallenge;
            if resembles_clients
                || !candidate.score.may_become_flood()
                || get_percent(flood, |header| selector.matches_shape(header))
                    < PARAMETERS.mining.min_syn_coverage_percent
            {
                let mut shape = vector.service.clone();
                shape.tcp_flags = Some(CHALLENGED_FLAGS);
                (selector.sources, selector.shapes, candidate.mitigation) =
                    (PrefixSet::default(), vec![shape], Mitigation::Challenge);
            }
        } else if candidate.score.get_strength(Signal::NoSession) > PARAMETERS.majority_percent {
            let usual = self.baseline.select_reference(vector).service;
            let stateless = selector.shapes.iter().map(remove_state).collect_vec();
            let rests_on_state = selector.sources.is_empty()
                && candidate.score.get_strength(Signal::NewShape) <= PARAMETERS.majority_percent
                && get_percent(&usual, |header| {
                    is_in_session(header) && stateless.iter().any(|shape| shape.may_match(header))
                }) > PARAMETERS.majority_percent;
            let port = flood[0].dst_port;
            let has_known_opening = port == HTTPS_PORT
                || OPENING_PACKETS
                    .iter()
                    .any(|opening| opening.dst_port == Some(port))
                || usual
                    .iter()
                    .any(|header| !is_in_session(header) && !selector.matches_shape(header));
            if flood[0].protocol == protocol::UDP && rests_on_state && !has_known_opening {
                (selector.shapes, candidate.mitigation) =
                    (vec![candidate.signature.clone()], Mitigation::RateLimit);
            }
        }
    }

    /// Returns the parts of a held rule that spare this site's services. Their `attempt_count` is 1 if
    /// the counterexamples show that they only overlap large flows slightly.
    pub(crate) fn narrow_rule(&self, rule: &Rule) -> Option<Candidate> {
        let mut candidate = Candidate::from_rule(rule)?;
        let own = self.baseline.iter_headers();
        let mut conflicts = own
            .clone()
            .chain(self.counterexamples.clone())
            .collect_vec();
        let selector = &mut candidate.selector;
        let at_victim = own.filter(|header| selector.destinations.contains_destination(header));
        remove_tolerated_overlap(&mut conflicts, &rule.matcher, at_victim);
        selector.set_shapes(exclude_services(&rule.matcher, &[], &conflicts));
        let conflict_count = count_headers(&conflicts, |header| selector.matches(header));
        candidate.attempt_count = u8::from(conflict_count <= 1);
        candidate.is_valid().then_some(candidate)
    }
}

/// Returns the packets whose growth would make `vector` part of a conversation.
fn select_counted_service(vector: &Vector) -> Option<Match> {
    let mut service = vector.service.clone();
    if service.get_range(Field::Fragment).is_some() {
        service.set_range(
            Field::Fragment,
            Some(ValueRange::exact(Fragment::First as u32)),
        );
    }
    (!vector.has_scattered_ports() && service.get_range(Field::Protocol).is_some())
        .then_some(service)
}

/// Removes the hosts whose headers in `flood` all lie outside the shapes, and so are unrelated to it.
fn remove_unmatched_destinations(selector: &mut Selector, flood: &Headers) {
    let matched: PrefixSet = (flood.iter())
        .filter(|header| selector.matches_shape(header))
        .map(|header| get_host_prefix(header))
        .collect();
    let flooded: PrefixSet = (selector.destinations.iter().copied())
        .filter(|prefix| {
            let mut headers = flood
                .iter()
                .filter(|header| header.dst_addr == prefix.bits());
            prefix.length() < prefix.family().bit_count()
                || headers
                    .next()
                    .is_none_or(|header| matched.contains_destination(header))
        })
        .collect();
    if !flooded.is_empty() {
        selector.destinations = flooded;
    }
}
