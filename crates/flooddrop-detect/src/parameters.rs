//! The numbers that decide what is a flood, and how much legitimate traffic a rule may match.
//!
//! The weights of the score are in `score/mod.rs`, and protocol facts are in
//! `protocols.rs`. Capacities and timers, which change no verdict, are beside the code that uses them.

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

/// See [`PARAMETERS`] for the values. A [`Ramp`] is in percent unless its field says otherwise.
#[derive(Debug)]
pub(crate) struct Parameters {
    // Excess.
    /// A rule needs this percentage of the threshold. It is below 100 because the rate is an estimate.
    pub(crate) rule_load_percent: u64,
    /// Excess at this percentage of the threshold gets no rule, and renews none.
    pub(crate) no_rule_load_percent: u64,
    /// A rule needs a rate this many standard deviations above `no_rule_load_percent`.
    pub(crate) rule_load_deviations: u64,
    /// Passing excess raises an alert from this percentage of the threshold.
    pub(crate) alert_load_percent: u64,
    /// No vector, rule or alert rests on fewer samples.
    pub(crate) min_sample_count: usize,
    /// Legitimate traffic varies by this percentage from one second to the next.
    pub(crate) jitter_percent: u64,

    // History.
    /// A shorter history cannot show what is new.
    pub(crate) start_up_ms: u64,
    /// Younger samples are no part of the baseline.
    pub(crate) min_baseline_age_ms: u64,
    /// Shapes are compared with the oldest third of the history, and at least this much of it.
    pub(crate) min_reference_ms: u64,
    /// Traffic that has passed for this long without evidence against it is normal.
    pub(crate) max_ramp_ms: u64,
    /// Headers are new if their share of the excess is this many times their share of the baseline.
    pub(crate) novelty_ratio: u64,
    /// The log-likelihood ratio at which two samples differ in a range of one field.
    pub(crate) min_contrast_nats: f64,
    /// A comparison with the baseline needs this many of its samples.
    pub(crate) min_reference_count: usize,
    /// Headers belong to several services if those of adjacent destinations have this rank
    /// correlation in a field, and it is this many standard deviations above 0.
    pub(crate) min_service_correlation: f64,
    pub(crate) service_correlation_deviations: f64,

    // Score.
    /// A vector with this many points is a flood.
    pub(crate) flood_points: i32,
    /// The number of headers at which a sample counts in full. A smaller one loses points.
    pub(crate) header_count: Ramp,
    /// The estimated number of senders from which a shape that they share is no accident.
    pub(crate) crowd_source_count: Ramp,
    /// The estimated number of senders from which they are not the endpoints of one tunnel or backup service.
    pub(crate) deployment_population: Ramp,
    /// The estimated number of senders from which they are probably spoofed.
    pub(crate) spoofed_population: Ramp,
    /// The estimated number of blocks of 65,536 destinations from which most of them are unused.
    pub(crate) unused_population: Ramp,
    /// The growth in handshakes that makes TCP segments part of connections, in hundredths of a percent of their excess.
    pub(crate) handshake_share: Ramp,
    /// The share of handshakes within a vector that makes it a conversation, in tenths of a percent.
    pub(crate) sampled_handshake_share: Ramp,
    /// The share of segments that a TCP conversation has besides them.
    pub(crate) segment_share: Ramp,
    /// The number of counted samples from which they show that the rest of a service has not changed.
    pub(crate) counted_sample_count: Ramp,
    /// The pairs of headers in one flow, in percent of those that random ports would give.
    pub(crate) flow_repetition_share: Ramp,
    /// The headers from a service's known clients, in percent of those that its own traffic has.
    pub(crate) known_client_share: Ramp,
    /// The expected number of headers from which their absence is no accident.
    pub(crate) missing_header_count: Ramp,
    /// The share of the repeated sources that repeat a flow.
    pub(crate) persistent_source_share: Ramp,
    /// The estimated number of senders from which replies are not those of one upstream server.
    pub(crate) reflector_population: Ramp,
    /// Sources in this many /8 networks, or /20 in IPv6, belong to no single operator.
    pub(crate) scattered_network_count: usize,
    /// The share of a vector with a property of single packets, such as a closed port.
    pub(crate) packet_share: Ramp,
    /// The share of a vector that makes a field constant, or a packet kind its only one.
    pub(crate) dominant_share: Ramp,
    /// The number of sources from which they are expected to differ from each other.
    pub(crate) diverse_source_count: Ramp,
    /// The estimated number of senders from which they are no longer a few.
    pub(crate) large_population: Ramp,
    /// The share of sources with an impossible TTL, above twice the baseline's.
    pub(crate) impossible_ttl_share: Ramp,
    /// The share of unroutable sources, above twice the baseline's.
    pub(crate) unroutable_share: Ramp,
    /// The share of source ports below the ephemeral range, above twice the baseline's.
    pub(crate) low_port_share: Ramp,
    /// The share of headers from repeated or known sources, which shows that they are not spoofed.
    pub(crate) repeated_source_share: Ramp,
    /// The part of the port space that the middle 80% of the destination ports span.
    pub(crate) port_span_share: Ramp,
    /// The share of SYNs, resets and FINs in a service's new packets, above twice the clients' share.
    pub(crate) control_surplus_share: Ramp,
    /// The clients' share of those is taken to be at least this.
    pub(crate) min_usual_control_percent: u64,
    /// The pairs of headers with one source from which no repeated flow shows that there is no connection pool.
    pub(crate) source_pair_count: Ramp,
    /// The change in the rest of a service, relative to a vector's excess, that makes the vector
    /// part of a conversation: for full-size TCP segments and fragments, for TCP control packets,
    /// and for all other packets.
    pub(crate) mix_change_shares: [Ramp; 3],

