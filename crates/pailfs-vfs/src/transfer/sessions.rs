//! The readers and the writer of one recovery. They are closed even if it is cancelled.

use std::sync::Arc;

use futures::future::join_all;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, Reader, Result, Snapshot, StoredVersion, Volume, Writer};
use parking_lot::Mutex;

use crate::Namespace;

pub(super) struct Sessions {
    pub volume: Arc<Volume>,
    /// The open readers, in the order in which they were opened.
    readers: Mutex<Vec<Arc<Reader>>>,
    writer: Mutex<Option<Arc<Writer>>>,
}

impl Sessions {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self { volume, readers: Mutex::default(), writer: Mutex::default() }
    }

    /// Keeps `reader` open, and returns its snapshot.
    pub fn add_reader(&self, reader: Reader) -> Snapshot {
        let snapshot = reader.get_head().snapshot;
        self.readers.lock().push(Arc::new(reader));
        snapshot
    }

    /// Returns `None` if `stored` is damaged or has been deleted.
    pub async fn open_stored(&self, stored: &StoredVersion) -> Result<Option<Snapshot>> {
        Ok(stored.open_reader(&self.volume).await?.map(|reader| self.add_reader(reader)))
    }

    /// Opens the newest stored version that is readable.
    pub async fn open_newest_stored(&self) -> Result<Option<(StoredVersion, Snapshot)>> {
        for stored in self.volume.list_stored_versions().await?.versions {
            if let Some(snapshot) = self.open_stored(&stored).await? {
                return Ok(Some((stored, snapshot)));
            }
        }
        Ok(None)
    }

    pub async fn close_last_reader(&self) {
        let reader = self.readers.lock().pop();
        join_all(reader.iter().map(|reader| reader.close())).await;
    }

    pub fn set_writer(&self, writer: Writer) -> Arc<Writer> {
        self.writer.lock().insert(Arc::new(writer)).clone()
    }

    /// Opens the writer of an existing volume, if `check_version` accepts the manifest that it replaces.
    /// A running one is refused unless `fences_writer`.
    pub async fn open_writer(
        &self,
        fences_writer: bool,
        check_version: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Arc<Writer>> {
        let check_manifest = |manifest: &Manifest| match manifest.epoch.0 {
            0 => Err(Error::VolumeNotFound),
            _ => Namespace::decode(manifest).and_then(|_| check_version(manifest)),
        };
        Ok(self.set_writer(match fences_writer {
            true => Writer::open_if(&self.volume, check_manifest).await?,
            false => Writer::open_if_idle(&self.volume, check_manifest).await?,
        }))
    }

    /// Releases all leases. The writer runs its last maintenance only if its work `has_succeeded`.
    pub async fn close_all(&self, has_succeeded: bool) {
        let (readers, writer) = (self.readers.lock().clone(), self.writer.lock().clone());
        join_all(readers.iter().map(|reader| reader.close())).await;
        self.readers.lock().clear();
        if let Some(writer) = writer {
            // The lease is stored concurrently with the work, which may have ended first.
            drop(writer.wait_for_lease().await);
            if !has_succeeded {
                writer.fail(Error::Closed);
            }
            writer.close().await;
        }
        *self.writer.lock() = None;
        drop(self.volume.get_store().wait_for_probe_deletes().await);
    }
}
