//! The test with which a data plane notices the start of a flood between two rounds.
//!
//! Each passed sample updates a CUSUM test for each of five features, in a hash table. A test asks
//! whether traffic with its feature has added 1/32 to the server's samples. An alarm only wakes the
//! agent, so a wrong one costs datagrams or time, never a wrong rule. The kernel filter has a
//! translation of [`OnsetScorer::score_header`], which its tests compare with this one.

use std::time::Duration;

use crate::{Connection, Family, PacketHeader};

/// The table has 2 to this power cells, several times the distinct features of a baseline.
pub const INDEX_BITS: u32 = 14;
/// The number of cells.
pub const CELL_COUNT: usize = 1 << INDEX_BITS;
/// The number of cells that one sample updates.
pub const FEATURE_COUNT: usize = 5;
/// Ports from this one on belong to clients, and count as one value.
pub const MIN_CLIENT_PORT: u16 = 1024;
/// The right shifts of an address's upper 64 bits that leave a /20 and a /24 of IPv4.
pub const IPV4_NETWORK_SHIFTS: [u32; 2] = [44, 40];
/// The same for a /44 and a /64 of IPv6.
pub const IPV6_NETWORK_SHIFTS: [u32; 2] = [20, 0];
/// The bits that each field has in a packet's kind.
pub const KIND_FIELD_BITS: u32 = 11;
/// The bits of [`PacketHeader::attributes`] that are part of a packet's kind.
pub const KIND_ATTRIBUTES: u8 = PacketHeader::FRAGMENT_MASK | PacketHeader::IPV6;

/// A test looks for an added share of 1 in this many samples: twice the default threshold at a site
/// of 60 Mpps. Scores are in 1/32 nat, so that every sample lowers every score by exactly 1.
const ADDED_SHARE_DIVISOR: f64 = 32.0;
/// The normal share of a feature may rise by this factor without an alarm.
const SHARE_TOLERANCE: f64 = 1.5;
/// 12 nats: three samples with a feature that a baseline of 8,000 lacks, among 50 others.
pub const BASE_ALARM_SCORE: u16 = 384;
/// Set in a score from its alarm until it falls to 0, so that a lasting anomaly raises one alarm.
pub const LATCH_BIT: u16 = 1 << 15;

/// Dense samples are this many times as frequent as normal ones. At 5 times the default threshold,
/// a site then has the 200 headers for mining after 4 ms instead of 40.
pub const DENSITY: u32 = 10;
/// A data plane keeps this many dense samples: 25 ms of 1 Mpps.
pub const DENSE_SAMPLE_CAPACITY: usize = 256;

/// Returns the weight of a dense sample, or `None` if packets of `packet_weight` allow none below `sample_rate`.
pub fn compute_dense_weight(sample_rate: u32, packet_weight: u32) -> Option<u32> {
    Some((sample_rate / DENSITY).max(packet_weight)).filter(|weight| *weight < sample_rate)
}

/// A packet that no rule matched. Dense samples supply headers for mining, and enter no rate or baseline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DenseSample {
    /// The packet's header.
    pub header: PacketHeader,
    /// The number of packets that the sample stands for.
    pub weight: u32,
    /// The time since the packet arrived.
    pub age: Duration,
}

/// A server's data planes, as its node sees them. No method may block.
pub trait OnsetMonitor: Send + Sync {
    /// Replaces the model that samples are scored with. Scores are kept.
    fn set_model(&self, model: &OnsetModel);

    /// Sets the score that raises an alarm, from [`BASE_ALARM_SCORE`] to half of [`LATCH_BIT`].
    fn set_alarm_score(&self, alarm_score: u16);

    /// Returns the latest dense samples, oldest first.
    fn read_dense_samples(&self) -> Vec<DenseSample>;
}

/// How improbable each feature is in one server's baseline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OnsetModel {
    /// An odd hash multiplier. It is secret and differs per server, so collisions cannot be chosen.
    pub multiplier: u64,
    /// What an occurrence adds to the score of each of the [`CELL_COUNT`] cells.
    pub gains: Vec<u8>,
}

impl OnsetModel {
    /// Computes the log-likelihood ratios from the `normal` headers.
    pub fn train<'a>(hash_key: u64, normal: impl Iterator<Item = &'a PacketHeader>) -> Self {
        let (multiplier, mut counts, mut total) = (hash_key | 1, vec![0_u32; CELL_COUNT], 0.0);
        for header in normal {
            total += 1.0;
            for index in list_cell_indexes(multiplier, header) {
                counts[index] += 1;
            }
        }
        let compute_gain = |count: u32| {
            // An upper bound on the count, or cells that were undersampled would raise alarms.
            let share = SHARE_TOLERANCE * f64::from(count + count.isqrt() + 1) / total;
            let gain = ADDED_SHARE_DIVISOR * (1.0 / (ADDED_SHARE_DIVISOR * share)).ln_1p();
            u8::try_from(crate::number::round_to_u64(gain.floor())).unwrap_or(u8::MAX)
        };
        let small_count_gains = [0, 1, 2, 3, 4, 5, 6, 7].map(compute_gain);
        let get_gain = |count: u32| {
            let cached = small_count_gains.get(count as usize).copied();
            cached.unwrap_or_else(|| compute_gain(count))
        };
        Self {
            multiplier,
            gains: counts.into_iter().map(get_gain).collect(),
        }
    }
}

