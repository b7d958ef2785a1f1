//! The thresholds of the `mining` stage.

define_parameters! {
    /// See [`Parameters`](super::Parameters) for the units.
    MiningParameters {
        // Shapes.
        /// The headers with one combination of TCP flags that suffice to show its constants.
        min_flag_group_count: usize = 5,
        /// The share of one such group that a constant must cover.
        flag_group_percent: u64 = 85,
        /// The share of a flood that the list of such groups must cover. The rest may be a crowd's.
        flag_list_percent: u64 = 75,
        /// The part of a flood from which FINs or resets without a constant window are listed.
        closing_group_divisor: usize = 10,
        /// The most values of a field that get a rule each.
        max_listed_value_count: usize = 16,
        /// Lengths within this span are treated as a constant.
        narrow_length_span: u128 = 16,
        /// Payloads within this span are one message type.
        narrow_payload_span: u128 = 0xffff,
        /// The parts of a sample's width that a wide range includes, and in which baseline values are the flood's
        /// own.
        wide_margin_divisors: [u128; 2] = [8, 2],
        /// A tight range may add this part of the baseline samples inside it at each end.
        tight_allowance_divisor: usize = 4,
        /// A range of payloads ends halfway to the message type that is this far away.
        payload_margin: u128 = 4 << 24,
        /// A tight range must exclude more than this part of the matching baseline.
        tight_range_divisor: usize = 5,
        /// The same for a wide range.
        wide_range_divisor: usize = 2,
        /// Without a baseline, shorter packets than the flood's are excluded from this length on.
        min_length_bound: u128 = 128,
        /// A flood's range extends this many mean spacings beyond its sample.
        hull_spacing_count: u128 = 5,
        /// A value that repeats this often at an end of a sample is the true bound.
        bound_repeat_count: usize = 4,
        /// Otherwise the margin is at least the distance to the value of this rank.
        tail_rank: usize = 2,
        /// The share of a flood's headers that must have a field for it to get a range.
        hull_value_percent: usize = 90,
        /// A value gets a match of its own from this part of a flood.
        popular_value_divisor: usize = 8,
        /// The most TTLs that get a rule each.
        max_listed_ttl_count: usize = 3,
        /// A match keeps a value that this share of a flood has.
        signature_percent: u64 = 97,
        /// The headers at other ports that extend a list of windows to them.
        other_port_header_count: u64 = 4,

        // Traffic that is too rare to be sampled.
        /// A site's main service port has this many baseline samples.
        main_port_count: usize = 8,
        /// It also has this part of those at reserved ports.
        main_port_divisor: usize = 50,
        /// One of 256 equally likely values may pass, if that saves rules.
        max_value_share: f64 = 0.005,
        /// The first payload byte of a protocol with message types has at most this many values.
        max_message_type_count: usize = 32,
        /// Pings are shorter than this.
        min_large_icmp_length: u128 = 256,
        /// A flood over this many protocols has ICMP too.
        min_random_protocol_count: usize = 16,
        /// A flood copies a kind of legitimate packet if about this share of it is of that kind.
        min_copy_percent: u64 = 20,
        /// A flood consists of one kind of packet from this share.
        single_kind_percent: u64 = 90,
        /// Sparing common ports is costly if this share of a flood goes to reserved ones.
        costly_port_percent: u64 = 10,

        // Cuts around services.
        /// The baseline samples that a cut of sources must spare.
        min_source_cut_count: usize = 8,
        /// The part of the matching baseline that it must spare.
        source_cut_divisor: usize = 8,
        /// The log-likelihood ratio of a cut. Two samples with the same port reach it.
        min_cut_nats: f64 = 9.0,
        /// A gap of this many mean spacings between samples is as unlikely as `min_cut_nats`.
        max_gap_spacing_count: u128 = 9,
        /// Port ranges are excluded in blocks of this size where that costs little, so that all sites agree.
        port_grid: u128 = 256,
        /// No range counts as less likely than this, or two close samples would be significant.
        min_range_share: f64 = 1e-4,
        /// A smaller part of a flood gets no rule.
        negligible_share: f64 = 0.002,
        /// Cuts that cost up to this part of a flood are equally good.
        cheap_cut_share: f64 = 0.004,
        /// The headers that show a field's range.
        min_hull_count: usize = 4,
        /// The headers, beyond one standard deviation, by which a range may differ from a uniform flood's.
        uniform_tolerance_count: f64 = 3.0,
        /// The finest grid of a cut, as a part of its width.
        fine_grid_divisor: u128 = 8,
        /// The baseline samples that a cut must spare.
        min_cut_count: usize = 2,
        /// The standard deviations by which a flood's share in a cut may exceed that of its sample.
        cut_deviations: f64 = 2.0,
        /// The share of the baseline samples in a margin that a further cut must spare.
        margin_cut_percent: usize = 75,
        /// A cut holds this many times as large a share of the baseline as of the flood.
        cut_density_ratio: f64 = 2.0,
        /// A cut in a later field must be this many times as good.
        later_field_ratio: f64 = 1.2,
        /// The margin around a service is at least this part of its width.
        margin_divisor: u128 = 8,
        /// It is at least this many mean spacings of its samples.
        margin_spacing_count: u128 = 4,

        // Drafts and named sources.
        /// The target for the rules of one vector and destination prefix, unless they name sources.
        max_simple_rule_count: usize = 3,
        /// Up to this many rules are better than a list of sources that is still incomplete.
        max_cut_rule_count: usize = 8,
        /// Another rule is worthwhile if it spares more than this many legitimate samples.
        rule_cost_samples: u64 = 2,
        /// A busy client that is sampled twice by chance has less than this share of a flood's headers.
        max_client_percent: u64 = 5,
        /// A shape is ordinary if it matches more than this part of the baseline at other destinations.
        ordinary_shape_divisor: u64 = 200,
        /// The share of a flood that a separating draft covers.
        separating_percent: u64 = 96,
        /// The share that a complete list of values covers.
        complete_list_percent: u64 = 99,
        /// A list is better than cuts if it matches less than this part of their conflicts.
        list_collateral_divisor: u64 = 10,
        /// The share of a flood that a list must keep when its rare values are left to later rounds.
        shortened_list_percent: u64 = 80,
        /// The share of the matching clients that named networks must spare.
        spared_client_percent: usize = 70,
        /// The share of a flood that a list of values, or named networks, must cover.
        list_percent: u64 = 85,
        /// The headers from a network that is named.
        min_network_header_count: usize = 6,
        /// The share of a flood that its named sources must cover.
        named_source_percent: u64 = 80,
        /// Known clients are removed from named sources if this share of the sources remains.
        new_source_percent: usize = 75,
        /// A sample has missed no sender if each has this many headers.
        complete_source_count: usize = 4,

        // Other sites' suspects.
        /// From this many headers for each of a suspect's destinations, one with none has no flood here.
        conclusive_header_count: usize = 24,
        /// The weight of a suspect with more shapes than that.
        overfitted_percent: u64 = 95,

        // Actions.
        /// After this many refusals, a vector's match is no longer widened, and tolerates no collateral.
        max_lenient_attempt_count: u8 = 3,
        /// Without a baseline, a match keeps a value that this share of a vector has.
        start_up_signature_percent: u64 = 60,
        /// The clients' SYNs that a flood can be compared with.
        min_client_syn_count: usize = 24,
        /// Is added to their number, so that one matching sample is not the whole limit.
        unsampled_syn_count: u64 = 30,
        /// A SYN flood is only challenged if its match covers less of it.
        min_syn_coverage_percent: u64 = 80,

        // Floods that move.
        /// The distinct destinations that show a sweep.
        min_swept_address_count: usize = 4,
        /// The rule for a sweep has this many more address bits than the sweep had in the sample.
        sweep_margin_bits: u8 = 10,
        /// The same for the victims of a flood that hops.
        hop_margin_bits: u8 = 4,
        /// A constant that changes by no more than this is a counter, and not another protocol's value.
        max_step: u32 = 32,
    }
}