    // Match.
    /// The share of a victim's baseline that its rules may match together, in parts per million.
    pub(crate) victim_collateral_ppm: u64,
    /// The same for the site's baseline.
    pub(crate) site_collateral_ppm: u64,
    /// The share of one service's packets of one kind that a rule may match.
    pub(crate) flow_collateral_ppm: u64,
    /// The share of a flood that may pass in the margins around legitimate traffic.
    pub(crate) margin_leak_ppm: u64,
    /// A smaller remainder of a dropped flood gets no rule, unless it is near the threshold itself.
    pub(crate) min_remainder_ppm: u64,
    /// The headers with one combination of TCP flags that show its constants, and the share that has them.
    pub(crate) min_flag_group_count: usize,
    /// The share of a flood, or of one such group, that a list or a constant must cover.
    pub(crate) flag_group_percent: u64,
}

pub(crate) const PARAMETERS: Parameters = Parameters {
    rule_load_percent: 68,
    no_rule_load_percent: 50,
    rule_load_deviations: 5,
    alert_load_percent: 85,
    min_sample_count: 24,
    jitter_percent: 25,

    start_up_ms: 3500,
    min_baseline_age_ms: 1000,
    min_reference_ms: 5000,
    max_ramp_ms: 600_000,
    novelty_ratio: 16,
    min_contrast_nats: 12.0,
    min_reference_count: 12,
    min_service_correlation: 0.15,
    service_correlation_deviations: 3.0,

    flood_points: 12,
    header_count: Ramp(0, 200),
    crowd_source_count: Ramp(12, 48),
    deployment_population: Ramp(64, 250),
    spoofed_population: Ramp(20_000, 300_000),
    unused_population: Ramp(500, 5000),
    known_client_share: Ramp(15, 50),
    handshake_share: Ramp(5, 30),
    sampled_handshake_share: Ramp(0, 4),
    segment_share: Ramp(20, 40),
    counted_sample_count: Ramp(40, 160),
    flow_repetition_share: Ramp(100, 300),
    missing_header_count: Ramp(8, 20),
    persistent_source_share: Ramp(10, 40),
    reflector_population: Ramp(1, 4),
    scattered_network_count: 16,
    packet_share: Ramp(25, 75),
    dominant_share: Ramp(60, 90),
    diverse_source_count: Ramp(3, 9),
    large_population: Ramp(200, 800),
    impossible_ttl_share: Ramp(10, 35),
    unroutable_share: Ramp(3, 9),
    low_port_share: Ramp(15, 35),
    repeated_source_share: Ramp(1, 4),
    port_span_share: Ramp(42, 62),
    control_surplus_share: Ramp(4, 12),
    min_usual_control_percent: 8,
    source_pair_count: Ramp(1000, 3000),
    mix_change_shares: [Ramp(2, 5), Ramp(50, 200), Ramp(8, 40)],

    victim_collateral_ppm: 8000,
    site_collateral_ppm: 800,
    flow_collateral_ppm: 30_000,
    margin_leak_ppm: 7000,
    min_remainder_ppm: 8000,
    min_flag_group_count: 5,
    flag_group_percent: 85,
};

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
