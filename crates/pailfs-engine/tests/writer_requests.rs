//! A writer's background requests: takeover notices, lease renewals and flushes.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::format::{Envelope, TakeoverNotice};
use pailfs_engine::{Batch, ChunkKey, Epoch, Error, FileId, Options, Reader, Volume, Writer};
use pailfs_store::Store;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(4);

impl MemoryBackend {
    fn connect_volume(self: &Arc<Self>) -> Arc<Volume> {
        self.connect_with_options(Options::default())
    }

    fn count_leases(&self) -> usize {
        let is_lease = |key: &&String| key.starts_with("leases/") && !key.contains("/released-");
        self.objects.lock().keys().filter(is_lease).count()
    }
}

async fn open_writer() -> (Store, Writer) {
    let volume = Arc::<MemoryBackend>::default().connect_volume();
    let writer = Writer::open(&volume).await.expect("the backend applies conditions");
    (volume.get_store().clone(), writer)
}

async fn commit_chunks(writer: &Writer, chunk_count: u64) -> pailfs_engine::Result<()> {
    let mut batch = Batch::default();
    for index in 0..chunk_count {
        let key = ChunkKey { file_id: FileId(0), index };
        batch.chunks.insert(key, writer.stage_chunk(key, "content".into()).await?);
    }
    writer.commit(batch).await.map(drop)
}

/// A second PUT could land after the DELETE of a writer that closes early, and restore the lease.
#[tokio::test(start_paused = true)]
async fn first_lease_is_written_once() {
    let (store, writer) = open_writer().await;
    writer.wait_for_lease().await.unwrap();
    let uploaded_bytes = store.get_metrics().uploaded_bytes;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(store.get_metrics().uploaded_bytes, uploaded_bytes);
}

#[tokio::test(start_paused = true)]
async fn first_commit_waits_for_one_slow_lease_request() {
    let (backend, lease_delay) = (Arc::<MemoryBackend>::default(), Duration::from_secs(20));
    backend.put_delays.lock().insert("leases", lease_delay);
    let writer = Writer::open(&backend.connect_volume()).await.unwrap();
    let opened_at = Instant::now();
    sleep(Duration::from_millis(1)).await;
    commit_chunks(&writer, 1).await.unwrap();
    assert_eq!(opened_at.elapsed().as_secs(), lease_delay.as_secs());
}

