//! The writers of this process, in all of its DuckDB instances. A connection pool attaches again
//! by itself, so an attach without `takeover=true` is no decision to take a volume back.
//!
//! Invariants, for such an attach:
//!
//! - It never fences a working writer of its own DuckDB instance.
//! - Unless this process's last writer still owned the volume when it closed, the attach replaces
//!   only that writer. This also covers a takeover that the process has not noticed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::{Arc, OnceLock};

use pailfs_client::protocol::{Request, WriterIdentity};
use pailfs_client::{Error, ErrorKind, Result, Session};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::{AttachOptions, writer_log};

/// The URL, and the values of the variables that select the store's endpoint.
type VolumeKey = (String, Vec<OsString>);

static VOLUMES: Mutex<BTreeMap<VolumeKey, VolumeRecord>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct VolumeRecord {
    /// The writers that are opening or open, each with the id of its DuckDB instance.
    sessions: Vec<(Arc<Session>, usize)>,
    /// The last writer that opened, until it closes as the volume's owner.
    last_writer: Option<WriterIdentity>,
}

/// One writer's entry in the registry. Dropping it closes the writer.
pub(super) struct Registration {
    key: VolumeKey,
    session: Arc<Session>,
    is_takeover: bool,
    identity: OnceLock<WriterIdentity>,
}

impl Registration {
    /// Fails if the DuckDB instance `instance_id` has a working writer of the volume, and `options`
    /// ask for no takeover.
    pub fn register_writer(
        options: &AttachOptions,
        instance_id: usize,
        session: Arc<Session>,
    ) -> Result<Self> {
        let variables = options.command.environment.iter();
        let endpoints =
            variables.filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_ENDPOINT_URL"));
        let url = &options.command.url;
        let key = (url.clone(), endpoints.map(|(_, value)| value.clone()).collect());
        let mut volumes = VOLUMES.lock();
        let record = volumes.entry(key.clone()).or_default();
        let is_attached = record
            .sessions
            .iter()
            .any(|(session, id)| *id == instance_id && session.check_failure().is_ok());
        if is_attached && !options.is_takeover {
            let message = format!(
                "this DuckDB instance has already attached {url} as the writer: use that \
                 attachment, detach it first, or add takeover=true to fence it"
            );
            return Err(Error::new(ErrorKind::InvalidArgument, message));
        }
        record.sessions.push((session.clone(), instance_id));
        Ok(Self { key, session, is_takeover: options.is_takeover, identity: OnceLock::new() })
    }

    /// Fences all older writers. With `inactive_version`, replaces only the writer of that version.
    pub fn fence_writers(&self, inactive_version: Option<u64>) -> Result<()> {
        let last_writer = VOLUMES.lock().get(&self.key).and_then(|record| record.last_writer);
        // A forked child starts with its parent's `VOLUMES`, and an empty log.
        let last_writer = writer_log::find_last_record(self.hash_key()).unwrap_or(last_writer);
        let predecessor = last_writer.filter(|_| !self.is_takeover && inactive_version.is_none());
        let identity =
            self.session.call_daemon(&Request::Fence { predecessor, inactive_version })?;
        let identity = *self.identity.get_or_init(|| identity);
        VOLUMES.lock().entry(self.key.clone()).or_default().last_writer = Some(identity);
        self.log_last_writer(Some(identity));
        Ok(())
    }

    fn hash_key(&self) -> u128 {
        xxh3_128(format!("{:?}", self.key).as_bytes())
    }

    /// After a failure, as without `/proc`, only this copy of the extension knows `writer`.
    fn log_last_writer(&self, writer: Option<WriterIdentity>) {
        drop(writer_log::append_record(self.hash_key(), writer));
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        // Every commit has been synced. After a failure, the next writer recovers from the WAL.
        let was_owner = self.session.call_daemon::<()>(&Request::CloseWriter).is_ok();
        // The confirmation thread can hold the last reference, and DETACH must wait for the daemon.
        self.session.close();
        // In a forked child, another thread of the parent can have left the lock held.
        if self.session.is_inherited() {
            return;
        }
        let mut volumes = VOLUMES.lock();
        let logged_writer = writer_log::find_last_record(self.hash_key()).flatten();
        if was_owner && logged_writer.is_some_and(|writer| self.identity.get() == Some(&writer)) {
            self.log_last_writer(None);
        }
        let record = volumes.entry(self.key.clone()).or_default();
        record.sessions.retain(|(session, _)| !Arc::ptr_eq(session, &self.session));
        record.last_writer.take_if(|writer| was_owner && self.identity.get() == Some(writer));
        if record.sessions.is_empty() && record.last_writer.is_none() {
            volumes.remove(&self.key);
        }
    }
}
