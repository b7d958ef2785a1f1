//! Narrows a vector's signature to the simplest rules that spare the legitimate traffic.
//!
//! Several methods each make a [`Draft`], from the one that generalizes best to the most specific:
//! wide ranges, tight ranges, one rule for each value of a field, and named sources.

use std::collections::BTreeSet;

use flooddrop_core::{Field, Match, PacketHeader, Prefix};
use itertools::Itertools;

use super::essential::{
    add_large_icmp, exclude_client_syn_lengths, exclude_client_windows, exclude_common_tcp_ports,
    exclude_essential_traffic, exclude_padded_message, exclude_service_ports,
};
use super::exclusion::exclude_services;
use super::flag_groups::list_flag_groups;
use super::shape::{Margin, add_ranges, list_partitions, restrict_initial_ttl};
use crate::candidate::Selector;
use crate::dimension::Dimension;
use crate::parameters::PARAMETERS;
use crate::prefix_set::{PrefixSet, cover_addresses};
use crate::protocols::{PacketKind, is_reply};
use crate::statistics::{Headers, ShapeFilter, count_headers, count_values, get_percent};
use crate::vectors::remove_popular_ports;
use crate::volume::PPM;

const MAX_NAMED_SOURCE_COUNT: usize = 512;

/// One set of rules for a vector, and what they match.
#[derive(Clone)]
struct Draft {
    shapes: Vec<Match>,
    flood_percent: u64,
    /// The legitimate samples that match.
    collateral_count: u64,
    /// Whether it covers the flood, with no collateral but a tolerated overlap.
    is_separating: bool,
}

impl Draft {
    const fn is_simple(&self) -> bool {
        self.is_separating && self.shapes.len() <= PARAMETERS.mining.max_simple_rule_count
    }

    const fn get_cost(&self) -> u64 {
        self.collateral_count + PARAMETERS.mining.rule_cost_samples * self.shapes.len() as u64
    }
}

/// The samples to which the rules of one vector are fitted.
#[derive(Clone)]
#[expect(
    clippy::struct_excessive_bools,
    reason = "independent properties of a vector"
)]
pub(super) struct Fitter<'a> {
    pub(super) flood: &'a Headers<'a>,
    pub(super) has_scattered_ports: bool,
    /// Whether the site has yet to return counterexamples for this vector.
    pub(super) is_first_attempt: bool,
    /// Whether the flood consists of SYNs, and the baseline has too few of the clients' to compare.
    pub(super) lacks_client_syns: bool,
    /// Whether the baseline may be taken for the flood's own beginning if the same hosts sent most of it.
    pub(super) may_precede_baseline: bool,
    /// The fields that may get a range.
    pub(super) fields: Vec<Field>,
    /// The legitimate samples to the vector's destinations, and to the site's others.
    pub(super) at_victim: Vec<&'a PacketHeader>,
    pub(super) elsewhere: Vec<&'a PacketHeader>,
    /// The uniform part of `at_victim`, which shows the size of an overlap. Empty if none is tolerated.
    pub(super) uniform: Vec<&'a PacketHeader>,
}

