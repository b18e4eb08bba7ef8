//! Finding the newest version whose files can be read in full, which `repair` advises to restore.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use pailfs_engine::format::ChunkRef;
use pailfs_engine::{
    ChunkKey, Error, Priority, Snapshot, StoredVersion, StoredVersions, Verification, Version,
};

use super::Progress;
use super::repair_plan::has_damaged_table;
use super::sessions::Sessions;
use super::verify::{list_truncated_files, verify_snapshot};
use crate::{Namespace, Result};

/// The damage that is known so far. A version that shares it is skipped without a download of its chunks,
/// so each full check either ends the search or finds new damage.
pub(super) struct IntactVersionSearch<'a> {
    sessions: &'a Sessions,
    damaged_keys: BTreeSet<String>,
    damaged_chunks: BTreeMap<ChunkKey, Vec<ChunkRef>>,
    has_truncated_file: bool,
}

impl<'a> IntactVersionSearch<'a> {
    /// `damage` is that of the newest version.
    pub fn new(sessions: &'a Sessions, damage: Verification) -> Self {
        let mut search = Self {
            sessions,
            damaged_keys: BTreeSet::new(),
            damaged_chunks: BTreeMap::new(),
            has_truncated_file: false,
        };
        search.add_damage(damage);
        search
    }

    fn add_damage(&mut self, damage: Verification) {
        self.damaged_keys.extend(damage.damaged_objects.into_keys());
        for (key, chunk) in damage.damaged_chunks {
            self.damaged_chunks.entry(key).or_default().push(chunk);
        }
    }

    /// Returns the newest intact one of `stored`, unless the commit window has a later intact commit.
    pub async fn find_newest(
        mut self,
        stored: &StoredVersions,
        progress: &impl Progress,
    ) -> Result<Option<StoredVersion>> {
        let mut intact = None;
        for candidate in stored.list_selectable() {
            if self.has_intact_files(candidate, progress).await? {
                intact = Some(candidate.clone());
                break;
            }
        }
        let intact_version = intact.as_ref().map_or(Version(0), StoredVersion::get_version);
        let volume = &self.sessions.volume;
        let (mut manifests, mut checked_version) = (pin!(volume.stream_commit_window()), None);
        while let Some(manifest) = manifests.try_next().await?
            && manifest.sync_version > intact_version
            && !manifest.metadata.is_empty()
        {
            // The version of a commit selects the last manifest that has its files.
            if checked_version.replace(manifest.sync_version) == Some(manifest.sync_version)
                || self.shares_damage(&Snapshot::new_unprotected(volume, manifest.clone())).await?
            {
                continue;
            }
            let candidate = StoredVersion::Commit(Arc::new(manifest));
            if self.has_intact_files(&candidate, progress).await? {
                return Ok(Some(candidate));
            }
        }
        Ok(intact)
    }

    async fn has_intact_files(
        &mut self,
        stored: &StoredVersion,
        progress: &impl Progress,
    ) -> Result<bool> {
        let Some(snapshot) = self.sessions.open_stored(stored).await? else { return Ok(false) };
        let mut is_intact = false;
        if !self.shares_damage(&snapshot).await? {
            let (report, damage) = verify_snapshot(&snapshot, progress).await?;
            is_intact = report.has_intact_files();
            self.has_truncated_file |= !report.truncated_files.is_empty();
            self.add_damage(damage);
        }
        self.sessions.close_last_reader().await;
        Ok(is_intact)
    }

    async fn shares_damage(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let manifest = snapshot.get_manifest();
        if has_damaged_table(manifest, &self.damaged_keys) {
            return Ok(true);
        }
        let keys = Vec::from_iter(self.damaged_chunks.keys().copied());
        let chunks = match snapshot.find_chunks(&keys, Priority::Foreground).await {
            Err(Error::Corrupt { key, .. }) => {
                self.damaged_keys.insert(key);
                return Ok(true);
            }
            chunks => chunks?,
        };
        let is_damaged = |(damaged, chunk): (&Vec<ChunkRef>, Option<ChunkRef>)| {
            chunk.is_some_and(|chunk| {
                damaged.contains(&chunk)
                    && !manifest.inline_objects.contains_key(&chunk.location.object_id)
            })
        };
        if self.damaged_chunks.values().zip(chunks).any(is_damaged) {
            return Ok(true);
        }
        // The full check reports any error of this one.
        Ok(self.has_truncated_file
            && list_truncated_files(snapshot, &Namespace::decode(manifest)?)
                .await
                .is_ok_and(|names| !names.is_empty()))
    }
}
