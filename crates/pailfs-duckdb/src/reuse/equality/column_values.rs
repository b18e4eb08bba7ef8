//! The decoded values of one column, from which an index or a copy is built.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use hashbrown::hash_table::{Entry, HashTable};

/// Numbers distinct byte strings. A string's number is its **code**.
#[derive(Default)]
pub struct Dictionary {
    bytes: Vec<u8>,
    /// The end of each string in `bytes`.
    ends: Vec<u32>,
    codes: HashTable<u32>,
    hasher: DefaultHashBuilder,
}

#[inline]
fn slice_string<'a>(bytes: &'a [u8], ends: &[u32], code: usize) -> &'a [u8] {
    let start = code.checked_sub(1).map_or(0, |previous| ends[previous]);
    &bytes[start as usize..ends[code] as usize]
}

impl Dictionary {
    /// Returns the string of `code`.
    #[inline]
    pub fn get_string(&self, code: i64) -> &[u8] {
        slice_string(&self.bytes, &self.ends, code as usize)
    }

    /// Returns the memory that the dictionary needs.
    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.ends) + self.codes.allocation_size()
    }

    fn add_string(&mut self, string: &[u8]) -> i64 {
        let Self { bytes, ends, codes, hasher } = self;
        let get_string = |code: &u32| slice_string(bytes, ends, *code as usize);
        let is_equal = |code: &u32| get_string(code) == string;
        let hash_code = |code: &u32| hasher.hash_one(get_string(code));
        match codes.entry(hasher.hash_one(string), is_equal, hash_code) {
            Entry::Occupied(entry) => (*entry.get()).into(),
            Entry::Vacant(entry) => {
                let code = *entry.insert(ends.len() as u32).get();
                bytes.extend_from_slice(string);
                ends.push(bytes.len() as u32);
                code.into()
            }
        }
    }

    pub(super) fn find_code(&self, string: &[u8]) -> Option<i64> {
        let is_equal = |&code: &u32| self.get_string(code.into()) == string;
        self.codes.find(self.hasher.hash_one(string), is_equal).map(|&code| code.into())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Frees spare capacity. Unless `is_searched`, [`Self::find_code`] then finds nothing.
    pub(super) fn shrink(mut self, is_searched: bool) -> Self {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
        Self { codes: if is_searched { self.codes } else { HashTable::new() }, ..self }
    }
}

/// A value of at most 8 bytes is an integer with its bits. Any other value is a code.
pub struct ColumnValues {
    /// A NULL has an arbitrary integer.
    pub(super) integers: Vec<i64>,
    pub(super) null_rows: Vec<u32>,
    pub(super) dictionary: Dictionary,
    max_dictionary_bytes: usize,
}

impl ColumnValues {
    /// Reserves memory for `row_count` rows.
    pub fn new(row_count: usize, max_dictionary_bytes: u32) -> Self {
        Self {
            integers: Vec::with_capacity(row_count),
            null_rows: Vec::new(),
            dictionary: Dictionary::default(),
            max_dictionary_bytes: max_dictionary_bytes as usize,
        }
    }

    /// Appends one row for each of `integers`.
    pub fn add_integers(&mut self, integers: &[i64]) {
        self.integers.extend_from_slice(integers);
    }

    /// Returns the code of `string`, or `None` if the dictionary could exceed its limit.
    pub fn encode_string(&mut self, string: &[u8]) -> Option<i64> {
        let is_within_limit =
            self.dictionary.bytes.len() + string.len() <= self.max_dictionary_bytes;
        is_within_limit.then(|| self.dictionary.add_string(string))
    }

    /// Marks `row` as NULL. The rows must ascend.
    pub fn mark_null(&mut self, row: u32) {
        self.null_rows.push(row);
    }

    /// Gives each NULL the integer of a nearby row, so that it widens no range. Returns the NULL
    /// flag of each row.
    pub(super) fn fill_nulls(&mut self) -> Vec<bool> {
        let mut is_null = vec![false; self.integers.len()];
        self.null_rows.iter().for_each(|&row| is_null[row as usize] = true);
        let first_row = is_null.iter().position(|is_null| !is_null);
        let first_value = first_row.map_or(0, |row| self.integers[row]);
        for row in self.null_rows.iter().map(|&row| row as usize) {
            self.integers[row] = row.checked_sub(1).map_or(first_value, |row| self.integers[row]);
        }
        is_null
    }
}
