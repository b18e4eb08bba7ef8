"""A Python writer saves every commit that returns, and fences no one unless it opens."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import duckdb
import pytest

import pailfs
from e2e.commands import create_database, get_status, run_successfully
from e2e.daemons import create_unique_url, kill_daemons  # noqa: F401
from e2e.support import count_rows

# For each: the writer's settings, its table, and a statement whose commit starts a checkpoint.
LARGE_COMMITS = {
    "update": (
        {},
        "CREATE TABLE large AS SELECT range AS id, 0 AS value FROM range(3_000_000)",
        "UPDATE large SET value = 1 WHERE (SELECT wait_for_failure())",
    ),
    "insert_across_threshold": (
        {"checkpoint_threshold": "64KiB"},
        "CREATE TABLE large (id HUGEINT, other HUGEINT, value INTEGER)",
        "INSERT INTO large SELECT range, range, 1 FROM range(5000) "
        "WHERE (SELECT wait_for_failure())",
    ),
}


@contextmanager
def block_statement(executor, connection, statement):
    """Yields the future of `statement`, whose call of `wait_for_failure` lasts until the exit."""
    has_started, has_failed = threading.Event(), threading.Event()

    def wait_for_failure():
        has_started.set()
        return has_failed.wait(120)

    connection.create_function("wait_for_failure", wait_for_failure, [], bool, side_effects=True)
    future = executor.submit(lambda: connection.execute(statement).fetchall())
    try:
        assert has_started.wait(60)
        yield future
    finally:
        has_failed.set()


@pytest.mark.parametrize("is_raw", [False, True], ids=["cursor", "duckdb_connection"])
@pytest.mark.parametrize("failure", ["fenced", "killed_daemon"])
@pytest.mark.parametrize("commit", LARGE_COMMITS)
def test_commit_fails_after_the_sync_of_another_connection_has_failed(
    store, url, open_writer, open_reader, commit, failure, is_raw
):
    config, schema, statement = LARGE_COMMITS[commit]
    writer = open_writer(config=config)
    writer.execute(f"{schema}; CHECKPOINT; CREATE TABLE items (id INTEGER)")
    # With the table in the buffer pool, the statement needs the daemon only for its commit.
    writer.execute("SELECT sum(hash(large)) FROM large").fetchall()
    source = writer.duckdb_connection if is_raw else writer
    first, second = source.cursor(), source.cursor()
    with ThreadPoolExecutor(2) as executor:
        with block_statement(executor, second, statement) as large_commit:
            insert_row = partial(executor.submit, first.execute, "INSERT INTO items VALUES (1)")
            if failure == "fenced":
                open_writer()
                small_commit = insert_row()
            else:
                with store.add_rule("black_hole", method="PUT", key_contains="manifest") as rule:
                    small_commit = insert_row()
                    rule.wait_until_triggered()
                    kill_daemons(url, "writer")
            with pytest.raises(duckdb.Error):
                small_commit.result()
        with pytest.raises(duckdb.Error):
            large_commit.result()
    assert count_rows(open_reader(), "large WHERE value = 1") == 0


@pytest.mark.parametrize(
    ("name", "value"),
    [("fsync_mode", "NONE"), ("FSYNC_MODE", "none"), ("auto_checkpoint_skip_wal_threshold", 0)],
)
def test_setting_that_skips_the_sync_or_the_wal_loses_no_commit(
    writer, open_writer, open_reader, name, value
):
    statements = [
        None,
        f"SET {name} = '{value}'",
        f"SELECT 1; SET GLOBAL \"{name}\" TO '{value}'",
        f"PRAGMA {name} = '{value}'",
    ]
    # The second INSERT exceeds the threshold, so that DuckDB could skip the WAL for it.
    config = {"checkpoint_threshold": "64KiB"}
    inserts = [
        "INSERT INTO items SELECT max(id) + 1 FROM items",
        "INSERT INTO items SELECT range + (SELECT max(id) + 1 FROM items) FROM range(9999)",
    ]
    expected_count = 1
    for statement, insert in itertools.product(statements, inserts):
        writer = open_writer(config=config if statement else config | {name: value})
        expected_count += writer.execute(statement or "SELECT 1").execute(insert).fetchall()[0][0]
        with open_writer() as successor:
            assert count_rows(successor) == expected_count
        with pytest.raises(pailfs.FencedError):
            writer.execute(insert)
        writer.close()
    assert count_rows(open_reader()) == len(statements) * 10_000 + 1


@pytest.mark.parametrize(
    "config",
    [
        {"memory_limit": "many"},
        {"access_mode": "READ_ONLY"},
        {"lock_configuration": "maybe"},
        {"pailfs_max_wal_size": "many"},
        {"pailfs_unknown": 1},
    ],
    ids=lambda config: next(iter(config)),
)
def test_invalid_config_fences_no_writer(writer, open_writer, open_reader, config):
    with pytest.raises(duckdb.Error):
        open_writer(config=config)
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader()) == 2


def test_ambiguous_database_fences_no_writer(open_writer, open_reader):
    open_writer(database="a.duckdb").close()
    writer = open_writer(database="b.duckdb")
    writer.execute("CREATE TABLE items (id INTEGER)")
    with pytest.raises(pailfs.DatabaseNotFoundError, match=r"a\.duckdb, b\.duckdb"):
        open_writer()
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader(database="b.duckdb")) == 1


def test_encrypted_database_without_its_key_fences_no_writer(url, open_writer, tmp_path):
    path = tmp_path / "source/x.duckdb"
    create_database(path, "CREATE TABLE items (id INTEGER); CHECKPOINT", "ENCRYPTION_KEY 'key'")
    run_successfully("import", path, url)
    epoch = get_status(url)["epoch"]
    with pytest.raises(duckdb.Error, match=r"(?i)encrypt"):
        open_writer()
    assert get_status(url)["epoch"] == epoch


def test_similar_database_name_is_an_error_that_names_the_database(open_writer, open_reader):
    writer = open_writer(database="a.duckdb")
    writer.execute("CREATE TABLE items (id INTEGER)")
    for database in ("a", "A.duckdb", "a.DuckDB", "a.db", "a.duckdb "):
        for open_volume in (open_writer, open_reader):
            with pytest.raises(pailfs.DatabaseNotFoundError, match=r"'a\.duckdb'"):
                open_volume(database=database)
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader()) == 1
