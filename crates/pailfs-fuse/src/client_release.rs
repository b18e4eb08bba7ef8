//! Recognizes DuckDB 2.0.1 by the source id in a client's code. Its valid writes can equal those
//! with which 2.0.0 loses data. See journal/bugs/failed-commit-hides-a-lost-struct.md.
//!
//! Invariant: a client that is not recognized gets every check that DuckDB 2.0.0 needs.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};

const SOURCE_ID_BYTES: usize = 10;
/// The `source_id` of `PRAGMA version`.
type SourceId = [u8; SOURCE_ID_BYTES];
const DUCKDB_2_0_0: SourceId = *b"d54cbbe3df";
const DUCKDB_2_0_1: SourceId = *b"8d78114e90";
const READ_BYTES: u64 = 1 << 20;

/// Returns the first known source id in `file`.
fn find_source_id(mut file: impl Read) -> io::Result<Option<SourceId>> {
    let mut buffer = Vec::new();
    while file.by_ref().take(READ_BYTES).read_to_end(&mut buffer)? > 0 {
        let mut windows = buffer.windows(SOURCE_ID_BYTES);
        if let Some(id) = windows.find(|&id| id == DUCKDB_2_0_0 || id == DUCKDB_2_0_1) {
            return Ok(id.try_into().ok());
        }
        buffer.drain(..buffer.len().saturating_sub(SOURCE_ID_BYTES));
    }
    Ok(None)
}

/// Returns the path in `line` of /proc/PID/maps, if it is the code of a DuckDB library.
fn parse_library_path(line: &str) -> Option<&str> {
    let (permissions, name) = (line.split(' ').nth(1)?, line.rsplit_once('/')?.1);
    let is_library = name.contains("duckdb") && !name.contains(".duckdb_extension");
    line.get(line.find('/')?..).filter(|_| is_library && permissions.contains('x'))
}

/// Whether the program or a DuckDB library of `process_id` has DuckDB 2.0.1, and none has 2.0.0.
/// Fails if such a library has been deleted or replaced, since its path then has a suffix.
pub(crate) fn runs_duckdb_2_0_1(process_id: u32) -> io::Result<bool> {
    let maps = fs::read(format!("/proc/{process_id}/maps"))?;
    let maps = String::from_utf8_lossy(&maps);
    let libraries = maps.lines().filter_map(parse_library_path);
    let mut paths: BTreeSet<_> =
        libraries.map(|path| format!("/proc/{process_id}/root{path}")).collect();
    paths.insert(format!("/proc/{process_id}/exe"));
    let mut source_ids = BTreeSet::new();
    for path in paths {
        // A mount that has one of its own files open can block its exit.
        if !fs::metadata(&path)?.is_file()
            || i128::from(rustix::fs::statfs(&path)?.f_type) == i128::from(libc::FUSE_SUPER_MAGIC)
        {
            return Ok(false);
        }
        source_ids.extend(find_source_id(File::open(path)?)?);
    }
    Ok(source_ids.into_iter().eq([DUCKDB_2_0_1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_id_is_found_across_two_reads() {
        let padding = || io::repeat(0).take(READ_BYTES - 4);
        assert_eq!(find_source_id(padding()).unwrap(), None);
        assert_eq!(find_source_id(padding().chain(&DUCKDB_2_0_0[..])).unwrap(), Some(DUCKDB_2_0_0));
    }

    #[test]
    fn only_the_code_of_a_duckdb_library_is_searched() {
        for (permissions, path, is_expected) in [
            ("r-xp", "/my app/libduckdb.so", true),
            ("r-xp", "/app/libduckdb.so (deleted)", true),
            ("r--p", "/app/data.duckdb", false),
            ("r-xp", "/duckdb/libc.so", false),
            ("r-xp", "/app/json.duckdb_extension", false),
            ("r-xp", "[vdso]", false),
        ] {
            let line = format!("1000-2000 {permissions} 00000000 08:01 7    {path}");
            assert_eq!(parse_library_path(&line), is_expected.then_some(path));
        }
    }
}
