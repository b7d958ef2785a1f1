//! Keeps the IPFIX exporters' templates across restarts of the agent.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flooddrop_config::write_file_atomically;
use flooddrop_ingest::ipfix::IpfixDecoder;
use tokio::task::JoinHandle;

const FILE_NAME: &str = "ipfix-templates";
const FILE_MODE: u32 = 0o600;
/// Bounds the work that an exporter can cause by changing its templates.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct TemplateFile {
    path: Arc<Path>,
    /// The latest write, and when it started.
    write: Option<(JoinHandle<()>, Instant)>,
}

impl TemplateFile {
    /// Gives `decoder` the stored templates. Without them, it waits for the exporters' next ones.
    pub(super) fn open(data_directory: &Path, decoder: &mut IpfixDecoder) -> Self {
        let path = data_directory.join(FILE_NAME);
        let result = std::fs::read(&path)
            .and_then(|bytes| decoder.restore_templates(&bytes).map_err(io::Error::other));
        if let Err(error) = result
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot restore the IPFIX templates");
        }
        Self {
            path: path.into(),
            write: None,
        }
    }

    /// Starts to write the templates of `decoder` on another thread, if they have changed.
    pub(super) fn store_new_templates(&mut self, decoder: &mut IpfixDecoder) {
        let is_due = (self.write.as_ref()).is_none_or(|(task, start_time)| {
            task.is_finished() && start_time.elapsed() >= MIN_WRITE_INTERVAL
        });
        if is_due && let Some(bytes) = decoder.encode_new_templates() {
            let path = Arc::clone(&self.path);
            let task = tokio::task::spawn_blocking(move || {
                if let Err(error) = write_file_atomically(&path, &bytes, FILE_MODE) {
                    tracing::warn!(%error, "cannot store the IPFIX templates");
                }
            });
            self.write = Some((task, Instant::now()));
        }
    }
}
