//! Tells the reader what an answer lacks.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::query::Coverage;

/// A sentence names at most this many sites or servers, and at most this many causes have a sentence.
const MAX_LISTED_COUNT: usize = 20;

#[derive(Serialize)]
struct MissingServer {
    name: String,
    error: String,
}

/// The keys of a reply that describe its [`Coverage`].
#[derive(Serialize)]
pub(crate) struct CoverageReport {
    /// `None` for a token with prefixes, as are the servers' names.
    server_count: Option<u64>,
    unreachable_sites: BTreeSet<String>,
    /// The sites of `missing_servers`.
    incomplete_sites: BTreeSet<String>,
    missing_servers: Option<Vec<MissingServer>>,
    /// One sentence for each thing that the answer lacks.
    pub(crate) warnings: Vec<String>,
}

pub(crate) fn join_names(names: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_COUNT);
    let mut names: Vec<_> = names
        .take(MAX_LISTED_COUNT)
        .map(|it| it.to_string())
        .collect();
    names.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
    names.join(", ")
}

impl CoverageReport {
    /// If `is_confined`, the report has nothing about servers, nor the errors, which may name one.
    pub(crate) fn new(mut coverage: Coverage, is_confined: bool) -> Self {
        coverage.failures.sort();
        let (mut unreachable_sites, mut incomplete_sites) = (BTreeSet::new(), BTreeSet::new());
        let mut missing_servers = Vec::new();
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for failure in coverage.failures {
            let (subject, name) = match &failure.server_name {
                None => ("site", &failure.site_name),
                Some(_) if is_confined => ("some servers of site", &failure.site_name),
                Some(name) => ("server", name),
            };
            let cause = (!is_confined).then(|| format!(": {}", failure.cause));
            let key = (std::cmp::Reverse(subject), cause.unwrap_or_default());
            groups.entry(key).or_default().insert(name.clone());
            if let Some(name) = failure.server_name {
                incomplete_sites.insert(failure.site_name);
                let error = failure.cause;
                missing_servers.push(MissingServer { name, error });
            } else {
                unreachable_sites.insert(failure.site_name);
            }
        }
        let describe_group =
            |((subject, cause), names): ((std::cmp::Reverse<_>, _), BTreeSet<_>)| {
                let plural = if names.len() == 1 { "" } else { "s" };
                let (subject, names): (&str, _) = (subject.0, join_names(names.iter()));
                format!("No answer from {subject}{plural} {names}{cause}.")
            };
        let groups = groups.into_iter().take(MAX_LISTED_COUNT);
        let mut warnings: Vec<_> = groups.map(describe_group).collect();
        if coverage.sourceless_count > 0 && !is_confined {
            warnings.push(format!(
                "Servers without a data plane or an exporter see no packets: {} of {}.",
                coverage.sourceless_count, coverage.server_count
            ));
        }
        if coverage.header_only_count > 0 {
            warnings.push(format!(
                "{} matching packets are left out, because their source has only headers: a traffic generator, a packet processor that passes no frames, or sFlow without raw headers.",
                coverage.header_only_count
            ));
        }
        if coverage.cut_off_count > 0 {
            warnings.push(format!(
                "{} sampled packets at the DNS port are in no row, because they were cut off before the end of a question. Raise the exporter's header size.",
                coverage.cut_off_count
            ));
        }
        if coverage.lost_count > 0 {
            let count = (!is_confined).then(|| format!(": {}", coverage.lost_count));
            let count = count.unwrap_or_default();
            warnings.push(format!("Packets were lost to a full buffer{count}."));
        }
        Self {
            server_count: (!is_confined).then_some(coverage.server_count),
            unreachable_sites,
            incomplete_sites,
            missing_servers: (!is_confined).then_some(missing_servers),
            warnings,
        }
    }
}
