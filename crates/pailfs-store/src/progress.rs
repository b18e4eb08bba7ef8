//! How far the body of a request has been transferred. Timeouts and the window depend on it.
//!
//! The transport reports to the [`Transfer`] of the current task. The requests of a backend that
//! reports nothing make all their progress when they complete.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::window::{Window, is_slow_request};

/// The HTTP client and the kernel accept about this much of an upload before any of it is sent.
const BUFFERED_UPLOAD_BYTES: u64 = 512 << 10;

tokio::task_local! {
    static CURRENT_TRANSFER: Arc<Transfer>;
}

/// The uploads or the downloads of a process.
#[derive(Default)]
pub(crate) struct Direction {
    pub window: Window,
    /// Rises when a call gets further than before, and when a data request completes.
    pub progress_count: AtomicU64,
    /// Set once a reply has come from a server that locks a key for the whole of a transfer.
    pub does_transfer_lock_key: AtomicBool,
    control_transfers: Mutex<Vec<Weak<Transfer>>>,
}

impl Direction {
    /// Whether a running control request has transferred a byte of its body within `interval`.
    pub fn has_control_progress(&self, interval: Duration) -> bool {
        let transfers = self.control_transfers.lock();
        let mut times =
            transfers.iter().filter_map(|item| item.upgrade()?.get_last_progress_time());
        times.any(|time| time.elapsed() < interval)
    }
}

/// The progress of a call, over all its attempts.
pub(crate) struct CallProgress {
    pub direction: Arc<Direction>,
    pub is_write: bool,
    pub is_data: bool,
    pub expected_bytes: u64,
    /// The largest offset that a request has reached. Bytes that are sent again are no progress,
    /// or a call whose every attempt fails after its body would never time out.
    pub max_offset: AtomicU64,
}

/// One request of a call.
pub(crate) struct Transfer {
    /// Whether an earlier request of the call has stalled, possibly on a dead connection.
    pub needs_new_connection: bool,
    call: Arc<CallProgress>,
    started_at: Instant,
    /// The offset in the body, and when it was reached.
    position: Mutex<(u64, Option<Instant>)>,
}

impl Transfer {
    pub fn new(call: &Arc<CallProgress>, needs_new_connection: bool) -> Arc<Self> {
        let (call, started_at) = (call.clone(), Instant::now());
        let transfer =
            Arc::new(Self { needs_new_connection, call, started_at, position: Mutex::default() });
        if !transfer.call.is_data {
            let mut transfers = transfer.call.direction.control_transfers.lock();
            transfers.retain(|other| other.strong_count() > 0);
            transfers.push(Arc::downgrade(&transfer));
        }
        transfer
    }

    /// Returns the transfer of the request that this task is sending.
    pub fn get_current() -> Option<Arc<Self>> {
        CURRENT_TRANSFER.try_with(Arc::clone).ok()
    }

    /// Runs `request` with this as the current transfer.
    pub async fn track_request<T>(self: Arc<Self>, request: impl Future<Output = T>) -> T {
        CURRENT_TRANSFER.scope(self, request).await
    }

    /// Records the `Server` header of the reply.
    pub fn record_server(&self, name: &[u8]) {
        if name.starts_with(b"MinIO") {
            self.call.direction.does_transfer_lock_key.store(true, Relaxed);
        }
    }

    pub fn get_offset(&self) -> u64 {
        self.position.lock().0
    }

    /// Whether the body has begun, and needs more than `duration` for its rest at its mean rate.
    pub fn needs_longer_than(&self, duration: Duration) -> bool {
        let offset = self.get_offset();
        let remaining_fraction =
            self.call.expected_bytes.saturating_sub(offset) as f64 / offset as f64;
        offset > 0
            && self.started_at.elapsed().as_secs_f64() * remaining_fraction > duration.as_secs_f64()
    }

    pub fn get_last_progress_time(&self) -> Option<Instant> {
        self.position.lock().1
    }

    /// Records that the connection has accepted the request body up to `offset`.
    pub fn record_sent(&self, offset: u64) {
        if self.call.is_write && offset > BUFFERED_UPLOAD_BYTES {
            self.record_offset(offset - BUFFERED_UPLOAD_BYTES);
        }
    }

    /// Records that the body of a successful response has arrived up to `offset`.
    pub fn record_received(&self, offset: u64) {
        if !self.call.is_write {
            self.record_offset(offset);
        }
    }

    /// Records that the request has succeeded with a body of the expected size.
    pub fn record_completion(&self) {
        self.record_offset(self.call.expected_bytes);
        if self.call.is_data {
            self.call.direction.progress_count.fetch_add(1, Relaxed);
        }
    }

    fn record_offset(&self, offset: u64) {
        let (call, now) = (&self.call, Instant::now());
        let mut position = self.position.lock();
        let byte_count = offset.saturating_sub(position.0);
        *position = (position.0 + byte_count, Some(now));
        drop(position);
        // A small control request, such as a lease renewal, says nothing about the others.
        let is_bulk = call.is_data || offset > BUFFERED_UPLOAD_BYTES;
        if call.max_offset.fetch_max(offset, Relaxed) < offset && is_bulk {
            call.direction.progress_count.fetch_add(1, Relaxed);
        }
        if byte_count > 0 {
            let is_slow =
                call.is_data && is_slow_request(call.expected_bytes, offset, now - self.started_at);
            call.direction.window.record_transfer(byte_count, is_slow);
        }
    }
}
