//! Bounds the memory of the replies to large reads, each of which is loaded before it is sent.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pailfs_client::protocol::{MAX_PAYLOAD_BYTES, Request};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The replies of one volume get this fraction of `--memory-limit`.
const MEMORY_LIMIT_DIVISOR: u64 = 8;
/// A read of one block, as in a lookup, never waits behind a scan.
const MAX_EXEMPT_BYTES: u32 = 256 << 10;
/// A read that takes longer waits for the store or for a paused client, and must not block others.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// All volumes together get this many times the budget of one, so that a stalled one delays no other.
const SHARED_BUDGET_FACTOR: usize = 2;

/// The volumes of a process have the same `--memory-limit`.
static SHARED_BUDGET: OnceLock<Semaphore> = OnceLock::new();

pub(crate) struct ReplyBudget {
    own: Arc<Semaphore>,
    shared: &'static Semaphore,
}

impl ReplyBudget {
    pub fn new(memory_limit: u64) -> Self {
        let byte_count = MAX_PAYLOAD_BYTES.max((memory_limit / MEMORY_LIMIT_DIVISOR) as usize);
        let shared =
            SHARED_BUDGET.get_or_init(|| Semaphore::new(byte_count * SHARED_BUDGET_FACTOR));
        Self { own: Arc::new(Semaphore::new(byte_count)), shared }
    }

    /// Waits until the reply to `request` fits, and reserves its size until the result is dropped.
    pub async fn reserve_reply(&self, request: &Request) -> Option<DropGuard> {
        let &Request::Read { length, .. } = request else { return None };
        if length <= MAX_EXEMPT_BYTES || length as usize > MAX_PAYLOAD_BYTES {
            return None;
        }
        let own_permit = self.own.clone().acquire_many_owned(length).await;
        let (permits, end) =
            ((own_permit, self.shared.acquire_many(length).await), CancellationToken::new());
        let guard = end.clone().drop_guard();
        tokio::spawn(async move {
            drop(timeout(RESERVATION_TIMEOUT, end.cancelled()).await);
            drop(permits);
        });
        Some(guard)
    }
}
