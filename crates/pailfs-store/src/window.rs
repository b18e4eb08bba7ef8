//! How many bytes may be in flight in one direction of the link.
//!
//! The limit is what the link has been seen to transfer in [`DRAIN_TIME`]. More would not raise the
//! throughput, and would make polls and commits compete with more connections for the link. The
//! limit rises as soon as bytes arrive faster, and falls only when a request is slow, so an idle
//! period does not delay the next burst.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

const DRAIN_TIME: Duration = Duration::from_secs(2);
/// The time constant of the measured rate. A latency-bound burst raises the limit by a factor of
/// `DRAIN_TIME / RATE_TIME_CONSTANT` in each round trip.
const RATE_TIME_CONSTANT: Duration = Duration::from_millis(400);
/// Applies until the link has been measured: 32 blocks of DuckDB's default size, or 4 log objects.
const INITIAL_LIMIT_BYTES: u64 = 8 << 20;
/// Until the first slow request the limit is this many times higher, to open a fast link sooner.
const STARTUP_GAIN: u64 = 4;
/// Below this rate the requests in flight wait for the store, and not for the link.
const IDLE_BYTES_PER_SECOND: f64 = 50e3;
/// A larger request counts as this size, since it is still one connection. It is also the lowest
/// limit.
const MAX_REQUEST_COST: u64 = 2 << 20;
/// How long the link counts as saturated after a slow request.
const SLOW_REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// A link that carries less than its peak rate divided by this is underused.
const UNDERUSE_DIVISOR: f64 = 8.0;
/// A link that gives each request this many bytes a second is fast.
pub(crate) const FAST_BYTES_PER_SECOND: f64 = 10e6;

/// A request waits only for requests of its own queue and of earlier ones.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// The uploads of small syncs, which must not wait for a bulk load.
    SmallUpload,
    Foreground,
    Scan,
    Background,
}

const QUEUE_COUNT: usize = 4;

impl Queue {
    pub fn select_foreground(is_write: bool, byte_count: u64) -> Self {
        if is_write && byte_count < MAX_REQUEST_COST { Self::SmallUpload } else { Self::Foreground }
    }
}

/// What a slow request means on this link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkState {
    /// Every request is slow, and a duplicate would take bandwidth from the others.
    Saturated,
    /// The link has capacity for another request at [`FAST_BYTES_PER_SECOND`].
    Fast,
    Unknown,
}

pub(crate) struct Window {
    state: Mutex<State>,
    /// Held by the first waiter of each queue. The lock is fair.
    queue_heads: [tokio::sync::Mutex<()>; QUEUE_COUNT],
    changed: Notify,
}

struct State {
    limit_bytes: u64,
    in_flight_bytes: [u64; QUEUE_COUNT],
    request_count: u32,
    waiter_counts: [usize; QUEUE_COUNT],
    /// An exponentially weighted average, as of `measured_at`.
    bytes_per_second: f64,
    measured_at: Instant,
    peak_bytes_per_second: f64,
    admitted_at: Instant,
    slow_request_at: Option<Instant>,
}

impl State {
    fn get_rate(&self, now: Instant) -> f64 {
        self.bytes_per_second
            * (-(now - self.measured_at).div_duration_f64(RATE_TIME_CONSTANT)).exp()
    }

    fn get_gain(&self) -> u64 {
        if self.slow_request_at.is_none() { STARTUP_GAIN } else { 1 }
    }

    fn try_admit(&mut self, queue_index: usize, cost: u64) -> bool {
        let is_admitted = self.waiter_counts[..queue_index].iter().all(|&count| count == 0)
            && self.in_flight_bytes[..=queue_index].iter().sum::<u64>() < self.limit_bytes;
        if is_admitted {
            self.in_flight_bytes[queue_index] += cost;
            self.request_count += 1;
            self.admitted_at = Instant::now();
        }
        is_admitted
    }
}

/// A request's share of the window.
pub(crate) struct WindowPermit<'a> {
    window: &'a Window,
    queue_index: usize,
    cost: u64,
}

struct Waiter<'a> {
    window: &'a Window,
    queue_index: usize,
}

/// Whether a request of `expected_bytes` that has transferred `byte_count` in `elapsed` gets less
/// bandwidth than the limit is meant to leave for it.
pub(crate) fn is_slow_request(expected_bytes: u64, byte_count: u64, elapsed: Duration) -> bool {
    let drain_count = elapsed.div_duration_f64(DRAIN_TIME);
    drain_count > 1.0
        && (byte_count as f64) < expected_bytes.min(MAX_REQUEST_COST) as f64 * drain_count
}

impl Default for Window {
    fn default() -> Self {
        let state = State {
            limit_bytes: INITIAL_LIMIT_BYTES,
            in_flight_bytes: [0; QUEUE_COUNT],
            request_count: 0,
            waiter_counts: [0; QUEUE_COUNT],
            bytes_per_second: 0.0,
            measured_at: Instant::now(),
            peak_bytes_per_second: 0.0,
            admitted_at: Instant::now(),
            slow_request_at: None,
        };
        Self { state: Mutex::new(state), queue_heads: Default::default(), changed: Notify::new() }
    }
}

