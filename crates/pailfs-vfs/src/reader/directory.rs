//! The immutable files of one snapshot.

use bytes::Bytes;
use pailfs_engine::{ChunkKey, Snapshot, Version};
use parking_lot::RwLock;

use crate::grid::slice_spans;
use crate::{Error, FileRecord, Namespace, Result};

/// The files as one sync left them.
pub struct SnapshotDirectory {
    /// The version of that sync.
    pub version: Version,
    /// The files.
    pub namespace: Namespace,
    /// `None` once the snapshot is released.
    snapshot: RwLock<Option<Snapshot>>,
}

impl SnapshotDirectory {
    /// Shows the files of `snapshot`.
    pub fn new(snapshot: Snapshot) -> Result<Self> {
        let manifest = snapshot.get_manifest();
        let (version, namespace) = (manifest.sync_version, Namespace::decode(manifest)?);
        Ok(Self { version, namespace, snapshot: RwLock::new(Some(snapshot)) })
    }

    /// Returns the engine's snapshot.
    pub fn get_snapshot(&self) -> Result<Snapshot> {
        self.snapshot.read().clone().ok_or(Error::SnapshotReleased(self.version))
    }

    /// Returns up to `length` bytes of `file` at `offset`, in consecutive segments.
    pub async fn read_at(
        &self,
        file: &FileRecord,
        offset: u64,
        length: usize,
    ) -> Result<Vec<Bytes>> {
        let spans = file.grid.split_range(file.clamp_range(offset, length));
        let keys: Vec<ChunkKey> = spans.iter().map(|span| file.get_chunk_key(span.index)).collect();
        Ok(slice_spans(&spans, &self.get_snapshot()?.read_chunks(&keys).await?))
    }

    /// Reads through `candidate` from now on, if it is newer and has the same content.
    pub(super) fn rebase(&self, candidate: Snapshot) {
        let manifest = candidate.get_manifest();
        if let Some(snapshot) = &mut *self.snapshot.write()
            && manifest.sync_version == self.version
            && manifest.version > snapshot.get_manifest().version
        {
            *snapshot = candidate;
        }
    }

    pub(super) fn release(&self) {
        *self.snapshot.write() = None;
    }
}
