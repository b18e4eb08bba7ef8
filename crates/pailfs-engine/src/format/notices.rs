//! The small objects by which processes inform each other outside the manifest.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Envelope;
use crate::{Epoch, Version};

/// States that the holder may be using `version` and every later one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LeaseRecord {
    /// The oldest version in use.
    pub version: Version,
    /// The holder's lease duration, so that collectors need not share its settings.
    pub duration: Duration,
    /// Set for a writer, whose lease ends with its epoch.
    pub writer_epoch: Option<Epoch>,
    /// The holder's host and process, for operators.
    pub host: String,
}

impl Envelope for LeaseRecord {
    const MAGIC: &[u8; 8] = b"pailfsLS";
}

/// Asks a busy writer to pause its commits once, so that a new writer can win the manifest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeoverNotice {
    /// The epoch that is asked to pause.
    pub epoch: Epoch,
    /// Makes each notice distinct.
    pub nonce: u64,
    /// How long the new writer needs.
    pub pause: Duration,
}

impl Envelope for TakeoverNotice {
    const MAGIC: &[u8; 8] = b"pailfsTO";
}