impl Window {
    pub async fn acquire(&self, queue: Queue, byte_count: u64) -> WindowPermit<'_> {
        let (queue_index, cost) = (queue as usize, byte_count.min(MAX_REQUEST_COST));
        let create_permit = || WindowPermit { window: self, queue_index, cost };
        let _waiter = {
            let mut state = self.state.lock();
            if state.waiter_counts[queue_index] == 0 && state.try_admit(queue_index, cost) {
                return create_permit();
            }
            state.waiter_counts[queue_index] += 1;
            Waiter { window: self, queue_index }
        };
        let _queue_head = self.queue_heads[queue_index].lock().await;
        loop {
            let changed = pin!(self.changed.notified());
            if self.state.lock().try_admit(queue_index, cost) {
                return create_permit();
            }
            changed.await;
        }
    }

    /// Records that `byte_count` more bytes have crossed the link. See [`is_slow_request`].
    pub fn record_transfer(&self, byte_count: u64, is_slow: bool) {
        let mut state = self.state.lock();
        let now = Instant::now();
        state.bytes_per_second =
            state.get_rate(now) + byte_count as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        state.measured_at = now;
        state.peak_bytes_per_second = state.peak_bytes_per_second.max(state.bytes_per_second);
        if is_slow {
            state.slow_request_at = Some(now);
        }
        let drained_bytes = (state.bytes_per_second * DRAIN_TIME.as_secs_f64()) as u64;
        let limit_bytes = MAX_REQUEST_COST + drained_bytes * state.get_gain();
        if limit_bytes > state.limit_bytes {
            state.limit_bytes = limit_bytes;
            drop(state);
            self.changed.notify_waiters();
        } else if is_slow {
            state.limit_bytes = limit_bytes;
        }
    }

    /// Records the reply to a poll. If the link works and is idle although the window is mostly
    /// full, the store is holding those requests, and they must not keep others waiting.
    pub fn record_poll_reply(&self) {
        let mut state = self.state.lock();
        if state.in_flight_bytes.iter().sum::<u64>() > state.limit_bytes / 2
            && state.admitted_at.elapsed() > RATE_TIME_CONSTANT
            && state.get_rate(Instant::now()) < IDLE_BYTES_PER_SECOND
        {
            state.limit_bytes *= 4;
            drop(state);
            self.changed.notify_waiters();
        }
    }

    /// Whether all requests together transfer almost nothing, or far less than the link has carried.
    /// A slow request is then more likely slowed by its own connection than by the link.
    pub fn is_underused(&self) -> bool {
        let state = self.state.lock();
        state.get_rate(Instant::now())
            < IDLE_BYTES_PER_SECOND.max(state.peak_bytes_per_second / UNDERUSE_DIVISOR)
    }

    pub fn get_link_state(&self) -> LinkState {
        let state = self.state.lock();
        let drained_bytes = state.limit_bytes / state.get_gain();
        let is_busy = state.in_flight_bytes.iter().sum::<u64>() > drained_bytes / 4
            && state.measured_at.elapsed() < RATE_TIME_CONSTANT;
        let bytes_per_second = drained_bytes as f64 / DRAIN_TIME.as_secs_f64();
        if is_busy || state.slow_request_at.is_some_and(|at| at.elapsed() < SLOW_REQUEST_LIFETIME) {
            LinkState::Saturated
        } else if bytes_per_second >= f64::from(state.request_count + 1) * FAST_BYTES_PER_SECOND {
            LinkState::Fast
        } else {
            LinkState::Unknown
        }
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.in_flight_bytes[self.queue_index] -= self.cost;
        state.request_count -= 1;
        drop(state);
        self.window.changed.notify_waiters();
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.window.state.lock().waiter_counts[self.queue_index] -= 1;
        self.window.changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    fn fill_queue(window: &Window, queue: Queue) -> Vec<WindowPermit<'_>> {
        std::iter::from_fn(|| window.acquire(queue, 8 << 20).now_or_never()).collect()
    }

    async fn transfer_for_seconds(window: &Window, bytes_per_second: u64, is_slow: bool) {
        for _ in 0..300 {
            sleep(Duration::from_millis(10)).await;
            window.record_transfer(bytes_per_second / 100, is_slow);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_follows_the_rate_and_survives_an_idle_period() {
        let window = Window::default();
        assert_eq!(fill_queue(&window, Queue::Foreground).len(), 4);
        transfer_for_seconds(&window, 100 << 20, false).await;
        sleep(Duration::from_secs(60)).await;
        window.record_transfer(1, false);
        assert!((400..410).contains(&fill_queue(&window, Queue::Foreground).len()));
        assert_eq!(window.get_link_state(), LinkState::Fast);
        transfer_for_seconds(&window, 625_000, true).await;
        assert_eq!(fill_queue(&window, Queue::Foreground).len(), 2);
        assert_eq!(window.get_link_state(), LinkState::Saturated);
    }

    #[tokio::test]
    async fn a_request_waits_only_for_its_own_and_earlier_queues() {
        let window = Window::default();
        let queues = [Queue::Background, Queue::Foreground, Queue::SmallUpload];
        let [background, foreground, small] = queues.map(|queue| fill_queue(&window, queue));
        assert_eq!([background.len(), foreground.len(), small.len()], [4, 4, 4]);
        drop(background);
        assert!(fill_queue(&window, Queue::Background).is_empty());
    }
}
