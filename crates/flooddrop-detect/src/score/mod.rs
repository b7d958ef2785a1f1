//! The evidence score: a weighted sum of signals, with one threshold.

mod addresses;
mod conversation;
mod encoding;
mod fields;
mod malformed;
mod packets;
mod ports;
mod sample;
mod senders;
mod signal;

use flooddrop_core::{EvidenceFactor, Field, PacketHeader, protocol};
use serde::{Deserialize, Serialize};

use self::sample::{VectorSample, multiply_strengths};
pub(crate) use self::signal::Signal;
use self::signal::{ABSENT_EVIDENCE, OVERRIDES};
use crate::parameters::PARAMETERS;
use crate::protocols::{self, PacketKind};
use crate::statistics::get_percent;
use crate::vectors::{Baseline, Vector};

/// Signals have tags below this.
const TAG_COUNT: usize = 48;

/// Why a vector is no flood, whatever its points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Veto {
    /// The site is starting up, and a steady service may have the same signals. An onset lifts this.
    NoBaseline,
    /// The traffic was normal at a server that is now absent.
    MovedBetweenServers,
}

/// The evidence about one vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score {
    /// In percent, by tag. A later release's signals are forwarded, but have no points here.
    strengths: [u8; TAG_COUNT],
    pub(crate) veto: Option<Veto>,
    /// Whether the score is encoded with tags, which needs feature level 4.
    pub(crate) is_tagged: bool,
}

impl Default for Score {
    fn default() -> Self {
        Self {
            strengths: [0; TAG_COUNT],
            veto: None,
            is_tagged: false,
        }
    }
}

impl Score {
    /// Measures the signals of `vector`, which is a part of `shared`. The site's counts add the rest.
    pub fn measure_vector(vector: &Vector, shared: &[&PacketHeader], baseline: &Baseline) -> Self {
        let mut sample = VectorSample::new(vector, shared, baseline);
        let new_shape = sample.measure_new_shape();
        let out_of_range = multiply_strengths([new_shape, sample.measure_out_of_range()]);
        // Bots can complete handshakes, so a connection excuses only half of packets that are out of range.
        // It does not excuse a few hosts that repeat one message on ever new connections.
        let flow_churn = sample.measure_flow_churn();
        let established = multiply_strengths([
            sample.measure_share(protocols::is_in_session),
            100 - multiply_strengths([out_of_range, PARAMETERS.score.established_discount_percent]),
            100 - multiply_strengths([flow_churn, sample.measure_repeated_message()]),
        ]);
        let random_flags = sample.measure_random_flags();
        let mut score = Self::default();
        for (signal, strength) in [
            (
                Signal::NoConnection,
                sample.measure_share(protocols::is_connectionless),
            ),
            (Signal::NoSession, sample.measure_no_session()),
            (Signal::Established, established),
            (Signal::Malformed, sample.measure_malformed()),
            (Signal::Reflection, sample.measure_reflection()),
            (Signal::OrphanFragments, sample.measure_orphan_fragments()),
            (Signal::Portless, sample.measure_portless(out_of_range)),
            (Signal::PortScatter, sample.measure_port_scatter()),
            (Signal::OneSided, sample.measure_one_sided()),
            (
                Signal::GeneratedFields,
                sample.measure_generated_fields().max(random_flags),
            ),
            (Signal::StreamData, sample.stream_data),
            (Signal::FlowChurn, flow_churn),
            (Signal::RandomPorts, sample.measure_random_ports()),
            (Signal::ImpossibleTtl, sample.measure_impossible_ttl()),
            (Signal::TtlMismatch, sample.measure_ttl_mismatch()),
            (
                Signal::UnusedDestinations,
                sample.measure_unused_destinations(),
            ),
            (
                Signal::UnroutableSources,
                sample.measure_unroutable_sources(),
            ),
            (
                Signal::UnrepeatedSources,
                sample.measure_unrepeated_sources(),
            ),
            (Signal::UnusualStacks, sample.measure_unusual_stacks()),
            (Signal::LongFlows, sample.measure_long_flows()),
            (Signal::NewShape, new_shape),
            // Known clients change their packets with each release.
            (
                Signal::OutOfRange,
                multiply_strengths([
                    out_of_range,
                    sample
                        .compare_with_clients()
                        .1
                        .max(PARAMETERS.score.min_out_of_range_strength),
                ]),
            ),
            (
                Signal::SeparateSenders,
                sample.measure_separate_senders().max(random_flags),
            ),
            (
                Signal::MixChange,
                sample
                    .measure_device_connections()
                    .max(sample.measure_continued_handshakes()),
            ),
            (Signal::SmallSample, 100 - sample.measure_size()),
        ] {
            score.set_strength(signal, strength);
        }
        for (signal, others) in OVERRIDES {
            let strongest = others.iter().map(|other| score.get_strength(*other)).max();
            score.weaken_signal(signal, strongest.unwrap_or(0));
        }
        if baseline.is_starting_up && !score.has_evidence_without_baseline(&sample) {
            score.veto = Some(Veto::NoBaseline);
        }
        // Fields that a steady service may have count if the site finds an onset.
        if sample.may_be_steady && !score.is_flood() {
            sample.may_be_steady = false;
            let strength = sample.measure_generated_fields();
            if strength > score.get_strength(Signal::GeneratedFields) {
                score.set_strength(Signal::GeneratedFields, strength);
                score.weaken_signal(Signal::LongFlows, strength);
                score.veto = Some(Veto::NoBaseline);
            }
        }
        score
    }

