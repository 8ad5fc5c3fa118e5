//! The hash functions and distributions of `workloads/README.md`.

use crate::workload::{IntegerRange, WeightedList};

pub const GOLDEN_GAMMA: u64 = 0x9E37_79B9_7F4A_7C15;

pub fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

/// The state of `h(...)` after some arguments, so that a common prefix is hashed once.
#[derive(Clone, Copy, Debug)]
pub struct HashState(pub u64);

impl HashState {
    #[must_use]
    pub fn add_argument(self, argument: u64) -> Self {
        Self(mix_bits((self.0 ^ argument).wrapping_add(GOLDEN_GAMMA)))
    }

    /// `h(..., argument)`.
    pub fn draw_integer(self, argument: u64) -> u64 {
        self.add_argument(argument).0
    }

    /// `u(..., argument)`.
    pub fn draw_uniform(self, argument: u64) -> f64 {
        (self.draw_integer(argument) >> 11) as f64 / (1u64 << 53) as f64
    }

    /// The second half of `pick`.
    pub fn draw_from_range(self, range: IntegerRange) -> u64 {
        match range.high - range.low {
            0 => range.low,
            width => range.low + self.draw_integer(1) % (width + 1),
        }
    }

    /// `pick(list, ...)`.
    pub fn pick_integer(self, list: &WeightedList<IntegerRange>) -> u64 {
        self.draw_from_range(list.pick_entry(self.draw_uniform(0)))
    }
}

/// `zipf(n, s, u)` for one `n` and `s`.
#[derive(Clone, Copy, Debug)]
pub struct Zipf {
    count: u64,
    exponent: f64,
    /// `(n + 1)^(1 - s) - 1`.
    scale: f64,
}

impl Zipf {
    pub fn new(count: u64, exponent: f64) -> Self {
        Self { count, exponent, scale: (count as f64 + 1.0).powf(1.0 - exponent) - 1.0 }
    }

    pub fn get_rank(&self, uniform: f64) -> u64 {
        let position = if self.exponent == 1.0 {
            (self.count as f64 + 1.0).powf(uniform)
        } else {
            (1.0 + uniform * self.scale).powf(1.0 / (1.0 - self.exponent))
        };
        (position as u64).saturating_sub(1).min(self.count - 1)
    }
}
