//! The thresholds of the `vectors` stage.

define_parameters! {
    /// See [`Parameters`](super::Parameters) for the units.
    VectorsParameters {
        // Counters.
        /// The values of a counter leave their earlier range in half of the newest headers, and this many more.
        drift_tolerance_count: usize = 6,

        // New shapes.
        /// A part of a sample is not divided further at this multiple of `novelty_ratio`.
        pure_novelty_ratio: u64 = 8,
        /// An address with this many more SYNs than other TCP samples has not had them by chance.
        min_syn_surplus_count: i64 = 4,

        // Ranges of ports.
        /// A run has at least this many sampled ports.
        min_run_port_count: usize = 6,
        /// Each of them is at most this far from the next.
        max_port_gap: u128 = 4,
        /// A run is at most this wide.
        max_run_width: u128 = 128,
        /// A wider range has scattered ports.
        max_range_width: u128 = 20_000,
        /// The part of a vector's ports that is ignored at each end of their core.
        core_outlier_divisor: usize = 8,
    }
}
