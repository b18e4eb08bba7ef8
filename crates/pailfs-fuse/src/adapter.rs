//! Translates FUSE requests into calls on a [`Mount`].
//!
//! File locks are not handled here, so the kernel keeps them local to the mount.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs,
    ReplyWrite, Request, RequestId, SecurityContext, SetAttr, WriteFlags,
};
use futures::FutureExt;
use pailfs_duckdb::database_file::HEADER_BYTES;
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_vfs::{Client, MAX_FILE_COUNT, MAX_NAME_BYTES};
use rustix::fs::OFlags;
use tokio::task::AbortHandle;

use crate::error::{FuseError, FuseResult};
use crate::handles::Handle;
use crate::inodes::Node;
use crate::interrupts::WaitingReads;
use crate::release_guard::PathRequest;
use crate::{Mount, Role};

/// Attributes change only through the kernel, or never.
const ATTRIBUTE_TTL: Duration = Duration::from_secs(60);
/// The kernel's default of 16 would limit how many reads are in flight.
const MAX_BACKGROUND_REQUESTS: u16 = 1024;
const MAX_WRITE_BYTES: u32 = 1 << 20;
const STATFS_BLOCK_BYTES: u32 = 4096;
/// A bucket has no capacity, so `df` shows 1 PiB.
const STATFS_BLOCK_COUNT: u64 = (1 << 50) / STATFS_BLOCK_BYTES as u64;
/// For directory entries that the kernel has not looked up yet.
const UNKNOWN_INODE: INodeNo = INodeNo(u32::MAX as u64);

pub(crate) struct Adapter {
    /// Set before the first request is read.
    pub mount: Arc<OnceLock<Arc<Mount>>>,
    pub runtime: tokio::runtime::Handle,
    pub waiting_reads: WaitingReads,
}

/// Sends `$result` as an error, or binds its value and evaluates `$send`.
macro_rules! send_reply {
    ($reply:ident, $result:expr, $value:pat => $send:expr) => {
        match $result {
            Ok($value) => $send,
            Err(FuseError(errno)) => $reply.error(errno),
        }
    };
}

fn decode_name(name: &OsStr) -> FuseResult<&str> {
    Ok(name.to_str().ok_or(Errno::EILSEQ)?)
}

/// Only the names in the root are cached: a released snapshot must fail its next lookup.
fn choose_entry_ttl(parent: INodeNo) -> Duration {
    if parent == INodeNo::ROOT { ATTRIBUTE_TTL } else { Duration::ZERO }
}

impl Adapter {
    fn get_mount(&self) -> &Arc<Mount> {
        self.mount.get().expect("requests are read only once the volume is open")
    }

    fn get_node(&self, number: INodeNo) -> FuseResult<Node> {
        self.get_mount().inodes.lock().get_node(number)
    }

    /// Returns the directory `parent` and a copy of `name`, for a request that can wait.
    fn decode_entry(&self, parent: INodeNo, name: &OsStr) -> FuseResult<(Node, String)> {
        Ok((self.get_node(parent)?, decode_name(name)?.to_owned()))
    }

    /// Runs a request on this thread until it has to wait, and the rest on the runtime. A cache
    /// hit thus costs no thread switch, and a miss blocks no thread. Returns the task, if any.
    fn run_request<F: Future<Output = ()> + Send + 'static>(
        &self,
        start: impl FnOnce(Arc<Mount>) -> F,
    ) -> Option<AbortHandle> {
        let _runtime = self.runtime.enter();
        let mut request = Box::pin(start(self.get_mount().clone()));
        let is_waiting = request.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending();
        is_waiting.then(|| self.runtime.spawn(request).abort_handle())
    }

    /// Registers the child `name` of `parent` that `get_child` finds or creates.
    fn resolve_child(
        &self,
        parent: INodeNo,
        name: &OsStr,
        get_child: impl FnOnce(&Mount, Node, &str) -> FuseResult<Node>,
    ) -> FuseResult<FileAttr> {
        let (mount, parent) = (self.get_mount(), self.get_node(parent)?);
        mount.register_node(get_child(mount, parent, decode_name(name)?)?)
    }

    fn remove_child(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (entry, thread_id) = (self.decode_entry(parent, name), request.pid());
        self.run_request(|mount| async move {
            let result = async {
                let (parent, name) = entry?;
                mount.remove_child(parent, &name, thread_id).await
            };
            send_reply!(reply, mount.guard_result(result.await), () => reply.ok());
        });
    }
}

