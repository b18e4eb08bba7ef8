"""A reader's replays leave the checkpointed indexes alone, and its lookups see every commit."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

# The constraints of `parcels`, a statement that indexes it, and the expression to look up.
INDEXES = {
    "primary_key": (", PRIMARY KEY (code)", "", "code"),
    "unique_text": (", UNIQUE (label)", "", "label"),
    "unique_index": ("", "CREATE UNIQUE INDEX by_code ON parcels (code)", "code"),
    "secondary": ("", "CREATE INDEX by_depot ON parcels (depot)", "depot"),
    "multi_column": (", PRIMARY KEY (code, depot)", "", "code"),
    "expression": ("", "CREATE INDEX by_label ON parcels (upper(label))", "upper(label)"),
}
ROWS = "SELECT range AS code, 'p' || range AS label, range // 3 AS depot FROM range({}, {})"
# Old, deleted, updated, new, bulk-loaded and absent rows.
CODES = [5, 30, 60, 9000, 9001, 140_000, 999_999]
DELETE = "DELETE FROM parcels WHERE code = {}"
INSERT = "INSERT INTO parcels VALUES ({0}, 'p{0}', {0} // 3)"
UPDATE = "UPDATE parcels SET code = {1}, label = 'p{1}', depot = {1} // 3 WHERE code = {0}"
STEPS = [
    INSERT.format(9000),
    DELETE.format(30),
    INSERT.format(30),
    f"BEGIN; {DELETE.format(30)}; {INSERT.format(30)}; {DELETE.format(9000)}; COMMIT",
    UPDATE.format(60, 9001),
    "CHECKPOINT",
    UPDATE.format(9001, 60),
    f"INSERT INTO parcels {ROWS.format(10_000, 150_000)}",
    f"BEGIN; {DELETE.format(140_000)}; CREATE INDEX later ON parcels (code); COMMIT",
    INSERT.format(140_000),
    f"BEGIN; {DELETE.format(5)}; DROP INDEX later; COMMIT",
    "DELETE FROM parcels WHERE code < 10000",
    INSERT.format(5),
]
KEY_COUNT = 1_500_000
COUNT_INDEX_BYTES = "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'ART_INDEX'"


def build_lookups(writer, expression):
    rows = f"({ROWS.format(0, max(CODES) + 1)}) WHERE code IN {tuple(CODES)}"
    keys = [repr(key) for (key,) in writer.execute(f"SELECT {expression} FROM {rows}").fetchall()]
    values = ", ".join(f"({key})" for key in keys)
    clauses = [
        *(f"WHERE {expression} = {key}" for key in keys),
        f"WHERE {expression} IN ({', '.join(keys)})",
        f"WHERE {expression} BETWEEN {keys[3]} AND {keys[4]}",
        f"JOIN (VALUES {values}) AS probes(key) ON {expression} = key",
    ]
    return [f"SELECT code, label, depot FROM db.depots.parcels {c} ORDER BY ALL" for c in clauses]


def fetch_results(connection, queries):
    return [connection.execute(query).fetchall() for query in queries]


def uses_index(connection, query):
    return "Index Scan" in fetch_row(connection, f"EXPLAIN ANALYZE {query}")[1]


@pytest.fixture
def scan_writer(store, attach):
    """A writer whose queries use no index, and which checkpoints only on request."""
    store.set_network(bandwidth=0)
    config = {"index_scan_max_count": 0, "index_scan_percentage": 0, "checkpoint_threshold": "1GB"}
    return attach("writer", writer=True, config=config)


@pytest.mark.parametrize("kind", INDEXES)
def test_lookups_equal_table_scans(attach, scan_writer, kind):
    constraints, create_index, expression = INDEXES[kind]
    scan_writer.execute(f"""
        CREATE SCHEMA depots; USE db.depots;
        CREATE TABLE parcels (code BIGINT, label VARCHAR, depot BIGINT {constraints});
        INSERT INTO parcels {ROWS.format(0, 6000)}; {create_index}; CHECKPOINT
    """)
    lookups = build_lookups(scan_writer, expression)
    reader = attach("reader")
    held_transactions = []
    for step_index, step in enumerate(STEPS):
        scan_writer.execute(step)
        wait_for_writer(reader, scan_writer)
        expected = fetch_results(scan_writer, lookups)
        assert fetch_results(reader, lookups) == expected, step
        if step_index % 4 == 0:
            cursor = reader.cursor().execute("BEGIN")
            fetch_row(cursor, "SELECT pailfs_version('db')")
            held_transactions.append((cursor, expected))
    # DuckDB scans no index of several columns.
    assert uses_index(reader, lookups[0]) == (kind != "multi_column")
    assert fetch_results(attach("reader"), lookups) == expected
    for cursor, held_results in held_transactions:
        assert fetch_results(cursor, lookups) == held_results


@pytest.fixture
def key_writer(scan_writer):
    return scan_writer.execute(f"""
        CREATE TABLE keys (id UBIGINT PRIMARY KEY, number BIGINT);
        INSERT INTO keys SELECT hash(range), range FROM range({KEY_COUNT}); CHECKPOINT
    """)


def build_key_lookup(number):
    return f"SELECT list(number) FROM db.keys WHERE id = hash({number}::BIGINT)"


def test_replay_reads_neither_the_index_nor_the_deleted_keys(store, attach, key_writer):
    reader = attach("reader")
    assert fetch_row(reader, "SELECT count(*) FROM keys") == (KEY_COUNT,)
    with add_rules_for_stored_blocks(store, "error", "reader"):
        key_writer.execute("""
            BEGIN; DELETE FROM keys WHERE number % 100 = 1;
            INSERT INTO keys SELECT hash(range), range FROM range(-5000, 0); COMMIT
        """)
        wait_for_writer(reader, key_writer)
    assert get_status(reader)["reader"]["failure_count"] == 0
    assert fetch_row(reader, COUNT_INDEX_BYTES)[0] < 4 * 2**20
    lookups = [build_key_lookup(number) for number in (-7, 101, 102)]
    assert fetch_results(reader, lookups) == [[([-7],)], [(None,)], [([102],)]]


def test_concurrent_lookups_in_an_index_above_memory_limit(attach, key_writer):
    reader = attach("reader", config={"memory_limit": "24MB", "threads": 2, "temp_directory": ""})

    def check_lookups(first_number):
        with reader.cursor().execute("BEGIN") as cursor:
            for number in range(first_number, KEY_COUNT, 5003):
                assert fetch_row(cursor, build_key_lookup(number)) == ([number],)

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(check_lookups, first_number) for first_number in range(3)]
        for number in range(-5, 0):
            key_writer.execute(f"INSERT INTO keys VALUES (hash({number}::BIGINT), {number})")
            wait_for_writer(reader, key_writer)
            assert fetch_row(reader, build_key_lookup(number)) == ([number],)
        for future in futures:
            future.result()
    assert uses_index(reader, build_key_lookup(0))


@pytest.mark.parametrize(
    ("config", "has_index_scan"),
    [
        ({"enable_optimizer": False}, False),
        ({"disabled_optimizers": "statistics_propagation"}, True),
    ],
    ids=["all", "statistics_propagation"],
)
def test_lookup_with_disabled_optimizers(attach, scan_writer, config, has_index_scan):
    scan_writer.execute("CREATE TABLE keys (id INT PRIMARY KEY); INSERT INTO keys VALUES (1)")
    scan_writer.execute("CHECKPOINT; INSERT INTO keys VALUES (2), (3)")
    reader = attach("reader", config=config)
    lookups = [f"FROM keys WHERE id = {key}" for key in (1, 2)]
    assert fetch_results(reader, lookups) == [[(1,)], [(2,)]]
    assert [uses_index(reader, lookup) for lookup in lookups] == [has_index_scan] * 2


@pytest.mark.parametrize(("key", "is_built"), [("range", False), ("range % 999_983", True)])
def test_large_index_is_built_only_for_an_unordered_key(store, attach, key, is_built):
    """These sparse keys take over 8,192 buffers of 16 KiB."""
    store.set_network(bandwidth=0)
    writer = attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    writer.execute(f"""
        CREATE TABLE keys AS
            SELECT ((({key})::HUGEINT << 90) + range) AS id, range AS number FROM range(4_000_000);
        ALTER TABLE keys ADD PRIMARY KEY (id); CHECKPOINT; INSERT INTO keys VALUES (-1, -1)
    """)
    reader = attach("reader")
    lookups = [f"SELECT number FROM keys WHERE id = {key}" for key in (-1, (7 << 90) + 7)]
    assert fetch_results(reader, lookups) == [[(-1,)], [(7,)]]
    assert uses_index(reader, lookups[1]) == is_built
