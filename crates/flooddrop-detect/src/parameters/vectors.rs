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

        // Destinations, senders and kinds.
        /// A destination with less than this part of the busiest one's headers is unrelated.
        destination_divisor: usize = 12,
        /// The most destination prefixes that may each get a vector.
        max_split_destination_count: usize = 8,
        /// The share of a vector from which a destination, or a kind of flood, is separated.
        min_part_percent: usize = 20,
        /// The share from which defective packets are separated from SYNs that may be the clients'.
        defect_split_percent: usize = 70,
        /// Sources with this many headers each are separated if together they have this share.
        heavy_source_splits: [(usize, usize); 3] = [(2, 90), (3, 60), (12, 25)],
        /// Without a baseline, a resolver with less than this part of the median source's headers is separated.
        steady_source_divisor: usize = 2,
        /// The share from which a new payload is separated from the known ones.
        new_payload_percent: usize = 75,
        /// The share from which replies of discovery protocols are separated.
        discovery_split_percent: usize = 50,
        /// The share from which a kind of TCP control packet is more frequent than in a conversation.
        control_split_percent: usize = 25,
        /// A port with more samples than this is a service's.
        max_rare_port_count: usize = 2,
        /// A port or type is popular from this part of the headers.
        popular_port_divisor: usize = 8,
        /// A value of several hosts is popular at this multiple of the median value's headers.
        popular_ratio: usize = 4,
        /// It needs this many headers more.
        popular_tolerance_count: usize = 2,
        /// Values that are closer than this may belong to one sweep.
        sweep_distance: u32 = 16,
        /// The headers that a popular value needs.
        min_popular_count: usize = 4,
        /// Two ports at most this far apart may be one service's. Random ports are so close once in 1,000 pairs.
        max_service_port_distance: u16 = 32,
        /// A header is compared with this many headers of the next destinations, since a service may have several
        /// ports.
        neighbor_count: usize = 3,
    }
}
