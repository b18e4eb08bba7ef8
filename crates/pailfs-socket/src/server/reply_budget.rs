//! Bounds the memory of the replies to large reads, each of which is loaded before it is sent.

use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::{MAX_PAYLOAD_BYTES, Request};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The replies get this fraction of `--memory-limit`.
const MEMORY_LIMIT_DIVISOR: u64 = 8;
/// A read of one block, as in a lookup, never waits behind a scan.
const MAX_EXEMPT_BYTES: u32 = 256 << 10;
/// A read that takes longer waits for the store or for a paused client, and must not block others.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ReplyBudget(Arc<Semaphore>);

impl ReplyBudget {
    pub fn new(memory_limit: u64) -> Self {
        let byte_count = MAX_PAYLOAD_BYTES.max((memory_limit / MEMORY_LIMIT_DIVISOR) as usize);
        Self(Arc::new(Semaphore::new(byte_count)))
    }

    /// Waits until the reply to `request` fits, and reserves its size until the result is dropped.
    pub async fn reserve_reply(&self, request: &Request) -> Option<DropGuard> {
        let &Request::Read { length, .. } = request else { return None };
        if length <= MAX_EXEMPT_BYTES || length as usize > MAX_PAYLOAD_BYTES {
            return None;
        }
        let (permit, end) =
            (self.0.clone().acquire_many_owned(length).await, CancellationToken::new());
        let guard = end.clone().drop_guard();
        tokio::spawn(async move {
            drop(timeout(RESERVATION_TIMEOUT, end.cancelled()).await);
            drop(permit);
        });
        Some(guard)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_reply_waits_for_no_other_volume() {
        let length = MAX_PAYLOAD_BYTES as u32;
        let request = Request::Read { handle: 0, file_id: 0, offset: 0, length };
        let try_reserve = |_| ReplyBudget::new(64 << 20).reserve_reply(&request).now_or_never()?;
        let reservations = Vec::from_iter((0..10).filter_map(try_reserve));
        assert_eq!(reservations.len(), 10);
    }
}