/// Without cached attributes, a `stat` sends its own request, which an open or an unlink does not.
fn choose_attribute_ttl(mount: &Mount, number: INodeNo) -> Duration {
    let node = mount.inodes.lock().get_node(number);
    let is_unrecovered = node.is_ok_and(|node| {
        mount.find_unrecovered_name(node).is_some() || mount.find_abandoned_database(node).is_some()
    });
    if is_unrecovered { Duration::ZERO } else { ATTRIBUTE_TTL }
}

fn send_entry(mount: &Mount, reply: ReplyEntry, parent: INodeNo, result: FuseResult<FileAttr>) {
    send_reply!(reply, result, attributes => {
        let attribute_ttl = choose_attribute_ttl(mount, attributes.ino);
        reply.entry_with_ttls(&attribute_ttl, &choose_entry_ttl(parent), &attributes, Generation(0));
    });
}

impl Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let unsupported = |_| io::Error::other("the kernel's FUSE limits are too low");
        config.set_max_write(MAX_WRITE_BYTES).map_err(|limit| unsupported(limit.into()))?;
        config
            .set_max_background(MAX_BACKGROUND_REQUESTS)
            .map_err(|limit| unsupported(u64::from(limit)))?;
        // Without large requests, the kernel would split the write of a block.
        config
            .add_capabilities(InitFlags::FUSE_MAX_PAGES | InitFlags::FUSE_PARALLEL_DIROPS)
            .map_err(|_| unsupported(0))
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.waiting_reads.interrupt(request_id)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (entry, thread_id) = (self.decode_entry(parent, name), request.pid());
        let task = self.run_request(|mount| async move {
            let result = async {
                let (parent, name) = entry?;
                if parent != Node::Root {
                    mount.release_guard.record_lookup(thread_id);
                }
                mount.prepare_snapshot(parent, Some(&name)).await?;
                if let Node::Directory(directory) = parent {
                    let is_starting = mount.startup_guard.is_active();
                    mount.read_handles.check_lookup(directory, &name, thread_id, is_starting)?;
                    mount.check_header_at_lookup(&name, thread_id).await?;
                    if is_wal_name(&name) {
                        mount.check_wal_link(thread_id)?;
                        mount.admit_forked_client(thread_id)?;
                    } else {
                        mount.startup_guard.record_access(parent, thread_id);
                    }
                }
                let node = mount.find_child(parent, &name, thread_id)?;
                mount.size_reports.record_lookup(node, thread_id);
                mount.register_node(node)
            };
            send_entry(&mount, reply, parent, result.await);
        });
        self.waiting_reads.insert(request, task);
    }

    fn forget(&self, _: &Request, number: INodeNo, count: u64) {
        let forgotten = self.get_mount().inodes.lock().forget(number, count);
        forgotten.inspect(|&node| self.get_mount().spill.lock().forget_node(node));
    }

    fn getattr(&self, request: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (node, thread_id) = (self.get_node(number), request.pid());
        let task = self.run_request(|mount| async move {
            let result = async {
                let node = node?;
                mount.prepare_stat(node, thread_id).await;
                mount.record_stat(node, thread_id);
                mount.get_attributes(number, node)
            };
            send_reply!(reply, result.await, attributes => reply.attr(&ATTRIBUTE_TTL, &attributes));
        });
        self.waiting_reads.insert(request, task);
    }

    /// Only the size is stored. Other changes succeed without effect, so that `cp -p` works.
    fn setattr(
        &self,
        request: &Request,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (node, thread_id) = (self.get_node(number), request.pid());
        self.run_request(|mount| async move {
            let result = async {
                if let Some(size) = changes.size {
                    mount.truncate_file(number, handle, size, thread_id).await?;
                }
                mount.get_attributes(number, node?)
            };
            send_reply!(reply, mount.guard_result(result.await), attributes => reply.attr(&ATTRIBUTE_TTL, &attributes));
        });
    }

    fn access(&self, request: &Request, _: INodeNo, _: AccessFlags, reply: ReplyEmpty) {
        self.get_mount().record_path_request(PathRequest::Access, request.pid());
        reply.ok();
    }

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        let (node, thread_id) = (self.get_node(number), request.pid());
        let is_changing = matches!(node, Ok(Node::LatestLink | Node::RefreshLink));
        let task = self.run_request(|mount| async move {
            send_reply!(reply, async { mount.read_link(node?).await }.await, target => {
                if is_changing {
                    mount.record_path_request(PathRequest::ReadLink, thread_id);
                }
                reply.data(target.as_bytes());
            });
        });
        self.waiting_reads.insert(request, task);
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let result = self.resolve_child(parent, name, Mount::create_directory);
        send_entry(self.get_mount(), reply, parent, result);
    }

    fn symlink(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EPERM);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_child(request, parent, name, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_child(request, parent, name, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        // The kernel itself refuses RENAME_NOREPLACE if the target exists.
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let source = self.decode_entry(parent, name);
        let (target, thread_id) = (self.decode_entry(new_parent, new_name), request.pid());
        self.run_request(|mount| async move {
            let result = async {
                let ((parent, name), (new_parent, new_name)) = (source?, target?);
                mount.rename_child(parent, &name, new_parent, &new_name, thread_id).await
            };
            send_reply!(reply, mount.guard_result(result.await), () => reply.ok());
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (entry, thread_id) = (self.decode_entry(parent, name), request.pid());
        self.run_request(|mount| async move {
            let result = async {
                let (parent, name) = entry?;
                let (node, _file) = mount.create_file(parent, &name, thread_id).await?;
                let attributes = mount.register_node(node)?;
                let opened = mount.open_handle(attributes.ino, flags.acc_mode(), thread_id).await?;
                Ok((attributes, opened))
            };
            send_reply!(reply, mount.guard_result(result.await), (attributes, (handle, flags)) => {
                reply.created_with_ttls(&ATTRIBUTE_TTL, &Duration::ZERO, &attributes, Generation(0), handle, flags);
            });
        });
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        flags: OpenFlags,
        _: bool,
        reply: ReplyOpen,
    ) {
        let thread_id = request.pid();
        self.run_request(|mount| async move {
            let result = mount.open_handle(number, flags.acc_mode(), thread_id).await;
            send_reply!(reply, mount.guard_result(result), (handle, flags) => reply.opened(handle, flags));
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let thread_id = request.pid();
        let task = self.run_request(|mount| async move {
            if let Err(FuseError(errno)) = mount.check_release(handle, offset, size) {
                return reply.error(errno);
            }
            // A reader that starts with the magic bytes reuses no header.
            let is_reader = matches!(mount.get_role(), Role::Reader(_));
            if offset >= if is_reader { HEADER_BYTES.into() } else { 1 }
                && let Err(FuseError(errno)) = mount.check_prefetched_header(handle).await
            {
                return reply.error(errno);
            }
            let (length, client) = (size as usize, Client::MountHandle(handle.0));
            let result = async { mount.read_file(mount.get_handle(handle)?, offset, length, client).await };
            let result = result.await.inspect_err(|_| {
                mount.admit_forked_client(thread_id).unwrap_or(());
                mount.guarded_handles.kill_clients(Some(handle), "a read of the database failed");
            });
            send_reply!(reply, result, segments => {
                if offset == 0 {
                    mount.record_header_read(handle, &segments, thread_id);
                }
                reply.data_vectored(&segments.iter().map(|segment| IoSlice::new(segment)).collect::<Vec<_>>());
            });
        });
        self.waiting_reads.insert(request, task);
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        // With direct I/O, the kernel sends no sync after an O_SYNC or O_DSYNC write.
        let is_synchronous = OFlags::from_bits_retain(flags.0 as u32).intersects(OFlags::SYNC);
        let length = data.len() as u32;
        self.get_mount().read_write_handles.record_write(handle, offset);
        if !is_synchronous
            && !self.get_mount().guarded_handles.is_inspected(handle, offset)
            && let Ok(Handle::Writable(file)) = self.get_mount().get_handle(handle)
            && let Some(slot) = file.try_reserve_write(offset, data.len())
        {
            // The copy and the wake-up of a task overlap the caller's next write.
            reply.written(length);
            let _runtime = self.runtime.enter();
            slot.fill(Bytes::copy_from_slice(data));
            return;
        }
        let (data, thread_id) = (Bytes::copy_from_slice(data), request.pid());
        self.run_request(|mount| async move {
            let result = async {
                mount.write_file(handle, offset, data, thread_id).await?;
                if is_synchronous {
                    mount.sync_file(handle).await?;
                }
                Ok(())
            };
            send_reply!(reply, mount.guard_result(result.await), () => reply.written(length));
        });
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        reply: ReplyEmpty,
    ) {
        let thread_id = request.pid();
        self.get_mount().guarded_handles.record_close(handle, thread_id);
        self.run_request(|mount| async move {
            let result = mount.close_descriptor(handle, thread_id);
            send_reply!(reply, mount.guard_result(result.await), () => reply.ok());
        });
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.run_request(|mount| async move {
            send_reply!(reply, mount.guard_result(mount.sync_file(handle).await), () => reply.ok());
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.get_mount().release_handle(handle);
        reply.ok();
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (node, thread_id) = (self.get_node(number), request.pid());
        let task = self.run_request(|mount| async move {
            let result = async {
                let node = node?;
                mount.prepare_snapshot(node, None).await?;
                mount.startup_guard.record_access(node, thread_id);
                mount.prepare_listing(node, thread_id).await;
                let mut entries = vec![(".".to_owned(), node), ("..".to_owned(), Node::Root)];
                entries.extend(mount.list_children(node, thread_id)?);
                mount.insert_handle(Handle::Directory(entries.into()))
            };
            send_reply!(reply, result.await, handle => reply.opened(handle, FopenFlags::empty()));
        });
        self.waiting_reads.insert(request, task);
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let Ok(Handle::Directory(entries)) = self.get_mount().get_handle(handle) else {
            return reply.error(Errno::EBADF);
        };
        for (next_offset, (name, node)) in (1..).zip(&*entries).skip(offset as usize) {
            let number = self.get_mount().inodes.lock().find_number(node).unwrap_or(UNKNOWN_INODE);
            let file_type: FileType = node.get_file_type();
            if reply.add(number, next_offset, file_type, name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.get_mount().release_handle(handle);
        reply.ok();
    }

    fn fsyncdir(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let (Ok(Node::Directory(_)), Role::Writer(directory)) =
            (self.get_node(number), self.get_mount().get_role().clone())
        else {
            return reply.ok();
        };
        self.run_request(|_| async move {
            send_reply!(reply, directory.sync_directory().await.map_err(FuseError::from), () => reply.ok());
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let files = self.get_mount().get_role().list_files();
        let used_blocks: u64 =
            files.iter().map(|(_, file)| file.size.div_ceil(STATFS_BLOCK_BYTES.into())).sum();
        let free_blocks = STATFS_BLOCK_COUNT.saturating_sub(used_blocks);
        let (file_limit, free_files) =
            (MAX_FILE_COUNT as u64, MAX_FILE_COUNT.saturating_sub(files.len()) as u64);
        let (block_bytes, name_bytes) = (STATFS_BLOCK_BYTES, MAX_NAME_BYTES as u32);
        reply.statfs(
            STATFS_BLOCK_COUNT,
            free_blocks,
            free_blocks,
            file_limit,
            free_files,
            block_bytes,
            name_bytes,
            block_bytes,
        );
    }
}
