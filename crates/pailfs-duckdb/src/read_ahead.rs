//! The threads that load the blocks ahead of one table scan.
//!
//! A load can wait for the store for minutes, so it never runs in a pool that other queries need.
//!
//! 1. A scan with a queued load has at least one thread, whatever other scans wait for.
//! 2. The threads beyond each scan's first come from one [`ThreadBudget`].
//! 3. A thread exits when its scan's queue is empty, and its wait ends when the scan or the query does.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use pailfs_client::{Error, ErrorKind, run_with_wait_check};
use parking_lot::Mutex;

/// How many threads one thread starts before it continues. Each of them starts further ones.
const MAX_START_COUNT: usize = 2;

/// The loads that a scan has queued.
pub trait LoadQueue: Send + Sync {
    /// Returns the number of loads that have not started.
    fn count_loads(&self) -> usize;
    /// Runs the next load, if there is one. The scan gets its error.
    fn run_load(&self);
    /// Whether the scan's query has ended, and waits for its remaining work.
    fn is_query_cancelled(&self) -> bool;
}

/// Counts the threads of all scans of a DuckDB instance, except each scan's first.
#[derive(Default)]
pub struct ThreadBudget(AtomicUsize);

/// The threads of one scan. Dropping it ends their loads, and waits for them.
pub struct ReadAheadThreads(Arc<Shared>);

struct Shared {
    queue: Box<dyn LoadQueue>,
    budget: Arc<ThreadBudget>,
    max_extra_thread_count: usize,
    is_stopped: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The threads that will check the queue again.
    thread_count: usize,
    /// Those of them that have not checked it yet.
    starting_count: usize,
    handles: Vec<JoinHandle<()>>,
}

impl ReadAheadThreads {
    /// Starts no thread. `max_extra_thread_count` is this scan's limit for `budget`.
    pub fn new(
        queue: Box<dyn LoadQueue>,
        budget: Arc<ThreadBudget>,
        max_extra_thread_count: usize,
    ) -> Self {
        let (is_stopped, state) = Default::default();
        Self(Arc::new(Shared { queue, budget, max_extra_thread_count, is_stopped, state }))
    }

    /// To be called after the scan has queued loads. Fails if they have no thread and none can start.
    pub fn start_threads(&self) -> io::Result<()> {
        let mut state = self.0.state.lock();
        let load_count = self.0.queue.count_loads();
        self.0.start_threads(&mut state, load_count)
    }
}

impl Drop for ReadAheadThreads {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, SeqCst);
        let handles = std::mem::take(&mut self.0.state.lock().handles);
        handles.into_iter().for_each(|handle| drop(handle.join()));
    }
}

impl Shared {
    fn start_threads(self: &Arc<Self>, state: &mut State, load_count: usize) -> io::Result<()> {
        for _ in 0..load_count.saturating_sub(state.starting_count).min(MAX_START_COUNT) {
            let is_first = state.thread_count == 0;
            let increment = |count| (count < self.max_extra_thread_count).then_some(count + 1);
            if !is_first && self.budget.0.fetch_update(SeqCst, SeqCst, increment).is_err() {
                break;
            }
            // A thread's destructors use the instance, so none is detached.
            let exited_threads = state.handles.extract_if(.., |handle| handle.is_finished());
            exited_threads.for_each(|handle| drop(handle.join()));
            let shared = self.clone();
            match thread::Builder::new().name("pailfs-load".into()).spawn(|| shared.run_loads()) {
                Ok(handle) => state.handles.push(handle),
                Err(error) if is_first => return Err(error),
                Err(_) => {
                    self.budget.0.fetch_sub(1, SeqCst);
                    break;
                }
            }
            state.thread_count += 1;
            state.starting_count += 1;
        }
        Ok(())
    }

    fn run_loads(self: Arc<Self>) {
        let shared = self.clone();
        let check_wait = move |_| match shared.has_ended() {
            true => Err(Error::new(ErrorKind::Interrupted, "the scan has ended")),
            false => Ok(()),
        };
        run_with_wait_check(Box::new(check_wait), || {
            let mut is_starting = true;
            while self.claim_load(std::mem::take(&mut is_starting)) {
                self.queue.run_load();
            }
        });
    }

    fn has_ended(&self) -> bool {
        self.is_stopped.load(SeqCst) || self.queue.is_query_cancelled()
    }

    /// Returns whether the calling thread should run a load. Otherwise it no longer counts.
    fn claim_load(self: &Arc<Self>, is_starting: bool) -> bool {
        let mut state = self.state.lock();
        state.starting_count -= usize::from(is_starting);
        let load_count = if self.is_stopped.load(SeqCst) { 0 } else { self.queue.count_loads() };
        if load_count > 0 {
            // Only the start of a scan's first thread fails.
            drop(self.start_threads(&mut state, load_count - 1));
            return true;
        }
        state.thread_count -= 1;
        self.budget.0.fetch_sub(usize::from(state.thread_count > 0), SeqCst);
        false
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};

    use super::*;

    /// Each load reports its start, and blocks until `release` has no sender.
    struct BlockedQueue {
        load_count: AtomicUsize,
        started: Sender<()>,
        release: Arc<Mutex<Receiver<()>>>,
    }

    impl LoadQueue for BlockedQueue {
        fn count_loads(&self) -> usize {
            self.load_count.load(SeqCst)
        }

        fn run_load(&self) {
            if self.load_count.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_ok() {
                self.started.send(()).expect("the test receives");
                self.release.lock().recv().expect_err("nothing is sent");
            }
        }

        fn is_query_cancelled(&self) -> bool {
            false
        }
    }

    #[test]
    fn scan_has_one_thread_while_another_holds_the_budget() {
        let budget = Arc::<ThreadBudget>::default();
        let (release_sender, release) = channel();
        let release = Arc::new(Mutex::new(release));
        let start_scan = |expected_thread_count| {
            let (started, starts) = channel();
            let queue = BlockedQueue { load_count: 20.into(), started, release: release.clone() };
            let threads = ReadAheadThreads::new(Box::new(queue), budget.clone(), 4);
            threads.start_threads().expect("a thread starts");
            starts.iter().take(expected_thread_count).for_each(drop);
            assert_eq!(threads.0.state.lock().thread_count, expected_thread_count);
            (threads, starts)
        };
        let scans = [(start_scan(5), 15), (start_scan(1), 19)];
        drop(release_sender);
        for ((_threads, starts), remaining_count) in scans {
            assert_eq!(starts.iter().take(remaining_count).count(), remaining_count);
        }
        assert_eq!(budget.0.load(SeqCst), 0);
    }
}
