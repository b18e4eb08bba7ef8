//! Decides when a read is hedged, and when a slow disk is bypassed. See journal/slow-cache-disk.md.
//!
//! Only the time for which the kernel blocks a read counts. It is sampled, so a wait for a thread of
//! the pool, a wait for a CPU and a pause of the process all leave the disk in use.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};
use tokio::time::sleep;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The latency limit of a lone read is half the latency of a download, within these bounds.
const MIN_LATENCY_LIMIT: Duration = Duration::from_millis(50);
const MAX_LATENCY_LIMIT: Duration = Duration::from_millis(400);
/// Concurrent reads share the disk's throughput, so their limit is multiplied by their number, up to this.
const MAX_CONCURRENCY_FACTOR: usize = 6;
/// A read is hedged no earlier than after this multiple of the limit of a lone read.
const MIN_HEDGE_FACTOR: usize = 4;
/// The disk is bypassed when the time with an overdue read, less the two credits below, reaches this.
const MAX_OVERDUE_DURATION: Duration = Duration::from_millis(300);
const CREDIT_PER_FAST_READ: Duration = Duration::from_millis(5);
const ELAPSED_TIME_CREDIT_DIVISOR: u32 = 20;
/// A bypass ends after this many consecutive probes within the limit.
const FAST_PROBE_COUNT: u32 = 3;
/// The interval doubles with each bypass that starts within `BACKOFF_RESET_DURATION` of the last.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const BACKOFF_RESET_DURATION: Duration = Duration::from_secs(60);
/// A write that ends within this time ends a stall of the writes.
const MAX_FAST_WRITE_DURATION: Duration = Duration::from_millis(100);
/// A shorter stall of the writes is not reported. Writeback causes such stalls on a healthy disk.
const MIN_REPORTED_STALL_DURATION: Duration = Duration::from_secs(10);

thread_local! {
    static THREAD_STAT_PATH: Arc<Path> = {
        let thread_directory = fs::read_link("/proc/thread-self").unwrap_or_default();
        PathBuf::from_iter([Path::new("/proc"), &thread_directory, Path::new("stat")]).into()
    };
}

/// One read on a thread of the pool.
#[derive(Default)]
pub(crate) struct MonitoredRead {
    blocked_sample_count: AtomicU64,
    hedge_signal: SetOnce<()>,
}

impl MonitoredRead {
    fn get_blocked_duration(&self) -> Duration {
        SAMPLE_INTERVAL * self.blocked_sample_count.load(Relaxed) as u32
    }
}

#[derive(Default)]
struct MonitorState {
    /// The reads that have a thread, and the `stat` file of that thread.
    running_reads: Vec<(Arc<MonitoredRead>, Arc<Path>)>,
    overdue_duration: Duration,
    writes_stalled_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct LatencyMonitor {
    state: Mutex<MonitorState>,
    read_started: Notify,
    is_bypassed: watch::Sender<bool>,
}

impl LatencyMonitor {
    pub(crate) fn is_bypassed(&self) -> bool {
        *self.is_bypassed.borrow()
    }

    pub(crate) async fn wait_for_bypass(&self, is_bypassed: bool) {
        drop(self.is_bypassed.subscribe().wait_for(|&current| current == is_bypassed).await);
    }

    /// Waits until another source should be asked for the value of `read`.
    pub(crate) async fn wait_for_hedge(&self, read: &MonitoredRead) {
        tokio::select! {
            _ = read.hedge_signal.wait() => {}
            () = self.wait_for_bypass(true) => {}
        }
    }

    /// Runs `operation`, the I/O of `read`, on the calling thread.
    pub(crate) fn run_read<T>(
        &self,
        read: &Arc<MonitoredRead>,
        operation: impl FnOnce() -> T,
    ) -> T {
        let stat_path = THREAD_STAT_PATH.with(Arc::clone);
        self.state.lock().running_reads.push((read.clone(), stat_path));
        self.read_started.notify_one();
        let output = operation();
        let mut state = self.state.lock();
        state.running_reads.retain(|(other, _)| !Arc::ptr_eq(other, read));
        if read.get_blocked_duration() < MIN_LATENCY_LIMIT {
            state.overdue_duration = state.overdue_duration.saturating_sub(CREDIT_PER_FAST_READ);
        }
        output
    }

    pub(crate) fn are_writes_stalled(&self) -> bool {
        self.state.lock().writes_stalled_at.is_some()
    }

    pub(crate) fn record_write_timeout(&self) {
        self.state.lock().writes_stalled_at.get_or_insert_with(Instant::now);
    }

    pub(crate) fn record_write(&self, duration: Duration) {
        if duration < MAX_FAST_WRITE_DURATION {
            self.state.lock().writes_stalled_at = None;
        }
    }

    /// Returns why the disk is not fully used, if that is so.
    pub(crate) fn describe_slowness(&self, has_queued_writes: bool) -> Option<&'static str> {
        if self.is_bypassed() {
            return Some("its reads are too slow, so it is bypassed until it recovers");
        }
        let stall_duration = self.state.lock().writes_stalled_at?.elapsed();
        (has_queued_writes && stall_duration >= MIN_REPORTED_STALL_DURATION)
            .then_some("its writes are too slow, so new chunks are not stored until it recovers")
    }

