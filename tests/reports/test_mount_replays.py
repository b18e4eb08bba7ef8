"""Every replay of a stock writer's WAL gives that writer's values, on mounts without options."""

import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.support import wait_until
from reports.sql_client import (
    DATABASE_NAME,
    DUCKDB_1_5,
    DUCKDB_2_0_0,
    QueryError,
    get_package_directory,
)
from reports.test_mount_recovery import attach_database, python_wrapper  # noqa: F401
from reports.test_mount_verification import FORMAT_1_5, start_safe_writer  # noqa: F401
from reports.test_safe_mounts import INSERT, ITEMS, REFUSED, WITHOUT_WAL, check_refusal
from testkit.child_process import ChildError
from testkit.mount import get_pailfs_binary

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
# Every struct in the load's last row group is NULL.
LOAD_STRUCTS = """
    CREATE OR REPLACE TABLE staging AS
        SELECT range AS id, if(range < 100_000, {'amount': 2}, NULL) AS refund FROM range(140_000);
    CREATE TABLE IF NOT EXISTS items (id BIGINT, refund STRUCT(amount INT)); CHECKPOINT;
    BEGIN; INSERT INTO items FROM staging"""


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
    install_python("kill -KILL $$")
    mount, reader = start_reader_mount(), start_client()
    with pytest.raises(QueryError, match="Input/output error"):
        reader.open_database(mount.latest, read_only=True)
    assert "PAILFS_PYTHON" in mount.get_status()["error"]
    install_python()
    assert reader.open_database(mount.latest, read_only=True).run_query(QUERY) == expected
    assert mount.get_status()["state"] == "ok"


def test_mount_ignores_the_duckdb_on_its_python_path(start_writer, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(get_package_directory(DUCKDB_1_5)))
    expected = start_writer("old", DUCKDB_2_0_0)[1].run_query(f"{ITEMS}; {INSERT}; {QUERY}")
    assert start_writer("new", DUCKDB_2_0_0)[1].run_query(QUERY) == expected


def test_mounts_need_no_cache_directory(start_writer, start_reader_mount, start_client):
    writer_mount, writer = start_writer("writer")
    mount = start_reader_mount()
    for directory in (writer_mount.cache_directory, mount.cache_directory):
        directory.rename(f"{directory}.old")
        directory.touch()
    expected = writer.run_query(f"{ITEMS}; {CHANGES['updated_null']}; {QUERY}")
    reader = start_client().open_database(mount.mountpoint / "refresh", read_only=True)
    assert reader.run_query(QUERY) == expected


@pytest.mark.parametrize("packages", [None, DUCKDB_2_0_0])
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


@pytest.mark.parametrize("options", [FORMAT_1_5, "STORAGE_VERSION 'v2.0.0'"])
def test_cast_that_another_release_rounds_differently_is_refused(start_writer, options):
    mount, writer = start_writer("old", DUCKDB_2_0_0, options)
    writer.run_query("""
        CREATE TABLE items (id INT, price FLOAT, fee TEXT, total HUGEINT, wide DECIMAL(38, 0));
        INSERT INTO items VALUES (1, 98765.43, '6.25', 7, 7),
            (2, 0, '6.2e-05', -16054391497383257, -16054391497383257)""")
    changes = ["fee TYPE DECIMAL(18, 2)", "total TYPE DOUBLE", "wide TYPE DOUBLE"]
    for change in [*changes, "total TYPE DOUBLE; ALTER TABLE items RENAME total TO sum"]:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(f"BEGIN; ALTER TABLE items ALTER {change}; COMMIT")
        check_refusal(mount, "round the cast")
    for change in ["id TYPE DOUBLE", "id TYPE DECIMAL(9, 2)", "price TYPE DECIMAL(18, 4)"]:
        writer.run_query(f"ALTER TABLE items ALTER {change}")

    writer.run_query("DELETE FROM items WHERE id = 2")
    for change in [*changes, "fee TYPE DECIMAL(9, 1)", "price TYPE FLOAT"]:
        writer.run_query(f"ALTER TABLE items ALTER {change}")
    expected = writer.run_query(QUERY)
    assert start_writer("new")[1].run_query(QUERY) == expected


