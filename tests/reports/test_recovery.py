"""Reports about DuckDB's replay of a pending WAL, each with a control on a local directory.

The test on DuckDB 1.5 asserts its fault, and the remedy that docs/mount.md gives.
"""

import itertools
import shutil

import pytest

from reports.sql_client import DUCKDB_1_5, QueryError

LEGACY_FORMAT = {"storage_compatibility_version": "v0.10.2"}
STORAGE_FORMATS = {"default_format": {}, "legacy_format": LEGACY_FORMAT}

CREATE_ITEMS = """
    CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER, weight INTEGER);
    INSERT INTO items SELECT range, range, range FROM range(50_000);
    CREATE UNIQUE INDEX items_by_code ON items (code);
    CREATE TABLE plain AS SELECT range AS id FROM range(50_000);
    CHECKPOINT"""
INDEX_STATEMENTS = [
    "CREATE INDEX items_by_weight ON items (weight)",
    "CREATE UNIQUE INDEX items_by_pair ON items (id, weight)",
    "ALTER TABLE plain ADD PRIMARY KEY (id)",
]
OTHER_STATEMENTS = [
    "CREATE SCHEMA archive",
    "CREATE TYPE color AS ENUM ('red', 'green')",
    "CREATE SEQUENCE ids",
    "CREATE MACRO add_one(x) AS x + 1",
    "CREATE TABLE parts (id INTEGER UNIQUE, item_id INTEGER REFERENCES items)",
    "CREATE TABLE archive.bulk AS SELECT range AS id FROM range(300_000)",
    "CREATE VIEW totals AS SELECT count(*) FROM items",
    "COMMENT ON VIEW totals IS 'row count'",
    "ALTER TABLE archive.bulk ADD COLUMN extra INTEGER DEFAULT 1",
    "ALTER TABLE archive.bulk ALTER extra TYPE BIGINT",
    "ALTER TABLE archive.bulk ALTER extra SET NOT NULL",
    "ALTER TABLE archive.bulk RENAME extra TO renamed",
    "ALTER TABLE archive.bulk DROP renamed",
    "ALTER TABLE archive.bulk RENAME TO renamed",
    "DROP INDEX items_by_code",
    "DROP VIEW totals",
    "DROP SCHEMA archive CASCADE",
]
CATALOG_QUERY = " UNION ALL ".join(
    f"SELECT {column} FROM duckdb_{kind}() WHERE database_name = 'x'"
    for kind, column in {
        "tables": "sql",
        "indexes": "sql",
        "views": "concat(sql, comment)",
        "sequences": "sequence_name",
        "schemas": "schema_name",
        "types": "type_name",
        "functions": "function_name",
    }.items()
)


class LocalLocation:
    """A local directory. A reader gets a copy, because the writer locks the file."""

    def __init__(self, tmp_path):
        self._directory = tmp_path / "local"
        self._directory.mkdir()

    def replace_writer(self):
        return self._directory

    def create_snapshot(self):
        copy = self._directory.with_name("copy")
        shutil.rmtree(copy, ignore_errors=True)
        return shutil.copytree(self._directory, copy)


class BucketLocation:
    """A volume. Each writer has a new mount, and the previous one is killed."""

    def __init__(self, start_mount):
        self._start_mount = start_mount
        self._indexes = itertools.count()
        self._writer_mount = self._reader_mount = None

    def replace_writer(self):
        if self._writer_mount is not None:
            self._writer_mount.close()
        self._writer_mount = self._start_mount(f"writer-{next(self._indexes)}", writer=True)
        return self._writer_mount.latest

    def create_snapshot(self):
        self._reader_mount = self._reader_mount or self._start_mount("reader")
        return self._reader_mount.mountpoint / "refresh"


@pytest.fixture(params=["local_control", "bucket"])
def location(request, tmp_path, start_mount):
    return BucketLocation(start_mount) if request.param == "bucket" else LocalLocation(tmp_path)


