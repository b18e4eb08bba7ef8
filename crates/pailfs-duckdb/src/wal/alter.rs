//! The allowlist of `ALTER` and `COMMENT` statements. The WAL has the statement and not the values
//! that it has computed, so a statement is listed only if no session can compute other ones.

use super::fields::{
    TypeClass, parse_field, parse_string, parse_type, skip_end_marker, skip_field_id, skip_string,
    skip_string_field,
};

const ALTER_TABLE: u64 = 1;
/// The rename of a view, the owner of a sequence, and a comment that is not on a column.
const OTHER_ALTERS: [u64; 3] = [2, 4, 7];

const RENAME_TABLE: u64 = 2;
const ADD_COLUMN: u64 = 3;
const DROP_COLUMN: u64 = 4;
const CHANGE_TYPE: u64 = 5;
const ADD_CONSTRAINT: u64 = 11;
/// `RENAME COLUMN`, `SET DEFAULT`, a foreign key's target, and `SET` or `DROP NOT NULL`.
const VALUELESS_ALTERS: [u64; 5] = [1, 6, 7, 8, 9];

/// `DECIMAL`, `FLOAT` and `DOUBLE`. Earlier releases round some casts to them differently than 2.0.1.
const FRACTIONAL_TYPES: [u64; 3] = [21, 22, 23];

/// No user's type can have one of these names.
const NUMBER_TYPE_NAMES: &str = "bigint bool boolean dec decimal double float float4 float8 hugeint \
    int int1 int128 int16 int2 int32 int4 int64 int8 integer integral logical long numeric oid real \
    short signed smallint tinyint ubigint uhugeint uint128 uint16 uint32 uint64 uint8 uinteger \
    usmallint utinyint";

/// The classes of `ParsedExpression`.
const CAST: u64 = 3;
const COLUMN_REFERENCE: u64 = 4;
const CONSTANT: u64 = 7;
const NULL_LITERAL: u64 = 1;

/// A statement of the allowlist.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Alter {
    /// It can create an index.
    Constraint,
    /// A cast to one of [`FRACTIONAL_TYPES`].
    FractionalCast,
    /// It gives the table this name.
    TableRename(String),
    /// It changes a column's index, by which an update refers to that column.
    ColumnPathChange,
    Other,
}

/// Parses the `AlterInfo` in `bytes`. Returns `None` unless it is in the allowlist. Sets `alias` to
/// the name under which the writer had attached the database of an altered table.
pub(super) fn parse_alter(bytes: &mut &[u8], alias: &mut String) -> Option<Alter> {
    parse_field(bytes, 101)?; // The pointer.
    parse_field(bytes, 100)?;
    let alter_type = parse_field(bytes, 200)?;
    if alter_type != ALTER_TABLE {
        return OTHER_ALTERS.contains(&alter_type).then_some(Alter::Other);
    }
    // These fields are the table's name in three parts, two flags, and the name as a path.
    if skip_field_id(bytes, 201).is_some() {
        *alias = parse_string(bytes)?;
    }
    (202..=203).try_for_each(|field_id| skip_string_field(bytes, field_id))?;
    parse_field(bytes, 204)?;
    parse_field(bytes, 205);
    if skip_field_id(bytes, 206).is_some() {
        let part_count = parse_field(bytes, 100)?;
        *alias = parse_string(bytes)?;
        (1..part_count).try_for_each(|_| skip_string(bytes))?;
        skip_end_marker(bytes)?;
    }
    let is_listed = match parse_field(bytes, 300)? {
        ADD_CONSTRAINT => return Some(Alter::Constraint),
        RENAME_TABLE => {
            skip_field_id(bytes, 400)?;
            return parse_string(bytes).map(Alter::TableRename);
        }
        DROP_COLUMN => return Some(Alter::ColumnPathChange),
        ADD_COLUMN => has_constant_default(bytes)?,
        CHANGE_TYPE => return parse_cast_to_number(bytes),
        other => VALUELESS_ALTERS.contains(&other),
    };
    is_listed.then_some(Alter::Other)
}

/// Parses the common fields of a `ParsedExpression`, and returns its class.
fn parse_expression_class(bytes: &mut &[u8]) -> Option<u64> {
    let class = parse_field(bytes, 100)?;
    parse_field(bytes, 101)?;
    skip_string_field(bytes, 102)?;
    // Field 103 is the expression's location in the statement.
    parse_field(bytes, 103);
    parse_field(bytes, 104);
    Some(class)
}

fn has_constant_default(bytes: &mut &[u8]) -> Option<bool> {
    skip_field_id(bytes, 400)?;
    skip_string_field(bytes, 100)?;
    skip_field_id(bytes, 101)?;
    let class = parse_type(bytes)?;
    if parse_field(bytes, 102).is_none() {
        return skip_field_id(bytes, 103).map(|()| true);
    }
    if parse_expression_class(bytes)? != CONSTANT {
        return Some(false);
    }
    // A constant is a literal in field 201. Before storage format 2.0, it is a value instead.
    let is_null = if skip_field_id(bytes, 201).is_some() {
        parse_field(bytes, 100)? == NULL_LITERAL
    } else {
        skip_field_id(bytes, 200)?;
        skip_field_id(bytes, 100)?;
        parse_type(bytes)?;
        parse_field(bytes, 101)? == 1
    };
    Some(
        is_null
            || matches!(class, TypeClass::Number | TypeClass::OtherFixedWidth | TypeClass::String),
    )
}

/// The entry lacks the column's old type, which can have a time zone. No such type casts to a number.
fn parse_cast_to_number(bytes: &mut &[u8]) -> Option<Alter> {
    skip_string_field(bytes, 400)?;
    skip_field_id(bytes, 401)?;
    let is_fractional = FRACTIONAL_TYPES.contains(&parse_field(&mut { *bytes }, 100)?);
    let class = parse_type(bytes)?;
    parse_field(bytes, 402)?;
    if class != TypeClass::Number || parse_expression_class(bytes)? != CAST {
        return None;
    }
    parse_field(bytes, 200)?;
    let alter = if is_fractional { Alter::FractionalCast } else { Alter::Other };
    (parse_expression_class(bytes)? == COLUMN_REFERENCE && has_built_in_number_type(bytes)?)
        .then_some(alter)
}

/// Parses a cast from after the class of its column. A replay could find another type of a user's name.
fn has_built_in_number_type(bytes: &mut &[u8]) -> Option<bool> {
    (0..parse_field(bytes, 200)?).try_for_each(|_| skip_string(bytes))?;
    skip_end_marker(bytes)?;
    // Before storage format 2.0, a built-in type is resolved.
    if skip_field_id(bytes, 201).is_some() {
        return Some(parse_type(bytes)? == TypeClass::Number);
    }
    parse_field(bytes, 202); // Whether it is a `TRY_CAST`.
    parse_field(bytes, 203)?;
    parse_expression_class(bytes)?;
    skip_field_id(bytes, 202)?;
    let name = parse_string(bytes)?;
    Some(NUMBER_TYPE_NAMES.split(' ').any(|own| own.eq_ignore_ascii_case(&name)))
}
