//! The writer's directory: names and files.
//!
//! A sync of a file publishes, as one version:
//!
//! - that file's writes and size;
//! - every create, rename and unlink so far, because DuckDB never syncs the directory;
//! - the writes that preceded a close of any file. Otherwise a DuckDB that is killed between its
//!   header write and its sync, and restarted, would publish a new WAL beside the old header.
//!
//! The last two are also published after about a second without a sync.

mod changes;
mod file;
mod publish;

use std::collections::BTreeMap;
use std::sync::Arc;

use changes::FileState;
pub use file::WritableFile;
use pailfs_engine::format::Manifest;
use pailfs_engine::{FileId, Volume, Writer};
use parking_lot::Mutex;
use publish::{Published, run_idle_publisher};
use tokio_util::sync::CancellationToken;

use crate::namespace::validate_name;
use crate::prefetch::{AccessRecorder, Prefetcher};
use crate::{Error, FileRecord, MAX_FILE_COUNT, Namespace, Result};

/// The files of a volume, as its writer sees them.
pub struct WritableDirectory {
    writer: Writer,
    prefetcher: Prefetcher,
    state: Mutex<DirectoryState>,
    /// Locked for a whole publish.
    published: tokio::sync::Mutex<Published>,
}

struct DirectoryState {
    requested_sync_count: u64,
    next_file_id: u64,
    names: BTreeMap<String, FileId>,
    /// Also holds unlinked files, until a sync finds them closed.
    files: BTreeMap<FileId, FileState>,
}

impl DirectoryState {
    fn find_id(&self, name: &str) -> Result<FileId> {
        self.names.get(name).copied().ok_or(Error::NotFound)
    }
}

impl WritableDirectory {
    /// Opens `volume` as its writer, and prefetches what DuckDB reads first.
    pub async fn open(volume: &Arc<Volume>) -> Result<Arc<Self>> {
        Self::open_if(volume, |_| Ok(())).await
    }

    /// Like [`Self::open`], but fences no one unless `check_manifest` accepts the manifest that it
    /// replaces. See [`Writer::open_if`].
    pub async fn open_if(
        volume: &Arc<Volume>,
        check_manifest: impl Fn(&Manifest) -> pailfs_engine::Result<()>,
    ) -> Result<Arc<Self>> {
        let prefetcher = Prefetcher::new_for_writer(volume);
        let writer = Writer::open_if(volume, |manifest| {
            check_manifest(manifest)?;
            prefetcher.prefetch_first_manifest(manifest)
        })
        .await?;
        let published = Namespace::decode(writer.get_snapshot().get_manifest())?;
        let create_state = |record: &FileRecord| {
            let recorder =
                published.hints.get(&record.id).map(AccessRecorder::new).unwrap_or_default();
            (record.id, FileState { recorder, ..FileState::new(*record) })
        };
        let state = DirectoryState {
            requested_sync_count: 0,
            next_file_id: published.next_file_id,
            names: published.files.iter().map(|(name, record)| (name.clone(), record.id)).collect(),
            files: published.files.values().map(create_state).collect(),
        };
        let published = Published { namespace: published, completed_sync_count: 0 }.into();
        let directory = Arc::new(Self { writer, prefetcher, state: Mutex::new(state), published });
        let publisher = run_idle_publisher(volume.clone(), Arc::downgrade(&directory));
        volume.spawn_task(&CancellationToken::new(), publisher);
        Ok(directory)
    }

    /// Returns the engine's writer.
    pub fn get_writer(&self) -> &Writer {
        &self.writer
    }

    /// Returns all files, sorted by name.
    pub fn list_files(&self) -> Vec<(String, FileRecord)> {
        let state = self.state.lock();
        state.names.iter().map(|(name, id)| (name.clone(), state.files[id].record)).collect()
    }

    /// Returns how many bytes of the linked files a crash would lose. A chunk that is written in
    /// part counts in full.
    pub fn count_unsynced_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.names.values().map(|file_id| state.files[file_id].count_unsynced_bytes()).sum()
    }

    /// Returns the name of `file_id`, or `None` if it is unlinked.
    pub fn find_name(&self, file_id: FileId) -> Option<String> {
        self.list_files().into_iter().find(|(_, file)| file.id == file_id).map(|(name, _)| name)
    }

    /// Returns the file called `name`, for a front end that does not keep file ids.
    pub fn find_file(&self, name: &str) -> Result<FileRecord> {
        let state = self.state.lock();
        Ok(state.files[&state.find_id(name)?].record)
    }

    /// Returns the current state of a file, which may be unlinked.
    pub fn get_record(&self, file_id: FileId) -> Result<FileRecord> {
        self.state.lock().files.get(&file_id).map(|file| file.record).ok_or(Error::NotFound)
    }

    /// Opens a file, which may be unlinked.
    pub fn open_file(self: &Arc<Self>, file_id: FileId) -> Result<WritableFile> {
        let write_lock =
            self.state.lock().files.get(&file_id).ok_or(Error::NotFound)?.write_lock.clone();
        Ok(WritableFile::new(self.clone(), file_id, write_lock))
    }

    /// Creates and opens an empty file.
    pub fn create_file(self: &Arc<Self>, name: &str) -> Result<WritableFile> {
        self.writer.begin_change()?;
        validate_name(name)?;
        let mut state = self.state.lock();
        if state.names.contains_key(name) {
            return Err(Error::AlreadyExists);
        }
        if state.names.len() >= MAX_FILE_COUNT {
            return Err(Error::TooManyFiles);
        }
        let file =
            FileState::new(FileRecord::allocate(&mut state.next_file_id, self.writer.get_volume()));
        let id = file.record.id;
        let handle = WritableFile::new(self.clone(), id, file.write_lock.clone());
        state.files.insert(id, file);
        state.names.insert(name.to_owned(), id);
        Ok(handle)
    }

    /// Like a truncation of `name` to 0 bytes, but the returned file has a new id. As after a
    /// truncation, versions keep the old content until the file is closed or synced.
    pub fn replace_file(self: &Arc<Self>, name: &str) -> Result<WritableFile> {
        self.writer.begin_change()?;
        let mut state = self.state.lock();
        let old_file = &state.files[&state.find_id(name)?];
        let older_id = old_file.replaced_id.filter(|_| old_file.closed_record.size == 0);
        let replaced_id = older_id.or(Some(old_file.record.id));
        let record = FileRecord::allocate(&mut state.next_file_id, self.writer.get_volume());
        let file = FileState { replaced_id, ..FileState::new(record) };
        let handle = WritableFile::new(self.clone(), record.id, file.write_lock.clone());
        state.files.insert(record.id, file);
        state.names.insert(name.to_owned(), record.id);
        Ok(handle)
    }

    /// Removes a name. Open handles keep working.
    pub fn unlink_file(&self, name: &str) -> Result<()> {
        self.writer.begin_change()?;
        self.state.lock().names.remove(name).map(drop).ok_or(Error::NotFound)
    }

    /// Renames a file, replacing any file called `new_name`.
    pub fn rename_file(&self, name: &str, new_name: &str) -> Result<()> {
        self.writer.begin_change()?;
        validate_name(new_name)?;
        let mut state = self.state.lock();
        let file_id = state.names.remove(name).ok_or(Error::NotFound)?;
        state.names.insert(new_name.to_owned(), file_id);
        Ok(())
    }
}
