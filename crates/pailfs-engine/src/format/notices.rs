//! The small objects by which processes inform each other outside the manifest.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::envelope::impl_positional_envelope;
use crate::Epoch;

/// Asks a busy writer to pause its commits once, so that another process can win the manifest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakeoverNotice {
    /// The epoch that is asked to pause.
    pub epoch: Epoch,
    /// Makes each notice distinct.
    pub nonce: u64,
    /// How long that process needs.
    pub pause: Duration,
}

impl_positional_envelope!(TakeoverNotice, b"pailfsTO");
