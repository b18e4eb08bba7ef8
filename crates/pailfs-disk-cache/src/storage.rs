//! An open subdirectory: its two slabs and their common quota.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::directory::{CacheOwner, LockedDirectory};
use crate::key::OpenPartitions;
use crate::quota::Quota;
use crate::slab::Slab;
use crate::{LARGE_SLOT_BYTES, SMALL_SLOT_BYTES};

#[derive(Clone)]
pub(crate) struct Storage {
    pub(crate) quota: Arc<Quota>,
    /// In ascending order of slot size.
    pub(crate) slabs: [Arc<Slab>; 2],
}

impl Storage {
    pub(crate) fn open(
        parent: &Path,
        owner: &CacheOwner,
        capacity_bytes: u64,
        partitions: &Arc<OpenPartitions>,
    ) -> io::Result<Self> {
        let directory = LockedDirectory::lock_for_owner(parent, owner)?;
        let quota = Arc::new(Quota::new(directory, capacity_bytes));
        let open_slab =
            |slot_bytes| Slab::open(quota.clone(), partitions.clone(), slot_bytes, capacity_bytes);
        let slabs = [open_slab(SMALL_SLOT_BYTES)?.into(), open_slab(LARGE_SLOT_BYTES)?.into()];
        Ok(Self { quota, slabs })
    }

    /// Returns whether the subdirectory or one of its slabs' files has been deleted or moved.
    pub(crate) fn is_deleted(&self) -> bool {
        !self.quota.directory.is_linked() || self.slabs.iter().any(|slab| slab.has_deleted_file())
    }

    /// Releases the free slots, shrinks to the current target, and publishes the resulting size.
    /// Every step runs even if an earlier one fails, since a later one can free the space it needs.
    pub(crate) fn reclaim_space(&self) -> io::Result<()> {
        let release_slots = || self.slabs.iter().try_for_each(|slab| slab.release_excess_slots());
        let results = [
            release_slots(),
            self.quota.refresh_target(),
            release_slots(),
            self.quota.refresh_target(),
            self.quota.check_displacement(),
        ];
        results.into_iter().collect()
    }
}
