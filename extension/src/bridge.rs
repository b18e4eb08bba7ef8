//! The functions that cross between Rust and C++. A `Result` is an exception in C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use pailfs_duckdb::database_file::get_block_offset;
use pailfs_duckdb::index_policy::{
    grow_checkpoint_threshold, is_index_large, list_order_samples, should_abandon_delta,
    should_unload_indexes, should_verify_plain_indexes,
};
use pailfs_duckdb::reader::should_discard_absent_oids;
use pailfs_duckdb::writer::commit::{get_default_wal_limit, should_wait_before_alter};
use pailfs_duckdb::writer::{
    get_max_result_bytes, get_result_completion_timeout_seconds, should_cancel_idle_results,
};
use pailfs_duckdb::zones::count_extremes;

use crate::files::{Directory, OpenFile, ScanWindow, get_max_leaf_node_count};
use crate::format_error;
use crate::interrupts::{
    SigintDeferral, count_sigints, defer_sigints, deliver_deferred_sigint, install_sigint_observer,
};
use crate::options::{
    Options, find_resource_limits, is_option_name, list_file_system_names, parse_options,
};
use crate::prefetch::{
    LookupUsage, ResidentBlocks, RewrittenBlocks, create_lookup_usage, create_resident_blocks,
    create_rewritten_blocks, plan_merges,
};
use crate::reader::{Hold, Pin, Reader, WarmUp, connect_reader, stop_readers};
use crate::spill::{SpillDirectory, create_spill_directory};
use crate::writer::{Writer, connect_writer, get_idle_result_timeout_seconds, is_allowed_in_wal};
use crate::zones::{
    CheckpointZones, TableZones, ZoneCache, ZoneListBuilder, create_zone_cache, create_zone_list,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// An option of `ATTACH`, or one element of a list.
    struct OptionValue {
        name: String,
        value: String,
    }

    /// The upper bounds of DuckDB's defaults. See [`pailfs_duckdb::MemoryBudget`].
    struct ResourceLimits {
        memory_bytes: u64,
        thread_count: u64,
    }

    /// The values of [`pailfs_client::ErrorKind`] with which C++ creates errors.
    enum ErrorKind {
        InvalidArgument,
        Fenced,
        Storage,
    }

    unsafe extern "C++" {
        include!("host.hpp");

        /// See [`pailfs_duckdb::reader::ReplicaHost`].
        type ReplicaHost;
        fn RetainInstance(&self) -> bool;
        fn ReleaseInstance(&self);
        fn ReleaseCompleteResults(&self) -> Result<()>;
        fn FailStalledResults(&self, id: u64, pin_count: u64, cause: &str) -> Result<()>;
        fn RevokeReplica(&self, id: u64, message: &str) -> Result<()>;
        fn OpenReplica(&self, id: u64, files: Box<Directory>) -> Result<u64>;
        fn ReplayWal(&self, id: u64) -> Result<u64>;
        fn WarmUpReplica(&self, id: u64, warm_up: &WarmUp) -> Result<()>;
        fn SendResidentBlocks(&self, id: u64) -> Result<bool>;
        fn CloseReplica(&self, id: u64);
        fn GetMetadataBytes(&self, id: u64) -> Result<u64>;
        fn GetMemoryLimit(&self) -> u64;
        fn LogWarning(&self, message: &str) -> Result<()>;

        /// Whether the query that this thread works for has been cancelled.
        fn IsQueryInterrupted() -> bool;
        fn IsQueryTimedOut(blocked_milliseconds: u64) -> bool;
        fn RecordQueryRead(byte_count: u64, is_miss: bool, microseconds: u64);
    }

    extern "Rust" {
        fn install_sigint_observer() -> u64;
        fn count_sigints() -> u64;
        type SigintDeferral;
        fn defer_sigints() -> Box<SigintDeferral>;
        fn deliver_deferred_sigint();
        fn find_resource_limits() -> ResourceLimits;

        fn format_error(kind: ErrorKind, message: &str) -> String;
        fn get_block_offset(block_id: u64, block_bytes: u64) -> u64;
        fn should_discard_absent_oids(absent_count: usize) -> bool;

        fn is_index_large(buffer_count: u64) -> bool;
        fn should_verify_plain_indexes(row_count: u64) -> bool;
        fn list_order_samples(row_group_count: u64) -> Vec<u64>;
        fn grow_checkpoint_threshold(
            threshold_bytes: u64,
            rewritten_bytes: u64,
            memory_limit: u64,
        ) -> u64;
        fn should_abandon_delta(delta_bytes: u64, total_bytes: u64, memory_limit: u64) -> bool;
        fn should_unload_indexes(grown_bytes: u64, memory_limit: u64) -> bool;

        type Options;
        fn is_option_name(name: &str) -> bool;
        fn parse_options(
            path: &str,
            values: Vec<OptionValue>,
            extension_path: &str,
        ) -> Result<Box<Options>>;
        fn is_writer(self: &Options) -> bool;
        fn is_main_database(self: &Options) -> bool;
        fn get_url(self: &Options) -> &str;
        fn has_fixed_version(self: &Options) -> bool;
        fn find_input_for(self: &Options, file_system: &str) -> String;
        fn list_file_system_names() -> Vec<String>;
        fn get_cache_directory(self: &Options) -> String;
        fn apply_secret(
            self: &mut Options,
            name: &str,
            provider: &str,
            values: Vec<OptionValue>,
        ) -> Result<()>;
    }

    extern "Rust" {
        /// See [`pailfs_duckdb::SpillDirectory`].
        type SpillDirectory;
        /// An empty `cache_directory` stands for the default.
        fn create_spill_directory(cache_directory: &str) -> Box<SpillDirectory>;
        fn get_path(self: &SpillDirectory) -> String;
        fn create_if_absent(self: &SpillDirectory) -> Result<()>;
    }

    extern "Rust" {
        type Directory;
        /// Returns null if the file does not exist and `may_create` is false.
        fn open_file(self: &Directory, suffix: &str, may_create: bool) -> Result<*mut OpenFile>;
        fn remove_file(self: &Directory, suffix: &str) -> Result<bool>;
        fn rename_file(self: &Directory, suffix: &str, new_suffix: &str) -> Result<()>;

        /// See [`pailfs_duckdb::lookup_prefetch`].
        fn prefetch_lookup(self: &Directory, offsets: &[u64]);
        fn get_max_leaf_node_count() -> u64;

        /// See [`pailfs_duckdb::ScanWindow`].
        type ScanWindow;
        fn create_scan_window(
            self: &Directory,
            block_bytes: u64,
            is_drained: bool,
            is_ordered: bool,
        ) -> Box<ScanWindow>;
        fn record_position(self: &mut ScanWindow, batch_index: u64) -> bool;
        fn should_unload_blocks(self: &ScanWindow, used_bytes: u64, max_bytes: u64) -> bool;
        fn has_capacity(self: &ScanWindow, batch_index: u64) -> bool;
        fn add_row_group(self: &mut ScanWindow, batch_index: u64, offsets: &[u64]);
        fn send_blocks(self: &mut ScanWindow);

        type OpenFile;
        fn get_size(self: &OpenFile) -> Result<u64>;
        fn read_at(self: &OpenFile, offset: u64, buffer: &mut [u8]) -> Result<()>;
        fn read_next(self: &mut OpenFile, buffer: &mut [u8]) -> Result<usize>;
        fn should_prefetch(self: &OpenFile) -> bool;
        fn get_offset(self: &OpenFile) -> u64;
        fn set_offset(self: &mut OpenFile, offset: u64);
        fn write_at(self: &OpenFile, offset: u64, data: &[u8]) -> Result<()>;
        fn append(self: &OpenFile, data: &[u8]) -> Result<()>;
        fn set_size(self: &OpenFile, size: u64) -> Result<()>;
        fn sync(self: &OpenFile) -> Result<()>;
    }

    impl Box<OpenFile> {}

    /// The rows of a row group, without and with its deleted ones.
    struct RowCounts {
        live_count: u64,
        total_count: u64,
    }

    /// The row groups `start..end`, which a checkpoint merges.
    struct Merge {
        start: usize,
        end: usize,
    }

    /// See [`pailfs_duckdb::writer::MergePlan`].
    struct MergePlan {
        row_group_size: u64,
        merges: Vec<Merge>,
    }

    unsafe extern "C++" {
        type MergeSource;
        fn CountStoredBytes(&self, start: usize, end: usize) -> u64;
    }

    /// See [`pailfs_duckdb::reader::UsedTable`].
    struct UsedTable {
        name: String,
        indexes: Vec<String>,
        columns: Vec<u64>,
    }

    extern "Rust" {
        /// See [`pailfs_duckdb::writer::plan_merges`].
        fn plan_merges(
            row_groups: &[RowCounts],
            row_group_size: u64,
            can_move_rows: bool,
            max_merged_count: u64,
            source: &MergeSource,
        ) -> MergePlan;

        /// See [`pailfs_duckdb::writer::RewrittenBlocks`].
        type RewrittenBlocks;
        fn create_rewritten_blocks(directory: &Directory, block_bytes: u64)
        -> Box<RewrittenBlocks>;
        fn add_column(self: &mut RewrittenBlocks, offsets: &[u64]);
        fn finish_row_group(self: &mut RewrittenBlocks);

        /// See [`pailfs_duckdb::reader::LookupUsage`].
        type LookupUsage;
        fn create_lookup_usage() -> Box<LookupUsage>;
        fn record_lookup(self: &LookupUsage, table: &str, index: &str, columns: &[u64]);
        fn postpone_table(self: &LookupUsage, table: &str);

        /// See [`pailfs_duckdb::reader::ResidentBlocks`].
        type ResidentBlocks;
        fn create_resident_blocks() -> Box<ResidentBlocks>;
        fn start_round(
            self: &mut ResidentBlocks,
            usage: &LookupUsage,
            checkpoint: u64,
        ) -> Vec<UsedTable>;
        fn is_round_over(self: &mut ResidentBlocks) -> bool;
        fn start_table(self: &mut ResidentBlocks, table: &UsedTable, row_group_count: u64) -> bool;
        fn add_index(self: &mut ResidentBlocks, name: &str, blocks: &[u32]);
        fn start_column(self: &mut ResidentBlocks, position: u64);
        fn reuse_row_group(self: &mut ResidentBlocks, first_row: u64, pointer: u64) -> bool;
        fn add_row_group(
            self: &mut ResidentBlocks,
            first_row: u64,
            pointer: u64,
            rows: &[u32],
            elements: &[u32],
        );
        fn finish_column(self: &mut ResidentBlocks);
        fn send_table(
            self: &mut ResidentBlocks,
            directory: &Directory,
            block_bytes: u64,
        ) -> Result<()>;
    }

    extern "Rust" {
        type Reader;
        fn connect_reader(options: &Options) -> Result<Box<Reader>>;
        fn stop_readers();
        fn start(self: &Reader, host: SharedPtr<ReplicaHost>) -> Result<()>;
        fn stop(self: &Reader);
        fn request_poll(self: &Reader);
        fn get_database(self: &Reader) -> &str;
        /// A negative `max_staleness` stands for that of the attachment.
        fn pin_newest(self: &Reader, min_version: u64, max_staleness: f64) -> Result<Box<Pin>>;
        fn hold_version(self: &Reader, version: u64) -> Result<Box<Hold>>;
        fn get_staleness(self: &Reader, version: u64) -> Result<f64>;
        /// Returns an empty string if there is none.
        fn find_warning(self: &Reader) -> Result<String>;
        fn render_status(self: &Reader) -> Result<String>;

        type Pin;
        fn get_replica_id(self: &Pin) -> u64;
        fn get_version(self: &Pin) -> u64;

        type Hold;
        fn pin_replica(self: &Hold) -> Result<Box<Pin>>;

        type WarmUp<'a>;
        fn should_stop(self: &WarmUp) -> bool;
    }

    unsafe extern "C++" {
        type DatabaseNameCheck;
        fn CheckDatabaseName(&self, file_name: &str) -> Result<()>;
    }

    extern "Rust" {
        type Writer;
        /// Opens the database read-only in `trial_host`, and then fences.
        fn connect_writer(
            options: &Options,
            instance_id: usize,
            trial_host: &ReplicaHost,
            name_check: &DatabaseNameCheck,
        ) -> Result<Box<Writer>>;
        fn get_database(self: &Writer) -> &str;
        /// `verifier` opens each checkpoint before its header is written.
        fn get_directory(self: &Writer, verifier: SharedPtr<ReplicaHost>) -> Box<Directory>;
        fn get_version(self: &Writer) -> Result<u64>;
        fn render_status(self: &Writer) -> Result<String>;
        fn check_failure(self: &Writer) -> Result<()>;
        fn confirm_epoch(self: &Writer) -> Result<()>;
        fn record_failure(self: &Writer, cause: &str);
    }

    /// See [`pailfs_duckdb::zones::Span`].
    struct ZoneSpan {
        first_row: u64,
        end_row: u64,
        first_row_group: u64,
        end_row_group: u64,
        first_zone: usize,
        end_zone: usize,
        row_count: u64,
        has_deletes: bool,
        has_updates: bool,
    }

    unsafe extern "C++" {
        type ZoneStatistics;
    }

    unsafe extern "C++" {
        /// See [`pailfs_duckdb::zones::StatisticsSource`]. Null and -1 stand for `None`.
        type ZoneSource;
        fn ReadStored(&self, first: u64, end: u64, column: usize) -> SharedPtr<ZoneStatistics>;
        fn ReadLive(&self, row_group: u64, column: usize) -> SharedPtr<ZoneStatistics>;
        fn MergeStatistics(
            &self,
            left: &ZoneStatistics,
            right: &ZoneStatistics,
        ) -> SharedPtr<ZoneStatistics>;
        fn CountVisibleRows(&self, first: u64, end: u64) -> i64;
    }

    extern "Rust" {
        type ZoneCache;
        fn create_zone_cache() -> Box<ZoneCache>;
        fn open_checkpoint(
            self: &ZoneCache,
            files: &Directory,
            iteration: u64,
        ) -> Box<CheckpointZones>;

        type CheckpointZones;
        fn needs_zones(self: &CheckpointZones, row_group_count: u64, row_count: u64) -> bool;
        fn add_table(
            self: &CheckpointZones,
            table_name: String,
            builder: Box<ZoneListBuilder>,
            files: &Directory,
            block_bytes: u32,
        ) -> Box<TableZones>;

        fn count_extremes(row_group_count: usize) -> usize;

        type ZoneListBuilder;
        fn create_zone_list(
            row_group_count: u64,
            row_count: u64,
            column_types: Vec<String>,
        ) -> Box<ZoneListBuilder>;
        /// `pointers` has two elements for each column.
        fn add_row_group(
            self: &mut ZoneListBuilder,
            first_row: u64,
            row_count: u64,
            has_deletes: bool,
            pointers: &[u64],
            has_further_pointers: bool,
            further_pointers: &[u64],
        );

        /// See [`pailfs_duckdb::zones::TableZones`]. Null and -1 stand for `None`.
        type TableZones;
        fn get_first_region(self: &TableZones) -> usize;
        fn get_end_region(self: &TableZones) -> usize;
        fn get_span(self: &TableZones, id: usize) -> ZoneSpan;
        fn find_statistics(
            self: &TableZones,
            id: usize,
            column: usize,
            may_read: bool,
            source: &ZoneSource,
        ) -> SharedPtr<ZoneStatistics>;
        fn count_visible_rows(self: &TableZones, id: usize, source: &ZoneSource) -> i64;
        fn record_update(self: &TableZones, row_group: u64, column: usize);
        fn record_delete(self: &TableZones, row_group: u64);
        fn record_use(self: &TableZones, id: usize, column: usize, is_scanned: bool);
        fn record_extreme(self: &TableZones, id: usize, column: usize, index: u64);
        fn warm_up(self: &TableZones, source: &ZoneSource, warm_up: &WarmUp);
    }

    /// See [`pailfs_duckdb::writer::EntryKind`].
    enum EntryKind {
        Absent,
        RenameMarker,
        Schema,
        SchemaMembership,
        Table,
        View,
        Other,
    }

    /// See [`pailfs_duckdb::writer::EntryDescription`].
    struct EntryDescription {
        kind: EntryKind,
        has_dependencies: bool,
        has_expressions: bool,
        has_other_constraints: bool,
    }

    extern "Rust" {
        fn is_allowed_in_wal(old_entry: &EntryDescription, new_entry: &EntryDescription) -> bool;
        fn get_default_wal_limit(threshold_bytes: u64) -> u64;
        fn should_wait_before_alter(is_rename: bool, has_catalog_changes: bool) -> bool;
        fn should_cancel_idle_results(
            is_required: bool,
            wal_bytes: u64,
            threshold_bytes: u64,
        ) -> bool;
        fn get_idle_result_timeout_seconds() -> u64;
        fn get_result_completion_timeout_seconds() -> u64;
        fn get_max_result_bytes(memory_limit: u64) -> u64;
    }
}

// SAFETY: The C++ class guards its state with a mutex.
unsafe impl Send for ffi::ReplicaHost {}
// SAFETY: As above.
unsafe impl Sync for ffi::ReplicaHost {}
// SAFETY: The C++ object is immutable.
unsafe impl Send for ffi::ZoneStatistics {}
// SAFETY: As above.
unsafe impl Sync for ffi::ZoneStatistics {}
