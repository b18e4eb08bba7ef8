//! The name of a database that replaces another one.

use pailfs_duckdb::file_names::{EXPORT_TEMPORARY_PREFIX, is_wal_of};

use crate::Namespace;

/// A database that was stored under the name of the one that it replaced.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KeptName {
    /// Its name in the source.
    pub source_name: String,
    /// Its name in the volume.
    pub name: String,
}

/// Returns the name of the only database in `files`. A database is a finished file that has prefetch hints.
fn find_only_database(files: &Namespace) -> Option<&String> {
    let mut databases = files.files.iter().filter(|(name, file)| {
        files.hints.contains_key(&file.id) && !name.starts_with(EXPORT_TEMPORARY_PREFIX)
    });
    databases.next().filter(|_| databases.next().is_none()).map(|(name, _)| name)
}

/// If `files` and `published` have one database each, gives that of `files` and its write-ahead
/// logs the published name. Running readers have that name open, and would otherwise fail.
pub(super) fn keep_database_name(files: &mut Namespace, published: &Namespace) -> Option<KeptName> {
    let (source_name, name) = (find_only_database(files)?.clone(), find_only_database(published)?);
    let is_part_of = |file: &str, database: &str| file == database || is_wal_of(file, database);
    if files.files.keys().any(|file| is_part_of(file, name)) {
        return None;
    }
    let parts: Vec<_> =
        files.files.extract_if(.., |file, _| is_part_of(file, &source_name)).collect();
    let rename = |(file, record): (String, _)| (file.replacen(&source_name, name, 1), record);
    files.files.extend(parts.into_iter().map(rename));
    Some(KeptName { source_name, name: name.clone() })
}