@pytest.mark.parametrize(
    ("value", "null"),
    [
        ("id * 7919 % 1000", "NULL"),
        ("repeat(id::TEXT, 50)", "NULL"),
        ("{'a': 1, 'b': {'c': id}}", "{'a': 1, 'b': {'c': NULL}}"),
    ],
    ids=["integer", "string", "struct"],
)
def test_update_whose_value_is_not_logged_is_refused(start_writer, value, null):
    """After the load, the client has a value under row 5's NULL, and every replay has none."""
    mount, writer = start_writer("old", None, "ROW_GROUP_SIZE 4096")
    use_schema, restore = "USE x.app.nested", f"UPDATE items SET value = {value} WHERE id < 2000"
    writer.run_query(f"""
        CREATE SCHEMA app; CREATE SCHEMA app.nested; {use_schema};
        CREATE TABLE items AS SELECT id, {value} AS value FROM range(0) AS ids(id);
        BEGIN; INSERT INTO items SELECT id, {value} FROM range(40_000) AS ids(id);
        UPDATE items SET value = {null} WHERE id = 5; COMMIT""")
    for statement in [
        f"UPDATE items SET value = {null} WHERE id IN (5, 9000)",
        f"UPDATE items SET value = {value} WHERE id = 9000",
        "ALTER TABLE items ADD COLUMN note INT",
    ]:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(restore)
        writer.run_query(statement)
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(restore)
    check_refusal(mount, "run CHECKPOINT")
    expected = writer.run_query(f"CHECKPOINT; {restore}; {QUERY}")
    assert start_writer("new")[1].run_query(f"{use_schema}; {QUERY}") == expected


@pytest.mark.parametrize(
    ("preparation", "alter", "table"),
    [
        (
            """CREATE TABLE items AS SELECT 1 AS note, range AS id, range AS value FROM range(1000);
            UPDATE items SET value = NULL WHERE id = 5""",
            "",
            "items",
        ),
        ("", "ALTER TABLE items DROP COLUMN note", "items"),
        ("", "ALTER TABLE items RENAME TO goods", "goods"),
    ],
    ids=["replaced_table", "dropped_column", "renamed_table"],
)
def test_value_that_is_not_logged_is_found_across_a_schema_change(
    start_writer, preparation, alter, table
):
    mount, writer = start_writer("old", None, "ROW_GROUP_SIZE 4096")
    writer.run_query(f"""{preparation};
        CREATE OR REPLACE TABLE items (note INT, id BIGINT, value BIGINT);
        BEGIN; INSERT INTO items SELECT 1, range, range * 7919 % 1000 FROM range(40_000);
        UPDATE items SET value = NULL WHERE id = 5; COMMIT""")
    restore = f"BEGIN; {alter}; UPDATE {table} SET value = id * 7919 % 1000 WHERE id"
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(f"{restore} < 2000; COMMIT")
    check_refusal(mount, "replaces a NULL")
    query = f"SELECT sum(value), count(value) FROM {table}"
    expected = writer.run_query(f"{restore} BETWEEN 6 AND 2000; COMMIT; {query}")
    assert start_writer("new")[1].run_query(query) == expected


@pytest.mark.parametrize(
    "statements",
    [
        "UPDATE items SET position = (1, 2) WHERE id = 5",
        """CREATE OR REPLACE TABLE items AS SELECT 0 AS id, 'first' AS owner;
        UPDATE items SET owner = NULL; UPDATE items SET owner = 'first';""",
    ],
    ids=["tuple", "replaced_table"],
)
def test_exact_update_after_a_batch_is_accepted(start_writer, statements):
    expected = start_writer("old")[1].run_query(f"""
        CREATE TABLE items (id INT, owner TEXT, position TUPLE(INT, INT));
        INSERT INTO items (id) FROM range(3000); {statements}; {QUERY}""")
    assert start_writer("new")[1].run_query(QUERY) == expected