#[tokio::test(start_paused = true)]
async fn each_undeletable_notice_pauses_one_commit() {
    let (store, writer) = open_writer().await;
    for nonce in 0..2 {
        let notice = TakeoverNotice { epoch: Epoch(1), nonce, pause: PAUSE };
        store.put("takeover", notice.encode()).await.unwrap();
        let mut paused_count = 0;
        for _ in 0..100 {
            let started_at = Instant::now();
            writer.commit(Batch::default()).await.unwrap();
            paused_count += usize::from(started_at.elapsed() > PAUSE / 2);
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(paused_count, 1, "nonce={nonce}");
    }
}

#[tokio::test(start_paused = true)]
async fn notice_from_an_idle_period_causes_a_pause_only_if_it_is_renewed() {
    let (store, writer) = open_writer().await;
    for (nonce, idle_seconds, expects_pause) in [(0, 60, false), (1, 6, false), (2, 2, true)] {
        let notice = TakeoverNotice { epoch: Epoch(1), nonce, pause: PAUSE };
        store.put("takeover", notice.encode()).await.unwrap();
        sleep(Duration::from_secs(idle_seconds)).await;
        writer.commit(Batch::default()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        writer.commit(Batch::default()).await.unwrap();
        assert_eq!(started_at.elapsed() > PAUSE / 2, expects_pause, "nonce={nonce}");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_repeated_notice_gets_a_long_pause() {
    let (store, writer) = open_writer().await;
    for (nonce, expected_seconds) in [(0, 8.0), (1, 20.0)] {
        let notice = TakeoverNotice { epoch: Epoch(1), nonce, pause: Duration::from_secs(20) };
        store.put("takeover", notice.encode()).await.unwrap();
        let mut longest_commit = Duration::ZERO;
        for _ in 0..20 {
            let started_at = Instant::now();
            writer.commit(Batch::default()).await.unwrap();
            longest_commit = longest_commit.max(started_at.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(longest_commit.as_secs_f64().round(), expected_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn first_lease_in_flight_is_released() {
    let backend = Arc::<MemoryBackend>::default();
    backend.put_delays.lock().insert("leases", Duration::from_millis(40));
    let writer = Writer::open(&backend.connect_volume()).await.unwrap();
    sleep(Duration::from_millis(1)).await;
    writer.fail(Error::Closed);
    writer.close().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(backend.count_leases(), 0);
}

/// The renewal is slow enough to be hedged, so several copies land after the DELETE.
#[tokio::test(start_paused = true)]
async fn renewal_in_flight_does_not_restore_a_released_lease() {
    let backend = Arc::<MemoryBackend>::default();
    let volume = backend.connect_volume();
    Writer::open(&volume).await.unwrap().close().await;
    let reader = Reader::open(&volume).await.unwrap();
    backend.put_delays.lock().insert("leases", Duration::from_secs(10));
    let hedged_count = volume.get_store().get_metrics().hedged_requests;
    while volume.get_store().get_metrics().hedged_requests == hedged_count {
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(backend.count_leases(), 1);
    reader.close().await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(backend.count_leases(), 0);
}

/// The renewal lands after the DELETE, and gets a 412.
#[tokio::test(start_paused = true)]
async fn renewal_during_the_close_of_a_bulk_load_does_not_restore_the_lease() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { is_bulk_transfer: true, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    backend.put_delays.lock().insert("leases", Duration::from_secs(1));
    // The first PUT ends after 1 s, so the first renewal is in flight from 61 s to 62 s.
    sleep(Duration::from_millis(61_500)).await;
    commit_chunks(&writer, 1).await.unwrap();
    assert_eq!(backend.count_leases(), 1);
    writer.close().await;
    assert!(writer.get_snapshot().get_manifest().chunks.get_recent_layers().is_empty());
    sleep(Duration::from_secs(20)).await;
    assert_eq!(backend.count_leases(), 0);
}

#[tokio::test(start_paused = true)]
async fn commits_fail_before_failing_flushes_make_the_manifest_large() {
    let backend = Arc::<MemoryBackend>::default();
    let writer = Writer::open(&backend.connect_volume()).await.unwrap();
    commit_chunks(&writer, 1000).await.unwrap();
    // Collection fails on this backend, after the flush.
    drop(writer.run_maintenance().await);
    backend.objects.lock().retain(|key, _| !key.starts_with("tables/"));

    let writer = Writer::open(&backend.connect_volume()).await.unwrap();
    for _ in 0..1024 {
        commit_chunks(&writer, 1).await.unwrap();
    }
    let error = commit_chunks(&writer, 1).await.unwrap_err();
    assert!(matches!(&error, Error::Corrupt { key, .. } if key.starts_with("tables/")), "{error}");

    // The one commit of `pailfs restore` must still succeed.
    let writer = Writer::open(&backend.connect_volume()).await.unwrap();
    commit_chunks(&writer, 1).await.unwrap();
    commit_chunks(&writer, 1).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn commits_wait_for_a_slow_flush_and_continue_beside_a_blocked_one() {
    for (table_delay_seconds, expected_layer_count) in [(3, 256), (24 * 60 * 60, 900)] {
        let backend = Arc::<MemoryBackend>::default();
        let options = Options { max_inline_entries: 8, ..Options::default() };
        let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
        backend.put_delays.lock().insert("tables", Duration::from_secs(table_delay_seconds));
        commit_chunks(&writer, 1).await.unwrap();
        let mut max_layer_count = 0;
        for _ in 0..900 {
            commit_chunks(&writer, 1).await.unwrap();
            let layer_count = writer.get_snapshot().get_manifest().chunks.get_recent_layers().len();
            max_layer_count = max_layer_count.max(layer_count);
        }
        assert_eq!(max_layer_count, expected_layer_count);
    }
}

#[tokio::test(start_paused = true)]
async fn close_waits_for_a_slow_upload_of_an_inline_object_and_not_for_a_blocked_one() {
    for (upload_seconds, expected_close_seconds, expected_log_count) in [(1, 1, 1), (3600, 2, 0)] {
        let backend = Arc::<MemoryBackend>::default();
        let options = Options { is_bulk_transfer: true, ..Options::default() };
        let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
        backend.put_delays.lock().insert("logs", Duration::from_secs(upload_seconds));
        commit_chunks(&writer, 1).await.unwrap();
        let started_at = Instant::now();
        writer.close().await;
        assert_eq!(started_at.elapsed().as_secs_f64().round() as u64, expected_close_seconds);
        let objects = backend.objects.lock();
        let log_count = objects.keys().filter(|key| key.starts_with("logs/")).count();
        assert_eq!(log_count, expected_log_count);
    }
}