    /// Returns whether any signal is one that no steady service has. Any service may have unusual
    /// senders, or one constant field.
    fn has_evidence_without_baseline(&self, sample: &VectorSample) -> bool {
        let has_generated_field = self.get_centipoints(Signal::GeneratedFields)
            >= PARAMETERS.score.generated_field_centipoints;
        let has_spoofed_sources =
            self.has_any(&[Signal::UnrepeatedSources, Signal::UnroutableSources]);
        // Subscribers, and the small services of many addresses, receive packets at all ports too.
        let has_flooded_ports = self.has_any(&[Signal::PortScatter])
            && (has_generated_field || sample.has_uniform_destinations());
        if self.has_any(&[
            Signal::NoConnection,
            Signal::Malformed,
            Signal::OrphanFragments,
        ]) || has_flooded_ports
            || sample.is_control()
        {
            return true;
        }
        if sample.first.has_field(Field::IcmpType) {
            // A busy service steadily receives destination unreachable messages.
            let is_time_exceeded = matches!(
                (sample.first.protocol, sample.first.src_port),
                (protocol::ICMP, 11) | (protocol::ICMPV6, 3)
            );
            return is_time_exceeded
                || has_generated_field
                || self.has_any(&[Signal::ImpossibleTtl]);
        }
        // The shape is compared with that of the same port at other addresses.
        if has_generated_field && self.has_any(&[Signal::NewShape]) {
            return true;
        }
        // A tunnel service has hundreds of endpoints, and subscribers get replies from any port.
        let may_be_service =
            !has_generated_field && !has_spoofed_sources && !sample.has_unrequested_replies();
        // Resolvers use a new port for every query, and without a baseline all of them are new.
        let has_churn = self.has_any(&[Signal::FlowChurn])
            && (has_generated_field || !protocols::is_dns_query(sample.first));
        !(sample.is_tcp() && sample.reference.service.is_empty())
            && (!may_be_service && self.has_any(&[Signal::Reflection, Signal::Portless])
                || has_churn
                || self.has_any(&[Signal::ImpossibleTtl, Signal::GeneratedFields]))
    }

    pub(crate) fn has_any(&self, signals: &[Signal]) -> bool {
        signals
            .iter()
            .any(|signal| self.get_strength(*signal) > PARAMETERS.majority_percent)
    }

    pub(crate) fn get_strength(&self, signal: Signal) -> u64 {
        self.strengths[signal as usize].min(100).into()
    }

    pub(crate) fn set_strength(&mut self, signal: Signal, percent: u64) {
        self.strengths[signal as usize] = percent.min(100).to_le_bytes()[0];
    }

    /// Reduces the strength of `signal` by `percent` of itself.
    pub(crate) fn weaken_signal(&mut self, signal: Signal, percent: u64) {
        self.set_strength(
            signal,
            multiply_strengths([self.get_strength(signal), 100 - percent]),
        );
    }

    /// Returns the points of `signal`, in hundredths.
    fn get_centipoints(&self, signal: Signal) -> i32 {
        let get_percent = |signal: Signal| i32::from(self.strengths[signal as usize].min(100));
        let weight = signal.get_weight();
        let discount = weight.mix_discount * get_percent(Signal::MixChange) / 100;
        weight.points * get_percent(signal) * (100 - discount) / 100
    }

    fn sum_signals(&self) -> i32 {
        Signal::ALL
            .iter()
            .map(|signal| self.get_centipoints(*signal))
            .sum()
    }

