//! The daemons' sockets in the kernel's table of Unix sockets.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use pailfs_client::protocol::get_socket_name_prefix;

const SOCKET_TABLE_PATH: &str = "/proc/net/unix";
/// Precedes the id of the daemon in the name of a volume's socket.
pub const DAEMON_ID_SEPARATOR: char = '.';

/// Returns the abstract socket names of the volumes in this user's daemons.
pub fn list_own_sockets() -> Result<BTreeSet<String>> {
    let table = std::fs::read(SOCKET_TABLE_PATH);
    let table = table.with_context(|| format!("cannot read {SOCKET_TABLE_PATH}"))?;
    let (table, prefix) = (String::from_utf8_lossy(&table), get_socket_name_prefix());
    let names = table.lines().filter_map(|line| Some(line.split_once(" @")?.1));
    Ok(names.filter(|name| name.starts_with(&prefix)).map(str::to_owned).collect())
}
