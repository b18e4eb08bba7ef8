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

use crate::AttachOptions;
use crate::writer_log::WriterLog;

/// A writer id, or the hash of an address: the URL and the variables that select the store's endpoint.
/// A volume can have several addresses, so each writer also has a record of its own. For the other kinds
/// of key, see [`Registration::hash_replacement`] and [`hash_own_replacement`].
type VolumeKey = u128;
/// Set once the writer has opened.
type SharedIdentity = Arc<OnceLock<WriterIdentity>>;

/// The variables that can select another store for one URL. A profile can name an endpoint.
const ENDPOINT_VARIABLE_PREFIXES: [&[u8]; 10] = [
    pailfs_client::protocol::PROFILE_VARIABLE.as_bytes(),
    b"AWS_ENDPOINT_URL",
    b"AWS_PROFILE",
    b"AWS_CONFIG_FILE",
    b"AWS_SHARED_CREDENTIALS_FILE",
    b"AZURE_STORAGE_ACCOUNT",
    b"AZURE_STORAGE_CONNECTION_STRING",
    b"AZURE_STORAGE_SERVICE_ENDPOINT",
    b"GOOGLE_BASE_URL",
    b"STORAGE_EMULATOR_HOST",
];

/// Each open renews a record for each unclosed writer of its volume. Above this many, it removes those
/// that this process has replaced over 16 epochs ago.
const MAX_UNCLOSED_WRITERS: usize = 16;

static VOLUMES: Mutex<BTreeMap<VolumeKey, VolumeRecord>> = Mutex::new(BTreeMap::new());
/// Locked only while [`VOLUMES`] is.
static WRITER_LOG: Mutex<WriterLog> = Mutex::new(WriterLog::new());

#[derive(Default)]
struct VolumeRecord {
    /// The writers that are opening or open, each with the id of its DuckDB instance.
    sessions: Vec<(Arc<Session>, usize, SharedIdentity)>,
    /// The last writer that opened, until it closes as the volume's owner.
    last_writer: Option<WriterIdentity>,
}

