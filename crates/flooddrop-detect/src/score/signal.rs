//! The signals, their tags and their weights.

/// What a signal contributes to the score.
pub(super) struct SignalWeight {
    pub(super) name: &'static str,
    /// The points at full strength.
    pub(super) points: i32,
    /// The percentage of the points that is lost if the rest of the service changes with the vector.
    /// The vector is then a slice of a conversation, and how it was selected explains the signal.
    pub(super) mix_discount: i32,
}

macro_rules! define_signals {
    ($($signal:ident = $tag:literal: $name:literal, $points:literal, $mix_discount:literal;)*) => {
        /// One kind of evidence for or against a flood. Its discriminant is its tag on the wire.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Signal {
            $($signal = $tag,)*
        }

        impl Signal {
            pub(super) const ALL: &[Self] = &[$(Self::$signal,)*];

            pub(super) const fn get_weight(self) -> SignalWeight {
                match self {
                    $(Self::$signal => SignalWeight {
                        name: $name,
                        points: $points,
                        mix_discount: $mix_discount,
                    },)*
                }
            }
        }
    };
}

// The tag, name, points and mix discount. A new signal takes the next tag, and none is ever reused.
// Tag 24 is retired.
define_signals! {
    NoConnection = 0: "no_connection", 18, 0;
    NoSession = 1: "no_session", 13, 75;
    Established = 2: "established", -12, 0;
    Malformed = 3: "malformed", 16, 0;
    Reflection = 4: "reflection", 16, 60;
    OrphanFragments = 5: "orphan_fragments", 16, 100;
    Portless = 6: "portless", 13, 0;
    PortScatter = 7: "port_scatter", 14, 0;
    OneSided = 8: "one_sided", 9, 100;
    SeparateSenders = 9: "separate_senders", 2, 0;
    GeneratedFields = 10: "generated_fields", 13, 75;
    StreamData = 11: "stream_data", -8, 0;
    FlowChurn = 12: "flow_churn", 14, 100;
    RandomPorts = 13: "random_ports", 10, 100;
    ImpossibleTtl = 14: "impossible_ttl", 10, 25;
    TtlMismatch = 15: "ttl_mismatch", 14, 50;
    UnusedDestinations = 16: "unused_destinations", 14, 0;
    UnroutableSources = 17: "unroutable_sources", 14, 50;
    UnrepeatedSources = 18: "unrepeated_sources", 6, 0;
    UnusualStacks = 19: "unusual_stacks", 6, 50;
    LongFlows = 20: "long_flows", -3, 0;
    NewShape = 21: "new_shape", 9, 100;
    OutOfRange = 22: "out_of_range", 5, 100;
    MixChange = 23: "mix_change", -2, 0;
    SmallSample = 25: "small_sample", -3, 0;
}

impl Signal {
    /// Returns the name of the signal's factor in a rule's evidence.
    pub(crate) const fn get_name(self) -> &'static str {
        self.get_weight().name
    }
}

/// Signals that count only as far as none of the others does, which contradict them or include them.
pub(super) const OVERRIDES: [(Signal, &[Signal]); 5] = [
    (Signal::PortScatter, &[Signal::Reflection]),
    (
        Signal::StreamData,
        &[
            Signal::FlowChurn,
            Signal::RandomPorts,
            Signal::NoConnection,
            Signal::NoSession,
            Signal::Portless,
            Signal::UnusedDestinations,
        ],
    ),
    (
        Signal::LongFlows,
        &[
            Signal::Malformed,
            Signal::GeneratedFields,
            Signal::Reflection,
            Signal::Portless,
            Signal::OrphanFragments,
            Signal::NoSession,
        ],
    ),
    (Signal::Portless, &[Signal::Reflection]),
    (Signal::RandomPorts, &[Signal::FlowChurn]),
];

/// Each kind of evidence that is absent from a vector, and how an alert says so.
pub(super) const ABSENT_EVIDENCE: [(&[Signal], &str); 5] = [
    (
        &[Signal::NoConnection, Signal::NoSession],
        "Connection state is unknown, or does not show that the packets are unwanted.",
    ),
    (
        &[Signal::NewShape],
        "The service has no history, has had such packets before, or grew as a whole.",
    ),
    (
        &[Signal::Malformed, Signal::Reflection],
        "The packets are valid, and are not reflected replies.",
    ),
    (
        &[Signal::OneSided, Signal::OrphanFragments],
        "No part of the conversation is known to be missing.",
    ),
    (
        &[
            Signal::FlowChurn,
            Signal::RandomPorts,
            Signal::ImpossibleTtl,
            Signal::TtlMismatch,
            Signal::UnroutableSources,
            Signal::UnrepeatedSources,
            Signal::UnusualStacks,
        ],
        "The senders look like real clients.",
    ),
];
