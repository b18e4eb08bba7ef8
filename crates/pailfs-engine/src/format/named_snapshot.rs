//! The object under a snapshot's name.

use serde::{Deserialize, Serialize};

use super::{Envelope, Manifest};

/// The current use of a snapshot name.
#[derive(Debug, Serialize, Deserialize)]
pub struct NamedSnapshotRecord {
    /// Makes each body, and so each ETag, distinct.
    pub nonce: [u8; 8],
    /// What the name stands for.
    pub state: NamedSnapshotState,
}

/// The life cycle of a named snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub enum NamedSnapshotState {
    /// Protects the manifest's objects, but some may have been deleted before it was stored.
    Pending(Manifest),
    /// Protects the manifest's objects, all of which exist.
    Confirmed(Manifest),
    /// The name is free.
    Deleted,
}

impl Envelope for NamedSnapshotRecord {
    const MAGIC: &[u8; 8] = b"pailfsSN";

    fn validate(&self) -> Result<(), &'static str> {
        match &self.state {
            NamedSnapshotState::Pending(manifest) | NamedSnapshotState::Confirmed(manifest) => {
                manifest.validate()
            }
            NamedSnapshotState::Deleted => Ok(()),
        }
    }
}
