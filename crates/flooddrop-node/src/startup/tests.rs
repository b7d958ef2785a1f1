//! What the peers' reports permit, besides the rule that the model checks.

use flooddrop_core::Revision;

use super::*;

const START: MonotonicTime = MonotonicTime::ZERO;

fn build_cursor(epoch: u64) -> Cursor {
    Cursor {
        log_id: 1,
        epoch,
        revision: Revision(5),
        hash: epoch,
    }
}

/// A rebooted server in epoch 1, with the reports of marked peers in `peer_epochs`.
fn decide_with_peers(
    now: MonotonicTime,
    peer_epochs: &[u64],
    log_epoch: Option<u64>,
) -> EnforcementLevel {
    let mut startup = Startup::new(START, build_cursor(1), None);
    for (server, epoch) in (1..).map(ServerId).zip(peer_epochs) {
        startup.peers.insert(server, Peer::default());
        let report = StateReport {
            cursor: build_cursor(*epoch),
            has_mark: true,
        };
        startup.record_report(START, server, Some(report));
    }
    let site_size = SiteSize::Committed(peer_epochs.len() + 1);
    startup.decide_level(
        now,
        build_cursor(1),
        log_epoch.map(build_cursor),
        site_size,
        |_| true,
    )
}

#[test]
fn diverged_server_ignores_only_the_peers_that_follow_the_restored_log() {
    for (peer_epochs, log_epoch, expected) in [
        ([1, 1, 1, 3], Some(3), EnforcementLevel::Full),
        ([1, 1, 1, 3], None, EnforcementLevel::None),
        ([1, 1, 1, 2], Some(3), EnforcementLevel::None),
        ([1, 1, 3, 3], Some(3), EnforcementLevel::None),
    ] {
        let level = decide_with_peers(START + BARRIER_TIMEOUT, &peer_epochs, log_epoch);
        assert_eq!(level, expected, "{peer_epochs:?} {log_epoch:?}");
    }
}

/// The server applied a withdrawal at revision 6, and then lost it with its disk. Its peers never had it.
#[test]
#[should_panic(expected = "the withdrawn rule is enforced again")]
fn known_bug_quorum_that_lacks_a_withdrawal_restores_the_rule() {
    let level = decide_with_peers(START, &[1, 1], None);
    assert!(
        level < EnforcementLevel::Full,
        "the withdrawn rule is enforced again"
    );
}
