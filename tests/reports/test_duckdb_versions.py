"""The statements of docs/mount.md that no public report covers."""

import itertools
import os
import signal
import subprocess
import sys

import duckdb
import pytest

from reports.sql_client import DUCKDB_1_5, QueryError, get_package_directory
from reports.support import wait_for_fault_or_reply

COUNT_QUERY = "SELECT count(*), count(DISTINCT id) FROM items"


@pytest.mark.parametrize("function", ["open_writer", "open_reader"])
def test_python_package_refuses_duckdb_1_5_before_any_request(store, url, function):
    result = subprocess.run(
        [sys.executable, "-c", f"import pailfs; pailfs.{function}({url!r})"],
        env=os.environ | {"PYTHONPATH": str(get_package_directory(DUCKDB_1_5))},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1
    assert f"requires DuckDB {duckdb.__version__}, but 1.5.6 is installed" in result.stderr
    assert store.count_requests() == 0


@pytest.mark.parametrize("read_only", [True, False])
def test_duckdb_1_5_refuses_a_database_that_pailfs_created(
    open_writer, start_mount, start_client, read_only
):
    open_writer(database="x.duckdb").execute("CREATE TABLE items (id INTEGER)").close()
    mount = start_mount("mount", writer=not read_only)
    with pytest.raises(QueryError, match="created with a newer version of DuckDB"):
        start_client(DUCKDB_1_5).open_database(mount.latest, read_only=read_only)


def test_fenced_duckdb_1_5_writer_aborts_and_loses_no_acknowledged_commit(start_writer):
    _, old_writer = start_writer("old", packages=DUCKDB_1_5)
    old_writer.run_query("CREATE TABLE items AS SELECT 0 AS id")
    _, new_writer = start_writer("new", packages=DUCKDB_1_5)
    old_writer.send_query("INSERT INTO items VALUES (1)")
    assert old_writer.wait(60) == -signal.SIGABRT
    assert new_writer.run_query("FROM items") == [(0,)]


def test_legacy_format_duplicates_rows_if_local_files_are_from_different_times(
    start_client, tmp_path
):
    """The control for the next test: this format does not detect a WAL that was checkpointed."""
    client = start_client(DUCKDB_1_5).open_database(tmp_path)
    client.run_query("CREATE TABLE items (id INTEGER); CHECKPOINT; INSERT INTO items VALUES (1)")
    wal_path = tmp_path / "x.duckdb.wal"
    old_wal = wal_path.read_bytes()
    client.close_database()
    wal_path.write_bytes(old_wal)
    assert client.open_database(tmp_path, read_only=True).run_query(COUNT_QUERY) == [(2, 1)]


@pytest.mark.parametrize("packages", [DUCKDB_1_5, None], ids=["duckdb_1_5", "default_duckdb"])
def test_legacy_format_is_consistent_after_every_sync(
    store, start_writer, start_mount, start_client, packages
):
    """Stops the writer before each manifest PUT, then opens a reader and the next writer."""
    config = {"storage_compatibility_version": "v0.10.2"}
    mount, writer = start_writer("writer-0", packages=packages, **config)
    writer.run_query("CREATE TABLE items (id INTEGER)")
    refresh_link, reader = start_mount("reader").mountpoint / "refresh", start_client(packages)
    row_count = 0
    for index in itertools.count():
        # The bulk insert writes blocks directly. The last one exceeds the checkpoint threshold.
        counts = list(itertools.accumulate([1, 1, 300_000, 1, 50_000], initial=row_count))
        inserts = [f"INSERT INTO items FROM range{pair}" for pair in itertools.pairwise(counts)]
        statements = [inserts[0], "CHECKPOINT", *inserts[1:4], "CHECKPOINT"]
        statements += ["SET checkpoint_threshold = '100KB'", inserts[4]]
        filters = {"client": f"writer-{index}", "method": "PUT", "key_contains": "manifest"}
        with store.add_rule("black_hole", **filters, skip=index) as rule:
            writer.send_query("; ".join(statements))
            is_interrupted = wait_for_fault_or_reply(rule, writer)
            mount.kill()
        writer.terminate_abruptly()
        rows = reader.open_database(refresh_link, read_only=True).run_query(COUNT_QUERY)
        [(row_count, distinct_count)] = rows
        assert row_count == distinct_count
        assert row_count in (counts if is_interrupted else counts[-1:])
        mount, writer = start_writer(f"writer-{index + 1}", packages=packages, **config)
        assert writer.run_query(COUNT_QUERY) == rows
        if not is_interrupted:
            break
    assert index >= 12, "the statements have at least 12 syncs"
