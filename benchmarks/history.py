"""The space of a day of history, and what history and named snapshots add to maintenance.

The day passes on the store's clock, in equal steps. Each step commits, checkpoints, and waits for
its restore point.
"""

import json
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest import mock

import pailfs
from benchmarks.context import DUCKDB_THREAD_COUNT, MEGABYTE, Context
from benchmarks.report import Report
from testkit.mount import run_pailfs

_DAY_SECONDS = 24 * 60 * 60
_STEP_COUNT = 288
_ROW_COUNT = 1_000_000
_SNAPSHOT_COUNT = 1000
_COMMIT_COUNT = 50
_POINT_TIMEOUT_SECONDS = 60
_MAX_POINT_COUNT = 72
# The key's type and expression, and the statement of one step. Each changes 0.1% of the rows.
_INSERT = "INSERT INTO items SELECT {key}, hash(range) FROM range({start}, {stop})"
_UPDATE = "UPDATE items SET value = hash(value) WHERE hash(id + {start}) % 1000 = 0"
_WORKLOADS = {
    "sequential keys": ("BIGINT", "range", _INSERT),
    "UUID keys": ("UUID", "uuid()", _INSERT),
    "scattered updates": ("BIGINT", "range", _UPDATE),
}
_CHECKSUM_QUERY = "SELECT count(*), bit_xor(value) FROM items"


def _run_command(*arguments: str) -> str:
    result = run_pailfs(*arguments)
    if result.returncode != 0:
        raise RuntimeError(f"pailfs {arguments[0]} failed: {result.stderr}")
    return result.stdout


def _list_history(url: str) -> list[dict[str, str]]:
    points: list[dict[str, str]] = json.loads(_run_command("history", url, "--json"))
    return points


@contextmanager
def _open_writer(context: Context, name: str, *mount_options: str) -> Iterator[pailfs.Writer]:
    with pailfs.open_writer(
        context.store.get_url(name),
        cache_directory=context.get_cache_directory("writer"),
        config={"threads": DUCKDB_THREAD_COUNT},
        mount_options=["--cache-size=0", *mount_options],
    ) as writer:
        yield writer


def _wait_for_point(context: Context, name: str, version: int) -> None:
    deadline = time.monotonic() + _POINT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        sizes = context.store.list_objects(f"{name}/history/")
        # A pending restore point and a time mark have at most 8 bytes.
        names = [key.rpartition("/")[2] for key, size in sizes.items() if size > 8]
        if any(int(name.partition("-")[0]) >= version for name in names):
            return
        time.sleep(0.01)
    raise RuntimeError(f"no restore point has version {version}")


