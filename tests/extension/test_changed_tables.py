"""The change log has exactly the changed tables, and all of them if the reader cannot know."""

import os
import random
import signal
from contextlib import contextmanager, nullcontext

import duckdb
import pytest

import pailfs
from e2e.support import get_daemon_pid
from testkit.mount import pause_process

CREATE_TABLES = """
    CREATE SCHEMA sales;
    CREATE TABLE first AS SELECT range AS id, 0 AS value FROM range(10);
    CREATE TABLE second AS FROM first; CREATE TABLE sales.third AS FROM first
"""
ALL_TABLES = {"main.first", "main.second", "sales.third"}
# More rows than a row group has are written as blocks, to which the WAL only refers.
BULK_ROWS = "SELECT range, 0 FROM range(130_000)"
ENCRYPTION = {"attach_options": {"encryption_key": "key"}}


@contextmanager
def skip_versions(reader):
    """The reader opens none of the versions that are published inside this context."""
    pid = get_daemon_pid(reader)
    pause_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def advance_reader(reader):
    """Returns the newest version, once `reader` has opened it."""
    with reader.cursor(max_staleness=0) as cursor:
        return cursor.version


def find_changed_tables(reader, after_version):
    advance_reader(reader)
    change = reader.wait_for_change(after_version, timeout=0)
    assert change is None or change.tables is not None
    return change and change.tables


@pytest.fixture
def tables_writer(open_writer):
    return open_writer().execute(CREATE_TABLES)


STATEMENT_CASES = [
    ("INSERT INTO first VALUES (10, 0)", {"main.first"}),
    ("CHECKPOINT", None),
    ("UPDATE sales.third SET value = 1 WHERE id = 3", {"sales.third"}),
    ("DELETE FROM second WHERE id = 3; CHECKPOINT", {"main.second"}),
    (f"INSERT INTO first {BULK_ROWS}", {"main.first"}),
    ("TRUNCATE second", {"main.second"}),
    ("BEGIN; INSERT INTO second VALUES (1, 1); ROLLBACK; CHECKPOINT", None),
    ("DELETE FROM second WHERE id < 0", None),
    ("ALTER TABLE second RENAME TO renamed", {"main.second", "main.renamed"}),
    ("ALTER TABLE renamed ADD COLUMN note TEXT DEFAULT 'a'", {"main.renamed"}),
    ("CREATE INDEX third_ids ON sales.third (id)", {"sales.third"}),
    ('CREATE TABLE "Mixed Case" (id BIGINT)', {"main.Mixed Case"}),
    (
        'CREATE TRIGGER audit AFTER INSERT ON first FOR EACH STATEMENT INSERT INTO "Mixed Case" '
        "VALUES (1)",
        set(),
    ),
    ("INSERT INTO FIRST VALUES (11, 0)", {"main.first", "main.Mixed Case"}),
    ("CREATE VIEW ids AS SELECT id FROM first", {"main.ids"}),
    ("CREATE SEQUENCE numbers", set()),
    ("SELECT nextval('numbers')", None),
    ("DROP SCHEMA sales CASCADE", {"sales.third"}),
]


@pytest.mark.parametrize("is_checkpointed", [False, True])
def test_each_statement_names_its_tables(tables_writer, open_reader, is_checkpointed):
    reader = open_reader()
    for statement, expected in STATEMENT_CASES:
        version = advance_reader(reader)
        with skip_versions(reader):
            tables_writer.execute(statement).fetchall()
            if is_checkpointed:
                tables_writer.execute("CHECKPOINT")
        assert find_changed_tables(reader, version) == expected, statement


def test_new_replica_does_not_repeat_a_bulk_load(tables_writer, open_reader):
    tables_writer.execute(f"SET checkpoint_threshold = '1GB'; INSERT INTO first {BULK_ROWS}")
    reader = open_reader()
    with reader.cursor() as cursor:
        tables_writer.execute("INSERT INTO second VALUES (10, 0)")
        assert find_changed_tables(reader, cursor.version) == {"main.second"}


