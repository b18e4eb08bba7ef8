//! Ends the reads of killed processes.
//!
//! Once a request has been delivered, the kernel waits for its reply even after `SIGKILL`, and a
//! read can wait minutes for the store. Other signals end no read, because DuckDB treats `EINTR`
//! as an I/O error. Writes and syncs always complete: until then the killed process keeps its file
//! lock, so that its last write cannot overlap those of its successor.

use std::collections::HashMap;
use std::fs;

use fuser::{Errno, Request, RequestId};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::AbortHandle;

const TERMINATING_SIGNALS: [Signal; 5] =
    [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT];

/// The reads that are waiting, with the thread id of each caller.
#[derive(Default)]
pub(crate) struct WaitingReads(Mutex<HashMap<RequestId, (u32, AbortHandle)>>);

impl WaitingReads {
    /// Records that `task` answers `request`. `None` stands for a request that did not wait.
    pub fn insert(&self, request: &Request, task: Option<AbortHandle>) {
        let Some(task) = task else { return };
        let mut reads = self.0.lock();
        if reads.len() == reads.capacity() {
            reads.retain(|_, (_, task)| !task.is_finished());
        }
        reads.insert(request.request_id(), (request.pid(), task));
    }

    /// Aborts the read `request_id` if its caller was killed, which replies `EIO`. The kernel
    /// reports only the first signal, so `EAGAIN` makes `fuser` repeat this call.
    pub fn interrupt(&self, request_id: RequestId) -> Result<(), Errno> {
        let Some((thread_id, task)) = self.0.lock().get(&request_id).cloned() else {
            return Ok(());
        };
        if !is_killed(thread_id) {
            return Err(Errno::EAGAIN);
        }
        task.abort();
        Ok(())
    }
}

/// Whether the thread has a pending signal that will terminate it. The kernel usually turns such
/// a signal into `SIGKILL`, but not while another signal is pending.
fn is_killed(thread_id: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{thread_id}/status")).unwrap_or_default();
    let parse_mask = |field: &str| {
        let mask = status.lines().find_map(|line| line.strip_prefix(field));
        mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
    };
    let pending = parse_mask("SigPnd:") | parse_mask("ShdPnd:");
    let overridden = parse_mask("SigBlk:") | parse_mask("SigIgn:") | parse_mask("SigCgt:");
    TERMINATING_SIGNALS
        .iter()
        .any(|signal| (pending & !overridden) >> (signal.as_raw() - 1) & 1 == 1)
}
