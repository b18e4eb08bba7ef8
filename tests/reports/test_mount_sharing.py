"""Several processes use one mount, and none of them damages another's commits or answers."""

import errno
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from e2e.support import wait_until, write_file
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, QueryError

HEADER_BYTES = 12_288
WAL_NAME = f"{DATABASE_NAME}.wal"
SPILL_CONFIG = {"threads": 1, "memory_limit": "16MB"}


@pytest.fixture
def mount(start_mount):
    return start_mount("writer", writer=True, accepts_duckdb_faults=False)


def run_and_close(client, directory, query):
    rows = client.open_database(directory).run_query(query)
    client.close_database()
    return rows


def prefetch_header(path):
    """Reads the header as DuckDB 2.0 does before it opens and locks the database."""
    with path.open("rb", buffering=0) as file:
        return file.read(HEADER_BYTES)


def test_alternating_clients_lose_no_commit(mount, start_client):
    def insert_rows(client, row_ids):
        def try_open():
            try:
                return client.open_database(mount.latest)
            except QueryError as error:
                assert str(error).startswith("IOException"), error
                return None

        for row_id in row_ids:
            wait_until(try_open, timeout=300)
            client.run_query(f"INSERT INTO items VALUES ({row_id})")
            client.close_database()

    clients = [start_client() for _ in range(4)]
    run_and_close(clients[0], mount.latest, "CREATE TABLE items (id INTEGER)")
    with ThreadPoolExecutor() as executor:
        list(executor.map(insert_rows, clients, [range(index, 60, 4) for index in range(4)]))
    rows = run_and_close(clients[0], mount.latest, "FROM items ORDER BY id")
    assert rows == [(row_id,) for row_id in range(60)]


@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("change", ["checkpoint_before_open", "checkpoint_before_lock", "rename"])
def test_outdated_header_cannot_be_used(mount, start_client, tmp_path, mode, change):
    client, path = start_client(), mount.latest / DATABASE_NAME
    run_and_close(client, mount.latest, "CREATE TABLE items (id INTEGER)")
    prefetch_header(path)
    if change == "checkpoint_before_open":
        run_and_close(client, mount.latest, "INSERT INTO items VALUES (1)")
    elif change == "rename":
        run_and_close(client, tmp_path, "CREATE TABLE items (id INTEGER)")
        command = f"cp {DATABASE_NAME} {path}.new && mv {path}.new {path}"
        subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    with path.open(mode, buffering=0) as file:
        if change == "checkpoint_before_lock":
            run_and_close(client, mount.latest, "INSERT INTO items VALUES (1)")
        with pytest.raises(OSError, match="busy"):
            os.pread(file.fileno(), 4096, HEADER_BYTES)
        with pytest.raises(OSError, match="busy"):
            (mount.latest / WAL_NAME).open("rb")

    prefetch_header(path)
    with path.open(mode, buffering=0) as file:
        assert len(os.pread(file.fileno(), 4096, HEADER_BYTES)) == 4096
        assert not (mount.latest / WAL_NAME).exists()


def test_wal_that_appears_before_the_lock_is_not_replayed_by_a_writer(mount, start_client):
    client = start_client().open_database(mount.latest)
    with (mount.latest / DATABASE_NAME).open("r+b"):
        client.run_query("CREATE TABLE items AS SELECT 1 AS id")
        client.terminate_abruptly()
        with pytest.raises(OSError, match="Input/output error"):
            (mount.latest / WAL_NAME).open("rb")
    assert run_and_close(start_client(), mount.latest, "FROM items") == [(1,)]


@pytest.mark.parametrize("is_open_first", [False, True])
def test_late_creation_does_not_replace_a_database(mount, start_client, tmp_path, is_open_first):
    """DuckDB has found no file, and another process creates it before DuckDB has the lock."""
    client, path = start_client(), mount.latest / DATABASE_NAME
    run_and_close(client, tmp_path, "CREATE TABLE items AS SELECT 1 AS id")
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT) if is_open_first else None
    subprocess.run(["cp", tmp_path / DATABASE_NAME, path], check=True)
    descriptor = descriptor or os.open(path, os.O_RDWR | os.O_CREAT)
    with os.fdopen(descriptor, "r+b", buffering=0) as file, pytest.raises(OSError, match="busy"):
        file.write(b"checksumDUCK".ljust(4096, b"\0"))
    assert run_and_close(client, mount.latest, "FROM items") == [(1,)]


