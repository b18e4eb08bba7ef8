//! The directory tree: lookups, listings, attributes, links and changes of names.

use std::time::{Duration, UNIX_EPOCH};

use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo};
use pailfs_engine::Version;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_vfs::{FileRecord, WritableDirectory, WritableFile};
use rustix::process::{getegid, geteuid};

use crate::attach_marker::SNAPSHOTS_PREFIX;
use crate::error::FuseResult;
use crate::handles::Handle;
use crate::inodes::{ControlFile, DataDirectory, Node, SHUTDOWN_FILE_NAME, STATUS_FILE_NAME};
use crate::open_databases::Change;
use crate::{Mount, Role};

/// Longer than any link target. Programs use a link's size only to size their buffer.
const LINK_SIZE: u64 = 32;
/// The target of the links while the mount has no files to show. A link must always resolve to a
/// directory: DuckDB otherwise keeps the unresolved path, and can open the database and its WAL in
/// different snapshots.
const UNAVAILABLE_NAME: &str = "unavailable";

/// The writer's files are under a path that no other mount ever has. DuckDB recreates its WAL by
/// path, so a process that outlives its mount would otherwise commit into the next one.
pub(crate) fn format_writer_name(directory: &WritableDirectory) -> String {
    directory.get_writer().get_snapshot().get_manifest().writer_id.to_string()
}

impl Mount {
    /// `ATTACH OR REPLACE` keeps a database whose resolved path is unchanged. With a plain path, a
    /// client would keep the descriptors of a dead mount until the writer's next commit.
    pub(crate) fn format_snapshots_name(&self) -> String {
        format!("{SNAPSHOTS_PREFIX}{:016x}", self.id)
    }

    fn list_root(&self) -> Vec<(String, Node)> {
        let snapshots_name = self.format_snapshots_name();
        let mut entries = vec![
            ("latest", Node::LatestLink),
            (STATUS_FILE_NAME, Node::Control(ControlFile::Status)),
        ];
        match self.get_role() {
            Role::Writer(_) => entries.push(("writers", Node::Container)),
            Role::Reader(_) => entries.extend([
                ("snapshots", Node::SnapshotsLink),
                (&snapshots_name, Node::Container),
                ("refresh", Node::RefreshLink),
                ("freshness.json", Node::Control(ControlFile::Freshness)),
            ]),
        }
        entries.into_iter().map(|(name, node)| (name.to_owned(), node)).collect()
    }

    pub(crate) fn list_children(
        &self,
        parent: Node,
        thread_id: u32,
    ) -> FuseResult<Vec<(String, Node)>> {
        let mut entries: Vec<(String, Node)> = match (parent, self.get_role()) {
            (Node::Root, _) => self.list_root(),
            // A recursive delete follows no link, so this keeps it away from the volume's files.
            // An empty listing would let a recursive copy succeed without them, and after EACCES
            // Python's `TemporaryDirectory` changes the mode and retries without end.
            (Node::Container, Role::Writer(_)) => return Err(Errno::EOPNOTSUPP.into()),
            (Node::Container, Role::Reader(snapshots)) => {
                let versions = snapshots.get_freshness().staleness_seconds.into_keys();
                versions
                    .map(|version| {
                        (version.to_string(), Node::Directory(DataDirectory::Snapshot(version)))
                    })
                    .collect()
            }
            (Node::Directory(_), Role::Writer(directory)) => directory
                .list_files()
                .into_iter()
                .map(|(name, file)| (name, Node::WriterFile(file.id)))
                .collect(),
            (Node::Directory(DataDirectory::Snapshot(version)), Role::Reader(snapshots)) => {
                let snapshot = self.record_read_error(snapshots.get_snapshot(version))?;
                let files = self.recovered_snapshots.list_files(&snapshot).into_iter();
                files.map(|(name, file)| (name, Node::SnapshotFile(version, file))).collect()
            }
            (Node::SpillDirectory(_), _) => Vec::new(),
            (Node::Unavailable, _) => return Err(Errno::EIO.into()),
            _ => return Err(Errno::ENOTDIR.into()),
        };
        entries.extend(self.spill.lock().list_children(parent, thread_id));
        Ok(entries)
    }

