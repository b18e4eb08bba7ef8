//! The writers of this process, in all of its DuckDB instances. A connection pool attaches again
//! by itself, so an attach without `takeover=true` is no decision to take a volume back.
//!
//! Invariants, for such an attach:
//!
//! - It never fences a working writer of its own DuckDB instance.
//! - Unless this process's last writer still owned the volume when it closed, the attach replaces
//!   only that writer. This also covers a takeover that the process has not noticed.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use pailfs_client::protocol::{
    KnownWriters, Request, UnclosedWriter, WriterHistory, WriterIdentity,
};
use pailfs_client::{Result, Session};
use pailfs_url::{Scheme, VolumeUrl};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use crate::{AttachOptions, writer_log};

/// A writer id, or the hash of an address: the URL and the variables that select the store's endpoint.
/// A volume can have several addresses, so each writer also has a record of its own. For a third kind
/// of key, see [`Registration::hash_replacement`].
type VolumeKey = u128;
/// Set once the writer has opened.
type SharedIdentity = Arc<OnceLock<WriterIdentity>>;

/// The variables that can select another store for one URL. A profile can name an endpoint.
const ENDPOINT_VARIABLE_PREFIXES: [&[u8]; 7] = [
    b"AWS_ENDPOINT_URL",
    b"AWS_PROFILE",
    b"AWS_CONFIG_FILE",
    b"AWS_SHARED_CREDENTIALS_FILE",
    b"AZURE_STORAGE_ACCOUNT",
    b"AZURE_STORAGE_CONNECTION_STRING",
    b"AZURE_STORAGE_SERVICE_ENDPOINT",
];

static VOLUMES: Mutex<BTreeMap<VolumeKey, VolumeRecord>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct VolumeRecord {
    /// The writers that are opening or open, each with the id of its DuckDB instance.
    sessions: Vec<(Arc<Session>, usize, SharedIdentity)>,
    /// The last writer that opened, until it closes as the volume's owner.
    last_writer: Option<WriterIdentity>,
}

impl VolumeRecord {
    /// Returns the DuckDB instance of each working writer, and its identity unless it is opening.
    fn list_working(&self) -> impl Iterator<Item = (usize, Option<WriterIdentity>)> {
        let working = self.sessions.iter().filter(|(session, ..)| session.check_failure().is_ok());
        working.map(|(_, instance_id, identity)| (*instance_id, identity.get().copied()))
    }
}

/// One writer's entry in the registry. Dropping it closes the writer.
pub(super) struct Registration {
    key: VolumeKey,
    /// The first part of the address.
    url: String,
    session: Arc<Session>,
    instance_id: usize,
    is_takeover: bool,
    identity: SharedIdentity,
}

