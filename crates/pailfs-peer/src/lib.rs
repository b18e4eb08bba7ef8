//! A cache that the daemons of one volume share: who is a member, who owns what, and the transport.
//!
//! Values are named by a 128-bit hash, and grouped into runs that the caller numbers. This crate
//! knows nothing else about them.
//!
//! Invariants:
//!
//! - A peer is only a cache. A dead, slow or faulty one costs one short timeout, and a value is
//!   returned only after the caller has verified it.
//! - No request is sent to, or read from, a certificate whose fingerprint is not in the bucket.

mod admission;
mod fetch;
mod group;
mod member;
mod membership;
mod notices;
mod ownership;
pub mod protocol;
pub mod record;
mod server;
mod tls;

pub use group::{GroupConfig, GroupStatus, LocalCache, PeerGroup};
pub use ownership::{COPY_COUNT, Ownership};
