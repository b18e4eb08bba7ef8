//! A reader whose periodic renewal, and not a poll, has stored its lease after the store was full.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::{Options, Reader, Writer};
use pailfs_store::FailureKind;
use tokio::time::sleep;

/// Returns a reader whose lease the store has then refused with `cause` for 10 minutes.
async fn open_reader_with_second_refusal(
    backend: &Arc<MemoryBackend>,
    cause: FailureKind,
) -> Reader {
    drop(Writer::open(&backend.connect_with_options(Options::default())).await.expect("it opens"));
    *backend.lease_refusal.lock() = Some(FailureKind::OutOfSpace);
    let reader =
        Reader::open(&backend.connect_with_options(Options::default())).await.expect("it opens");
    *backend.get_delay.lock() = Duration::from_millis(100);
    // The first renewal is sent at 60 s, before the reply to the next poll.
    sleep(Duration::from_millis(59_500)).await;
    *backend.lease_refusal.lock() = None;
    sleep(Duration::from_secs(30)).await;
    assert!(reader.get_head().snapshot.get_lease_id().is_some());
    *backend.lease_refusal.lock() = Some(cause);
    sleep(Duration::from_secs(10 * 60)).await;
    reader
}

#[tokio::test(start_paused = true)]
async fn superseded_snapshot_lasts_as_long_as_the_stored_lease() {
    let backend = Arc::<MemoryBackend>::default();
    let reader = open_reader_with_second_refusal(&backend, FailureKind::OutOfSpace).await;
    let snapshot = reader.get_head().snapshot;
    drop(Writer::open(&backend.connect_with_options(Options::default())).await.unwrap());
    sleep(Duration::from_secs(15)).await;
    assert!(reader.get_head().snapshot.get_manifest().version > snapshot.get_manifest().version);
    // The lease was stored about 11 minutes ago, and is valid for 35.
    assert_eq!(snapshot.get_lease_remaining().map(|time| time.as_secs() / 60), Some(24));
}

#[tokio::test(start_paused = true)]
async fn refusal_with_another_cause_grants_no_provisional_term() {
    let backend = Arc::<MemoryBackend>::default();
    let reader = open_reader_with_second_refusal(&backend, FailureKind::AccessDenied).await;
    assert!(reader.get_head().snapshot.get_lease_id().is_some());
}
