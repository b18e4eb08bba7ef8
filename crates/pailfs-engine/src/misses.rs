//! Tells a caller whether its read has waited for the store or for a peer.

use std::cell::Cell;

tokio::task_local! {
    static HAS_MISSED: Cell<bool>;
}

/// Runs `read`, and also returns whether it needed a chunk that was not in the cache.
pub async fn detect_miss<F: Future>(read: F) -> (F::Output, bool) {
    HAS_MISSED.scope(Cell::new(false), async { (read.await, HAS_MISSED.with(Cell::get)) }).await
}

/// Has no effect outside [`detect_miss`].
pub(crate) fn record_miss() {
    HAS_MISSED.try_with(|has_missed| has_missed.set(true)).unwrap_or(());
}
