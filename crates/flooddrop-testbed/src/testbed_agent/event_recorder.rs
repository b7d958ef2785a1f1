//! Turns an agent's events into records.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use flooddrop_agent::EventSubscription;
use flooddrop_scenario::PacketSource;
use flooddrop_scenario::record::{AgentRecord, RecordReducer, RecordWriter, convert_event};
use flooddrop_scenario::topology::Topology;

/// The agents that record every revision in full. One of them must apply it outside a snapshot.
const MAX_WITNESSES: usize = 12;

/// Returns whether the agent `node` is a witness. They are spread evenly, and the first agent is one,
/// because only it sees the preloaded rules as events.
pub(super) fn is_witness(topology: Topology, node: usize) -> bool {
    node.is_multiple_of(topology.agents().len().div_ceil(MAX_WITNESSES))
}

pub(super) struct EventRecorder {
    pub(super) subscription: EventSubscription,
    pub(super) writer: RecordWriter<AgentRecord>,
    /// `None` on a witness.
    pub(super) reducer: Option<RecordReducer>,
    /// Receives each event in full, as a line of JSON.
    pub(super) json_file: Option<File>,
    /// The state of [`convert_event`].
    pub(super) clock_offset_ms: u64,
}

impl EventRecorder {
    /// Writes the pending events, after waiting up to `timeout` for the first. The senders of `source`
    /// react to them.
    pub(super) fn record_events(
        &mut self,
        timeout: Duration,
        source: &mut PacketSource,
    ) -> anyhow::Result<()> {
        let events = self.subscription.receive(timeout)?;
        for event in &events {
            let record = AgentRecord::Event {
                revision: event.revision,
                change: convert_event(&event.kind, &mut self.clock_offset_ms),
            };
            source.apply_record(&record);
            let unix_s = event.time_unix_ms as f64 / 1e3;
            match &mut self.reducer {
                Some(reducer) => reducer.add_record(unix_s, record),
                None => self.writer.append_record(unix_s, &record)?,
            }
        }
        for (unix_s, record) in self
            .reducer
            .iter_mut()
            .flat_map(RecordReducer::take_records)
        {
            self.writer.append_record(unix_s, &record)?;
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