def test_updates_of_nulls_after_a_bulk_load_are_replayed(start_writer):
    _, writer = start_writer("old")
    expected = writer.run_query(f"""
        CREATE TABLE items (id INT, doubled AS (2 * id), label TEXT, nested STRUCT(a INT));
        INSERT INTO items SELECT range, if(range % 3 = 0, NULL, 'label'),
            if(range % 3 = 0, NULL, {{'a': range}}) FROM range(10_000);
        UPDATE items SET label = NULL, nested = NULL WHERE id = 1;
        UPDATE items SET label = 'label', nested = {{'a': id}} WHERE id IN (1, 2);
        UPDATE items SET label = repeat('label', 50), nested = {{'a': id}} WHERE id > 3000;
        {QUERY}""")
    assert start_writer("new")[1].run_query(QUERY) == expected


@pytest.mark.parametrize(("row_group_size", "row_count"), [(2048, 1000), (1 << 20, 100_000)])
def test_recovery_suits_any_row_group_size(
    start_writer, start_reader_mount, start_client, row_group_size, row_count
):
    options, query = f"ROW_GROUP_SIZE {row_group_size}", "SELECT len(list(id)) FROM items"
    inserts = f"INSERT INTO items (id) FROM range({row_count});" * 3
    start_writer("first", None, options)[1].run_query(f"CREATE TABLE items (id BIGINT); {inserts}")
    _, writer = start_writer("second", None, options)
    writer.run_query(f"""ALTER TABLE items ADD COLUMN a INT; {inserts}; CHECKPOINT;
        ALTER TABLE items ADD COLUMN b INT; {inserts}""")
    reader = attach_database(start_client(), start_reader_mount().latest, "READ_ONLY")
    assert writer.run_query(query) == reader.run_query(query) == [(9 * row_count,)]
    _, writer = start_writer("third", None, options)
    writer.run_query(f"ALTER TABLE items ADD COLUMN c INT; {inserts}; CHECKPOINT")
    assert writer.run_query(query) == [(12 * row_count,)]


def test_reader_mount_does_not_rewrite_a_column_for_a_nonzero_update(
    start_writer, start_reader_mount, start_client
):
    _, writer = start_writer("writer")
    expected = writer.run_query(f"""CREATE TABLE items AS SELECT 1 AS id, 1::DOUBLE AS price;
        CHECKPOINT; UPDATE items SET price = 5; {QUERY}""")
    directory = start_reader_mount().latest
    assert start_client().open_database(directory, read_only=True).run_query(QUERY) == expected
    assert (directory / f"{DATABASE_NAME}.wal").exists()


@pytest.mark.parametrize("version", ["v1.0.0", "v1.5.0", "v2.0.0"])
def test_cast_to_the_type_of_a_user_is_refused(start_writer, version):
    _, writer = start_writer("old", None, f"STORAGE_VERSION '{version}'")
    writer.run_query("""CREATE TABLE items AS SELECT 1 AS id, 1.55::DOUBLE AS price;
        CREATE TYPE money AS INTEGER; CREATE SCHEMA app; CREATE TYPE app.money AS DECIMAL(9, 2);
        USE x.app""")
    alter = "ALTER TABLE main.items ALTER price TYPE"
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(f"{alter} DECIMAL(9, 2) USING price::money")
    for target in ["money", "DOUBLE USING price::float8", "REAL USING TRY_CAST(price AS real)"]:
        writer.run_query(f"{alter} {target}")
    expected = writer.run_query(f"USE x.main; {QUERY}")
    assert start_writer("new")[1].run_query(QUERY) == expected


@pytest.mark.parametrize("missing", ["python", "duckdb"])
def test_reader_mount_without_a_recovery_shows_the_stored_files(
    start_writer, start_reader_mount, start_client, request, tmp_path, missing
):
    start_writer("writer")[1].run_query(f"{ITEMS}; {CHANGES['updated_null']}")
    install_python = request.getfixturevalue("python_wrapper")
    if missing == "duckdb":
        install_python(f'exec {sys.executable} -I -S "$@"')
    mount = start_reader_mount()
    assert (shutil.copytree(mount.latest, tmp_path / "copy") / f"{DATABASE_NAME}.wal").exists()
    with pytest.raises(QueryError, match=REFUSED):
        start_client().open_database(mount.latest, read_only=True)