def test_skipped_checkpoints_and_writers(tables_writer, open_writer, open_reader):
    reader = open_reader()
    version = advance_reader(reader)
    with skip_versions(reader):
        tables_writer.execute("DELETE FROM first WHERE id = 0; CHECKPOINT")
        tables_writer.close()
        for _ in range(2):
            open_writer().execute("INSERT INTO second VALUES (10, 0)").close()
    assert find_changed_tables(reader, version) == {"main.first", "main.second"}


def test_new_reader_knows_the_versions_before_its_checkpoint(tables_writer, open_reader):
    version = tables_writer.version
    tables_writer.execute("DELETE FROM first WHERE id = 0; CHECKPOINT")
    reader = open_reader()
    assert find_changed_tables(reader, version) == {"main.first"}
    assert find_changed_tables(reader, 0) == ALL_TABLES


def test_reader_names_no_table_after_a_version_inside_a_gap(
    url, tables_writer, open_writer, open_reader
):
    """No version that either reader has opened has the table `later`."""
    pailfs.snapshot(url, "earlier")
    earlier_reader = open_reader()
    advance_reader(earlier_reader)
    with skip_versions(earlier_reader):
        version = tables_writer.execute("CREATE TABLE later AS SELECT 1").version
        pailfs.restore(url, "earlier", fence_writer=True)
        open_writer().execute("DELETE FROM second").close()
    for reader in [earlier_reader, open_reader()]:
        expected = pailfs.Change(advance_reader(reader), None, has_definition_change=True)
        assert reader.wait_for_change(version, timeout=0) == expected
        query = f"SELECT pailfs_wait_for_change('pailfs', {version}).tables IS NULL"
        assert reader.execute(query).fetchall() == [(True,)]


def test_takeover_reports_the_commits_of_both_writers(tables_writer, open_writer, open_reader):
    tables_writer.execute("CHECKPOINT")
    reader = open_reader()
    version = advance_reader(reader)
    with skip_versions(reader):
        tables_writer.execute("DELETE FROM first WHERE id = 0")
        successor = open_writer().execute("DELETE FROM second WHERE id = 0")
    assert find_changed_tables(reader, version) == {"main.first", "main.second"}
    version = advance_reader(reader)
    successor.execute("CHECKPOINT")
    assert find_changed_tables(reader, version) is None


@pytest.mark.parametrize("statement", ["SELECT 1", "CHECKPOINT"])
@pytest.mark.parametrize("is_reopened", [False, True])
def test_restore_reports_the_undone_commits(
    url, tables_writer, open_writer, open_reader, statement, is_reopened
):
    tables_writer.execute("CHECKPOINT")
    pailfs.snapshot(url, "earlier")
    tables_writer.execute(f"DELETE FROM first; CREATE TABLE later AS SELECT 1; {statement}")
    reader = open_reader()
    version = advance_reader(reader)
    with skip_versions(reader):
        pailfs.restore(url, "earlier", fence_writer=True)
        if is_reopened:
            open_writer().execute("DELETE FROM second; CHECKPOINT; DELETE FROM sales.third").close()
    assert find_changed_tables(reader, version) == ALL_TABLES | {"main.later"}


def test_encrypted_database_is_exact_between_checkpoints(open_writer, open_reader):
    config = {"force_mbedtls_unsafe": "true"}
    writer = open_writer(config=config, **ENCRYPTION).execute(CREATE_TABLES)
    reader = open_reader(config=config, **ENCRYPTION)
    for statement, expected in [
        ("DELETE FROM first WHERE id = 0", {"main.first"}),
        ("DELETE FROM second WHERE id = 0", {"main.second"}),
        ("DELETE FROM first WHERE id = 1; CHECKPOINT", ALL_TABLES),
        ("DELETE FROM second WHERE id = 1", {"main.second"}),
    ]:
        version = advance_reader(reader)
        with skip_versions(reader):
            writer.execute(statement)
        assert find_changed_tables(reader, version) == expected, statement


