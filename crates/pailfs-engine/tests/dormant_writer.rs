//! No request of a fenced writer, and no earlier release, may make a dormant writer look dead.
#![allow(clippy::unwrap_used)]

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::format::Format;
use pailfs_engine::{Error, Options, Volume, Writer};
use tokio::time::sleep;

async fn open_dormant_writer(backend: &Arc<MemoryBackend>) -> (Arc<Volume>, Writer) {
    open_in_format(backend, Options::default().new_volume_format).await
}

async fn open_in_format(
    backend: &Arc<MemoryBackend>,
    new_volume_format: Format,
) -> (Arc<Volume>, Writer) {
    let dormancy_timeout = Duration::from_secs(60);
    let options = Options { dormancy_timeout, new_volume_format, ..Options::default() };
    let volume = backend.connect_with_options(options);
    let writer = Writer::open(&volume).await.unwrap();
    while !volume.is_dormant() {
        sleep(Duration::from_secs(1)).await;
    }
    (volume, writer)
}

/// Returns whether a new standby finds the writer active, and how long that takes.
async fn check_writer(backend: &Arc<MemoryBackend>) -> (bool, Duration) {
    let standby = backend.connect_with_options(Options::default());
    let is_active = match standby.find_inactive_version(|_| Ok(())).await {
        Err(Error::WriterRunning(_)) => true,
        result => result.map(|_| false).unwrap(),
    };
    (is_active, standby.get_time())
}

#[tokio::test(start_paused = true)]
async fn close_of_a_fenced_writer_keeps_its_successor_active() {
    let backend = Arc::default();
    let (_, fenced_writer) = open_dormant_writer(&backend).await;
    let _successor = open_dormant_writer(&backend).await;
    fenced_writer.check_failure().unwrap();
    fenced_writer.close().await;
    assert!(check_writer(&backend).await.0);
}

#[tokio::test(start_paused = true)]
async fn late_requests_of_a_fenced_writer_keep_its_successor_active() {
    let backend = Arc::<MemoryBackend>::default();
    let (_, fenced_writer) = open_dormant_writer(&backend).await;
    assert!(check_writer(&backend).await.0);
    let mut late_puts = backend.objects.lock().clone();
    late_puts.retain(|key, _| key == "heartbeat" || key.starts_with("dormancy/"));
    drop(fenced_writer);
    let _successor = open_dormant_writer(&backend).await;
    backend.objects.lock().extend(late_puts);
    assert!(check_writer(&backend).await.0);
}

/// A standby of an earlier release ignores the record, and waits for 6 s.
#[tokio::test(start_paused = true)]
async fn dormant_writer_of_an_older_format_answers_as_an_active_one() {
    for format in [Format::V1, Format::V2] {
        let backend = Arc::default();
        let _writer = open_in_format(&backend, format).await;
        let (is_active, duration) = check_writer(&backend).await;
        assert!(is_active && duration <= Duration::from_secs(2), "{format:?}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writer_that_has_woken_gets_the_ordinary_timeout() {
    let backend = Arc::default();
    let (volume, writer) = open_dormant_writer(&backend).await;
    volume.record_use();
    sleep(Duration::from_secs(3)).await;
    drop(writer);
    assert_eq!(check_writer(&backend).await, (false, Duration::from_secs(6)));
}

#[tokio::test(start_paused = true)]
async fn dormant_writer_announces_its_close() {
    let backend = Arc::default();
    open_dormant_writer(&backend).await.1.close().await;
    assert_eq!(check_writer(&backend).await, (false, Duration::ZERO));
}
