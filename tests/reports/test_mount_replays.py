"""Every replay of a stock writer's WAL gives that writer's values, on mounts without options."""

import shutil

import pytest

from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, QueryError, get_package_directory
from reports.test_mount_recovery import attach_database, python_wrapper  # noqa: F401
from reports.test_mount_verification import start_safe_writer  # noqa: F401
from reports.test_safe_mounts import INSERT, ITEMS, REFUSED, check_refusal

FORMAT_1_5 = "STORAGE_VERSION 'v1.5.0'"
QUERY = "SELECT items::TEXT FROM items ORDER BY id"
CHANGES = {
    "updated_null": f"{INSERT}; UPDATE items SET label = 'updated' WHERE id = 7",
    "empty_string": f"{INSERT}; UPDATE items SET label = '' WHERE id = 7",
    "struct": """ALTER TABLE items ADD COLUMN nested STRUCT(a INTEGER); CHECKPOINT;
        INSERT INTO items (id, nested) VALUES (1000, {'a': 1})""",
    "list_of_structs": """ALTER TABLE items ADD COLUMN nested STRUCT(a INTEGER)[]; CHECKPOINT;
        INSERT INTO items (id, nested) VALUES (1000, [{'a': 1}])""",
    "unique_constraint": f"DROP INDEX items_id; ALTER TABLE items ADD UNIQUE (id); {INSERT}",
    "index": f"CREATE INDEX amounts ON items (amount); {INSERT}",
    "sequence_owner": f"""CREATE SEQUENCE ids; CREATE TABLE owner (id INT DEFAULT nextval('ids'));
        ALTER SEQUENCE ids OWNED BY owner; CHECKPOINT; DROP TABLE owner; {INSERT}""",
}
# Only the second statement's values are equal to the stored ones, so the writer omits none.
EQUAL_VALUES = """
    CREATE TABLE items AS SELECT range AS id, 0::FLOAT AS single, 0::DOUBLE AS double,
        INTERVAL '1 month' AS term, {'a': {'b': '-0.0'::DOUBLE}} AS nested FROM range(3000);
    CHECKPOINT; BEGIN;
    UPDATE items SET single = 1, double = 1, term = '7 days', nested = {'a': {'b': 1}}
        WHERE id IN (0, 2999);
    UPDATE items SET single = '-0.0', double = '-0.0', term = '30 days', nested = {'a': {'b': 0}}
        WHERE id NOT IN (0, 2999);
    COMMIT"""


@pytest.fixture
def start_writer(start_safe_writer):  # noqa: F811
    return start_safe_writer


@pytest.fixture
def start_reader_mount(start_mount):
    return lambda: start_mount("reader", accepts_duckdb_faults=False)


@pytest.mark.parametrize("change", CHANGES)
def test_reader_mount_applies_a_wal_that_stock_duckdb_cannot_replay(
    start_writer, start_reader_mount, start_client, tmp_path, change
):
    writer_mount, writer = start_writer("writer", None, FORMAT_1_5)
    expected = writer.run_query(f"{ITEMS}; {CHANGES[change]}; {QUERY}")
    mount, readers = start_reader_mount(), [start_client(), start_client(DUCKDB_1_5)]
    for reader in readers:
        assert reader.open_database(mount.latest, read_only=True).run_query(QUERY) == expected
    copy = shutil.copytree(mount.latest, tmp_path / "copy")
    assert readers[0].open_database(copy, read_only=True).run_query(QUERY) == expected
    assert (writer_mount.latest / f"{DATABASE_NAME}.wal").exists()

    later = writer.run_query(f"DELETE FROM items WHERE id = 3; {QUERY}")
    readers[1].open_database(mount.mountpoint / "refresh", read_only=True)
    assert readers[1].run_query(QUERY) == later
    assert readers[1].run_query("SELECT id FROM items WHERE id IN (3, 1000)") == [(1000,)]
    assert mount.get_status()["state"] == "ok"


