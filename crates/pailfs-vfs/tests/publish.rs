//! Concurrent syncs and idle publishes, on Tokio's paused clock.

#[path = "../../pailfs-engine/tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use futures::future::try_join_all;
use pailfs_engine::Options;
use pailfs_vfs::{Namespace, WritableDirectory, WritableFile};
use tokio::time::{Instant, sleep};

const ROUND_TRIP: Duration = Duration::from_millis(100);
const IDLE_PUBLISH_TIMEOUT: Duration = Duration::from_millis(1200);

async fn open_directory() -> (Arc<MemoryBackend>, Arc<WritableDirectory>) {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { maintenance_interval: Duration::from_hours(24), ..Options::default() };
    let directory = WritableDirectory::open(&backend.connect_with_options(options)).await;
    backend.put_delays.lock().insert("manifest", ROUND_TRIP);
    *backend.get_delay.lock() = ROUND_TRIP;
    (backend, directory.expect("the store has no faults"))
}

async fn write_file(directory: &Arc<WritableDirectory>, name: &str, size: usize) -> WritableFile {
    let file = directory.create_file(name).expect("the name is unused");
    file.write_at(0, vec![1; size].into()).await.expect("the writer has not failed");
    file
}

/// Returns `name:size` for each published file.
fn list_published_files(directory: &WritableDirectory) -> Vec<String> {
    let namespace = Namespace::decode(directory.get_writer().get_snapshot().get_manifest());
    let files = namespace.expect("the manifest is intact").files;
    files.iter().map(|(name, record)| format!("{name}:{}", record.size)).collect()
}

#[tokio::test(start_paused = true)]
async fn concurrent_syncs_share_a_round_trip() {
    let (_, directory) = open_directory().await;
    let started_at = Instant::now();
    let sync = async |index| write_file(&directory, &format!("{index}"), 10).await.sync().await;
    try_join_all((0..16).map(sync)).await.unwrap();
    // The first sync starts alone.
    assert_eq!(started_at.elapsed(), 2 * ROUND_TRIP);
    assert_eq!(directory.count_unsynced_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn idle_publish_has_closed_writes_and_no_others() {
    let (_, directory) = open_directory().await;
    let rewritten = write_file(&directory, "rewritten", 10).await;
    rewritten.sync().await.unwrap();
    // A shell's `> rewritten` truncates the file, and closes a duplicate of its descriptor.
    rewritten.set_size(0).await.unwrap();
    rewritten.flush().await.unwrap();
    rewritten.write_at(0, vec![2; 5].into()).await.unwrap();
    let created = write_file(&directory, "created", 20).await;
    write_file(&directory, "closed", 30).await.flush().await.unwrap();
    assert_eq!(directory.count_unsynced_bytes(), 55);
    sleep(IDLE_PUBLISH_TIMEOUT).await;
    assert_eq!(list_published_files(&directory), ["closed:30", "rewritten:10"]);
    assert_eq!(directory.count_unsynced_bytes(), 25);

    for file in [rewritten, created] {
        file.flush().await.unwrap();
    }
    sleep(IDLE_PUBLISH_TIMEOUT).await;
    assert_eq!(list_published_files(&directory), ["closed:30", "created:20", "rewritten:5"]);
    assert_eq!(directory.count_unsynced_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn writer_that_keeps_syncing_has_no_idle_publish() {
    let (_, directory) = open_directory().await;
    let get_version = || directory.get_writer().get_snapshot().get_manifest().version.0;
    let first_version = get_version();
    for _ in 0..20 {
        write_file(&directory, "x.wal", 10).await.sync().await.unwrap();
        directory.unlink_file("x.wal").unwrap();
        sleep(Duration::from_millis(750)).await;
    }
    assert_eq!(get_version(), first_version + 20);
}

#[tokio::test(start_paused = true)]
async fn only_a_waiting_sync_times_out_during_an_idle_publish() {
    let (backend, directory) = open_directory().await;
    let sync_timeout = Options::default().sync_timeout;
    backend.put_delays.lock().insert("manifest", 100 * sync_timeout);
    write_file(&directory, "closed", 10).await.flush().await.unwrap();
    sleep(3 * sync_timeout).await;
    directory.get_writer().check_failure().unwrap();

    let started_at = Instant::now();
    let error = directory.sync_directory().await.unwrap_err();
    assert!(matches!(error, pailfs_vfs::Error::Engine(pailfs_engine::Error::WriteTimeout { .. })));
    assert!(started_at.elapsed() < 2 * sync_timeout);
}
