//! Bernoulli sampling that draws one random number per sample, not per packet.

use rand::RngExt;
use rand::rngs::SmallRng;

pub(crate) struct Sampler {
    rng: SmallRng,
    /// The natural logarithm of the probability that a packet is not sampled.
    log_skip_probability: f64,
    /// The index of the next sample, from the start of the next batch.
    next_index: usize,
}

impl Sampler {
    /// Creates a sampler that selects each packet independently, with `probability`.
    pub(crate) fn new(probability: f64) -> Self {
        let mut sampler = Self {
            rng: rand::make_rng(),
            log_skip_probability: (-probability.min(1.0)).ln_1p(),
            next_index: 0,
        };
        sampler.next_index = sampler.draw_skip_count();
        sampler
    }

    /// Calls `consume` with the index of each sample among the next `packet_count` packets.
    #[inline]
    pub(crate) fn select_samples(&mut self, packet_count: usize, mut consume: impl FnMut(usize)) {
        while self.next_index < packet_count {
            consume(self.next_index);
            self.next_index = self.draw_skip_count().saturating_add(self.next_index + 1);
        }
        self.next_index -= packet_count;
    }

    /// Draws the number of packets between two samples, which is geometrically distributed.
    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "the quotient is not negative, and is meant to round down"
    )]
    fn draw_skip_count(&mut self) -> usize {
        ((1.0 - self.rng.random::<f64>()).ln() / self.log_skip_probability) as usize
    }
}
