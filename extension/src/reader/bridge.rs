//! The function with which `ATTACH OR REPLACE` decides whether to keep a reader.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::has_reader_failed;

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    unsafe extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");

        type Reader = crate::reader::Reader;
    }

    extern "Rust" {
        fn has_reader_failed(reader: &Reader) -> bool;
    }
}
