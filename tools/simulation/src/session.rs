//! Applies each file operation to a real writer and to the model, and compares the results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{join, maybe_done};
use futures::{StreamExt, poll};
use pailfs_engine::{Epoch, FileId};
use pailfs_vfs::{Error, FileRecord, Result, WritableDirectory, WritableFile};
use tokio::time::sleep;

use crate::checker::{FlushedFile, FlushedState};
use crate::model::{Content, Files, check_listing};
use crate::random::Random;
use crate::world::Node;

/// A file operation. A `handle` is an index into the open files, modulo their number.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub enum Operation {
    /// Opens the file, and creates it if it does not exist.
    Open {
        name: &'static str,
    },
    /// Writes pseudorandom bytes at `offset`, or at the end. An even `seed` makes them compressible.
    Write {
        handle: usize,
        offset: Option<u64>,
        length: usize,
        seed: u64,
    },
    /// Writes a DuckDB header that has `block_size`.
    WriteHeader {
        handle: usize,
        block_size: u64,
    },
    Read {
        handle: usize,
        offset: u64,
        length: usize,
    },
    SetSize {
        handle: usize,
        size: u64,
    },
    Rename {
        name: &'static str,
        new_name: &'static str,
    },
    Unlink {
        name: &'static str,
    },
    /// Flushes the file and keeps the handle, as the close of a duplicated descriptor does.
    Flush {
        handle: usize,
    },
    Close {
        handle: usize,
    },
}

struct FileModel {
    id: FileId,
    current: Content,
    /// The content at the last flush, which the next sync of any file publishes.
    flushed: Content,
    flushed_revision: u64,
}

impl FileModel {
    fn new(record: &FileRecord, content: &Content) -> Self {
        let (current, flushed) = (content.clone(), content.clone());
        Self { id: record.id, current, flushed, flushed_revision: record.revision }
    }

    fn record_flush(&mut self, record: &FileRecord) {
        (self.flushed, self.flushed_revision) = (self.current.clone(), record.revision);
    }
}

/// One of several overlapping syncs.
#[derive(Debug, Clone)]
pub struct ConcurrentSync {
    /// The file to sync.
    pub handle: usize,
    /// Applied while the sync is running.
    pub operations: Vec<Operation>,
    /// The interval between the last of `operations` and the next sync.
    pub delay: Duration,
}

/// A writer, with the expected state of its files.
pub(crate) struct Session {
    pub node: Node,
    pub directory: Arc<WritableDirectory>,
    pub epoch: Epoch,
    /// Each name and each handle has an index into `files`.
    names: BTreeMap<String, usize>,
    handles: Vec<(WritableFile, usize)>,
    files: Vec<FileModel>,
}

impl Session {
    /// Opens a writer, which must see the last sync that landed before its takeover.
    pub async fn open(node: &Node) -> Result<Self> {
        Ok(Self::new(node, WritableDirectory::open(&node.volume).await?))
    }

    /// Like [`Session::open`], for a `directory` that `node` has just opened.
    pub fn new(node: &Node, directory: Arc<WritableDirectory>) -> Self {
        let snapshot = directory.get_writer().get_snapshot();
        let manifest = snapshot.get_manifest();
        let published = node.get_world().checker.lock().get_files(manifest.version);
        let listing = directory.list_files();
        check_listing(&published, listing.iter().map(|(name, record)| (name, record)));
        let create_model = |(name, record): &(String, _)| FileModel::new(record, &published[name]);
        let session = Self {
            node: node.clone(),
            directory,
            epoch: manifest.epoch,
            names: published.keys().cloned().zip(0..).collect(),
            handles: Vec::new(),
            files: listing.iter().map(create_model).collect(),
        };
        let state = session.collect_flushed_state();
        node.get_world().checker.lock().start_writer(node.get_id(), manifest, state);
        session
    }

    fn collect_flushed_state(&self) -> FlushedState {
        let to_entry = |(name, &index): (&String, &usize)| {
            let FileModel { id, flushed, flushed_revision, .. } = &self.files[index];
            let is_open = self.handles.iter().any(|handle| handle.1 == index);
            let content = flushed.clone();
            (name.clone(), FlushedFile { id: *id, revision: *flushed_revision, content, is_open })
        };
        self.names.iter().map(to_entry).collect()
    }

