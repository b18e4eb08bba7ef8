//! What an inode number stands for, for as long as the kernel remembers it.

use std::collections::HashMap;

use fuser::{Errno, FileType, INodeNo};
use pailfs_engine::{FileId, Version};
use pailfs_vfs::FileRecord;

use crate::error::FuseResult;

/// The file in a mount's root that holds its status.
pub const STATUS_FILE_NAME: &str = "status.json";
/// The unlisted file in a mount's root that ends the mount when it is opened for writing. It
/// then reads as the error of the final sync, or as empty.
pub const SHUTDOWN_FILE_NAME: &str = ".shutdown";

/// A generated file in the root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ControlFile {
    Status,
    Freshness,
    Shutdown,
}

/// A directory that holds a volume's files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum DataDirectory {
    Writer,
    Snapshot(Version),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Node {
    Root,
    LatestLink,
    RefreshLink,
    SnapshotsLink,
    Control(ControlFile),
    /// `writers` or `snapshots-<mount id>`.
    Container,
    Directory(DataDirectory),
    /// A directory in which every lookup fails.
    Unavailable,
    WriterFile(FileId),
    SnapshotFile(Version, FileRecord),
    SpillDirectory(u64),
    SpillFile(u64),
}

impl Node {
    pub fn get_file_type(&self) -> FileType {
        match self {
            Self::Root
            | Self::Container
            | Self::Unavailable
            | Self::Directory(_)
            | Self::SpillDirectory(_) => FileType::Directory,
            Self::LatestLink | Self::RefreshLink | Self::SnapshotsLink => FileType::Symlink,
            Self::Control(_)
            | Self::WriterFile(_)
            | Self::SnapshotFile(..)
            | Self::SpillFile(_) => FileType::RegularFile,
        }
    }
}

struct Inode {
    node: Node,
    lookup_count: u64,
}

pub(crate) struct InodeTable {
    inodes: HashMap<INodeNo, Inode>,
    numbers: HashMap<Node, INodeNo>,
    next_number: u64,
}

impl Default for InodeTable {
    fn default() -> Self {
        let mut table =
            Self { inodes: HashMap::new(), numbers: HashMap::new(), next_number: INodeNo::ROOT.0 };
        table.add_lookup(Node::Root);
        table
    }
}

impl InodeTable {
    pub fn get_node(&self, number: INodeNo) -> FuseResult<Node> {
        Ok(self.inodes.get(&number).ok_or(Errno::ESTALE)?.node)
    }

    pub fn find_number(&self, node: &Node) -> Option<INodeNo> {
        self.numbers.get(node).copied()
    }

    /// Makes the inode of `old_node` stand for `new_node`.
    pub fn replace_node(&mut self, old_node: Node, new_node: Node) {
        if let Some(number) = self.numbers.remove(&old_node) {
            self.numbers.insert(new_node, number);
            self.inodes.entry(number).and_modify(|inode| inode.node = new_node);
        }
    }

    /// Counts a reference by the kernel.
    pub fn add_lookup(&mut self, node: Node) -> INodeNo {
        let number = *self.numbers.entry(node).or_insert_with(|| {
            self.next_number += 1;
            INodeNo(self.next_number - 1)
        });
        let inode = self.inodes.entry(number).or_insert(Inode { node, lookup_count: 0 });
        inode.lookup_count += 1;
        number
    }

    /// Drops `count` references, and returns the node if they were the last.
    pub fn forget(&mut self, number: INodeNo, count: u64) -> Option<Node> {
        let inode = self.inodes.get_mut(&number)?;
        inode.lookup_count = inode.lookup_count.saturating_sub(count);
        let node = inode.node;
        (inode.lookup_count == 0 && node != Node::Root).then(|| {
            self.inodes.remove(&number);
            self.numbers.remove(&node);
            node
        })
    }
}
