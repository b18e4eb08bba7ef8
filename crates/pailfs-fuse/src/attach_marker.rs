//! Keeps DuckDB from taking a WAL for absent because its reader mount has been detached.
//! See journal/bugs/restarted-reader-mount-hides-the-wal.md.
//!
//! DuckDB opens the WAL by its path after it has loaded the catalog, and ignores only `ENOENT`. The
//! marker is an empty file in the directory that the mount hides. It has the name of the mount's
//! directory of snapshots, so that open fails with `ENOTDIR` once the mount is detached.
//!
//! Invariant, unless the user accepts DuckDB's faults or the hidden directory is not writable: the
//! marker exists while an `ATTACH` can have yet to open a WAL. A later mount keeps it while a
//! process that it can inspect has a descriptor in that directory of snapshots.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};

use crate::client_process::{list_descriptors, list_process_ids};
use crate::{Mount, Role};

/// The start of the name of each reader mount's directory of snapshots.
pub(crate) const SNAPSHOTS_PREFIX: &str = "snapshots-";

/// Whether `name` is [`SNAPSHOTS_PREFIX`] and a mount id.
pub(crate) fn is_marker_name(name: &OsStr) -> bool {
    let mount_id = name.to_str().and_then(|name| name.strip_prefix(SNAPSHOTS_PREFIX));
    mount_id.is_some_and(|id| id.len() == 16 && u64::from_str_radix(id, 16).is_ok())
}

pub(crate) struct AttachMarker {
    hidden_directory: File,
    is_present: Mutex<bool>,
    /// The markers that earlier mounts have left.
    old_names: Vec<OsString>,
}

impl AttachMarker {
    pub fn new(hidden_directory: File, old_names: Vec<OsString>) -> Self {
        Self { hidden_directory, is_present: Mutex::new(false), old_names }
    }

    /// Removes each of `old_names` that is not in the path of an open descriptor.
    pub fn remove_unused_markers(&self) {
        for name in &self.old_names {
            let links = list_process_ids().flat_map(list_descriptors);
            let mut paths = links.filter_map(|link| link.path().read_link().ok());
            if !paths.any(|path| path.iter().any(|component| component == name)) {
                // A mount needs no right to write below itself.
                self.remove_file(name).unwrap_or(());
            }
        }
    }

    fn create_file(&self, name: &str) -> io::Result<()> {
        let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        Ok(openat(&self.hidden_directory, name, flags, Mode::RUSR).map(drop)?)
    }

    fn remove_file(&self, name: &OsStr) -> io::Result<()> {
        Ok(unlinkat(&self.hidden_directory, name, AtFlags::empty())?)
    }
}

impl Mount {
    /// Creates or removes the marker after an open or a release.
    pub(crate) fn update_attach_marker(&self) {
        if self.config.accepts_duckdb_faults || matches!(self.get_role(), Role::Writer(_)) {
            return;
        }
        let marker = &self.attach_marker;
        let mut is_present = marker.is_present.lock();
        let is_required = self.read_handles.can_open_wal();
        if std::mem::replace(&mut *is_present, is_required) != is_required {
            let name = self.format_snapshots_name();
            let result = match is_required {
                true => marker.create_file(&name),
                false => marker.remove_file(name.as_ref()),
            };
            if let Err(error) = result {
                tracing::debug!(%error, name, "cannot update the marker below the mountpoint");
            }
        }
    }
}