    /// Must follow each change of the flushed state, before any other task runs.
    fn record_state(&self) {
        let state = self.collect_flushed_state();
        self.node.get_world().checker.lock().record_state(self.node.get_id(), state);
    }

    fn check_listing(&self) {
        let listing = self.directory.list_files();
        let to_entry =
            |(name, &index): (&String, &usize)| (name.clone(), self.files[index].current.clone());
        let expected: Files = self.names.iter().map(to_entry).collect();
        check_listing(&expected, listing.iter().map(|(name, record)| (name, record)));
    }

    /// Reads the ranges that `list_ranges` returns for the size of each linked file.
    pub async fn check_files(&self, list_ranges: fn(u64) -> Vec<(u64, usize)>) -> Result<()> {
        self.check_listing();
        for (name, &index) in &self.names {
            let file = self.directory.open_file(self.directory.find_file(name)?.id)?;
            let expected = &self.files[index].current;
            let reads = list_ranges(expected.size).into_iter().map(|(offset, length)| {
                let file = &file;
                async move {
                    expected.check_read(name, offset, length, &file.read_at(offset, length).await?);
                    Ok::<(), Error>(())
                }
            });
            futures::future::try_join_all(reads).await?;
        }
        Ok(())
    }

    pub async fn apply_operation(&mut self, operation: &Operation) -> Result<()> {
        use Operation::{Read, SetSize, Write, WriteHeader};
        self.execute_operation(operation).await?;
        if !matches!(operation, Write { .. } | WriteHeader { .. } | Read { .. } | SetSize { .. }) {
            self.record_state();
        }
        Ok(())
    }

    async fn execute_operation(&mut self, operation: &Operation) -> Result<()> {
        match *operation {
            Operation::Open { name } => self.open_file(name),
            Operation::Rename { name, new_name } => {
                let result = self.directory.rename_file(name, new_name);
                let index = self.remove_name(name, result)?;
                self.names.extend(index.map(|index| (new_name.to_owned(), index)));
                Ok(())
            }
            Operation::Unlink { name } => {
                self.remove_name(name, self.directory.unlink_file(name)).map(drop)
            }
            _ if self.handles.is_empty() => Ok(()),
            Operation::Write { handle, offset, length, seed } => {
                let mut data = Random::new(seed).generate_bytes(length);
                if seed.is_multiple_of(2) {
                    data[length / 2..].fill(seed as u8);
                }
                self.write_bytes(handle, offset, data).await
            }
            Operation::WriteHeader { handle, block_size } => {
                let mut header = vec![0; 12_288];
                header[8..12].copy_from_slice(b"DUCK");
                header[4_136..4_144].copy_from_slice(&block_size.to_le_bytes());
                self.write_bytes(handle, Some(0), header).await
            }
            Operation::Read { handle, offset, length } => {
                let (file, model) = self.resolve_handle(handle);
                let segments = file.read_at(offset, length).await?;
                model.current.check_read("an open file", offset, length, &segments);
                Ok(())
            }
            Operation::SetSize { handle, size } => {
                let (file, model) = self.resolve_handle(handle);
                model.current.set_size(size);
                file.set_size(size).await
            }
            Operation::Flush { handle } => self.flush_file(handle).await,
            Operation::Close { handle } => {
                self.flush_file(handle).await?;
                self.handles.remove(handle % self.handles.len());
                Ok(())
            }
        }
    }

    fn open_file(&mut self, name: &str) -> Result<()> {
        let file = match self.directory.create_file(name) {
            Err(Error::AlreadyExists) if self.names.contains_key(name) => {
                self.directory.open_file(self.directory.find_file(name)?.id)?
            }
            result => {
                let file = result?;
                let previous = self.names.insert(name.to_owned(), self.files.len());
                assert!(previous.is_none(), "create_file replaced the existing file {name}");
                self.files.push(FileModel::new(&file.get_record(), &Content::default()));
                file
            }
        };
        self.handles.push((file, self.names[name]));
        Ok(())
    }