impl Fitter<'_> {
    /// Sets the shapes and sources of `selector` to a narrower form of `signature`.
    pub(super) fn fit_selector(&self, selector: &mut Selector, signature: Match) {
        // Other destinations show what the victim may receive at other sites, or later.
        let mut others = self.elsewhere.clone();
        if self.has_scattered_ports {
            others = remove_popular_ports(&others, &self.at_victim);
        }
        let mut shape = add_ranges(signature, self.flood, &others, &self.fields, Margin::Wide);
        let is_ordinary = count_headers(&others, |header| shape.may_match(header))
            * PARAMETERS.mining.ordinary_shape_divisor
            > (self.elsewhere.len() + self.at_victim.len()) as u64;
        shape.dst_addr = selector.destinations.get_covering_prefix();
        // Services differ from random ports by their ports, so no other field needs to exclude them.
        if !self.has_scattered_ports {
            shape = self.add_ranges(shape, self.flood, Margin::Wide);
        }
        let mut draft = self.select_draft(&shape);
        if let Some((sources, named)) = self.name_sources(&shape, &draft, is_ordinary) {
            (selector.sources, draft) = (sources, named);
        }
        // The site refuses the whole shape, and its alert then says that the flood is inseparable.
        if draft.flood_percent < PARAMETERS.majority_percent {
            draft.shapes = vec![self.add_ranges(shape, self.flood, Margin::Tight)];
        }
        if self.has_scattered_ports && selector.sources.is_empty() {
            let site = [&self.elsewhere[..], &self.at_victim].concat();
            draft.shapes = exclude_service_ports(draft.shapes, self.flood, &site);
            draft.shapes = exclude_common_tcp_ports(draft.shapes, self);
        }
        if !self.has_scattered_ports
            && selector.sources.is_empty()
            && draft.shapes.len() < PARAMETERS.mining.max_simple_rule_count
        {
            if let [shape] = &mut draft.shapes[..] {
                *shape = restrict_initial_ttl(shape.clone(), self.flood);
            }
            let exclude = |shape| exclude_padded_message(shape, self);
            draft.shapes = draft.shapes.into_iter().flat_map(exclude).collect();
        }
        if selector.sources.is_empty() && self.lacks_client_syns {
            draft.shapes = exclude_client_windows(draft.shapes, self.flood);
        }
        if selector.sources.is_empty() {
            draft.shapes = exclude_client_syn_lengths(draft.shapes, self.flood);
        }
        let shapes = exclude_essential_traffic(draft.shapes, self.flood);
        selector.set_shapes(add_large_icmp(shapes, self.flood, &self.at_victim));
    }

    fn add_ranges(&self, shape: Match, flood: &Headers, margin: Margin) -> Match {
        add_ranges(shape, flood, &self.at_victim, &self.fields, margin)
    }

    /// Returns the legitimate samples that `shape` must not match.
    fn select_conflicts(&self, shape: &Match) -> Vec<&PacketHeader> {
        let mut conflicts = self.at_victim.clone();
        remove_tolerated_overlap(&mut conflicts, shape, self.uniform.iter().copied());
        conflicts
    }

    fn measure_draft(&self, shapes: Vec<Match>, conflicts: &Headers) -> Draft {
        let shapes = exclude_essential_traffic(shapes, self.flood);
        let filters = shapes.iter().map(ShapeFilter::new).collect_vec();
        let matches = |header: &PacketHeader| filters.iter().any(|it| it.may_match(header));
        let flood_percent = get_percent(self.flood, matches);
        Draft {
            flood_percent,
            collateral_count: count_headers(&self.at_victim, matches),
            is_separating: flood_percent >= PARAMETERS.mining.separating_percent
                && count_headers(conflicts, matches) <= 1,
            shapes,
        }
    }

    fn cut_services(&self, shape: &Match) -> Draft {
        let conflicts = self.select_conflicts(shape);
        self.measure_draft(exclude_services(shape, self.flood, &conflicts), &conflicts)
    }

    /// Returns `shape` without its legitimate senders, if they are a few busy hosts.
    fn cut_clients(&self, shape: &Match) -> Option<Draft> {
        let (conflicts, family) = (self.select_conflicts(shape), self.flood[0].family());
        let clients = count_values(Dimension::Source.iter_values(&conflicts));
        if clients.len() >= PARAMETERS.mining.max_cut_rule_count
            || clients
                .iter()
                .any(|(count, _)| *count < PARAMETERS.mining.min_cut_count)
        {
            return None;
        }
        let mut shapes = vec![shape.clone()];
        for (_, client) in clients {
            let subtract =
                |shape| Dimension::Source.subtract_bounds(shape, family, (client, client));
            shapes = shapes.iter().flat_map(subtract).collect();
        }
        Some(self.measure_draft(shapes, &conflicts))
    }

    /// Returns the best draft for `wide` that names no sources.
    fn select_draft(&self, wide: &Match) -> Draft {
        if let Some(groups) = list_flag_groups(wide, self.flood, &self.at_victim) {
            return Draft {
                is_separating: true,
                ..self.measure_draft(groups, &[])
            };
        }
        let mut drafts = vec![self.cut_services(wide)];
        if drafts[0].is_simple() && drafts[0].collateral_count == 0 {
            return drafts.remove(0);
        }
        let tight = self.add_ranges(wide.clone(), self.flood, Margin::Tight);
        if tight != *wide {
            drafts.push(self.cut_services(&tight));
        }
        let cut = drafts[drafts.len() - 1].clone();
        let cut_conflicts = self.select_conflicts(&tight);
        // A field protects the service's next client too, so it comes first.
        if !drafts.iter().any(|draft| draft.is_separating) {
            drafts.extend(self.cut_clients(wide));
        }
        let mut lists = Vec::new();
        for parts in list_partitions(&tight, self.flood) {
            let fit_part = |(shape, headers): (Match, Vec<_>)| match headers[..] {
                [] => shape,
                _ => self.add_ranges(shape, &headers, Margin::Tight),
            };
            let shapes = parts.into_iter().map(fit_part).collect_vec();
            let conflicts = if shapes.len() <= PARAMETERS.mining.max_simple_rule_count {
                shapes
                    .iter()
                    .flat_map(|shape| self.select_conflicts(shape))
                    .collect()
            } else {
                cut_conflicts.clone()
            };
            lists.push(self.measure_draft(shapes, &conflicts));
        }
        lists.retain(|list| list.shapes.len() <= PARAMETERS.mining.max_listed_value_count);
        let complete_lists = lists
            .iter()
            .filter(|list| list.flood_percent >= PARAMETERS.mining.complete_list_percent);
        let simple = drafts
            .iter()
            .chain(complete_lists)
            .filter(|draft| draft.is_simple());
        // Later rounds complete a list, whereas many cuts only tile the gaps in a sample.
        (simple.min_by_key(|draft| draft.get_cost()))
            .or_else(|| {
                lists.iter().find(|list| {
                    list.collateral_count * PARAMETERS.mining.list_collateral_divisor
                        < cut_conflicts.len() as u64
                })
            })
            .or_else(|| {
                drafts
                    .iter()
                    .filter(|draft| draft.is_separating)
                    .min_by_key(|draft| draft.get_cost())
            })
            .map_or(cut, |draft| {
                let is_list = lists.iter().any(|list| std::ptr::eq(list, draft));
                let shortened = is_list.then(|| self.remove_client_values(draft));
                shortened.flatten().unwrap_or_else(|| draft.clone())
            })
    }

    /// Returns `list` without the values that clients have, and only a few headers of the flood. Those
    /// may be the clients' own. Otherwise they pass, and get a verdict of their own in a later round.
    fn remove_client_values(&self, list: &Draft) -> Option<Draft> {
        let mut shapes = list.shapes.clone();
        shapes.retain(|shape| {
            let filter = ShapeFilter::new(shape);
            let count_matches = |headers| count_headers(headers, |header| filter.may_match(header));
            count_matches(self.flood) >= PARAMETERS.min_sample_count as u64
                || count_matches(&self.at_victim) <= 1
        });
        let shortened = (shapes.len() < list.shapes.len()).then(|| Draft {
            is_separating: list.is_separating,
            ..self.measure_draft(shapes, &[])
        });
        shortened.filter(|draft| draft.flood_percent >= PARAMETERS.mining.shortened_list_percent)
    }

    /// Returns the flood's sources and their draft, if that is better than `draft`. Few hosts are
    /// named if `shape` `is_ordinary` traffic at other destinations, even though the victim has none.
    fn name_sources(
        &self,
        shape: &Match,
        draft: &Draft,
        is_ordinary: bool,
    ) -> Option<(PrefixSet, Draft)> {
        let sources = remove_known_clients(cover_sources(self.flood)?, self.flood, &self.at_victim);
        let is_named = |header: &PacketHeader| sources.contains_source(header);
        let is_complete = has_all_sources(&sources, self.flood);
        let is_needed = if draft.is_simple() {
            is_complete && (is_ordinary || sources.len() == 1)
        } else {
            is_complete
                || !draft.is_separating
                || draft.shapes.len() > PARAMETERS.mining.max_cut_rule_count
        };
        let mut anywhere = shape.clone();
        anywhere.dst_addr = None;
        let elsewhere = self.elsewhere.iter().take_while(|_| draft.is_simple());
        let clients = count_values(
            (self.at_victim.iter().chain(elsewhere))
                .filter(|header| is_needed && anywhere.may_match(header))
                .map(|header| (is_named(header), header.src_addr)),
        );
        let spared_count = clients.partition_point(|(_, (is_named, _))| !is_named);
        // A named host in the baseline is the flood's own beginning.
        let names_hosts =
            (sources.iter()).all(|prefix| prefix.length() == prefix.family().bit_count());
        let [spared, named] = <[_; 2]>::from(clients.split_at(spared_count))
            .map(|clients| clients.iter().map(|(count, _)| count).sum::<usize>());
        if spared == 0
            || self.may_precede_baseline && !is_complete && spared < named
            || !names_hosts
                && spared_count * 100 < clients.len() * PARAMETERS.mining.spared_client_percent
        {
            return None;
        }
        let mut fitter = self.clone();
        fitter.at_victim.retain(|header| is_named(header));
        fitter
            .uniform
            .retain(|header| is_named(header) || !shape.may_match(header));
        let mut named = fitter.select_draft(shape);
        // A network has legitimate hosts too. In a small sample, two headers in a cut are no leak.
        let has_needed_cuts = !names_hosts
            && named.flood_percent >= PARAMETERS.mining.list_percent
            && named.shapes.len() <= PARAMETERS.mining.max_cut_rule_count;
        if !named.is_simple() && !has_needed_cuts {
            named.shapes = vec![self.add_ranges(shape.clone(), self.flood, Margin::Tight)];
        }
        (named.is_simple() || !draft.is_separating).then_some((sources, named))
    }
}

