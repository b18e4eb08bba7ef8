//! The takeover of a replica, which only its follower and its promotion may perform.

use std::fmt;
use std::sync::Arc;

use crate::format::Manifest;
use crate::{Options, Result};

/// Lets a writer open a replica, and changes the first manifest of that writer.
#[derive(Clone)]
pub struct ReplicaTakeover(pub Arc<dyn Fn(&mut Manifest) + Send + Sync>);

impl fmt::Debug for ReplicaTakeover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReplicaTakeover")
    }
}

impl Options {
    /// Completes `manifest`, the first one of a writer with these options.
    pub(super) fn apply_replica_takeover(&self, manifest: &mut Manifest) {
        self.replica_takeover.iter().for_each(|takeover| takeover.0(manifest));
    }

    /// Fails if `manifest` is a replica's, unless a writer with these options may open one.
    pub(super) fn check_replica_access(&self, manifest: &Manifest) -> Result<()> {
        match self.replica_takeover {
            Some(_) => Ok(()),
            None => manifest.refuse_replica(),
        }
    }
}