    /// Samples the reads, and probes a bypassed disk. `probe_disk` returns the duration of one read.
    pub(crate) async fn run_forever<F: Future<Output = Duration>>(
        &self,
        get_download_latency: impl Fn() -> Duration,
        probe_disk: impl Fn() -> F,
    ) {
        let get_limit = || (get_download_latency() / 2).clamp(MIN_LATENCY_LIMIT, MAX_LATENCY_LIMIT);
        let mut probe_interval = Duration::ZERO;
        loop {
            let started_at = Instant::now();
            self.wait_for_slow_reads(&get_limit).await;
            if started_at.elapsed() > BACKOFF_RESET_DURATION {
                probe_interval = Duration::ZERO;
            }
            probe_interval = (probe_interval * 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            self.is_bypassed.send_replace(true);
            let mut fast_count = 0;
            while fast_count < FAST_PROBE_COUNT {
                sleep(probe_interval).await;
                fast_count = if probe_disk().await < get_limit() { fast_count + 1 } else { 0 };
            }
            self.state.lock().overdue_duration = Duration::ZERO;
            self.is_bypassed.send_replace(false);
        }
    }

    async fn wait_for_slow_reads(&self, get_limit: &impl Fn() -> Duration) {
        loop {
            let started_at = Instant::now();
            if self.state.lock().running_reads.is_empty() {
                self.read_started.notified().await;
            }
            sleep(SAMPLE_INTERVAL).await;
            if self.sample_reads(get_limit(), started_at.elapsed()) >= MAX_OVERDUE_DURATION {
                return;
            }
        }
    }

    /// Takes one sample, `elapsed` after the previous one, and returns the overdue duration.
    fn sample_reads(&self, limit: Duration, elapsed: Duration) -> Duration {
        let reads = self.state.lock().running_reads.clone();
        let factor = reads.len().min(MAX_CONCURRENCY_FACTOR);
        let mut is_any_overdue = false;
        for (read, _) in reads.iter().filter(|(_, stat_path)| !is_runnable(stat_path)) {
            read.blocked_sample_count.fetch_add(1, Relaxed);
            is_any_overdue |= read.get_blocked_duration() > limit * factor as u32;
            if read.get_blocked_duration() > limit * factor.max(MIN_HEDGE_FACTOR) as u32 {
                read.hedge_signal.set(()).unwrap_or(());
            }
        }
        let overdue_duration = &mut self.state.lock().overdue_duration;
        *overdue_duration = overdue_duration.saturating_sub(elapsed / ELAPSED_TIME_CREDIT_DIVISOR);
        *overdue_duration += SAMPLE_INTERVAL * u32::from(is_any_overdue);
        *overdue_duration
    }
}

/// Returns whether the thread of `stat_path` is running or waits for a CPU.
fn is_runnable(stat_path: &Path) -> bool {
    let stat = fs::read_to_string(stat_path).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('R'))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize};
    use std::thread;

    use super::*;

    /// Takes `sample_count` samples of `read_count` blocked or runnable reads, and returns the number
    /// of hedged reads and whether the disk would be bypassed.
    fn sample_waiting_reads(
        read_count: usize,
        sample_count: usize,
        is_blocked: bool,
    ) -> (usize, bool) {
        let (monitor, is_done) = (LatencyMonitor::default(), AtomicBool::new(false));
        let reads: Vec<Arc<MonitoredRead>> = (0..read_count).map(|_| Arc::default()).collect();
        let started_count = AtomicUsize::new(0);
        let run_read = |read| {
            monitor.run_read(read, || {
                started_count.fetch_add(1, Relaxed);
                while !is_done.load(Relaxed) {
                    if is_blocked { thread::park() } else { std::hint::spin_loop() }
                }
            })
        };
        let overdue_duration = thread::scope(|scope| {
            let threads: Vec<_> = reads.iter().map(|read| scope.spawn(|| run_read(read))).collect();
            let is_waiting = |(_, path): &(_, Arc<Path>)| is_runnable(path) != is_blocked;
            let list_reads = || monitor.state.lock().running_reads.clone();
            while started_count.load(Relaxed) < read_count
                || list_reads().into_iter().filter(is_waiting).count() < read_count
            {
                thread::sleep(Duration::from_millis(1));
            }
            let samples =
                (0..sample_count).map(|_| monitor.sample_reads(MIN_LATENCY_LIMIT, SAMPLE_INTERVAL));
            let overdue_duration = samples.max();
            is_done.store(true, Relaxed);
            threads.iter().for_each(|handle| handle.thread().unpark());
            overdue_duration.unwrap()
        });
        let hedged_count = reads.iter().filter(|read| read.hedge_signal.initialized()).count();
        (hedged_count, overdue_duration >= MAX_OVERDUE_DURATION)
    }

    #[test]
    fn a_blocked_read_is_hedged_and_then_the_disk_is_bypassed() {
        assert_eq!(sample_waiting_reads(1, 9, true), (0, false));
        assert_eq!(sample_waiting_reads(1, 14, true), (1, false));
        assert_eq!(sample_waiting_reads(1, 25, true), (1, true));
    }

    #[test]
    fn concurrent_reads_have_a_higher_limit() {
        assert_eq!(sample_waiting_reads(16, 14, true), (0, false));
        assert_eq!(sample_waiting_reads(16, 40, true), (16, true));
    }

    #[test]
    fn a_read_that_waits_for_a_cpu_is_never_hedged() {
        assert_eq!(sample_waiting_reads(1, 500, false), (0, false));
    }
}
