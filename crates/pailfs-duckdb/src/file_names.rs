//! The names of DuckDB's files, and the choice of a volume's database.

use pailfs_client::protocol::FileInfo;
use pailfs_client::{Error, ErrorKind, Result};

use crate::database_file::{HEADER_BYTES, is_database_header};
use crate::wal::FileSource;

/// The write-ahead log.
pub const WAL_SUFFIX: &str = ".wal";
/// Receives the commits that overlap a checkpoint.
pub const CHECKPOINT_WAL_SUFFIX: &str = ".wal.checkpoint";
/// A recovery writes a new WAL here, and then renames it.
pub const RECOVERY_WAL_SUFFIX: &str = ".wal.recovery";
/// What DuckDB appends to the name of a database to name its write-ahead logs.
pub const WAL_SUFFIXES: [&str; 3] = [WAL_SUFFIX, CHECKPOINT_WAL_SUFFIX, RECOVERY_WAL_SUFFIX];
/// What DuckDB appends to the name of a database to name its spill directory.
pub const SPILL_SUFFIX: &str = ".tmp";
/// Starts the name of an unfinished file of `pailfs export`. A writer mount publishes such a file
/// like any other, and it stays in the volume if the export is killed.
pub const EXPORT_TEMPORARY_PREFIX: &str = ".pailfs-export-";
/// The database that a writer creates in an empty volume.
const DEFAULT_DATABASE: &str = "pailfs.duckdb";
/// A volume's file names have up to 255 bytes, which must suffice for the longest WAL suffix.
const MAX_DATABASE_NAME_BYTES: usize = 255 - CHECKPOINT_WAL_SUFFIX.len();

/// Whether `name` is one of DuckDB's write-ahead logs.
pub fn is_wal_name(name: &str) -> bool {
    strip_wal_suffix(name).is_some()
}

/// Returns the name of the database, if `name` is one of its write-ahead logs.
pub fn strip_wal_suffix(name: &str) -> Option<&str> {
    WAL_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
}

/// Whether `name` is a write-ahead log of the database `database_name`.
pub fn is_wal_of(name: &str, database_name: &str) -> bool {
    name.strip_prefix(database_name).is_some_and(|suffix| WAL_SUFFIXES.contains(&suffix))
}

fn has_database_header(files: &dyn FileSource, file: &FileInfo) -> Result<bool> {
    let mut header = [0; 16];
    if file.size >= HEADER_BYTES.into() {
        files.read_at(file, 0, &mut header)?;
    }
    Ok(is_database_header(&header))
}

fn list_databases(files: &dyn FileSource) -> Result<Vec<&str>> {
    let mut names = Vec::new();
    for file in files.list_files() {
        let is_unfinished = file.name.starts_with(EXPORT_TEMPORARY_PREFIX);
        if !is_unfinished && !is_wal_name(&file.name) && has_database_header(files, file)? {
            names.push(file.name.as_str());
        }
    }
    Ok(names)
}

fn report_not_found<T>(message: String) -> Result<T> {
    Err(Error::new(ErrorKind::DatabaseNotFound, message))
}

/// Returns the database that a reader opens: `requested`, or else the only one.
pub(crate) fn choose_existing_database(
    url: &str,
    files: &dyn FileSource,
    requested: Option<&str>,
) -> Result<String> {
    if let Some(name) = requested {
        if files.find_file(name).is_some() {
            return Ok(name.to_owned());
        }
        reject_similar_name(url, name, &list_databases(files)?)?;
        let names: Vec<&str> = files.list_files().iter().map(|file| &*file.name).collect();
        let names = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        return report_not_found(format!("{url} has no database '{name}' (files: {names})"));
    }
    match list_databases(files)?[..] {
        [name] => Ok(name.to_owned()),
        [] => report_not_found(format!("{url} has no database yet: a writer must create one")),
        ref names => report_not_found(format!(
            "{url} has several databases ({}): pass one as `database`",
            names.join(", ")
        )),
    }
}

/// Returns the database that a writer opens or creates. A new name that differs from an existing
/// one only in its case, surrounding spaces or extension is a mistake.
pub(crate) fn choose_writable_database(
    url: &str,
    files: &dyn FileSource,
    requested: Option<&str>,
) -> Result<String> {
    let name = choose_writable_name(url, files, requested)?;
    reject_database_with_wal_name(url, files, &name).map(|()| name)
}

fn choose_writable_name(
    url: &str,
    files: &dyn FileSource,
    requested: Option<&str>,
) -> Result<String> {
    let existing_names = list_databases(files)?;
    let Some(name) = requested.filter(|name| files.find_file(name).is_none()) else {
        return if requested.is_none() && existing_names.is_empty() {
            Ok(DEFAULT_DATABASE.to_owned())
        } else {
            choose_existing_database(url, files, requested)
        };
    };
    reject_similar_name(url, name, &existing_names)?;
    if name.len() > MAX_DATABASE_NAME_BYTES || name.contains('\0') {
        let message = format!(
            "database must have at most {MAX_DATABASE_NAME_BYTES} bytes and no NUL, and has {} bytes",
            name.len()
        );
        return Err(Error::new(ErrorKind::InvalidArgument, message));
    }
    if let Some(other) = strip_wal_suffix(name) {
        let message = format!("database must not be '{name}', the name of a WAL of '{other}'");
        return Err(Error::new(ErrorKind::InvalidArgument, message));
    }
    Ok(name.to_owned())
}

/// An earlier release could create a database under such a name. DuckDB would delete it.
fn reject_database_with_wal_name(url: &str, files: &dyn FileSource, name: &str) -> Result<()> {
    for file in files.list_files().iter().filter(|file| is_wal_of(&file.name, name)) {
        if has_database_header(files, file)? {
            let message = format!(
                "'{}' in {url} is a database, but has the name of a WAL of '{name}': rename it on \
                 a mount, or copy its tables to another volume",
                file.name
            );
            return Err(Error::new(ErrorKind::InvalidArgument, message));
        }
    }
    Ok(())
}

fn reject_similar_name(url: &str, name: &str, existing_names: &[&str]) -> Result<()> {
    match existing_names.iter().find(|other| normalize_name(other) == normalize_name(name)) {
        Some(other) => report_not_found(format!(
            "{url} has no database '{name}', but it has '{other}': pass that name as `database`"
        )),
        None => Ok(()),
    }
}

fn normalize_name(name: &str) -> String {
    let name = name.trim().to_lowercase();
    let stem = [".duckdb", ".ddb", ".db"].iter().find_map(|extension| name.strip_suffix(extension));
    stem.unwrap_or(&name).to_owned()
}
