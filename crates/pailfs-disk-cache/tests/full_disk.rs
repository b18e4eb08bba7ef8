//! A full disk, simulated by `RLIMIT_FSIZE`. The limit is per process, so this file has one test.

mod common;

use common::*;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tempfile::tempdir;
use tokio::signal::unix::{SignalKind, signal};

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_is_reported_and_the_cache_keeps_the_newest_values() {
    // Without a handler, SIGXFSZ terminates the process.
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let directory = tempdir().unwrap();
    let original_limit = getrlimit(Resource::Fsize);
    let reduced_limit = Rlimit { current: Some(4 * MIB + 1000), ..original_limit };
    setrlimit(Resource::Fsize, reduced_limit).unwrap();
    fill_directory(directory.path(), GIB, 500).await;
    let cache = open_cache(directory.path(), GIB).await.unwrap();
    let old_hit_count = count_hits(&cache, 0..400, BLOCK_BYTES).await;
    let new_hit_count = count_hits(&cache, 400..500, BLOCK_BYTES).await;
    assert!(new_hit_count >= 32, "{new_hit_count}");
    assert!(old_hit_count + new_hit_count <= 64);

    assert_eq!(cache.get_last_error(), None);
    insert_values(&cache, 500..501, BLOCK_BYTES).await;
    wait_until(async || cache.get_last_error().is_some()).await;
    let error = cache.get_last_error().unwrap();
    assert!(error.contains("File too large"), "{error}");
    assert!(error.contains(directory.path().to_str().unwrap()), "{error}");

    setrlimit(Resource::Fsize, original_limit).unwrap();
    insert_values(&cache, 1000..1300, BLOCK_BYTES).await;
    assert_eq!(count_hits(&cache, 1000..1300, BLOCK_BYTES).await, 300);
    cache.close().await;
    assert_eq!(cache.get_last_error(), None);
}
