//! Seeded random number generators.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::SeedableRng;
use rand::rngs::SmallRng;

/// Creates the generator of one `stream`, such as a client or a rule. Its sequence does not depend
/// on the order in which the requests of other streams arrive.
pub fn create_generator(seed: u64, stream: impl Hash) -> SmallRng {
    let mut hasher = DefaultHasher::new();
    (seed, stream).hash(&mut hasher);
    SmallRng::seed_from_u64(hasher.finish())
}
