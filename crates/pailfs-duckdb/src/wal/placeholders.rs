//! Makes a replay store an updated value that is equal to the old one, but has other bits.
//!
//! In the first update of a vector, DuckDB omits the values that are `==` to the stored ones, as
//! -0.0 is to 0.0, and '30 days' to '1 month'. The writer's update need not have been the first. So
//! such an entry is replayed after a copy that has unequal values, which makes it the second.
//! See journal/bugs/replay-of-a-mount-omits-equal-values.md.

use super::fields::{parse_field, parse_integer, parse_type, skip_field_id, skip_string_field};
use super::scan::ENTRY_PREFIX_BYTES;
use crate::database_file::hash_words;

const FLOAT: u64 = 22;
const DOUBLE: u64 = 23;
const INTERVAL: u64 = 27;
const INTERVAL_BYTES: usize = 16;
const MICROSECONDS_OFFSET: usize = 8;

/// Parses an `UPDATE` entry from after its type up to the type of its values. Returns their size, if
/// two equal ones can have different bits.
pub(super) fn parse_ambiguous_value_size(bytes: &mut &[u8]) -> Option<usize> {
    (0..parse_field(bytes, 101)?).try_for_each(|_| parse_integer(bytes).map(drop))?;
    skip_field_id(bytes, 102)?;
    parse_field(bytes, 100)?; // The number of rows.
    parse_field(bytes, 101)?; // The number of columns: the values and the row ids.
    match parse_field(&mut { *bytes }, 100)? {
        FLOAT => Some(size_of::<f32>()),
        DOUBLE => Some(size_of::<f64>()),
        INTERVAL => Some(INTERVAL_BYTES),
        _ => None,
    }
}

/// Returns the entry that must precede the `UPDATE` `entry`, if a replay could omit one of its
/// values. Both include their size and checksum.
pub(super) fn create_placeholder(entry: &[u8]) -> Option<Vec<u8>> {
    let (prefix, content) = entry.split_at_checked(ENTRY_PREFIX_BYTES as usize)?;
    let placeholder = replace_ambiguous_values(content)?;
    // The stored checksum is only adjusted, so that DuckDB still detects a damaged entry.
    let (size, checksum) = prefix.split_last_chunk()?;
    let checksum = u64::from_le_bytes(*checksum) ^ hash_words(content) ^ hash_words(&placeholder);
    Some([size, &checksum.to_le_bytes(), &placeholder].concat())
}

/// Returns the `content` of an `UPDATE` entry with each value changed that a replay could omit, if
/// it has any.
pub(super) fn replace_ambiguous_values(content: &[u8]) -> Option<Vec<u8>> {
    let rest = &mut { content };
    parse_field(rest, 100)?;
    let value_size = parse_ambiguous_value_size(rest)?;
    (0..2).try_for_each(|_| parse_type(rest).map(drop))?;
    parse_field(rest, 102)?;
    // These fields are the kind of a compressed vector, its dictionary's codes and size, and the NULLs.
    parse_field(rest, 90);
    skip_string_field(rest, 91)?;
    parse_field(rest, 92);
    parse_field(rest, 100)?;
    skip_string_field(rest, 101)?;
    let length = parse_field(rest, 102)? as usize;

    let mut placeholder = content.to_vec();
    let values = placeholder[content.len() - rest.len()..].get_mut(..length)?;
    for value in values.chunks_exact_mut(value_size) {
        if value_size == INTERVAL_BYTES {
            value[MICROSECONDS_OFFSET] ^= 1;
        } else if let [low_bytes @ .., 0 | 0x80] = value
            && low_bytes.iter().all(|&byte| byte == 0)
        {
            low_bytes[0] = 1;
        }
    }
    (placeholder != content).then_some(placeholder)
}
