//! The object store: an in-memory index over the files of `disk`.
//!
//! Invariant: an object's file and index entry change only under the lock of its key, and a
//! write condition is evaluated under that same lock. Receiving and hashing a body hold no lock.

mod api;
mod directory_bucket;
mod disk;
mod gcs;
mod listing;
mod multipart;
mod transfer;

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard, RwLock};
use s3s::dto::ETagCondition;
use s3s::{S3Error, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

pub use self::api::build_s3_service;
pub use self::directory_bucket::{DirectoryBuckets, find_directory_bucket};
pub use self::disk::hash_key;
use self::disk::{Disk, ObjectMetadata};
pub use self::gcs::GcsService;

const KEY_LOCK_COUNT: usize = 4096;
/// The time between the check and the write in [`ConditionMode::NonAtomic`].
const RACE_WINDOW: Duration = Duration::from_millis(200);

/// How write conditions are evaluated. All modes but the first imitate defective stores.
#[derive(clap::ValueEnum, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum ConditionMode {
    /// Check and write atomically, as S3 does.
    #[default]
    Atomic,
    /// Accept every write.
    Ignore,
    /// Check, then write later without a lock, so that concurrent writes all succeed.
    NonAtomic,
    /// Refuse every write that has `If-Match`, as a store does that compares ETags wrongly.
    RejectIfMatch,
}

/// The conditional headers of a write.
#[derive(Default)]
struct WriteCondition {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
    /// 0 means that the key is missing.
    if_generation_match: Option<i64>,
}

/// The objects under a prefix.
#[derive(Default, Serialize)]
pub struct Usage {
    object_count: u64,
    stored_bytes: u64,
}

type BucketIndex = RwLock<BTreeMap<String, Arc<ObjectMetadata>>>;

/// Buckets and their objects. Methods that access files block.
pub struct Store {
    disk: Disk,
    buckets: RwLock<HashMap<String, Arc<BucketIndex>>>,
    key_locks: Vec<Mutex<()>>,
    condition_mode: Mutex<ConditionMode>,
    clock_offset_seconds: AtomicI32,
    /// Starts at the time in microseconds, so that no generation repeats after a restart.
    next_generation: AtomicI64,
}

impl Store {
    /// Opens `directories` and indexes the objects in them.
    pub fn open(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let disk = Disk::open(directories)?;
        let mut buckets = HashMap::<String, Arc<BucketIndex>>::new();
        for entry in fs::read_dir(disk.get_bucket_directory())? {
            buckets.insert(entry?.file_name().to_string_lossy().into_owned(), Arc::default());
        }
        for object in disk.load_objects()? {
            let index = buckets.get(&object.bucket).with_context(|| {
                format!("bucket {:?} is missing from the first --data-dir", object.bucket)
            })?;
            index.write().insert(object.key.clone(), Arc::new(object));
        }
        Ok(Self {
            disk,
            buckets: RwLock::new(buckets),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            condition_mode: Mutex::default(),
            clock_offset_seconds: AtomicI32::new(0),
            next_generation: AtomicI64::new(UNIX_EPOCH.elapsed()?.as_micros().try_into()?),
        })
    }

    /// Selects how later writes evaluate their conditions.
    pub fn set_condition_mode(&self, mode: ConditionMode) {
        *self.condition_mode.lock() = mode;
    }

    /// Sets the difference between the store's clock and the system clock.
    pub fn set_clock_offset(&self, offset_seconds: i32) {
        self.clock_offset_seconds.store(offset_seconds, Ordering::Relaxed);
    }

    /// Returns the store's clock, in whole seconds.
    pub fn get_time(&self) -> SystemTime {
        let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let offset_seconds = self.clock_offset_seconds.load(Ordering::Relaxed);
        UNIX_EPOCH + Duration::from_secs(seconds.saturating_add_signed(offset_seconds.into()))
    }

    /// Creates `bucket` if it does not exist.
    pub fn create_bucket(&self, bucket: &str) -> S3Result<()> {
        if !s3s::path::check_bucket_name(bucket) {
            return Err(s3_error!(InvalidBucketName, "{bucket:?} is not a valid bucket name"));
        }
        File::create(self.disk.get_bucket_directory().join(bucket)).map_err(convert_io_error)?;
        self.buckets.write().entry(bucket.to_owned()).or_default();
        Ok(())
    }

