//! Reduces what a publisher sends to the leader.

use flooddrop_core::{FeatureLevel, SiteId};

use super::Request;
use crate::agreement::Agreement;
use crate::prefix_map::match_index::MatchIndex;
use crate::{LogState, Operation, Proposal, Reply};

/// With more unanswered requests than this, a proposal carries only [`BURST_SAMPLE_LENGTH`] headers.
/// Full samples for 1,000 victims from 300 sites would be gigabytes.
const MAX_REQUESTS_WITH_FULL_SAMPLES: usize = 8;
const BURST_SAMPLE_LENGTH: usize = 4;

/// Answers a proposal that `state` shows to be futile, or reduces it to what the log needs. Other
/// requests are left unchanged.
pub(super) fn reduce_proposal(
    state: &LogState,
    site: SiteId,
    pending_count: usize,
    request: &mut Request,
) -> Option<Reply> {
    let Operation::Propose(proposal) = &mut request.operation else {
        return None;
    };
    let level = state.feature_level();
    proposal.adapt_to_level(level);
    if level == FeatureLevel::V1 {
        request.reason = proposal.take_connection_as_reason();
        return request.operation.check_feature_level(level).err().map(Err);
    }
    if state
        .find_covering_rule(&proposal.matcher, proposal.action)
        .is_some()
    {
        // A renewal needs neither. If the rule has ended meanwhile, the log refuses the proposal.
        (proposal.evidence, proposal.sampled_headers) = Default::default();
        return None;
    }
    // Only the leader knows whether the log is full, and so needs a rule that merges others.
    if state
        .rules()
        .iter_covered(&proposal.matcher)
        .next()
        .is_none()
    {
        match state.compare_with_variants(proposal, site, &MatchIndex::default(), None) {
            Agreement::Distinct => {}
            Agreement::Renewal(renewal) => *proposal = *renewal,
            Agreement::Superseded => return Some(Ok(state.build_superseded_outcome())),
        }
    }
    let is_burst = pending_count > MAX_REQUESTS_WITH_FULL_SAMPLES;
    let sample_length = if is_burst {
        BURST_SAMPLE_LENGTH
    } else {
        Proposal::MAX_SAMPLED_HEADERS
    };
    proposal.sampled_headers = proposal
        .iter_flood_headers()
        .take(sample_length)
        .copied()
        .collect();
    proposal.evidence = proposal.build_stored_evidence(level);
    None
}
