"""An idle writer publishes its unlinks, renames and closed files."""

import os
import shutil
from contextlib import nullcontext

import pytest

from e2e.commands import create_database, get_status, list_names, read_directory, run_program
from e2e.support import FRESHNESS_BOUND_SECONDS, wait_until, write_file
from faults.poll_faults import pause_mount
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5

WAL_NAME = f"{DATABASE_NAME}.wal"
COUNT_QUERY = "SELECT count(*) FROM items"


def list_published_sizes(reader):
    directory = (reader.mountpoint / "refresh").resolve()
    return {path.name: path.stat().st_size for path in directory.iterdir()}


def wait_until_published(reader, writer):
    """Waits until `reader` lists the names that `writer` lists, and returns their sizes."""
    expected = list_names(writer.latest)
    wait_until(lambda: list_published_sizes(reader).keys() == expected, FRESHNESS_BOUND_SECONDS)
    return list_published_sizes(reader)


def test_readers_switch_to_a_renamed_database(start_writer, start_mount, start_client):
    writer, client = start_writer()
    client.run_query("CREATE TABLE items AS FROM range(1)")
    client.close_database()
    create_database(writer.latest / "new.duckdb", "CREATE TABLE items AS FROM range(2); CHECKPOINT")
    (writer.latest / "new.duckdb").rename(writer.latest / DATABASE_NAME)
    reader = start_mount("reader")
    assert list(wait_until_published(reader, writer)) == [DATABASE_NAME]
    assert client.open_database(reader.latest, read_only=True).run_query(COUNT_QUERY) == [(2,)]


def test_upgraded_storage_version_opens_on_readers_and_after_a_crash(
    start_writer, start_mount, start_client, tmp_path
):
    old_client = start_client(DUCKDB_1_5).open_database(tmp_path)
    old_client.run_query("CREATE TABLE items AS FROM range(1)")
    old_client.close_database()
    writer = start_mount("writer", writer=True)
    shutil.copy(tmp_path / DATABASE_NAME, writer.latest)
    client = start_client().close_database()
    client.run_query(
        f"ATTACH '{writer.latest / DATABASE_NAME}' AS db (STORAGE_VERSION 'v2.0.0');"
        "INSERT INTO db.items VALUES (1); DETACH db"
    )
    reader = start_mount("reader")
    wait_until_published(reader, writer)
    assert client.open_database(reader.latest, read_only=True).run_query(COUNT_QUERY) == [(2,)]
    writer.kill()
    assert start_writer("successor")[1].run_query(COUNT_QUERY) == [(2,)]


def test_new_reader_does_not_download_a_checkpointed_wal(store, start_writer, start_mount):
    writer, client = start_writer(checkpoint_threshold="1TiB")
    client.run_query("CREATE TABLE items AS SELECT 0::UBIGINT AS id FROM range(7_500_000)")
    client.run_query("UPDATE items SET id = hash(rowid)")
    assert (writer.latest / WAL_NAME).stat().st_size > 110 << 20
    client.run_query("DROP TABLE items; CHECKPOINT")
    assert list(wait_until_published(start_mount("observer"), writer)) == [DATABASE_NAME]
    reader = start_mount("reader")
    client.open_database(reader.latest, read_only=True)
    assert sum(row.response_bytes for row in store.get_counters(client="reader")) < 8 << 20


@pytest.mark.parametrize("commit_count", [1, 6])
def test_reader_does_not_wait_for_a_checkpoint_that_has_happened(
    commit_count, url, open_writer, open_reader
):
    writer = open_writer(config={"checkpoint_threshold": "1TiB"})
    writer.execute("CREATE TABLE items AS SELECT 0 AS id FROM range(12_000_000); CHECKPOINT")
    reader = open_reader()
    # An uncommitted schema change postpones the automatic checkpoint.
    blocker = writer.cursor().execute("BEGIN; CREATE TABLE uncommitted (id INT)")
    # The reader gets several commits at once, and runs during a single one.
    with pause_mount(reader) if commit_count > 1 else nullcontext():
        for index in range(commit_count):
            condition = f"rowid // {12_000_000 // commit_count} = {index}"
            writer.execute(f"UPDATE items SET id = 1 WHERE {condition}")
    wal_version = writer.version
    assert get_status(url)["files"]["pailfs.duckdb.wal"] > 128 << 20
    blocker.execute("ROLLBACK")
    writer.execute("CHECKPOINT")
    wait_until(lambda: len(get_status(url)["files"]) == 1, FRESHNESS_BOUND_SECONDS)
    result = reader.execute("SELECT sum(id) FROM items", min_version=wal_version)
    assert result.fetchall() == [(12_000_000,)]


def test_copied_database_is_published(start_mount, start_client, tmp_path):
    source = tmp_path / "local" / DATABASE_NAME
    create_database(source, "CREATE TABLE items AS FROM range(3); CHECKPOINT")
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    run_program("cp", source, writer.latest)
    assert wait_until_published(reader, writer) == {DATABASE_NAME: source.stat().st_size}
    client = start_client().open_database(reader.latest, read_only=True)
    assert client.run_query(COUNT_QUERY) == [(3,)]


@pytest.mark.parametrize("is_replacement", [False, True])
def test_running_copy_is_not_published_in_part(start_mount, is_replacement):
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    expected = {"copy": b"old"} if is_replacement else {}
    if is_replacement:
        write_file(writer.latest / "copy", b"old")
    with (writer.latest / "copy").open("wb", buffering=0) as file:
        # A shell's redirection closes a duplicate of the descriptor.
        os.close(os.dup(file.fileno()))
        file.write(b"first")
        assert (writer.latest / "copy").read_bytes() == b"first"
        (writer.latest / "other").write_bytes(b"closed")
        wait_until(lambda: "other" in list_published_sizes(reader), FRESHNESS_BOUND_SECONDS)
        assert read_directory(reader.latest) == expected | {"other": b"closed"}
        file.write(b" second")
    wait_until(lambda: list_published_sizes(reader).get("copy") == 12, FRESHNESS_BOUND_SECONDS)
    assert (reader.latest / "copy").read_bytes() == b"first second"
