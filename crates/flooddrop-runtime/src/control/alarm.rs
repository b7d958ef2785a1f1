//! Waits for the onset alarms of a data plane that runs outside this process.

use std::io;
use std::os::fd::OwnedFd;

use flooddrop_filter::DataPlane;
use tokio::io::unix::AsyncFd;

use super::socket::register_reader;

pub(super) struct KernelAlarm(Option<AsyncFd<OwnedFd>>);

impl KernelAlarm {
    pub(super) fn register(data_plane: &dyn DataPlane) -> io::Result<Self> {
        let monitor = data_plane.get_onset_monitor();
        let registration =
            monitor.map(|(_, descriptor)| register_reader(descriptor.try_clone_to_owned()?));
        registration.transpose().map(Self)
    }

    /// Cancel-safe. The registration is edge-triggered, so samples without an alarm wake nobody.
    pub(super) async fn wait_for_alarm(&self) {
        if let Some(registration) = &self.0
            && let Ok(mut readiness) = registration.readable().await
        {
            readiness.clear_ready();
        } else {
            std::future::pending::<()>().await;
        }
    }
}
