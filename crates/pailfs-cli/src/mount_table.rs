//! The pailfs mounts in the kernel's mount table.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result};

const MOUNT_TABLE_PATH: &str = "/proc/self/mounts";

/// Returns the mountpoints of the pailfs mounts that this user has started.
pub fn list_own_mountpoints() -> Result<Vec<PathBuf>> {
    let table = std::fs::read(MOUNT_TABLE_PATH);
    let table = table.with_context(|| format!("cannot read {MOUNT_TABLE_PATH}"))?;
    let owner_option = format!(",user_id={},", rustix::process::getuid().as_raw());
    let parse_line = |line: &[u8]| {
        let fields: Vec<_> = line.split(|&byte| byte == b' ').collect();
        let [_, path, b"fuse.pailfs", options, ..] = fields[..] else { return None };
        String::from_utf8_lossy(options).contains(&owner_option).then(|| decode_path(path))
    };
    Ok(table.split(|&byte| byte == b'\n').filter_map(parse_line).collect())
}

/// The kernel writes whitespace and backslashes as a backslash and three octal digits.
fn decode_path(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(<[u8]>::split_first_chunk::<3>) {
        bytes.push(digits.iter().fold(0, |value, digit| value << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}