@pytest.mark.parametrize("is_pid_isolated", [False, True])
def test_readers_do_not_share_spill_files(mount, start_mount, start_client, is_pid_isolated):
    if is_pid_isolated and os.geteuid() != 0:
        pytest.skip("a PID namespace requires root")

    def spill_rows(index):
        readers[index].run_query(f"CREATE OR REPLACE TEMP TABLE hashes AS {queries[index]}")

    def check_rows(index):
        expected = readers[index].run_query(f"SELECT sum(value) FROM ({queries[index]})")
        assert readers[index].run_query("SELECT sum(value) FROM hashes") == expected

    start_client().open_database(
        mount.latest, storage_compatibility_version="v1.5.0"
    ).close_database()
    directory = start_mount("reader", is_pid_isolated=is_pid_isolated).latest
    queries = [f"SELECT hash(range, {index}) AS value FROM range(3e6::INT)" for index in range(2)]
    readers = [
        start_client(DUCKDB_1_5).open_database(directory, read_only=True, **SPILL_CONFIG)
        for _ in queries
    ]
    spill_rows(0)
    if is_pid_isolated:
        with pytest.raises(QueryError, match="busy"):
            spill_rows(1)
        check_rows(0)
        return
    spill_rows(1)
    check_rows(0)
    # DuckDB deletes the directory that it has created, with all files that it finds there.
    readers[0].close_database()
    check_rows(1)
    spill_rows(1)


@pytest.mark.parametrize(
    ("command", "expected_errno"),
    [
        ("cp {source} {target}", errno.EBUSY),
        ("cat {source} > {target}", errno.EBUSY),
        ("dd if={source} of={target} conv=notrunc bs=4096", errno.EPERM),
        ("cat {source} 1<> {target}", errno.EPERM),
    ],
    ids=["cp", "redirection", "write_only", "read_write"],
)
def test_database_of_a_read_only_client_cannot_be_overwritten(
    mount, start_client, tmp_path, command, expected_errno
):
    client = start_client()
    for amount, directory in enumerate([mount.latest, tmp_path]):
        rows = f"SELECT hash(range) AS key, hash(range) + {amount} AS copy FROM range(100_000)"
        run_and_close(client, directory, f"CREATE TABLE items AS {rows}")
    client.open_database(mount.latest, read_only=True)
    command = command.format(source=tmp_path / DATABASE_NAME, target=mount.latest / DATABASE_NAME)
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert result.returncode != 0 and os.strerror(expected_errno) in result.stderr
    assert client.run_query("SELECT count_if(key = copy) FROM items") == [(100_000,)]


def test_extension_reader_follows_copies_that_have_equal_headers(
    mount, start_client, start_mount, open_reader, tmp_path
):
    client, path = start_client(), mount.latest / DATABASE_NAME
    source, reader = tmp_path / DATABASE_NAME, None
    run_and_close(client, tmp_path, "CREATE TABLE items (amount INTEGER)")
    template = source.read_bytes()
    for row_count in range(1, 5):
        source.write_bytes(template)
        run_and_close(client, tmp_path, f"INSERT INTO items FROM range({row_count})")
        shutil.copyfile(source, path)
        subprocess.run(["sync", path], check=True)
        reader = reader or open_reader()
        cursor = reader.cursor(min_version=mount.get_status()["version"])
        with cursor:
            assert cursor.execute("FROM items").fetchall() == [(n,) for n in range(row_count)]

    # Until the copy is closed, each version has the old database.
    with path.open("wb", buffering=0) as file:
        file.write(template[:HEADER_BYTES])
        write_file(mount.latest / "other", b"")
        successor = start_mount("successor", writer=True)
        assert run_and_close(client, successor.latest, "SELECT count(*) FROM items") == [(4,)]
        with suppress(OSError):
            file.close()


@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("rereads_header", [False, True])
def test_reader_cannot_reuse_the_header_of_another_checkpoint(
    mount, start_mount, start_client, has_checkpoint, rereads_header
):
    """DuckDB opens a path twice through `latest` if it has resolved it before the mount's start."""
    header_bytes, client = 3 * 4096, start_client().open_database(mount.latest)
    client.run_query("CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT")
    path = start_mount("reader", accepts_duckdb_faults=False).mountpoint / "refresh" / DATABASE_NAME
    with path.open("rb", buffering=0) as file:
        file.read(header_bytes)
    client.run_query("INSERT INTO items VALUES (2)" + "; CHECKPOINT" * has_checkpoint)
    with path.open("rb", buffering=0) as file:
        if rereads_header:
            assert os.pread(file.fileno(), 8, 8).startswith(b"DUCK")
            file.read(header_bytes)
        if has_checkpoint and not rereads_header:
            with pytest.raises(OSError, match="busy"):
                os.pread(file.fileno(), 1, header_bytes)
        else:
            assert os.pread(file.fileno(), 1, header_bytes)
    assert client.open_database(path.parent, read_only=True).run_query("FROM items") == [(1,), (2,)]
