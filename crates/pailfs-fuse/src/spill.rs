//! DuckDB's spill directories: local, private to the mount, and never published.
//!
//! The files have no name on the local disk, so a killed mount leaves nothing behind.
//!
//! Before 2.0, DuckDB uses the same file names in every process. So each of its files exists only for
//! the process that has created it, and is deleted after that process's exit.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use fuser::Errno;
use pailfs_duckdb::file_names::SPILL_SUFFIX;
use pailfs_vfs::restore_private_directory;

use crate::client_process::find_process_id;
use crate::error::FuseResult;
use crate::inodes::Node;

const DUCKDB_FILE_PREFIX: &str = "duckdb_temp_";
/// DuckDB closes such a file until it needs the content. It keeps its other files open.
const DUCKDB_BLOCK_SUFFIX: &str = ".block";
/// The id that all processes share which `/proc` does not identify.
const UNKNOWN_PROCESS_ID: u32 = 0;

struct SpillEntry {
    parent: Node,
    name: String,
    node: Node,
    /// The only process that sees the entry.
    owner_id: Option<u32>,
}

#[derive(Default)]
pub(crate) struct SpillTree {
    entries: Vec<SpillEntry>,
    files: BTreeMap<u64, Arc<File>>,
    /// Each directory with the processes that have spilled into it.
    directory_users: HashSet<(Node, u32)>,
    next_id: u64,
}

fn identify_process(thread_id: u32) -> u32 {
    find_process_id(thread_id).unwrap_or(UNKNOWN_PROCESS_ID)
}

impl SpillTree {
    /// Returns the children of `parent` that the process of `thread_id` sees.
    pub fn list_children(&self, parent: Node, thread_id: u32) -> Vec<(String, Node)> {
        let process_id = LazyCell::new(|| identify_process(thread_id));
        self.entries
            .iter()
            .filter(|entry| entry.parent == parent)
            .filter(|entry| entry.owner_id.is_none_or(|id| id == *process_id))
            .map(|entry| (entry.name.clone(), entry.node))
            .collect()
    }

    fn find_child(&self, parent: Node, name: &str, thread_id: u32) -> Option<Node> {
        let mut children = self.list_children(parent, thread_id).into_iter();
        children.find_map(|(child_name, node)| (child_name == name).then_some(node))
    }

    pub fn get_file(&self, id: u64) -> FuseResult<Arc<File>> {
        Ok(self.files.get(&id).ok_or(Errno::ENOENT)?.clone())
    }

    /// Whether a process that the mount cannot tell from others may need the content of the file `id`.
    pub fn is_used_by_unknown_process(&self, id: u64) -> bool {
        let entry = self.entries.iter().find(|entry| entry.node == Node::SpillFile(id));
        entry.zip(self.files.get(&id)).is_some_and(|(entry, file)| {
            let has_content = || file.metadata().is_ok_and(|metadata| metadata.len() > 0);
            entry.owner_id == Some(UNKNOWN_PROCESS_ID)
                && (Arc::strong_count(file) > 1
                    || entry.name.ends_with(DUCKDB_BLOCK_SUFFIX) && has_content())
        })
    }

    fn insert_child(
        &mut self,
        parent: Node,
        name: &str,
        owner_id: Option<u32>,
        create_node: fn(u64) -> Node,
    ) -> FuseResult<Node> {
        let key = (parent, name, owner_id);
        if self.entries.iter().any(|entry| (entry.parent, &*entry.name, entry.owner_id) == key) {
            return Err(Errno::EEXIST.into());
        }
        self.next_id += 1;
        let node = create_node(self.next_id);
        self.entries.push(SpillEntry { parent, name: name.to_owned(), node, owner_id });
        Ok(node)
    }

    /// Deletes the files of the processes that have exited.
    fn remove_orphaned_files(&mut self) {
        let exited_users =
            self.directory_users.extract_if(|(_, id)| find_process_id(*id).is_none());
        let exited_ids: Vec<Option<u32>> = exited_users.map(|(_, id)| Some(id)).collect();
        let orphans: Vec<SpillEntry> =
            self.entries.extract_if(.., |entry| exited_ids.contains(&entry.owner_id)).collect();
        orphans.iter().for_each(|entry| self.forget_node(entry.node));
    }

    /// Any other directory would look durable and not be, so only `*.tmp` can be created.
    pub fn create_directory(&mut self, parent: Node, name: &str) -> FuseResult<Node> {
        match parent {
            Node::Directory(_) if name.ends_with(SPILL_SUFFIX) => {}
            Node::SpillDirectory(_) => {}
            _ => return Err(Errno::EPERM.into()),
        }
        self.insert_child(parent, name, None, Node::SpillDirectory)
    }

    pub fn create_file(
        &mut self,
        parent: Node,
        name: &str,
        thread_id: u32,
        local_directory: &Path,
    ) -> FuseResult<Node> {
        self.remove_orphaned_files();
        let file = Arc::new(tempfile::tempfile_in(restore_private_directory(local_directory)?)?);
        let owner_id = name.starts_with(DUCKDB_FILE_PREFIX).then(|| identify_process(thread_id));
        let node = self.insert_child(parent, name, owner_id, Node::SpillFile)?;
        self.directory_users.extend(owner_id.map(|id| (parent, id)));
        self.files.insert(self.next_id, file);
        Ok(node)
    }

    /// Removes a file, or an empty directory into which no other live process has spilled: DuckDB
    /// creates its directory only once. A file's content stays until [`Self::forget_node`].
    pub fn remove_child(&mut self, parent: Node, name: &str, thread_id: u32) -> FuseResult<()> {
        self.remove_orphaned_files();
        let node = self.find_child(parent, name, thread_id).ok_or(Errno::ENOENT)?;
        self.directory_users.retain(|&(directory, id)| {
            directory != node
                || id != identify_process(thread_id)
                || self
                    .entries
                    .iter()
                    .any(|entry| (entry.parent, entry.owner_id) == (node, Some(id)))
        });
        if self.entries.iter().any(|entry| entry.parent == node)
            || self.directory_users.iter().any(|&(directory, _)| directory == node)
        {
            return Err(Errno::ENOTEMPTY.into());
        }
        self.entries.retain(|entry| entry.node != node);
        Ok(())
    }

    pub fn rename_file(
        &mut self,
        parent: Node,
        name: &str,
        new_parent: Node,
        new_name: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        let node = self.find_child(parent, name, thread_id).ok_or(Errno::ENOENT)?;
        let replaced_node = self.find_child(new_parent, new_name, thread_id);
        self.entries.retain(|entry| entry.node != node && Some(entry.node) != replaced_node);
        let name = new_name.to_owned();
        self.entries.push(SpillEntry { parent: new_parent, name, node, owner_id: None });
        Ok(())
    }

    /// Frees what only the kernel's reference to `node` has kept: an unlinked file's content.
    pub fn forget_node(&mut self, node: Node) {
        if let Node::SpillFile(id) = node
            && !self.entries.iter().any(|entry| entry.node == node)
        {
            self.files.remove(&id);
        }
    }

    /// Removes everything below the parents that `is_released` selects.
    pub fn remove_subtrees(&mut self, is_released: impl Fn(Node) -> bool) {
        let mut removed: Vec<Node> =
            self.entries.extract_if(.., |e| is_released(e.parent)).map(|e| e.node).collect();
        while let Some(node) = removed.pop() {
            removed.extend(
                self.entries.extract_if(.., |entry| entry.parent == node).map(|entry| entry.node),
            );
            self.forget_node(node);
        }
    }
}
