//! What a front end shows.

use std::sync::Arc;

use crate::{FileRecord, SnapshotSet, WritableDirectory};

/// A process's access to a volume.
#[derive(Clone)]
pub enum Role {
    /// The files of the volume's writer.
    Writer(Arc<WritableDirectory>),
    /// A reader's snapshots.
    Reader(Arc<SnapshotSet>),
}

impl Role {
    /// Returns the writer's files, or those of the reader's latest snapshot.
    pub fn list_files(&self) -> Vec<(String, FileRecord)> {
        match self {
            Self::Writer(directory) => directory.list_files(),
            Self::Reader(snapshots) => {
                snapshots.get_latest().namespace.files.clone().into_iter().collect()
            }
        }
    }

    /// Ends the use of the volume, and releases the lease. Publishes nothing.
    pub async fn close(&self) {
        match self {
            Self::Writer(directory) => directory.get_writer().close().await,
            Self::Reader(snapshots) => snapshots.close().await,
        }
    }
}
