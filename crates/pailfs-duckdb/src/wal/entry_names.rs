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
    /// A column. Its schemas are followed by its table and its name, and it has its type as the name.
    Column,
    /// A definition with named arguments. It has its statement as the name.
    Definition,
    /// A view or a macro that calls `lag` or `lead`. Its schema is followed by its name, and it has
    /// its text as the name.
    WindowDefinition,
    /// A macro, in a database that has an index on an expression. Its name follows a number.
    Macro,
    /// A type, like a macro.
    Type,
    /// A child table that its parent knows by another name. It has its whole path as the name.
    DetachedChild,
    /// A child table. Its schemas are followed by its parent, and by its first name or, if it still
    /// has that, an empty one.
    Child,
    /// A [`Self::Child`] that has ever been renamed, if a parent has a name that no child has.
    RenamedChild,
    /// A probe of a table's structs. Its schemas are followed by that table, and the name is what one action of the recovery passes to the next.
    Struct,
}

/// A catalog entry's type, its schemas from the outermost one, and its name.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryName(pub EntryType, pub Vec<String>, pub String);

/// Whether an entry starts with a schema and a name, as it does before storage format 2.0.
pub(super) fn has_two_part_name(mut bytes: &[u8]) -> bool {
    skip_field_id(&mut bytes, 101).is_some()
}

/// Parses the name in a `USE_TABLE`, `DROP_TABLE` or `SEQUENCE_VALUE` entry.
pub(super) fn parse_entry_name(bytes: &mut &[u8], entry_type: EntryType) -> Option<EntryName> {
    if has_two_part_name(bytes) {
        skip_field_id(bytes, 101)?;
        let schema = parse_string(bytes)?;
        skip_field_id(bytes, 102)?;
        return Some(EntryName(entry_type, vec![schema], parse_string(bytes)?));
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
    Some(EntryName(entry_type, path, name))
}
