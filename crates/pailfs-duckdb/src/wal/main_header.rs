//! A database's main header, whose identifier each of its WALs repeats.
//!
//! After a storage upgrade from v0.10.2, DuckDB rewrites that header at each checkpoint with an
//! uninitialized identifier, and keeps writing the old one into its WALs.
//!
//! Reproduction: journal/duckdb-faults/upgrade_changes_database_identifier.py

use std::ops::Range;

use crate::database_file::{CHECKSUM_FIELD_BYTES, compute_checksum, read_last_checkpoint};

const LIBRARY_VERSION_OFFSET: usize = 52;
const IDENTIFIER_RANGE: Range<usize> = 124..140;

/// Whether the database with the three headers `header` has been checkpointed.
pub fn has_checkpoint(header: &[u8]) -> bool {
    read_last_checkpoint(header).is_some_and(|(iteration, _)| iteration > 0)
}

/// Whether DuckDB 1.x or an earlier release has written the main header in `header`.
pub fn is_created_before_duckdb_2(header: &[u8]) -> bool {
    matches!(header.get(LIBRARY_VERSION_OFFSET..), Some([b'v', b'0' | b'1', b'.', ..]))
}

/// Returns the main header `new_header` with the identifier of `old_header`, if it is intact.
pub fn keep_database_identifier(old_header: &[u8], new_header: &[u8]) -> Option<Vec<u8>> {
    let mut header = new_header.to_vec();
    header.get_mut(IDENTIFIER_RANGE)?.copy_from_slice(old_header.get(IDENTIFIER_RANGE)?);
    let checksum = compute_checksum(&header);
    header[..CHECKSUM_FIELD_BYTES].copy_from_slice(&checksum);
    new_header.starts_with(&compute_checksum(new_header)).then_some(header)
}