def test_linked_binary_uses_the_python_of_its_installation(
    start_mount, start_client, monkeypatch, tmp_path
):
    monkeypatch.setenv("PAILFS_PYTHON", "")
    for name, command in [("installation", sys.executable), ("links", "false")]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "python3").write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        (tmp_path / name / "python3").chmod(0o755)
    for suffix in ("", ".duckdb_extension"):
        shutil.copy(f"{get_pailfs_binary()}{suffix}", tmp_path / "installation")
    (tmp_path / "links/pailfs").symlink_to(tmp_path / "installation/pailfs")
    mount = start_mount("writer", writer=True, binary=tmp_path / "links/pailfs")
    start_client().open_database(mount.latest).run_query(ITEMS)
    assert mount.get_status()["state"] == "ok"


def test_clients_share_slow_recoveries_and_keep_their_snapshots(
    start_writer, start_reader_mount, start_client, monkeypatch, tmp_path
):
    """A recovery here outlasts the 10 s for which an unused snapshot is retained."""
    _, writer = start_writer("writer")
    expected = writer.run_query(f"{ITEMS}; {QUERY}")
    reader, marker_path = start_client().close_database(), tmp_path / "recovery.csv"
    recovery_sql = (
        f"COPY (SELECT 1) TO '{marker_path}'; SET VARIABLE unused = (SELECT sleep_ms(13_000))"
    )
    monkeypatch.setenv("PAILFS_RECOVERY_SQL", recovery_sql)
    mount = start_reader_mount()
    path = mount.mountpoint / "refresh" / DATABASE_NAME
    first_path, futures = path.resolve(strict=True), []
    marker_path.unlink(missing_ok=True)
    # The open file retains the first snapshot only until the next recovery has started.
    with ThreadPoolExecutor(5) as executor, first_path.open("rb") as first_file:
        for _ in range(5):
            writer.run_query(CHANGES["updated_null"])
            futures.append(executor.submit(path.resolve, strict=True))
            wait_until(marker_path.exists)
            first_file.close()
            time.sleep(1)
            # Monitoring reads newer versions, which no client opens.
            mount.get_status()
    assert len({future.result() for future in futures}) <= 3
    assert reader.open_database(first_path.parent, read_only=True).run_query(QUERY) == expected


def test_latest_reuses_no_recovered_version_with_less_than_its_lease(
    start_writer, start_mount, monkeypatch
):
    """The recovery outlasts the slack of that lease, but not the freshness bound."""
    _, writer = start_writer("writer")
    writer.run_query(f"{ITEMS}; {CHANGES['updated_null']}")
    monkeypatch.setenv("PAILFS_RECOVERY_SQL", "SET VARIABLE unused = (SELECT sleep_ms(6000))")
    mount = start_mount("reader", options=["--lease-duration=24s"], accepts_duckdb_faults=False)
    first_directory = mount.latest.resolve(strict=True)
    writer.run_query("INSERT INTO items (id) VALUES (-1)")
    (first_directory / DATABASE_NAME).stat()
    assert int(mount.latest.resolve(strict=True).name) > int(first_directory.name)


@pytest.mark.parametrize("change", ["", "DELETE FROM items WHERE id = 3"], ids=["blocks", "rows"])
def test_struct_whose_fields_are_not_logged_is_refused(start_writer, change):
    mount, writer = start_writer("old")
    insert = "INSERT INTO items VALUES (-1, {'amount': 4})"
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(f"{LOAD_STRUCTS}; {change}; {insert}; COMMIT")
    check_refusal(mount, "fields of a struct")
    writer.run_query(f"{LOAD_STRUCTS}; {change}; INSERT INTO items VALUES (-2, NULL); COMMIT")
    writer.run_query(insert)
    rows = start_writer("new")[1].run_query("FROM items WHERE id < 0")
    assert rows == [(-2, None), (-1, {"amount": 4})]


