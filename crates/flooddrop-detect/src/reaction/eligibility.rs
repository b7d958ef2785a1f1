//! Which rules the reaction test may release.

use flooddrop_core::{Action, Evidence, Field, Origin, ReactionScope, Rule, ValueRange, protocol};

use crate::new_clients::refuses_new_clients;
use crate::protocols::has_flood_evidence;
use crate::saturation::SaturationCause;
use crate::score::Signal;

/// No working client causes these.
const DIRECT_SIGNALS: [Signal; 3] = [
    Signal::NoConnection,
    Signal::Malformed,
    Signal::OrphanFragments,
];

/// IPv4 in IP, IPv6 in IP, GRE and ESP.
const TUNNEL_PROTOCOLS: [u8; 4] = [4, 41, protocol::GRE, protocol::ESP];

fn has_signal(evidence: &Evidence, signal: Signal) -> bool {
    (evidence.factors.iter()).any(|factor| factor.name == signal.get_name())
}

/// Returns the one protocol of `rule`, if `scope` lets the site test that rule.
pub(super) fn find_tested_protocol(rule: &Rule, scope: ReactionScope) -> Option<u8> {
    let evidence = rule.evidence.as_deref()?;
    let protocols = rule.matcher.get_range(Field::Protocol)?;
    let number = evidence.example_headers.first()?.protocol;
    // A victim converses with a tunnel or a server only if it has chosen that peer, so a flood of
    // such packets gets no reply to wait for. It passes the test only if it watches the victim.
    let is_in_scope = match scope {
        ReactionScope::Off => false,
        ReactionScope::Peers => {
            TUNNEL_PROTOCOLS.contains(&number) || has_signal(evidence, Signal::Reflection)
        }
        ReactionScope::All => true,
    };
    // A rule without factors replaces others, whose evidence is unknown.
    (is_in_scope
        && (rule.origin, rule.action) == (Origin::Automatic, Action::Drop)
        && protocols == ValueRange::exact(number.into())
        && !evidence.factors.is_empty()
        && !DIRECT_SIGNALS.iter().any(|signal| has_signal(evidence, *signal))
        // That is the evidence against dnsperf, which waits for replies and so would pass the test.
        && (number != protocol::UDP || !has_signal(evidence, Signal::FlowChurn))
        && !evidence.example_headers.iter().any(has_flood_evidence)
        && !refuses_new_clients(evidence)
        && SaturationCause::from_rule(rule).is_none())
    .then_some(number)
}
