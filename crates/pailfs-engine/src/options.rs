//! Settings, and the limits and intervals derived from them.

use std::time::Duration;

use pailfs_store::VolumeUrl;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{Format, HashSeed, Settings};
use crate::{ReplicaTakeover, Version};

/// Engine settings. No value can lose data; the sizes are settable so that tests can reach every
/// code path with little data.
#[derive(Debug, Clone)]
pub struct Options {
    /// Bounds caches and buffers together.
    pub memory_limit: u64,
    /// For a process that reads or writes each chunk once. The memory of the chunk cache goes to
    /// the uploads.
    pub is_bulk_transfer: bool,
    /// How long a sync, a write or a read waits while its transfers make no progress.
    pub sync_timeout: Duration,
    /// False if a write fails once the store is full, instead of waiting for `sync_timeout`.
    pub waits_for_space: bool,
    /// How long a snapshot stays readable after it is superseded or the store is unreachable.
    pub lease_duration: Duration,
    /// False for a reader that writes nothing, and relies on the volume's minimum age.
    pub has_reader_lease: bool,
    /// Readers with the same value select the same stored version. See [`Options::share_version`].
    pub sharing_id: Option<u32>,
    /// Whether those readers would select different versions unless each stores a lease.
    pub needs_sharing_lease: bool,
    /// The interval of compaction and garbage collection in a writer.
    pub maintenance_interval: Duration,
    /// The interval at which an active reader polls the manifest.
    pub poll_interval: Duration,
    /// How long after its last use a volume becomes dormant, and stops or slows its requests.
    pub dormancy_timeout: Duration,
    /// The size at which a log object is sealed and uploaded.
    pub log_object_bytes: u64,
    /// How many bytes of log objects a manifest may carry inline.
    pub max_inline_bytes: u64,
    /// An index layer with more entries is stored in tables instead of in the manifest.
    pub max_inline_entries: usize,
    /// The number of entries in a full table.
    pub table_entry_count: usize,
    /// The size at which the journal's entries move from the manifest into a segment.
    pub journal_segment_bytes: usize,
    /// The format of a volume that a writer creates.
    pub new_volume_format: Format,
    /// The retention of such a volume, instead of the default. Format 1 has no history.
    pub new_volume_retention: Option<Duration>,
    /// The hash seed of such a volume, instead of a random one. Format 1 cannot store it.
    pub new_volume_hash_seed: Option<HashSeed>,
    /// Returns the partition of the disk cache in which the volume with a URL has its newest version.
    pub compute_partition: fn(&VolumeUrl) -> u64,
    /// The number of versions that a writer's first manifest skips below `version_offset_limit`.
    pub version_offset: u64,
    /// From this version on, `version_offset` does not apply.
    pub version_offset_limit: Version,
    /// Set for the follower of a replica, and for its promotion.
    pub replica_takeover: Option<ReplicaTakeover>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            memory_limit: 1 << 30,
            is_bulk_transfer: false,
            sync_timeout: Duration::from_secs(5 * 60),
            waits_for_space: true,
            lease_duration: Duration::from_secs(30 * 60),
            has_reader_lease: true,
            sharing_id: None,
            needs_sharing_lease: false,
            maintenance_interval: Duration::from_secs(60),
            poll_interval: Duration::from_secs(1),
            dormancy_timeout: Duration::MAX,
            log_object_bytes: 8 << 20,
            max_inline_bytes: 1 << 20,
            max_inline_entries: 256,
            table_entry_count: 32 << 10,
            journal_segment_bytes: 8 << 10,
            new_volume_format: Format::default(),
            new_volume_retention: None,
            new_volume_hash_seed: None,
            compute_partition: |url| xxh3_64(url.prefix.as_bytes()),
            version_offset: 0,
            version_offset_limit: Version(0),
            replica_takeover: None,
        }
    }
}

impl Options {
    /// The largest `lease_duration`. It bounds how long an unreadable lease can block collection.
    pub const MAX_LEASE_DURATION: Duration = Duration::from_secs(24 * 60 * 60);

    /// Returns the settings of a volume that is created in `format`, or upgraded to it from format 1.
    pub(crate) fn create_settings(&self, format: Format) -> Settings {
        let defaults = Settings::new(format);
        Settings { retention: self.new_volume_retention.unwrap_or(defaults.retention), ..defaults }
    }

    /// A disk cache is read through the kernel's page cache, which leaves little for this one.
    pub(crate) fn get_chunk_cache_bytes(&self, has_disk_cache: bool) -> u64 {
        if self.is_bulk_transfer {
            return 0;
        }
        self.memory_limit / if has_disk_cache { 8 } else { 4 }
    }

    pub(crate) fn get_table_cache_bytes(&self) -> u64 {
        self.memory_limit / 4
    }

    pub(crate) fn get_upload_buffer_bytes(&self) -> u64 {
        self.memory_limit * if self.is_bulk_transfer { 5 } else { 3 } / 8
    }

    /// A download is in memory twice, as the reply and as its chunks.
    pub(crate) fn get_download_buffer_bytes(&self) -> u64 {
        self.memory_limit * 3 / 16
    }

    pub(crate) fn get_compaction_buffer_bytes(&self) -> u64 {
        self.memory_limit / 16
    }

    pub(crate) fn get_lease_renewal_interval(&self) -> Duration {
        self.lease_duration / 30
    }

    /// The interval of a dormant writer's maintenance once no retired object is left but those of
    /// the history: 2 hours by default.
    pub fn get_dormant_round_interval(&self) -> Duration {
        self.maintenance_interval * 120
    }

    /// How long a holder relies on a lease after sending a renewal, and keeps a superseded
    /// snapshot: 35 minutes by default.
    pub fn get_lease_validity(&self) -> Duration {
        compute_lease_validity(self.lease_duration)
    }
}

/// Returns [`Options::get_lease_validity`] for `lease_duration`.
pub(crate) fn compute_lease_validity(lease_duration: Duration) -> Duration {
    lease_duration * 7 / 6
}
