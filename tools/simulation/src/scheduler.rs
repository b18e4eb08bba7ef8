//! Simulated processes, and the scheduler that polls their tasks in a seeded order.
//!
//! Tokio provides only the paused clock and the timers. The next task is drawn from the *sorted*
//! set of ready tasks, so the order of wake-ups, which Tokio's `watch` channel randomizes, has no
//! effect on a run.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use pailfs_store::{HostTime, Platform};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::random::Random;

/// More polls than this without an advance of the clock are a busy loop.
const MAX_POLLS_PER_INSTANT: u64 = 1_000_000;
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(24 * 60 * 60);

pub(crate) struct Scheduler {
    pub random: Random,
    started_at: Instant,
    tasks: Mutex<BTreeMap<u64, Task>>,
    ready: Arc<ReadySet>,
    next_task_id: AtomicU64,
    next_process_id: AtomicU64,
}

struct Task {
    /// `None` for the simulation's own tasks, which are never paused or killed.
    status: Option<Arc<ProcessStatus>>,
    /// `None` while the task is being polled.
    future: Option<(BoxFuture<'static, ()>, Waker)>,
}

#[derive(Default)]
struct ReadySet {
    task_ids: Mutex<BTreeSet<u64>>,
    scheduler_waker: AtomicWaker,
}

struct TaskWaker(u64, Arc<ReadySet>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.task_ids.lock().insert(self.0);
        self.1.scheduler_waker.wake();
    }
}

/// Drops all tasks, also after a panic. They hold references to the scheduler.
struct TaskCleanup(Arc<Scheduler>);

impl Drop for TaskCleanup {
    fn drop(&mut self) {
        let tasks = std::mem::take(&mut *self.0.tasks.lock());
        drop(tasks);
    }
}

impl Scheduler {
    /// Runs the future that `create_main` returns to completion, on a new paused runtime.
    pub fn run_main<F: Future>(seed: u64, create_main: impl FnOnce(Arc<Self>) -> F) -> F::Output {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build();
        runtime.expect("a runtime without I/O starts").block_on(async {
            let scheduler = Arc::new(Self {
                random: Random::new(seed),
                started_at: Instant::now(),
                tasks: Mutex::default(),
                ready: Arc::default(),
                next_task_id: AtomicU64::new(0),
                next_process_id: AtomicU64::new(0),
            });
            let _cleanup = TaskCleanup(scheduler.clone());
            let mut main = Box::pin(create_main(scheduler.clone()));
            let run = poll_fn(|context| {
                scheduler.ready.scheduler_waker.register(context.waker());
                scheduler.poll_ready_tasks();
                main.poll_unpin(context)
            });
            tokio::task::unconstrained(run).await
        })
    }

    /// Returns the simulated time since the start of the run.
    pub fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Spawns a task that belongs to no process.
    pub fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.insert_task(None, Box::pin(future));
    }

    pub fn create_process(self: &Arc<Self>) -> Arc<Process> {
        Arc::new(Process {
            id: self.next_process_id.fetch_add(1, Relaxed),
            clock_offset: self.random.generate_duration(MAX_CLOCK_OFFSET),
            scheduler: self.clone(),
            status: Arc::default(),
        })
    }

    fn insert_task(&self, status: Option<Arc<ProcessStatus>>, future: BoxFuture<'static, ()>) {
        let task_id = self.next_task_id.fetch_add(1, Relaxed);
        let waker = Waker::from(Arc::new(TaskWaker(task_id, self.ready.clone())));
        waker.wake_by_ref();
        self.tasks.lock().insert(task_id, Task { status, future: Some((future, waker)) });
    }

    fn wake_tasks(&self, status: &Arc<ProcessStatus>) {
        let tasks = self.tasks.lock();
        let is_owned = |task: &Task| task.status.as_ref().is_some_and(|s| Arc::ptr_eq(s, status));
        let task_ids = tasks.iter().filter(|(_, task)| is_owned(task)).map(|(id, _)| *id);
        self.ready.task_ids.lock().extend(task_ids);
        self.ready.scheduler_waker.wake();
    }

    fn poll_ready_tasks(&self) {
        for _ in 0..MAX_POLLS_PER_INSTANT {
            let mut task_ids = self.ready.task_ids.lock();
            let index = self.random.generate_index(task_ids.len().max(1));
            let Some(&task_id) = task_ids.iter().nth(index) else { return };
            task_ids.remove(&task_id);
            drop(task_ids);
            self.poll_task(task_id);
        }
        panic!("busy loop: {MAX_POLLS_PER_INSTANT} polls without an advance of the clock");
    }

    fn poll_task(&self, task_id: u64) {
        let mut tasks = self.tasks.lock();
        let Some(task) = tasks.get_mut(&task_id) else { return };
        let status = task.status.as_deref();
        let is_killed = status.is_some_and(|status| status.is_killed.load(Relaxed));
        if !is_killed && status.is_some_and(|status| status.pause_count.load(Relaxed) > 0) {
            return;
        }
        let (mut future, waker) = task.future.take().expect("polls are not nested");
        drop(tasks);
        if is_killed || future.poll_unpin(&mut Context::from_waker(&waker)) == Poll::Ready(()) {
            self.tasks.lock().remove(&task_id);
        } else {
            self.tasks.lock().entry(task_id).and_modify(|t| t.future = Some((future, waker)));
        }
    }
}

#[derive(Default)]
struct ProcessStatus {
    pause_count: AtomicU64,
    is_killed: AtomicBool,
}

/// A group of tasks with a monotonic clock of its own.
pub(crate) struct Process {
    pub id: u64,
    clock_offset: Duration,
    scheduler: Arc<Scheduler>,
    status: Arc<ProcessStatus>,
}

impl Process {
    /// Like SIGSTOP, with SIGCONT after `duration`: timers expire and replies queue meanwhile.
    pub fn pause_tasks(&self, duration: Duration) {
        let (scheduler, status) = (self.scheduler.clone(), self.status.clone());
        status.pause_count.fetch_add(1, Relaxed);
        self.scheduler.spawn_task(async move {
            sleep(duration).await;
            status.pause_count.fetch_sub(1, Relaxed);
            scheduler.wake_tasks(&status);
        });
    }

    /// Like SIGKILL. Requests that are in flight can still land.
    pub fn kill_tasks(&self) {
        self.status.is_killed.store(true, Relaxed);
        self.scheduler.wake_tasks(&self.status);
    }

    pub fn is_killed(&self) -> bool {
        self.status.is_killed.load(Relaxed)
    }
}

impl Platform for Process {
    fn get_time(&self) -> Duration {
        self.scheduler.get_time() + self.clock_offset
    }

    fn read_host_time(&self) -> HostTime {
        HostTime {
            boot_id: String::new(),
            monotonic: self.get_time(),
            wall: self.scheduler.get_time(),
        }
    }

    fn generate_random(&self) -> u64 {
        self.scheduler.random.generate_number(0..u64::MAX)
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.scheduler.insert_task(Some(self.status.clone()), task);
    }
}
