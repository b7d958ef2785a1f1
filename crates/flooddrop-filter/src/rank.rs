//! The action and the precedence of a rule, as one number.

use flooddrop_core::{
    Action, Connection, ConnectionSet, Origin, PacketHeader, Rule, TcpFlagsMatch, tcp_flags,
};

/// Of the rules that match a packet, one with the lowest rank decides.
pub type Rank = u32;

/// An allowlist entry.
pub const ALLOW_RANK: Rank = 0;
/// A drop rule.
pub const DROP_RANK: Rank = 1;
/// An automatic drop rule for packets without a connection. A flow that has moved from another
/// server matches it too, so one ACK in [`ACK_PASS_INTERVAL`] passes, and the host resets that flow.
pub const PARTIAL_DROP_RANK: Rank = 2;
/// A limit of 0 packets per second for each source. The rank of any other limit is higher by its rate.
pub const SOURCE_LIMIT_RANK: Rank = 3;
/// The same for a limit on all matching packets together.
pub const RATE_LIMIT_RANK: Rank = SOURCE_LIMIT_RANK + MAX_SOURCE_LIMIT_PPS + 1;
/// A challenge. It ranks after the rate limits, which also apply to the packets that it passes.
pub const CHALLENGE_RANK: Rank = OBSERVED_RANK - 2;
/// An observed drop rule. The other observed actions follow, in the order of the enforced ones.
pub const OBSERVED_RANK: Rank = 1 << 31;
/// A slot with no rule, or a packet with no match.
pub const VACANT_RANK: Rank = Rank::MAX;

/// See [`PARTIAL_DROP_RANK`].
pub const ACK_PASS_INTERVAL: u32 = 256;
/// The segments that a host answers with a reset if they belong to no connection.
pub const RESETTABLE_ACK: TcpFlagsMatch = TcpFlagsMatch {
    value: tcp_flags::ACK,
    mask: tcp_flags::ACK | tcp_flags::SYN | tcp_flags::RST,
};

/// A higher rate limit is enforced as this one, which no server reaches.
const MAX_RATE_LIMIT_PPS: u32 = 2_000_000_000;
/// The same for one source.
const MAX_SOURCE_LIMIT_PPS: u32 = 100_000_000;
const _: () = assert!(RATE_LIMIT_RANK + MAX_RATE_LIMIT_PPS < CHALLENGE_RANK);
/// The rank of an observed rule exceeds that of the enforced one by this.
pub const OBSERVED_OFFSET: Rank = OBSERVED_RANK - DROP_RANK;

fn clamp_rate(pps: u64, max_pps: u32) -> u32 {
    u32::try_from(pps).unwrap_or(u32::MAX).min(max_pps)
}

pub(crate) fn encode_rank(rule: &Rule, observe: bool) -> Rank {
    let states = rule.matcher.get_connection_set();
    let is_partial = rule.origin == Origin::Automatic
        && states.contains(Connection::New)
        && ConnectionSet::UNCONNECTED.covers(states);
    let enforced_rank = match rule.action {
        Action::Allow => return ALLOW_RANK,
        Action::Drop if is_partial => PARTIAL_DROP_RANK,
        Action::Drop => DROP_RANK,
        Action::SourceRateLimit { pps } => {
            SOURCE_LIMIT_RANK + clamp_rate(pps, MAX_SOURCE_LIMIT_PPS)
        }
        Action::RateLimit { pps } => RATE_LIMIT_RANK + clamp_rate(pps, MAX_RATE_LIMIT_PPS),
        Action::Challenge => CHALLENGE_RANK,
    };
    enforced_rank + OBSERVED_OFFSET * u32::from(observe)
}

#[inline]
pub(crate) fn decode_action(rank: Rank) -> Action {
    match rank - OBSERVED_OFFSET * u32::from(rank >= OBSERVED_RANK) {
        ALLOW_RANK => Action::Allow,
        DROP_RANK | PARTIAL_DROP_RANK => Action::Drop,
        CHALLENGE_RANK => Action::Challenge,
        rank @ ..RATE_LIMIT_RANK => Action::SourceRateLimit {
            pps: (rank - SOURCE_LIMIT_RANK).into(),
        },
        rank => Action::RateLimit {
            pps: (rank - RATE_LIMIT_RANK).into(),
        },
    }
}

#[inline]
pub(crate) fn is_resettable_ack(header: &PacketHeader) -> bool {
    header
        .get_tcp_flags()
        .is_some_and(|flags| RESETTABLE_ACK.matches(flags))
}
