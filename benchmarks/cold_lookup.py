"""Index lookups and a merging checkpoint on an empty cache, at a fixed latency of 100 ms.

Each statement runs in a new process with a new daemon. Its round trips are its time over the
latency. Its blocks are those that DuckDB reads from a local file, and both figures leave out what
an open reads. Every answer must equal the local file's.
"""

import json
import os
import shutil
import time
from pathlib import Path
from unittest import mock

import duckdb

from benchmarks import datasets, sql_process
from benchmarks.context import DUCKDB_THREAD_COUNT, MEGABYTE, Context
from benchmarks.report import Report
from testkit.instances import connect_with_extension
from testkit.mount import run_pailfs
from zinfandel.ingest import quote_string

_LATENCY_SECONDS = 0.1
# The daemon loads the metadata in the background after an attach.
_SETTLE_SECONDS = 1.5
_FILE_NAME = "data.duckdb"
_ROW_COUNT = 2_000_000
_KEY = "md5(({})::VARCHAR)::UUID"
_NUMBERS = ", ".join(f"hash(i, {n}) % {10 ** (2 + n % 9)} AS number_{n}" for n in range(20))
_CREATE_ORDERS = f"""
    CREATE TABLE orders AS SELECT
        {_KEY.format("i")} AS id, (hash(i) % ({{row_count}} // 4))::BIGINT AS customer, {_NUMBERS},
        CASE WHEN i % 3 > 0 THEN md5((-i)::VARCHAR) END AS note,
        [hash(i, n) % 1000 FOR n IN range(i % 7)] AS tags,
        struct_pack(x := hash(i, 'x') % 9999, y := 'city ' || hash(i, 'y') % 9999) AS address
    FROM range({{row_count}}) AS rows(i);
    CREATE UNIQUE INDEX orders_id ON orders (id); CREATE INDEX orders_customer ON orders (customer)
"""
CREATE_DOCUMENTS = """
    CREATE TABLE documents (id BIGINT PRIMARY KEY, name VARCHAR, owner UBIGINT, body VARCHAR)
"""
# As in an old database, new row groups get free blocks that are scattered across the file.
_CREATE_SCATTERED_DOCUMENTS = f"""
    CREATE TABLE other AS SELECT {", ".join(f"hash(i, {n}) AS hash_{n}" for n in range(10))}
    FROM range(7_000_000) AS rows(i);
    CHECKPOINT; ALTER TABLE other DROP COLUMN hash_5; CHECKPOINT;
    {CREATE_DOCUMENTS}
"""
INSERT_DOCUMENTS = """
    INSERT INTO documents
    SELECT i, md5((-i)::VARCHAR), hash(i), list_reduce(
        [printf('"field_%d": "%s", ', n, md5((i * 32 + n)::VARCHAR)[:16]) FOR n IN range(32)],
        lambda left_text, right_text: left_text || right_text)
    FROM range({}, {}) AS rows(i)
"""
# DuckDB merges the last row groups once they have twice the rows of the first.
_DOCUMENT_COUNTS = (60_000, 30_000, 15_000, 7_500, 3_750)
_NEW_DOCUMENT_COUNT = 4_000
_CACHE_SIZE = "256MiB"


