//! Writes the log on a thread of its own, so that a stalled disk or a full pipe blocks no task.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

/// Further messages are discarded while the output is stalled.
const MAX_QUEUED_MESSAGE_COUNT: usize = 1024;
/// A caller waits this long for its message, so that the process's exit loses none.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct LogThread {
    /// The thread drops each message's `Sender` once it has written the message.
    queue: SyncSender<(Vec<u8>, Sender<()>)>,
    /// Set from a timeout until the next completed write. No caller waits meanwhile.
    is_stalled: Arc<AtomicBool>,
}

impl LogThread {
    /// Starts the thread, which ignores the errors of `write_message`.
    pub fn new(write_message: impl Fn(&[u8]) -> io::Result<()> + Send + 'static) -> Self {
        let (queue, messages) = sync_channel::<(Vec<u8>, Sender<()>)>(MAX_QUEUED_MESSAGE_COUNT);
        let log_thread = Self { queue, is_stalled: Arc::default() };
        let is_stalled = log_thread.is_stalled.clone();
        std::thread::spawn(move || {
            for (message, _completion) in messages {
                write_message(&message).ok();
                is_stalled.store(false, Relaxed);
            }
        });
        log_thread
    }
}

impl Write for &LogThread {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let (completion, completed) = channel();
        if self.queue.try_send((message.to_vec(), completion)).is_ok()
            && !self.is_stalled.load(Relaxed)
            && completed.recv_timeout(WRITE_TIMEOUT) == Err(RecvTimeoutError::Timeout)
        {
            self.is_stalled.store(true, Relaxed);
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
