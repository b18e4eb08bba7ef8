//! Volumes that share their caches.
#![allow(clippy::unwrap_used)]

#[expect(dead_code, reason = "these volumes have another constructor")]
mod common;

use std::sync::Arc;

use common::MemoryBackend;
use pailfs_engine::format::{ContentHash, HashSeed};
use pailfs_engine::{
    Batch, CacheOwner, ChunkKey, DiskCache, FileId, Options, SharedResources, Volume, Writer,
};
use pailfs_store::{Store, SystemPlatform};

#[tokio::test]
async fn a_cached_chunk_serves_no_other_volume_with_the_same_hash_seed() {
    let (directory, platform) = (tempfile::tempdir().unwrap(), Arc::new(SystemPlatform::default()));
    let owner = CacheOwner { volume: "first".into(), bucket: None, role: "writer" };
    let disk = DiskCache::open(directory.path(), owner, 16 << 20).await.unwrap();
    let seed = HashSeed(1);
    let options = Options { new_volume_hash_seed: Some(seed), ..Options::default() };
    let resources = SharedResources::new(&options, Some(disk), &*platform);
    let [first, second] = [1, 2].map(|partition| {
        let store = Store::new(Arc::<MemoryBackend>::default(), platform.clone());
        Volume::with_resources(store, options.clone(), &resources, partition, String::new())
    });
    let (writer, _other_writer) =
        (Writer::open(&first).await.unwrap(), Writer::open(&second).await.unwrap());
    let (key, mut batch) = (ChunkKey { file_id: FileId(1), index: 0 }, Batch::default());
    batch.chunks.insert(key, writer.stage_chunk(key, "secret".into()).await.unwrap());
    writer.commit(batch).await.unwrap();

    let hash = ContentHash::compute(seed, b"secret");
    assert_eq!(first.read_for_peer(hash).await, Some("secret".into()));
    assert_eq!(second.read_for_peer(hash).await, None);
}
