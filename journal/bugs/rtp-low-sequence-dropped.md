# Video with low sequence numbers was dropped

- **Found by** an independent test of the detector's new signals.
- **Symptom.** 5,000 RTP senders with sequence numbers under 4,096 got a rule.
- **Cause.** Clustered numbers cancelled `stream_data`, so one packet length gave `generated_fields`.
- **Fix.** Clustered numbers count only in packets that also list contributing sources.
- **Cost and limits.** None seen.
- **Tests.** `video_with_low_sequence_numbers_gets_no_rule`.
