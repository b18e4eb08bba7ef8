"""A table with the metadata of 2 TB in a file of 1 GB, its dashboard requests, and their oracle.

The first and the last row groups are real. All others are clones of the first ones: each has its
own segments and statistics, and shares their data blocks. So downloads are lower bounds. The
primary key `id` has the keys of the real rows, and its list of buffers is padded to the full size.

`id` and `created_at` follow the row order. `shipped_at` does so only roughly: a real row is up to
500,000 rows early or late, and one in 500 cloned segments has a date that is 16 years off.
"""

import ctypes
import functools
import hashlib
import multiprocessing
import subprocess
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from importlib.util import find_spec
from pathlib import Path

import duckdb

from benchmarks.context import DUCKDB_THREAD_COUNT, Options
from benchmarks.datasets import prepare_directory
from testkit.mount import REPOSITORY_ROOT
from zinfandel.workload import DATABASE_FILE_NAME

_ROW_GROUP_SIZE = 122_880
_TEMPLATE_COUNT = 16
_BATCH_SIZE = 5_000
_WINDOW_ROW_COUNT = 200_000
_MAX_SKEW_ROW_COUNT = 500_000
# The real row groups have this many blocks that several segments share.
_SHARED_BLOCKS_PER_ROW_GROUP = 4
_INDEX_BUFFERS_PER_ROW_GROUP = 8
# Bounds the memory of a process that clones.
_MAX_CLONE_COUNT = 40_000
_CLONER_SOURCE = Path(__file__).with_name("clone_row_groups.cpp")


def _build_time(row: object) -> str:
    return f"make_timestamp(1600000000000000 + ({row})::BIGINT * 10000)"


_SKEW = f"(hash(i, 1) % {2 * _MAX_SKEW_ROW_COUNT})::BIGINT - {_MAX_SKEW_ROW_COUNT}"
_COLUMNS = {
    "id": "i",
    "created_at": _build_time("i"),
    "shipped_at": _build_time(f"i + {_SKEW}"),
    "customer_id": "(hash(i, 2) % 2000000)::INTEGER",
    "warehouse_id": "(hash(i, 3) % 400)::SMALLINT",
    "carrier": "'carrier-' || hash(i, 4) % 30",
    "status": "['created', 'picked', 'sent', 'delivered', 'returned'][1 + (hash(i, 5) % 5)::INT]",
    "origin": "'city ' || hash(i, 6) % 3000",
    "destination": "'city ' || hash(i, 7) % 3000",
    "tracking_id": "md5(i::VARCHAR)::UUID",
    "weight": "hash(i, 8) % 1000000007 / 977.0",
    "price": "(hash(i, 9) % 10000000 / 100)::DECIMAL(12, 2)",
    "quantity": "(1 + hash(i, 10) % 50)::INTEGER",
    "address": "hash(i, 11) % 9999 || ' ' || md5(i || 'a')[:24] || ' Road ' || hash(i, 12) % 99999",
    "note": "if(hash(i, 13) % 3 = 0, 'leave at ' || md5(i || 'n'), NULL)",
    "order_key": "(hash(i, 14) >> 1)::BIGINT",
}
_REQUESTS = (
    "SELECT sum(price), sum(quantity) FROM shipments WHERE {recent}",
    "SELECT count(*) FROM shipments WHERE {recent}",
    "SELECT carrier, sum(price) FROM shipments WHERE status = 'delivered' AND {recent} GROUP BY 1",
    "SELECT id, customer_id, price FROM shipments WHERE id BETWEEN {key} AND {key} + 100",
    "SELECT id, carrier, price FROM shipments WHERE {past} ORDER BY {time} DESC, id LIMIT 100",
)
REQUEST_COUNT = len(_REQUESTS)


def _build_rows(start: int, stop: int) -> str:
    columns = ", ".join(f"{value} AS {name}" for name, value in _COLUMNS.items())
    return f"SELECT {columns} FROM range({start}, {stop}) AS rows(i)"


