//! This site's ongoing and recent attacks. `journal/attack-records.md` has the design.

mod backfill;
mod coordinator;
mod incident_sync;
mod lease;
mod recorder;
mod sync;
mod table;
mod tracker;
mod webhook;
mod webhook_client;

use flooddrop_node::AttackNotification;
use tokio::sync::mpsc;

pub(crate) use self::tracker::AttackTracker;

impl AttackTracker {
    /// Returns when the control thread has stopped.
    pub(crate) async fn run_tasks(&self, notifications: mpsc::Receiver<Box<AttackNotification>>) {
        self.load_table().await;
        tokio::select! {
                    () = self.receive_notifications(notifications) => {}
                    _stopped = recorder::AttackRecorder::record_attacks(self) => {}
                    _stopped = sync::SyncClient::new(self).run_loop() => {}
                    () = self.deliver_notifications() => {}
                    _never = async { tokio::join!(self.copy_peer_records(),
        self.copy_records_after_splits(), self.save_table_on_request()) } => {}
                }
    }
}
