//! Decides from a WAL's bytes whether its replay gives the writer's values. Everything that is not
//! listed here is a hazard, including entry types that a later DuckDB adds.
//! See journal/mount-safety.md.

use std::collections::HashSet;
use std::fmt;

use bytes::Buf;

use super::alter::{Alter, parse_alter};
use super::entry_names::{EntryName, EntryType, has_two_part_name, parse_entry_name};
use super::fields::{TypeClass, parse_field, parse_integer, parse_type, skip_field_id};
use super::omitted_values::{OmissionTracker, Omissions};
use super::placeholders::replace_ambiguous_values;
use super::scan::{
    CHECKPOINT, COMMIT, DELETE, DROP_SEQUENCE, ENTRY_PREFIX_BYTES, INSERT, MAX_HEADER_BYTES,
    OTHER_DROPS, SEQUENCE_VALUE, UPDATE, USE_TABLE, parse_header,
};

/// The statement or the column types of an entry must end within this prefix. An update is read whole.
const INSPECTED_ENTRY_BYTES: u64 = 49_152;

const DROP_TABLE: u64 = 2;
const DROP_SCHEMA: u64 = 4;
const CREATE_MACRO: u64 = 11;
const DROP_MACRO: u64 = 12;
const CREATE_TYPE: u64 = 13;
const DROP_TYPE: u64 = 14;
const ALTER: u64 = 20;
const CREATE_INDEX: u64 = 23;
const DROP_INDEX: u64 = 24;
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
    /// DuckDB 1.4 replays row groups without adding their keys to the indexes.
    BulkLoad,
    /// See [`Omissions::has_lost_update`]. The writer loses it too, so only a new commit is refused.
    LostUpdate,
    /// See [`Findings::has_lost_index`]. Like [`Self::LostUpdate`], it concerns only a new commit.
    LostIndex,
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
            Self::BulkLoad => "a bulk load in a storage format of DuckDB 1.x",
            Self::LostUpdate => "an UPDATE of a row that another commit has replaced; retry it",
            Self::LostIndex => {
                "a replaced type or a replaced macro that drops an index; commit DROP INDEX first"
            }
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
    /// Whether the bytes so far insert a struct, a union or a similar type.
    pub has_nested_insert: bool,
    /// Whether they log a bulk load of such a type as rows.
    pub has_nested_load: bool,
    /// Whether they have an `ALTER`, or drop an index in a storage format before 2.0.
    pub has_alter: bool,
    /// Whether they drop a catalog entry, which can fail an overlapping commit.
    pub has_drop: bool,
    /// The new names of the tables that they rename.
    pub renamed_tables: HashSet<String>,
    /// The tables that they drop.
    pub dropped_tables: HashSet<EntryName>,
    replayer: Replayer,
    has_header: bool,
    /// The start of an entry that has not been inspected yet.
    buffer: Vec<u8>,
    /// The bytes of the last inspected entry that have not arrived.
    skipped_bytes: u64,
    /// The end of the last inspected entry.
    end_offset: u64,
    has_appended: bool,
    /// Whether the entries have a storage format before 2.0, which DuckDB 1.x may replay.
    has_old_format: bool,
    omissions: OmissionTracker,
    commit: Commit,
    findings: Findings,
}

/// The entries since the last commit.
#[derive(Default)]
struct Commit {
    has_index: bool,
    has_delete: bool,
    has_index_of_replaced_macro: bool,
    /// The types of the last two entries.
    last_entry_types: [u64; 2],
    has_blocks: bool,
    has_catalog_change: bool,
    has_fractional_cast: bool,
    dropped_tables: HashSet<EntryName>,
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
    /// Whether such a commit has a cast that an earlier DuckDB rounds differently for some values.
    pub has_fractional_cast: bool,
    /// Whether such a commit drops an index as it replaces a macro or a type, and creates none.
    /// Before storage format 2.0, `CREATE OR REPLACE` does that by itself.
    pub has_lost_index: bool,
    /// The tables that such a commit drops or replaces.
    pub dropped_tables: HashSet<EntryName>,
    /// The tables and sequences that such a commit gives rows or values.
    pub used_names: HashSet<EntryName>,
    /// The rows for which such a commit may lack a value.
    pub omitted_values: Omissions,
}

impl WalInspector {
    /// Starts at the beginning of a file.
    pub fn new(replayer: Replayer) -> Self {
        Self {
            writer_alias: String::new(),
            is_uncommitted: true,
            has_nested_insert: false,
            has_nested_load: false,
            has_alter: false,
            has_drop: false,
            renamed_tables: HashSet::new(),
            dropped_tables: HashSet::new(),
            replayer,
            has_header: false,
            buffer: Vec::new(),
            skipped_bytes: 0,
            has_appended: replayer == Replayer::Stock { is_checkpoint_wal: true },
            has_old_format: false,
            end_offset: 0,
            omissions: OmissionTracker::default(),
            commit: Commit::default(),
            findings: Findings::default(),
        }
    }

