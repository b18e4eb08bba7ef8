//! Identifies the DuckDB release of a client, for [`crate::checkpoint_guard`].

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use memchr::memmem::Finder;
use tokio::task::spawn_blocking;

/// The value of `source_id` in `PRAGMA version`, which every build of that release contains.
const DUCKDB_2_0_0_SOURCE_ID: &[u8] = b"d54cbbe3df\0";
const SEARCH_BUFFER_BYTES: usize = 1 << 20;

/// 2.0.0 and 2.0.1 send the same requests, so only the code that the client has loaded differs.
/// Fails if `/proc` does not show that code, or if DuckDB's library has been replaced since.
pub(crate) async fn is_duckdb_2_0_0(thread_id: u32) -> io::Result<bool> {
    spawn_blocking(move || search_loaded_code(thread_id, DUCKDB_2_0_0_SOURCE_ID)).await?
}

fn search_loaded_code(thread_id: u32, source_id: &[u8]) -> io::Result<bool> {
    let process = Path::new("/proc").join(thread_id.to_string());
    let mappings = fs::read(process.join("maps"))?;
    let mappings = String::from_utf8_lossy(&mappings);
    // DuckDB can be linked into a library of any name.
    let libraries: BTreeSet<&str> = mappings
        .lines()
        .filter_map(|line| Some(line.split_once(" r-xp ")?.1.split_once('/')?.1))
        .collect();
    let mut result = contains_bytes(&process.join("exe"), source_id);
    for library in libraries {
        let is_duckdb = library.rsplit('/').next().is_some_and(|name| name.contains("duckdb"));
        match contains_bytes(&process.join("root").join(library), source_id) {
            Ok(true) => return Ok(true),
            Err(error) if is_duckdb && matches!(result, Ok(false)) => result = Err(error),
            _ => {}
        }
    }
    result
}

fn contains_bytes(path: &Path, pattern: &[u8]) -> io::Result<bool> {
    let (file, finder, mut buffer) = (File::open(path)?, Finder::new(pattern), Vec::new());
    // A mapped device has a length of 0, and no end.
    let mut file = (&file).take(file.metadata()?.len());
    while (&mut file).take(SEARCH_BUFFER_BYTES as u64).read_to_end(&mut buffer)? > 0 {
        if finder.find(&buffer).is_some() {
            return Ok(true);
        }
        // A match can span two reads.
        buffer.drain(..buffer.len().saturating_sub(pattern.len()));
    }
    Ok(false)
}
