"""An index lookup, and a checkpoint, have all of their independent reads in flight at once."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, pause_daemon  # noqa: F401
from testkit.mount import run_pailfs

ROW_GROUP_ROWS = 122_880
ROW_COUNT = 4 * ROW_GROUP_ROWS
# Each leaf column has several blocks in each row group, so a row's blocks are not adjacent.
CREATE_TABLES = f"""
    CREATE TABLE items AS SELECT
        hash(i) AS id, i % 100_000 AS owner, hash(i, 1) AS a, hash(i, 2) AS b, hash(i, 3) AS c,
        struct_pack(x := hash(i, 4), y := hash(i, 5)) AS pair,
        [hash(i, 6), hash(i, 7)]::UBIGINT[2] AS vector,
        CASE WHEN i % 5 > 0 THEN [hash(i, n) FOR n IN range(i % 4)] END AS tags
    FROM range({ROW_COUNT}) AS rows(i);
    CREATE UNIQUE INDEX items_id ON items (id); CREATE INDEX items_owner ON items (owner);
    CREATE TABLE texts (
        id BIGINT PRIMARY KEY,
        plain VARCHAR USING COMPRESSION uncompressed, packed VARCHAR USING COMPRESSION zstd
    );
    INSERT INTO texts SELECT i, text, text FROM (
        SELECT i, string_agg(md5((i * 1000 + n)::VARCHAR), '' ORDER BY n) AS text
        FROM range(600) AS rows(i), range(600) AS parts(n) GROUP BY i ORDER BY i
    )
