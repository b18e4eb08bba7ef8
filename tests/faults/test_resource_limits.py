"""`--memory-limit` and `--cache-size` hold while a file of several times their size is transferred.

The last transfer is a restore, so the history has two branches.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from e2e.commands import generate_database_bytes
from e2e.support import write_file
from faults.block_file import BLOCK_BYTES
from faults.exports import scan_export
from faults.restore_branches import check_branches
from testkit.memory import read_peak_rss

MIB = 2**20
LIMIT_BYTES = 32 * MIB
# What the manual allows beside the limit: the program, its threads, connections and the allocator.
ALLOWANCE_BYTES = 128 * MIB
BLOCK_COUNT = 2 * (LIMIT_BYTES + ALLOWANCE_BYTES) // BLOCK_BYTES
MEMORY_OPTION = f"--memory-limit={LIMIT_BYTES // MIB}MiB"
CACHE_BYTES = 64 * MIB
READ_THREAD_COUNT = 64
STALL_SECONDS = 2


def get_peak_rss(pid):
    """Returns 0 for a process that has exited."""
    with suppress(OSError, ValueError):
        return int(read_peak_rss(pid) * MIB)
    return 0


def measure_command(cluster, *arguments):
    """Returns the peak RSS. That of `wait4` would include this process's memory at the fork."""
    process, peak_rss = cluster.start_command("operator", *arguments, MEMORY_OPTION), 0
    while process.poll() is None:
        peak_rss = max(peak_rss, get_peak_rss(process.pid))
        time.sleep(0.01)
    assert process.returncode == 0, process.stderr.read()
    return peak_rss


def get_disk_usage(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


def read_concurrently(path):
    with path.open("rb") as stream, ThreadPoolExecutor(READ_THREAD_COUNT) as pool:
        length = -(-path.stat().st_size // READ_THREAD_COUNT)
        offsets = range(0, READ_THREAD_COUNT * length, length)
        return b"".join(pool.map(lambda offset: os.pread(stream.fileno(), length, offset), offsets))


def write_during_a_stall(cluster, path, content):
    """The store accepts no upload at first, so only the limit bounds the writer's buffers."""
    filters = {"client": "first", "method": "PUT", "key_contains": "logs/"}
    with ThreadPoolExecutor(1) as pool, cluster.store.add_rule("pause", **filters) as rule:
        future = pool.submit(write_file, path, content)
        rule.wait_until_triggered()
        time.sleep(STALL_SECONDS)
    future.result()


def measure_restore(cluster):
    """Returns the peak RSS. A restore with missing objects comes first, and a repeat last."""
    command = ("restore", cluster.url, "old", "--fence-writer")
    filters = {"client": "operator", "method": "GET", "key_contains": "logs/"}
    with cluster.store.add_rule("error", **filters, skip=10, status=404):
        assert "missing" in cluster.run_refused_command(*command)
    assert cluster.get_volume_status()["files"].keys() & {"archive.duckdb", "later"} == {"later"}
    with cluster.history.record_operation("takeover", mountpoint="restore", mount_pid=0):
        peak_rss = measure_command(cluster, *command)
    status = cluster.get_volume_status()
    assert status["files"].keys() & {"archive.duckdb", "later"} == {"archive.duckdb"}
    cluster.run_command(*command)
    assert cluster.get_volume_status()["version"] == status["version"]
    return peak_rss


def test_mounts_and_commands_stay_within_their_limits(cluster):
    cluster.mount_options += (MEMORY_OPTION, f"--cache-size={CACHE_BYTES // MIB}MiB")
    # With so small a limit, few requests are in flight, and the latency sets the duration.
    cluster.store.set_network(latency_ms=(10, 30), bandwidth=0)
    ingest = cluster.start_writer("first", "--commit-interval=0.3")
    reader_mount = cluster.start_mount("sql")
    reader = cluster.start_reader("sql", mount=reader_mount)
    content = generate_database_bytes(1) + os.urandom(BLOCK_COUNT * BLOCK_BYTES)
    archive_path = ingest.mount.latest / "archive.duckdb"
    write_during_a_stall(cluster, archive_path, content)
    cluster.run_command("snapshot", "create", cluster.url, "old")
    source = cluster.directory / "source.duckdb"
    source.write_bytes(content)

    commands = [
        ("export", cluster.url, cluster.directory / "named", "--snapshot=old"),
        ("verify", cluster.url),
        ("import", source, cluster.store.get_url("copy")),
    ]
    with ThreadPoolExecutor(len(commands)) as pool:
        futures = {item[0]: pool.submit(measure_command, cluster, *item) for item in commands}
        is_equal = read_concurrently(reader_mount.mountpoint / "refresh/archive.duckdb") == content
        assert is_equal
    peaks = {name: future.result() for name, future in futures.items()}
    restored_commit = scan_export(cluster, "named")
    # Both caches drop the archive's chunks once it is unlinked.
    for mount in (ingest.mount, reader_mount):
        assert CACHE_BYTES / 2 < get_disk_usage(mount.cache_directory / "chunks") <= CACHE_BYTES
    archive_path.unlink()
    write_file(ingest.mount.latest / "later", b"not in the snapshot")
    cluster.wait_for_progress(ingest, [reader])
    peaks["writer mount"] = get_peak_rss(ingest.mount.pid)
    peaks["restore"] = measure_restore(cluster)
    [restore] = [item for item in cluster.read_records() if item.get("mountpoint") == "restore"]
    peaks["reader mount"] = get_peak_rss(reader_mount.pid)
    print({name: f"{peak_rss // MIB} MiB" for name, peak_rss in peaks.items()})
    for mount in (ingest.mount, reader_mount):
        assert get_disk_usage(mount.cache_directory / "chunks") <= CACHE_BYTES
    assert all(0 < peak_rss <= LIMIT_BYTES + ALLOWANCE_BYTES for peak_rss in peaks.values()), peaks
    cluster.audit_volume()
    check_branches(cluster.read_records(), restore, restored_commit)
