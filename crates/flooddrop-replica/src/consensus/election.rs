//! Starts an election as soon as the leader's lease has ended.
//!
//! openraft waits for a random election timeout after the lease. That timer remains as the fallback.

use std::time::Duration;

use openraft::Instant;
use tokio::time::sleep;

use super::{HEARTBEAT_INTERVAL, LEADER_LEASE, Member, RaftMetrics};

/// Lets the other followers' leases end before the first pre-vote reaches them.
const FIRST_CAMPAIGN_DELAY: Duration = Duration::from_millis(20);
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(60);

impl Member {
    pub(super) async fn campaign_after_leases(&self) -> anyhow::Result<()> {
        let mut campaigned_contact = None;
        loop {
            let metrics = self.metrics();
            let contact = metrics.last_leader_contact;
            // An uncommitted vote means that an election is already in progress.
            let remaining = contact
                .filter(|_| {
                    contact != campaigned_contact
                        && metrics.vote.committed
                        && metrics.state.is_follower()
                })
                .map(|time| compute_campaign_delay(&metrics).saturating_sub(time.elapsed()));
            if remaining == Some(Duration::ZERO) {
                campaigned_contact = contact;
                self.raft.trigger().elect(true).await?;
            } else {
                sleep(remaining.unwrap_or(HEARTBEAT_INTERVAL)).await;
            }
        }
    }
}

/// Returns the time from the leader's last message to this node's campaign. The greatest node ID
/// goes first, because within a term openraft lets it displace every lesser candidate.
fn compute_campaign_delay(metrics: &RaftMetrics) -> Duration {
    let voters = metrics.membership_config.voter_ids();
    let earlier = voters.filter(|id| *id > metrics.id && Some(*id) != metrics.current_leader);
    LEADER_LEASE + FIRST_CAMPAIGN_DELAY + earlier.map(|_| CAMPAIGN_STAGGER).sum::<Duration>()
}
