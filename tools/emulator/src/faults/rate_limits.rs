//! Request rate limits for the whole store, for each prefix and for each key.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

/// A bucket holds the tokens of this interval, so one that has been unused for as long is full.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// The requests that share a limit. Narrower scopes are checked first.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum Scope {
    Key,
    Prefix,
    Store,
}

impl Scope {
    fn get_bucket_name(self, key: &str) -> &str {
        match self {
            Self::Key => key,
            Self::Prefix => key.rsplit_once('/').map_or("", |(prefix, _)| prefix),
            Self::Store => "",
        }
    }
}

/// The token buckets of one scope.
struct Limit {
    rate: f64,
    /// The token count and the time of the last refill, by name.
    buckets: HashMap<String, (f64, Instant)>,
}

impl Limit {
    fn acquire_token(&mut self, name: &str) -> bool {
        let now = Instant::now();
        if self.buckets.len() == self.buckets.capacity() {
            self.buckets.retain(|_, (_, refilled_at)| now - *refilled_at < BURST_DURATION);
        }
        let (token_count, refilled_at) =
            self.buckets.entry(name.to_owned()).or_insert((self.rate, now));
        let refill = (now - *refilled_at).as_secs_f64() * self.rate;
        (*token_count, *refilled_at) = ((*token_count + refill).min(self.rate), now);
        let is_available = *token_count >= 1.0;
        *token_count -= f64::from(is_available);
        is_available
    }
}

/// The limits of reads or of writes.
#[derive(Default)]
pub struct RateLimits(BTreeMap<Scope, Limit>);

impl RateLimits {
    /// A `rate` of 0 removes the limit of `scope`, and `None` keeps it.
    pub fn set_rate(&mut self, scope: Scope, rate: Option<u32>) {
        match rate {
            None => None,
            Some(0) => self.0.remove(&scope),
            Some(rate) => {
                self.0.insert(scope, Limit { rate: rate.into(), buckets: HashMap::new() })
            }
        };
    }

    /// Fails with the scope of the first limit that does not admit a request for `key`. A bulk delete
    /// has an empty `key`, and counts for no key.
    pub fn acquire_tokens(&mut self, key: &str) -> Result<(), Scope> {
        let mut limits =
            self.0.iter_mut().filter(|(scope, _)| **scope != Scope::Key || !key.is_empty());
        limits.try_for_each(|(&scope, limit)| {
            limit.acquire_token(scope.get_bucket_name(key)).then_some(()).ok_or(scope)
        })
    }
}