/// Returns the prefixes that hold most sources of `flood`, if there are few enough.
pub(super) fn cover_sources(flood: &Headers) -> Option<PrefixSet> {
    let family = flood[0].family();
    let sources: PrefixSet =
        cover_addresses(family, flood.iter().map(|header| header.src_addr).collect())
            .into_iter()
            .filter(|(prefix, count)| {
                prefix.length() == family.bit_count()
                    || *count >= PARAMETERS.mining.min_network_header_count
            })
            .map(|(prefix, _)| prefix)
            .collect();
    (sources.len() <= MAX_NAMED_SOURCE_COUNT
        && get_percent(flood, |header| sources.contains_source(header))
            >= PARAMETERS.mining.named_source_percent
        && !Dimension::Source.is_drifting(flood))
    .then_some(sources)
}

/// Removes from `sources` the networks that sent `legitimate` samples, if most of `flood` comes from
/// named hosts. Such a network is probably further hosts, which are named once they repeat. One with a
/// large part of `flood` is not, and would pass until the flood ends.
fn remove_client_networks(sources: PrefixSet, flood: &Headers, legitimate: &Headers) -> PrefixSet {
    let find_source = |header: &PacketHeader| {
        Some(sources[sources.find_address(header.family(), header.src_addr)?])
    };
    let is_host = |source: &Prefix| source.length() == source.family().bit_count();
    let is_from_host = |header: &PacketHeader| find_source(header).is_some_and(|it| is_host(&it));
    if get_percent(flood, is_from_host) <= PARAMETERS.majority_percent {
        return sources;
    }
    let used: BTreeSet<_> = legitimate.iter().filter_map(|it| find_source(it)).collect();
    let is_large = |source: &Prefix| {
        get_percent(flood, |header| find_source(header) == Some(*source))
            >= PARAMETERS.vectors.min_part_percent as u64
    };
    (sources.iter().copied())
        .filter(|source| is_host(source) || !used.contains(source) || is_large(source))
        .collect()
}

