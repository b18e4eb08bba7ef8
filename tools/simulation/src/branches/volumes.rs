//! The operations of the races, and the check of every volume's files against a model.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pailfs_engine::format::{Envelope, Manifest};
use pailfs_engine::{Error, Reader, Version, VersionSelector, Volume, Writer};
use pailfs_vfs::transfer::{BranchPublication, create_branch, verify_files};
use pailfs_vfs::{Namespace, Result, WritableDirectory};
use tokio::time::sleep;

use super::process::connect_volume;
use crate::damage::NoProgress;
use crate::world::World;

const FILE_COUNT: usize = 8;
const FILE_BYTES: usize = 300;
/// A file that never changes, and that the model omits.
const LARGE_FILE_NAME: &str = "large";
/// With this many shared entries, a publish compares only the layers that differ.
const LARGE_CHUNK_COUNT: u64 = 800;

/// The content of each file, by name.
pub(super) type Files = BTreeMap<String, Bytes>;

/// The volumes of one run.
pub(super) struct Volumes {
    pub world: Arc<World>,
    /// The files of each commit that [`Self::write_files`] has made, by volume id and version.
    commits: BTreeMap<(u64, u64), Files>,
}

pub(super) async fn run_creation(
    parent: Arc<Volume>,
    selector: VersionSelector,
    prefix: &str,
) -> Result<()> {
    let (plan, reader) =
        (parent.plan_branch(prefix).await?, Reader::open_version(&parent, &selector).await?);
    let result = create_branch(&reader.get_head(), &plan).await;
    reader.close().await;
    Ok(result.map(drop)?)
}

pub(super) async fn run_deletion(volume: Arc<Volume>) -> Result<()> {
    Ok(volume.delete_volume(&volume.plan_deletion().await?).await?)
}

pub(super) async fn run_collection(volume: Arc<Volume>) -> Result<()> {
    volume.release_unused_pins().await?;
    Ok(volume.collect_garbage(false).await.map(drop)?)
}

pub(super) async fn run_publication(branch: Arc<Volume>) -> Result<()> {
    let reader = Reader::open(&branch).await?;
    let publication = BranchPublication::open(reader.get_head().snapshot).await?;
    let check_parent = |manifest: &Manifest| publication.check_parent(manifest);
    let writer = Writer::open_if_idle(publication.get_parent(), check_parent).await?;
    let result = publication.publish_files(&writer, &NoProgress).await;
    writer.close().await;
    reader.close().await;
    Ok(result.map(drop)?)
}

