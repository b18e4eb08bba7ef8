//! The functions of [`super`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{LookupPin, is_catching_up, pin_for_lookup};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    unsafe extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");

        type Reader = crate::reader::Reader;
    }

    extern "Rust" {
        type LookupPin;
        /// `max_execution_milliseconds` is not positive for a statement without a timeout.
        fn pin_for_lookup(reader: &Reader, max_execution_milliseconds: i64) -> Box<LookupPin>;
        fn is_catching_up(reader: &Reader) -> bool;
        /// Returns 0 if the reader has not become current.
        fn get_replica_id(self: &LookupPin) -> u64;
    }
}