/// Removes from `sources` the hosts that sent `legitimate` samples. If they are over a quarter of the
/// sources and have a real part in `flood`, those samples are its own beginning, and none is removed.
pub(super) fn remove_known_clients(
    sources: PrefixSet,
    flood: &Headers,
    legitimate: &Headers,
) -> PrefixSet {
    let sources = remove_client_networks(sources, flood, legitimate);
    let get_named_host = |header: &&PacketHeader| {
        let source = sources[sources.find_address(header.family(), header.src_addr)?];
        (source.length() == source.family().bit_count()).then_some(source)
    };
    let clients: BTreeSet<Prefix> = legitimate.iter().filter_map(get_named_host).collect();
    let others: PrefixSet = (sources.iter().copied())
        .filter(|source| !clients.contains(source))
        .collect();
    let client_percent = get_percent(flood, |header| {
        sources.contains_source(header) && !others.contains_source(header)
    });
    if others.len() * 100 >= sources.len() * PARAMETERS.mining.new_source_percent
        || client_percent < PARAMETERS.mining.max_client_percent
    {
        others
    } else {
        sources
    }
}

/// Returns whether each of `sources` repeats so often in `flood` that the sample has missed no sender.
pub(super) fn has_all_sources(sources: &PrefixSet, flood: &Headers) -> bool {
    let indexes =
        (flood.iter()).map(|header| sources.find_address(header.family(), header.src_addr));
    (count_values(indexes).iter())
        .all(|(count, index)| index.is_some() && *count >= PARAMETERS.mining.complete_source_count)
}

