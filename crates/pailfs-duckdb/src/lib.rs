//! What pailfs knows about DuckDB: its files, its write-ahead log (WAL), and the policies of the
//! extension. This crate links no DuckDB code.

mod attach_options;
pub mod changes;
mod container;
pub mod database_file;
pub mod database_size;
pub mod file_names;
mod files;
pub mod index_policy;
pub mod lookup_prefetch;
pub mod partials;
pub mod read_ahead;
pub mod reader;
pub mod reuse;
pub mod row_conflicts;
mod scan_window;
mod secret;
mod spill_directory;
pub mod statement_history;
pub mod version_series;
pub mod wakeups;
pub mod wal;
pub mod writer;
mod writer_log;
pub mod zones;

pub use attach_options::{AttachOptions, FILE_SYSTEMS, find_default_cache_directory};
pub use container::MemoryBudget;
pub use files::{DatabaseFiles, File, FileCursor};
pub use scan_window::{ScanKind, ScanWindow};
pub use secret::Secret;
pub use spill_directory::SpillDirectory;
