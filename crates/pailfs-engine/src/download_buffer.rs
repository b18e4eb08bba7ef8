//! Bounds the bytes of content between their request and the disk cache.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pailfs_store::{Priority, Reservation, SharedPriority};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

type Permits = [Option<OwnedSemaphorePermit>; 2];

#[derive(Clone)]
pub(crate) struct DownloadBuffer {
    shared: Arc<Semaphore>,
    /// The part of `shared` that background requests can hold or wait for.
    background: Arc<Semaphore>,
    /// Replaces `shared` for [`Priority::Scan`], so that no other read waits behind a scan.
    scans: Arc<Semaphore>,
}

/// One request's share of a [`DownloadBuffer`].
pub(crate) struct BufferReservation {
    buffer: DownloadBuffer,
    priority: SharedPriority,
    length: u32,
    permits: Mutex<Permits>,
}

impl DownloadBuffer {
    pub fn new(buffer_bytes: u64, max_request_bytes: u64) -> Self {
        let create_semaphore =
            |bytes: u64| Arc::new(Semaphore::new(bytes.max(max_request_bytes) as usize));
        Self {
            shared: create_semaphore(buffer_bytes),
            background: create_semaphore(buffer_bytes * 2 / 3),
            scans: create_semaphore(buffer_bytes),
        }
    }

    /// Waits until `length` bytes are free for `priority`.
    pub async fn reserve_bytes(&self, priority: SharedPriority, length: u32) -> BufferReservation {
        let permits = Mutex::new(self.acquire_permits(&priority, length).await);
        BufferReservation { buffer: self.clone(), priority, length, permits }
    }

    async fn acquire_permits(&self, priority: &SharedPriority, length: u32) -> Permits {
        let acquire_from =
            |semaphore: &Arc<Semaphore>| semaphore.clone().acquire_many_owned(length);
        let background_permit =
            priority.run_while_at(Priority::Background, acquire_from(&self.background)).await;
        let permit = match priority.run_while_at(Priority::Scan, acquire_from(&self.scans)).await {
            Some(permit) => permit,
            None => acquire_from(&self.shared).await,
        };
        [background_permit.and_then(Result::ok), permit.ok()]
    }
}

impl Reservation for BufferReservation {
    fn release_for(&self, backoff: Duration) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let mut permits = self.permits.lock().await;
            *permits = Permits::default();
            sleep(backoff).await;
            *permits = self.buffer.acquire_permits(&self.priority, self.length).await;
        })
    }
}
