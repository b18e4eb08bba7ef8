//! The functions of [`super`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{close_session, close_writers};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    unsafe extern "C++" {
        include!("adapter/close_host.hpp");
        include!("pailfs-extension/src/bridge.rs.h");

        type Writer = crate::writer::Writer;
        type CloseHost;
        fn CloseWriter(self: &CloseHost, index: usize);
    }

    extern "Rust" {
        fn close_writers(host: &CloseHost, writer_count: usize, memory_limit_bytes: u64);
        fn close_session(writer: &Writer);
    }
}

// SAFETY: Each thread closes another writer.
unsafe impl Sync for ffi::CloseHost {}
