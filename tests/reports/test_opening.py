"""Reports about opening a database in a bucket, beside other processes, and after a change."""

import shutil
import time
from pathlib import Path

import duckdb
import pytest

from e2e.support import FRESHNESS_BOUND_SECONDS
from reports.sql_client import DATABASE_NAME, QueryError, get_package_directory
from reports.support import (
    FREQUENT_MAINTENANCE_OPTIONS,
    NO_CACHE_OPTIONS,
    read_generation,
    read_without_page_cache,
    write_generations,
)
from testkit.memory import read_peak_rss

MIB = 1 << 20


def destroy_machine(mount, client):
    client.terminate_abruptly()
    mount.close()
    shutil.rmtree(mount.cache_directory)


@pytest.mark.parametrize("last_statement", ["SELECT 1", "CHECKPOINT"])
def test_constraints_survive_the_loss_of_the_machine(store, start_writer, last_statement):
    """https://github.com/duckdb/duckdb/issues/10967"""
    assert store.list_objects() == {}
    mount, client = start_writer("first")
    client.run_query(f"""
        CREATE TABLE customers (id INTEGER PRIMARY KEY, name VARCHAR NOT NULL);
        CREATE TABLE orders (
            id INTEGER PRIMARY KEY,
            customer_id INTEGER REFERENCES customers,
            code INTEGER,
            weight INTEGER CHECK (weight > 0));
        CREATE UNIQUE INDEX orders_by_code ON orders (code);
        CREATE VIEW totals AS
            SELECT name, count(*) FROM orders JOIN customers c ON c.id = customer_id GROUP BY name;
        INSERT INTO customers VALUES (1, 'first');
        INSERT INTO orders SELECT range, 1, range + 7, 1 FROM range(5000);
        {last_statement}""")
    destroy_machine(mount, client)

    _, client = start_writer("second")
    violations = {
        "INSERT INTO orders VALUES (4999, 1, -1, 1)": 'Duplicate key "id: 4999"',
        "INSERT INTO orders VALUES (-1, 1, 5006, 1)": 'Duplicate key "code: 5006"',
        "INSERT INTO orders VALUES (-1, 2, -1, 1)": "foreign key",
        "INSERT INTO orders VALUES (-1, 1, -1, 0)": "CHECK",
        "INSERT INTO customers VALUES (2, NULL)": "NOT NULL",
        "DELETE FROM customers": "foreign key",
    }
    for statement, message in violations.items():
        with pytest.raises(QueryError, match=f"ConstraintException.*{message}"):
            client.run_query(statement)
    client.run_query("INSERT INTO orders VALUES (-1, 1, -1, 1)")
    assert client.run_query("FROM totals") == [("first", 5001)]


def test_ducklake_catalog_survives_the_loss_of_the_machine(start_mount, start_client, tmp_path):
    """https://github.com/duckdb/ducklake/issues/349

    The volume holds the catalog. A directory stands in for the lake's shared Parquet storage.
    """
    [extension] = get_package_directory("ducklake").rglob("ducklake.duckdb_extension")

    def attach_lake(mount, options):
        client = start_client("ducklake")
        catalog = mount.latest / "catalog.ducklake"
        client.run_query(f"LOAD '{extension}'; ATTACH 'ducklake:{catalog}' AS lake ({options})")
        client.run_query("USE lake")
        return client

    data_option = f"DATA_PATH '{tmp_path}/parquet/'"
    mount = start_mount("first", writer=True, accepts_duckdb_faults=True)
    client = attach_lake(mount, data_option)
    client.run_query("""
        CREATE TABLE items (id INTEGER NOT NULL);
        CREATE VIEW totals AS SELECT count(*) FROM items;
        INSERT INTO items FROM range(5000)""")
    [(snapshot_id,)] = client.run_query("SELECT max(snapshot_id) FROM lake.snapshots()")
    client.run_query("DELETE FROM items WHERE id < 1000")
    destroy_machine(mount, client)

    writer = attach_lake(
        start_mount("second", writer=True, accepts_duckdb_faults=True), data_option
    )
    with pytest.raises(QueryError, match="NOT NULL"):
        writer.run_query("INSERT INTO items VALUES (NULL)")
    writer.run_query("INSERT INTO items VALUES (-1)")
    for client in (writer, attach_lake(start_mount("reader"), "READ_ONLY")):
        assert client.run_query("FROM totals") == [(4001,)]
        history = client.run_query(f"SELECT count(*) FROM items AT (VERSION => {snapshot_id})")
        assert history == [(5000,)]


