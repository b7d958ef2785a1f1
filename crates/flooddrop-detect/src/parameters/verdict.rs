//! The thresholds of the `verdict` stage.

use super::Ramp;

define_parameters! {
    /// See [`Parameters`](super::Parameters) for the units.
    VerdictParameters {
        // Signals that the counts complete.
        /// The strength of `small_sample` that cancels the evidence against replies of a known service.
        small_reply_sample: Ramp = Ramp(50, 100),
        /// A vector with few samples waits at most this long for more.
        max_counting_delay_ms: u64 = 200,
        /// A change in handshakes is measurable if their normal rate is less than this part of the excess.
        measurable_handshake_divisor: u64 = 200,
        /// A crowd sends at most this many closing segments without a connection for each SYN.
        closings_per_handshake: u64 = 4,
        /// Without a baseline, a vector has an onset if it is younger than this share of the site's samples.
        onset_age_permille: u64 = 875,
        /// ICMP messages are usual if the baseline has this many more of them than of others of their type.
        usual_icmp_surplus_count: u64 = 2,
        /// The part of `portless` that they then lose.
        usual_icmp_portless_percent: u64 = 45,
        /// The part of `reflection` that they then lose.
        usual_icmp_reflection_percent: u64 = 55,
        /// The part of `new_shape` that is lost if only other addresses have the service.
        foreign_shape_percent: u64 = 50,

        // Onset and excess.
        /// Traffic of this age is no longer sudden.
        min_plateau_ms: u64 = 3000,
        /// A share or rate has risen at this multiple of its earlier value.
        rise_ratio: u64 = 2,
        /// The samples that one segment may have beyond that by chance.
        segment_tolerance_count: u64 = 2,
        /// The same for all later segments together.
        history_tolerance_count: u64 = 3,
        /// A rate has jumped at this multiple of its earlier value.
        jump_ratio: u64 = 4,
        /// The oldest segments that stay in the baseline when a ramp's beginning is removed.
        min_baseline_segment_count: usize = 2,
        /// The same for a vector that was often refused.
        refused_baseline_segment_count: usize = 4,
        /// Without a baseline, amplified replies leave the history from this percentage of the threshold.
        forget_amplified_percent: u64 = 5,
        /// The same for invalid packets.
        forget_invalid_percent: u64 = 25,
        /// A match has grown at this multiple of its normal rate.
        growth_ratio: u64 = 3,
        /// A limit on new flows passes this multiple of their normal rate.
        limit_headroom_ratio: u64 = 2,
        /// It passes at least this part of the threshold.
        limit_threshold_divisor: u64 = 256,
        /// It passes at least this part of the excess.
        limit_excess_divisor: u64 = 512,
        /// After this many refusals, no field excludes the baseline samples that still match.
        inseparable_attempt_count: u8 = 2,
        /// The segments that give a vector's latest steady rate.
        latest_segment_count: usize = 2,
        /// A vector is small beside an attack up to this part of it.
        small_vector_divisor: u64 = 4,

        // The sum of an attack.
        /// A vector needs this many samples of its own, however large the rest of its attack is.
        min_own_sample_count: u64 = 8,
        /// Traffic has ended if a window that should have this many samples has none.
        ended_sample_count: u64 = 6,
        /// Nested prefixes are one victim if their lengths differ by at most this.
        max_victim_length_difference: u8 = 2,
        /// A remainder needs this multiple of `min_remainder_ppm` if a service is inside the margin.
        service_remainder_ratio: u64 = 3,

        // Collateral.
        /// A flood's own packets from before it began may have this rate. Sampling cannot protect a slower flow in
        /// any case.
        max_precursor_pps: u64 = 2000,
        /// A steady flow has this many samples in two adjacent segments, and none in the others, about once in
        /// 1,000 times.
        min_burst_sample_count: u64 = 6,
        /// After this many refusals, a sample that passes may do so by chance.
        often_refused_count: u8 = 8,
        /// Those earlier packets are at most this part of the flood's rate.
        precursor_divisor: u64 = 100,
    }
}
