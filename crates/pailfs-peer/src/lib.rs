//! A cache that daemons share: who is a member, who owns what, and the transport. A daemon has one
//! [`PeerNode`], and one [`PeerGroup`] for each of its volumes.
//!
//! Values are named by a 128-bit hash, and grouped into runs that the caller numbers. This crate
//! knows nothing else about them.
//!
//! Invariants:
//!
//! - A peer is only a cache. A dead, slow or faulty one costs one short timeout, and a value is
//!   returned only after the caller has verified it.
//! - A volume's request is sent to, or answered for, only a certificate whose fingerprint has a record
//!   under that volume's prefix.

mod admission;
mod fetch;
mod group;
mod link;
mod member;
mod membership;
mod node;
mod notices;
mod ownership;
pub mod protocol;
pub mod record;
mod server;
mod tls;

pub use group::{GroupConfig, GroupStatus, LocalCache, PeerGroup};
pub use node::PeerNode;
pub use ownership::{COPY_COUNT, Ownership};
