//! Exchanges query results with the other readers of the daemon.

use bytes::Bytes;

use super::Follower;
use crate::reuse::{Key, compute_key};

impl Follower {
    /// Returns what a reader has stored for `key`, unless it was computed at `known_version`.
    pub(crate) fn find_shared_result(
        &self,
        key: Key,
        alias: &str,
        known_version: u64,
    ) -> Option<Bytes> {
        self.source.get_session().find_result(self.qualify_key(key, alias)?, known_version)
    }

    pub(crate) fn share_result(&self, key: Key, alias: &str, version: u64, result: &[u8]) {
        if let Some(key) = self.qualify_key(key, alias) {
            self.source.get_session().store_result(key, version, result);
        }
    }

    /// A volume can have several databases. A reader can outlive its volume, and then reach the
    /// daemon of another one at the same URL.
    fn qualify_key(&self, key: Key, alias: &str) -> Option<Key> {
        let inputs =
            (key, alias, &self.database, self.source.get_volume_id()?, env!("CARGO_PKG_VERSION"));
        Some(compute_key(&postcard::to_stdvec(&inputs).ok()?))
    }
}
