//! The calls of `cpp/adapter/parallel_close.cpp` to [`pailfs_duckdb::writer::close_in_parallel`].

mod bridge;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bridge::ffi::CloseHost;
use pailfs_duckdb::writer::close_in_parallel;

use crate::contain_panic;
use crate::interrupts::{check_interrupt, set_cancellation_flag};
use crate::writer::Writer;

/// An interrupt of the calling thread ends the blocked calls of every close.
fn close_writers(host: &CloseHost, writer_count: usize, memory_limit_bytes: u64) {
    let is_cancelled = Arc::new(AtomicBool::new(false));
    let close_writer = |index| {
        set_cancellation_flag(is_cancelled.clone());
        host.CloseWriter(index);
    };
    let forward_interrupt = |elapsed| {
        if !is_cancelled.load(SeqCst) && check_interrupt(elapsed).is_err() {
            is_cancelled.store(true, SeqCst);
        }
    };
    drop(contain_panic(|| {
        close_in_parallel(writer_count, memory_limit_bytes, close_writer, forward_interrupt);
        Ok(())
    }));
}

fn close_session(writer: &Writer) {
    drop(contain_panic(|| {
        writer.writer.close_session();
        Ok(())
    }));
}
