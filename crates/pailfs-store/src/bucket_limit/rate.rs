//! Finds the rate of a bucket's limit.
//!
//! - There is **no limit** until about half of the requests of many volumes are throttled.
//! - **Converging**, the rate is a little above that of the recent successes. The margin is larger for a
//!   more urgent backlog, so a daemon with background work yields to one with queries. Without
//!   throttling, the rate rises ever faster, until no request waits.
//! - **Testing**, it rises until the throttled fraction does. If that never happens, the throttling does
//!   not depend on the rate, and the limit ends.

use std::time::Duration;

use tokio::time::Instant;

use super::queues::Class;

const ROUND_DURATION: Duration = Duration::from_millis(500);
/// Under a limit, a round lasts until it has this many replies, or [`MAX_ROUND_DURATION`].
const MIN_REPLY_COUNT: f64 = 16.0;
const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);
/// The weight of the last round in the moving averages.
const SMOOTHING: f64 = 0.5;
/// The rate converges at this score, to which a throttled sample adds one...
const MAX_SCORE: f64 = 24.0;
/// ...and from which a success subtracts so much that it rises above this throttled fraction...
const TOLERATED_FRACTION: f64 = 0.43;
/// ...if this many volumes are throttled in one round. Fewer are left to their own limits.
const MIN_VOLUME_COUNT: u32 = 8;
const MIN_RATE: f64 = 4.0;
/// A round with a smaller throttled fraction is unthrottled.
const MAX_UNTHROTTLED_FRACTION: f64 = 0.02;
/// The increase of the rate in an unthrottled round, after those of [`Margins::slow_round_count`].
const GROWTH_FACTORS: [f64; 5] = [1.2, 1.5, 2.0, 2.0, 4.0];
/// The limit ends after this many consecutive unthrottled rounds in which no request has waited.
const IDLE_ROUND_COUNT: u32 = 4;
/// The limit also ends if requests have waited for this long without any reply, so that an outage is
/// detected on time.
const MAX_SILENCE: Duration = Duration::from_secs(1);
/// A test begins if the throttled fraction has stayed above this one...
const MAX_CONVERGED_FRACTION: f64 = 0.3;
/// ...for this long, although the rate has fallen in each round...
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// ...and otherwise after this time.
const MAX_CONVERGING_DURATION: Duration = Duration::from_secs(30);
/// A test multiplies the rate by this in each round...
const TEST_GROWTH_FACTOR: f64 = 1.5;
/// ...until the fraction of successes has fallen to this part of that before the test.
const TEST_SUCCESS_RATIO: f64 = 0.8;
/// After a test that has found no limit, a new one needs a higher throttled fraction for this long.
const TOLERANCE_DURATION: Duration = Duration::from_secs(15);
/// The fraction of successes must then fall to this part of that in the test.
const TOLERATED_SUCCESS_RATIO: f64 = 0.65;

#[derive(Clone, Copy)]
pub(super) struct Reply {
    pub is_throttled: bool,
    /// Whether the request has counted against the rate.
    pub is_paced: bool,
    /// Whether it was past its pacing deadline, as a heartbeat always is.
    pub is_exempt: bool,
    /// Whether it is the round's first reply to a volume that has been throttled recently.
    pub is_sample: bool,
}

struct Round {
    started_at: Instant,
    success_count: f64,
    paced_success_count: f64,
    paced_reply_count: f64,
    exempt_reply_count: f64,
    throttled_volume_count: u32,
    /// The most urgent class that was left waiting at the last admission.
    backlog: Option<Class>,
}

impl Default for Round {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            success_count: 0.0,
            paced_success_count: 0.0,
            paced_reply_count: 0.0,
            exempt_reply_count: 0.0,
            throttled_volume_count: 0,
            backlog: None,
        }
    }
}

impl Round {
    fn get_throttled_fraction(&self) -> f64 {
        (self.paced_reply_count - self.paced_success_count) / self.paced_reply_count.max(1.0)
    }

