//! Excludes a site's own services from another site's rule, which it holds because of them.

use flooddrop_core::Rule;

use super::baseline_view::{BaselineView, select_samples};
use super::exclusion::{Part, exclude_baseline};
use crate::query::{Candidate, MAX_MATCHES_PER_CANDIDATE};
use crate::region::Region;

/// Returns the parts of `rule` that avoid `baseline`, if there are any.
pub(crate) fn narrow_rule(rule: &Rule, baseline: &BaselineView) -> Option<Candidate> {
    let region = Region::from_match(&rule.matcher);
    let whole = Part {
        region,
        headers: Vec::new(),
        samples: select_samples(&baseline.samples, |header| region.contains(header)),
        nearby_samples: Vec::new(),
        volume_share: 1.0,
    };
    let matches: Vec<_> = exclude_baseline(whole, baseline, |_, _| false)
        .iter()
        .filter(|part| {
            part.region != region && baseline.select_established(&part.samples).is_empty()
        })
        .map(|part| part.region.to_match())
        .filter(|matcher| rule.matcher.covers(matcher))
        .take(MAX_MATCHES_PER_CANDIDATE)
        .collect();
    let template = Candidate::from_destination(rule.matcher.dst_addr?);
    (!matches.is_empty()).then_some(Candidate {
        matches,
        rule: Some(rule.id),
        ..template
    })
}
