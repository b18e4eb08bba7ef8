//! Lets equal requests on one version wait for one execution.
//!
//! An execution advances only while its client drives it, and a client can pause for any time. So
//! a request waits only while tasks of the execution run, and never for its own thread.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::reuse::Key;

const MAX_IDLE_DURATION: Duration = Duration::from_millis(50);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// A result's key, its attachment and its version.
pub type ExecutionId = (Key, u64, u64);

/// The running executions of one instance.
#[derive(Default)]
pub struct Executions(Mutex<HashMap<ExecutionId, Arc<Execution>>>);

struct Execution {
    thread_id: ThreadId,
    progress: Mutex<Progress>,
    ended: Condvar,
}

struct Progress {
    running_task_count: usize,
    changed_at: Instant,
    has_ended: bool,
}

/// Makes equal requests wait until it is dropped.
pub struct Claim {
    executions: Arc<Executions>,
    id: ExecutionId,
    execution: Arc<Execution>,
}

impl Executions {
    /// Claims `id`. If another execution has done so, waits until that one ends or pauses, or until
    /// `should_stop`, and returns `None`.
    pub fn claim_or_wait(
        self: &Arc<Self>,
        id: ExecutionId,
        should_stop: impl Fn() -> bool,
    ) -> Option<Claim> {
        let mut running = self.0.lock();
        if let Some(execution) = running.get(&id).cloned() {
            drop(running);
            while execution.thread_id != thread::current().id()
                && !should_stop()
                && execution.wait_briefly()
            {}
            return None;
        }
        let progress =
            Progress { running_task_count: 0, changed_at: Instant::now(), has_ended: false };
        let execution = Arc::new(Execution {
            thread_id: thread::current().id(),
            progress: Mutex::new(progress),
            ended: Condvar::new(),
        });
        running.insert(id, execution.clone());
        Some(Claim { executions: self.clone(), id, execution })
    }
}

impl Execution {
    /// Returns whether to wait further.
    fn wait_briefly(&self) -> bool {
        let mut progress = self.progress.lock();
        if progress.running_task_count == 0 && progress.changed_at.elapsed() > MAX_IDLE_DURATION {
            return false;
        }
        self.ended.wait_while_for(&mut progress, |progress| !progress.has_ended, CHECK_INTERVAL);
        !progress.has_ended
    }
}

impl Claim {
    /// Records that a task of the execution has started or stopped.
    pub fn record_task(&self, has_started: bool) {
        let mut progress = self.execution.progress.lock();
        let change = if has_started { 1 } else { -1 };
        progress.running_task_count = progress.running_task_count.saturating_add_signed(change);
        progress.changed_at = Instant::now();
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.executions.0.lock().remove(&self.id);
        self.execution.progress.lock().has_ended = true;
        self.execution.ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const ID: ExecutionId = (1, 2, 3);

    fn claim_on_other_thread(executions: &Arc<Executions>) -> Claim {
        let executions = executions.clone();
        let claim = thread::spawn(move || executions.claim_or_wait(ID, || false)).join();
        claim.expect("no panic").expect("the id is free")
    }

    #[test]
    fn request_waits_until_the_running_execution_ends() {
        let executions = Arc::new(Executions::default());
        let claim = Cell::new(Some(claim_on_other_thread(&executions)));
        claim.set(claim.take().inspect(|claim| claim.record_task(true)));
        let check_count = Cell::new(0);
        let end_after_idle_limit = || {
            check_count.set(check_count.get() + 1);
            if check_count.get() == 10 {
                claim.take();
            }
            false
        };
        assert!(executions.claim_or_wait(ID, end_after_idle_limit).is_none());
        assert_eq!(check_count.get(), 10);
        assert!(executions.claim_or_wait(ID, || false).is_some());
    }

    #[test]
    fn wait_ends_when_the_execution_pauses_or_the_request_is_cancelled() {
        let executions = Arc::new(Executions::default());
        let claim = claim_on_other_thread(&executions);
        claim.record_task(true);
        assert!(executions.claim_or_wait(ID, || true).is_none());
        claim.record_task(false);
        assert!(executions.claim_or_wait(ID, || false).is_none());
    }

    #[test]
    fn request_never_waits_for_its_own_thread_or_another_version() {
        let executions = Arc::new(Executions::default());
        let claim = executions.claim_or_wait(ID, || false).expect("the id is free");
        claim.record_task(true);
        assert!(executions.claim_or_wait(ID, || panic!("waits")).is_none());
        assert!(executions.claim_or_wait((1, 2, 4), || panic!("waits")).is_some());
    }
}