def _run_day(
    context: Context,
    name: str,
    writer: pailfs.Writer,
    day_index: int,
    run_step: Callable[[int], None],
) -> None:
    step_count = context.options.scale_sample_count(_STEP_COUNT)
    for step in range(step_count):
        context.store.set_clock_offset(_DAY_SECONDS * (day_index * step_count + step) // step_count)
        run_step(step)
        _wait_for_point(context, name, writer.version)


def measure_history_space(context: Context, report: Report) -> None:
    """The bucket's size after a day of history, and after `retention 0s`."""
    row_count = context.options.scale_size(_ROW_COUNT)
    report.parameters["row_count"] = row_count
    context.store.set_network(latency_ms=(0, 0), bandwidth=10**10)
    with mock.patch.dict(os.environ, context.store.get_environment()):
        for day_index, subject in enumerate(_WORKLOADS):
            _measure_workload(context, report, subject, day_index, row_count)
            report.add_limit_target("restore points", _MAX_POINT_COUNT, subject)


def _measure_workload(
    context: Context, report: Report, subject: str, day_index: int, row_count: int
) -> None:
    name, (key_type, key, statement) = f"day-{day_index}", _WORKLOADS[subject]
    url, batch_size, checksums = context.store.get_url(name), max(row_count // 1000, 1), []
    context.store.reset_counters()
    with _open_writer(context, name, "--maintenance-interval=300ms") as writer:
        writer.execute(f"CREATE TABLE items (id {key_type} PRIMARY KEY, value UBIGINT)")
        writer.execute(_INSERT.format(key=key, start=0, stop=row_count))

        def run_step(step: int) -> None:
            start = row_count + step * batch_size
            writer.execute(statement.format(key=key, start=start, stop=start + batch_size))
            checksums.append(writer.execute(_CHECKSUM_QUERY).fetchall())
            writer.execute("CHECKPOINT")

        _run_day(context, name, writer, day_index, run_step)
    points = _list_history(url)
    cache_directory = context.get_cache_directory("reader")
    middle_time = points[len(points) // 2]["time"]
    with pailfs.open_reader(url, at=middle_time, cache_directory=cache_directory) as reader:
        if reader.execute(_CHECKSUM_QUERY).fetchall() not in checksums:
            raise RuntimeError(f"the restore point of {middle_time} has rows that no commit had")
    report.add_sample("restore points", subject, len(points), "")
    report.add_sample("database", subject, int(points[-1]["size"]) / MEGABYTE, "MB")
    report.add_sample("uploaded", subject, context.count_traffic("default")[1], "MB")
    for retention in ("24h", "0s"):
        _run_command("retention", url, retention)
        _run_command("gc", url)
        megabytes = context.store.get_usage(f"{name}/").stored_bytes / MEGABYTE
        report.add_sample(f"stored, retention {retention}", subject, megabytes, "MB")


def measure_history_maintenance(context: Context, report: Report) -> None:
    """A round of maintenance with 1,000 named snapshots and a day of history, and with neither."""
    snapshot_count = context.options.scale_size(_SNAPSHOT_COUNT)
    context.store.set_network(latency_ms=(0, 0))
    with mock.patch.dict(os.environ, context.store.get_environment()):
        _fill_volumes(context, snapshot_count)
        point_count = len(_list_history(context.store.get_url("full")))
        report.parameters |= {"snapshot_count": snapshot_count, "restore_points": point_count}
        context.store.set_network(latency_ms=context.options.latency_ms)
        for _ in range(context.options.repeat_count):
            for name in ("none", "full"):
                _time_maintenance(context, report, name)
                _time_commits(context, report, name)
    for metric in ("gc", "writer.close"):
        report.add_ratio_target(metric, "none", 1.5, "full")


def _fill_volumes(context: Context, snapshot_count: int) -> None:
    with (
        mock.patch.dict(os.environ, PAILFS_INITIAL_RETENTION="0s"),
        _open_writer(context, "none") as writer,
    ):
        writer.execute("CREATE TABLE items (id BIGINT)")
    with _open_writer(context, "full", "--maintenance-interval=300ms") as writer:
        writer.execute("CREATE TABLE items (id BIGINT)")

        def insert_row(step: int) -> None:
            writer.execute(f"INSERT INTO items VALUES ({step})")

        _run_day(context, "full", writer, 0, insert_row)

    def create_snapshot(index: int) -> None:
        _run_command("snapshot", "create", context.store.get_url("full"), f"snapshot-{index}")

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(create_snapshot, range(snapshot_count)))


def _time_maintenance(context: Context, report: Report, name: str) -> None:
    @contextmanager
    def time_operation(metric: str) -> Iterator[None]:
        context.store.reset_counters()
        started_at = time.perf_counter()
        yield
        report.add_sample(metric, name, 1000 * (time.perf_counter() - started_at), "ms")
        report.add_sample(f"{metric}, requests", name, context.count_traffic("default")[0], "")

    with time_operation("gc"):
        _run_command("gc", context.store.get_url(name))
    with _open_writer(context, name) as writer:
        writer.execute("INSERT INTO items VALUES (-1)")
        with time_operation("writer.close"):
            writer.close()


def _time_commits(context: Context, report: Report, name: str) -> None:
    """Stores a restore point every second, which is 60 times the default rate."""
    seconds = []
    with _open_writer(context, name, "--maintenance-interval=1s") as writer:
        for index in range(context.options.scale_sample_count(_COMMIT_COUNT)):
            started_at = time.perf_counter()
            writer.execute(f"INSERT INTO items VALUES ({index})")
            seconds.append(time.perf_counter() - started_at)
    report.add_percentiles("commit", name, seconds)
