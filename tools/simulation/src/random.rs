//! The seeded random number generator that all parts of one run share.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};

pub(crate) struct Random(Mutex<Xoshiro256PlusPlus>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    pub fn generate_number(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    pub fn generate_index(&self, length: usize) -> usize {
        self.generate_number(0..length as u64) as usize
    }

    pub fn generate_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// Returns a duration below `limit`, in whole milliseconds.
    pub fn generate_duration(&self, limit: Duration) -> Duration {
        Duration::from_millis(self.generate_number(0..limit.as_millis().max(1) as u64))
    }

    pub fn generate_bytes(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.lock().fill_bytes(&mut bytes);
        bytes
    }

    pub fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        values[self.generate_index(values.len())]
    }
}
