//! A FUSE file system that does no work. What it costs is the kernel's share of direct I/O.
//!
//! It is one file, which serves reads from memory and discards writes. The program prints a line
//! once the file is mounted, and unmounts it when standard input closes.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use clap::Parser;
use fuser::{
    Config, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyOpen, ReplyWrite, Request,
    Session, WriteFlags,
};

#[derive(Parser)]
struct Arguments {
    /// The file whose content is served.
    source: PathBuf,
    /// The regular file to mount over.
    mountpoint: PathBuf,
    /// The number of threads that serve requests.
    #[arg(long)]
    thread_count: usize,
}

struct MemoryFile(Vec<u8>);

impl Filesystem for MemoryFile {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .add_capabilities(InitFlags::FUSE_MAX_PAGES)
            .map_err(|_| io::Error::other("the kernel lacks FUSE_MAX_PAGES"))
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino: number,
            size: self.0.len() as u64,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 0,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let rest = self.0.get(offset as usize..).unwrap_or_default();
        reply.data(&rest[..rest.len().min(size as usize)]);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        reply.written(data.len() as u32);
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { source, mountpoint, thread_count } = Arguments::parse();
    let mut config = Config::default();
    config.n_threads = Some(thread_count);
    let session = Session::new(MemoryFile(std::fs::read(source)?), mountpoint, &config)?.spawn()?;
    println!("mounted");
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(session.umount_and_join()?)
}
