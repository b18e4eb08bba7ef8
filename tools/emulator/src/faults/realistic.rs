//! The realistic profile. The README has the basis of each value.

use std::collections::HashMap;
use std::f64::consts::TAU;
use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use s3s::S3ErrorCode;

use crate::request::{Operation, RequestSummary};

pub const PREFIX_READ_RATE: u32 = 5500;
pub const PREFIX_WRITE_RATE: u32 = 3500;
const STALL_PROBABILITY: f64 = 0.001;
const STALL_DURATION: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
const THROTTLING_PROBABILITY: f64 = 0.001;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// When the running conditional PUT of each key is applied.
#[derive(Default)]
pub struct RunningWrites(Mutex<HashMap<String, Instant>>);

impl RunningWrites {
    /// Reserves `key` for `duration`, or returns false if it is reserved.
    fn try_reserve_key(&self, key: &str, duration: Duration) -> bool {
        let (mut end_times, now) = (self.0.lock(), Instant::now());
        end_times.retain(|_, end_time| *end_time > now);
        let is_free = !end_times.contains_key(key);
        end_times.entry(key.to_owned()).or_insert(now + duration);
        is_free
    }
}

/// The Box-Muller transform.
fn draw_standard_normal(generator: &mut SmallRng) -> f64 {
    let [radius, angle]: [f64; 2] = generator.random();
    (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos()
}

/// Returns the latency of a request, and its error if the store refuses it.
pub fn draw_behavior(
    summary: &RequestSummary,
    running_writes: &RunningWrites,
    generator: &mut SmallRng,
) -> (Duration, Option<S3ErrorCode>) {
    let (median_ms, p99_ms): (f64, f64) = match summary.operation {
        Operation::GetObject if summary.is_conditional => (10.0, 28.0),
        Operation::GetObject | Operation::HeadObject => (26.0, 80.0),
        _ => (64.0, 150.0),
    };
    let exponent = draw_standard_normal(generator) / NORMAL_P99;
    let latency = Duration::from_secs_f64(median_ms * (p99_ms / median_ms).powf(exponent) / 1e3);
    let stall =
        generator.random_bool(STALL_PROBABILITY).then(|| generator.random_range(STALL_DURATION));
    let is_conditional_put = summary.operation == Operation::PutObject && summary.is_conditional;
    let refusal = if generator.random_bool(THROTTLING_PROBABILITY) {
        Some(S3ErrorCode::SlowDown)
    } else if is_conditional_put && !running_writes.try_reserve_key(&summary.key, latency / 2) {
        Some(S3ErrorCode::ConditionalRequestConflict)
    } else {
        None
    };
    (latency + stall.unwrap_or_default(), refusal)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::faults::random::create_generator;

    #[test]
    fn reads_have_the_documented_distribution() {
        let summary = RequestSummary::new(&http::Request::get("/b/key").body(()).unwrap(), "a");
        let (writes, mut generator) = (RunningWrites::default(), create_generator(0, "a"));
        let (mut latencies, refusals): (Vec<_>, Vec<_>) =
            (0..100_000).map(|_| draw_behavior(&summary, &writes, &mut generator)).unzip();
        latencies.sort();
        assert!((25..27).contains(&latencies[50_000].as_millis()));
        assert!((76..86).contains(&latencies[99_000].as_millis()));
        let stall_count = latencies.iter().filter(|latency| latency.as_secs() > 0).count();
        assert!((60..140).contains(&stall_count));
        assert!((60..140).contains(&refusals.iter().flatten().count()));
    }

    #[test]
    fn a_key_is_reserved_for_the_duration_of_its_write() {
        let writes = RunningWrites::default();
        assert!(writes.try_reserve_key("a", Duration::ZERO));
        assert!(writes.try_reserve_key("a", Duration::from_secs(3600)));
        assert!(!writes.try_reserve_key("a", Duration::ZERO));
        assert!(writes.try_reserve_key("b", Duration::ZERO));
    }
}
