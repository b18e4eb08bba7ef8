//! Bounds the bytes of content between their write and the end of their upload.
//!
//! A chunk waits in its writer's queue, and then for that writer's share of the process's budget.

use std::sync::Arc;

use pailfs_store::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::fair_budget::{BudgetAccount, BudgetPermit};
use crate::{Error, Result, Volume};

pub(crate) struct UploadBuffer {
    queue: Arc<Semaphore>,
    account: Arc<BudgetAccount>,
    /// Each caller that waits for `account` holds a clone.
    waiters: Arc<()>,
}

/// One chunk's part of an [`UploadBuffer`].
pub(crate) struct UploadPermit {
    /// Dropped first, so that the next chunk of the queue finds it free.
    share: BudgetPermit,
    permit: OwnedSemaphorePermit,
}

impl UploadBuffer {
    pub fn new(volume: &Volume, priority: Priority, buffer_bytes: u64) -> Self {
        let budget = match priority {
            Priority::Background => &volume.cache.resources.compaction_uploads,
            _ => &volume.cache.resources.uploads,
        };
        let queue = Arc::new(Semaphore::new(buffer_bytes as usize));
        Self { queue, account: budget.open_account(), waiters: Arc::default() }
    }

    pub fn try_reserve_bytes(&self, byte_count: u32) -> Option<UploadPermit> {
        let permit = self.queue.clone().try_acquire_many_owned(byte_count).ok()?;
        Some(UploadPermit { share: self.account.try_acquire_bytes(byte_count.into())?, permit })
    }

    /// Calls `start_uploads` before it waits for other volumes.
    pub async fn reserve_bytes(
        &self,
        byte_count: u32,
        start_uploads: impl FnOnce(),
    ) -> Result<UploadPermit> {
        let permit = self.queue.clone().acquire_many_owned(byte_count).await;
        let permit = permit.map_err(|_| Error::Closed)?;
        if let Some(share) = self.account.try_acquire_bytes(byte_count.into()) {
            return Ok(UploadPermit { share, permit });
        }
        let _waiter = self.waiters.clone();
        start_uploads();
        Ok(UploadPermit { share: self.account.acquire_bytes(byte_count.into()).await, permit })
    }

    /// Whether other volumes keep a caller of [`Self::reserve_bytes`] waiting.
    pub fn is_waiting_for_share(&self) -> bool {
        Arc::strong_count(&self.waiters) > 1
    }
}

impl UploadPermit {
    pub fn count_bytes(&self) -> usize {
        self.permit.num_permits()
    }

    /// Returns all but `byte_count` bytes to the buffer.
    pub fn shrink_to(&mut self, byte_count: usize) {
        self.share.shrink_to(byte_count as u64);
        drop(self.permit.split(self.count_bytes() - byte_count));
    }
}
