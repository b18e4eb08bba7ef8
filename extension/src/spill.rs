//! The spill directory of a DuckDB instance.

use std::path::PathBuf;

use pailfs_duckdb::find_default_cache_directory;

pub(crate) struct SpillDirectory(pailfs_duckdb::SpillDirectory);

pub(crate) fn create_spill_directory(cache_directory: &str) -> Box<SpillDirectory> {
    let cache_directory = match cache_directory {
        "" => find_default_cache_directory(&std::env::vars_os().collect()).unwrap_or_default(),
        path => PathBuf::from(path),
    };
    Box::new(SpillDirectory(pailfs_duckdb::SpillDirectory::new(&cache_directory)))
}

impl SpillDirectory {
    pub fn get_path(&self) -> String {
        self.0.get_path().to_string_lossy().into_owned()
    }

    pub fn create_if_absent(&self) -> Result<(), String> {
        self.0.create_if_absent().map_err(|error| {
            format!("cannot create the spill directory {}: {error}", self.get_path())
        })
    }
}
