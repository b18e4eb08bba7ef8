//! A model of the daemon's files, and of what DuckDB writes to them and recovers from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use pailfs_client::{Error, ErrorKind, Result};
use parking_lot::Mutex;

use crate::file_names::WAL_SUFFIX;
use crate::files::{DatabaseFiles, File};
use crate::writer::commit::{DeferredSyncs, FailureState};

pub const HEADER_OFFSET: u64 = 4096;
/// The first byte of a WAL entry. The second is a commit, or the iteration of a checkpoint.
pub const ROWS_ENTRY: u8 = 0;
pub const BULK_ENTRY: u8 = 1;
pub const MARKER_ENTRY: u8 = 2;

/// Checkpoints use two blocks in turn, so each frees that of its predecessor.
pub fn get_checkpoint_offset(iteration: u8) -> u64 {
    (1 + u64::from(iteration % 2)) << 20
}

pub fn get_bulk_offset(commit: u8) -> u64 {
    (3 + u64::from(commit)) << 20
}

/// What happens to the next sync.
#[derive(Debug, Clone, Copy)]
pub enum SyncFault {
    LostRequest,
    LostReply,
    /// Another writer has opened, and the reply says so.
    Fence,
    Panic,
}

/// The data of each write, by its offset.
type Content = BTreeMap<u64, Vec<u8>>;

#[derive(Default)]
pub struct Daemon {
    names: BTreeMap<String, usize>,
    /// Each file as its writer sees it, and as the next version has it.
    files: Vec<(Content, Content)>,
    published: BTreeMap<String, Content>,
    pub failure: Option<Error>,
    pub sync_fault: Option<SyncFault>,
    /// Whether it has been fenced or killed, and so publishes nothing more.
    pub has_ended: bool,
}

impl Daemon {
    /// Publishes the names and the closed changes, as a sync or an idle period does.
    pub fn publish_version(&mut self) {
        if !self.has_ended {
            let get_content =
                |(name, index): (&String, &usize)| (name.clone(), self.files[*index].1.clone());
            self.published = self.names.iter().map(get_content).collect();
            self.recover_commits();
        }
    }

    /// Returns the commits of the last version, and checks that it is consistent.
    pub fn recover_commits(&self) -> Vec<u8> {
        let database = self.published.get("").cloned().unwrap_or_default();
        let iteration = database.get(&HEADER_OFFSET).map(|header| header[0]);
        let mut commits = iteration.map_or(Vec::new(), |iteration| {
            let block = &database[&get_checkpoint_offset(iteration)];
            assert_eq!(block[0], iteration, "the header's block has been overwritten");
            block[1..].to_vec()
        });
        let entries = self.published.get(WAL_SUFFIX).into_iter().flat_map(Content::values);
        if !entries.clone().any(|entry| entry[0] == MARKER_ENTRY && Some(entry[1]) == iteration) {
            for entry in entries.filter(|entry| entry[0] != MARKER_ENTRY) {
                let has_block = database.contains_key(&get_bulk_offset(entry[1]));
                assert!(entry[0] == ROWS_ENTRY || has_block, "a bulk commit lacks its block");
                assert!(!commits.contains(&entry[1]), "commit {} is replayed twice", entry[1]);
                commits.push(entry[1]);
            }
        }
        commits
    }
}

#[derive(Clone, Default)]
pub struct Store(pub Arc<Mutex<Daemon>>);

struct StoreFile(Store, usize);

impl Store {
    pub fn open_files(&self) -> Arc<DeferredSyncs> {
        DeferredSyncs::new(Arc::new(self.clone()), Arc::new(self.clone()))
    }

    fn change_files<T>(&self, change: impl FnOnce(&mut Daemon) -> T) -> Result<T> {
        self.check_failure().map(|()| change(&mut self.0.lock()))
    }
}

impl FailureState for Store {
    fn check_failure(&self) -> Result<()> {
        self.0.lock().failure.clone().map_or(Ok(()), Err)
    }

    fn record_failure(&self, error: Error) -> Error {
        self.0.lock().failure.get_or_insert(error).clone()
    }
}

impl DatabaseFiles for Store {
    fn open_file(self: Arc<Self>, suffix: &str, _: bool) -> Result<Option<Box<dyn File>>> {
        let index = self.change_files(|daemon| {
            daemon.files.push(Default::default());
            *daemon.names.entry(suffix.to_owned()).or_insert(daemon.files.len() - 1)
        })?;
        Ok(Some(Box::new(StoreFile(Store::clone(&self), index))))
    }

    fn remove_file(&self, suffix: &str) -> Result<bool> {
        self.change_files(|daemon| daemon.names.remove(suffix).is_some())
    }
}

impl File for StoreFile {
    /// Returns the number of writes.
    fn get_size(&self) -> Result<u64> {
        self.0.change_files(|daemon| daemon.files[self.1].0.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.0.change_files(|daemon| buffer.copy_from_slice(&daemon.files[self.1].0[&offset]))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.0.change_files(|daemon| drop(daemon.files[self.1].0.insert(offset, data.to_vec())))
    }

    fn append(&self, data: &[u8]) -> Result<()> {
        self.write_at(self.get_size()?, data)
    }

    fn flush(&self) -> Result<()> {
        self.0.change_files(|daemon| daemon.files[self.1].1 = daemon.files[self.1].0.clone())
    }

    fn sync(&self) -> Result<()> {
        self.flush()?;
        let mut daemon = self.0.0.lock();
        let fault = daemon.sync_fault.take();
        daemon.has_ended |= matches!(fault, Some(SyncFault::Fence));
        if !matches!(fault, Some(SyncFault::LostRequest)) {
            daemon.publish_version();
        }
        match fault {
            None => Ok(()),
            Some(SyncFault::Fence) => {
                Err(Error::new(ErrorKind::Fenced, "a newer writer has opened"))
            }
            Some(SyncFault::Panic) => panic!("the sync has a bug"),
            Some(_) => Err(Error::new(ErrorKind::Disconnected, "the reply is lost")),
        }
    }
}

impl Drop for StoreFile {
    fn drop(&mut self) {
        self.flush().unwrap_or(());
    }
}