    /// Returns the points that count toward a verdict, in hundredths. Under a veto, none do.
    pub(crate) fn sum_centipoints(&self) -> i32 {
        self.veto.map_or_else(|| self.sum_signals(), |_| 0)
    }

    /// Returns a key that sorts the likeliest floods first.
    pub(crate) fn get_rank(&self) -> (bool, i32) {
        (self.veto.is_some(), -self.sum_signals())
    }

    /// Returns whether the evidence suffices for a rule.
    pub fn is_flood(&self) -> bool {
        self.sum_centipoints() >= 100 * PARAMETERS.flood_points
    }

    /// Returns whether the packets are of a kind that no working service receives in volume.
    pub(crate) fn has_direct_evidence(&self) -> bool {
        self.has_any(&[
            Signal::NoConnection,
            Signal::Malformed,
            Signal::Reflection,
            Signal::OrphanFragments,
            Signal::FlowChurn,
        ])
    }

    /// Returns whether the host rejects the packets. Replies and fragments may be a steady service's.
    pub(crate) fn has_invalid_packets(&self) -> bool {
        self.has_any(&[Signal::NoConnection, Signal::Malformed])
    }

    /// Removes the penalty for a small sample if another site `has_rule`, or if the sample suffices for a
    /// vote. Either way, a rule rests on the samples of other sites too.
    pub(crate) fn waive_sample_size(&mut self, has_rule: bool) {
        if has_rule
            || self.get_strength(Signal::SmallSample) <= PARAMETERS.score.max_waived_strength
        {
            self.set_strength(Signal::SmallSample, 0);
        }
    }

    /// Returns whether the site's counts could still make this a flood.
    pub(crate) fn may_become_flood(mut self) -> bool {
        self.veto = None;
        self.waive_sample_size(false);
        self.is_flood()
    }

    /// Returns the signals that contribute at least half a point, strongest first.
    pub fn list_factors(&self) -> Vec<EvidenceFactor> {
        let mut factors: Vec<_> = Signal::ALL
            .iter()
            .map(|signal| {
                let centipoints = self.get_centipoints(*signal);
                EvidenceFactor {
                    name: signal.get_weight().name.into(),
                    points: (centipoints + 50 * centipoints.signum()) / 100,
                }
            })
            .filter(|factor| factor.points != 0)
            .collect();
        factors.sort_by_key(|factor| -factor.points);
        factors
    }

    /// Returns sentences that say why this is no flood.
    pub(crate) fn describe_missing_evidence(&self) -> Vec<String> {
        let points: i32 = self.list_factors().iter().map(|factor| factor.points).sum();
        let total = match self.veto {
            Some(Veto::NoBaseline) => {
                "The site has no baseline yet, and a steady service may send such packets."
                    .to_owned()
            }
            Some(Veto::MovedBetweenServers) => {
                "This traffic was normal at a server that has left the site.".to_owned()
            }
            None => format!(
                "The evidence scores {} points, and a rule needs {}.",
                points.min(PARAMETERS.flood_points - 1),
                PARAMETERS.flood_points
            ),
        };
        let absent = ABSENT_EVIDENCE.iter().filter(|(signals, _)| {
            signals
                .iter()
                .all(|signal| self.get_centipoints(*signal) < PARAMETERS.score.absent_centipoints)
        });
        std::iter::once(total)
            .chain(absent.map(|(_, text)| (*text).to_owned()))
            .collect()
    }
}

/// How much else a conversation has besides a vector's packets. It indexes `Parameters::mix_change_shares`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MixClass {
    /// Full-size TCP segments, and later fragments.
    Bulk,
    /// SYNs, SYN-ACKs and resets.
    Control,
    Other,
}

pub(crate) fn select_mix_class(headers: &[&PacketHeader]) -> MixClass {
    let is_bulk = |header: &PacketHeader| match PacketKind::from_header(header) {
        PacketKind::LaterFragment => true,
        kind => kind.is_segment() && header.length >= protocols::MIN_FULL_LENGTH,
    };
    let is_control = |header: &PacketHeader| PacketKind::from_header(header) < PacketKind::Fin;
    if get_percent(headers, is_bulk) > PARAMETERS.majority_percent {
        MixClass::Bulk
    } else if get_percent(headers, is_control) > PARAMETERS.majority_percent {
        MixClass::Control
    } else {
        MixClass::Other
    }
}

#[cfg(test)]
mod tests;
