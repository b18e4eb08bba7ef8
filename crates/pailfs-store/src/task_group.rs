//! Gives each volume of a daemon the failure behavior of a process.
//!
//! The protocol tolerates a crash at any step, but not the loss of one task. So a panic in one task
//! of a group ends all of them. The group ends before the panic unwinds, and sends no request and no
//! reply afterwards, so nothing that a task computes from half-changed state leaves the process.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;
use tracing::{Instrument, Span};

use crate::{HostTime, Platform, SystemPlatform};

tokio::task_local! {
    static GROUP_END: CancellationToken;
}

/// A [`SystemPlatform`] whose tasks end together.
pub struct TaskGroup {
    system: SystemPlatform,
    end: CancellationToken,
    span: Span,
}

/// Ends the group of the running task, for a panic hook. Returns false if it has none.
pub fn end_current_task_group() -> bool {
    GROUP_END.try_with(CancellationToken::cancel).is_ok()
}

impl TaskGroup {
    /// Creates a group whose tasks log in `span`.
    pub fn new(span: Span) -> Self {
        Self { system: SystemPlatform::default(), end: CancellationToken::new(), span }
    }

    /// Runs `task` as a member of the group. Returns `None` if the group ends first.
    pub fn run_task<F: Future>(&self, task: F) -> impl Future<Output = Option<F::Output>> + use<F> {
        let end = self.end.clone();
        let run = async move {
            let result = tokio::select! {
                biased;
                () = end.cancelled() => return None,
                result = AssertUnwindSafe(task).catch_unwind() => result,
            };
            result.inspect_err(|_| end.cancel()).ok()
        };
        GROUP_END.scope(self.end.clone(), run).instrument(self.span.clone())
    }

    /// Drops each task instead of polling it again.
    pub fn end_tasks(&self) {
        self.end.cancel();
    }
}

impl Platform for TaskGroup {
    fn get_time(&self) -> Duration {
        self.system.get_time()
    }

    fn measure_omitted_time(&self, start: Duration) -> Duration {
        self.system.measure_omitted_time(start)
    }

    fn read_host_time(&self) -> HostTime {
        self.system.read_host_time()
    }

    fn read_wall_clock(&self) -> Duration {
        self.system.read_wall_clock()
    }

    fn generate_random(&self) -> u64 {
        self.system.generate_random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.system.spawn_task(Box::pin(self.run_task(task).map(drop)));
    }

    fn has_ended(&self) -> bool {
        self.end.is_cancelled()
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn a_panic_ends_the_tasks_of_its_group_and_no_others() {
        let [group, other_group] = [(); 2].map(|()| TaskGroup::new(Span::none()));
        group.spawn_task(Box::pin(async { panic!("injected failure") }));
        assert_eq!(group.run_task(pending::<()>()).await, None);
        assert_eq!(other_group.run_task(async { 1 }).await, Some(1));
    }
}
