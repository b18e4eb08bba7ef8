//! Closes the writers of one DuckDB instance at the same time.

use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

/// Checkpoints that start together need their memory together. So one close starts at once for each
/// of these parts of `memory_limit`, up to [`MAX_BATCH_SIZE`].
const MEMORY_BYTES_PER_CLOSE: u64 = 256 << 20;
const MAX_BATCH_SIZE: u64 = 16;
/// As many further ones start in each such period, so that blocked closes delay no other for long.
const BATCH_INTERVAL: Duration = Duration::from_millis(160);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The usual size of a main thread's stack. DuckDB serializes nested expressions recursively.
const STACK_BYTES: usize = 8 << 20;

/// Calls `close_writer` on a new thread for each index below `writer_count`, and waits for those
/// calls. Omits an index whose thread cannot start. Calls `on_wait` with the elapsed time meanwhile.
pub fn close_in_parallel(
    writer_count: usize,
    memory_limit_bytes: u64,
    close_writer: impl Fn(usize) + Sync,
    on_wait: impl Fn(Duration),
) {
    let (started_at, close_writer) = (Instant::now(), &close_writer);
    let batch_size = (memory_limit_bytes / MEMORY_BYTES_PER_CLOSE).clamp(1, MAX_BATCH_SIZE) as u32;
    thread::scope(|scope| {
        let mut threads: Vec<ScopedJoinHandle<()>> = Vec::new();
        let (mut next_index, mut last_start_at) = (0, started_at);
        while next_index < writer_count || !threads.is_empty() {
            let may_start = threads.len() < batch_size as usize
                || last_start_at.elapsed() >= BATCH_INTERVAL / batch_size;
            if next_index < writer_count && may_start {
                let builder = thread::Builder::new().name("pailfs-close".into());
                let builder = builder.stack_size(STACK_BYTES);
                threads.extend(builder.spawn_scoped(scope, move || close_writer(next_index)));
                (next_index, last_start_at) = (next_index + 1, Instant::now());
                continue;
            }
            thread::sleep(POLL_INTERVAL);
            on_wait(started_at.elapsed());
            // A join also waits for the thread's local destructors, which can use the instance.
            threads
                .extract_if(.., |thread| thread.is_finished())
                .for_each(|thread| drop(thread.join()));
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn blocked_closes_do_not_prevent_the_start_of_another() {
        let writer_count = MAX_BATCH_SIZE as usize + 3;
        let (barrier, closed_indexes) = (Barrier::new(writer_count), Mutex::new(Vec::new()));
        let close_writer = |index| {
            barrier.wait();
            closed_indexes.lock().push(index);
        };
        close_in_parallel(writer_count, u64::MAX, close_writer, drop);
        closed_indexes.lock().sort_unstable();
        assert_eq!(*closed_indexes.lock(), Vec::from_iter(0..writer_count));
    }
}
