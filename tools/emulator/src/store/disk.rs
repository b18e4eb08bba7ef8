//! The on-disk layout.
//!
//! An object is one file, named by the MD5 of its bucket and key. The file holds the body, then
//! [`ObjectMetadata`] as JSON, then the length of that JSON as a little-endian `u64`. A write is
//! staged in a temporary file and published by a rename, so it is atomic if the process is
//! killed. Nothing is synced: objects do not survive a power loss.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

const STAGING_PREFIX: &str = "staging-";
const LENGTH_FIELD_BYTES: u64 = 8;

/// The attributes of a stored object.
#[derive(Clone, Deserialize, Serialize)]
pub struct ObjectMetadata {
    pub bucket: String,
    pub key: String,
    pub size: u64,
    pub etag: String,
    /// Differs for each write. [`super::Store`] sets it.
    #[serde(default)]
    pub generation: i64,
    pub last_modified: SystemTime,
    pub content_type: Option<String>,
    pub user_metadata: Option<HashMap<String, String>>,
}

/// Returns the hash that selects the file and the lock of an object.
pub fn hash_key(bucket: &str, key: &str) -> u128 {
    u128::from_be_bytes(Md5::digest(format!("{bucket}/{key}")).into())
}

/// The data directories.
pub struct Disk {
    directories: Vec<PathBuf>,
    /// Exclusive locks that keep a second emulator out of the directories.
    _lock_files: Vec<File>,
}

impl Disk {
    /// Creates and locks `directories`, which must not be empty.
    pub fn open(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let lock_files = BTreeSet::from_iter(directories).into_iter().map(|directory| {
            initialize_directory(directory)
                .with_context(|| format!("cannot open data directory {}", directory.display()))
        });
        Ok(Self {
            _lock_files: lock_files.collect::<Result<_, _>>()?,
            directories: directories.to_vec(),
        })
    }

    /// Returns the directory that has one empty file for each bucket.
    pub fn get_bucket_directory(&self) -> PathBuf {
        self.directories[0].join("buckets")
    }

    fn get_shard_directory(&self, hash: u128) -> PathBuf {
        let index = (hash >> 64) as usize % self.directories.len();
        get_shard_path(&self.directories[index], hash as u8)
    }

    /// Returns the file of an object.
    pub fn get_object_path(&self, bucket: &str, key: &str) -> PathBuf {
        let hash = hash_key(bucket, key);
        self.get_shard_directory(hash).join(format!("{hash:032x}"))
    }

    /// Creates a temporary file in the directory of the object's file.
    pub fn create_staging_file(&self, bucket: &str, key: &str) -> io::Result<NamedTempFile> {
        let directory = self.get_shard_directory(hash_key(bucket, key));
        fs::create_dir_all(&directory)?;
        NamedTempFile::with_prefix_in(STAGING_PREFIX, directory)
    }

    /// Appends `metadata` to the body in `file`, and atomically replaces the object's file.
    pub fn publish_object(
        &self,
        mut file: NamedTempFile,
        metadata: &ObjectMetadata,
    ) -> io::Result<()> {
        let mut trailer = serde_json::to_vec(metadata)?;
        trailer.extend((trailer.len() as u64).to_le_bytes());
        file.write_all(&trailer)?;
        file.persist(self.get_object_path(&metadata.bucket, &metadata.key))?;
        Ok(())
    }

    /// Reads the metadata of every object, and deletes the files of interrupted uploads.
    pub fn load_objects(&self) -> anyhow::Result<Vec<ObjectMetadata>> {
        let mut objects = Vec::new();
        for directory in BTreeSet::from_iter(&self.directories) {
            for shard in fs::read_dir(directory.join("objects"))? {
                for entry in fs::read_dir(shard?.path())? {
                    let entry = entry?;
                    if entry.file_name().to_string_lossy().starts_with(STAGING_PREFIX) {
                        fs::remove_file(entry.path())?;
                    } else {
                        objects.push(self.load_object(&entry.path())?);
                    }
                }
            }
        }
        Ok(objects)
    }

    fn load_object(&self, path: &Path) -> anyhow::Result<ObjectMetadata> {
        let metadata =
            read_trailer(path).with_context(|| format!("cannot load {}", path.display()))?;
        ensure!(
            self.get_object_path(&metadata.bucket, &metadata.key) == path,
            "{} was written with a different list or order of --data-dir options",
            path.display()
        );
        Ok(metadata)
    }
}

fn get_shard_path(directory: &Path, shard: u8) -> PathBuf {
    directory.join(format!("objects/{shard:02x}"))
}

fn initialize_directory(directory: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(directory.join("buckets"))?;
    fs::create_dir_all(directory.join("objects"))?;
    let lock_file = File::create(directory.join("lock"))?;
    lock_file.try_lock().context("another emulator is using it")?;
    Ok(lock_file)
}

fn read_trailer(path: &Path) -> anyhow::Result<ObjectMetadata> {
    let file = File::open(path)?;
    let json_end = file.metadata()?.len().saturating_sub(LENGTH_FIELD_BYTES);
    let mut length_field = [0; LENGTH_FIELD_BYTES as usize];
    file.read_exact_at(&mut length_field, json_end)?;
    let json_length = u64::from_le_bytes(length_field);
    let json_start = json_end.checked_sub(json_length).context("invalid metadata length")?;
    let mut json = vec![0; usize::try_from(json_length)?];
    file.read_exact_at(&mut json, json_start)?;
    Ok(serde_json::from_slice(&json)?)
}
