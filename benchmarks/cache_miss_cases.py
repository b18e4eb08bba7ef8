"""The schemas of the `cache-miss` benchmark. A further schema is one more entry in `CASES`."""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks import synthetic_runner, synthetic_worker
from benchmarks.context import Options, check_history
from benchmarks.datasets import prepare_sql_database, prepare_zinfandel_database
from benchmarks.thread_schema import ThreadSchema
from benchmarks.wide_schema import WideSchema
from zinfandel import dashboards
from zinfandel.history import Record
from zinfandel.workload import DELAY_LAG_COMMITS, Workload

COMMIT_INTERVAL_SECONDS = 5
_CHECKPOINT_ARGUMENT = "--checkpoint-every=6"
_ZINFANDEL_COMMIT_COUNT = 1_400
_ZINFANDEL_WORKLOAD = Workload(batch_size=1_000, document_bytes=1_024)
_WIDE_ROW_COUNT = 6_000_000
_THREAD_ROW_COUNT = 5_000_000


@dataclass(frozen=True)
class Case:
    """A database, and the arguments of the `module` that writes and reads it.

    `scan_query` reads every column of the rows that no commit changes. `lookups` have the
    statements of some requests for old rows. `check_records` raises on a wrong answer or an error.
    """

    path: Path
    module: str
    writer_arguments: list[str]
    reader_arguments: list[str]
    scan_query: str
    lookups: list[list[str]]
    check_records: Callable[[list[Record]], None]
    p99_limit_ms: float | None


def _build_scan_query(table: str, row_count: int) -> str:
    return f"SELECT bit_xor(hash(COLUMNS(*))) FROM {table} WHERE sequence_number < {row_count}"


def _list_old_keys(row_count: int) -> list[int]:
    return [row_count * percent // 1000 * 10 for percent in (23, 52, 87)]


def _prepare_zinfandel(options: Options) -> Case:
    workload = _ZINFANDEL_WORKLOAD
    commit_count = max(options.scale_size(_ZINFANDEL_COMMIT_COUNT), DELAY_LAG_COMMITS + 1)
    row_count = workload.count_shipments(commit_count)
    layout = (f"--batch-size={workload.batch_size}", f"--document-bytes={workload.document_bytes}")
    queries = [dashboards.Query(workload, commit_count, key) for key in _list_old_keys(row_count)]
    return Case(
        path=prepare_zinfandel_database(options, row_count, workload.key_type, *layout),
        module="zinfandel",
        writer_arguments=[f"--commit-interval={COMMIT_INTERVAL_SECONDS}", _CHECKPOINT_ARGUMENT],
        reader_arguments=["--rate=8", "--set=memory_limit=128MB"],
        scan_query=_build_scan_query("shipments", workload.get_delay_limit(commit_count)),
        lookups=[dashboards.DASHBOARDS["track_shipment"](query) for query in queries],
        check_records=check_history,
        p99_limit_ms=160,
    )


def _prepare_synthetic(
    options: Options, schema: WideSchema | ThreadSchema, table: str, p99_limit_ms: float | None
) -> Case:
    name = f"{table}-{schema.row_count}"
    arguments = synthetic_runner.list_schema_arguments(schema)
    interval_argument = f"--interval={COMMIT_INTERVAL_SECONDS}"
    return Case(
        path=prepare_sql_database(options, name, schema.list_load_statements()),
        module=synthetic_worker.__name__,
        writer_arguments=[*arguments, interval_argument, _CHECKPOINT_ARGUMENT],
        # Each join needs 16 MiB, and DuckDB cannot evict index blocks.
        reader_arguments=[*arguments, "--interval=0.6", "--set=memory_limit=384MB"],
        scan_query=_build_scan_query(table, schema.row_count),
        lookups=[[schema.build_query(key, 0)] for key in _list_old_keys(schema.row_count)],
        check_records=functools.partial(synthetic_runner.check_answers, schema),
        p99_limit_ms=p99_limit_ms,
    )


def _prepare_wide(options: Options) -> Case:
    schema = WideSchema(options.scale_size(_WIDE_ROW_COUNT))
    return _prepare_synthetic(options, schema, "orders", 700)


def _prepare_threads(options: Options) -> Case:
    schema = ThreadSchema(options.scale_size(_THREAD_ROW_COUNT))
    return _prepare_synthetic(options, schema, "messages", None)


CASES: dict[str, Callable[[Options], Case]] = {
    "zinfandel": _prepare_zinfandel,
    "wide": _prepare_wide,
    "threads": _prepare_threads,
}
