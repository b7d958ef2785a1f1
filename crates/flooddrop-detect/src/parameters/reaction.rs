//! The limits of the reaction test. `journal/reaction-test.md` has the measurements behind them.

use std::time::Duration;

define_parameters! {
    /// Rates are percentages of the *reference*, which is the traffic's rate when its rule began.
    ReactionParameters {
        /// Smaller traffic, in percent of the threshold, is another site's flood or a part of one.
        min_reference_load_percent: u64 = 50,

        /// The window in which a fall is measured.
        watch_window: Duration = Duration::from_millis(200),
        /// Stalled connections keep under 10% of their rate, and ever new clients 30%.
        fall_percent: u64 = 40,
        /// Senders notice a drop within a few round trips, so a later fall has another cause.
        watch_timeout: Duration = Duration::from_millis(1500),

        /// The window in which a recovery is measured.
        probe_window: Duration = Duration::from_millis(300),
        /// Spans the second retransmission on a path of 100 ms. With the delay of one round, a
        /// quarter of it is the 0.3 s that a pausing flood may gain.
        probe_timeout: Duration = Duration::from_millis(1100),
        /// The timeout while the released sources are recovering, as on a path of 250 ms.
        recovery_timeout: Duration = Duration::from_millis(2200),
        /// They are recovering from this percentage of the dropped sources' rate.
        recovering_contrast_percent: u64 = 150,
        /// A probe ends once it has passed this much of the reference. The rest of the 0.3 s that a
        /// pausing flood may gain is left for the delay of a round.
        max_probe_leak: Duration = Duration::from_millis(250),
        /// Dropped sources that return to this rate do not react. Connections that stalled together
        /// also retransmit together, which fills up to three quarters of one window.
        return_percent: u64 = 90,
        /// Nor do they if they keep this rate for `return_delay`, with the released ones no higher.
        lasting_return_percent: u64 = 50,
        /// Released sources outgrow the others within two round trips of their first retransmission.
        return_delay: Duration = Duration::from_millis(250),
        /// The rate that the released sources must regain: two round trips before slow start ends.
        recovery_percent: u64 = 25,
        /// Their least rate as a percentage of that of the dropped sources. New clients reach 330%.
        contrast_percent: u64 = 250,
        /// Their least rate as a percentage of their lowest in this probe. Retransmissions keep
        /// half of the rate of connections that have one request in flight.
        growth_percent: u64 = 150,
        /// The fewest samples of released sources that a release rests on.
        min_recovery_sample_count: u64 = 16,
        /// What does not react must be below the threshold, in percent of it, with a margin for sampling.
        max_residual_load_percent: u64 = 85,

        /// The window in which released traffic is measured.
        release_window: Duration = Duration::from_millis(500),
        /// The *level* of released traffic starts at its reference, and an excess over it counts as
        /// a new flood. It falls to the peak of each interval of this length, in the first of
        /// which the senders resume.
        level_interval: Duration = Duration::from_secs(4),
        /// After that first interval, it also falls at once to this percentage of the rate.
        max_level_percent: u64 = 133,
        /// An excess that is smaller than the level ends the release after this long. Senders that
        /// are still resuming have then reached their rate, so one more test suffices.
        excess_delay: Duration = Duration::from_millis(800),
        /// A probe or a release ends if no majority has measured it for this long.
        measurement_timeout: Duration = Duration::from_secs(1),
    }
}
