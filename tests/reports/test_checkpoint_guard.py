"""A mount stops DuckDB before 2.0.1 ahead of the checkpoint that would lose index entries.

https://github.com/duckdb/duckdb/pull/23848
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from e2e.support import write_file
from reports.sql_client import (
    DATABASE_NAME,
    DUCKDB_1_5,
    DUCKDB_2_0_0,
    QueryError,
    get_package_directory,
)

WAL_NAME = f"{DATABASE_NAME}.wal"
CREATE_TABLES = """
    CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER);
    INSERT INTO items SELECT range, range FROM range(50_000);
    CREATE TABLE other (id INTEGER)"""
CREATE_INDEX = "CREATE UNIQUE INDEX items_by_code ON items (code)"
INSERT_ROW = "INSERT INTO items VALUES (100_000, 100_000)"
INDEX_IN_CHECKPOINT = f"{CREATE_TABLES}; {CREATE_INDEX}; CHECKPOINT; {INSERT_ROW}"
INDEX_IN_WAL = f"{CREATE_TABLES}; CHECKPOINT; {CREATE_INDEX}; {INSERT_ROW}"
NO_INDEX = f"{CREATE_TABLES}; CHECKPOINT; {INSERT_ROW}"
# The catalog then spans several metadata slots before the entry of the index.
LARGE_CATALOG = "; ".join(f"CREATE VIEW view_{n} AS SELECT '{'x' * 3000}'" for n in range(9))
AUTOMATIC_CHECKPOINT = "SET checkpoint_threshold = '1KB'; INSERT INTO other FROM range(1000)"
# The first write of this commit is a whole block, which the mount can acknowledge before it copies.
BULK_INSERT = "SET checkpoint_threshold = '1KB'; INSERT INTO other FROM range(1_000_000)"
LOOKUP = "SELECT id FROM items WHERE code = 100_000"


def attach_database(client, directory, options="TYPE duckdb"):
    """With `TYPE duckdb`, 2.0 reads the headers exactly as 1.5 does."""
    client.run_query(f"ATTACH '{directory / DATABASE_NAME}' AS x ({options}); USE x")
    return client


def crash_after_query(client, query):
    client.run_query(query)
    client.terminate_abruptly()


@pytest.mark.parametrize(
    ("packages", "setup_query", "query"),
    [
        (DUCKDB_1_5, INDEX_IN_CHECKPOINT, "SELECT 1"),
        (DUCKDB_1_5, INDEX_IN_WAL, AUTOMATIC_CHECKPOINT),
        (DUCKDB_2_0_0, f"{LARGE_CATALOG}; {INDEX_IN_CHECKPOINT}", AUTOMATIC_CHECKPOINT),
    ],
    ids=["1.5_close", "1.5_index_in_wal", "2.0.0"],
)
def test_takeover_by_an_affected_release_loses_no_index_entry(
    start_writer, start_client, inspect_bucket, tmp_path, packages, setup_query, query
):
    crash_after_query(start_client(packages).open_database(tmp_path), setup_query)
    control = start_client(packages).open_database(tmp_path)
    control.run_query(query)
    control.close_database()
    assert start_client().open_database(tmp_path).run_query(LOOKUP) == []

    old_mount, writer = start_writer("old", packages=packages)
    crash_after_query(writer, setup_query)
    wal = (old_mount.latest / WAL_NAME).read_bytes()
    mount, writer = start_writer("new", packages=packages)
    # 1.5 aborts if a commit fails, so the reply may be missing.
    with suppress(QueryError, AssertionError):
        writer.run_query(query)
        writer.close_database()
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]
    assert mount.get_status()["state"] == "failed"
    assert "can lose index entries" in mount.get_status()["error"]
    assert "can lose index entries" in mount.read_log()

    # The remedy that the message names, after which the affected release works again.
    mount, writer = start_writer("repair")
    assert (mount.latest / WAL_NAME).read_bytes() == wal
    crash_after_query(writer, "CHECKPOINT")
    _, writer = start_writer("repaired", packages=packages)
    writer.run_query(f"{AUTOMATIC_CHECKPOINT}; CHECKPOINT")
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]


@pytest.mark.parametrize(
    "query",
    [
        AUTOMATIC_CHECKPOINT,
        BULK_INSERT,
        f"{AUTOMATIC_CHECKPOINT}; SET fsync_mode = 'STANDARD'; INSERT INTO other VALUES (1)",
    ],
    ids=["commit", "bulk_insert", "later_sync"],
)
def test_duckdb_2_0_0_without_syncs_loses_no_index_entry(start_writer, inspect_bucket, query):
    crash_after_query(start_writer("old", packages=DUCKDB_2_0_0)[1], INDEX_IN_CHECKPOINT)
    mount, writer = start_writer("new", packages=DUCKDB_2_0_0, fsync_mode="NONE")
    sizes = {path: path.stat().st_size for path in mount.latest.iterdir()}
    with suppress(QueryError):
        writer.run_query(query)
    writer.terminate_abruptly()
    with suppress(OSError):
        write_file(mount.latest / "unrelated", b"Its sync publishes all closed files.")
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]
    assert "the client is DuckDB 2.0.0" in mount.get_status()["error"]
    assert {path: path.stat().st_size for path in sizes} == sizes


@pytest.mark.parametrize(
    ("packages", "setup_query"),
    [(DUCKDB_2_0_0, NO_INDEX), (None, INDEX_IN_CHECKPOINT)],
    ids=["2.0.0_without_index", "default_duckdb"],
)
def test_unmount_publishes_the_safe_checkpoint_of_a_killed_client_without_syncs(
    start_writer, inspect_bucket, packages, setup_query
):
    crash_after_query(start_writer("old", packages=packages)[1], setup_query)
    mount, writer = start_writer("new", packages=packages, fsync_mode="NONE")
    crash_after_query(writer, AUTOMATIC_CHECKPOINT)
    mount.unmount()
    query = f"SELECT ({LOOKUP}), count(*) FROM other"
    assert inspect_bucket(lambda reader: reader.run_query(query)) == [(100_000, 1000)]


def test_library_with_another_file_name_is_recognized(start_writer, tmp_path):
    """/proc shows the target of a link, as if DuckDB 2.0.0 were linked into `libanalytics.so`."""
    package_directory = tmp_path / "packages"
    package_directory.mkdir()
    for path in get_package_directory(DUCKDB_2_0_0).iterdir():
        target = shutil.copy(path, tmp_path / "libanalytics.so") if path.suffix == ".so" else path
        (package_directory / path.name).symlink_to(target)
    crash_after_query(start_writer("old", packages=DUCKDB_2_0_0)[1], INDEX_IN_CHECKPOINT)
    mount, writer = start_writer("new", packages=package_directory)
    mappings = Path(f"/proc/{writer.pid}/maps").read_text()
    assert "libanalytics.so" in mappings
    assert "_duckdb" not in mappings
    with pytest.raises(QueryError):
        writer.run_query(AUTOMATIC_CHECKPOINT)
    assert "the client is DuckDB 2.0.0" in mount.get_status()["error"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a PID namespace")
def test_client_in_another_pid_namespace_recovers_only_if_allowed(
    start_writer, start_mount, start_client, inspect_bucket
):
    crash_after_query(start_writer("old", packages=DUCKDB_2_0_0)[1], INDEX_IN_CHECKPOINT)
    mount = start_mount("refusing", writer=True, is_pid_isolated=True)
    with suppress(QueryError):
        start_client(DUCKDB_2_0_0).open_database(mount.latest).run_query(AUTOMATIC_CHECKPOINT)
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]
    option = "--allow-unidentified-duckdb"
    assert option in mount.get_status()["error"]

    mount = start_mount("allowing", writer=True, is_pid_isolated=True, options=[option])
    start_client().open_database(mount.latest).run_query(AUTOMATIC_CHECKPOINT)
    assert mount.get_status()["state"] == "ok"
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]


@pytest.mark.parametrize(
    ("options", "setup_query"),
    [
        ("STORAGE_VERSION 'v1.5.0', BLOCK_SIZE 16384", INDEX_IN_CHECKPOINT),
        ("ENCRYPTION_KEY 'key'", INDEX_IN_WAL),
    ],
    ids=["small_blocks", "encrypted"],
)
def test_duckdb_1_5_is_refused_in_other_formats(start_mount, start_client, options, setup_query):
    mount = start_mount("writer", writer=True)

    def start_writer():
        client = start_client(DUCKDB_1_5)
        client.run_query("SET force_mbedtls_unsafe = 'true'")
        return attach_database(client, mount.latest, options)

    crash_after_query(start_writer(), setup_query)
    with pytest.raises(QueryError, match="fsync"):
        start_writer().run_query("CHECKPOINT")
    assert "can lose index entries" in mount.get_status()["error"]


@pytest.mark.parametrize(
    ("packages", "setup_query"),
    [
        (DUCKDB_1_5, NO_INDEX),
        (DUCKDB_1_5, f"{INDEX_IN_CHECKPOINT}; CHECKPOINT"),
        (None, INDEX_IN_CHECKPOINT),
    ],
    ids=["1.5_without_index", "1.5_with_checkpointed_wal", "default_duckdb"],
)
def test_safe_checkpoint_of_a_legacy_database_succeeds(
    start_writer, start_mount, start_client, packages, setup_query
):
    crash_after_query(start_writer("old", packages=DUCKDB_1_5)[1], setup_query)
    mount = start_mount("new", writer=True)
    assert (mount.latest / WAL_NAME).exists()
    client = attach_database(start_client(packages), mount.latest)
    client.run_query("INSERT INTO other VALUES (1)")
    # A read of the WAL by another process is no replay.
    assert (mount.latest / WAL_NAME).read_bytes()
    client.run_query(f"{AUTOMATIC_CHECKPOINT}; CHECKPOINT")
    assert mount.get_status()["state"] == "ok"
    assert client.open_database(mount.latest).run_query(LOOKUP) == [(100_000,)]


def test_fsync_of_a_file_that_is_not_a_duckdb_database_succeeds(start_mount):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "data.wal", b"entry")
    with (mount.latest / "data").open("wb", buffering=0) as file:
        file.write((mount.latest / "data.wal").read_bytes())
        os.fsync(file.fileno())
    assert mount.get_status()["state"] == "ok"
