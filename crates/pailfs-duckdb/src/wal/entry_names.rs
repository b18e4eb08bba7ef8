//! The names by which row changes and sequence values refer to the catalog.

use serde::{Deserialize, Serialize};

use super::fields::{parse_field, parse_integer, parse_string, skip_field_id};

/// The type of a catalog entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EntryType {
    /// A table.
    Table,
    /// A sequence.
    Sequence,
    /// An index that is not a constraint's.
    Index,
    /// A column of a type that casts can round. It has its path and its type as the two names.
    Column,
}

/// A catalog entry's type, innermost schema and name.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryName(pub EntryType, pub String, pub String);

/// Parses the name in a `USE_TABLE` or `SEQUENCE_VALUE` entry.
pub(super) fn parse_entry_name(bytes: &mut &[u8], entry_type: EntryType) -> Option<EntryName> {
    // Before storage format 2.0, the name has two parts and comes first.
    if skip_field_id(bytes, 101).is_some() {
        let schema = parse_string(bytes)?;
        skip_field_id(bytes, 102)?;
        return Some(EntryName(entry_type, schema, parse_string(bytes)?));
    }
    if entry_type == EntryType::Sequence {
        // These fields are the number of uses, the next value and the optional last value.
        parse_field(bytes, 103);
        parse_field(bytes, 104);
        if parse_field(bytes, 105) == Some(1) {
            parse_integer(bytes)?;
        }
        skip_field_id(bytes, 106)?;
    } else {
        skip_field_id(bytes, 103)?;
    }
    let mut path: Vec<String> =
        (0..parse_field(bytes, 100)?).map(|_| parse_string(bytes)).collect::<Option<_>>()?;
    let name = path.pop()?;
    Some(EntryName(entry_type, path.pop()?, name))
}