@dataclass(frozen=True)
class Shipments:
    """The methods are those of `synthetic_schema.Schema`. Requests filter on `time_column`."""

    row_group_count: int
    time_column: str = "created_at"

    @property
    def row_count(self) -> int:
        """The initial size of the table."""
        return max(self.row_group_count, 2 * _TEMPLATE_COUNT) * _ROW_GROUP_SIZE

    def build_commit(self, commit_number: int) -> str:
        """Return the transaction `commit_number`, which starts at 1."""
        stop = self.count_rows(commit_number)
        return f"""BEGIN; INSERT INTO shipments {_build_rows(stop - _BATCH_SIZE, stop)};
            INSERT INTO commits VALUES ({commit_number}); COMMIT"""

    def build_query(self, key: int, commit_number: int) -> str:
        """Return the row count and a checksum of one request on recent rows."""
        stop, column = self.count_rows(commit_number), self.time_column
        past = "true" if column == "created_at" else f"{column} < {_build_time(stop)}"
        recent = f"{column} >= {_build_time(stop - _WINDOW_ROW_COUNT)} AND {past}"
        request = _REQUESTS[key % REQUEST_COUNT].format(
            recent=recent, past=past, time=column, key=stop - _BATCH_SIZE
        )
        return f"SELECT count(*), bit_xor(hash(request)) FROM ({request}) AS request"

    def compute_answer(self, key: int, commit_number: int) -> list[int]:
        """Return the expected row of `build_query`, from rows that are generated and not stored."""
        stop = self.count_rows(commit_number)
        rows = _build_rows(stop - _WINDOW_ROW_COUNT - _MAX_SKEW_ROW_COUNT, stop)
        return _fetch_row(f"WITH shipments AS ({rows}) {self.build_query(key, commit_number)}")

    def count_rows(self, commit_number: int) -> int:
        """Return the size of the table after `commit_number`."""
        return self.row_count + commit_number * _BATCH_SIZE


@functools.cache
def _fetch_row(query: str) -> list[int]:
    [row] = duckdb.execute(query).fetchall()
    return list(row)


def prepare_shipments_database(options: Options, shipments: Shipments) -> Path:
    """Return a checkpointed database with the content of `shipments` at commit 0."""
    definition = f"{_COLUMNS} {_CLONER_SOURCE.read_text()} {duckdb.__version__}"
    name = f"shipments-{shipments.row_count}-{hashlib.sha256(definition.encode()).hexdigest()[:8]}"
    directory = prepare_directory(
        options, name, lambda directory: _load_database(directory / DATABASE_FILE_NAME, shipments)
    )
    return directory / DATABASE_FILE_NAME


def _load_database(path: Path, shipments: Shipments) -> None:
    row_group_count = shipments.row_count // _ROW_GROUP_SIZE
    _append_real_row_groups(path, 0)
    if clone_count := row_group_count - 2 * _TEMPLATE_COUNT:
        library = _compile_cloner(path.parent)
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool:
            for remaining in range(clone_count, 0, -_MAX_CLONE_COUNT):
                padded_count = row_group_count if remaining <= _MAX_CLONE_COUNT else 0
                counts = (
                    min(remaining, _MAX_CLONE_COUNT),
                    _SHARED_BLOCKS_PER_ROW_GROUP * padded_count,
                    _INDEX_BUFFERS_PER_ROW_GROUP * padded_count,
                )
                pool.submit(_clone_row_groups, library, path, _TEMPLATE_COUNT, *counts).result()
    _append_real_row_groups(path, row_group_count - _TEMPLATE_COUNT)


def _append_real_row_groups(path: Path, first_index: int) -> None:
    start, stop = ((first_index + count) * _ROW_GROUP_SIZE for count in (0, _TEMPLATE_COUNT))
    with duckdb.connect(path, config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(f"""
            SET enable_progress_bar = false;
            CREATE TABLE IF NOT EXISTS commits AS SELECT 0::BIGINT AS commit_number;
            CREATE TABLE IF NOT EXISTS shipments AS {_build_rows(0, 0)}""")
        if first_index == 0:
            connection.execute("ALTER TABLE shipments ADD PRIMARY KEY (id)")
        connection.execute(f"INSERT INTO shipments {_build_rows(start, stop)}; CHECKPOINT")


def _compile_cloner(directory: Path) -> Path:
    source = REPOSITORY_ROOT / f"target/duckdb-v{duckdb.__version__}"
    host = find_spec("_duckdb")
    assert host and host.origin
    library = directory / "clone_row_groups.so"
    command = ["g++", "-std=c++17", "-O1", "-DNDEBUG", "-w", "-fno-access-control", "-shared"]
    command += ["-fPIC", f"-I{source}/src/include", f"-I{source}/third_party/fmt/include"]
    subprocess.run([*command, _CLONER_SOURCE, host.origin, "-o", library], check=True)
    return library


def _clone_row_groups(library: Path, path: Path, *counts: int) -> None:
    ctypes.CDLL(str(library)).clone_row_groups(bytes(path), *map(ctypes.c_uint64, counts))
