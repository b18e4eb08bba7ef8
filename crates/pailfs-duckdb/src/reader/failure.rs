//! The failures that a reader can outlast only by being attached again.

use pailfs_client::{Error, ErrorKind};

use super::Follower;

/// Whether `error` can be permanent for its reader, as after the replacement of the volume.
pub fn can_need_new_reader(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::DaemonFailed | ErrorKind::SeriesReplaced)
}

impl Follower {
    /// Whether the background thread's last round has ended with such an error.
    pub fn has_failed(&self) -> bool {
        self.lock_state()
            .is_ok_and(|state| state.last_error.as_ref().is_some_and(can_need_new_reader))
    }
}
