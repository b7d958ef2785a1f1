//! The numbers that decide what is a flood, and which rule it gets.
//!
//! The weights of the score are in `score/signal.rs`, and protocol facts are in `protocols.rs`.
//! Capacities and timers, which change no verdict, are beside the code that uses them.

/// Defines a struct, and its constant `VALUES`, so that each value stands beside its description.
macro_rules! define_parameters {
    ($(#[$struct_doc:meta])* $name:ident { $($(#[$doc:meta])+ $field:ident: $type:ty = $value:expr,)* }) => {
        $(#[$struct_doc])*
        pub(crate) struct $name {
            $($(#[$doc])+ pub(crate) $field: $type,)*
        }

        impl $name {
            pub(super) const VALUES: Self = Self { $($field: $value,)* };
        }
    };
}

mod mining;
mod reaction;
mod score;
mod vectors;
mod verdict;

pub(crate) const PARAMETERS: Parameters = Parameters::VALUES;

/// Maps a measurement to a strength in percent: 0 up to the first value, 100 from the second, and
/// linear between them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ramp(pub(crate) u64, pub(crate) u64);

impl Ramp {
    pub(crate) fn scale_value(self, value: u64) -> u64 {
        self.scale_share(value, 100)
    }

    /// Scales `count` as a percentage of `total`. The result is 0 for a `total` of 0.
    pub(crate) fn scale_share(self, count: u64, total: u64) -> u64 {
        let basis_points = crate::volume::scale_count(count, 10_000, total);
        (basis_points.saturating_sub(100 * self.0) / (self.1 - self.0)).min(100)
    }
}

define_parameters! {
    /// A `ratio` is a factor, a `divisor` of n stands for one part in n, and a `strength` is a
    /// signal's, in percent. A [`Ramp`] is in percent unless its field says otherwise.
    Parameters {
        // Excess.
        /// A rule needs this percentage of the threshold. It is below 100 because the rate is an estimate.
        rule_load_percent: u64 = 68,
        /// Excess at this percentage of the threshold gets no rule, and renews none.
        no_rule_load_percent: u64 = 50,
        /// A rule needs a rate this many standard deviations above `no_rule_load_percent`.
        rule_load_deviations: u64 = 5,
        /// Passing excess raises an alert from this percentage of the threshold.
        alert_load_percent: u64 = 85,
        /// No vector, rule or alert rests on fewer samples.
        min_sample_count: usize = 24,
        /// Legitimate traffic varies by this percentage from one second to the next.
        jitter_percent: u64 = 25,

        // History.
        /// A shorter history cannot show what is new.
        start_up_ms: u64 = 3500,
        /// Younger samples are no part of the baseline.
        min_baseline_age_ms: u64 = 1000,
        /// Shapes are compared with the oldest third of the history, and at least this much of it.
        min_reference_ms: u64 = 5000,
        /// Traffic that has passed for this long without evidence against it is normal.
        max_ramp_ms: u64 = 600_000,
        /// Headers are new if their share of the excess is this many times their share of the baseline.
        novelty_ratio: u64 = 16,
        /// The log-likelihood ratio at which two samples differ in a range of one field.
        min_contrast_nats: f64 = 12.0,
        /// A comparison with the baseline needs this many of its samples.
        min_reference_count: usize = 12,
        /// Headers belong to several services if those of adjacent destinations have this rank correlation in a
        /// field.
        min_service_correlation: f64 = 0.15,
        /// The standard deviations above 0 that this correlation needs.
        service_correlation_deviations: f64 = 3.0,

        // Score.
        /// A vector with this many points is a flood.
        flood_points: i32 = 12,

        // Match.
        /// The share of a victim's baseline that its rules may match together, in parts per million.
        victim_collateral_ppm: u64 = 8000,
        /// The same for the site's baseline.
        site_collateral_ppm: u64 = 800,
        /// The share of one service's packets of one kind that a rule may match.
        flow_collateral_ppm: u64 = 30_000,
        /// The share of a flood that may pass in the margins around legitimate traffic.
        margin_leak_ppm: u64 = 7000,
        /// A smaller remainder of a dropped flood gets no rule, unless it is near the threshold itself.
        min_remainder_ppm: u64 = 8000,

        // Stages.
        /// Those that only the `vectors` stage uses.
        vectors: vectors::VectorsParameters = vectors::VectorsParameters::VALUES,
        /// Those that only the `score` stage uses.
        score: score::ScoreParameters = score::ScoreParameters::VALUES,
        /// Those that only the `mining` stage uses.
        mining: mining::MiningParameters = mining::MiningParameters::VALUES,
        /// Those that only the `verdict` stage uses.
        verdict: verdict::VerdictParameters = verdict::VerdictParameters::VALUES,
        /// Those of the reaction test.
        reaction: reaction::ReactionParameters = reaction::ReactionParameters::VALUES,

        // Shares and margins that all stages use.
        /// A property holds for a sample, and a signal is present, above this share or strength.
        majority_percent: u64 = 50,
        /// A property holds for nearly all of a sample from this share.
        nearly_all_percent: u64 = 95,
        /// The part of a sample's ports that is ignored at each end of a range.
        port_outlier_divisor: usize = 50,
        /// The part of a sample that is ignored at each end of a field's range.
        outlier_divisor: usize = 16,
        /// The least number of sources that are several hosts, so that what they share is no accident.
        min_host_count: usize = 4,
        /// This many baseline samples show a service's whole range of clients.
        large_reference_count: usize = 48,
        /// The share of a sample that leaves room only for unrelated headers.
        constant_percent: usize = 98,
        /// The distinct ports that show a sweep.
        min_swept_port_count: usize = 3,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ramp_is_linear_between_its_bounds() {
        let strengths = [0, 20, 30, 60, 99].map(|value| Ramp(20, 60).scale_value(value));
        assert_eq!(strengths, [0, 0, 25, 100, 100]);
        assert_eq!(Ramp(20, 60).scale_share(1, 0), 0);
    }
}
