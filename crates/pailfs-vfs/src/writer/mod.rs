//! The writer's directory: names, and the sync that publishes them.
//!
//! A sync of a file publishes, as one version:
//!
//! - that file's writes and size;
//! - every create, rename and unlink so far, because DuckDB never syncs the directory;
//! - the writes that preceded a close of any file. Otherwise a DuckDB that is killed between its
//!   header write and its sync, and restarted, would publish a new WAL beside the old header.

mod changes;
mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use changes::{Changes, FileState};
pub use file::WritableFile;
use pailfs_engine::{Batch, FileId, Volume, Writer};
use parking_lot::Mutex;

use crate::namespace::validate_name;
use crate::prefetch::{AccessRecorder, Prefetcher};
use crate::{Error, FileRecord, MAX_FILE_COUNT, Namespace, Result};

/// The files of a volume, as its writer sees them.
pub struct WritableDirectory {
    writer: Writer,
    prefetcher: Prefetcher,
    state: Mutex<DirectoryState>,
    /// The last published namespace. Locked for a whole sync.
    published: tokio::sync::Mutex<Namespace>,
}

struct DirectoryState {
    next_file_id: u64,
    names: BTreeMap<String, FileId>,
    /// Also holds unlinked files, until a sync finds them closed.
    files: BTreeMap<FileId, FileState>,
}

impl DirectoryState {
    fn find_id(&self, name: &str) -> Result<FileId> {
        self.names.get(name).copied().ok_or(Error::NotFound)
    }

    /// Moves all closed changes into a batch, and returns it with the namespace that goes with it.
    fn start_commit(&mut self, published: &Namespace) -> (Batch, Namespace) {
        let mut batch = Batch::default();
        let mut namespace = Namespace { next_file_id: self.next_file_id, ..Namespace::default() };
        for (name, file_id) in &self.names {
            let file = self.files.get_mut(file_id).expect("a linked file has a state");
            let (record, changes) = (file.closed_record, std::mem::take(&mut file.closed_changes));
            batch.truncations.extend(changes.truncated_from.map(|index| (record.id, index)));
            batch.chunks.extend(
                changes
                    .chunks
                    .iter()
                    .map(|(&index, chunk)| (record.get_chunk_key(index), chunk.clone())),
            );
            namespace.files.insert(name.clone(), record);
            namespace.hints.extend(file.recorder.build_hints().map(|hints| (record.id, hints)));
            file.committing_changes = changes;
        }
        let linked_ids: BTreeSet<&FileId> = self.names.values().collect();
        self.files.retain(|file_id, file| linked_ids.contains(file_id) || file.is_open());
        for file_id in published.list_file_ids().filter(|file_id| !linked_ids.contains(file_id)) {
            if self.files.contains_key(&file_id) {
                namespace.unlinked_files.push(file_id);
            } else {
                batch.truncations.insert(file_id, 0);
            }
        }
        batch.metadata = namespace.encode();
        (batch, namespace)
    }
}

impl WritableDirectory {
    /// Opens `volume` as its writer, and prefetches what DuckDB reads first.
    pub async fn open(volume: &Arc<Volume>) -> Result<Arc<Self>> {
        let prefetcher = Prefetcher::new_for_writer(volume);
        let writer =
            Writer::open_if(volume, |manifest| prefetcher.prefetch_first_manifest(manifest))
                .await?;
        let published = Namespace::decode(writer.get_snapshot().get_manifest())?;
        let create_state = |record: &FileRecord| {
            let recorder =
                published.hints.get(&record.id).map(AccessRecorder::new).unwrap_or_default();
            (record.id, FileState { recorder, ..FileState::new(*record) })
        };
        let state = DirectoryState {
            next_file_id: published.next_file_id,
            names: published.files.iter().map(|(name, record)| (name.clone(), record.id)).collect(),
            files: published.files.values().map(create_state).collect(),
        };
        Ok(Arc::new(Self {
            writer,
            prefetcher,
            state: Mutex::new(state),
            published: published.into(),
        }))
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
        self.writer.check_failure()?;
        validate_name(name)?;
        let mut state = self.state.lock();
        if state.names.contains_key(name) {
            return Err(Error::AlreadyExists);
        }
        if state.names.len() >= MAX_FILE_COUNT {
            return Err(Error::TooManyFiles);
        }
        let file = FileState::new(FileRecord::allocate(&mut state.next_file_id));
        let id = file.record.id;
        let handle = WritableFile::new(self.clone(), id, file.write_lock.clone());
        state.files.insert(id, file);
        state.names.insert(name.to_owned(), id);
        Ok(handle)
    }

    /// Removes a name. Open handles keep working.
    pub fn unlink_file(&self, name: &str) -> Result<()> {
        self.writer.check_failure()?;
        self.state.lock().names.remove(name).map(drop).ok_or(Error::NotFound)
    }

    /// Renames a file, replacing any file called `new_name`.
    pub fn rename_file(&self, name: &str, new_name: &str) -> Result<()> {
        self.writer.check_failure()?;
        validate_name(new_name)?;
        let mut state = self.state.lock();
        let file_id = state.names.remove(name).ok_or(Error::NotFound)?;
        state.names.insert(new_name.to_owned(), file_id);
        Ok(())
    }

    /// Publishes the names, and the writes that preceded a close. Fails if the writer has been
    /// fenced, even if there is nothing to publish.
    pub async fn sync_directory(self: &Arc<Self>) -> Result<()> {
        let mut published = self.published.lock().await;
        self.writer.check_failure()?;
        let (batch, namespace) = self.state.lock().start_commit(&published);
        if namespace.has_same_files(&published) {
            return Ok(self.writer.confirm_ownership().await?);
        }
        // If this future is dropped, it is unknown whether the batch was published.
        let abandoned = AbandonGuard(&self.writer);
        let result = self.writer.commit(batch).await;
        std::mem::forget(abandoned);
        result?;
        *published = namespace;
        self.state
            .lock()
            .files
            .values_mut()
            .for_each(|file| file.committing_changes = Changes::default());
        Ok(())
    }

    /// Publishes all writes to all files as one version.
    pub async fn sync_all_files(self: &Arc<Self>) -> Result<()> {
        for (_, record) in self.list_files() {
            self.open_file(record.id)?.flush().await?;
        }
        self.sync_directory().await
    }
}

struct AbandonGuard<'a>(&'a Writer);

impl Drop for AbandonGuard<'_> {
    fn drop(&mut self) {
        self.0.fail(pailfs_engine::Error::Closed);
    }
}
