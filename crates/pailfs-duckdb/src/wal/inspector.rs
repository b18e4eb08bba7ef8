//! Decides from a WAL's bytes whether its replay gives the writer's values. Everything that is not
//! listed here is a hazard, including entry types that a later DuckDB adds.
//! See journal/mount-safety.md.

use std::collections::HashSet;
use std::fmt;

use bytes::Buf;

use super::alter::{Alter, parse_alter};
use super::entry_names::{EntryName, EntryType, parse_entry_name};
use super::fields::{TypeClass, parse_field, parse_integer, parse_type, skip_field_id};
use super::placeholders::replace_ambiguous_values;
use super::scan::{
    CHECKPOINT, COMMIT, DROP_SEQUENCE, ENTRY_PREFIX_BYTES, MAX_HEADER_BYTES, OTHER_DROPS, UPDATE,
    parse_header,
};

/// The statement, the column types or the updated intervals of an entry must end within this prefix.
const INSPECTED_ENTRY_BYTES: u64 = 49_152;

const DROP_SCHEMA: u64 = 4;
const SEQUENCE_VALUE: u64 = 10;
const ALTER: u64 = 20;
const CREATE_INDEX: u64 = 23;
const USE_TABLE: u64 = 25;
const INSERT: u64 = 26;
const DELETE: u64 = 27;
const ROW_GROUP_DATA: u64 = 29;
/// The creation of tables, schemas, views, sequences, macros, types, table macros and triggers.
const CREATES: [u64; 8] = [1, 3, 5, 8, 11, 13, 21, 30];

/// Why the replay of a WAL can give other values than its writer has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hazard {
    /// The WAL is encrypted, or has a header or an entry of an unknown format.
    UnknownFormat,
    /// The statement is not in the allowlist.
    Alter,
    /// The replayed index can keep the deleted key.
    IndexWithDelete,
    /// The replay can append to a checkpointed row group, and then loses the update of a NULL.
    UpdateAfterInsert,
    /// The replay can append to a checkpointed row group, whose structs then have NULL fields.
    NestedInsert,
    /// The replay fails with an internal error if the table has an index.
    DeleteDuringCheckpoint,
    /// The replay can omit a value that is equal to the old one, but has other bits.
    AmbiguousUpdate,
    /// The replay can fail, and an earlier release can take the entry for the end of the WAL.
    CatalogChange,
}

impl fmt::Display for Hazard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::UnknownFormat => "entries that are encrypted or of an unknown format",
            Self::Alter => "an ALTER or a column comment whose replay can depend on the session",
            Self::IndexWithDelete => "a new index or constraint and a DELETE in one transaction",
            Self::UpdateAfterInsert => "an INSERT, and then an UPDATE of a string or of a NULL",
            Self::NestedInsert => "an INSERT of a STRUCT, MAP, UNION or a similar type",
            Self::DeleteDuringCheckpoint => "a DELETE that overlaps a checkpoint",
            Self::AmbiguousUpdate => "an UPDATE to an INTERVAL or a floating-point zero",
            Self::CatalogChange => "an ALTER, a new index or a dropped sequence",
        })
    }
}

/// The program that will replay a WAL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Replayer {
    /// DuckDB with the extension, which avoids the faults of row changes.
    Extension,
    /// Stock DuckDB.
    Stock {
        /// Whether the file has the commits that overlap a checkpoint, and so follows another.
        is_checkpoint_wal: bool,
    },
}

/// Inspects one WAL file, in consecutive pieces of any size.
pub struct WalInspector {
    /// The database's name in the session of the last `ALTER TABLE`, or empty.
    pub writer_alias: String,
    /// Whether the bytes so far end no commit, so that a replay ignores them.
    pub is_uncommitted: bool,
    replayer: Replayer,
    has_header: bool,
    /// The start of an entry that has not been inspected yet.
    buffer: Vec<u8>,
    /// The bytes of the last inspected entry that have not arrived.
    skipped_bytes: u64,
    has_appended: bool,
    commit: Commit,
    findings: Findings,
}

/// The entries since the last commit.
#[derive(Default)]
struct Commit {
    has_index: bool,
    has_delete: bool,
    has_blocks: bool,
    has_catalog_change: bool,
    has_fractional_cast: bool,
    used_names: HashSet<EntryName>,
}

/// What one piece of a WAL contains.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The first hazard.
    pub hazard: Option<Hazard>,
    /// Whether the piece ends a commit.
    pub has_commit: bool,
    /// Whether such a commit refers to blocks of the database file.
    pub has_blocks: bool,
    /// Whether such a commit creates, alters or drops a catalog entry.
    pub has_catalog_change: bool,
    /// Whether such a commit has a cast that DuckDB 1.x rounds differently for some source types.
    pub has_fractional_cast: bool,
    /// The tables and sequences that such a commit gives rows or values.
    pub used_names: HashSet<EntryName>,
}

impl WalInspector {
    /// Starts at the beginning of a file.
    pub fn new(replayer: Replayer) -> Self {
        Self {
            writer_alias: String::new(),
            is_uncommitted: true,
            replayer,
            has_header: false,
            buffer: Vec::new(),
            skipped_bytes: 0,
            has_appended: replayer == Replayer::Stock { is_checkpoint_wal: true },
            commit: Commit::default(),
            findings: Findings::default(),
        }
    }