def test_reader_is_refused_only_until_the_mount_can_apply_the_wal(
    start_writer, start_reader_mount, start_client, request
):
    _, writer = start_writer("writer")
    expected = writer.run_query(f"{ITEMS}; {CHANGES['updated_null']}; {QUERY}")
    install_python = request.getfixturevalue("python_wrapper")
    mount, reader = start_reader_mount(), start_client()
    with pytest.raises(QueryError, match=REFUSED):
        reader.open_database(mount.latest, read_only=True)
    check_refusal(mount, "PAILFS_PYTHON")
    install_python()
    assert reader.open_database(mount.latest, read_only=True).run_query(QUERY) == expected
    assert mount.get_status()["state"] == "ok"


def test_mount_ignores_the_duckdb_on_its_python_path(start_writer, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(get_package_directory(DUCKDB_1_5)))
    expected = start_writer("old", DUCKDB_1_5)[1].run_query(f"{ITEMS}; {INSERT}; {QUERY}")
    assert start_writer("new", DUCKDB_1_5)[1].run_query(QUERY) == expected


def test_mounts_need_no_cache_directory(start_writer, start_reader_mount, start_client):
    writer_mount, writer = start_writer("writer")
    mount = start_reader_mount()
    for directory in (writer_mount.cache_directory, mount.cache_directory):
        directory.rename(f"{directory}.old")
        directory.touch()
    expected = writer.run_query(f"{ITEMS}; {CHANGES['updated_null']}; {QUERY}")
    reader = start_client().open_database(mount.mountpoint / "refresh", read_only=True)
    assert reader.run_query(QUERY) == expected


@pytest.mark.parametrize("packages", [None, DUCKDB_1_5])
def test_update_to_an_equal_value_is_replayed(
    start_writer, start_reader_mount, start_client, open_reader, packages
):
    _, writer = start_writer("old", packages)
    expected = writer.run_query(f"{EQUAL_VALUES}; {QUERY}")
    assert "-0.0, 'term': 30 days" in expected[1][0]
    reader = attach_database(start_client(packages), start_reader_mount().latest, "READ_ONLY")
    assert reader.run_query(QUERY) == expected
    assert open_reader().execute(QUERY).fetchall() == expected
    assert start_writer("new", packages)[1].run_query(QUERY) == expected


def test_cast_that_another_release_rounds_differently_is_refused(start_writer):
    _, writer = start_writer("old", DUCKDB_1_5, FORMAT_1_5)
    writer.run_query("""CREATE TABLE items AS SELECT 1 AS id, 98765.43::FLOAT AS price,
        -0.982::DECIMAL(38, 10) AS rate, -16054391497383257::HUGEINT AS total""")
    changes = ["price TYPE DECIMAL(18, 4)", "rate TYPE FLOAT", "total TYPE DOUBLE"]
    for change in changes:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(f"ALTER TABLE items ALTER {change}")
    for change in ["id TYPE DOUBLE", "id TYPE FLOAT", "id TYPE DOUBLE", "id TYPE DECIMAL(9, 2)"]:
        writer.run_query(f"ALTER TABLE items ALTER {change}")

    _, writer = start_writer("upgraded", None, "STORAGE_VERSION 'v2.0.0'")
    for change in changes:
        writer.run_query(f"ALTER TABLE items ALTER {change}")
    expected = writer.run_query(QUERY)
    assert start_writer("new")[1].run_query(QUERY) == expected


def test_decimal_can_be_widened_but_not_cast_from_text(start_writer):
    _, writer = start_writer("old", DUCKDB_1_5, "STORAGE_VERSION 'v1.5.0'")
    columns = "19.99::DECIMAL(10, 2) AS price, '6.2e-05' AS fee"
    writer.run_query(f"CREATE TABLE items AS SELECT {columns}; CHECKPOINT")
    writer.run_query("ALTER TABLE items ALTER price TYPE DECIMAL(18, 2)")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("ALTER TABLE items ALTER fee TYPE DECIMAL(18, 2)")
