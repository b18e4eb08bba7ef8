//! The threads that run the process's tasks.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

/// More threads than this add memory and no throughput.
const MAX_WORKER_THREADS: usize = 16;
/// The usual size of the main thread's stack. An unoptimized build overflows the default of 2 MiB.
const STACK_BYTES: usize = 8 << 20;

pub fn count_worker_threads() -> io::Result<usize> {
    Ok(std::thread::available_parallelism()?.get().clamp(2, MAX_WORKER_THREADS))
}

/// Starts a runtime that ends with the process, since FUSE threads can use it until then.
pub fn start_runtime(thread_count: usize) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_stack_size(STACK_BYTES)
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    // At the thread limit, a blocking pool without a thread would panic.
    runtime.spawn_blocking(|| ());
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
