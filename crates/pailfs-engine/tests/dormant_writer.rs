//! A fenced writer that has not noticed its fence must not make a dormant successor look dead.
#![allow(clippy::unwrap_used)]

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::format::{Envelope, HeartbeatRequest};
use pailfs_engine::{Error, Options, Volume, Writer};
use tokio::time::sleep;

async fn open_dormant_writer(backend: &Arc<MemoryBackend>) -> (Arc<Volume>, Writer) {
    let options = Options { dormancy_timeout: Duration::from_secs(60), ..Options::default() };
    let volume = backend.connect_with_options(options);
    let writer = Writer::open(&volume).await.unwrap();
    while !volume.is_dormant() {
        sleep(Duration::from_secs(1)).await;
    }
    (volume, writer)
}

fn get_heartbeat(backend: &MemoryBackend) -> bytes::Bytes {
    backend.objects.lock()["heartbeat"].body.clone()
}

#[tokio::test(start_paused = true)]
async fn close_of_a_fenced_writer_keeps_its_successor_active() {
    let backend = Arc::default();
    let (_, fenced_writer) = open_dormant_writer(&backend).await;
    let _successor = open_dormant_writer(&backend).await;
    fenced_writer.check_failure().unwrap();
    fenced_writer.close().await;
    let standby = backend.connect_with_options(Options::default());
    let outcome = standby.find_inactive_version(|_| Ok(())).await;
    assert!(matches!(outcome, Err(Error::WriterRunning(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn late_answer_of_a_fenced_writer_keeps_the_heartbeat_of_its_successor() {
    let backend = Arc::default();
    let (volume, fenced_writer) = open_dormant_writer(&backend).await;
    let _successor = open_dormant_writer(&backend).await;
    let announcement = get_heartbeat(&backend);
    let writer_id = fenced_writer.get_snapshot().get_manifest().writer_id.0;
    let request = HeartbeatRequest { writer_id, nonce: 1 };
    volume.get_store().put("standby", request.encode()).await.unwrap();
    assert!(matches!(fenced_writer.wait_for_failure().await, Error::Fenced(_)));
    assert!(!volume.is_dormant());
    assert_eq!(get_heartbeat(&backend), announcement);
}

#[tokio::test(start_paused = true)]
async fn dormant_writer_announces_its_close() {
    let backend = Arc::default();
    open_dormant_writer(&backend).await.1.close().await;
    let standby = backend.connect_with_options(Options::default());
    let started_at = standby.get_time();
    standby.find_inactive_version(|_| Ok(())).await.unwrap();
    assert_eq!(standby.get_time(), started_at);
}
