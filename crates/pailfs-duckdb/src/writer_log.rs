//! The last writer of each volume, for all copies of the extension that a process has loaded.
//!
//! Each copy has its own statics. So they append to an anonymous file, which has the process's id
//! in its name, and which they find among the process's descriptors.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::IntoRawFd;
use std::path::PathBuf;

use pailfs_client::protocol::WriterIdentity;
use rustix::fs::{MemfdFlags, memfd_create};

/// Records that the last writer of the volume `key` is `writer`, or has closed as the owner.
pub(crate) fn append_record(key: u128, writer: Option<WriterIdentity>) -> io::Result<()> {
    let ids =
        writer.map(|writer| format!("{} {} {}", writer.volume_id, writer.writer_id, writer.epoch));
    let line = format!("{key} {}\n", ids.unwrap_or_default());
    if list_log_paths()?.is_empty() {
        // The descriptor stays open until the process ends.
        let _ = memfd_create(format_log_name(), MemfdFlags::CLOEXEC)?.into_raw_fd();
    }
    // Two copies can each have created a file.
    let append_line = |path| File::options().append(true).open(path)?.write_all(line.as_bytes());
    list_log_paths()?.into_iter().try_for_each(append_line)
}

/// Returns the `writer` of the last [`append_record`] for each `key`.
pub(crate) fn read_last_records() -> BTreeMap<u128, Option<WriterIdentity>> {
    let text: String = list_log_paths().iter().flatten().flat_map(fs::read_to_string).collect();
    let parse_line = |line: &str| {
        let (key, ids) = line.split_once(' ')?;
        let writer = match Vec::from_iter(ids.split(' ').flat_map(str::parse))[..] {
            [volume_id, writer_id, epoch] => Some(WriterIdentity { volume_id, writer_id, epoch }),
            _ => None,
        };
        Some((key.parse().ok()?, writer))
    };
    let mut records = BTreeMap::new();
    records.extend(text.lines().filter_map(parse_line));
    records
}

fn format_log_name() -> String {
    format!("pailfs-writers-{}", std::process::id())
}

fn list_log_paths() -> io::Result<Vec<PathBuf>> {
    let target = PathBuf::from(format!("/memfd:{} (deleted)", format_log_name()));
    let paths = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| fs::read_link(path).is_ok_and(|link| link == target)).collect())
}
