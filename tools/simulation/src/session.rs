//! Applies each file operation to a real writer and to the model, and compares the results.

use std::collections::BTreeMap;
use std::sync::Arc;

use pailfs_engine::Epoch;
use pailfs_vfs::{Error, Result, WritableDirectory, WritableFile};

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

#[derive(Default)]
struct FileModel {
    current: Content,
    /// The content at the last flush, which the next sync of any file publishes.
    flushed: Content,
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
        let directory = WritableDirectory::open(&node.volume).await?;
        let snapshot = directory.get_writer().get_snapshot();
        let manifest = snapshot.get_manifest();
        let published = node.get_world().checker.lock().get_files(manifest.version);
        let create_model = |c: &Content| FileModel { current: c.clone(), flushed: c.clone() };
        let session = Self {
            node: node.clone(),
            directory,
            epoch: manifest.epoch,
            names: published.keys().cloned().zip(0..).collect(),
            handles: Vec::new(),
            files: published.values().map(create_model).collect(),
        };
        session.check_listing();
        Ok(session)
    }

    fn collect_files(&self, select: impl Fn(&FileModel) -> &Content) -> Files {
        let to_entry =
            |(name, &index): (&String, &usize)| (name.clone(), select(&self.files[index]).clone());
        self.names.iter().map(to_entry).collect()
    }

    fn check_listing(&self) {
        let listing = self.directory.list_files();
        let expected = self.collect_files(|file| &file.current);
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
                self.files.push(FileModel::default());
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
        model.flushed = model.current.clone();
        file.flush().await
    }

    pub async fn close_files(&mut self) -> Result<()> {
        while !self.handles.is_empty() {
            self.apply_operation(&Operation::Close { handle: 0 }).await?;
        }
        Ok(())
    }

    /// Syncs the file `handle`, and applies `concurrent_operations` while the sync is running.
    pub async fn sync_file(
        &mut self,
        handle: usize,
        concurrent_operations: &[Operation],
    ) -> Result<()> {
        self.apply_operation(&Operation::Flush { handle }).await?;
        let directory = self.directory.clone();
        let sync = self.check_sync(async move { directory.sync_directory().await });
        // The first poll of the sync determines its content, and precedes the operations.
        let (synced, applied) = futures::future::join(sync, async {
            for operation in concurrent_operations {
                self.apply_operation(operation).await?;
            }
            Ok(())
        })
        .await;
        synced.and(applied)
    }

    pub async fn sync_all_files(&mut self) -> Result<()> {
        for &index in self.names.values() {
            self.files[index].flushed = self.files[index].current.clone();
        }
        self.check_sync(self.directory.sync_all_files()).await
    }

    /// Registers the content that `sync` must publish, and checks its result against the history.
    fn check_sync<F>(&self, sync: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>>,
    {
        let (world, process_id) = (self.node.get_world().clone(), self.node.get_id());
        let files = self.collect_files(|file| &file.flushed);
        world.checker.lock().start_sync(process_id, self.epoch, files);
        async move {
            let result = sync.await;
            world.checker.lock().finish_sync(process_id, &result, world.get_time());
            result
        }
    }
}