    /// Removes `name` from the model, given the `result` of removing it from the directory.
    fn remove_name(&mut self, name: &str, result: Result<()>) -> Result<Option<usize>> {
        match result {
            Err(Error::NotFound) if !self.names.contains_key(name) => Ok(None),
            result => result.map(|()| Some(self.names.remove(name).expect("the name existed"))),
        }
    }

    fn resolve_handle(&mut self, handle: usize) -> (&WritableFile, &mut FileModel) {
        let (file, index) = &self.handles[handle % self.handles.len()];
        (file, &mut self.files[*index])
    }

    async fn write_bytes(
        &mut self,
        handle: usize,
        offset: Option<u64>,
        data: Vec<u8>,
    ) -> Result<()> {
        let (file, model) = self.resolve_handle(handle);
        let offset = offset.unwrap_or(model.current.size);
        model.current.write_bytes(offset, &data);
        let Some(slot) = file.try_reserve_write(offset, data.len()) else {
            return file.write_at(offset, data.into()).await;
        };
        slot.fill(data.into());
        Ok(())
    }

    async fn flush_file(&mut self, handle: usize) -> Result<()> {
        let (file, model) = self.resolve_handle(handle);
        file.flush().await?;
        model.record_flush(&file.get_record());
        Ok(())
    }

    pub async fn close_files(&mut self) -> Result<()> {
        while !self.handles.is_empty() {
            self.apply_operation(&Operation::Close { handle: 0 }).await?;
        }
        Ok(())
    }

    /// Syncs the file `handle`, and applies `operations` while the sync is running.
    pub async fn sync_file(&mut self, handle: usize, operations: &[Operation]) -> Result<()> {
        let sync =
            ConcurrentSync { handle, operations: operations.to_vec(), delay: Duration::ZERO };
        self.sync_concurrently(&[sync]).await
    }

    /// Starts each of `syncs` without waiting for the earlier ones, and then waits for all.
    pub async fn sync_concurrently(&mut self, syncs: &[ConcurrentSync]) -> Result<()> {
        let (sender, receiver) = mpsc::unbounded();
        let start_syncs = async move {
            for ConcurrentSync { handle, operations, delay } in syncs {
                self.apply_operation(&Operation::Flush { handle: *handle }).await?;
                let directory = self.directory.clone();
                let sync = self.check_sync(async move { directory.sync_directory().await });
                let mut sync = Box::pin(maybe_done(sync));
                // The first poll requests the sync, and precedes the operations.
                _ = poll!(sync.as_mut());
                let finish = async move {
                    sync.as_mut().await;
                    sync.as_mut().take_output().expect("the sync has ended")
                };
                sender.unbounded_send(finish).expect("the receiver outlives the sender");
                for operation in operations {
                    self.apply_operation(operation).await?;
                }
                if !delay.is_zero() {
                    sleep(*delay).await;
                }
            }
            Ok(())
        };
        let results = receiver.buffer_unordered(syncs.len()).collect::<Vec<Result<()>>>();
        let (started, results) = join(start_syncs, results).await;
        results.into_iter().chain([started]).collect()
    }

    pub async fn sync_all_files(&mut self) -> Result<()> {
        // Open, like the files of `WritableDirectory::sync_all_files` while it stages their writes.
        let handle_count = self.handles.len();
        for &index in self.names.values() {
            self.handles.push((self.directory.open_file(self.files[index].id)?, index));
        }
        self.record_state();
        for (file, index) in self.handles.split_off(handle_count) {
            self.files[index].record_flush(&file.get_record());
        }
        self.record_state();
        self.check_sync(self.directory.sync_all_files()).await
    }

    /// Registers a sync of the last recorded state, and checks its result against the history.
    fn check_sync<F>(&self, sync: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>>,
    {
        let (world, process_id) = (self.node.get_world().clone(), self.node.get_id());
        let sync_id = world.checker.lock().start_sync(process_id);
        async move {
            let result = sync.await;
            world.checker.lock().finish_sync(process_id, sync_id, &result, world.get_time());
            result
        }
    }
}
