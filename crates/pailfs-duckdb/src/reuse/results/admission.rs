//! Decides which executions record their result.
//!
//! A result that is recorded at its first request saves an execution if a second request follows.
//! Traffic that never repeats would only pay for that, so such recordings spend **credits**, which
//! their hits earn back.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use crate::reuse::Key;

const MAX_CREDIT_COUNT: u32 = 256;
/// A hit saves about as much as this many recordings cost.
const CREDITS_PER_HIT: u32 = 16;
/// One in this many keys needs no credit. They are the same in every process, so they also reveal
/// requests that repeat only between processes.
const SAMPLING_INTERVAL: u128 = 32;
const MAX_CHEAP_DURATION: Duration = Duration::from_millis(100);

/// The admission state of one instance.
pub struct Admission {
    credit_count: AtomicU32,
}

impl Default for Admission {
    fn default() -> Self {
        Self { credit_count: AtomicU32::new(MAX_CREDIT_COUNT) }
    }
}

fn needs_no_credit(key: Key, request_count: u32) -> bool {
    request_count > 1 || (key >> 32).is_multiple_of(SAMPLING_INTERVAL)
}

/// Whether a result whose execution took `duration` should leave the cache once it is unused.
pub fn is_cheap_execution(duration: Duration) -> bool {
    duration < MAX_CHEAP_DURATION
}

impl Admission {
    /// Whether [`Self::admit_request`] can return true. If not, a request skips even its lookup.
    pub fn may_admit_request(&self, key: Key, request_count: u32) -> bool {
        needs_no_credit(key, request_count) || self.credit_count.load(Relaxed) > 0
    }

    /// Whether a miss should ask the daemon, and record its result. `request_count` includes it.
    pub fn admit_request(&self, key: Key, request_count: u32) -> bool {
        needs_no_credit(key, request_count)
            || self
                .credit_count
                .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1))
                .is_ok()
    }

    /// Records a hit. Only a key's first two requests gain from a recording at a first request.
    pub fn record_hit(&self, request_count: u32) {
        if request_count <= 2 {
            let count = self.credit_count.load(Relaxed) + CREDITS_PER_HIT;
            self.credit_count.store(count.min(MAX_CREDIT_COUNT), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reuse::compute_key;

    fn count_admitted(admission: &Admission, numbers: std::ops::Range<u32>) -> usize {
        numbers
            .filter(|number| admission.admit_request(compute_key(&number.to_le_bytes()), 1))
            .count()
    }

    #[test]
    fn unique_requests_are_only_sampled_until_a_hit() {
        let admission = Admission::default();
        assert_eq!(count_admitted(&admission, 0..200), 200);
        count_admitted(&admission, 200..1000);
        assert!((200..450).contains(&count_admitted(&admission, 1000..11_000)));
        assert!(admission.admit_request(1 << 32, 2));
        admission.record_hit(3);
        assert!(!admission.admit_request(1 << 32, 1));
        assert!(!admission.may_admit_request(1 << 32, 1));
        admission.record_hit(2);
        assert!(admission.may_admit_request(1 << 32, 1));
        assert_eq!(count_admitted(&admission, 20_000..20_016), 16);
    }
}
