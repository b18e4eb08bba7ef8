//! What a reader keeps so that it does not repeat work. Each kind of reuse is a **lever**.
//!
//! Invariants:
//!
//! - A reused value gives what stock DuckDB would compute at the transaction's version, with the
//!   connection's settings.
//! - Only what an allowlist accepts is reused.
//! - The entries of all levers and attachments of an instance share one budget, which counts
//!   toward `memory_limit`. DuckDB takes it back before it fails a query.

mod cache;
pub mod equality;
mod request_counts;
pub mod templates;

pub use cache::{LeverStatus, ReuseCache, ReuseStatus, get_default_limit};

/// The digest of every input of a cached value.
pub type Key = u128;

/// Returns the key for serialized inputs. The hash is cryptographic, because the inputs include
/// values that a dashboard's users choose.
pub fn compute_key(bytes: &[u8]) -> Key {
    let digest = blake3::hash(bytes);
    Key::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"))
}
