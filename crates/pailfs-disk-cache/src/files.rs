//! The files of one slab.
//!
//! Slot `n` is at offset `n / STRIPE_COUNT * slot_bytes` of `<slot_bytes>.data<n % STRIPE_COUNT>`.
//! Its record is at offset `n * RECORD_BYTES` of `<slot_bytes>.index`, in little-endian order:
//!
//! | Bytes  | Field                                            |
//! |--------|--------------------------------------------------|
//! | 0..8   | key hash                                         |
//! | 8..16  | partition                                        |
//! | 16..20 | value length                                     |
//! | 20..24 | low half of XXH3 of bytes 0..20, seeded with `n` |
//!
//! A write clears the record, writes the value and then writes the record, so a killed process
//! never leaves a valid record for a partial value. Nothing is synced: after a power loss a record
//! can refer to incorrect bytes, which the caller's verification detects.
//!
//! A released slot is a hole in its data file, and its record has the length `u32::MAX`.

use std::fs::File;
use std::io::{self, BufReader, IoSliceMut, Read};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{Advice, FallocateFlags, FsWord, fadvise, fallocate, fstatfs};
use rustix::io::{ReadWriteFlags, preadv2};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::CacheKey;
use crate::directory::{LockedDirectory, is_number};
use crate::index::{Entry, Index, StoredSlot};

/// Linux serializes buffered writes to one file, so consecutive slots are in different files.
pub(crate) const STRIPE_COUNT: u32 = 4;
const RECORD_BYTES: u64 = 24;
const RELEASED_ENTRY: Entry = Entry { key: CacheKey { partition: 0, hash: 0 }, length: u32::MAX };
pub(crate) const TMPFS_MAGIC: FsWord = 0x0102_1994;

/// Whether a read may wait for the disk.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReadMode {
    /// Fails unless the whole value is in the page cache.
    NonBlocking,
    Blocking,
    /// Drops the value from the page cache first.
    Uncached,
}

pub(crate) struct SlabFiles {
    pub(crate) slot_bytes: u32,
    records: File,
    stripes: Vec<File>,
    /// tmpfs rejects `RWF_NOWAIT`, but its files are in memory.
    is_tmpfs: bool,
}

impl SlabFiles {
    /// Opens the files, truncates them to `slot_count` slots, and loads the index. A slot whose
    /// record is invalid, or whose value extends past the end of its file, becomes free.
    pub(crate) fn open(
        directory: &LockedDirectory,
        slot_bytes: u32,
        slot_count: u32,
    ) -> io::Result<(Self, Index)> {
        let (records, records_length) = directory
            .open_file(&format!("{slot_bytes}.index"), u64::from(slot_count) * RECORD_BYTES)?;
        let open_stripe = |stripe: u32| {
            let stripe_slot_count = slot_count.saturating_sub(stripe).div_ceil(STRIPE_COUNT);
            let max_bytes = u64::from(stripe_slot_count) * u64::from(slot_bytes);
            directory.open_file(&format!("{slot_bytes}.data{stripe}"), max_bytes)
        };
        let (stripes, stripe_lengths): (Vec<File>, Vec<u64>) =
            (0..STRIPE_COUNT).map(open_stripe).collect::<io::Result<_>>()?;
        let is_tmpfs = fstatfs(&records)?.f_type == TMPFS_MAGIC;
        let files = Self { slot_bytes, records, stripes, is_tmpfs };

        let mut reader = BufReader::with_capacity(1 << 20, &files.records);
        let stored_slots = (0..(records_length / RECORD_BYTES) as u32).map_while(|number| {
            let mut record = [0; RECORD_BYTES as usize];
            reader.read_exact(&mut record).ok()?;
            let (stripe, offset) = files.locate_slot(number);
            let max_length = stripe_lengths[stripe].saturating_sub(offset).min(slot_bytes.into());
            Some(match decode_record(number, record) {
                Some(entry) if u64::from(entry.length) <= max_length => StoredSlot::Entry(entry),
                Some(RELEASED_ENTRY) => StoredSlot::Released,
                _ if max_length == 0 => StoredSlot::Released,
                _ => StoredSlot::Free,
            })
        });
        let index = Index::new(stored_slots);
        Ok((files, index))
    }

