//! DuckDB's spill directories: local, private to the mount, and never published.
//!
//! The files have no name on the local disk, so a killed mount leaves nothing behind.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use fuser::Errno;
use pailfs_duckdb::file_names::SPILL_SUFFIX;

use crate::error::FuseResult;
use crate::inodes::Node;

#[derive(Default)]
pub(crate) struct SpillTree {
    /// Each parent with its children.
    entries: Vec<(Node, String, Node)>,
    files: BTreeMap<u64, Arc<File>>,
    next_id: u64,
}

impl SpillTree {
    pub fn list_children(&self, parent: Node) -> impl Iterator<Item = (String, Node)> {
        self.entries
            .iter()
            .filter(move |entry| entry.0 == parent)
            .map(|(_, name, node)| (name.clone(), *node))
    }

    pub fn find_child(&self, parent: Node, name: &str) -> Option<Node> {
        self.entries.iter().find(|entry| entry.0 == parent && entry.1 == name).map(|entry| entry.2)
    }

    pub fn get_file(&self, id: u64) -> FuseResult<Arc<File>> {
        Ok(self.files.get(&id).ok_or(Errno::ENOENT)?.clone())
    }

    fn insert_child(
        &mut self,
        parent: Node,
        name: &str,
        create_node: fn(u64) -> Node,
    ) -> FuseResult<Node> {
        if self.find_child(parent, name).is_some() {
            return Err(Errno::EEXIST.into());
        }
        self.next_id += 1;
        self.entries.push((parent, name.to_owned(), create_node(self.next_id)));
        Ok(create_node(self.next_id))
    }

    /// Any other directory would look durable and not be, so only `*.tmp` can be created.
    pub fn create_directory(&mut self, parent: Node, name: &str) -> FuseResult<Node> {
        match parent {
            Node::Directory(_) if name.ends_with(SPILL_SUFFIX) => {}
            Node::SpillDirectory(_) => {}
            _ => return Err(Errno::EPERM.into()),
        }
        self.insert_child(parent, name, Node::SpillDirectory)
    }

    pub fn create_file(
        &mut self,
        parent: Node,
        name: &str,
        local_directory: &Path,
    ) -> FuseResult<Node> {
        let file = Arc::new(tempfile::tempfile_in(local_directory)?);
        let node = self.insert_child(parent, name, Node::SpillFile)?;
        self.files.insert(self.next_id, file);
        Ok(node)
    }

    /// Removes a file or an empty directory. A file's content stays until [`Self::forget_node`].
    pub fn remove_child(&mut self, parent: Node, name: &str) -> FuseResult<()> {
        let node = self.find_child(parent, name).ok_or(Errno::ENOENT)?;
        if self.list_children(node).next().is_some() {
            return Err(Errno::ENOTEMPTY.into());
        }
        self.entries.retain(|entry| entry.2 != node);
        Ok(())
    }

    pub fn rename_file(
        &mut self,
        parent: Node,
        name: &str,
        new_parent: Node,
        new_name: &str,
    ) -> FuseResult<()> {
        let node = self.find_child(parent, name).ok_or(Errno::ENOENT)?;
        self.entries
            .retain(|entry| entry.2 != node && !(entry.0 == new_parent && entry.1 == new_name));
        self.entries.push((new_parent, new_name.to_owned(), node));
        Ok(())
    }

    /// Frees what only the kernel's reference to `node` has kept: an unlinked file's content.
    pub fn forget_node(&mut self, node: Node) {
        if let Node::SpillFile(id) = node
            && !self.entries.iter().any(|entry| entry.2 == node)
        {
            self.files.remove(&id);
        }
    }

    /// Removes everything below the parents that `is_released` selects.
    pub fn remove_subtrees(&mut self, is_released: impl Fn(Node) -> bool) {
        let mut removed: Vec<Node> =
            self.entries.extract_if(.., |e| is_released(e.0)).map(|e| e.2).collect();
        while let Some(node) = removed.pop() {
            removed
                .extend(self.entries.extract_if(.., |entry| entry.0 == node).map(|entry| entry.2));
            self.forget_node(node);
        }
    }
}
