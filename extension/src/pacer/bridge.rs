//! The function of the background thread's pacer that C++ calls.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use pailfs_duckdb::reader::finish_paced_step;

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    extern "Rust" {
        fn finish_paced_step();
    }
}