# A type, a value of it, and one in which the innermost struct is NULL.
STRUCT_TYPES = {
    "quoted_field": ("""STRUCT("it's" INT)""", "row(4)", "NULL"),
    "tuple": ("TUPLE(INT, INT)", "row(4, 5)", "NULL"),
    "union": ("UNION(a INT, b TEXT)", "union_value(a := 4)", "NULL"),
    "nested": ("STRUCT(a INT, b STRUCT(c INT))", "row(1, row(4))", "row(1, NULL)"),
}


@pytest.mark.parametrize(("data_type", "value", "null"), STRUCT_TYPES.values(), ids=STRUCT_TYPES)
def test_struct_behind_a_partly_deleted_load_is_refused(start_writer, data_type, value, null):
    mount, writer = start_writer("old")
    value, null = f"({value})::{data_type}", f"({null})::{data_type}"
    load = "BEGIN; INSERT INTO items FROM staging; DELETE FROM items WHERE id < 90_000"
    writer.run_query(f"""
        CREATE TABLE staging AS SELECT range, hash(range), if(range < 100_000, {value}, {null})
        FROM range(140_000);
        CREATE TABLE items (id BIGINT, code UBIGINT, refund {data_type}); CHECKPOINT;
        CREATE TABLE events (id INT); {load}; INSERT INTO items VALUES (-1, 0, {value})""")
    writer.call_method("run_query", "INSERT INTO x.events VALUES (1)", 1)
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("COMMIT")
    check_refusal(mount, "fields of a struct")
    writer.run_query(f"{load}; COMMIT; INSERT INTO items VALUES (-1, 0, {value})")
    query = f"SELECT count(*), count_if(refund::TEXT = ({value})::TEXT) FROM items"
    assert start_writer("new")[1].run_query(query) == [(50_001, 10_001)]


def test_struct_with_null_fields_is_accepted_beside_a_bulk_load(start_writer):
    _, writer = start_writer("old")
    writer.run_query("""
        BEGIN; CREATE TABLE shipments AS SELECT hash(range) AS id FROM range(130_000);
        CREATE TABLE items AS SELECT if(range % 9 = 0, {'city': NULL::TEXT}, NULL) AS address
        FROM range(5000); COMMIT;
        INSERT INTO items SELECT if(range = 4000, {'city': NULL}, NULL) FROM range(5000)""")
    assert start_writer("new")[1].run_query("SELECT count(address) FROM items") == [(557,)]


CREATE_NULLS = """CREATE OR REPLACE TABLE items (id INT, state INT, refund STRUCT(amount INT));
    INSERT INTO items (id) FROM range"""
