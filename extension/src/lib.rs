//! Exposes `pailfs-duckdb` to the extension's C++, and the C++ to it. Holds no policy.

mod bridge;
mod files;
mod interrupts;
mod reader;
mod writer;

use std::panic::{AssertUnwindSafe, catch_unwind};

use pailfs_client::{Error, ErrorKind, Result};

/// Runs a call from C++. A panic that reached the bridge would abort the host process.
fn contain_panic<T>(call: impl FnOnce() -> Result<T>) -> Result<T> {
    let describe_panic = |_| Err(Error::new(ErrorKind::Storage, "the extension panicked"));
    catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(describe_panic)
}
