//! Busy-polls the FUSE device on one thread between the writes of a bulk transfer.
//!
//! Waking a thread on an idle CPU takes as long as copying a block. See journal/kernel-path.md.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Writes that are further apart, such as those of a DuckDB that compresses, cost no polling.
const MAX_WRITE_INTERVAL: Duration = Duration::from_micros(400);
const POLL_TIMEOUT: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct BusyPoller {
    device: OnceLock<OwnedFd>,
    last_write_at: Mutex<Option<Instant>>,
}

impl BusyPoller {
    /// Sets the FUSE device that requests are read from.
    pub fn set_device(&self, device: impl AsFd) -> io::Result<()> {
        let device = device.as_fd().try_clone_to_owned()?;
        self.device.get_or_init(|| device);
        Ok(())
    }

    /// To be called after a write. If it closely followed another, polls until the device has a
    /// request, or for `POLL_TIMEOUT`.
    pub fn wait_for_next_write(&self) {
        let now = Instant::now();
        let previous_write_at = self.last_write_at.lock().replace(now);
        let is_bulk = previous_write_at.is_some_and(|time| now - time < MAX_WRITE_INTERVAL);
        let Some(device) = self.device.get().filter(|_| is_bulk) else { return };
        let descriptors = &mut [PollFd::new(device, PollFlags::IN)];
        while poll(descriptors, Some(&Timespec::default())) == Ok(0) && now.elapsed() < POLL_TIMEOUT
        {
            // The caller may be waiting for this CPU.
            std::thread::yield_now();
        }
    }
}