@pytest.mark.parametrize("is_one_host", [True, False], ids=["one_host", "several_hosts"])
@pytest.mark.parametrize("is_writer_first", [True, False], ids=["writer_first", "readers_first"])
def test_readers_and_writer_do_not_exclude_each_other(
    start_writer, start_mount, start_client, tmp_path, is_one_host, is_writer_first
):
    """https://github.com/motherduckdb/metabase_duckdb_driver/issues/38

    Also https://github.com/duckdb/duckdb/pull/1448. One host has one cache and one reader mount.
    """
    _, creator = start_writer("creator")
    write_generations(creator, [0])
    creator.close_database()
    cache_directory = tmp_path / "cache" if is_one_host else None

    def open_writer():
        options = FREQUENT_MAINTENANCE_OPTIONS
        mount = start_mount("writer", writer=True, cache_directory=cache_directory, options=options)
        return start_client().open_database(mount.latest)

    writer = open_writer() if is_writer_first else None
    mounts = [start_mount("reader-0", cache_directory=cache_directory)]
    mounts.append(mounts[0] if is_one_host else start_mount("reader-1"))
    readers = [start_client().open_database(mount.latest, read_only=True) for mount in mounts]
    # `latest` can have advanced, since the creator's mount still publishes versions.
    [(held_path,)] = readers[0].run_query("SELECT path FROM duckdb_databases() WHERE readonly")
    snapshot_path = Path(held_path)
    assert snapshot_path == snapshot_path.resolve()
    writer = writer or open_writer()

    blocks = "SELECT block_id FROM pragma_storage_info('period_1') WHERE column_name = 'payload'"
    original_blocks, original_content = set(writer.run_query(blocks)), snapshot_path.read_bytes()
    later_blocks = set()
    for generation in range(1, 7):
        writer.run_query("DELETE FROM period_1 WHERE id % 2 = 0; CHECKPOINT")
        write_generations(writer, [generation])
        later_blocks.update(writer.run_query(blocks))
        assert read_generation(readers[0]) == 0
    assert original_blocks & later_blocks, "the writer reused no block of the held snapshot"
    assert read_without_page_cache(snapshot_path) == original_content
    assert read_generation(readers[1]) == 0
    newest_directory = mounts[1].mountpoint / "refresh"
    assert read_generation(readers[1].open_database(newest_directory, read_only=True)) == 6


@pytest.mark.parametrize("interface", ["sql", "python"])
def test_connection_pool_sees_new_rows(start_writer, start_mount, open_reader, cleanup, interface):
    """https://github.com/motherduckdb/grafana-duckdb-datasource/issues/38

    Also https://github.com/duckdb/duckdb/issues/15912.
    """
    _, writer = start_writer()
    writer.run_query("CREATE TABLE commits AS SELECT 0 AS id")
    if interface == "sql":
        path = start_mount("reader").latest / DATABASE_NAME
        instance = cleanup.enter_context(duckdb.connect())
        refresh_statement = f"ATTACH OR REPLACE '{path}' AS x (READ_ONLY)"
        instance.execute(refresh_statement)
        pool = [instance.cursor() for _ in range(4)]
        held_connection = instance.cursor().execute("BEGIN")
    else:
        pool = [open_reader()] * 4
        held_connection = pool[0].cursor()
    query = "SELECT max(id), epoch(now()) FROM x.commits"
    assert held_connection.execute(query).fetchall()[0][0] == 0

    for commit_id in range(1, 6):
        writer.run_query(f"INSERT INTO commits VALUES ({commit_id})")
        [(committed_at,)] = writer.run_query("SELECT epoch(now())")
        while True:
            if interface == "sql":
                instance.execute(refresh_statement)
            replies = [connection.execute(query).fetchall()[0] for connection in pool]
            stale_times = [started_at for max_id, started_at in replies if max_id != commit_id]
            if not stale_times:
                break
            assert max(stale_times) - committed_at < FRESHNESS_BOUND_SECONDS
            time.sleep(0.1)
    assert held_connection.execute(query).fetchall()[0][0] == 0


def get_peak_memory(process):
    return int(read_peak_rss(process.pid) * 2**20)


def test_cost_of_opening_is_not_proportional_to_size(store, start_mount, start_client):
    """https://github.com/duckdb/duckdb/issues/6090

    The large database has 32 times the rows, in 1,024 blocks. The number of requests bounds the
    number of serial round trips. Elapsed time is measured by the benchmarks.
    """

    def measure_costs(name, row_count):
        url = store.get_url(name)
        writer_mount = start_mount(f"{name}-writer", url=url, writer=True, options=NO_CACHE_OPTIONS)
        writer = start_client().open_database(writer_mount.latest)
        writer.run_query(
            f"CREATE TABLE items AS SELECT range AS id, hash(range) AS h FROM range({row_count})"
        )
        writer.run_query("CHECKPOINT")
        assert (writer_mount.latest / DATABASE_NAME).stat().st_size >= 8 * row_count
        mount, reader = start_mount(name, url=url), start_client()
        costs = {}
        for phase, expected_count in (("cold open", 1), ("refresh", 2)):
            reader.open_database(mount.mountpoint / "refresh", read_only=True)
            rows = reader.run_query("SELECT count(*) FROM items WHERE id = 5 AND h = hash(id)")
            assert rows == [(expected_count,)]
            counters = store.get_counters(client=name, operation="GetObject")
            counters = [row for row in counters if not row.key_class.endswith("manifest")]
            costs[phase] = {
                "request_count": sum(row.request_count for row in counters),
                "response_bytes": sum(row.response_bytes for row in counters),
                "memory_bytes": get_peak_memory(mount.process) + get_peak_memory(reader),
            }
            store.reset_counters()
            writer.run_query("INSERT INTO items VALUES (5, hash(5::BIGINT)); CHECKPOINT")
        return costs

    small, large = measure_costs("small", MIB), measure_costs("large", 32 * MIB)
    print(small, large)
    for phase in small:
        assert large[phase]["request_count"] <= 2 * small[phase]["request_count"] + 16
        assert large[phase]["response_bytes"] <= 2 * small[phase]["response_bytes"] + 8 * MIB
        assert large[phase]["memory_bytes"] <= small[phase]["memory_bytes"] + 48 * MIB
