"""An UPDATE stores, returns and replays exactly the values that it assigns."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

# Each pair compares equal.
EQUAL_VALUES = {
    "INTERVAL": ("1 month", "30 days"),
    "DOUBLE": ("0.0", "-0.0"),
    "STRUCT(a INTEGER, b STRUCT(c FLOAT))": (
        "{'a': 1, 'b': {'c': -0.0}}",
        "{'a': 1, 'b': {'c': 0.0}}",
    ),
}
UPDATE = "UPDATE items SET value = $${}$$ WHERE id = 2"
UPDATES = {
    "plain": UPDATE,
    "second_of_vector": f"BEGIN; UPDATE items SET value = NULL WHERE id = 1; {UPDATE}; COMMIT",
    "after_rollback": f"BEGIN; UPDATE items SET value = value; ROLLBACK; {UPDATE}",
    "upsert": "INSERT OR REPLACE INTO items VALUES (2, $${}$$)",
    "beside_definition": f"BEGIN; {UPDATE}; CREATE TABLE other (id INTEGER); COMMIT",
}


@pytest.mark.parametrize("case", UPDATES)
@pytest.mark.parametrize("column_type", EQUAL_VALUES, ids=["interval", "double", "struct"])
def test_update_to_an_equal_value_is_saved(attach, column_type, case):
    old_value, new_value = EQUAL_VALUES[column_type]
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE items (id INTEGER PRIMARY KEY, value {column_type});
        INSERT INTO items SELECT range, $${old_value}$$ FROM range(4);
        {UPDATES[case].format(new_value)}
    """)
    query = "SELECT value::VARCHAR FROM items WHERE id >= 2 ORDER BY id"
    check_all_clients(attach, writer, {query: [(new_value,), (old_value,)]})


def test_updates_to_equal_values_commit_beside_an_old_snapshot(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT 0::DOUBLE AS value FROM range(5000)")
    query = "SELECT count_if(signbit(value)) FROM db.items"
    cursor = writer.cursor().execute("BEGIN")
    for _ in range(3):
        assert fetch_row(cursor, query) == (0,)
        writer.execute("UPDATE items SET value = -value")
    cursor.execute("COMMIT")
    check_all_clients(attach, writer, {query: [(5000,)]})


@pytest.mark.parametrize("value", ["id * 7919 % 1000", "'label' || id % 1000"])
def test_update_restores_the_value_under_a_null(attach, value):
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "1GB"})
    writer.execute(f"""
        CREATE TABLE items AS SELECT range AS id, {value} AS value FROM range(0);
        BEGIN; INSERT INTO items SELECT range AS id, {value} FROM range(700000);
        UPDATE items SET value = NULL WHERE id = 5; COMMIT;
        UPDATE items SET value = {value} WHERE id = 5
    """)
    query = f"SELECT count(*) FROM items WHERE value = {value}"
    check_all_clients(attach, writer, {query: [(700_000,)]})


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE items SET a = changes.a, b = changes.b FROM changes WHERE items.id = changes.id",
        "MERGE INTO items USING changes USING (id) WHEN MATCHED THEN UPDATE",
    ],
    ids=["update", "merge"],
)
def test_row_with_several_matches_gets_the_values_of_one(attach, statement):
    writer = attach("writer", writer=True)
    writer.execute("""
        CREATE TABLE items AS SELECT range AS id, -1 AS a, -1 AS b FROM range(100);
        CREATE TABLE changes AS
        SELECT range % 100 AS id, range AS a, if(range % 7 = 0, NULL, a) AS b FROM range(300000)
    """)
    writer.execute(statement)
    check_all_clients(attach, writer, {"FROM items EXCEPT FROM changes": []})


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE items SET tags = [id] WHERE id % 17 > 0",
        """MERGE INTO items USING (SELECT range AS id FROM range(300000) WHERE id % 17 > 0)
        USING (id) WHEN MATCHED THEN UPDATE SET tags = [items.id]""",
    ],
    ids=["update", "merge"],
)
def test_update_of_a_list_returns_every_row(attach, statement):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT range AS id, [-1] AS tags FROM range(300000)")
    rows = writer.execute(f"{statement} RETURNING tags[1]").fetchall()
    assert sorted(rows) == [(key,) for key in range(300_000) if key % 17 > 0]


@pytest.mark.parametrize("copy", ["{}", "[{}]"], ids=["in_place", "replaced"])
def test_row_with_matches_for_two_actions_is_updated_once(attach, copy):
    writer = attach("writer", writer=True)
    update = f"THEN UPDATE SET amount = amount + change, copy = {copy.format('amount + change')}"
    writer.execute(f"""
        CREATE TABLE items AS
        SELECT range AS id, 0 AS amount, {copy.format(0)} AS copy FROM range(50000)
    """)
    merge = f"""MERGE INTO items
        USING (SELECT range // 2 AS id, range % 2 + 2 AS change FROM range(100000)) USING (id)
        WHEN MATCHED AND change = ? {update} WHEN MATCHED {update}"""
    writer.executemany(merge, [[2], [2]])
    query = f"SELECT count(*), count_if(copy = {copy.format('amount')} AND amount >= 4) FROM items"
    check_all_clients(attach, writer, {query: [(50_000, 50_000)]})


def test_update_beside_an_append_reads_only_its_segment(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, label VARCHAR)")
    for _ in range(600):
        writer.execute("BEGIN; INSERT INTO items SELECT range, 'a' FROM range(20000)")
        upsert = "INSERT OR REPLACE INTO items SELECT range, range FROM range(40000)"
        assert fetch_row(writer, upsert) == (40_000,)
        writer.execute("ROLLBACK")


def test_insert_during_an_update_of_evicted_strings_keeps_both(attach):
    """The insert fills the segment that the update is reading."""
    config = {"threads": 1, "checkpoint_threshold": "1GB"}
    writer = attach("writer", writer=True, config=config)
    writer.execute("""
        CREATE TABLE items (id INTEGER, label VARCHAR);
        INSERT INTO items SELECT range, repeat(md5(range::TEXT), 15_000) FROM range(100);
        SET memory_limit = '10MB'; SET memory_limit = '1GB'
    """)
    size_query = "SELECT sum(temporary_storage_bytes) FROM duckdb_memory()"
    evicted_size = fetch_row(writer, size_query)
    assert evicted_size > (0,)
    with ThreadPoolExecutor(1) as pool:
        update = pool.submit(
            writer.cursor().execute, "UPDATE db.items SET label = 'a' WHERE id = 0"
        )
        while not update.done() and fetch_row(writer, size_query) == evicted_size:
            pass
        writer.execute("INSERT INTO items SELECT range, range FROM range(100, 3000)")
        update.result()
    query = "SELECT count(*), count_if(label = 'a') FROM items"
    check_all_clients(attach, writer, {query: [(3000, 1)]})


def test_upsert_does_not_buffer_its_new_rows(attach):
    limits = {"threads": 2, "memory_limit": "200MB", "max_temp_directory_size": "100MB"}
    writer = attach("writer", writer=True, config=limits)
    writer.execute("CREATE TABLE items AS SELECT range AS id, 'old' AS label FROM range(1000)")
    source = "SELECT range AS id, repeat('y', 200) || id % 10 AS label FROM range(2000000)"
    actions = "WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT"
    merge = f"MERGE INTO items USING ({source}) USING (id) {actions}"
    assert fetch_row(writer, merge) == (2_000_000,)
