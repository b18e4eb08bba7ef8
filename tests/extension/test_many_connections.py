"""One connection's idle result, failed commit or attach does not harm the instance's others."""

import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

import pailfs
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension

LARGE_INSERT = "INSERT INTO items SELECT range FROM range(50_000)"


@pytest.fixture
def instance(url):
    """Depends on `url`, whose teardown waits for the exit of the daemons."""
    with connect_with_extension(BASE_CONFIG) as connection:
        yield connection


@pytest.fixture
def items_writer(open_client):
    writer = open_client("writer", is_writer=True, config={"checkpoint_threshold": "16KiB"})
    writer.connect().execute("CREATE TABLE items (id BIGINT PRIMARY KEY)").close()
    return writer


@pytest.mark.parametrize("row_count", [2, 100_000])
def test_idle_results_do_not_exhaust_the_replicas(open_client, items_writer, row_count):
    # This memory limit allows four replicas.
    reader = open_client("reader", config={"memory_limit": "32MB", "threads": 2})
    connections = []
    with items_writer.connect() as writing:
        writing.execute(f"CREATE TABLE counters AS SELECT 0 AS value FROM range({row_count})")
        for index in range(10):
            writing.execute(f"UPDATE counters SET value = {index} WHERE rowid = {row_count - 1}")
            writing.execute(f"DELETE FROM items; INSERT INTO items VALUES (0), ({index + 1})")
            if index == 5:
                writing.execute("CHECKPOINT")
            connections.append(reader.connect(items_writer.get_version()))
            assert connections[-1].execute("FROM counters").fetchone() == (0,)
            keys = reader.connect().execute("FROM items ORDER BY id").fetchall()
            assert keys == [(0,), (index + 1,)]
    for index, connection in enumerate(connections):
        assert connection.fetchall() == [(0,)] * (row_count - 2) + [(index,)]


def test_failed_large_commit_leaves_the_wal_size_unchanged(items_writer):
    query = "SELECT wal_size FROM pragma_database_size() WHERE database_name = current_database()"
    with items_writer.connect() as large, items_writer.connect() as small:
        large.execute(f"BEGIN; {LARGE_INSERT}").fetchall()
        small.execute("INSERT INTO items VALUES (1)").fetchall()
        wal_size = small.execute(query).fetchall()
        with pytest.raises(duckdb.Error, match=r"(?i)duplicate key"):
            large.execute("COMMIT").fetchall()
        assert small.execute(query).fetchall() == wal_size


def test_large_commit_is_invisible_until_it_is_saved(store, items_writer):
    writing, reading = items_writer.connect(), items_writer.connect()
    with writing, reading, ThreadPoolExecutor() as pool:
        with store.add_rule("black_hole", method="PUT", key_contains="manifest") as rule:
            commit = pool.submit(lambda: writing.execute(LARGE_INSERT).fetchall())
            rule.wait_until_triggered()
            read = pool.submit(lambda: reading.execute("SELECT count(*) FROM items").fetchall())
            with pytest.raises(TimeoutError):
                read.result(timeout=1)
            rule.release_requests()
        assert commit.result() == read.result() == [(50_000,)]


def attach_concurrently(instance, statement):
    """Returns the errors of four connections that run `statement` at once."""
    barrier = threading.Barrier(4)

    def attach_volume():
        with instance.cursor() as connection:
            barrier.wait()
            connection.execute(statement).fetchall()

    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(attach_volume) for _ in range(4)]
    return [str(future.exception()) for future in futures if future.exception()]


@pytest.mark.parametrize(("clause", "error_count"), [("/* pool */ IF\nNOT EXISTS", 0), ("", 3)])
def test_concurrent_attaches_open_one_writer(instance, url, tmp_path, clause, error_count):
    path = f"pailfs:{url}?cache_directory={tmp_path}"
    for name, suffix in [("writer", "&writer"), ("reader", "")]:
        errors = attach_concurrently(instance, f"ATTACH {clause} '{path}{suffix}' AS {name}")
        assert ["already exists" in error for error in errors] == [True] * error_count
    instance.execute("CREATE TABLE writer.items (id BIGINT)").fetchall()
    [(status,)] = instance.execute("SELECT pailfs_status('writer')").fetchall()
    assert '"epoch": 1,' in status


def test_attach_that_cannot_encrypt_does_not_fence(instance, url, tmp_path):
    path = f"pailfs:{url}?writer&cache_directory={tmp_path}"
    statement = f"ATTACH '{path}' AS db (ENCRYPTION_KEY 'key')"
    instance.execute(f"SET force_mbedtls_unsafe = 'true'; {statement}; USE db").fetchall()
    instance.execute("CREATE TABLE items (id BIGINT)").fetchall()
    config = BASE_CONFIG | {"allow_unsigned_extensions": True, "autoload_known_extensions": False}
    with duckdb.connect(config=config) as other:
        other.load_extension(str(pailfs.get_extension_path()))
        with pytest.raises(duckdb.Error, match="read-only crypto"):
            other.execute(statement).fetchall()
    assert instance.execute("INSERT INTO items VALUES (1)").fetchall() == [(1,)]


def test_path_cannot_set_the_environment(instance, url):
    with pytest.raises(duckdb.Error, match="environment must be an option of ATTACH"):
        instance.execute(f"ATTACH 'pailfs:{url}?environment=PAILFS_BINARY=/bin/true'").fetchall()


def test_reader_with_another_secret_key_cannot_use_the_daemon(
    open_client, items_writer, monkeypatch
):
    open_client("reader")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
    with pytest.raises((duckdb.Error, pailfs.MountError), match="403"):
        open_client("reader")
