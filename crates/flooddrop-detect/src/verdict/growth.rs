//! The signals that only the whole site's counts show: what else changed when a vector began.

mod past;

use flooddrop_core::tcp_flags::ACK;
use flooddrop_core::{Field, PacketHeader};

use super::{CountedCandidate, find_onset};
use crate::history::{MIN_BASELINE_MS, SEGMENT_COUNT, SegmentCounts};
use crate::parameters::PARAMETERS;
use crate::protocols::PacketKind;
use crate::recent::{RETAINED_WINDOW, SECOND_WINDOW, WINDOWS_MS, WindowRates};
use crate::score::{MixClass, Score, Signal, Veto};
use crate::volume::scale_count;

impl CountedCandidate<'_> {
    /// Returns the shortest window that holds all matching samples, if the vector has just begun.
    fn find_onset_window(&self) -> Option<usize> {
        (0..RETAINED_WINDOW).find(|window| {
            self.counts.max_age_ms < WINDOWS_MS[*window] && !self.query.is_starting_up
        })
    }

    /// Returns by how many packets per second `service` has certainly changed since the vector began.
    /// `first_pps` is its rate from before most of the vector's growth, if the site has counted that.
    fn measure_change(
        &self,
        WindowRates(service): &WindowRates,
        baseline: &SegmentCounts,
        first_pps: Option<u64>,
    ) -> u64 {
        let onset_window = self.find_onset_window();
        let current = service[onset_window.unwrap_or(SECOND_WINDOW)];
        let sample_count = current.sample_count;
        let deviation_pps = scale_count(current.packets, sample_count.isqrt(), sample_count);
        let get_change = |earlier_pps: u64| {
            let jitter_pps = scale_count(earlier_pps, PARAMETERS.jitter_percent, 100);

            (current.packets.abs_diff(earlier_pps))
                .saturating_sub(deviation_pps)
                .saturating_sub(jitter_pps)
        };
        let Some(window) = onset_window else {
            let onset = find_onset(baseline, self.site_baseline).unwrap_or(SEGMENT_COUNT);
            // The normal rate takes minutes to follow a shift of the whole site's traffic.
            let change = get_change(self.get_normal_pps(baseline, onset.min(self.baseline_end)));
            // A crowd makes most of its change after its first count, and that shift precedes it.
            let shifted_pps = first_pps.filter(|pps| {
                current.packets.abs_diff(*pps) < change / PARAMETERS.verdict.rise_ratio
            });
            return shifted_pps.map_or(change, |pps| change.min(get_change(pps)));
        };
        // A crowd that arrived a second earlier has not changed together with the vector.
        let get_total = |window: usize| service[window].packets.saturating_mul(WINDOWS_MS[window]);
        (SECOND_WINDOW.max(window + 1)..=RETAINED_WINDOW)
            .map(|longer| {
                get_change(
                    get_total(longer).saturating_sub(get_total(window))
                        / (WINDOWS_MS[longer] - WINDOWS_MS[window]),
                )
            })
            .min()
            .unwrap_or(0)
    }

    /// Returns the strength with which the rest of the service has changed together with the vector.
    fn measure_mix_change(&self) -> u64 {
        let (counts, class) = (self.counts, self.candidate.mix_class);
        let excess_pps = self
            .get_excess(self.find_onset_window().unwrap_or(SECOND_WINDOW))
            .packets;
        let first_rates = self.get_rates_before_growth();
        let service = PARAMETERS.score.mix_change_shares[class as usize].scale_share(
            self.measure_change(
                &counts.service,
                &counts.service_baseline,
                first_rates.map(|rates| rates.service_pps),
            ),
            excess_pps,
        );
        // A busy service's handshakes vary by more than a vector of segments needs.
        let is_measurable = class != MixClass::Control
            && !self.query.is_starting_up
            && self.get_normal_pps(&counts.handshake_baseline, self.baseline_end)
                < excess_pps / PARAMETERS.verdict.measurable_handshake_divisor;
        let handshake_pps = self.measure_change(
            &counts.handshakes,
            &counts.handshake_baseline,
            first_rates.map(|rates| rates.handshake_pps),
        ) * u64::from(is_measurable);
        service.max(
            PARAMETERS
                .score
                .handshake_share
                .scale_share(handshake_pps, excess_pps / 100),
        )
    }

    /// Returns whether the vector consists of generated closing segments that far outnumber the handshakes
    /// of a growing service. Their number alone is no evidence, because older connections close too. A
    /// client sends one for each connection, but a reset without a window for each late segment.
    fn closes_more_than_crowd_opens(&self) -> bool {
        let (counts, ratios) = (self.counts, &PARAMETERS.verdict);
        let window = self.find_onset_window().unwrap_or(SECOND_WINDOW);
        let normal_pps = self.get_normal_pps(&counts.service_baseline, self.baseline_end);
        let is_closing = |header: &PacketHeader| match PacketKind::from_header(header) {
            PacketKind::Reset => header.tcp_flags & ACK != 0 && header.tcp_window != 0,
            kind => kind == PacketKind::Fin,
        };
        self.candidate.score.has_any(&[Signal::GeneratedFields])
            && self.candidate.example_headers.iter().all(is_closing)
            && counts.service.0[window].packets / ratios.rise_ratio > normal_pps
            && self.get_excess(window).packets / ratios.closings_per_handshake
                > counts.handshakes.0[window].packets
            && counts.handshakes.0[window].sample_count > 0
    }

    /// Returns whether the baseline has the match, and explains most of its rate.
    pub(crate) fn has_normal_rate(&self) -> bool {
        self.sum_baseline(&self.counts.matched_baseline) >= PARAMETERS.min_reference_count as u64
            && !self.has_grown()
            && self.get_excess(SECOND_WINDOW).packets
                <= self.counts.matched.0[SECOND_WINDOW].packets / 2
    }

    fn has_service_history(&self) -> bool {
        self.sum_baseline(&self.counts.service_baseline)
            + self.sum_baseline(&self.counts.matched_baseline)
            >= PARAMETERS.min_reference_count as u64
    }

    /// Returns the miner's score, with the signals that only the whole site can measure.
    pub(crate) fn complete_score(&self) -> Score {
        let mut score = self.candidate.score;

        score.set_strength(
            Signal::MixChange,
            self.measure_mix_change()
                .max(score.get_strength(Signal::MixChange)),
        );
        score.weaken_signal(
            Signal::MixChange,
            score.get_strength(Signal::SeparateSenders),
        );
        // A client's last packets may arrive after its connection has closed.
        if (self.candidate.mix_class == MixClass::Control
            || score.get_strength(Signal::OneSided) == 100)
            && !self.closes_more_than_crowd_opens()
        {
            score.weaken_signal(Signal::NoConnection, score.get_strength(Signal::MixChange));
        }
        // The first few samples cannot show that the rest of the conversation is missing.
        if self.counts.max_age_ms < PARAMETERS.verdict.max_counting_delay_ms {
            let certainty = PARAMETERS
                .score
                .counted_sample_count
                .scale_value(self.counts.matched.0[SECOND_WINDOW].sample_count);
            for signal in [
                Signal::NewShape,
                Signal::OutOfRange,
                Signal::OneSided,
                Signal::NoSession,
                Signal::OrphanFragments,
            ] {
                score.weaken_signal(signal, 100 - certainty);
            }
        }
        // Few headers cannot show whether replies come from the servers that the victim queries.
        if self.has_service_history()
            && self.candidate.signature.get_range(Field::SrcPort).is_some()
            && !score.has_invalid_packets()
        {
            let percent = PARAMETERS
                .verdict
                .small_reply_sample
                .scale_value(score.get_strength(Signal::SmallSample));
            score.weaken_signal(Signal::Reflection, percent);
            score.weaken_signal(Signal::NewShape, percent);
        }
        // A vector that began after the site's other traffic has an onset, even without a baseline.
        if self.counts.max_age_ms
            < self.counts.span_ms.min(MIN_BASELINE_MS) * PARAMETERS.verdict.onset_age_permille
                / 1000
        {
            score.veto = None;
        }
        if self.has_moved_between_servers() {
            score.veto = Some(Veto::MovedBetweenServers);
        }
        // Where the victim's ICMP messages have always looked like these, their type alone is no evidence.
        let matched_count = self.sum_baseline(&self.counts.matched_baseline);
        if self
            .candidate
            .signature
            .get_range(Field::IcmpType)
            .is_some()
            && matched_count
                > self.sum_baseline(&self.counts.service_baseline)
                    + PARAMETERS.verdict.usual_icmp_surplus_count
        {
            score.weaken_signal(
                Signal::Portless,
                PARAMETERS.verdict.usual_icmp_portless_percent,
            );
            score.weaken_signal(
                Signal::Reflection,
                PARAMETERS.verdict.usual_icmp_reflection_percent,
            );
        }
        // The same port at another customer may be another application.
        if !self.has_service_history() {
            score.weaken_signal(Signal::NewShape, PARAMETERS.verdict.foreign_shape_percent);
            score.set_strength(Signal::OutOfRange, 0);
        }
        score
    }
}