/// Returns the directory of a `file://` URL without symbolic links. It need not exist yet.
fn resolve_links(url: &str) -> Option<String> {
    let url = url.parse::<VolumeUrl>().ok().filter(|url| url.scheme == Scheme::File)?;
    let path = url.decode_directory();
    path.ancestors().find_map(|ancestor| {
        let mut resolved = ancestor.canonicalize().ok()?;
        resolved.extend(path.strip_prefix(ancestor).ok()?);
        Some(format!("file://{}", resolved.display()))
    })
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
        let endpoints = variables.filter(|(name, _)| {
            ENDPOINT_VARIABLE_PREFIXES.iter().any(|p| name.as_encoded_bytes().starts_with(p))
        });
        let url = &options.command.url;
        let address = (
            resolve_links(url).unwrap_or_else(|| url.clone()),
            Vec::from_iter(endpoints.map(|(_, value)| value)),
        );
        let key = xxh3_128(format!("{address:?}").as_bytes());
        let mut volumes = VOLUMES.lock();
        let record = volumes.entry(key).or_default();
        if !options.is_takeover && record.list_working().any(|(id, _)| id == instance_id) {
            return Err(KnownWriters::create_attached_error(url));
        }
        let identity = Arc::<OnceLock<_>>::default();
        record.sessions.push((session.clone(), instance_id, identity.clone()));
        Ok(Self {
            key,
            url: address.0,
            session,
            instance_id,
            is_takeover: options.is_takeover,
            identity,
        })
    }

    /// Fences all older writers. With `inactive_version`, replaces only the writer of that version.
    pub fn fence_writers(&self, inactive_version: Option<u64>) -> Result<()> {
        let known_writers = match self.is_takeover || inactive_version.is_some() {
            true => KnownWriters::default(),
            false => self.list_known_writers(&VOLUMES.lock()),
        };
        let history: WriterHistory =
            self.session.call_daemon(&Request::Fence { known_writers, inactive_version })?;
        let mut volumes = VOLUMES.lock();
        let KnownWriters { predecessor, unclosed } = self.list_known_writers(&volumes);
        for writer in unclosed.iter().filter(|writer| history.has_replaced(writer)) {
            if predecessor == Some(writer.identity) {
                volumes.remove(&writer.identity.writer_id.into());
                log_last_writer(writer.identity.writer_id.into(), None);
            } else {
                let key = self.hash_replacement(writer.identity);
                volumes.entry(key).or_default().last_writer = Some(history.current);
                log_last_writer(key, Some(history.current));
            }
        }
        let identity = *self.identity.get_or_init(|| history.current);
        for key in self.list_keys() {
            volumes.entry(key).or_default().last_writer = Some(identity);
            log_last_writer(key, Some(identity));
        }
        Ok(())
    }

    /// Returns the key of the last writer that this process has opened at this URL after `writer`,
    /// which had another address. See [`UnclosedWriter::successor_id`].
    fn hash_replacement(&self, writer: WriterIdentity) -> VolumeKey {
        xxh3_128(format!("{} {}", self.url, writer.writer_id).as_bytes())
    }

    fn list_known_writers(&self, volumes: &BTreeMap<VolumeKey, VolumeRecord>) -> KnownWriters {
        let mut last_writers =
            BTreeMap::from_iter(volumes.iter().map(|(key, record)| (*key, record.last_writer)));
        // A forked child starts with its parent's `VOLUMES`, and an empty log.
        last_writers.extend(writer_log::read_last_records());
        let working = Vec::from_iter(volumes.values().flat_map(VolumeRecord::list_working));
        let unclosed = last_writers.iter().filter_map(|(key, last_writer)| {
            let identity =
                last_writer.filter(|writer| *key == VolumeKey::from(writer.writer_id))?;
            let successor = last_writers.get(&self.hash_replacement(identity)).copied().flatten();
            let successor_id = successor.map(|writer| writer.writer_id);
            let is_working = working.iter().any(|(_, other)| *other == Some(identity));
            let is_attached = working.contains(&(self.instance_id, Some(identity)));
            Some(UnclosedWriter { identity, is_working, is_attached, successor_id })
        });
        let predecessor = last_writers.get(&self.key).copied().flatten();
        KnownWriters { predecessor, unclosed: unclosed.collect() }
    }

    /// Returns the key of the address, and that of the writer once it has opened.
    fn list_keys(&self) -> impl Iterator<Item = VolumeKey> {
        self.identity.get().map(|writer| writer.writer_id.into()).into_iter().chain([self.key])
    }
}

/// After a failure, as without `/proc`, only this copy of the extension knows `writer`.
fn log_last_writer(key: VolumeKey, writer: Option<WriterIdentity>) {
    drop(writer_log::append_record(key, writer));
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
        let logged_writers = writer_log::read_last_records();
        let is_released =
            |writer: &WriterIdentity| was_owner && self.identity.get() == Some(writer);
        for key in self.list_keys() {
            if logged_writers
                .get(&key)
                .is_some_and(|logged| logged.as_ref().is_some_and(is_released))
            {
                log_last_writer(key, None);
            }
            let record = volumes.entry(key).or_default();
            record.sessions.retain(|(session, ..)| !Arc::ptr_eq(session, &self.session));
            record.last_writer.take_if(|writer| is_released(writer));
            if record.sessions.is_empty() && record.last_writer.is_none() {
                volumes.remove(&key);
            }
        }
    }
}