    fn get_margins(&self) -> Margins {
        let (factor, increase, slow_round_count) = match self.backlog {
            Some(Class::Control) => (1.16, 4.0, 1),
            Some(Class::Foreground | Class::Scan) => (1.15, 2.0, 1),
            Some(Class::Poll) | None => (1.07, 1.0, 3),
            Some(Class::Background) => (1.02, 0.5, 12),
        };
        Margins { factor, increase, slow_round_count }
    }
}

/// How far the rate exceeds the successes.
struct Margins {
    /// The requests for each success.
    factor: f64,
    /// The further requests a second, which lead daemons to equal shares.
    increase: f64,
    /// For this many consecutive unthrottled rounds, the rate grows only by `factor`. A store allows a
    /// burst, so they do not show that its limit has ended.
    slow_round_count: usize,
}

struct Limit {
    requests_per_second: f64,
    /// The moving averages of the paced requests. A test does not change them.
    success_rate: f64,
    throttled_fraction: f64,
    /// When the next test begins or the current one has begun.
    test_at: Instant,
    /// When the throttled fraction was last at most [`MAX_CONVERGED_FRACTION`], or a test has ended.
    converged_at: Instant,
    unthrottled_round_count: usize,
    idle_round_count: u32,
}

impl Limit {
    fn new(success_rate: f64) -> Self {
        Self {
            requests_per_second: success_rate.max(MIN_RATE),
            success_rate,
            throttled_fraction: 0.0,
            test_at: Instant::now() + MAX_CONVERGING_DURATION,
            converged_at: Instant::now(),
            unthrottled_round_count: 0,
            idle_round_count: 0,
        }
    }

    fn update_converging(&mut self, round: &Round) {
        let (fraction, margins) = (round.get_throttled_fraction(), round.get_margins());
        let success_rate = round.paced_success_count / round.started_at.elapsed().as_secs_f64();
        self.success_rate += SMOOTHING * (success_rate - self.success_rate);
        self.throttled_fraction += SMOOTHING * (fraction - self.throttled_fraction);
        let next_rate = (self.success_rate * margins.factor + margins.increase).max(MIN_RATE);
        let rate = &mut self.requests_per_second;
        if fraction > MAX_UNTHROTTLED_FRACTION {
            *rate = if (1.0 - fraction) * margins.factor > 1.0 {
                rate.max(next_rate)
            } else {
                next_rate
            };
            (self.unthrottled_round_count, self.idle_round_count) = (0, 0);
        } else if round.backlog.is_some() {
            let index = self.unthrottled_round_count.checked_sub(margins.slow_round_count);
            let get_factor = |index: usize| GROWTH_FACTORS[index.min(GROWTH_FACTORS.len() - 1)];
            *rate *= index.map_or(margins.factor, get_factor);
            (self.unthrottled_round_count, self.idle_round_count) =
                (self.unthrottled_round_count + 1, 0);
        } else {
            self.idle_round_count += 1;
        }
        if self.throttled_fraction <= MAX_CONVERGED_FRACTION {
            self.converged_at = Instant::now();
        } else if self.converged_at.elapsed() >= MAX_OVERLOAD_DURATION {
            self.test_at = Instant::now();
        }
    }

    fn update_testing(&mut self, round: &Round) {
        let expected_count = round.paced_reply_count * (1.0 - self.throttled_fraction);
        let deviation = (expected_count * self.throttled_fraction).sqrt();
        if round.paced_success_count < expected_count * TEST_SUCCESS_RATIO - 2.0 * deviation {
            // The test's further successes were those of other daemons.
            *self = Self::new(self.success_rate);
        } else if round.backlog.is_some() {
            (self.requests_per_second, self.idle_round_count) =
                (self.requests_per_second * TEST_GROWTH_FACTOR, 0);
        } else {
            self.idle_round_count += 1;
        }
    }
}