impl Volumes {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, commits: BTreeMap::new() }
    }

    pub fn connect_volume(&self, prefix: &str) -> Arc<Volume> {
        connect_volume(&self.world, prefix)
    }

    /// Returns the manifest under `prefix`, unless it is absent or a tombstone. Takes no time.
    pub fn find_manifest(&self, prefix: &str) -> Option<Manifest> {
        let body = self.world.bucket.lock().objects.get(&format!("{prefix}manifest"))?.body.clone();
        Some(Manifest::decode("manifest", &body).expect("it is intact"))
            .filter(|m| !m.is_tombstone())
    }

    /// Returns the files of the commit `manifest`, which [`Self::write_files`] or a creation has made.
    pub fn get_expected_files(&self, manifest: &Manifest) -> Files {
        let starts = manifest.bases.iter().map(|base| (base.volume_id, base.sync_version));
        let mut commits = starts.chain([(manifest.volume_id.0, manifest.sync_version.0)]).rev();
        commits.find_map(|commit| self.commits.get(&commit)).cloned().unwrap_or_default()
    }

    /// Creates a volume with the large file.
    pub async fn write_large_file(&self, prefix: &str) -> Result<()> {
        let directory = WritableDirectory::open(&self.connect_volume(prefix)).await?;
        let file = directory.create_file(LARGE_FILE_NAME)?;
        for index in 0..LARGE_CHUNK_COUNT {
            let offset = file.get_record().grid.get_chunk_range(index).start;
            file.write_at(offset, Bytes::from_static(b"x")).await?;
        }
        file.sync().await?;
        directory.get_writer().close().await;
        Ok(())
    }

    /// Opens a writer, which creates an absent volume, and replaces each file with `probability`, and
    /// the first in any case. Without `closes`, the writer crashes. Returns all files.
    pub async fn write_files(&mut self, prefix: &str, probability: f64, closes: bool) -> Files {
        let write = async {
            let (volume, random) = (self.connect_volume(prefix), self.world.get_random());
            let directory = WritableDirectory::open(&volume).await?;
            let writer = directory.get_writer();
            let mut files = self.get_expected_files(writer.get_snapshot().get_manifest());
            for index in (0..FILE_COUNT).filter(|&i| i == 0 || random.generate_bool(probability)) {
                let name = format!("file-{index}");
                let content = (0..FILE_BYTES).map(|_| random.generate_index(256) as u8).collect();
                let file = match directory.find_file(&name) {
                    Ok(record) => directory.open_file(record.id)?,
                    Err(_) => directory.create_file(&name)?,
                };
                file.write_at(0, Bytes::clone(&content)).await?;
                file.flush().await?;
                files.insert(name, content);
            }
            directory.sync_all_files().await?;
            let Manifest { volume_id, sync_version, .. } = *writer.get_snapshot().get_manifest();
            if closes {
                writer.run_maintenance().await?;
                writer.close().await;
            } else {
                writer.fail(Error::Closed);
            }
            Result::Ok(((volume_id.0, sync_version.0), files))
        };
        let (commit, files) = write
            .await
            .unwrap_or_else(|error| panic!("the writer of {prefix} has failed: {error}"));
        self.commits.insert(commit, files.clone());
        files
    }

    /// Records that the newest version under `prefix`, which a publish or a restore has made, has `files`.
    pub fn record_files(&mut self, prefix: &str, files: Files) {
        let Manifest { volume_id, sync_version: Version(version), .. } =
            self.find_manifest(prefix).expect("the volume exists");
        self.commits.insert((volume_id.0, version), files);
    }

    /// Collects everything that only an expired lease or the history has protected.
    pub async fn collect_garbage(&self, prefix: &str) {
        let volume = self.connect_volume(prefix);
        for _ in 0..3 {
            // The volume may have been deleted.
            drop(run_collection(volume.clone()).await);
            sleep(self.world.settings.options.lease_duration * 3 / 2).await;
        }
        drop(run_collection(volume).await);
    }

    /// Returns the files of the newest version under `prefix`, after it has passed `verify`.
    pub async fn read_files(&self, prefix: &str) -> Files {
        let read = async {
            let reader = Reader::open(&self.connect_volume(prefix)).await?;
            let (snapshot, mut files) = (reader.get_head().snapshot, Files::new());
            let records = Namespace::decode(snapshot.get_manifest())?.files.into_iter();
            for (name, file) in records.filter(|(name, _)| name != LARGE_FILE_NAME) {
                files.insert(
                    name,
                    snapshot.read_chunks(&[file.get_chunk_key(0)]).await?.concat().into(),
                );
            }
            assert!(
                verify_files(&snapshot, &NoProgress).await?.is_intact(),
                "lost object: {prefix} is damaged"
            );
            reader.close().await;
            Result::Ok(files)
        };
        read.await.unwrap_or_else(|error| panic!("lost object: cannot read {prefix}: {error}"))
    }

    /// Checks the files under `prefix`, if it has a volume, and returns whether it has.
    pub async fn check_files(&self, prefix: &str) -> bool {
        let Some(manifest) = self.find_manifest(prefix) else { return false };
        for base in &manifest.bases {
            let stored_id = self.find_manifest(&base.prefix).map(|stored| stored.volume_id.0);
            assert_eq!(
                stored_id,
                Some(base.volume_id),
                "deleted parent: {prefix} needs {}",
                base.prefix
            );
        }
        assert!(
            self.read_files(prefix).await == self.get_expected_files(&manifest),
            "wrong files in {prefix}"
        );
        true
    }
}