STORED_NULLS = f"{CREATE_NULLS}(5000); CHECKPOINT"
ADD_NOTE = "ALTER TABLE items ADD COLUMN note TEXT"
APPEND_STRUCT = "INSERT INTO items (id, refund) VALUES (-1, {'amount': -1})"
LOAD_ROWS = "INSERT INTO items (id) FROM range(200_000, 330_000)"
# The statements before a load whose rows the checkpoint merges, and those of that checkpoint.
LOST_STRUCTS = {
    "alter": (f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}", "CHECKPOINT"),
    "key": (
        f"{STORED_NULLS.replace('id INT', 'id INT PRIMARY KEY')}; {APPEND_STRUCT}",
        "CHECKPOINT",
    ),
    "loaded_nulls": (
        f"""{CREATE_NULLS}(200_000); CHECKPOINT;
        {CREATE_NULLS}(130_000); {ADD_NOTE}; {APPEND_STRUCT}""",
        "CHECKPOINT",
    ),
    "deleted_nulls": (
        f"{STORED_NULLS}; DELETE FROM items WHERE id > 1000; {ADD_NOTE}; {APPEND_STRUCT}",
        "CHECKPOINT",
    ),
    "deleted_values": (
        f"""{STORED_NULLS}; {ADD_NOTE};
        INSERT INTO items (id, refund) SELECT range, {{'amount': range}} FROM range(-6000, 0);
        DELETE FROM items WHERE id < -1000""",
        "CHECKPOINT",
    ),
    "dropped_column": (
        f"""{STORED_NULLS}; DELETE FROM items WHERE id % 2 = 0; ALTER TABLE items DROP state;
        {APPEND_STRUCT}""",
        "CHECKPOINT",
    ),
    "updated_row": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}",
        f"{WITHOUT_WAL}; UPDATE items SET state = 1",
    ),
    "renamed": (
        f"""{STORED_NULLS.replace("items", "goods").replace("refund", "old")};
        ALTER TABLE goods RENAME TO items; ALTER TABLE items RENAME old TO refund; {ADD_NOTE};
        {APPEND_STRUCT}""",
        "CHECKPOINT",
    ),
    "dropped_index": (
        f"""{CREATE_NULLS}(5000); CREATE INDEX ids ON items (id); CHECKPOINT; {APPEND_STRUCT};
        DROP INDEX ids""",
        "CHECKPOINT",
    ),
    "swapped_tables": (
        f"""{CREATE_NULLS}(400_000); CREATE TABLE staging AS FROM items LIMIT 20_000; CHECKPOINT;
        ALTER TABLE items RENAME TO previous; ALTER TABLE staging RENAME TO items; {ADD_NOTE};
        {APPEND_STRUCT}""",
        "CHECKPOINT",
    ),
    "renamed_column": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}",
        f"{WITHOUT_WAL}; ALTER TABLE items RENAME state TO status",
    ),
    "column_dropped_by_the_checkpoint": (
        f"{STORED_NULLS}; DELETE FROM items WHERE id = 3; {ADD_NOTE}; {APPEND_STRUCT}",
        f"{WITHOUT_WAL}; ALTER TABLE items DROP state",
    ),
    "renamed_by_the_checkpoint": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}",
        f"""{WITHOUT_WAL}; BEGIN; ALTER TABLE items RENAME refund TO old;
        ALTER TABLE items RENAME TO previous; CREATE TABLE items (id INT); COMMIT""",
    ),
    "deleted_by_the_checkpoint": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}",
        f"{WITHOUT_WAL}; DELETE FROM items WHERE id % 5 = 2",
    ),
    "moved_and_updated_row": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}; DELETE FROM items WHERE id = 3",
        f"{WITHOUT_WAL}; UPDATE items SET state = 1, note = 'new'",
    ),
    "first_value_deleted_by_the_checkpoint": (
        f"{STORED_NULLS}; {ADD_NOTE}; {APPEND_STRUCT}, (-2, row(-2))",
        f"{WITHOUT_WAL}; DELETE FROM items WHERE id IN (3, -1)",
    ),
    "copied_by_the_checkpoint": (
        f"{STORED_NULLS}; CREATE TABLE audit AS FROM items LIMIT 0; {ADD_NOTE}; {APPEND_STRUCT}",
        f"{WITHOUT_WAL}; {APPEND_STRUCT.replace('items', 'audit')}",
    ),
    "load_logged_as_rows": (
        f"{LOAD_STRUCTS}; INSERT INTO items VALUES (0, NULL); COMMIT; {ADD_NOTE}; {APPEND_STRUCT}",
        "CHECKPOINT",
    ),
}


def check_refused_checkpoint(start_writer, mount, writer, statements, checkpoint):
    writer.run_query(f"{statements}; {LOAD_ROWS}")
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query(checkpoint)
    check_refusal(mount, "fields of a committed struct")
    query = "CHECKPOINT; SELECT DISTINCT refund = {'amount': id} FROM items WHERE id + 0 < 0"
    assert start_writer("new")[1].run_query(query) == [(True,)]


@pytest.mark.parametrize("case", LOST_STRUCTS)
def test_checkpoint_that_loses_struct_fields_is_refused(start_writer, case):
    options = FORMAT_1_5 if case in ("key", "dropped_index") else "TYPE duckdb"
    check_refused_checkpoint(start_writer, *start_writer("old", None, options), *LOST_STRUCTS[case])


