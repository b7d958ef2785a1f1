//! Puts the fast path in the states that a flood would, without waiting for one.

use std::sync::atomic::Ordering::Relaxed;

use flooddrop_core::RuleId;

use crate::XdpDataPlane;
use crate::fast_path::repeats::LOG_BYTES;
use crate::sample_ring::RingReader;

/// Makes `ids` the hot rules, until the samples select others.
pub fn set_hot_rules(data_plane: &XdpDataPlane, ids: &[RuleId]) {
    let (mut loaded, view) = (data_plane.loaded.lock(), data_plane.view.read());
    let rows = view.iter_rows().filter(|row| ids.contains(&row.id));
    let keys: Vec<_> = rows.map(|row| (row.slot, row.generation)).collect();
    if let Some(loaded) = &mut *loaded {
        loaded.index.set_hot_rules(&keys);
    }
}

/// Returns the side of the flow summary that the filter reads, if any.
pub fn get_summary_side(data_plane: &XdpDataPlane) -> Option<usize> {
    data_plane.objects.summary.get_complete_side()
}

/// Returns whether the flow summary replaces the filter's socket lookups.
pub fn has_socket_summary(data_plane: &XdpDataPlane) -> bool {
    data_plane.objects.summary.get_socket_offset().load(Relaxed) != 0
}

/// Makes the filter look sockets up until the next rotation, as where a handshake can bypass the programs.
pub fn disable_socket_summary(data_plane: &XdpDataPlane) {
    data_plane.objects.summary.invalidate_sockets();
}

/// Makes both sides of the flow summary old enough for a rotation.
pub fn age_summary(data_plane: &XdpDataPlane) {
    data_plane.objects.summary.set_cleared_at_ns(0);
}

/// Sets every bit of the flow summary, as millions of flows would.
pub fn fill_summary(data_plane: &XdpDataPlane) {
    let words = (0..2).flat_map(|side| data_plane.objects.summary.get_words(side));
    words.for_each(|word| word.store(u32::MAX, Relaxed));
}

/// Makes the filter log its refused packets from now on, as in a flood of `pps`.
pub fn start_refusal_log(data_plane: &XdpDataPlane, pps: u64) {
    data_plane
        .tuner
        .lock()
        .start_log(&data_plane.objects, pps, u64::MAX);
}

/// Returns whether the log's thread has read all that the filter has submitted.
pub fn is_refusal_log_read(data_plane: &XdpDataPlane) -> bool {
    RingReader::from_map(&data_plane.objects.repeats.ring, LOG_BYTES)
        .is_ok_and(|reader| reader.is_empty())
}