"""


def build_key_list(row_numbers):
    return ", ".join(f"hash({row_number}::BIGINT)" for row_number in row_numbers)


# One row of each row group.
SPREAD_KEYS = build_key_list(range(60_003, ROW_COUNT, ROW_GROUP_ROWS))


@pytest.fixture(scope="module")
def database_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("lookups") / "data.duckdb"
    with duckdb.connect(config={"threads": 2, "async_threads": 0}) as connection:
        connection.execute(f"ATTACH '{path}' AS db (STORAGE_VERSION 'latest'); USE db")
        connection.execute(CREATE_TABLES)
    yield path
    shutil.rmtree(path.parent)


@pytest.fixture
def local(database_path):
    with duckdb.connect(database_path, True, {"threads": 2, "async_threads": 0}) as connection:
        yield connection


@pytest.fixture
def attach_cold(store, url, attach, database_path):
    """Attaches the imported database with an empty cache, as the store client `cold`."""
    environment = store.get_environment("loader")
    verified_path = database_path.with_name("verified.duckdb")
    # The first writer reads the indexes and their columns, and later clients prefetch those.
    if not verified_path.exists():
        first_url = store.get_url("unverified")
        run_pailfs("import", database_path, first_url, environment=environment)
        attach("verifier", url=first_url, writer=True).close()
        run_pailfs("export", first_url, verified_path, environment=environment)
    run_pailfs("import", verified_path, url, environment=environment)

    def attach_with_metadata(**options):
        connection = attach("cold", **options)
        connection.execute("FROM pragma_storage_info('items')").fetchall()
        return connection

    return attach_with_metadata


@contextmanager
def pause_statement(store, connection, statement, request_count):
    """Yields the future of the rows of `statement`, once `request_count` reads are paused."""
    with (
        ThreadPoolExecutor(1) as executor,
        store.add_rule("pause", client="cold", method="GET", key_contains="logs/") as rule,
    ):
        future = executor.submit(lambda: connection.execute(statement).fetchall())
        rule.wait_until_triggered(request_count)
        yield future


def count_downloaded_blocks(store, is_duplicate=False):
    """Excludes hedged requests by default, since a paused or slow store causes them."""
    rows = store.get_counters(client="cold", is_duplicate=is_duplicate)
    return sum(row.response_bytes for row in rows) / (256 << 10)


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_lookup_reads_all_columns_of_all_rows_at_once(store, attach_cold, local, is_writer):
    connection, query = attach_cold(writer=is_writer), f"FROM items WHERE id IN ({SPREAD_KEYS})"
    connection.execute(f"SELECT id {query}").fetchall()
    store.reset_counters()
    # Each row has a block for each of `a`, `b`, `c`, `pair.x`, `pair.y`, `vector` and `tags`.
    with pause_statement(store, connection, query, 4 * 7) as future:
        pass
    assert future.result() == local.execute(query).fetchall()
    assert count_downloaded_blocks(store) < 4 * 10


def test_lookup_of_a_struct_field_downloads_only_that_field(store, attach_cold, local):
    connection, rows = attach_cold(), f"FROM items WHERE id IN ({SPREAD_KEYS})"
    connection.execute(f"SELECT id {rows}").fetchall()
    store.reset_counters()
    query = f"SELECT pair.y {rows}"
    with pause_statement(store, connection, query, 4) as future:
        pass
    assert future.result() == local.execute(query).fetchall()
    assert count_downloaded_blocks(store) < 5


@pytest.mark.parametrize("column", ["plain", "packed"])
def test_lookup_reads_the_blocks_of_long_strings_at_once(store, attach_cold, local, column):
    connection = attach_cold()
    connection.execute(f"SELECT {column} FROM texts WHERE id = 0").fetchall()
    query = "SELECT plain, packed FROM texts WHERE id IN (100, 200, 300, 400)"
    with pause_statement(store, connection, query, 2) as future:
        pass
    assert future.result() == local.execute(query).fetchall()


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
@pytest.mark.parametrize(
    "rows",
    [
        "items WHERE id IN ({})",
        "items JOIN unnest([{}]) AS keys(id) USING (id)",
    ],
    ids=["list", "join"],
)
def test_index_is_descended_for_all_keys_at_once(store, attach_cold, local, is_writer, rows):
    connection = attach_cold(writer=is_writer)
    connection.execute(f"SELECT id FROM items WHERE id = {build_key_list([0])}").fetchall()
    query = f"SELECT a FROM {rows.format(build_key_list(range(1, 21)))} ORDER BY a"
    with pause_statement(store, connection, query, 3) as future:
        pass
    assert future.result() == local.execute(query).fetchall()


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_cached_lookups_finish_during_an_index_miss(store, attach_cold, local, is_writer):
    connection = attach_cold(writer=is_writer)
    cached_queries = [f"FROM items WHERE id = {build_key_list([7])}", "FROM items WHERE owner = 7"]
    cursor = connection.cursor().execute("USE db")
    for query in cached_queries:
        cursor.execute(query).fetchall()
    cold_query = f"SELECT id FROM items WHERE id IN ({build_key_list(range(100, 120))})"
    with ThreadPoolExecutor(1) as executor, pause_statement(store, connection, cold_query, 1):
        for query in cached_queries:
            future = executor.submit(lambda query=query: cursor.execute(query).fetchall())
            assert future.result(timeout=30) == local.execute(query).fetchall()


def test_join_does_not_turn_a_lookup_into_a_scan(attach_cold, local):
    connection = attach_cold()
    query = f"""
        SELECT a, texts.id FROM items JOIN texts ON owner = texts.id
        WHERE items.id IN ({build_key_list([5, 100_007, 300_900])}) ORDER BY a"""
    rows = connection.execute(query).fetchall()
    assert rows == local.execute(query).fetchall()
    assert len(rows) == 2
    plan = connection.execute(f"EXPLAIN (ANALYZE, FORMAT json) {query}").fetchall()[0][1]
    assert "Index Scan" in plan


def test_lookup_in_memory_sends_no_request_to_the_daemon(attach_cold, local):
    connection = attach_cold()
    query = f"FROM items WHERE id IN ({SPREAD_KEYS}) UNION ALL FROM items WHERE owner = 7"
    connection.execute(f"BEGIN; {query}").fetchall()
    with ThreadPoolExecutor(1) as executor, pause_daemon(connection):
        future = executor.submit(lambda: connection.execute(query).fetchall())
        assert future.result(timeout=30) == local.execute(query).fetchall()


def test_update_by_key_reads_the_changed_columns_at_once(store, attach_cold):
    connection, condition = attach_cold(writer=True), f"id IN ({SPREAD_KEYS})"
    connection.execute(f"SELECT id FROM items WHERE {condition}").fetchall()
    update = f"UPDATE items SET a = 1, b = 2, c = 3 WHERE {condition}"
    with pause_statement(store, connection, update, 4 * 3) as future:
        pass
    assert future.result() == [(4,)]
    rows = connection.execute(f"SELECT a, b, c FROM items WHERE {condition}").fetchall()
    assert rows == [(1, 2, 3)] * 4


def test_lookups_are_right_while_the_index_changes_and_is_checkpointed(attach_cold):
    writer = attach_cold(writer=True)

    def change_rows():
        for first in range(0, 12_000, 3_000):
            writer.execute(f"""
                DELETE FROM items WHERE owner BETWEEN {first + 1000} AND {first + 1200};
                INSERT INTO items (id, owner) SELECT hash(-range - 1), 1000 + range
                FROM range({first}, {first + 3_000}); CHECKPOINT""")

    cursor = writer.cursor().execute("USE db")
    with ThreadPoolExecutor(1) as executor:
        future, first = executor.submit(change_rows), 0
        while not future.done():
            first = (first + 10) % 1000
            owners = list(range(first, first + 10))
            by_id = f"SELECT owner FROM items WHERE id IN ({build_key_list(owners)}) ORDER BY 1"
            assert [owner for (owner,) in cursor.execute(by_id).fetchall()] == owners
            by_owner = f"SELECT count(a) FROM items WHERE owner = {first}"
            assert cursor.execute(by_owner).fetchall() == [(5,)]
        future.result()


@pytest.mark.parametrize(
    ("change", "max_block_count"),
    [
        # The update itself reads one of the four blocks that `b` has in each row group.
        (f"UPDATE items SET b = 0 WHERE id IN ({SPREAD_KEYS})", 4 * 5),
        # The first two row groups, of about 45 blocks each, fit into one.
        (
            """DROP INDEX items_id; DROP INDEX items_owner;
            DELETE FROM items WHERE rowid < 245_760 AND rowid % 122_880 >= 50_000""",
            2 * 55,
        ),
    ],
    ids=["update", "merge"],
)
def test_checkpoint_reads_the_blocks_that_it_rewrites_at_once(
    store, attach_cold, change, max_block_count
):
    writer = attach_cold(writer=True, config={"threads": 1})
    writer.execute("SET checkpoint_threshold = '1GB'")
    writer.execute(change)
    store.reset_counters()
    with pause_statement(store, writer, "CHECKPOINT", 4) as future:
        pass
    assert future.result() == []
    assert count_downloaded_blocks(store) < max_block_count


def test_indexes_and_columns_of_repeated_lookups_are_preloaded(store, attach_cold, local):
    connection = attach_cold()
    store.reset_counters()
    for _ in range(4):
        connection.execute(f"SELECT a FROM items WHERE id = {build_key_list([0])}").fetchall()
    # That key has about 7 blocks. `id` and `a` have 32 in all, and the index has more than 20.
    wait_until(lambda: count_downloaded_blocks(store, is_duplicate=None) > 45)
    query = f"SELECT a FROM items WHERE id IN ({SPREAD_KEYS})"
    assert connection.execute(query).fetchall() == local.execute(query).fetchall()
    assert count_downloaded_blocks(store) < 100


def test_part_of_an_index_that_exceeds_the_cache_is_preloaded(store, attach_cold, local):
    connection = attach_cold(mount_options=["--cache-size=22MiB", "--memory-limit=16MiB"])
    store.reset_counters()
    for _ in range(4):
        connection.execute(f"SELECT id FROM items WHERE id = {build_key_list([0])}").fetchall()
    # Half of the cache is 44 blocks. `id` has 16, and the index has more than 44.
    wait_until(lambda: count_downloaded_blocks(store, is_duplicate=None) > 22)
    query = f"SELECT id FROM items WHERE id IN ({SPREAD_KEYS})"
    assert connection.execute(query).fetchall() == local.execute(query).fetchall()