def test_checkpoint_that_loses_struct_fields_after_a_failed_commit_is_refused(start_writer):
    mount, writer = start_writer("old", DUCKDB_2_0_0)
    writer.run_query(f"""{STORED_NULLS}; BEGIN; INSERT INTO items (id) VALUES (5000);
        COMMENT ON COLUMN items.id IS 'key'""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("COMMIT")
    check_refused_checkpoint(start_writer, mount, writer, APPEND_STRUCT, "CHECKPOINT")


CREATE_KEYS = "CREATE TABLE keys (id INT PRIMARY KEY)"


def test_checkpoint_that_loses_struct_fields_after_a_key_conflict_is_refused(start_writer):
    """The mount sees no write of that commit. DuckDB appends to its tables in the order of a
    hash map, so the transactions use them in both orders."""
    mount, writer = start_writer("old", DUCKDB_2_0_0)
    writer.run_query(f"{CREATE_KEYS}; {STORED_NULLS}")
    for key, tables in enumerate([("keys", "items"), ("items", "keys")]):
        writer.run_query(
            "BEGIN;" + "".join(f"INSERT INTO {own} (id) VALUES ({key});" for own in tables)
        )
        writer.call_method("run_query", f"INSERT INTO x.keys VALUES ({key})", 1)
        with pytest.raises(QueryError, match="Failed to commit"):
            writer.run_query("COMMIT")
    check_refused_checkpoint(start_writer, mount, writer, APPEND_STRUCT, "CHECKPOINT")


def fail_commit_by_catalog_conflict(writer):
    writer.run_query(f"""CREATE SCHEMA staging; {STORED_NULLS};
        BEGIN; INSERT INTO items (id) VALUES (5000); DROP SCHEMA staging""")
    writer.call_method("run_query", "CREATE TABLE x.staging.batch (id INT)", 1)
    with pytest.raises(QueryError, match="dependency"):
        writer.run_query("COMMIT")


APPEND_AND_DELETE_STRUCTS = """
    INSERT INTO items (id, refund) SELECT range, {'amount': range} FROM range(-6000, 0);
    DELETE FROM items WHERE id < -1000"""


@pytest.mark.parametrize(
    "statements", [APPEND_STRUCT, APPEND_AND_DELETE_STRUCTS], ids=["emptied", "deleted_values"]
)
def test_checkpoint_that_loses_struct_fields_after_a_catalog_conflict_is_refused(
    start_writer, statements
):
    """The main header names DuckDB 2.0.1, which has created the database."""
    start_writer("first")[1].run_query("CREATE TABLE other (id INT); CHECKPOINT")
    mount, writer = start_writer("old", DUCKDB_2_0_0)
    fail_commit_by_catalog_conflict(writer)
    check_refused_checkpoint(start_writer, mount, writer, statements, "CHECKPOINT")


DELETE_APPENDED_NULL = (
    "INSERT INTO items (id) FROM range(5000, 10_000); DELETE FROM items WHERE id = 5001"
)


@pytest.mark.parametrize(
    ("statements", "amount"),
    [
        (STORED_NULLS, None),
        (STORED_NULLS.replace("id INT", "id INT PRIMARY KEY"), None),
        (f"{CREATE_KEYS}; {STORED_NULLS}; {DELETE_APPENDED_NULL}", 7),
    ],
    ids=["cleared", "cleared_with_key", "changed_after_delete"],
)
def test_checkpoint_whose_commit_changes_a_struct_before_a_load_is_accepted(
    start_writer, statements, amount
):
    _, writer = start_writer("old")
    writer.run_query(f"{statements}; {APPEND_STRUCT}; {LOAD_ROWS}; {WITHOUT_WAL}")
    writer.run_query(f"UPDATE items SET refund = row({amount or 'NULL'}) WHERE id = -1")
    rows = start_writer("new")[1].run_query("SELECT refund FROM items WHERE id + 0 = -1")
    assert rows == [({"amount": amount},)]


def test_check_of_a_checkpoint_scans_no_struct_once_for_each_probe(
    start_writer, monkeypatch, tmp_path
):
    log_path, struct_count, probe_count = tmp_path / "queries.csv", 8, 8
    monkeypatch.setenv(
        "PAILFS_RECOVERY_SQL", f"CALL enable_logging('QueryLog', storage_path = '{log_path}')"
    )
    values = ", ".join(
        f"if(range % 3000 = 2999, {{'amount': 1}}, NULL) AS refund_{index}"
        for index in range(struct_count)
    )
    _, writer = start_writer("old")
    writer.run_query(f"""CREATE TABLE items AS SELECT range AS id, {values}
        FROM range({3000 * probe_count}); {ADD_NOTE}; {WITHOUT_WAL}; UPDATE items SET id = -id""")
    assert 0 < log_path.read_text().count("OR list_has_all(") < struct_count * probe_count


def test_checkpoint_that_keeps_an_appended_struct_is_accepted(start_writer):
    _, writer = start_writer("old")
    writer.run_query(f"{STORED_NULLS}; {APPEND_STRUCT}, (-1, row(NULL)); {LOAD_ROWS}; CHECKPOINT")
    rows = start_writer("new")[1].run_query("SELECT refund FROM items WHERE id = -1")
    assert rows == [({"amount": -1},), ({"amount": None},)]


@pytest.mark.parametrize(
    ("alter", "change", "expected"),
    [
        ("", "UPDATE items SET refund = row(NULL) WHERE id = -1", [({"amount": None},)]),
        (ADD_NOTE, "UPDATE items SET refund = row(7) WHERE id = -1", [({"amount": 7},)]),
        (ADD_NOTE, "UPDATE items SET state = 1", [({"amount": -1},)]),
        (ADD_NOTE, "DELETE FROM items WHERE id < 4000", []),
        (ADD_NOTE, "UPDATE items SET refund = row(NULL) WHERE id = -1", [({"amount": None},)]),
        (
            f"{ADD_NOTE}; DELETE FROM items WHERE id = 4999",
            "UPDATE items SET refund = row(7) WHERE id = -1",
            [({"amount": 7},)],
        ),
    ],
    ids=["cleared", "changed", "updated_row", "deleted", "cleared_after_alter", "beside_delete"],
)
def test_checkpoint_whose_commit_changes_an_appended_struct_is_accepted(
    start_writer, alter, change, expected
):
    _, writer = start_writer("old")
    writer.run_query(f"{STORED_NULLS}; {APPEND_STRUCT}; {alter}; {WITHOUT_WAL}; {change}")
    assert start_writer("new")[1].run_query("SELECT refund FROM items WHERE id = -1") == expected


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("UPDATE items SET refund = row(7) WHERE id = -1", {"amount": 7}),
        ("ALTER TABLE items ADD COLUMN refund.reason TEXT", {"amount": -1, "reason": None}),
    ],
    ids=["changed", "added_field"],
)
def test_checkpoint_whose_commit_changes_a_struct_of_a_new_table_is_accepted(
    start_writer, change, expected
):
    _, writer = start_writer("old")
    writer.run_query(f"""{CREATE_NULLS}(5000); {APPEND_STRUCT}; {ADD_NOTE};
        DELETE FROM items WHERE id = 3; {WITHOUT_WAL}; {change}""")
    rows = start_writer("new")[1].run_query("SELECT refund FROM items WHERE id = -1")
    assert rows == [(expected,)]


@pytest.mark.parametrize(
    ("statements", "amount"),
    [
        (f"{LOAD_ROWS}; CHECKPOINT", -1),
        (f"{DELETE_APPENDED_NULL}; {LOAD_ROWS}; {WITHOUT_WAL}; UPDATE items SET state = 1", -1),
        (f"{LOAD_ROWS}; {WITHOUT_WAL}; UPDATE items SET refund = row(7) WHERE id = -1", 7),
        (f"{WITHOUT_WAL}; UPDATE items SET refund = row(NULL) WHERE id = -1", None),
    ],
    ids=["merged", "updated_row", "changed", "cleared"],
)
def test_valid_checkpoint_of_a_struct_by_duckdb_2_0_0_is_accepted(start_writer, statements, amount):
    start_writer("old", DUCKDB_2_0_0)[1].run_query(f"{STORED_NULLS}; {APPEND_STRUCT}; {statements}")
    rows = start_writer("new")[1].run_query("SELECT refund FROM items WHERE id + 0 = -1")
    assert rows == [({"amount": amount},)]
