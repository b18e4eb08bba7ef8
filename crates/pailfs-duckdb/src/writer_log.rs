//! The last writer of each volume, for all copies of the extension that a process has loaded.
//!
//! Each copy has its own statics. So they append to an anonymous file, which has the process's id
//! in its name, and which they find among the process's descriptors. If two copies create one at the
//! same time, at least one finds both, and appends to both. So the longest file has every record.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom, Write};
use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};

use pailfs_client::protocol::WriterIdentity;
use rustix::fs::{MemfdFlags, memfd_create};

/// The last `writer` of each `key`.
pub(crate) type LastRecords = BTreeMap<u128, Option<WriterIdentity>>;

/// What one copy of the extension has read of the log.
pub(crate) struct WriterLog {
    /// A search takes time for each descriptor, so its result is kept.
    paths: Vec<PathBuf>,
    read_bytes: u64,
    records: LastRecords,
}

impl WriterLog {
    pub const fn new() -> Self {
        Self { paths: Vec::new(), read_bytes: 0, records: BTreeMap::new() }
    }

    /// Records that the last writer of the volume `key` is `writer`, or has closed as the owner.
    pub fn append_record(&mut self, key: u128, writer: Option<WriterIdentity>) -> io::Result<()> {
        let ids = writer
            .map(|writer| format!("{} {} {}", writer.volume_id, writer.writer_id, writer.epoch));
        let line = format!("{key} {}\n", ids.unwrap_or_default());
        if self.find_paths()?.is_empty() {
            // The descriptor stays open until the process ends.
            let _ = memfd_create(format_log_name(), MemfdFlags::CLOEXEC)?.into_raw_fd();
        }
        let append_line =
            |path| File::options().append(true).open(path)?.write_all(line.as_bytes());
        self.find_paths()?.iter().try_for_each(append_line)
    }

    /// Returns the `writer` of the last [`Self::append_record`] for each `key`.
    pub fn read_last_records(&mut self) -> &LastRecords {
        let text = self.read_new_text().unwrap_or_default();
        let parse_line = |line: &str| {
            let (key, ids) = line.split_once(' ')?;
            let writer = match Vec::from_iter(ids.split(' ').flat_map(str::parse))[..] {
                [volume_id, writer_id, epoch] => {
                    Some(WriterIdentity { volume_id, writer_id, epoch })
                }
                _ => None,
            };
            Some((key.parse::<u128>().ok()?, writer))
        };
        let complete_lines = &text[..text.rfind('\n').map_or(0, |index| index + 1)];
        self.read_bytes += complete_lines.len() as u64;
        self.records.extend(complete_lines.lines().filter_map(parse_line));
        &self.records
    }

    fn read_new_text(&mut self) -> io::Result<String> {
        let get_length = |path: &&PathBuf| fs::metadata(path).map_or(0, |file| file.len());
        let paths = self.find_paths()?;
        let Some(path) = paths.iter().max_by_key(get_length) else { return Ok(String::new()) };
        let (mut file, has_one_file) = (File::open(path)?, paths.len() == 1);
        // An offset is valid in one file only.
        self.read_bytes = if has_one_file { self.read_bytes } else { 0 };
        file.seek(SeekFrom::Start(self.read_bytes))?;
        io::read_to_string(file)
    }

    /// Starts again in a forked child, and if the host has closed the descriptor.
    fn find_paths(&mut self) -> io::Result<&[PathBuf]> {
        let target = PathBuf::from(format!("/memfd:{} (deleted)", format_log_name()));
        let is_log = |path: &Path| fs::read_link(path).is_ok_and(|link| link == target);
        if self.paths.is_empty() || !self.paths.iter().all(|path| is_log(path)) {
            *self = Self::new();
            let paths = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.path());
            self.paths = paths.filter(|path| is_log(path)).collect();
        }
        Ok(&self.paths)
    }
}

fn format_log_name() -> String {
    format!("pailfs-writers-{}", std::process::id())
}
