# DuckDB 2.0.1, Linux: a commit returns success although nothing was written.
#
# A commit above auto_checkpoint_skip_wal_threshold skips the WAL and relies on its checkpoint.
# CreateCheckpoint returns silently once another connection's failed fsync has invalidated DuckDB.
# Here a seccomp filter makes fsync fail with EIO on the thread of that other connection.
#
# Expected: the UPDATE raises an error, or 3000000 rows are updated after a reopen.
# Actual:   the UPDATE returns [(3000000,)], and 0 rows are updated after a reopen.
#
# Workaround: crates/pailfs-fuse/src/write_guard.rs
# Workaround: extension/cpp/writer/writer_manager.hpp

import ctypes
import errno
import platform
import struct
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
has_started, has_failed = threading.Event(), threading.Event()


def wait_for_failure() -> bool:
    """Keeps the UPDATE running until the other connection's commit has failed."""
    has_started.set()
    return has_failed.wait(60)


def insert_with_failing_sync(connection: duckdb.DuckDBPyConnection) -> None:
    """Makes fsync and fdatasync fail on the calling thread, and commits one row."""
    fsync_number = {"x86_64": 74, "aarch64": 82}[platform.machine()]
    instructions = [
        (0x20, 0, 0, 0),  # Load the system call number.
        (0x15, 2, 0, fsync_number),
        (0x15, 1, 0, fsync_number + 1),  # fdatasync
        (0x06, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW
        (0x06, 0, 0, 0x00050000 | errno.EIO),  # SECCOMP_RET_ERRNO
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None)
    assert libc.prctl(38, 1, 0, 0, 0) == 0  # PR_SET_NO_NEW_PRIVS
    assert libc.prctl(22, 2, program, 0, 0) == 0  # PR_SET_SECCOMP, SECCOMP_MODE_FILTER
    connection.execute("INSERT INTO small VALUES (1)")


with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(2) as executor:
    path = Path(directory, "x.duckdb").resolve()
    first = duckdb.connect(path, config=CONFIG)
    first.execute("""
        CREATE TABLE large AS SELECT 0 AS value FROM range(3000000);
        CHECKPOINT;
        CREATE TABLE small (id INTEGER);
    """)
    first.create_function("wait_for_failure", wait_for_failure, side_effects=True)
    second = first.cursor()
    statement = "UPDATE large SET value = 1 WHERE (SELECT wait_for_failure())"
    update = executor.submit(lambda: second.execute(statement).fetchall())
    has_started.wait()
    print("INSERT:", executor.submit(insert_with_failing_sync, first).exception())
    has_failed.set()
    print("UPDATE:", update.exception() or update.result())
    second.close()
    first.close()
    with duckdb.connect(path, read_only=True, config=CONFIG) as reopened:
        print("expected:", [(0,)] if update.exception() else update.result())
        print("actual:  ", reopened.execute("SELECT sum(value) FROM large").fetchall())
