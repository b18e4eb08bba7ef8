//! Fetches what every client reads when it opens a new snapshot, before it asks.

use futures::future::try_join;
use pailfs_engine::{ChunkKey, Version};
use tokio_util::sync::CancellationToken;

use super::SnapshotDirectory;
use crate::grid::is_wal_name;

/// DuckDB checkpoints when its write-ahead log reaches 16 MiB, unless told otherwise.
const MAX_WAL_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct Prefetcher {
    last_version: Version,
}

impl Prefetcher {
    /// Starts to load the index, each file's header and the write-ahead logs, once a version.
    pub fn start_prefetch(&mut self, directory: &SnapshotDirectory, shutdown: &CancellationToken) {
        let Ok(snapshot) = directory.get_snapshot() else { return };
        let version = snapshot.get_manifest().version;
        if std::mem::replace(&mut self.last_version, version) == version {
            return;
        }
        let mut keys: Vec<ChunkKey> = Vec::new();
        for (name, file) in &directory.namespace.files {
            let size = file.size.min(if is_wal_name(name) { MAX_WAL_BYTES } else { 1 });
            keys.extend((0..file.grid.count_chunks(size)).map(|index| file.get_chunk_key(index)));
        }
        snapshot.get_volume().clone().spawn_task(shutdown, async move {
            let outcome = try_join(snapshot.prefetch_chunks(&keys), snapshot.preload_index()).await;
            snapshot.get_volume().record_outcome("prefetch", &outcome);
        });
    }
}