impl VolumeRecord {
    /// Whether the DuckDB instance `instance_id` has a writer that is opening or working.
    fn has_working_writer(&self, instance_id: usize) -> bool {
        let mut sessions = self.sessions.iter();
        sessions.any(|(session, id, _)| *id == instance_id && session.check_failure().is_ok())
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
    history: OnceLock<WriterHistory>,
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
        if !options.is_takeover && record.has_working_writer(instance_id) {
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
            history: OnceLock::new(),
        })
    }

    /// Fences all older writers. With `inactive_version`, replaces only the writer of that version.
    pub fn fence_writers(&self, inactive_version: Option<u64>) -> Result<()> {
        let known_writers = match self.is_takeover || inactive_version.is_some() {
            true => KnownWriters::default(),
            false => self.list_known_writers(&VOLUMES.lock(), None),
        };
        let history: WriterHistory =
            self.session.call_daemon(&Request::Fence { known_writers, inactive_version })?;
        let mut volumes = VOLUMES.lock();
        let KnownWriters { predecessor, unclosed } =
            self.list_known_writers(&volumes, Some(history.current.volume_id));
        for writer in unclosed.iter().filter(|writer| history.has_replaced(writer)) {
            let (own_key, url_key) =
                (hash_own_replacement(writer.identity), self.hash_replacement(writer.identity));
            let key = match writer.replacement {
                Some(replacement)
                    if unclosed.len() > MAX_UNCLOSED_WRITERS
                        && history.has_dropped_epoch(replacement.epoch) =>
                {
                    for key in [writer.identity.writer_id.into(), own_key, url_key] {
                        volumes.remove(&key);
                        log_last_writer(key, None);
                    }
                    continue;
                }
                None if predecessor == Some(writer.identity) => own_key,
                _ => url_key,
            };
            volumes.entry(key).or_default().last_writer = Some(history.current);
            log_last_writer(key, Some(history.current));
        }
        let identity = *self.identity.get_or_init(|| history.current);
        for key in self.list_keys() {
            volumes.entry(key).or_default().last_writer = Some(identity);
            log_last_writer(key, Some(identity));
        }
        self.history.get_or_init(|| history);
        Ok(())
    }

    /// Returns this writer and its predecessors. Requires a successful [`Self::fence_writers`].
    pub fn get_history(&self) -> &WriterHistory {
        self.history.get().expect("the writer has fenced its predecessors")
    }

    /// Returns the key of the last writer that this process has opened at this URL after `writer`.
    /// See [`UnclosedWriter::successor`].
    fn hash_replacement(&self, writer: WriterIdentity) -> VolumeKey {
        xxh3_128(format!("{} {}", self.url, writer.writer_id).as_bytes())
    }

    /// With `volume_id`, omits the unclosed writers of other volumes.
    fn list_known_writers(
        &self,
        volumes: &BTreeMap<VolumeKey, VolumeRecord>,
        volume_id: Option<u64>,
    ) -> KnownWriters {
        let mut log = WRITER_LOG.lock();
        let records = log.read_last_records();
        // A forked child starts with its parent's `VOLUMES`, and an empty log.
        let unlogged = volumes.iter().filter(|(key, _)| !records.contains_key(key));
        let unlogged = unlogged.map(|(key, record)| (key, &record.last_writer));
        let find_last_writer =
            |key| records.get(&key).copied().unwrap_or_else(|| volumes.get(&key)?.last_writer);
        let identities = records.iter().chain(unlogged).filter_map(|(key, last_writer)| {
            last_writer.filter(|writer| *key == VolumeKey::from(writer.writer_id))
        });
        let identities = BTreeMap::from_iter(
            identities
                .filter(|writer| volume_id.is_none_or(|id| id == writer.volume_id))
                .map(|writer| (writer.writer_id, writer)),
        );
        // The DuckDB instance of each working one.
        let sessions = volumes.values().flat_map(|record| &record.sessions);
        let working =
            BTreeMap::from_iter(sessions.filter_map(|(session, instance_id, identity)| {
                let writer_id = identities.get(&identity.get()?.writer_id)?.writer_id;
                session.check_failure().is_ok().then_some((writer_id, *instance_id))
            }));
        let unclosed = identities.into_values().map(|identity| {
            let instance_id = working.get(&identity.writer_id);
            UnclosedWriter {
                identity,
                is_working: instance_id.is_some(),
                is_attached: instance_id == Some(&self.instance_id),
                successor: find_last_writer(self.hash_replacement(identity)),
                replacement: find_last_writer(hash_own_replacement(identity)),
            }
        });
        KnownWriters { predecessor: find_last_writer(self.key), unclosed: unclosed.collect() }
    }

    /// Returns the key of the address, and that of the writer once it has opened.
    fn list_keys(&self) -> impl Iterator<Item = VolumeKey> {
        self.identity.get().map(|writer| writer.writer_id.into()).into_iter().chain([self.key])
    }
}

/// Returns the key of [`UnclosedWriter::replacement`].
fn hash_own_replacement(writer: WriterIdentity) -> VolumeKey {
    xxh3_128(&writer.writer_id.to_le_bytes())
}

/// After a failure, as without `/proc`, only this copy of the extension knows `writer`.
fn log_last_writer(key: VolumeKey, writer: Option<WriterIdentity>) {
    drop(WRITER_LOG.lock().append_record(key, writer));
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.close_writer();
    }
}

impl Registration {
    /// Closes the writer. A second call has no effect.
    pub fn close_writer(&self) {
        // Every commit has been synced. After a failure, the next writer recovers from the WAL.
        let was_owner = self.session.call_daemon::<()>(&Request::CloseWriter).is_ok();
        // The confirmation thread can hold the last reference, and DETACH must wait for the daemon.
        self.session.close();
        // In a forked child, another thread of the parent can have left the lock held.
        if self.session.is_inherited() {
            return;
        }
        let mut volumes = VOLUMES.lock();
        let is_released =
            |writer: &WriterIdentity| was_owner && self.identity.get() == Some(writer);
        for key in self.list_keys() {
            let logged_writer = WRITER_LOG.lock().read_last_records().get(&key).copied();
            if logged_writer.flatten().as_ref().is_some_and(is_released) {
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
