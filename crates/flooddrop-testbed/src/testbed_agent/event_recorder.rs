//! Turns an agent's events into records.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use flooddrop_agent::EventSubscription;
use flooddrop_scenario::record::{AgentRecord, RecordWriter, convert_event};

pub(super) struct EventRecorder {
    pub(super) subscription: EventSubscription,
    pub(super) writer: RecordWriter<AgentRecord>,
    /// Receives each event in full, as a line of JSON.
    pub(super) json_file: Option<File>,
    /// The state of [`convert_event`].
    pub(super) clock_offset_ms: u64,
}

impl EventRecorder {
    /// Writes the pending events, after waiting up to `timeout` for the first.
    pub(super) fn record_events(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let events = self.subscription.receive(timeout)?;
        for event in &events {
            let record = AgentRecord::Event {
                revision: event.revision,
                change: convert_event(&event.kind, &mut self.clock_offset_ms),
            };
            self.writer
                .append_record(event.time_unix_ms as f64 / 1e3, &record)?;
        }
        if let Some(file) = &mut self.json_file {
            let mut lines = Vec::new();
            for event in &events {
                serde_json::to_writer(&mut lines, event)?;
                lines.push(b'\n');
            }
            file.write_all(&lines)?;
        }
        self.writer.flush_records()
    }
}
