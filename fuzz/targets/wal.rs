//! Fuzzes the parsers of DuckDB's WAL: the inspection of a commit, and the scan for a replay.
//! `fuzz/write_wal_seeds.py` writes the first inputs.
#![no_main]

use std::sync::Arc;

use pailfs_client::Result;
use pailfs_client::protocol::FileInfo;
use pailfs_duckdb::File;
use pailfs_duckdb::wal::{
    COMMIT_ENTRY, CheckpointId, FileSource, Hazard, Position, Replayer, Tail, WalInspector,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const DATABASE: &str = "x.duckdb";
const WAL_HEADER: &[u8] = &[100, 0, 98, 101, 0, 2, 0xff, 0xff];
/// Ends each entry of an input, so that a mutation of its length leaves the later entries intact.
const ENTRY_SEPARATOR: &[u8] = b"\xf5ENTRY";

/// An empty database file and its WAL.
struct MemoryFiles([FileInfo; 2], Vec<u8>);

impl FileSource for MemoryFiles {
    fn list_files(&self) -> &[FileInfo] {
        &self.0
    }

    fn read_at(&self, _: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        buffer.copy_from_slice(&self.1[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn digest_prefix(&self, _: &FileInfo, length: u64) -> Result<u128> {
        Ok(xxh3_128(&self.1[..length as usize]))
    }

    fn get_writer_id(&self) -> u64 {
        1
    }
}

fn encode_wal(mut input: &[u8]) -> Vec<u8> {
    let mut wal = WAL_HEADER.to_vec();
    while let Some(length) = input.windows(ENTRY_SEPARATOR.len()).position(|w| w == ENTRY_SEPARATOR)
    {
        wal.extend([&(length as u64).to_le_bytes()[..], &[0; 8], &input[..length]].concat());
        input = &input[length + ENTRY_SEPARATOR.len()..];
    }
    [&wal, input].concat()
}

fn find_tail(wal: &[u8], start: Option<&Position>) -> Option<Tail> {
    let database = FileInfo { name: DATABASE.into(), id: 0, size: 0 };
    let wal_file = FileInfo { name: format!("{DATABASE}.wal"), id: 1, size: wal.len() as u64 };
    let files = MemoryFiles([database, wal_file], wal.to_vec());
    let checkpoint = CheckpointId::read(&files, DATABASE).unwrap().into();
    Tail::find(Arc::new(files), DATABASE, start.unwrap_or(&checkpoint)).unwrap()
}

/// Returns the bytes of `tail` after its header, which is [`WAL_HEADER`].
fn read_commits(tail: Tail) -> Vec<u8> {
    let mut content = vec![0; tail.count_bytes() as usize];
    Arc::new(tail).read_at(0, &mut content).unwrap();
    content.split_off(WAL_HEADER.len().min(content.len()))
}

/// A reader that replays `wal` in parts, or in two steps, must get the commits of a single replay.
fn check_replay(wal: &[u8], split_offset: usize) {
    let Some(expected) = find_tail(wal, None).map(read_commits) else { return };
    let parts = find_tail(wal, None).unwrap().split_into_parts();
    let joined: Vec<u8> = parts.into_iter().flat_map(read_commits).collect();
    assert!(joined == expected || joined.strip_prefix(COMMIT_ENTRY) == Some(&expected));
    if let Some(first) = find_tail(&wal[..split_offset], None)
        && let Some(second) = find_tail(wal, Some(&first.end))
    {
        assert_eq!([read_commits(first), read_commits(second)].concat(), expected);
    }
}

/// Returns the first hazard of `wal`, and whether it has a commit.
fn inspect_pieces(wal: &[u8], piece_bytes: usize, replayer: Replayer) -> (Option<Hazard>, bool) {
    let mut inspector = WalInspector::new(replayer);
    let findings = wal.chunks(piece_bytes).map(|piece| inspector.inspect_bytes(piece));
    findings.fold((None, false), |(hazard, has_commit), findings| {
        (hazard.or(findings.hazard), has_commit || findings.has_commit)
    })
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // The input as a whole file exercises the header.
    inspect_pieces(input, usize::MAX, Replayer::Extension);
    find_tail(input, None);

    let (wal, hash) = (encode_wal(input), xxh3_64(input) as usize);
    check_replay(&wal, hash % wal.len());
    let stock = [false, true].map(|is_checkpoint_wal| Replayer::Stock { is_checkpoint_wal });
    for replayer in stock.into_iter().chain([Replayer::Extension]) {
        let expected = inspect_pieces(&wal, usize::MAX, replayer);
        assert_eq!(inspect_pieces(&wal, 1 + hash % 300, replayer), expected);
    }
});
