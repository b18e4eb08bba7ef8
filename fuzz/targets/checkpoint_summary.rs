//! Fuzzes the change summary at the end of a database header, behind a valid hash.
#![no_main]

use pailfs_duckdb::changes::is_checkpoint_of_version;
use xxhash_rust::xxh3::xxh3_64;

const HEADER_BYTES: usize = 4096;
const TRAILER_BYTES: usize = 16;

/// Returns the three headers of a file. The last has the highest iteration, and ends with `summary`.
fn encode_headers(summary: &[u8]) -> Vec<u8> {
    let mut headers = vec![0; 3 * HEADER_BYTES - TRAILER_BYTES - summary.len()];
    headers[8..12].copy_from_slice(b"DUCK");
    headers[2 * HEADER_BYTES + 8] = 1;
    headers.extend(summary);
    let hash = xxh3_64(&headers[2 * HEADER_BYTES + 8..]);
    [&headers[..], &hash.to_le_bytes(), b"pailchg1"].concat()
}

fn check_framing() {
    let headers = encode_headers(&[7, 0, 0, 1, 1, b't', 5, 5, 8, 0]);
    assert!(is_checkpoint_of_version(&headers, 7, 5) && !is_checkpoint_of_version(&headers, 7, 4));
}

libfuzzer_sys::fuzz_target!(init: check_framing(), |input: &[u8]| {
    is_checkpoint_of_version(input, 0, 0);
    let summary = &input[..input.len().min(3000)];
    is_checkpoint_of_version(&encode_headers(summary), 0, 0);
    let length = (summary.len() as u16).to_le_bytes();
    is_checkpoint_of_version(&encode_headers(&[summary, &length].concat()), 0, 0);
});
