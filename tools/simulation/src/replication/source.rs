//! A writer without faults, and the expected files of each of its syncs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_vfs::{Result, SnapshotDirectory, WritableDirectory};
use parking_lot::Mutex;

use crate::model::{Files, check_listing};
use crate::world::World;

/// A WAL has the smallest chunks.
const FILE_NAMES: [&str; 3] = ["a.wal", "b.wal", "c.wal"];
const HEADER_BYTES: u64 = 12 << 10;
const CHUNK_BYTES: u64 = 32 << 10;
const CHUNK_COUNT: u64 = 8;
/// Only this many bytes at the start of a chunk are written, and compared.
const USED_BYTES: usize = 300;

/// The syncs that a reader of the target may see.
#[derive(Default)]
pub(super) struct Syncs {
    /// The time at which each one has completed, and its files.
    versions: BTreeMap<Version, (Duration, Files)>,
    /// The target's next volume has other versions.
    pub is_target_deleted: bool,
}

impl Syncs {
    pub fn has_version(&self, version: Version) -> bool {
        self.versions.contains_key(&version)
    }

    pub fn get_files(&self, version: Version) -> Files {
        let sync = self.versions.get(&version);
        sync.unwrap_or_else(|| panic!("wrong version: no sync has version {version}")).1.clone()
    }

    /// Returns the last sync that completed before `time`.
    pub fn find_completed_version(&self, time: Duration) -> Option<Version> {
        let completed = self.versions.iter().filter(|(_, (completed_at, _))| *completed_at < time);
        completed.map(|(version, _)| *version).next_back()
    }

    /// Drops the syncs after `kept_version`, and returns its files.
    pub fn record_promotion(&mut self, kept_version: Version, promotion_version: Version) -> Files {
        self.versions.retain(|version, _| *version <= kept_version);
        let files = self.get_files(kept_version);
        self.versions.insert(promotion_version, (Duration::MAX, files.clone()));
        files
    }
}

fn get_chunk_offset(index: u64) -> u64 {
    HEADER_BYTES + index * CHUNK_BYTES
}

/// Panics unless `directory` has `files`.
pub(super) async fn check_files(directory: &SnapshotDirectory, files: &Files) -> Result<()> {
    check_listing(files, &directory.namespace.files);
    let mut reads = Vec::new();
    for (name, expected) in files {
        reads.extend((0..CHUNK_COUNT).map(get_chunk_offset).map(|offset| async move {
            let record = &directory.namespace.files[name];
            let segments = directory.read_at(record, offset, USED_BYTES).await?;
            expected.check_read(name, offset, USED_BYTES, &segments);
            Ok(())
        }));
    }
    futures::future::try_join_all(reads).await.map(drop)
}

pub(super) struct SourceWriter {
    world: Arc<World>,
    directory: Arc<WritableDirectory>,
    pub files: Files,
}

impl SourceWriter {
    /// The volume of `world` must have `files`.
    pub async fn open(world: &Arc<World>, files: Files) -> Result<Self> {
        let directory = WritableDirectory::open(&world.start_node(0.0).volume).await?;
        check_listing(&files, directory.list_files().iter().map(|(name, record)| (name, record)));
        Ok(Self { world: world.clone(), directory, files })
    }

    /// Returns a writer that has fenced this one.
    pub async fn reopen(self) -> Result<Self> {
        Self::open(&self.world, self.files).await
    }

    pub async fn close(&self) {
        self.directory.get_writer().close().await;
    }

    pub fn get_version(&self) -> Version {
        self.directory.get_writer().get_snapshot().get_manifest().sync_version
    }

    /// Makes one random change, syncs it, and adds the sync to `syncs`.
    pub async fn commit_change(&mut self, syncs: &Mutex<Syncs>) -> Result<()> {
        let (random, directory) = (self.world.get_random(), &self.directory);
        let [name, other_name] = [(); 2].map(|()| random.choose_value(&FILE_NAMES));
        let offset = get_chunk_offset(random.generate_number(0..CHUNK_COUNT));
        let (action, exists) = (random.generate_index(10), self.files.contains_key(name));
        if exists && action == 0 {
            directory.unlink_file(name)?;
            self.files.remove(name);
        } else if exists && action == 1 && name != other_name {
            directory.rename_file(name, other_name)?;
            let content = self.files.remove(name).unwrap_or_default();
            self.files.insert(other_name.into(), content);
        } else {
            let file = match exists {
                true => directory.open_file(directory.find_file(name)?.id)?,
                false => directory.create_file(name)?,
            };
            let content = self.files.entry(name.into()).or_default();
            if exists && action == 2 {
                let size = offset + random.generate_index(USED_BYTES) as u64;
                file.set_size(size).await?;
                content.set_size(size);
            } else {
                let data = random.generate_bytes(1 + random.generate_index(USED_BYTES));
                content.write_bytes(offset, &data);
                file.write_at(offset, data.into()).await?;
            }
            file.sync().await?;
        }
        directory.sync_all_files().await?;
        let sync = (self.world.get_time(), self.files.clone());
        syncs.lock().versions.entry(self.get_version()).or_insert(sync);
        Ok(())
    }
}
