//! Parses DuckDB's binary serialization. An object is a list of fields, each a `u16` id and a
//! value, and an end marker. Integers are LEB128. Each function consumes what it has parsed, and
//! returns `None` for input that it does not recognize.

use std::ops::RangeInclusive;

const END_OF_OBJECT: u16 = u16::MAX;

/// The ids of `LogicalType`s: `BOOLEAN` to `BIGINT`, `DECIMAL` to `DOUBLE`, and the other integers.
const NUMBER_TYPES: [RangeInclusive<u64>; 4] = [10..=14, 21..=23, 28..=31, 49..=50];
/// `DATE` to `TIMESTAMP_NS`, `INTERVAL`, `TIME_NS`, `UUID` and `ENUM`.
const OTHER_FIXED_WIDTH_TYPES: [RangeInclusive<u64>; 5] =
    [15..=20, 27..=27, 35..=35, 54..=54, 104..=104];
const ZONED_TYPES: RangeInclusive<u64> = 32..=34;
/// `CHAR` to `BLOB`, `BIT` and `BIGNUM`.
const STRING_TYPES: [RangeInclusive<u64>; 3] = [24..=26, 36..=36, 39..=39];
/// `LIST` and `ARRAY`.
const LIST_TYPES: [u64; 2] = [101, 108];

/// The kinds of `ExtraTypeInfo`.
const GENERIC_INFO: u64 = 1;
const DECIMAL_INFO: u64 = 2;
const STRING_INFO: u64 = 3;
const LIST_INFO: u64 = 4;
const STRUCT_INFO: u64 = 5;
const ENUM_INFO: u64 = 6;
const ARRAY_INFO: u64 = 9;

/// The classes of column types whose replay differs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TypeClass {
    Number,
    /// Has a fixed width, and a cast to it can depend on `TimeZone` and `Calendar`.
    Zoned,
    OtherFixedWidth,
    String,
    /// A list or an array whose elements are not of the class `Other`.
    List,
    Other,
}

pub(super) fn parse_integer(bytes: &mut &[u8]) -> Option<u64> {
    let length = 1 + bytes.iter().take(10).position(|byte| byte & 0x80 == 0)?;
    let digits = bytes.split_off(..length)?.iter().rev();
    Some(digits.fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

/// Consumes the id of the next field, if it is `field_id`.
pub(super) fn skip_field_id(bytes: &mut &[u8], field_id: u16) -> Option<()> {
    *bytes = bytes.strip_prefix(&field_id.to_le_bytes())?;
    Some(())
}

pub(super) fn skip_end_marker(bytes: &mut &[u8]) -> Option<()> {
    skip_field_id(bytes, END_OF_OBJECT)
}

/// Parses an integer field. That is also the length of a list, or whether a pointer is non-null.
pub(super) fn parse_field(bytes: &mut &[u8], field_id: u16) -> Option<u64> {
    skip_field_id(bytes, field_id)?;
    parse_integer(bytes)
}

pub(super) fn parse_blob<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = parse_integer(bytes)?;
    bytes.split_off(..length as usize)
}

pub(super) fn parse_string(bytes: &mut &[u8]) -> Option<String> {
    parse_blob(bytes).map(|text| String::from_utf8_lossy(text).into_owned())
}

pub(super) fn skip_string(bytes: &mut &[u8]) -> Option<()> {
    parse_blob(bytes).map(drop)
}

/// Consumes the string `field_id`, which is omitted if it is empty.
pub(super) fn skip_string_field(bytes: &mut &[u8], field_id: u16) -> Option<()> {
    skip_field_id(bytes, field_id).map_or(Some(()), |()| skip_string(bytes))
}

/// Parses a `LogicalType`.
pub(super) fn parse_type(bytes: &mut &[u8]) -> Option<TypeClass> {
    let id = parse_field(bytes, 100)?;
    let element = if parse_field(bytes, 101) == Some(1) { parse_type_info(bytes)? } else { None };
    skip_end_marker(bytes)?;
    let is_in = |ranges: &[RangeInclusive<u64>]| ranges.iter().any(|range| range.contains(&id));
    Some(match element {
        None if is_in(&NUMBER_TYPES) => TypeClass::Number,
        None if is_in(&[ZONED_TYPES]) => TypeClass::Zoned,
        None if is_in(&OTHER_FIXED_WIDTH_TYPES) => TypeClass::OtherFixedWidth,
        None if is_in(&STRING_TYPES) => TypeClass::String,
        Some(class) if class != TypeClass::Other && LIST_TYPES.contains(&id) => TypeClass::List,
        _ => TypeClass::Other,
    })
}

/// Parses an `ExtraTypeInfo`, and returns the class of the elements if it has any.
fn parse_type_info(bytes: &mut &[u8]) -> Option<Option<TypeClass>> {
    let kind = parse_field(bytes, 100)?;
    skip_string_field(bytes, 101)?; // The alias.
    let mut element = None;
    match kind {
        GENERIC_INFO => {}
        DECIMAL_INFO => drop((parse_field(bytes, 200), parse_field(bytes, 201))),
        STRING_INFO => skip_string_field(bytes, 200)?,
        LIST_INFO | ARRAY_INFO => {
            skip_field_id(bytes, 200)?;
            element = Some(parse_type(bytes)?);
            parse_field(bytes, 201); // The length of an array.
        }
        STRUCT_INFO => (0..parse_field(bytes, 200)?).try_for_each(|_| {
            skip_string_field(bytes, 0)?;
            skip_field_id(bytes, 1)?;
            parse_type(bytes)?;
            skip_end_marker(bytes)
        })?,
        ENUM_INFO => {
            parse_field(bytes, 200)?;
            (0..parse_field(bytes, 201)?).try_for_each(|_| skip_string(bytes))?;
        }
        _ => return None,
    }
    skip_end_marker(bytes).map(|()| element)
}