#[derive(Default)]
pub(super) struct Rate {
    limit: Option<Limit>,
    /// A cumulative sum of the evidence for a limit on the bucket.
    score: f64,
    /// Replaces [`TOLERATED_FRACTION`] until the given time.
    tolerance: Option<(f64, Instant)>,
    round: Round,
    round_index: u64,
    /// The successes a second in the previous round, paced or not.
    previous_success_rate: f64,
    /// Whether the previous round had more exempt requests than successes.
    is_filled_by_exempt_requests: bool,
    /// When a request was first left waiting after the last reply.
    silent_since: Option<Instant>,
}

impl Rate {
    /// Returns the requests a second, or `None` if there is no limit.
    pub fn get_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.requests_per_second)
    }

    /// Whether a request that yields would only leave more of the store's limit to exempt ones.
    pub fn is_filled_by_exempt_requests(&self) -> bool {
        self.is_filled_by_exempt_requests
    }

    pub fn get_round_index(&self) -> u64 {
        self.round_index
    }

    pub fn record_backlog(&mut self, backlog: Option<Class>) {
        self.round.backlog = backlog;
        self.silent_since = backlog.map(|_| self.silent_since.unwrap_or_else(Instant::now));
        if self.silent_since.take_if(|time| time.elapsed() >= MAX_SILENCE).is_some() {
            self.limit = None;
        }
    }

    pub fn record_reply(&mut self, Reply { is_throttled, is_paced, is_exempt, is_sample }: Reply) {
        self.silent_since = None;
        let round = &mut self.round;
        round.success_count += f64::from(!is_throttled);
        round.paced_success_count += f64::from(is_paced && !is_throttled);
        round.paced_reply_count += f64::from(is_paced);
        round.exempt_reply_count += f64::from(is_exempt);
        if !is_sample || self.limit.is_some() {
            return;
        }
        round.throttled_volume_count += u32::from(is_throttled);
        let tolerance = self.tolerance.filter(|&(_, ends_at)| Instant::now() < ends_at);
        let fraction = tolerance.map_or(TOLERATED_FRACTION, |(fraction, _)| fraction);
        let increase = if is_throttled { 1.0 } else { -fraction / (1.0 - fraction) };
        self.score = (self.score + increase).clamp(0.0, MAX_SCORE);
        if self.score >= MAX_SCORE && round.throttled_volume_count >= MIN_VOLUME_COUNT {
            // The previous round stands in for the remainder of this one.
            let remainder = ROUND_DURATION.saturating_sub(round.started_at.elapsed());
            let success_count =
                round.success_count + self.previous_success_rate * remainder.as_secs_f64();
            self.limit = Some(Limit::new(success_count / ROUND_DURATION.as_secs_f64()));
            (self.score, self.round) = (0.0, Round::default());
        }
    }

    pub fn end_round_if_due(&mut self) {
        let duration = self.round.started_at.elapsed();
        let needs_replies = self.limit.is_some() && self.round.paced_reply_count < MIN_REPLY_COUNT;
        if duration < if needs_replies { MAX_ROUND_DURATION } else { ROUND_DURATION } {
            return;
        }
        let round = std::mem::take(&mut self.round);
        self.round_index += 1;
        self.previous_success_rate = round.success_count / duration.as_secs_f64();
        self.is_filled_by_exempt_requests = round.exempt_reply_count > round.success_count;
        let Some(limit) = &mut self.limit else { return };
        let is_testing = limit.test_at <= Instant::now();
        match is_testing {
            true => limit.update_testing(&round),
            false => limit.update_converging(&round),
        }
        if limit.idle_round_count >= IDLE_ROUND_COUNT {
            let is_heavy = is_testing && limit.throttled_fraction > MAX_CONVERGED_FRACTION;
            let fraction = 1.0 - (1.0 - limit.throttled_fraction) * TOLERATED_SUCCESS_RATIO;
            self.tolerance = is_heavy.then(|| (fraction, Instant::now() + TOLERANCE_DURATION));
            self.limit = None;
        }
    }
}
