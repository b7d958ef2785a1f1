//! `watch`: follows a server's events.

use anyhow::{Result, ensure};

use super::Session;
use super::history::EntryFormatter;
use super::site_names::SiteNames;
use crate::format::get_items;
use crate::query::QueryParameters;

const POLL_WAIT_MS: u32 = 10_000;

/// Prints events until interrupted. Fails, rather than skip events, if the agent restarts.
pub(super) fn watch_events(session: &Session) -> Result<()> {
    let mut sequence = session.client.get_json("/v1/status")?["last_event_sequence"].take();
    let mut start_time = None;
    let mut formatter = EntryFormatter::default();
    let mut site_names = SiteNames::new(session);
    if !session.output.json {
        eprintln!("Waiting for changes. Press Ctrl-C to stop.");
    }
    loop {
        let page = session.client.query_json(
            "/v1/events",
            &QueryParameters::default()
                .with("after", &sequence)
                .with("wait_ms", POLL_WAIT_MS),
        )?;
        let expected = start_time.get_or_insert_with(|| page["started_at_unix_ms"].clone());
        ensure!(
            page["started_at_unix_ms"] == *expected,
            "the agent restarted, so events may be missing"
        );
        for event in get_items(&page["events"]) {
            sequence = event["sequence"].clone();
            session.output.print_result(event, |event| {
                let [time, kind, details] =
                    formatter.build_row(site_names.name_overridden_sites(event.clone()));
                format!("{time}  {kind:<8}  {details}")
            })?;
        }
        sequence = page.get("next_after").cloned().unwrap_or(sequence);
    }
}
