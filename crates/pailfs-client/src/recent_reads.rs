//! The last reads and digests of one snapshot. Each replica of a reader scans a new commit, and then
//! replays it, so they request the same headers, digests and bytes of the WAL several times.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Result;

const MAX_TOTAL_BYTES: usize = 1 << 20;
/// The limit of all snapshots together, since no other memory limit covers their reads.
const MAX_PROCESS_BYTES: usize = 16 << 20;
/// The limit of reads, and the separate limit of digests.
const MAX_ENTRY_COUNT: usize = 16;

/// The bytes that the snapshots of this process may still keep.
static AVAILABLE_BYTES: AtomicUsize = AtomicUsize::new(MAX_PROCESS_BYTES);

/// Its content is charged to `available_bytes` until it is dropped.
struct Read {
    available_bytes: &'static AtomicUsize,
    file_id: u64,
    offset: u64,
    content: Vec<u8>,
}

/// Both lists are in the order of insertion. No lock is held during a request.
pub(crate) struct RecentReads {
    available_bytes: &'static AtomicUsize,
    reads: Mutex<VecDeque<Read>>,
    /// Each has its file id and the length of its prefix.
    digests: Mutex<VecDeque<((u64, u64), u128)>>,
}

impl Read {
    fn find_range(&self, file_id: u64, offset: u64, length: usize) -> Option<&[u8]> {
        let start = offset.checked_sub(self.offset).filter(|_| file_id == self.file_id)?;
        self.content.get(usize::try_from(start).ok()?..)?.get(..length)
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.available_bytes.fetch_add(self.content.len(), Relaxed);
    }
}

impl Default for RecentReads {
    fn default() -> Self {
        Self::new(&AVAILABLE_BYTES)
    }
}

impl RecentReads {
    fn new(available_bytes: &'static AtomicUsize) -> Self {
        Self { available_bytes, reads: Mutex::default(), digests: Mutex::default() }
    }

    /// Fills `buffer` from a recent read that contains its range, or else with `request`.
    pub fn read_at(
        &self,
        file_id: u64,
        offset: u64,
        buffer: &mut [u8],
        request: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let length = buffer.len();
        let reads = self.reads.lock();
        if let Some(content) =
            reads.iter().find_map(|read| read.find_range(file_id, offset, length))
        {
            buffer.copy_from_slice(content);
            return Ok(());
        }
        drop(reads);
        request(buffer)?;
        if length <= MAX_TOTAL_BYTES {
            let mut reads = self.reads.lock();
            while reads.len() >= MAX_ENTRY_COUNT
                || reads.iter().map(|read| read.content.len()).sum::<usize>() + length
                    > MAX_TOTAL_BYTES
            {
                reads.pop_front();
            }
            let available_bytes = self.available_bytes;
            if available_bytes
                .fetch_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(length))
                .is_ok()
            {
                reads.push_back(Read {
                    available_bytes,
                    file_id,
                    offset,
                    content: buffer.to_vec(),
                });
            }
        }
        Ok(())
    }

    /// Returns the recent digest of the first `length` bytes of a file, or else that of `request`.
    pub fn digest_prefix(
        &self,
        file_id: u64,
        length: u64,
        request: impl FnOnce() -> Result<u128>,
    ) -> Result<u128> {
        let key = (file_id, length);
        if let Some(&(_, digest)) = self.digests.lock().iter().find(|entry| entry.0 == key) {
            return Ok(digest);
        }
        let digest = request()?;
        let mut digests = self.digests.lock();
        if digests.len() == MAX_ENTRY_COUNT {
            digests.pop_front();
        }
        digests.push_back((key, digest));
        Ok(digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Error, ErrorKind};

    /// Checks the bytes of a read, and returns whether it has sent a request.
    fn is_requested(recent: &RecentReads, (file_id, offset, length): (u64, u64, usize)) -> bool {
        let expected: Vec<u8> =
            (offset..).take(length).map(|n| ((n + file_id) % 251) as u8).collect();
        let (mut buffer, mut is_requested) = (vec![0; length], false);
        let request = |output: &mut [u8]| {
            is_requested = true;
            output.copy_from_slice(&expected);
            Ok(())
        };
        recent.read_at(file_id, offset, &mut buffer, request).unwrap();
        assert_eq!(buffer, expected);
        is_requested
    }

    #[test]
    fn serves_only_a_range_within_one_read_of_the_same_file() {
        let recent = RecentReads::default();
        let reads = [(1, 10, 20), (1, 10, 20), (1, 15, 15), (2, 10, 20), (1, 9, 2), (1, 29, 2)];
        let expected = [true, false, false, true, true, true];
        assert_eq!(reads.map(|read| is_requested(&recent, read)), expected);
    }

    #[test]
    fn keeps_the_newest_reads_that_fit() {
        let (recent, half) = (RecentReads::default(), MAX_TOTAL_BYTES / 2);
        let [first, second, third] = [1, 2, 3].map(|file_id| (file_id, 0, half));
        let large = (4, 0, MAX_TOTAL_BYTES + 1);
        let reads = [first, second, third, large, large, second, third, first];
        let expected = [true, true, true, true, true, false, false, true];
        assert_eq!(reads.map(|read| is_requested(&recent, read)), expected);
    }

    #[test]
    fn snapshots_share_one_limit_until_they_are_dropped() {
        static AVAILABLE_BYTES: AtomicUsize = AtomicUsize::new(250);
        let [first, second, third] = [(); 3].map(|()| RecentReads::new(&AVAILABLE_BYTES));
        let read_twice = |recent: &RecentReads| [(); 2].map(|()| is_requested(recent, (1, 0, 100)));
        let expected = [[true, false], [true, false], [true, true]];
        assert_eq!([&first, &second, &third].map(read_twice), expected);
        drop(first);
        assert_eq!(read_twice(&third), [true, false]);
        drop((second, third));
        assert_eq!(AVAILABLE_BYTES.load(Relaxed), 250);
    }

    #[test]
    fn repeats_a_failed_read() {
        let recent = RecentReads::default();
        let fail = |_: &mut [u8]| Err(Error::new(ErrorKind::Storage, "injected failure"));
        assert!(recent.read_at(1, 0, &mut [0; 8], fail).is_err());
        assert!(is_requested(&recent, (1, 0, 8)));
    }

    #[test]
    fn keeps_the_newest_digests_by_file_and_length() {
        let recent = RecentReads::default();
        let digest = |file_id, length, value| recent.digest_prefix(file_id, length, || Ok(value));
        let digests = [digest(1, 5, 10), digest(1, 5, 11), digest(1, 6, 12), digest(2, 5, 13)];
        assert_eq!(digests.map(Result::unwrap), [10, 10, 12, 13]);
        (0..MAX_ENTRY_COUNT as u64).for_each(|length| assert_eq!(digest(3, length, 0), Ok(0)));
        assert_eq!(digest(1, 5, 14), Ok(14));
    }
}
