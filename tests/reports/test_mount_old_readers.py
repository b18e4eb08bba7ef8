"""DuckDB 1.x replays no WAL on a mount without options: the mount applies it, or refuses it."""

import itertools

import pytest

from e2e.support import wait_until
from reports.sql_client import DATABASE_NAME, DUCKDB_1_4, DUCKDB_1_5, QueryError
from reports.support import wait_for_fault_or_reply
from reports.test_mount_recovery import python_wrapper  # noqa: F401
from reports.test_mount_releases import CREATE_ITEMS, OLD_FORMAT, attach_database
from reports.test_mount_sharing import WAL_NAME, mount  # noqa: F401
from reports.test_safe_mounts import REFUSED, check_refusal

# ruff: noqa: F811
INSERT = "INSERT INTO items VALUES (2)"


def read_items(client, directory, options="READ_ONLY"):
    attach_database(client.close_database(), directory.resolve(), options)
    return client.run_query("SELECT id FROM items ORDER BY id")


@pytest.mark.parametrize("version", ["v1.0.0", "v1.3.0", "v1.5.0", "v2.0.0"])
def test_reader_mount_shows_a_wal_only_if_duckdb_1_cannot_open_its_database(
    mount, start_mount, start_client, version
):
    writer = attach_database(start_client(), mount.latest, f"STORAGE_VERSION '{version}'")
    writer.run_query(f"{CREATE_ITEMS}; {INSERT}")
    assert (mount.latest / WAL_NAME).exists()
    directory = start_mount("reader").latest
    assert (directory / WAL_NAME).exists() == (version == "v2.0.0")
    reader = start_client(None if version == "v2.0.0" else DUCKDB_1_5)
    assert read_items(reader, directory) == [(1,), (2,)]


@pytest.mark.parametrize("client_release", [None, DUCKDB_1_5], ids=["2.0", "1.5"])
def test_applied_wal_keeps_the_row_ids(mount, start_mount, start_client, client_release):
    writer = attach_database(start_client(), mount.latest, OLD_FORMAT)
    writer.run_query("CREATE TABLE items AS SELECT range AS id FROM range(400_000); CHECKPOINT")
    writer.run_query("DELETE FROM items WHERE id < 150_000; INSERT INTO items VALUES (400_000)")
    assert (mount.latest / WAL_NAME).exists()
    directory = start_mount("reader").latest.resolve()
    reader = attach_database(start_client(client_release), directory, "READ_ONLY")
    assert reader.run_query("SELECT count(*), bool_and(rowid = id) FROM items") == [(250_001, True)]


def test_duckdb_1_4_sees_the_commits_that_overlap_a_checkpoint(mount, start_mount, start_client):
    writer = attach_database(start_client(), mount.latest, OLD_FORMAT)
    writer.run_query(f"{CREATE_ITEMS}; {INSERT}; SET debug_checkpoint_sleep_ms = 3_600_000")
    writer.call_method("run_query", "BEGIN; INSERT INTO x.items VALUES (3)", 1)
    version = mount.get_status()["version"]
    writer.call_method("start_background_query", "CHECKPOINT x")
    # A checkpoint saves a marker in the WAL before it sleeps.
    wait_until(lambda: mount.get_status()["version"] > version)
    writer.call_method("run_query", "COMMIT", 1)
    writer.terminate_abruptly()
    assert mount.get_status()["files"][f"{WAL_NAME}.checkpoint"] > 0
    directory = start_mount("reader").latest
    assert read_items(start_client(DUCKDB_1_4), directory) == [(1,), (2,), (3,)]


def test_duckdb_1_4_reads_every_version_of_a_checkpoint(store, start_mount, start_client):
    """Stops the writer before each manifest PUT."""
    refresh_link, reader = None, start_client(DUCKDB_1_4)
    for index in itertools.count():
        name = f"writer-{index}"
        mount = start_mount(name, writer=True)
        writer = attach_database(start_client(), mount.latest, OLD_FORMAT)
        writer.run_query(f"DROP TABLE IF EXISTS items; {CREATE_ITEMS}; {INSERT}")
        refresh_link = refresh_link or start_mount("reader").mountpoint / "refresh"
        filters = {"client": name, "method": "PUT", "key_contains": "manifest"}
        with store.add_rule("black_hole", **filters, skip=index) as rule:
            writer.send_query("CHECKPOINT")
            is_interrupted = wait_for_fault_or_reply(rule, writer)
            mount.kill()
        assert read_items(reader, refresh_link) == [(1,), (2,)]
        if not is_interrupted:
            break
    assert index >= 2, "a checkpoint publishes its marker and its header"


def test_duckdb_1_4_reads_a_row_after_a_large_row_group(mount, start_mount, start_client):
    writer = attach_database(start_client(), mount.latest, f"{OLD_FORMAT}, ROW_GROUP_SIZE 491520")
    writer.run_query("""SET threads = 1; CREATE TABLE items (id INTEGER PRIMARY KEY);
        INSERT INTO items FROM range(130_000); CHECKPOINT; INSERT INTO items VALUES (-1)""")
    directory = start_mount("reader").latest.resolve()
    reader = attach_database(start_client(DUCKDB_1_4), directory, "READ_ONLY")
    assert reader.run_query("SELECT count(*), min(id) FROM items") == [(130_001, -1)]


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader_mount", "writer_mount"])
def test_only_duckdb_1_is_refused_a_wal_that_the_mount_cannot_apply(
    mount, start_mount, start_client, request, is_writer
):
    writer = attach_database(start_client(), mount.latest, OLD_FORMAT)
    writer.run_query(f"{CREATE_ITEMS}; {INSERT}")
    writer.terminate_abruptly()
    request.getfixturevalue("python_wrapper")  # The interpreter does not exist.
    other_mount = start_mount("other", writer=is_writer)
    for packages in (DUCKDB_1_4, DUCKDB_1_5):
        with pytest.raises(QueryError, match=REFUSED):
            read_items(start_client(packages), other_mount.latest)
        assert "DuckDB 1.x can ignore its commits" in other_mount.read_log()
    if not is_writer:
        check_refusal(other_mount, DATABASE_NAME)
    assert read_items(start_client(), other_mount.latest) == [(1,), (2,)]
