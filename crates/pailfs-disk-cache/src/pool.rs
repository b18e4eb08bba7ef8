//! A bounded pool of threads for blocking I/O.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

/// Starts threads on demand, and keeps them. It is separate from the blocking pool of the
/// caller's runtime, so a stalled disk cannot exhaust that pool.
pub(crate) struct ThreadPool {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl ThreadPool {
    pub(crate) fn new(name: &str, max_thread_count: usize) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(max_thread_count)
            .thread_keep_alive(std::time::Duration::MAX)
            .build()?;
        // At the thread limit, a pool without a thread would panic.
        runtime.spawn_blocking(|| ());
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// Queues `job`. Dropping the returned handle does not cancel it.
    pub(crate) fn spawn_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        self.handle.spawn_blocking(job)
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        // The default drop joins the threads, which panics in an asynchronous context.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
