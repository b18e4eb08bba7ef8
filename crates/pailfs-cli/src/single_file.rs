//! The export of a volume's only database as one file.

use std::fs::File;
use std::path::{Path, absolute};

use anyhow::{Context, Result, bail, ensure};
use pailfs_duckdb::file_names::is_wal_of;
use pailfs_vfs::transfer::stage_file;

/// Fails unless the sorted `names` are those of one database and its WALs.
pub fn check_single_database(names: &[String]) -> Result<()> {
    let [database, wal_names @ ..] = names else { bail!("the volume has no files") };
    ensure!(
        wal_names.iter().all(|name| is_wal_of(name, database)),
        "the volume has the files {names:?}, and not one database; export it to a directory"
    );
    Ok(())
}

/// Moves `database`, which must be the only file in `directory`, to `path`.
pub fn move_database(directory: &Path, database: &str, path: &Path) -> Result<()> {
    ensure!(directory.read_dir()?.count() == 1, "{database:?} is not a DuckDB database file");
    let parent = absolute(path)?.parent().unwrap_or(directory).to_owned();
    let staged = stage_file(&directory.join(database), &parent);
    let persisted = staged.and_then(|staged| Ok(staged.persist_noclobber(path)?));
    persisted.with_context(|| format!("cannot create {path:?}"))?;
    Ok(File::open(parent)?.sync_all()?)
}