/// Returns the cells of the packet's kind with its destination, its wider network, its length and
/// its TTL, and of its network alone.
#[inline]
#[expect(
    clippy::cast_possible_truncation,
    reason = "both halves of the address are hashed, and an index has INDEX_BITS"
)]
fn list_cell_indexes(multiplier: u64, header: &PacketHeader) -> [usize; FEATURE_COUNT] {
    let kind = [
        header.src_port.min(MIN_CLIENT_PORT),
        header.dst_port.min(MIN_CLIENT_PORT),
        header.protocol.into(),
        header.tcp_flags.into(),
        u16::from(header.attributes & KIND_ATTRIBUTES) << 1
            | u16::from(header.connection() == Connection::Established),
    ]
    .into_iter()
    .fold(0, |kind, value| kind << KIND_FIELD_BITS | u64::from(value));
    let (high, low) = ((header.dst_addr >> 64) as u64, header.dst_addr as u64);
    let [wide_shift, narrow_shift] = match header.family() {
        Family::V4 => IPV4_NETWORK_SHIFTS,
        Family::V6 => IPV6_NETWORK_SHIFTS,
    };
    let features = [
        (kind, high.wrapping_add(low.wrapping_mul(multiplier))),
        (kind, high >> wide_shift),
        (kind, header.length.into()),
        (kind, header.ttl.into()),
        (0, high >> narrow_shift),
    ];
    std::array::from_fn(|feature| {
        let (kind, value) = features[feature];
        let key = (value.wrapping_mul(multiplier)).wrapping_add(kind << 3 | feature as u64);
        (key.wrapping_mul(multiplier) >> (64 - INDEX_BITS)) as usize
    })
}

#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    gain: u8,
    /// The low bits of the sample counter at the last occurrence.
    last_sample_index: u16,
    score: u16,
}

/// The running tests of one data plane. It raises no alarm until it has a model.
#[derive(Debug)]
pub struct OnsetScorer {
    cells: Vec<Cell>,
    multiplier: u64,
    sample_index: u16,
    /// See [`OnsetMonitor::set_alarm_score`].
    pub alarm_score: u16,
}

impl Default for OnsetScorer {
    fn default() -> Self {
        Self {
            cells: Vec::new(),
            multiplier: 0,
            sample_index: 0,
            alarm_score: BASE_ALARM_SCORE,
        }
    }
}

impl OnsetScorer {
    /// See [`OnsetMonitor::set_model`].
    pub fn set_model(&mut self, model: &OnsetModel) {
        self.multiplier = model.multiplier;
        self.cells.resize(CELL_COUNT, Cell::default());
        for (cell, gain) in self.cells.iter_mut().zip(&model.gains) {
            cell.gain = *gain;
        }
    }

    /// Scores the `samples` that match no rule, and returns whether one raised an alarm.
    pub fn score_samples(&mut self, samples: &[crate::Sample]) -> bool {
        let unmatched = samples.iter().filter(|sample| sample.rule.is_none());
        unmatched.fold(false, |has_alarm, sample| {
            self.score_header(&sample.header) | has_alarm
        })
    }

    /// Scores the sample of a packet that no rule matches, and returns whether it raised an alarm.
    #[inline]
    pub fn score_header(&mut self, header: &PacketHeader) -> bool {
        if self.cells.is_empty() {
            return false;
        }
        self.sample_index = self.sample_index.wrapping_add(1);
        let mut has_alarm = false;
        for index in list_cell_indexes(self.multiplier, header) {
            let cell = &mut self.cells[index];
            let gap = self.sample_index.wrapping_sub(cell.last_sample_index);
            let remainder = (cell.score & !LATCH_BIT).saturating_sub(gap);
            let is_latched = remainder > 0 && cell.score & LATCH_BIT != 0;
            cell.last_sample_index = self.sample_index;
            cell.score = remainder + u16::from(cell.gain);
            if is_latched || cell.score >= self.alarm_score {
                has_alarm |= !is_latched;
                cell.score = cell.score.min(BASE_ALARM_SCORE) | LATCH_BIT;
            }
        }
        has_alarm
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the header at `index` of traffic to 64 web servers.
    fn build_normal_header(index: u32) -> PacketHeader {
        let [host, length, ..] = index.wrapping_mul(2_654_435_761).to_be_bytes();
        PacketHeader {
            dst_port: 443,
            length: length.into(),
            ..PacketHeader::new([192, 0, 2, host % 64].into(), crate::protocol::TCP)
        }
    }

    /// Returns the positions of the alarms in 10,000 samples, of which one in `flood_interval` is a flood's.
    fn list_alarms(flood_interval: u32, alarm_score: u16) -> Vec<u32> {
        let normal: Vec<_> = (0..8000).map(build_normal_header).collect();
        let mut scorer = OnsetScorer {
            alarm_score,
            ..OnsetScorer::default()
        };
        scorer.set_model(&OnsetModel::train(0x9e37_79b9_7f4a_7c15, normal.iter()));
        let flood = PacketHeader::new([192, 0, 2, 1].into(), crate::protocol::UDP);
        let select_header = |index: u32| match index % flood_interval {
            0 => flood,
            _ => build_normal_header(8000 + index),
        };
        (1..=10_000)
            .filter(|index| scorer.score_header(&select_header(*index)))
            .collect()
    }

    #[test]
    fn normal_traffic_raises_no_alarm() {
        assert_eq!(list_alarms(u32::MAX, BASE_ALARM_SCORE), [0; 0]);
    }

    #[test]
    fn lasting_flood_raises_one_alarm_at_its_third_sample() {
        assert_eq!(list_alarms(12, BASE_ALARM_SCORE), [36]);
    }

    #[test]
    fn higher_alarm_score_only_delays_the_alarm() {
        let alarms = list_alarms(12, 16 * BASE_ALARM_SCORE);
        assert!(matches!(alarms[..], [300..600]), "{alarms:?}");
    }
}
