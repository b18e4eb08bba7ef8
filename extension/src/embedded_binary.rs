//! Receives the `pailfs` binary from `release/embedded_binary.cpp`, which only a release links.

#![expect(unsafe_code, reason = "the binary is a range between two linker symbols")]

/// # Safety
///
/// `start` must point to `byte_count` bytes that stay mapped and unchanged.
#[unsafe(no_mangle)]
unsafe extern "C" fn pailfs_register_embedded_binary(start: *const u8, byte_count: usize) {
    // SAFETY: the caller guarantees the range.
    let content = unsafe { std::slice::from_raw_parts(start, byte_count) };
    pailfs_client::register_embedded_binary(content);
}
