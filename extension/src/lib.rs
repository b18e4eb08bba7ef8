//! Exposes `pailfs-duckdb` to the extension's C++, and the C++ to it. Holds no policy.

mod bridge;
mod changes;
mod closes;
mod commits;
mod content_keys;
mod embedded_binary;
mod equality;
mod files;
mod interrupts;
mod lookups;
mod options;
mod pacer;
mod partials;
mod prefetch;
mod read_ahead;
mod reader;
mod reuse;
mod row_conflicts;
mod spill;
mod templates;
mod timeouts;
mod wakeups;
mod writer;
mod zones;

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use pailfs_client::{Error, ErrorKind, Result};

thread_local! {
    /// The kind of the first error that this thread has returned to C++ since its last replay began.
    static FIRST_ERROR_KIND: Cell<Option<ErrorKind>> = const { Cell::new(None) };
}

/// Runs a call from C++. A panic that reached the bridge would abort the host process.
fn contain_panic<T>(call: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(call))
        .unwrap_or_else(|payload| Err(convert_panic(&*payload)))
        .inspect_err(|error| FIRST_ERROR_KIND.set(FIRST_ERROR_KIND.get().or(Some(error.kind))))
}

/// Returns the text of an error that C++ throws, in the format of those that Rust returns.
fn format_error(kind: bridge::ffi::ErrorKind, message: &str) -> String {
    let kind = match kind {
        bridge::ffi::ErrorKind::InvalidArgument => ErrorKind::InvalidArgument,
        bridge::ffi::ErrorKind::Fenced => ErrorKind::Fenced,
        _ => ErrorKind::Storage,
    };
    Error::new(kind, message).to_string()
}

fn convert_panic(payload: &(dyn Any + Send)) -> Error {
    let formatted_message = payload.downcast_ref::<String>().map(String::as_str);
    let message = formatted_message.or_else(|| payload.downcast_ref::<&str>().copied());
    Error::new(
        ErrorKind::Storage,
        format!("the extension panicked: {}", message.unwrap_or("no message")),
    )
}

/// Runs a replay in C++. DuckDB passes on only the text of a failed read, so its kind is restored.
fn run_replay(replay: impl FnOnce() -> std::result::Result<u64, cxx::Exception>) -> Result<u64> {
    FIRST_ERROR_KIND.set(None);
    replay().map_err(|exception| {
        Error::new(FIRST_ERROR_KIND.take().unwrap_or(ErrorKind::Storage), exception.what())
    })
}