    /// Returns the number and total size of the objects whose keys start with `prefix`.
    pub fn get_usage(&self, bucket: &str, prefix: &str) -> S3Result<Usage> {
        let index = self.get_index(bucket)?;
        let index = index.read();
        let mut usage = Usage::default();
        for (_, object) in
            index.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix))
        {
            usage.object_count += 1;
            usage.stored_bytes += object.size;
        }
        Ok(usage)
    }

    fn get_index(&self, bucket: &str) -> S3Result<Arc<BucketIndex>> {
        let index = self.buckets.read().get(bucket).cloned();
        index.ok_or_else(|| s3_error!(NoSuchBucket, "The specified bucket does not exist"))
    }

    fn lock_key(&self, bucket: &str, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[hash_key(bucket, key) as usize % KEY_LOCK_COUNT].lock()
    }

    fn get_metadata(&self, bucket: &str, key: &str) -> S3Result<Arc<ObjectMetadata>> {
        let metadata = self.get_index(bucket)?.read().get(key).cloned();
        metadata.ok_or_else(|| s3_error!(NoSuchKey, "The specified key does not exist."))
    }

    /// Opens the current version of an object. Later writes do not affect the returned file.
    fn open_object(&self, bucket: &str, key: &str) -> S3Result<(Arc<ObjectMetadata>, File)> {
        let _guard = self.lock_key(bucket, key);
        let metadata = self.get_metadata(bucket, key)?;
        let file = File::open(self.disk.get_object_path(bucket, key)).map_err(convert_io_error)?;
        Ok((metadata, file))
    }

    /// Publishes the body in `file` if `condition` holds, and returns its generation.
    fn commit_object(
        &self,
        file: NamedTempFile,
        mut metadata: ObjectMetadata,
        condition: &WriteCondition,
    ) -> S3Result<i64> {
        let index = self.get_index(&metadata.bucket)?;
        let mode = *self.condition_mode.lock();
        let mut guard = self.lock_key(&metadata.bucket, &metadata.key);
        match mode {
            ConditionMode::RejectIfMatch
                if condition.if_match.is_some() || condition.if_generation_match > Some(0) =>
            {
                return Err(s3_error!(PreconditionFailed));
            }
            ConditionMode::Atomic | ConditionMode::RejectIfMatch => {
                self.check_condition(&metadata, condition)?
            }
            ConditionMode::Ignore => {}
            ConditionMode::NonAtomic => {
                self.check_condition(&metadata, condition)?;
                MutexGuard::unlocked(&mut guard, || std::thread::sleep(RACE_WINDOW));
            }
        }
        let generation = self.next_generation.fetch_add(1, Ordering::Relaxed);
        metadata.generation = generation;
        self.disk.publish_object(file, &metadata).map_err(convert_io_error)?;
        index.write().insert(metadata.key.clone(), Arc::new(metadata));
        Ok(generation)
    }

    fn check_condition(&self, target: &ObjectMetadata, condition: &WriteCondition) -> S3Result<()> {
        let current = self.get_metadata(&target.bucket, &target.key);
        let generation = current.as_ref().map_or(0, |object| object.generation);
        if condition.if_generation_match.is_some_and(|expected| expected != generation) {
            return Err(build_precondition_error());
        }
        match &condition.if_none_match {
            Some(ETagCondition::ETag(_)) => {
                return Err(s3_error!(NotImplemented, "If-None-Match on a write must be *"));
            }
            Some(ETagCondition::Any) if current.is_ok() => return Err(build_precondition_error()),
            _ => {}
        }
        match &condition.if_match {
            Some(expected) if !matches_etag(expected, &current?.etag) => {
                Err(build_precondition_error())
            }
            _ => Ok(()),
        }
    }

    /// Deletes an object. A missing key is not an error.
    fn delete_object(&self, bucket: &str, key: &str) -> S3Result<()> {
        let index = self.get_index(bucket)?;
        let _guard = self.lock_key(bucket, key);
        if index.read().contains_key(key) {
            fs::remove_file(self.disk.get_object_path(bucket, key)).map_err(convert_io_error)?;
            index.write().remove(key);
        }
        Ok(())
    }
}

fn matches_etag(condition: &ETagCondition, etag: &str) -> bool {
    condition.as_etag().is_none_or(|expected| expected.value() == etag)
}

fn build_precondition_error() -> S3Error {
    s3_error!(PreconditionFailed, "At least one of the pre-conditions you specified did not hold")
}

fn convert_io_error(error: std::io::Error) -> S3Error {
    s3_error!(InternalError, "data directory I/O failed: {error}")
}
