//! Converts IPFIX sequence numbers, which count records, to ones that count datagrams.

/// The weight of the newest message in the mean number of records.
const SMOOTHING_FACTOR: f64 = 1.0 / 16.0;
/// A larger step in either direction is a restart or an outage, and no sign of steady loss.
const MAX_GAP_MESSAGES: f64 = 64.0;

#[derive(Default)]
pub(super) struct SequenceTracker {
    /// The sequence number that follows the latest message, if its records could be counted.
    expected_number: Option<u32>,
    mean_record_count: Option<f64>,
    /// The records that are missing, and not yet counted as lost datagrams. It is negative after
    /// reordering, and for an exporter whose number includes its own message's records.
    missing_record_count: f64,
    datagram_number: u32,
}

impl SequenceTracker {
    /// Returns the message's number in a sequence of datagrams that skips the lost ones.
    pub(super) fn add_message(&mut self, sequence_number: u32, record_count: Option<usize>) -> u32 {
        self.datagram_number = self.datagram_number.wrapping_add(1);
        // Exporters disagree on the sequence number of a message that has only templates.
        if record_count == Some(0) {
            return self.datagram_number;
        }
        let record_count = record_count.and_then(|count| u32::try_from(count).ok());
        let next_number = record_count.map(|count| sequence_number.wrapping_add(count));
        let expected_number = std::mem::replace(&mut self.expected_number, next_number);
        let Some((expected_number, record_count)) =
            expected_number.zip(record_count.map(f64::from))
        else {
            return self.datagram_number;
        };
        let mean_count = self.mean_record_count.get_or_insert(record_count);
        *mean_count += SMOOTHING_FACTOR * (record_count - *mean_count);
        self.missing_record_count +=
            f64::from(sequence_number.wrapping_sub(expected_number).cast_signed());
        if self.missing_record_count.abs() > MAX_GAP_MESSAGES * *mean_count {
            self.missing_record_count = 0.0;
        }
        while self.missing_record_count >= *mean_count {
            self.missing_record_count -= *mean_count;
            self.datagram_number = self.datagram_number.wrapping_add(1);
        }
        self.datagram_number
    }
}
