//! The global allocator: mimalloc for small blocks, and one glibc arena for buffers.
//!
//! A buffer is allocated by one thread and freed by another. With a heap for each thread, every
//! thread retains its own peak, and the process holds the sum of those peaks. With one arena, any
//! thread reuses a freed buffer. Small blocks are too frequent to share that arena's lock.
//! journal/allocator.md has the measurements.

#![expect(unsafe_code, reason = "`GlobalAlloc` and `mallopt` have no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

/// mimalloc keeps blocks of up to this size in its smallest pages, of 64 KiB.
const MAX_SMALL_BLOCK_BYTES: usize = 8 << 10;

#[global_allocator]
static ALLOCATOR: SizeRoutedAllocator = SizeRoutedAllocator;

struct SizeRoutedAllocator;

fn select_allocator(layout: Layout) -> &'static dyn GlobalAlloc {
    if layout.size() <= MAX_SMALL_BLOCK_BYTES { &MiMalloc } else { &System }
}

// SAFETY: Each call is forwarded unchanged. `dealloc` receives the layout that the block was
// allocated with, so it selects the same allocator. The default `realloc` calls `alloc` and `dealloc`.
unsafe impl GlobalAlloc for SizeRoutedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { select_allocator(layout).dealloc(pointer, layout) }
    }
}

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