    /// Inspects the next `bytes` of the file. A hazard is reported no later than its commit.
    pub fn inspect_bytes(&mut self, bytes: &[u8]) -> Findings {
        let skipped_bytes = self.skipped_bytes.min(bytes.len() as u64);
        self.skipped_bytes -= skipped_bytes;
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.extend_from_slice(&bytes[skipped_bytes as usize..]);
        let mut rest = &buffer[..];
        if !self.has_header {
            match parse_header(rest) {
                Some(header) => (rest, self.has_header) = (&rest[header.bytes.len()..], true),
                None if rest.len() as u64 >= MAX_HEADER_BYTES => {
                    self.is_uncommitted = false;
                    return Findings { hazard: Some(Hazard::UnknownFormat), ..Findings::default() };
                }
                None => {}
            }
        }
        while self.has_header
            && let Ok(size) = { rest }.try_get_u64_le()
            && let Some(entry) = rest.get(ENTRY_PREFIX_BYTES as usize..)
            && let Some(prefix) = entry.get(..size.min(INSPECTED_ENTRY_BYTES) as usize)
        {
            let hazard = self.inspect_entry(&mut { prefix }).err();
            self.findings.hazard = self.findings.hazard.or(hazard);
            self.skipped_bytes = size.saturating_sub(entry.len() as u64);
            rest = &entry[(size - self.skipped_bytes) as usize..];
        }
        self.buffer = rest.to_vec();
        std::mem::take(&mut self.findings)
    }

    fn inspect_entry(&mut self, entry: &mut &[u8]) -> Result<(), Hazard> {
        let is_stock = self.replayer != Replayer::Extension;
        let content = *entry;
        let entry_type = parse_field(entry, 100).ok_or(Hazard::UnknownFormat)?;
        let is_catalog_change =
            matches!(entry_type, ALTER | CREATE_INDEX | DROP_SCHEMA | DROP_SEQUENCE)
                || CREATES.contains(&entry_type)
                || OTHER_DROPS.contains(&entry_type);
        self.commit.has_catalog_change |= is_catalog_change;
        let is_ambiguous_update =
            entry_type == UPDATE && is_stock && replace_ambiguous_values(content).is_some();
        match entry_type {
            USE_TABLE | SEQUENCE_VALUE => {
                let used_type =
                    if entry_type == USE_TABLE { EntryType::Table } else { EntryType::Sequence };
                let name = parse_entry_name(entry, used_type).ok_or(Hazard::UnknownFormat)?;
                self.commit.used_names.insert(name);
            }
            ALTER => {
                let alter = parse_alter(entry, &mut self.writer_alias).ok_or(Hazard::Alter)?;
                self.commit.has_index |= alter == Alter::Constraint;
                self.commit.has_fractional_cast |= alter == Alter::FractionalCast;
            }
            CREATE_INDEX => self.commit.has_index = true,
            INSERT if is_stock && has_only_flat_columns(entry) != Some(true) => {
                return Err(Hazard::NestedInsert);
            }
            INSERT => self.has_appended = true,
            ROW_GROUP_DATA => (self.has_appended, self.commit.has_blocks) = (true, true),
            DELETE if self.replayer == Replayer::Stock { is_checkpoint_wal: true } => {
                return Err(Hazard::DeleteDuringCheckpoint);
            }
            DELETE => self.commit.has_delete = true,
            UPDATE if is_stock && self.has_appended && is_fixed_width(entry) != Some(true) => {
                return Err(Hazard::UpdateAfterInsert);
            }
            UPDATE if is_ambiguous_update => return Err(Hazard::AmbiguousUpdate),
            UPDATE => {}
            COMMIT => {
                self.is_uncommitted = false;
                let commit = std::mem::take(&mut self.commit);
                if commit.has_index && commit.has_delete {
                    return Err(Hazard::IndexWithDelete);
                }
                self.findings.has_commit = true;
                self.findings.has_blocks |= commit.has_blocks;
                self.findings.has_catalog_change |= commit.has_catalog_change;
                self.findings.has_fractional_cast |= commit.has_fractional_cast;
                self.findings.used_names.extend(commit.used_names);
            }
            _ if is_catalog_change || entry_type == CHECKPOINT => {}
            _ => return Err(Hazard::UnknownFormat),
        }
        if is_stock && matches!(entry_type, ALTER | CREATE_INDEX | DROP_SEQUENCE) {
            return Err(Hazard::CatalogChange);
        }
        Ok(())
    }
}

/// Parses the start of the `DataChunk` in `field_id`, and returns its number of columns.
fn parse_column_count(entry: &mut &[u8], field_id: u16) -> Option<u64> {
    skip_field_id(entry, field_id)?;
    parse_field(entry, 100)?; // The number of rows.
    parse_field(entry, 101)
}

fn has_only_flat_columns(insert: &mut &[u8]) -> Option<bool> {
    let column_count = parse_column_count(insert, 101)?;
    Some(
        (0..column_count)
            .all(|_| parse_type(insert).is_some_and(|class| class != TypeClass::Other)),
    )
}

/// Whether `update` sets the values of a fixed-width column. A change of which rows are NULL has a
/// longer column path, and not the column's type.
fn is_fixed_width(update: &mut &[u8]) -> Option<bool> {
    if parse_field(update, 101)? != 1 {
        return Some(false);
    }
    parse_integer(update)?;
    parse_column_count(update, 102)?;
    let class = parse_type(update)?;
    Some(matches!(class, TypeClass::Number | TypeClass::Zoned | TypeClass::OtherFixedWidth))
}
