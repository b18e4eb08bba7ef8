//! Bounds the bytes of content between their request and the disk cache.
//!
//! A request waits in its volume's queue, and then for that volume's share of the process's budget.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use pailfs_store::{Priority, Reservation, SharedPriority};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::fair_budget::{BudgetAccount, BudgetPermit, FairBudget};
use crate::fetch::MAX_REQUEST_BYTES;

type Permits = Option<([Option<OwnedSemaphorePermit>; 2], BudgetPermit)>;

/// The budgets of all volumes. Each priority has its own, so that none fills another's share.
pub(crate) struct DownloadBudgets {
    foreground: Arc<FairBudget>,
    background: Arc<FairBudget>,
    scans: Arc<FairBudget>,
}

#[derive(Clone)]
struct Queue {
    semaphore: Arc<Semaphore>,
    account: Arc<BudgetAccount>,
}

#[derive(Clone)]
pub(crate) struct DownloadBuffer {
    shared: Queue,
    /// The part of `shared` that background requests can hold or wait for.
    background: Queue,
    /// Replaces `shared` for [`Priority::Scan`], so that no other read waits behind a scan.
    scans: Queue,
}

/// One request's share of a [`DownloadBuffer`].
pub(crate) struct BufferReservation {
    buffer: DownloadBuffer,
    priority: SharedPriority,
    length: u32,
    permits: Mutex<Permits>,
}

impl DownloadBudgets {
    pub fn new(buffer_bytes: u64) -> Self {
        let create_budget = |bytes: u64| FairBudget::new(bytes.max(MAX_REQUEST_BYTES));
        Self {
            foreground: create_budget(buffer_bytes),
            background: create_budget(buffer_bytes * 2 / 3),
            scans: create_budget(buffer_bytes),
        }
    }
}

impl DownloadBuffer {
    pub fn new(budgets: &DownloadBudgets) -> Self {
        let create_queue = |budget: &Arc<FairBudget>| {
            let account = budget.open_account();
            Queue { semaphore: Arc::new(Semaphore::new(account.get_capacity() as usize)), account }
        };
        Self {
            shared: create_queue(&budgets.foreground),
            background: create_queue(&budgets.background),
            scans: create_queue(&budgets.scans),
        }
    }

    /// Waits until `length` bytes are free for `priority`.
    pub async fn reserve_bytes(&self, priority: SharedPriority, length: u32) -> BufferReservation {
        let permits = Mutex::new(self.acquire_permits(&priority, length).await);
        BufferReservation { buffer: self.clone(), priority, length, permits }
    }

    async fn acquire_permits(&self, priority: &SharedPriority, length: u32) -> Permits {
        let acquire_from = |queue: &Queue| queue.semaphore.clone().acquire_many_owned(length);
        let background_permit =
            priority.run_while_at(Priority::Background, acquire_from(&self.background)).await;
        let permit = match priority.run_while_at(Priority::Scan, acquire_from(&self.scans)).await {
            Some(permit) => permit,
            None => acquire_from(&self.shared).await,
        };
        let permits = [background_permit.and_then(Result::ok), permit.ok()];
        for (class, queue) in
            [(Priority::Background, &self.background), (Priority::Scan, &self.scans)]
        {
            let acquisition = queue.account.acquire_bytes(length.into());
            if let Some(share) = priority.run_while_at(class, acquisition).await {
                return Some((permits, share));
            }
        }
        Some((permits, self.shared.account.acquire_bytes(length.into()).await))
    }
}

impl Reservation for BufferReservation {
    fn release_for(&self, backoff: Duration) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let mut permits = self.permits.lock().await;
            *permits = None;
            sleep(backoff).await;
            *permits = self.buffer.acquire_permits(&self.priority, self.length).await;
        })
    }
}