    pub(crate) fn read_slot(
        &self,
        number: u32,
        length: u32,
        mode: ReadMode,
    ) -> io::Result<Vec<u8>> {
        let (stripe, offset) = self.locate_slot(number);
        let file = &self.stripes[stripe];
        let mut value = vec![0; length as usize];
        if mode == ReadMode::Uncached {
            fadvise(file, offset, NonZeroU64::new(self.slot_bytes.into()), Advice::DontNeed)?;
        }
        if mode != ReadMode::NonBlocking || self.is_tmpfs {
            file.read_exact_at(&mut value, offset)?;
        } else {
            let buffers = &mut [IoSliceMut::new(&mut value)];
            if preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT)? < length as usize {
                return Err(io::ErrorKind::WouldBlock.into());
            }
        }
        Ok(value)
    }

    pub(crate) fn write_slot(&self, number: u32, entry: Entry, value: &[u8]) -> io::Result<()> {
        let (stripe, offset) = self.locate_slot(number);
        self.write_record(number, None)?;
        self.stripes[stripe].write_all_at(value, offset)?;
        self.write_record(number, Some(entry))
    }

    /// Returns the disk space of slot `number` to the file system.
    pub(crate) fn release_slot(&self, number: u32) -> io::Result<()> {
        let (stripe, offset) = self.locate_slot(number);
        // On a full disk, a write of the record can fail until the hole has freed some space.
        drop(self.write_record(number, None));
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.stripes[stripe], flags, offset, self.slot_bytes.into())?;
        drop(self.write_record(number, Some(RELEASED_ENTRY)));
        Ok(())
    }

    /// Returns whether any of the files has been deleted.
    pub(crate) fn has_deleted_file(&self) -> bool {
        let mut files = self.stripes.iter().chain([&self.records]);
        files.any(|file| file.metadata().is_ok_and(|metadata| metadata.nlink() == 0))
    }

    fn write_record(&self, number: u32, entry: Option<Entry>) -> io::Result<()> {
        let record = entry.map(|entry| encode_record(number, entry)).unwrap_or_default();
        self.records.write_all_at(&record, u64::from(number) * RECORD_BYTES)
    }

    /// Returns the stripe of slot `number` and its offset in that stripe.
    fn locate_slot(&self, number: u32) -> (usize, u64) {
        let offset = u64::from(number / STRIPE_COUNT) * u64::from(self.slot_bytes);
        ((number % STRIPE_COUNT) as usize, offset)
    }
}

pub(crate) fn is_data_file(name: &str) -> bool {
    name.split_once(".data").is_some_and(|(size, stripe)| is_number(size) && is_number(stripe))
}

pub(crate) fn is_index_file(name: &str) -> bool {
    name.strip_suffix(".index").is_some_and(is_number)
}

fn encode_record(number: u32, Entry { key, length }: Entry) -> [u8; RECORD_BYTES as usize] {
    let mut record = [0; RECORD_BYTES as usize];
    record[..8].copy_from_slice(&key.hash.to_le_bytes());
    record[8..16].copy_from_slice(&key.partition.to_le_bytes());
    record[16..20].copy_from_slice(&length.to_le_bytes());
    let checksum = xxh3_64_with_seed(&record[..20], number.into()) as u32;
    record[20..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn decode_record(number: u32, record: [u8; RECORD_BYTES as usize]) -> Option<Entry> {
    let (key, rest) = record.split_first_chunk()?;
    let key = u128::from_le_bytes(*key);
    let key = CacheKey { hash: key as u64, partition: (key >> 64) as u64 };
    let entry = Entry { key, length: u32::from_le_bytes(*rest.first_chunk()?) };
    (encode_record(number, entry) == record).then_some(entry)
}
