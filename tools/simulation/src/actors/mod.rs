//! The programs that simulated processes run. Each checks what the product returns to it.

pub(crate) mod leaseless;
pub(crate) mod operator;
pub(crate) mod reader;
pub(crate) mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pailfs_engine::Error::{Store, VolumeNotFound, WriteTimeout};
use pailfs_store::StoreError::{Throttled, Unreachable};
use pailfs_vfs::Error;
use tokio::sync::mpsc;

use crate::session::Session;
use crate::world::Node;

/// What an actor gets from the scenario. The channel closes when the last actor has ended.
#[derive(Clone)]
pub(crate) struct Context {
    pub node: Node,
    pub should_stop: Arc<AtomicBool>,
    /// Receives each writer that is still open when it stops.
    pub open_sessions: mpsc::UnboundedSender<Session>,
}

impl Context {
    pub fn is_running(&self) -> bool {
        !self.should_stop.load(Relaxed)
    }
}

/// Panics unless an injected fault explains `error`, which `action` returned on `node`.
fn check_transient_error(node: &Node, action: &str, error: &Error) {
    let is_expected = match error {
        Error::Engine(Store(Throttled(_) | Unreachable(_)) | WriteTimeout { .. }) => {
            node.had_faults()
        }
        _ => false,
    };
    assert!(is_expected, "unexpected error: {action} in process {}: {error}", node.get_id());
}

/// Like [`check_transient_error`], for an action that can precede the creation of the volume.
fn check_open_error(node: &Node, action: &str, volume_existed: bool, error: &Error) {
    if volume_existed || !matches!(error, Error::Engine(VolumeNotFound)) {
        check_transient_error(node, action, error);
    }
}
