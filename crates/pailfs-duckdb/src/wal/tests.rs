use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use proptest::prelude::*;

use super::*;
use crate::database_file::HEADER_BYTES;

const DATABASE: &str = "x.duckdb";
const ITERATION: u8 = 5;
const ROOT_BLOCK: u8 = 7;
const NEXT_ROOT_BLOCK: u8 = 9;
const DROP_TABLE: u8 = 2;
const DROP_SEQUENCE: u8 = 9;
const INSERT: u8 = 26;
const COMMIT: u8 = 100;

#[derive(Default)]
struct MemoryFiles {
    files: Vec<FileInfo>,
    contents: Vec<Vec<u8>>,
    writer_id: u64,
}

impl MemoryFiles {
    /// Returns a database whose last checkpoint has `iteration` and `root_block`, with no WAL.
    fn create_database(iteration: u8, root_block: u8) -> Self {
        let mut header = vec![0; HEADER_BYTES as usize];
        header[8..12].copy_from_slice(b"DUCK");
        (header[4096 + 8], header[4096 + 16]) = (iteration, root_block);
        Self::default().add_file("", header)
    }

    fn add_file(mut self, suffix: &str, content: Vec<u8>) -> Self {
        let (name, id) = (format!("{DATABASE}{suffix}"), self.files.len() as u64);
        self.files.push(FileInfo { name, id, size: content.len() as u64 });
        self.contents.push(content);
        self
    }

    fn find_tail(self, start: Option<&Position>) -> Option<Arc<Tail>> {
        let checkpoint = CheckpointId::read(&self, DATABASE).unwrap().into();
        Tail::find(Arc::new(self), DATABASE, start.unwrap_or(&checkpoint)).unwrap().map(Arc::new)
    }
}

impl FileSource for MemoryFiles {
    fn list_files(&self) -> &[FileInfo] {
        &self.files
    }

    fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        buffer.copy_from_slice(&self.contents[file.id as usize][offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128> {
        let prefix = &self.contents[file.id as usize][..length as usize];
        Ok(BuildHasherDefault::<DefaultHasher>::new().hash_one(prefix).into())
    }

    fn get_writer_id(&self) -> u64 {
        self.writer_id
    }
}

/// The database's identifier has two bytes, one of which needs two LEB128 digits.
fn encode_header(iteration: u8) -> Vec<u8> {
    vec![100, 0, 98, 101, 0, 2, 102, 0, 2, 0xc8, 1, 3, 103, 0, iteration, 0xff, 0xff]
}

fn encode_entry(entry_type: u8, fields: &[u8]) -> Vec<u8> {
    let object = [&[100, 0, entry_type], fields, &[0xff, 0xff]].concat();
    [&(object.len() as u64).to_le_bytes()[..], &[0; 8], &object].concat()
}

fn encode_commit(value: u8) -> Vec<u8> {
    [encode_entry(INSERT, &[101, 0, value]), encode_entry(COMMIT, &[])].concat()
}

fn encode_wal(iteration: u8, values: &[u8]) -> Vec<u8> {
    let commits = values.iter().flat_map(|&value| encode_commit(value));
    encode_header(iteration).into_iter().chain(commits).collect()
}

fn append_marker(wal: Vec<u8>, root_block: u8) -> Vec<u8> {
    let marker = encode_entry(99, &[101, 0, 100, 0, root_block, 0xff, 0xff]);
    [wal, marker, encode_entry(COMMIT, &[])].concat()
}

fn create_files(wal: Vec<u8>) -> MemoryFiles {
    MemoryFiles::create_database(ITERATION, ROOT_BLOCK).add_file(WAL_SUFFIX, wal)
}

/// Returns the files of a checkpoint that has not written its header.
fn create_checkpoint_files(values: &[u8], later_values: &[u8]) -> MemoryFiles {
    create_files(append_marker(encode_wal(ITERATION, values), NEXT_ROOT_BLOCK))
        .add_file(CHECKPOINT_WAL_SUFFIX, encode_wal(ITERATION + 1, later_values))
}

fn read_tail(tail: &Arc<Tail>) -> Vec<u8> {
    let mut content = vec![0; tail.count_bytes() as usize];
    tail.read_at(0, &mut content).unwrap();
    content
}

fn find_end(files: MemoryFiles) -> Position {
    files.find_tail(None).unwrap().end.clone()
}

#[test]
fn returns_only_the_commits_after_the_position() {
    let start = find_end(create_files(encode_wal(ITERATION, &[1, 2])));
    let find_tail = |start| create_files(encode_wal(ITERATION, &[1, 2, 3])).find_tail(Some(start));
    let tail = find_tail(&start).unwrap();
    assert_eq!(read_tail(&tail), encode_wal(ITERATION, &[3]));
    assert_eq!(find_tail(&tail.end).unwrap().count_bytes(), 0);
}

#[test]
fn returns_no_bytes_without_a_commit() {
    let no_wal = MemoryFiles::create_database(ITERATION, ROOT_BLOCK);
    for files in [no_wal, create_files(Vec::new()), create_files(encode_header(ITERATION))] {
        assert_eq!(files.find_tail(None).unwrap().count_bytes(), 0);
    }
}

#[test]
fn omits_a_commit_that_is_truncated_at_any_byte() {
    let (expected, wal) = (encode_wal(ITERATION, &[1]), encode_wal(ITERATION, &[1, 2]));
    for length in expected.len()..wal.len() {
        let tail = create_files(wal[..length].to_vec()).find_tail(None).unwrap();
        assert_eq!(read_tail(&tail), expected, "length {length}");
    }
}

#[test]
fn does_not_continue_a_changed_shortened_or_removed_wal() {
    let start = find_end(create_files(encode_wal(ITERATION, &[1, 2])));
    for wal in [encode_wal(ITERATION, &[9, 2, 3]), encode_wal(ITERATION, &[1]), Vec::new()] {
        assert!(create_files(wal).find_tail(Some(&start)).is_none());
    }
}

#[test]
fn does_not_continue_under_another_writer_or_checkpoint() {
    let start = find_end(create_files(Vec::new()));
    let other_writer = MemoryFiles { writer_id: 1, ..create_files(Vec::new()) };
    assert!(other_writer.find_tail(Some(&start)).is_none());
    let other_checkpoint = MemoryFiles::create_database(ITERATION + 1, NEXT_ROOT_BLOCK);
    assert!(other_checkpoint.find_tail(Some(&start)).is_none());
}

#[test]
fn joins_both_files_during_a_checkpoint() {
    let tail = create_checkpoint_files(&[1, 2], &[3]).find_tail(None).unwrap();
    assert_eq!(read_tail(&tail), encode_wal(ITERATION, &[1, 2, 3]));
    let next_tail = create_checkpoint_files(&[1, 2], &[3, 4]).find_tail(Some(&tail.end)).unwrap();
    assert_eq!(read_tail(&next_tail), encode_wal(ITERATION, &[4]));
}

#[test]
fn continues_from_before_the_start_of_a_checkpoint() {
    let start = find_end(create_files(encode_wal(ITERATION, &[1])));
    let tail = create_checkpoint_files(&[1, 2], &[3]).find_tail(Some(&start)).unwrap();
    assert_eq!(read_tail(&tail), encode_wal(ITERATION, &[2, 3]));
}

#[test]
fn does_not_continue_after_a_recovery_has_merged_both_files() {
    let start = find_end(create_checkpoint_files(&[1], &[2]));
    assert!(create_files(encode_wal(ITERATION, &[1, 2])).find_tail(Some(&start)).is_none());
}

#[test]
fn skips_the_wal_that_the_header_contains() {
    let legacy_header = vec![100, 0, 98, 101, 0, 2, 0xff, 0xff];
    for header in [encode_header(ITERATION - 1), legacy_header] {
        let wal = append_marker([header, encode_commit(1)].concat(), ROOT_BLOCK);
        assert_eq!(create_files(wal.clone()).find_tail(None).unwrap().count_bytes(), 0);
        let files = create_files(wal).add_file(CHECKPOINT_WAL_SUFFIX, encode_wal(ITERATION, &[2]));
        assert_eq!(read_tail(&files.find_tail(None).unwrap()), encode_wal(ITERATION, &[2]));
    }
}

#[test]
fn only_the_wal_of_the_previous_iteration_is_checkpointed() {
    let headers = &MemoryFiles::create_database(ITERATION, ROOT_BLOCK).contents[0];
    assert!(is_wal_checkpointed(headers, &encode_wal(ITERATION - 1, &[1])));
    for wal in [encode_wal(ITERATION, &[1]), encode_wal(ITERATION - 2, &[1]), Vec::new()] {
        assert!(!is_wal_checkpointed(headers, &wal));
    }
}

#[test]
fn ignores_the_checkpoint_wal_without_a_marker() {
    let files = create_files(encode_wal(ITERATION, &[1]))
        .add_file(CHECKPOINT_WAL_SUFFIX, encode_wal(ITERATION + 1, &[1]));
    assert_eq!(read_tail(&files.find_tail(None).unwrap()), encode_wal(ITERATION, &[1]));
}

#[test]
fn reports_an_encrypted_wal_as_opaque() {
    assert!(create_files(vec![100, 0, 98, 101, 0, 3, 0xff, 0xff]).find_tail(None).is_none());
}

#[test]
fn moves_the_drop_of_a_sequence_only_behind_other_drops() {
    let encode_types = |types: &[u8]| {
        let entries = types.iter().flat_map(|&entry_type| encode_entry(entry_type, &[]));
        encode_header(ITERATION).into_iter().chain(entries).collect::<Vec<_>>()
    };
    let stored = encode_types(&[DROP_SEQUENCE, DROP_TABLE, INSERT, COMMIT]);
    let tail = create_files(stored).find_tail(None).unwrap();
    assert!(tail.is_reordered);
    assert_eq!(read_tail(&tail), encode_types(&[DROP_TABLE, DROP_SEQUENCE, INSERT, COMMIT]));

    let stored = encode_types(&[DROP_SEQUENCE, COMMIT, DROP_TABLE, COMMIT]);
    let tail = create_files(stored.clone()).find_tail(None).unwrap();
    assert!(!tail.is_reordered);
    assert_eq!(read_tail(&tail), stored);
}

#[test]
fn reads_every_range_of_a_tail_and_nothing_after_it() {
    let tail = create_checkpoint_files(&[1], &[2]).find_tail(None).unwrap();
    let expected = encode_wal(ITERATION, &[1, 2]);
    for start in 0..expected.len() {
        for end in start..=expected.len() {
            let mut buffer = vec![0; end - start];
            tail.read_at(start as u64, &mut buffer).unwrap();
            assert_eq!(buffer, expected[start..end]);
        }
    }
    let error = tail.read_at(expected.len() as u64 - 1, &mut [0; 3]).unwrap_err();
    assert!(error.message.contains("2 bytes after the end"), "{}", error.message);
}

proptest! {
    #[test]
    fn stays_within_a_corrupt_wal(changes: Vec<(prop::sample::Index, u8)>) {
        let mut wal = append_marker(encode_wal(ITERATION, &[1, 2, 3]), NEXT_ROOT_BLOCK);
        for (index, byte) in changes.into_iter().take(3) {
            *index.get_mut(&mut wal) = byte;
        }
        if let Some(tail) = create_files(wal.clone()).find_tail(None) {
            prop_assert!(read_tail(&tail).len() <= wal.len());
        }
    }
}