def test_stock_checkpoint_on_a_mount_removes_the_summary(tables_writer, start_mount, open_reader):
    tables_writer.close()
    reader = open_reader()
    path = start_mount("mount", writer=True).latest / "pailfs.duckdb"
    with duckdb.connect(path) as stock_writer:
        for statement, expected in [
            ("INSERT INTO first VALUES (10, 0)", {"main.first"}),
            ("INSERT INTO second VALUES (10, 0); CHECKPOINT", ALL_TABLES),
            ("INSERT INTO second VALUES (11, 0); CHECKPOINT", ALL_TABLES),
        ]:
            version = advance_reader(reader)
            with skip_versions(reader):
                stock_writer.execute(statement)
            assert find_changed_tables(reader, version) == expected, statement


def read_contents(connection):
    """Returns the columns and a digest of the rows of each table."""
    query = "SELECT table_name, sql FROM duckdb_tables() WHERE database_name = current_database()"
    return {
        f"main.{name}": (
            definition,
            connection.execute(f"SELECT count(*), sum(hash(t)) FROM {name} t").fetchall(),
        )
        for name, definition in connection.execute(query).fetchall()
    }


def generate_statement(generator, names, number):
    """Returns a statement that changes the content of each table that it writes."""
    name, other = generator.choice(names), generator.choice(names)
    insert = f"INSERT INTO {name} (id, value) VALUES ({number}, 0)"
    choices = {
        insert: 6,
        f"UPDATE {name} SET value = {number} WHERE id <= 1": 4,
        f"DELETE FROM {name} WHERE id > 1 AND id = (SELECT max(id) FROM {name})": 3,
        f"BEGIN; {insert}; UPDATE {other} SET value = {number} WHERE id = 0; COMMIT": 2,
        f"BEGIN; {insert}; ROLLBACK": 1,
        f"INSERT INTO {name} (id, value) SELECT {number}, range FROM range(130_000)": 1,
        f"ALTER TABLE {name} RENAME TO table_{number}": 1,
        f"ALTER TABLE {name} ADD COLUMN column_{number} INTEGER DEFAULT 1": 1,
        f"CREATE OR REPLACE TABLE {name} AS SELECT 0 AS id, {number} AS value": 1,
        "CHECKPOINT": 4,
    }
    return generator.choices(list(choices), list(choices.values()))[0]


@pytest.mark.parametrize("seed", range(int(os.environ.get("PAILFS_CHANGE_SEED_COUNT", "3"))))
def test_random_history_reports_exactly_the_changed_tables(open_writer, open_reader, seed):
    generator, writer = random.Random(seed), open_writer()
    for index in range(6):
        writer.execute(f"CREATE TABLE initial_{index} AS SELECT 0 AS id, 0 AS value")
    reader, contents, cursors = open_reader(), read_contents(writer), []
    # Each entry has a version of the reader, and the tables that have changed after it.
    history = []
    for round_number in range(1, 31):
        history.append((advance_reader(reader), set()))
        # An open cursor keeps its replica from advancing, so that another replays several versions.
        cursors = [*cursors[-1:], reader.cursor()] if generator.random() < 0.3 else []
        is_skipping = generator.random() < 0.7
        with skip_versions(reader) if is_skipping else nullcontext():
            for index in range(generator.randint(1, 4)):
                names = sorted(name.removeprefix("main.") for name in contents)
                writer.execute(generate_statement(generator, names, round_number * 10 + index))
                previous, contents = contents, read_contents(writer)
                for name in previous.keys() | contents.keys():
                    if previous.get(name) != contents.get(name):
                        for _, changed in history:
                            changed.add(name)
            if generator.random() < 0.15:
                writer.close()
                writer = open_writer()
        for version, expected in [history[-1], generator.choice(history)]:
            assert (find_changed_tables(reader, version) or set()) == expected, round_number