def check_reader_catalog(location, reader, writer):
    reader.close_database().open_database(location.create_snapshot(), read_only=True)
    assert sorted(reader.run_query(CATALOG_QUERY)) == sorted(writer.run_query(CATALOG_QUERY))
    assert reader.run_query("SELECT id FROM items WHERE weight = 49_999") == [(49_999,)]


@pytest.mark.parametrize("config", STORAGE_FORMATS.values(), ids=STORAGE_FORMATS)
def test_reader_opens_after_each_kind_of_ddl(location, start_client, config):
    """https://github.com/duckdb/duckdb/issues/24103"""
    directory = location.replace_writer()
    writer, reader = start_client().open_database(directory, **config), start_client()
    writer.run_query(f"{CREATE_ITEMS}; SET checkpoint_threshold = '1GB'")
    for statement in INDEX_STATEMENTS + OTHER_STATEMENTS:
        writer.run_query(statement)
        assert (directory / "x.duckdb.wal").stat().st_size > 0
        check_reader_catalog(location, reader, writer)


def test_duckdb_1_5_reader_fails_until_a_new_index_is_checkpointed(location, start_client):
    """https://github.com/duckdb/duckdb/issues/24103"""
    writer = start_client(DUCKDB_1_5).open_database(location.replace_writer())
    old_reader, new_reader = start_client(DUCKDB_1_5), start_client()
    writer.run_query(CREATE_ITEMS)
    for statement in INDEX_STATEMENTS:
        writer.run_query(statement)
        with pytest.raises(QueryError, match="Failure while replaying WAL"):
            check_reader_catalog(location, old_reader, writer)
        new_reader.close_database().open_database(location.create_snapshot(), read_only=True)
        assert new_reader.run_query("SELECT id FROM items WHERE weight = 7") == [(7,)]
        writer.run_query("CHECKPOINT")
        check_reader_catalog(location, old_reader, writer)
    for statement in OTHER_STATEMENTS:
        writer.run_query(statement)
        check_reader_catalog(location, old_reader, writer)


def crash_after_commits(writer, round_index):
    """Returns the keys that the pending WAL inserts or deletes, with their expected row counts."""
    inserted, deleted = 100_000 + round_index, round_index
    writer.run_query(f"INSERT INTO items VALUES ({inserted}, {inserted}, 0)")
    writer.run_query(f"DELETE FROM items WHERE id = {deleted}")
    writer.terminate_abruptly()
    return {inserted: 1, deleted: 0}


def find_wrong_lookups(location, reader, expected_counts):
    """Checks the scans, and returns each column and key whose index lookup differs from them."""
    reader.close_database().open_database(location.create_snapshot(), read_only=True)
    wrong_lookups = []
    for column, (key, count) in itertools.product(("id", "code"), expected_counts.items()):
        assert len(reader.run_query(f"FROM items WHERE hash({column}) = hash({key})")) == count
        lookup = f"FROM items WHERE {column} = {key}"
        if len(reader.run_query(lookup)) != count:
            wrong_lookups.append((column, key))
        elif count:
            assert "Index Scan" in reader.run_query(f"EXPLAIN ANALYZE {lookup}")[0][1]
    return wrong_lookups


@pytest.mark.parametrize("config", STORAGE_FORMATS.values(), ids=STORAGE_FORMATS)
def test_indexes_match_scans_after_a_crash_and_an_idle_open(location, start_client, config):
    """https://github.com/duckdb/duckdb/pull/23848"""
    writer = start_client().open_database(location.replace_writer(), **config)
    writer.run_query(CREATE_ITEMS)
    reader, expected_counts = start_client(), {}
    for round_index in range(3):
        expected_counts |= crash_after_commits(writer, round_index)
        if round_index == 0:
            assert find_wrong_lookups(location, reader, expected_counts) == []
        directory = location.replace_writer()
        writer = start_client().open_database(directory, **config)
        writer.run_query("SELECT 1")
        writer.close_database().open_database(directory, **config)
        assert find_wrong_lookups(location, reader, expected_counts) == []