/// Keeps those of `headers` that `shape` matches, unless it barely overlaps their flow in `baseline`.
pub(super) fn remove_tolerated_overlap<'a>(
    headers: &mut Vec<&PacketHeader>,
    shape: &Match,
    baseline: impl Iterator<Item = &'a PacketHeader>,
) {
    let get_flow = |header: &PacketHeader| {
        let port = [header.dst_port, header.src_port][usize::from(is_reply(header))];
        let kind = PacketKind::from_header(header);
        let [high, low] = port.to_be_bytes();
        let state = header.connection() as u8;
        u64::from_be_bytes([0, 0, 0, header.protocol, high, low, kind as u8, state])
    };
    let filter = ShapeFilter::new(shape);
    headers.retain(|header| filter.may_match(header));
    // The samples of each flow outside and inside the shape.
    let mut counts = foldhash::HashMap::<_, [u64; 2]>::default();
    for header in baseline.take_while(|_| !headers.is_empty()) {
        counts.entry(get_flow(header)).or_default()[usize::from(filter.may_match(header))] += 1;
    }
    headers.retain(|header| {
        let [outside, inside] = counts.get(&get_flow(header)).copied().unwrap_or_default();
        (inside + 1) * PPM > outside * PARAMETERS.victim_collateral_ppm
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::candidate::Candidate;
    use crate::fixtures::{borrow_headers, draw_headers};
    use crate::mining::shape::ORDERED_FIELDS;

    /// Returns the rules for the TCP `floods` at a victim that has `service`, without their destination.
    fn fit_rules(floods: &[&str], service: &str) -> String {
        let draw_tcp =
            |count, fields: &str| draw_headers(count, &format!("protocol = 'tcp';{fields}"));
        let flood = floods
            .iter()
            .flat_map(|fields| draw_tcp(150, fields))
            .collect_vec();
        fit_headers(&flood, &draw_tcp(600, service))
    }

    fn fit_headers(flood: &[PacketHeader], legitimate: &[PacketHeader]) -> String {
        let victim = vec![flood[0].destination().into()].into();
        let mut selector = Candidate::new(victim, Match::default()).selector;
        let fitter = Fitter {
            flood: &borrow_headers(flood),
            has_scattered_ports: false,
            is_first_attempt: false,
            lacks_client_syns: false,
            may_precede_baseline: true,
            fields: ORDERED_FIELDS.to_vec(),
            at_victim: borrow_headers(legitimate),
            elsewhere: Vec::new(),
            uniform: borrow_headers(legitimate),
        };
        fitter.fit_selector(&mut selector, "protocol=tcp".parse().unwrap());
        let shapes = selector
            .shapes
            .iter()
            .join(" | ")
            .replace("protocol=tcp ", "");
        format!("{} sources: {shapes}", selector.sources.len())
    }

    #[test]
    fn network_with_clients_is_not_named_beside_a_list_of_hosts() {
        let draw_from = |(count, source)| {
            draw_headers(count, &format!("protocol = 'udp'; src_addr = '{source}'"))
        };
        let named = ["81.0.0.0/8", "82.0.0.0/8", "141.0.0.1"].map(|text| text.parse().unwrap());
        let clients = draw_from((5, "81.0.0.0/8"));
        for (host_count, expected) in [(100, &named[1..]), (50, &named), (10, &named)] {
            let parts = [
                (20, "81.0.0.0/8"),
                (20, "82.0.0.0/8"),
                (host_count, "141.0.0.1"),
            ];
            let flood = parts.map(draw_from).concat();
            let [flood, clients] = [&flood, &clients].map(|headers| borrow_headers(headers));
            let sources = remove_known_clients(named.to_vec().into(), &flood, &clients);
            assert_eq!(sources[..], *expected);
        }
    }

    #[test]
    fn known_client_among_two_flooding_hosts_is_not_named() {
        let draw_from = |count, source| {
            draw_headers(count, &format!("protocol = 'udp'; src_addr = '{source}'"))
        };
        let known = draw_from(2, "81.0.0.1");
        for (known_count, expected_count) in [(2, 2), (200, 3)] {
            let parts = [
                (250, "141.0.0.1"),
                (250, "142.0.0.1"),
                (known_count, "81.0.0.1"),
            ];
            let flood = parts
                .map(|(count, source)| draw_from(count, source))
                .concat();
            let sources = flood.iter().map(|header| header.source().into()).collect();
            let named =
                remove_known_clients(sources, &borrow_headers(&flood), &borrow_headers(&known));
            assert_eq!(named.len(), expected_count, "{known_count}");
        }
    }

    #[test]
    fn range_ends_at_an_adjacent_service() {
        let rules = fit_rules(&["length = '91-145'"], "length = '52-90'");
        assert_eq!(rules, "0 sources: length=91-65535");
    }

    #[test]
    fn two_shapes_around_a_service_get_one_rule_each() {
        let floods = [
            "length = 40; tcp_window = 0",
            "length = 1064; tcp_flags = 'PA'",
        ];
        let rules = fit_rules(&floods, "length = [40, 52, '60-1500']");
        assert_eq!(
            rules,
            "0 sources: length=40 tcp_window=0 tcp_flags=A | length=1064 tcp_flags=PA"
        );
    }

    #[test]
    fn list_omits_a_value_that_only_the_clients_have_added() {
        let draw_syns = |count, fields: &str| {
            draw_headers(
                count,
                &format!("protocol = 'tcp'; dst_port = 443; {fields}"),
            )
        };
        let flood = [
            draw_syns(40, "tcp_flags = 'S'; length = 44; tcp_window = 1024"),
            draw_syns(4, "tcp_flags = 'SEC'; length = 60; tcp_window = 64240"),
        ];
        let clients = [
            draw_syns(
                1000,
                "tcp_flags = 'S'; length = [44, 60]; tcp_window = 64240",
            ),
            draw_syns(5, "tcp_flags = 'SEC'; length = 60; tcp_window = 64240"),
        ];
        let rules = fit_headers(&flood.concat(), &clients.concat());
        assert_eq!(
            rules,
            "0 sources: dst_port=443 length=44 tcp_window=1024 tcp_flags=S"
        );
    }

    #[test]
    fn few_legitimate_hosts_are_cut_out_if_no_field_separates_them() {
        let rules = fit_rules(
            &[""],
            "src_addr = ['50.0.0.1', '100.0.0.1', '150.0.0.1']; ttl = 57",
        );
        assert_eq!(rules.matches("src_addr").count(), 4, "{rules}");
    }

    #[test]
    fn named_network_keeps_the_cut_for_a_service() {
        let draw_udp =
            |count, fields: &str| draw_headers(count, &format!("protocol = 'udp'; {fields}"));
        let (bots, relay) = ("src_addr = '96.0.0.0/3'", "dst_port = '52000-52199'");
        let flood = [draw_udp(38, bots), draw_udp(2, &format!("{bots}; {relay}"))].concat();
        let service = draw_udp(200, relay);
        let victim = vec![flood[0].destination().into()].into();
        let mut selector = Candidate::new(victim, Match::default()).selector;
        let fitter = Fitter {
            flood: &borrow_headers(&flood),
            has_scattered_ports: true,
            is_first_attempt: false,
            lacks_client_syns: false,
            may_precede_baseline: true,
            fields: ORDERED_FIELDS.to_vec(),
            at_victim: borrow_headers(&service),
            elsewhere: Vec::new(),
            uniform: borrow_headers(&service),
        };
        fitter.fit_selector(&mut selector, "protocol=udp".parse().unwrap());
        assert!(
            !service.iter().any(|header| selector.matches(header)),
            "{selector:?}"
        );
        assert!(
            flood[..38].iter().all(|header| selector.matches(header)),
            "{selector:?}"
        );
    }

    #[test]
    fn sources_are_named_only_if_no_field_separates_the_flood() {
        let bots = "src_addr = { over = '0.0.0.0/0', count = 9 }";
        assert_eq!(fit_rules(&[bots], ""), "9 sources: protocol=tcp");
        let rules = fit_rules(&[&format!("{bots}; ttl = '230-250'")], "");
        assert_eq!(rules, "0 sources: ttl=192-255");
    }
}