    /// Records that the writer has written a block since its last commit or checkpoint, as a bulk
    /// load does even if its commit logs it as rows.
    pub fn record_block_write(&mut self) {
        self.omissions.has_block_write = true;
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
                Some(header) => {
                    (rest, self.has_header) = (&rest[header.bytes.len()..], true);
                    self.end_offset = header.bytes.len() as u64;
                }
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
            && let is_update = parse_field(&mut { entry }, 100) == Some(UPDATE)
            && let length = if is_update { size } else { size.min(INSPECTED_ENTRY_BYTES) }
            && let Some(prefix) = entry.get(..length as usize)
        {
            self.end_offset = (self.end_offset + ENTRY_PREFIX_BYTES).saturating_add(size);
            let hazard = self.inspect_entry(&mut { prefix }).err();
            self.findings.hazard = self.findings.hazard.or(hazard);
            self.skipped_bytes = size.saturating_sub(entry.len() as u64);
            rest = &entry[(size - self.skipped_bytes) as usize..];
        }
        buffer.drain(..buffer.len() - rest.len());
        self.buffer = buffer;
        std::mem::take(&mut self.findings)
    }

    fn track_omissions(&mut self, entry_type: u64, mut entry: &[u8]) -> Option<()> {
        let Self { omissions, end_offset, commit, findings, has_nested_insert, .. } = self;
        match entry_type {
            USE_TABLE => omissions.table = parse_entry_name(&mut entry, EntryType::Table),
            ALTER => (omissions.has_alter, omissions.moved_rows) = (true, Default::default()),
            INSERT => {
                let is_nested = has_only_flat_columns(&mut { entry }) != Some(true);
                *has_nested_insert |= is_nested;
                omissions.record_insert(entry, is_nested)?;
            }
            ROW_GROUP_DATA => omissions.record_row_groups()?,
            DROP_TABLE => {
                let table = parse_entry_name(&mut entry, EntryType::Table)?;
                omissions.record_drop(&table);
                commit.dropped_tables.insert(table.clone());
                self.dropped_tables.insert(table);
            }
            DELETE => omissions.record_delete(entry)?,
            UPDATE => omissions.record_update(entry, &mut findings.omitted_values)?,
            COMMIT => {
                omissions.moved_rows.finish_commit(commit.has_catalog_change);
                omissions.finish_commit(*end_offset, &mut findings.omitted_values);
                self.has_nested_load |= !findings.omitted_values.loads.is_empty();
            }
            _ => {}
        }
        Some(())
    }

    fn track_replaced_macros(&mut self, entry_type: u64, entry: &[u8]) {
        let last_types = self.commit.last_entry_types;
        self.commit.last_entry_types = [last_types[1], entry_type];
        self.has_old_format |=
            matches!(entry_type, DROP_MACRO | DROP_INDEX) && has_two_part_name(entry);
        self.commit.has_index_of_replaced_macro |= self.has_old_format
            && matches!(
                (last_types, entry_type),
                ([DROP_INDEX, DROP_MACRO], CREATE_MACRO) | ([DROP_INDEX, DROP_TYPE], CREATE_TYPE)
            );
    }

    /// Returns whether the entry changes the catalog.
    fn track_catalog_change(&mut self, entry_type: u64, entry: &[u8]) -> bool {
        let is_drop =
            matches!(entry_type, DROP_SCHEMA | DROP_SEQUENCE) || OTHER_DROPS.contains(&entry_type);
        let is_catalog_change =
            is_drop || matches!(entry_type, ALTER | CREATE_INDEX) || CREATES.contains(&entry_type);
        self.commit.has_catalog_change |= is_catalog_change;
        self.track_replaced_macros(entry_type, entry);
        self.has_alter |= entry_type == ALTER || entry_type == DROP_INDEX && self.has_old_format;
        self.has_drop |= is_drop;
        is_catalog_change
    }

    fn inspect_entry(&mut self, entry: &mut &[u8]) -> Result<(), Hazard> {
        let is_stock = self.replayer != Replayer::Extension;
        let content = *entry;
        let entry_type = parse_field(entry, 100).ok_or(Hazard::UnknownFormat)?;
        let is_catalog_change = self.track_catalog_change(entry_type, entry);
        let is_ambiguous_update =
            entry_type == UPDATE && is_stock && replace_ambiguous_values(content).is_some();
        if !is_stock {
            self.track_omissions(entry_type, entry).ok_or(Hazard::UnknownFormat)?;
        }
        match entry_type {
            USE_TABLE | SEQUENCE_VALUE => {
                let used_type =
                    if entry_type == USE_TABLE { EntryType::Table } else { EntryType::Sequence };
                self.has_old_format |= has_two_part_name(entry);
                let name = parse_entry_name(entry, used_type).ok_or(Hazard::UnknownFormat)?;
                self.commit.used_names.insert(name);
            }
            ALTER => {
                let alter = parse_alter(entry, &mut self.writer_alias).ok_or(Hazard::Alter)?;
                self.commit.has_index |= alter == Alter::Constraint;
                self.commit.has_fractional_cast |= alter == Alter::FractionalCast;
                if matches!(alter, Alter::ColumnPathChange | Alter::TableRename(_)) {
                    self.omissions.record_path_change(self.end_offset);
                }
                if let Alter::TableRename(name) = alter {
                    self.renamed_tables.insert(name);
                }
            }
            CREATE_INDEX => self.commit.has_index = true,
            INSERT if is_stock && has_only_flat_columns(entry) != Some(true) => {
                return Err(Hazard::NestedInsert);
            }
            INSERT => self.has_appended = true,
            ROW_GROUP_DATA if is_stock && self.has_old_format => return Err(Hazard::BulkLoad),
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
                self.findings.has_lost_index |=
                    commit.has_index_of_replaced_macro && !commit.has_index;
                self.findings.has_blocks |= commit.has_blocks;
                self.findings.has_catalog_change |= commit.has_catalog_change;
                self.findings.has_fractional_cast |= commit.has_fractional_cast;
                self.findings.dropped_tables.extend(commit.dropped_tables);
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
