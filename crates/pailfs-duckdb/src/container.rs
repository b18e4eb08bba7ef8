//! Divides a container's memory between DuckDB and its daemon.

use std::fs;
use std::path::Path;

const MAX_DAEMON_BYTES: u64 = 1 << 30;
/// The daemon's smallest `--memory-limit`, and a `memory_limit` at which DuckDB still runs queries.
const MIN_DAEMON_BYTES: u64 = 16 << 20;
const MIN_DUCKDB_BYTES: u64 = 64 << 20;
/// What the daemon uses beyond its `--memory-limit`, and as much for the host program.
const FIXED_BYTES: u64 = 256 << 20;
/// DuckDB's documented minimum for a thread.
const BYTES_PER_THREAD: u64 = 128 << 20;
/// Version 1 of cgroups expresses "no limit" as a number near 2^63.
const UNLIMITED_BYTES: u64 = 1 << 62;

/// Defaults with which one DuckDB instance and one daemon stay within a memory limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MemoryBudget {
    /// The container's limit.
    pub limit_bytes: u64,
    /// The daemon's `--memory-limit`.
    pub daemon_bytes: u64,
    /// DuckDB's `memory_limit`.
    pub duckdb_bytes: u64,
    /// The upper bound of DuckDB's `threads`, whose default already follows the CPU quota.
    pub max_thread_count: u64,
}

impl MemoryBudget {
    /// Returns the budget for this process's cgroup, or `None` if that has no memory limit.
    pub fn find() -> Option<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
        find_memory_limit(Path::new("/sys/fs/cgroup"), &memberships).map(Self::divide_limit)
    }

    fn divide_limit(limit_bytes: u64) -> Self {
        let daemon_bytes = (limit_bytes / 8).clamp(MIN_DAEMON_BYTES, MAX_DAEMON_BYTES);
        // `memory_limit` does not cover all that DuckDB allocates.
        let duckdb_bytes = limit_bytes.saturating_sub(daemon_bytes + FIXED_BYTES) / 4 * 3;
        Self {
            limit_bytes,
            daemon_bytes,
            duckdb_bytes: duckdb_bytes.max(MIN_DUCKDB_BYTES),
            max_thread_count: (duckdb_bytes / BYTES_PER_THREAD).max(1),
        }
    }
}

/// Returns how many bytes this process can still allocate, on its machine and in its cgroups.
pub(crate) fn measure_available_memory() -> Option<u64> {
    let machine_bytes = read_counter(Path::new("/proc/meminfo"), "MemAvailable:")? << 10;
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let cgroup_bytes =
        find_cgroup_headroom(Path::new("/sys/fs/cgroup"), &memberships, read_anonymous_bytes);
    Some(machine_bytes.min(cgroup_bytes.unwrap_or(u64::MAX)))
}

/// Returns the memory of the cgroup at `directory`, without the page cache.
fn read_anonymous_bytes(directory: &Path) -> u64 {
    let path = directory.join("memory.stat");
    ["anon", "total_rss"].iter().find_map(|name| read_counter(&path, name)).unwrap_or(0)
}

fn read_counter(path: &Path, name: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.split_whitespace().skip_while(|word| *word != name).nth(1)?.parse().ok()
}

/// Returns the lowest limit of the cgroups in `memberships` and of their ancestors. A container
/// often has its own cgroup mounted at `root`, which is the last ancestor.
fn find_memory_limit(root: &Path, memberships: &str) -> Option<u64> {
    find_cgroup_headroom(root, memberships, |_| 0)
}

/// Like [`find_memory_limit`], after subtracting `read_usage` of its directory from each limit.
fn find_cgroup_headroom(
    root: &Path,
    memberships: &str,
    read_usage: fn(&Path) -> u64,
) -> Option<u64> {
    let find_limit = |membership: &str| {
        let (controllers, cgroup) = membership.split_once(':')?.1.split_once(":/")?;
        let (hierarchy, file_name) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => {
                (root.join("memory"), "memory.limit_in_bytes")
            }
            _ => return None,
        };
        let read_limit = |cgroup| {
            let directory = hierarchy.join(cgroup);
            let limit: u64 =
                fs::read_to_string(directory.join(file_name)).ok()?.trim().parse().ok()?;
            Some(limit.saturating_sub(read_usage(&directory)))
        };
        Path::new(cgroup).ancestors().filter_map(read_limit).min()
    };
    memberships.lines().filter_map(find_limit).min().filter(|&bytes| bytes < UNLIMITED_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_lowest_limit_among_the_ancestors() {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in [
            ("pod/memory.max", "2000\n"),
            ("pod/memory.stat", "file 900\nanon 700\n"),
            ("pod/container/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/job/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        assert_eq!(find_memory_limit(root.path(), "0::/pod/container\n"), Some(2000));
        assert_eq!(find_memory_limit(&root.path().join("pod"), "0::/\n"), Some(2000));
        assert_eq!(find_memory_limit(root.path(), "4:memory:/job\n1:cpu:/pod\n0::/\n"), Some(1000));
        assert_eq!(find_memory_limit(root.path(), "4:memory:/other\n0::/\n"), None);
        let headroom = find_cgroup_headroom(root.path(), "0::/pod\n", read_anonymous_bytes);
        assert_eq!(headroom, Some(1300));
    }

    #[test]
    fn keeps_the_sum_within_the_limit() {
        for limit_bytes in [512 << 20, 1 << 30, 3 << 30, 1 << 40] {
            let budget = MemoryBudget::divide_limit(limit_bytes);
            assert!(budget.daemon_bytes + budget.duckdb_bytes + FIXED_BYTES < limit_bytes);
        }
        assert_eq!(MemoryBudget::divide_limit(1 << 20).max_thread_count, 1);
    }
}
