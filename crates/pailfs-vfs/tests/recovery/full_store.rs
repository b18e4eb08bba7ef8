//! A writer that ends in a full store.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{ChunkKey, FileId, Options, SortedBatch, Volume};
use pailfs_vfs::WritableDirectory;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Bucket;
use crate::commands::{commit_value, create_options};

#[tokio::test(start_paused = true)]
async fn ended_writer_deletes_only_the_uploads_that_no_manifest_can_name() {
    for (refused_prefix, is_manifest_sent) in [("logs/", false), ("manifest", true)] {
        let bucket = Bucket::new(1);
        bucket.write_values(create_options(), &[1]).await;
        let load = async |volume: &Arc<Volume>| {
            let directory = WritableDirectory::open(volume).await.unwrap();
            commit_value(&directory, 2).await;
            let (writer, published_keys) = (directory.get_writer(), bucket.list_keys("logs/"));
            let mut batch = SortedBatch::new(writer, [].into());
            for index in 0..10 {
                let content =
                    (0..100_u64).flat_map(|i| xxh3_64(&(i + index).to_le_bytes()).to_le_bytes());
                let key = ChunkKey { file_id: FileId(9), index };
                batch.append_chunk(key, Some(Vec::from_iter(content).into())).await.unwrap();
            }
            sleep(Duration::from_secs(1)).await;
            assert!(bucket.list_keys("logs/").len() > published_keys.len());
            *bucket.oversized_prefixes.lock() = vec![refused_prefix];
            let last_key = ChunkKey { file_id: FileId(9), index: 10 };
            batch.append_chunk(last_key, Some(vec![1].into())).await.unwrap();
            batch.commit(writer.get_snapshot().get_manifest().metadata.clone()).await.unwrap_err();
            let uploaded_keys = bucket.list_keys("logs/");
            writer.close().await;
            let expected_keys = if is_manifest_sent { uploaded_keys } else { published_keys };
            assert_eq!(bucket.list_keys("logs/"), expected_keys);
        };
        let options = Options { log_object_bytes: 1000, ..create_options() };
        bucket.run_process(options, load).await;
        assert_eq!(bucket.export_latest().await, 2);
    }
}