    pub(crate) fn find_child(&self, parent: Node, name: &str, thread_id: u32) -> FuseResult<Node> {
        match (parent, self.get_role()) {
            (Node::Root, _) if name == SHUTDOWN_FILE_NAME => {
                Ok(Node::Control(ControlFile::Shutdown))
            }
            (Node::Root, _) if name == UNAVAILABLE_NAME => Ok(Node::Unavailable),
            // After ENOENT, a client of an earlier mount would take its WAL for absent.
            (Node::Root, _)
                if name.starts_with(SNAPSHOTS_PREFIX) && name != self.format_snapshots_name() =>
            {
                Err(Errno::EIO.into())
            }
            (Node::Container, Role::Writer(directory)) => {
                let is_own_name = name == format_writer_name(directory);
                Ok(is_own_name
                    .then_some(Node::Directory(DataDirectory::Writer))
                    .ok_or(Errno::ENOENT)?)
            }
            (Node::Container, Role::Reader(snapshots)) => {
                let version =
                    name.parse().ok().map(Version).filter(|version| version.to_string() == name);
                let version = version.ok_or(Errno::ENOENT)?;
                match snapshots.get_snapshot(version) {
                    Err(pailfs_vfs::Error::NotFound) => Err(Errno::ENOENT.into()),
                    // A released snapshot still resolves, and the lookups in it fail.
                    _ => Ok(Node::Directory(DataDirectory::Snapshot(version))),
                }
            }
            _ => {
                let child = self
                    .list_children(parent, thread_id)?
                    .into_iter()
                    .find(|(child_name, _)| child_name == name);
                Ok(child.ok_or(Errno::ENOENT)?.1)
            }
        }
    }

    /// Gives the kernel a reference to `node`, and returns its attributes.
    pub(crate) fn register_node(&self, node: Node) -> FuseResult<FileAttr> {
        let attributes = self.get_attributes(INodeNo(0), node)?;
        Ok(FileAttr { ino: self.inodes.lock().add_lookup(node), ..attributes })
    }

    pub(crate) fn get_attributes(&self, number: INodeNo, node: Node) -> FuseResult<FileAttr> {
        let describe =
            |file: FileRecord| (file.size, UNIX_EPOCH + Duration::from_nanos(file.modified_at));
        let (size, time) = match (node, self.get_role()) {
            (Node::SnapshotFile(_, file), _) => describe(file),
            (Node::WriterFile(file_id), Role::Writer(directory)) => {
                describe(directory.get_record(file_id)?)
            }
            (Node::SpillFile(id), _) => {
                let metadata = self.spill.lock().get_file(id)?.metadata()?;
                (metadata.len(), metadata.modified()?)
            }
            (Node::LatestLink | Node::RefreshLink | Node::SnapshotsLink, _) => {
                (LINK_SIZE, self.config.started_at)
            }
            _ => (0, self.config.started_at),
        };
        let kind = node.get_file_type();
        let permissions = match node {
            Node::WriterFile(_) | Node::SpillFile(_) | Node::Control(ControlFile::Shutdown) => {
                0o600
            }
            _ if kind == FileType::RegularFile => 0o400,
            _ => 0o700,
        };
        Ok(FileAttr {
            ino: number,
            size,
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm: permissions,
            nlink: 1,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: MAX_CHUNK_BYTES,
            flags: 0,
        })
    }

    /// `ATTACH OR REPLACE` keeps an open database whose resolved path is unchanged, and sends no read
    /// that could fail after a takeover. So while a file is open read-only, the link is checked
    /// like a read. See journal/bugs/read-only-client-of-a-fenced-mount-stays-stale.md.
    async fn choose_writer_target(&self, directory: &WritableDirectory) -> String {
        if !self.config.accepts_duckdb_faults && !self.read_handles.is_empty() {
            let result = directory.get_writer().wait_for_confirmation().await;
            if self.record_read_error(result.map_err(Into::into)).is_err() {
                return UNAVAILABLE_NAME.to_owned();
            }
        }
        format!("writers/{}", format_writer_name(directory))
    }

    pub(crate) async fn read_link(&self, node: Node) -> FuseResult<String> {
        let version = match (node, self.get_role()) {
            (Node::LatestLink, Role::Writer(directory)) => {
                return Ok(self.choose_writer_target(directory).await);
            }
            (Node::SnapshotsLink, _) => return Ok(self.format_snapshots_name()),
            (Node::LatestLink | Node::RefreshLink, Role::Reader(snapshots)) => {
                self.snapshot_links.choose_target(snapshots, node == Node::RefreshLink).await
            }
            _ => return Err(Errno::EINVAL.into()),
        };
        Ok(match self.record_read_error(version) {
            Ok(version) => format!("snapshots/{version}"),
            Err(_) => UNAVAILABLE_NAME.to_owned(),
        })
    }

