//! Limits glibc's allocator to one arena.
//!
//! A buffer is allocated by one thread and freed by another. With an arena for each thread, every
//! thread retains its own peak, and the process holds the sum of those peaks. With one arena, any
//! thread reuses a freed buffer. journal/allocator.md has the measurements.

#![expect(unsafe_code, reason = "`mallopt` has no safe interface")]

/// Must be called before a second thread starts, since that thread would create its own arena.
pub fn configure_buffer_arena() {
    #[cfg(target_env = "gnu")]
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        // Log objects reuse the arena. Each FUSE thread's request buffer is larger and mostly
        // unused, so it gets a mapping, which `calloc` does not have to touch.
        (libc::M_MMAP_THRESHOLD, 16 << 20),
        // The arena's lock is held during `brk`, so the heap grows in large steps and never shrinks.
        (libc::M_TOP_PAD, 8 << 20),
        (libc::M_TRIM_THRESHOLD, -1),
    ] {
        // SAFETY: `mallopt` takes no pointer, and no other thread is running.
        unsafe { libc::mallopt(parameter, value) };
    }
}
