//! Threads, file descriptors and memory. They are counted per process, so this file has one test.

mod common;

use common::*;
use futures::{StreamExt, stream};
use tempfile::tempdir;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn resource_usage_is_bounded_under_load() {
    let count_descriptors = || std::fs::read_dir("/proc/self/fd").unwrap().count();
    let directory = tempdir().unwrap();
    let initial_descriptor_count = count_descriptors();
    let initial_thread_count = read_process_status("Threads");
    let initial_memory_kib = read_process_status("VmHWM");

    let cache = open_cache(directory.path(), 256 * MIB).await.unwrap();
    let value = make_value(0, BLOCK_BYTES);
    for index in 0..4000 {
        cache.insert(make_key(index), value.to_vec().into()).await;
    }
    let reads = stream::iter(0..4000).map(|index| cache.get(make_key(index))).buffer_unordered(64);
    let hit_count = reads.filter(|result| std::future::ready(result.is_some())).count().await;

    assert!(hit_count > 900, "{hit_count}");
    assert!(count_descriptors() - initial_descriptor_count <= 11);
    assert!(read_process_status("Threads") - initial_thread_count <= 20);
    assert!(read_process_status("VmHWM") - initial_memory_kib <= 64 << 10);
}