    /// Returns the writer's directory if `parent` is it. A writer reports a refusal in its status.
    fn get_writable_directory(
        &self,
        parent: Node,
    ) -> FuseResult<&std::sync::Arc<WritableDirectory>> {
        let Role::Writer(directory) = self.get_role() else { return Err(Errno::EROFS.into()) };
        let result = match parent {
            Node::Directory(_) => Ok(directory),
            _ => Err("a path lacks latest/: only the files in MOUNTPOINT/latest/ are writable"),
        };
        self.get_volume().record_outcome("write_path", &result);
        result.map_err(|_| Errno::EROFS.into())
    }

    /// Also returns a volume's file as open, since an idle publish omits it only while it is.
    pub(crate) async fn create_file(
        &self,
        parent: Node,
        name: &str,
        thread_id: u32,
    ) -> FuseResult<(Node, Option<WritableFile>)> {
        if let Node::SpillDirectory(_) = parent {
            let node = self.spill.lock().create_file(
                parent,
                name,
                thread_id,
                &self.config.spill_directory,
            )?;
            return Ok((node, None));
        }
        self.check_change(parent, name, Change::Name, thread_id).await?;
        let file = self.get_writable_directory(parent)?.create_file(name)?;
        Ok((Node::WriterFile(file.get_record().id), Some(file)))
    }

    /// Sets the size of the file `number`, through `handle` or by path.
    pub(crate) async fn truncate_file(
        &self,
        number: INodeNo,
        handle: Option<FileHandle>,
        size: u64,
        thread_id: u32,
    ) -> FuseResult<()> {
        let file = match handle {
            Some(handle) => self.get_handle(handle)?,
            None => self.open_file(number, true).await?,
        };
        if let (Handle::Writable(old_file), Role::Writer(directory)) = (&file, self.get_role())
            && let Some(name) = directory.find_name(old_file.get_record().id)
        {
            let parent = Node::Directory(DataDirectory::Writer);
            self.check_change(parent, &name, Change::Truncation(handle), thread_id).await?;
            if let Some(new_file) = self.replace_database(directory, &name, size).await? {
                new_file.set_size(0).await?;
                // The kernel sends O_TRUNC as a truncation by path, but a close follows that one.
                if !self.is_file_open(new_file.get_record().id) {
                    new_file.flush().await?;
                }
                return Ok(());
            }
        }
        file.set_size(size).await?;
        if handle.is_none() {
            // No close follows a truncation by path.
            file.flush().await?;
        }
        Ok(())
    }

    pub(crate) fn create_directory(&self, parent: Node, name: &str) -> FuseResult<Node> {
        let mut spill = self.spill.lock();
        if let Role::Reader(snapshots) = self.get_role() {
            // A client that is killed leaves its spill files behind.
            let retained = snapshots.get_freshness().staleness_seconds;
            spill.remove_subtrees(|node| {
                matches!(node, Node::Directory(DataDirectory::Snapshot(version)) if !retained.contains_key(&version))
            });
        }
        spill.create_directory(parent, name)
    }

    pub(crate) async fn remove_child(
        &self,
        parent: Node,
        name: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        self.check_change(parent, name, Change::Name, thread_id).await?;
        self.check_wal_unlink(parent, name, thread_id)?;
        match self.find_child(parent, name, thread_id)? {
            Node::SpillDirectory(_) | Node::SpillFile(_) => {
                self.spill.lock().remove_child(parent, name, thread_id)
            }
            _ => Ok(self.get_writable_directory(parent)?.unlink_file(name)?),
        }
    }

    pub(crate) async fn rename_child(
        &self,
        parent: Node,
        name: &str,
        new_parent: Node,
        new_name: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        self.check_change(parent, name, Change::Name, thread_id).await?;
        self.check_change(new_parent, new_name, Change::Name, thread_id).await?;
        match (self.find_child(parent, name, thread_id)?, new_parent) {
            (Node::SpillFile(_), Node::SpillDirectory(_)) => {
                self.spill.lock().rename_file(parent, name, new_parent, new_name, thread_id)
            }
            (Node::SpillFile(_) | Node::SpillDirectory(_), _) | (_, Node::SpillDirectory(_)) => {
                Err(Errno::EXDEV.into())
            }
            (Node::WriterFile(_), _) => {
                Ok(self.get_writable_directory(new_parent)?.rename_file(name, new_name)?)
            }
            _ => Err(Errno::EROFS.into()),
        }
    }
}