def _build_statements(row_number: int) -> dict[str, str]:
    key = _KEY.format(row_number)
    keys = ", ".join(_KEY.format(row_number // divisor) for divisor in range(1, 11))
    return {
        "by key": f"SELECT * FROM orders WHERE id = {key}",
        "by secondary key": f"SELECT * FROM orders WHERE customer = {row_number // 4} ORDER BY id",
        "10 keys": f"SELECT id, number_8, note FROM orders WHERE id IN ({keys}) ORDER BY id",
        "join from 10 keys": f"""
            SELECT id, number_8, note FROM orders JOIN unnest([{keys}]) AS keys(id) USING (id)
            ORDER BY id""",
        "update by key": f"""
            UPDATE orders SET number_6 = 1, number_7 = 2, number_8 = 3, note = 'changed'
            WHERE id = {key}""",
        "delete by key": f"DELETE FROM orders WHERE id = {key}",
    }


def _create_orders(path: Path, row_count: int) -> None:
    with duckdb.connect(path, config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(_CREATE_ORDERS.format(row_count=row_count))


def _create_documents(path: Path) -> None:
    with duckdb.connect(path, config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(_CREATE_SCATTERED_DOCUMENTS)
        first_id = 0
        for count in _DOCUMENT_COUNTS:
            connection.execute(INSERT_DOCUMENTS.format(first_id, first_id + count))
            connection.execute("CHECKPOINT")
            first_id += count


def _import_database(context: Context, path: Path, volume_name: str) -> str:
    url = context.store.get_url(volume_name)
    run_pailfs("import", str(path), url, environment=context.store.get_environment("loader"))
    return url


def _run_cold(context: Context, url: str, statements: list[str]) -> tuple[object, float, float]:
    """Return the rows, the seconds and the downloaded MB of the last statement."""
    cache_directory = context.get_cache_directory("cold")
    is_writer = not statements[-1].strip().startswith("SELECT")
    options = f"""WRITER {is_writer}, CACHE_DIRECTORY {quote_string(str(cache_directory))},
        MOUNT_OPTIONS ['--cache-size={_CACHE_SIZE}']"""
    with (
        mock.patch.dict(os.environ, context.store.get_environment("cold")),
        connect_with_extension({"threads": DUCKDB_THREAD_COUNT}) as connection,
    ):
        connection.execute(f"ATTACH 'pailfs:{url}' AS db ({options}); USE db")
        for statement in statements[:-1]:
            connection.execute(statement)
        time.sleep(_SETTLE_SECONDS)
        context.store.reset_counters()
        started_at = time.perf_counter()
        rows = connection.execute(statements[-1]).fetchall()
        seconds, megabytes = time.perf_counter() - started_at, context.count_traffic("cold")[2]
    shutil.rmtree(cache_directory)
    return json.loads(json.dumps(rows, default=str)), seconds, megabytes


def _measure_lookups(context: Context, report: Report) -> None:
    row_count = context.options.scale_size(_ROW_COUNT)
    source = datasets.prepare_directory(
        context.options,
        f"cold-orders-{row_count}",
        lambda directory: _create_orders(directory / _FILE_NAME, row_count),
    )
    path = Path(shutil.copy(source / _FILE_NAME, context.directory))
    url, repeat_count = _import_database(context, path, "orders"), context.options.repeat_count
    # The first writer verifies the indexes, which would fill its cache.
    _run_cold(context, url, ["CHECKPOINT"])
    access = sql_process.build_local_access(path, read_only=False)
    open_bytes = sql_process.run_sql(context, access, []).read_bytes
    for repeat in range(1, repeat_count + 1):
        for name, statement in _build_statements(row_count * repeat // (repeat_count + 1)).items():
            # The transaction is never committed.
            local = sql_process.run_sql(context, access, ["BEGIN", statement])
            rows, seconds, megabytes = _run_cold(context, url, ["BEGIN", statement])
            if rows != local.rows[-1]:
                raise RuntimeError(f"{name} returned {rows}, expected {local.rows[-1]}")
            report.add_sample(f"{name}, round trips", "pailfs", seconds / _LATENCY_SECONDS, "")
            report.add_sample(f"{name}, read", "pailfs", megabytes, "MB")
            local_megabytes = (local.read_bytes - open_bytes) / MEGABYTE
            report.add_sample(f"{name}, read", "local", local_megabytes, "MB")
    for name in _build_statements(0):
        report.add_ratio_target(f"{name}, read", "local", 1.3)


def _measure_merge(context: Context, report: Report) -> None:
    source = datasets.prepare_directory(
        context.options, "cold-documents", lambda path: _create_documents(path / _FILE_NAME)
    )
    first_id = sum(_DOCUMENT_COUNTS)
    statements = [INSERT_DOCUMENTS.format(first_id, first_id + _NEW_DOCUMENT_COUNT), "CHECKPOINT"]
    for repeat in range(context.options.repeat_count):
        path = Path(shutil.copy(source / _FILE_NAME, context.directory))
        url = _import_database(context, path, f"documents-{repeat}")
        _, seconds, megabytes = _run_cold(context, url, statements)
        report.add_sample("merging checkpoint", "pailfs", seconds, "s")
        report.add_sample("merging checkpoint, read", "pailfs", megabytes, "MB")
        access = sql_process.build_local_access(path, read_only=False)
        local = sql_process.run_sql(context, access, statements)
        report.add_sample("merging checkpoint", "local", local.statement_seconds[-1], "s")
        report.add_sample("merging checkpoint, read", "local", local.read_bytes / MEGABYTE, "MB")
    report.add_limit_target("merging checkpoint", 3)


def measure_cold_lookup(context: Context, report: Report) -> None:
    """Round trips and bytes of index lookups, and a merging checkpoint, on an empty cache."""
    latency_ms = round(_LATENCY_SECONDS * 1000)
    context.store.set_network(client="cold", latency_ms=(latency_ms, latency_ms))
    _measure_lookups(context, report)
    _measure_merge(context, report)
