//! The thresholds of the `score` stage.

use super::Ramp;

define_parameters! {
    /// See [`Parameters`](super::Parameters) for the units.
    ScoreParameters {
        // Ramps that several signals share.
        /// The number of headers at which a sample counts in full. A smaller one loses points.
        header_count: Ramp = Ramp(0, 200),
        /// The estimated number of senders from which a shape that they share is no accident.
        crowd_source_count: Ramp = Ramp(12, 48),
        /// The estimated number of senders from which they are not the endpoints of one tunnel or backup service.
        deployment_population: Ramp = Ramp(64, 250),
        /// The estimated number of senders from which they are probably spoofed.
        spoofed_population: Ramp = Ramp(20_000, 300_000),
        /// The estimated number of blocks of 65,536 destinations from which most of them are unused.
        unused_population: Ramp = Ramp(500, 5000),
        /// The growth in handshakes that makes TCP segments part of connections, in hundredths of a percent of
        /// their excess.
        handshake_share: Ramp = Ramp(5, 30),
        /// The share of handshakes within a vector that makes it a conversation, in tenths of a percent.
        sampled_handshake_share: Ramp = Ramp(0, 4),
        /// The share of segments that a TCP conversation has besides them.
        segment_share: Ramp = Ramp(20, 40),
        /// The number of counted samples from which they show that the rest of a service has not changed.
        counted_sample_count: Ramp = Ramp(40, 160),
        /// The pairs of headers in one flow, in percent of those that random ports would give.
        flow_repetition_share: Ramp = Ramp(100, 300),
        /// The headers from a service's known clients, in percent of those that its own traffic has.
        known_client_share: Ramp = Ramp(15, 50),
        /// The expected number of headers from which their absence is no accident.
        missing_header_count: Ramp = Ramp(8, 20),
        /// The share of the repeated sources that repeat a flow.
        persistent_source_share: Ramp = Ramp(10, 40),
        /// The estimated number of senders from which replies are not those of one upstream server.
        reflector_population: Ramp = Ramp(1, 4),
        /// Sources in this many /8 networks, or /20 in IPv6, belong to no single operator.
        scattered_network_count: usize = 16,
        /// The share of a vector with a property of single packets, such as a closed port.
        packet_share: Ramp = Ramp(25, 75),
        /// The share of a vector that makes a field constant, or a packet kind its only one.
        dominant_share: Ramp = Ramp(60, 90),
        /// The number of sources from which they are expected to differ from each other.
        diverse_source_count: Ramp = Ramp(3, 9),
        /// The estimated number of senders from which they are no longer a few.
        large_population: Ramp = Ramp(200, 800),
        /// The share of sources with an impossible TTL, above twice the baseline's.
        impossible_ttl_share: Ramp = Ramp(10, 35),
        /// The share of unroutable sources, above twice the baseline's.
        unroutable_share: Ramp = Ramp(3, 9),
        /// The share of source ports below the ephemeral range, above twice the baseline's.
        low_port_share: Ramp = Ramp(15, 35),
        /// The share of headers from repeated or known sources, which shows that they are not spoofed.
        repeated_source_share: Ramp = Ramp(1, 4),
        /// The part of the port space that the middle 80% of the destination ports span.
        port_span_share: Ramp = Ramp(42, 62),
        /// The share of SYNs, resets and FINs in a service's new packets, above twice the clients' share.
        control_surplus_share: Ramp = Ramp(4, 12),
        /// The clients' share of those is taken to be at least this.
        min_usual_control_percent: u64 = 8,
        /// This many pairs of headers with one source rule out a connection pool. With 2,000 connections
        /// for each source, they would have under two pairs of one flow once in 200 times.
        min_source_pair_count: u64 = 15_000,
        /// The change in the rest of a service, relative to a vector's excess, that makes the vector part of a
        /// conversation: for full-size TCP segments and fragments, for TCP control packets, and for all other
        /// packets.
        mix_change_shares: [Ramp; 3] = [Ramp(2, 5), Ramp(50, 200), Ramp(8, 40)],

        // Generated fields and new shapes.
        /// Receivers have more distinct windows than this, or than half of their headers.
        distinct_window_count: usize = 100,
        /// The points of one constant or random field.
        field_points: u64 = 5,
        /// The points of lengths that are evenly spread from the least to the greatest.
        all_lengths_points: u64 = 11,
        /// A keepalive is up to this many bytes shorter than the shortest usual datagrams of its service.
        max_keepalive_deficit: u128 = 20,
        /// Stacks scale their windows to stay below this, whereas random ones fill the field.
        max_scaled_window: u128 = 25_000,
        /// Requests that hundreds of clients repeat are shorter.
        min_large_length: u16 = 300,
        /// Values are no generated constants if this share of the clients' packets has them.
        usual_value_percent: u64 = 20,
        /// The headers for each value that show it to be a constant.
        min_constant_count: usize = 4,
        /// Tunnel packets have one length if they differ by at most this part.
        tunnel_length_divisor: u16 = 16,
        /// The highest window of one kind of receiver, relative to the lowest, is at least this.
        min_window_spread_percent: u128 = 150,
        /// It is less than this.
        max_window_spread_percent: u128 = 400,
        /// The most headers whose shapes are compared with the baseline.
        max_shape_header_count: usize = 400,
        /// A message is oversized at this multiple of the service's longest.
        oversized_ratio: u16 = 2,
        /// The part of the baseline that is ignored at each end of a service's range.
        range_outlier_divisor: usize = 25,
        /// A DNS query is unusual above this length, relative to the service's longest.
        long_query_percent: u128 = 150,
        /// The most large lengths that count as constant at an unused port.
        max_large_length_count: usize = 3,
        /// A defect is evidence if less than this share of similar baseline samples has it.
        rare_percent: u64 = 10,
        /// Lengths are spread from the least to the greatest if one is below this.
        max_least_length: u16 = 150,
        /// Another must be above this.
        min_greatest_length: u16 = 1400,
        /// A length is that of a usual message if more than this share of the service's is no longer.
        min_shorter_percent: u64 = 4,
        /// The datagrams of a transfer with this length do not all begin alike.
        min_replayed_length: u16 = 500,
        /// The most windows that count as constant.
        max_window_count: usize = 16,
        /// Hosts in this many networks have no reason to share a source port.
        shared_port_network_count: usize = 12,
        /// A constant client port at a service without history.
        new_service_port_strength: u64 = 50,

        // Tests of randomness.
        /// Less than this part of random SYN windows repeats.
        repeated_window_divisor: usize = 3,
        /// The distinct windows that a small sample needs besides.
        chance_window_count: usize = 2,
        /// The scaled Kolmogorov-Smirnov distance that a sample of its own distribution exceeds once in 300 times.
        kolmogorov_quantile: f64 = 1.8,
        /// Random lengths may be this much further from uniform.
        uniform_length_tolerance: f64 = 0.02,
        /// Random lengths span at least this many bytes.
        min_random_length_span: f64 = 600.0,
        /// The values that the first four bits of QUIC take. Random payloads take more.
        max_format_nibble_count: usize = 13,

        // The sum.
        /// The highest strength of `small_sample` that the vote of several sites makes up for: 60 headers.
        max_waived_strength: u64 = 70,
        /// The part of `established` that packets outside the service's range lose.
        established_discount_percent: u64 = 50,
        /// What remains of `out_of_range` if the senders are known clients.
        min_out_of_range_strength: u64 = 35,
        /// The hundredths of a point from which `generated_fields` shows one whole field.
        generated_field_centipoints: i32 = 400,
        /// An alert calls a signal with fewer hundredths of a point absent.
        absent_centipoints: i32 = 200,

        // Senders.
        /// Two packets of one source with random ephemeral ports share a flow once in about 16,000 pairs.
        pairs_per_random_collision: u64 = 12_000,
        /// The servers of one application answer from ports that are at most this far apart.
        max_server_port_span: u128 = 1024,
        /// This many headers repeat a flow about six times if there are 30,000 sessions.
        min_session_header_count: usize = 600,
        /// A uniform sample of 16 subnets exceeds this once in about 100 times.
        max_uniform_chi_squared: usize = 30,
        /// The /8 networks, or /20 in IPv6, that one operator's hosts may be in.
        max_operator_network_count: usize = 2,
        /// This many of the clients' headers may have a repeated source by chance.
        chance_return_count: u64 = 2,
        /// At least this part of a vector from known clients is expected to have their sampled sources.
        min_known_client_divisor: u64 = 20,
        /// The bits that divide a prefix into the subnets of that test.
        uniform_subnet_bit_count: u8 = 4,
        /// A share of senders is evidence as far as it exceeds this multiple of the clients'.
        surplus_ratio: u64 = 2,
        /// A service has had RTP if more than this share of its samples has that form.
        min_rtp_percent: u64 = 40,
        /// TCP clients keep their ports, so `random_ports` has this strength even if no sample shows that.
        min_tcp_persistence_strength: u64 = 40,
        /// The part of `unrepeated_sources` that senders with several stacks lose.
        varied_stack_divisor: u64 = 3,
        /// `impossible_ttl` for one TTL from many networks.
        constant_ttl_strength: u64 = 70,
        /// `impossible_ttl` for an initial TTL of 255.
        highest_ttl_strength: u64 = 50,
        /// The share of clients with another initial TTL from which a single one is unusual.
        min_other_stack_percent: u64 = 15,
        /// The weight of a source that a vector shares with the rest of its service.
        shared_source_ratio: u64 = 3,

        // Addresses.
        /// The paths from one network differ by up to this many hops.
        max_hop_spread: u128 = 8,
        /// The headers from a network's known hosts that `ttl_mismatch` needs.
        min_known_host_count: usize = 3,
        /// The part of that network's headers that it needs besides.
        known_host_divisor: usize = 40,
        /// A population is another kind than the baseline's if it is this many times as large.
        population_ratio: u64 = 20,

        // Conversations.
        /// Embedded stacks accept at least two small segments.
        min_syn_window: u16 = 1072,
        /// Requests and bare acknowledgements are each at least this part of a conversation.
        min_segment_kind_divisor: u64 = 10,
        /// The headers that a segment outweighs if its PSH flag contradicts its length.
        mismatched_segment_ratio: u64 = 30,
        /// The part of `one_sided` for nothing but opening packets.
        opening_divisor: u64 = 3,
        /// `one_sided` for unknown senders' segments without handshakes.
        segment_strength: u64 = 50,
        /// Segments need this many times fewer headers than `header_count`.
        segment_sample_ratio: u64 = 2,
        /// The part of that strength that stream data loses.
        stream_discount_percent: u64 = 50,
        /// The share of senders with one sequence number or connection ID that rules out streams.
        copied_prefix_percent: usize = 85,
        /// The share from which a vector has a kind of segment.
        min_kind_percent: u64 = 5,

        // Protocols and ports.
        /// An amplifier's replies are mostly longer than this, and the requests to a service shorter.
        min_amplified_length: u16 = 480,
        /// Acknowledgements and the inputs of players are at most this long.
        max_short_length: u16 = 160,
        /// A range of servers has fewer ports than the 16,384 ephemeral ones of Windows.
        max_service_port_span: u128 = 10_000,
        /// The middle 80% of Linux's ephemeral ports span about 22,600.
        min_ephemeral_port_span: u128 = 19_000,
        /// A datagram of 9 kB has this many fragments after its first.
        max_later_fragment_count: usize = 6,
        /// A stream is another service than the baseline's if it has this many times its ports.
        port_range_ratio: usize = 4,
        /// The baseline samples of one message type that show whether it has sessions.
        min_message_type_count: u64 = 4,
        /// A service has sessions if this share of its samples is in one.
        min_session_percent: u64 = 75,
        /// The number of reserved ports that no transfer reaches by chance.
        min_reserved_port_count: usize = 2,
        /// RTP sequence numbers are clustered if this share of them is low.
        clustered_sequence_percent: usize = 90,
        /// A low one is below this.
        max_low_sequence_number: u16 = 4095,
        /// Scales the share of defective headers, because some random values are valid.
        defect_scale_percent: u64 = 125,
        /// Payloads have a format if their first byte takes at most this part of its possible values.
        format_divisor: usize = 3,
        /// The share of distinct payloads from which they are random.
        distinct_payload_percent: usize = 90,
        /// The baseline segments with data that one with a filler outweighs.
        filler_ratio: u64 = 10,
        /// A longer reply at a service for requests is foreign to it.
        min_foreign_reply_length: u16 = 228,
        /// The similar baseline samples that can show a defect to be normal.
        min_similar_count: usize = 3,
        /// The samples at other addresses that show a payload format without a baseline.
        min_start_up_format_count: usize = 36,
        /// A service's payloads have a known format if this share of them is valid.
        min_valid_percent: u64 = 90,
        /// `reflection` for many servers on a port that no table lists.
        unlisted_reflection_strength: u64 = 85,
        /// `reflection` for replies of a kind that clients request.
        ordinary_reply_strength: u64 = 25,
        /// `reflection` for amplifiers in one operator's networks.
        one_operator_strength: u64 = 95,
        /// The share from which a vector has short packets, or full ones.
        min_present_percent: u64 = 2,
        /// A service has more senders than its samples show if less than this part of them repeats.
        repeated_source_divisor: u64 = 8,
        /// `portless` for ESP from hundreds of sources.
        esp_strength: u64 = 45,
        /// Tunnel packets of one length need this many times fewer senders.
        narrow_tunnel_ratio: u64 = 3,
        /// Tunnel packets need this many times fewer headers than `header_count`.
        tunnel_sample_ratio: u64 = 4,
        /// The repeated destination ports that peers have.
        min_shared_port_count: usize = 3,
        /// The part of their sources that they have besides.
        shared_port_divisor: usize = 16,
        /// Senders keep their ports if they change them at most this many times as often as they repeat them.
        port_change_ratio: usize = 4,
        /// Less than this share of players' packets resembles reflected replies.
        max_player_reply_percent: u64 = 5,
        /// `port_scatter` over the ephemeral ports only.
        changing_port_strength: u64 = 60,
        /// The distinct ports that show random ones.
        min_scattered_port_count: usize = 16,
        /// The ports' span is at most this many times that of their densest fifth.
        quantile_span_ratio: u128 = 6,
    }
}
