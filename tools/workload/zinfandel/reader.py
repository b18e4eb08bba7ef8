"""The dashboard process: open-loop requests, each on the newest snapshot.

Arrivals are a Poisson process that does not wait for answers, so `ended_at - arrived_at` includes
queueing. Answers are recorded here, and checked later by `checker`.
"""

import contextlib
import dataclasses
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from zinfandel import dashboards, ingest
from zinfandel.connections import (
    SnapshotSource,
    Target,
    describe_mount,
    open_snapshot_source,
)
from zinfandel.depots import read_depot_fields
from zinfandel.history import HistoryWriter, read_clock

_OPEN_RETRY_SECONDS = 0.5


@dataclass(frozen=True)
class ReaderOptions:
    """What one reader process does. A `request_rate` of 0 sends requests back to back."""

    request_rate: float = 5.0
    mix: dict[str, float] = field(default_factory=dashboards.DEFAULT_MIX.copy)
    request_count: int | None = None
    worker_count: int = 4
    pool_size: int = 0
    scan_duration_seconds: float = 0.0
    open_timeout_seconds: float = 0.0
    request_seed: int | None = None


class Reader:
    """One open of the database for reading. Every operation is recorded in `history`."""

    def __init__(self, target: Target, history: HistoryWriter, pool_size: int = 0) -> None:
        self._history = history
        with contextlib.ExitStack() as cleanup:
            with history.record_operation("open", role="reader", target=target.location) as record:
                self._source: SnapshotSource = open_snapshot_source(target, pool_size)
                cleanup.callback(self._source.close)
                with self._source.cursor() as cursor:
                    self.workload = ingest.read_workload(cursor)
                    self.commit_number, writer_name = ingest.read_latest_commit(cursor)
                    record.update(read_depot_fields(cursor, self.workload))
                    record.update(describe_mount(cursor))
                record.update(
                    workload=dataclasses.asdict(self.workload),
                    commit_number=self.commit_number,
                    writer_name=writer_name,
                )
            cleanup.pop_all()

    def run_request(
        self,
        dashboard: str,
        key: int,
        arrived_at: float,
        duration_seconds: float,
        stop_event: threading.Event,
    ) -> None:
        """Run one request. An error is recorded and does not propagate."""
        with (
            contextlib.suppress(Exception),
            self._history.record_operation(
                "query", dashboard=dashboard, key=key, arrived_at=arrived_at
            ) as record,
            self._source.cursor() as cursor,
        ):
            answer = dashboards.run_dashboard(
                cursor,
                self.workload,
                dashboard,
                key,
                duration_seconds=duration_seconds,
                wait=stop_event.wait,
            )
            record.update(vars(answer), **read_depot_fields(cursor, self.workload))
            self.commit_number = answer.commit_number

    def close(self) -> None:
        """Release the database."""
        self._source.close()


def run_reader(
    target: Target, options: ReaderOptions, history: HistoryWriter, stop_event: threading.Event
) -> None:
    """Send requests until `stop_event` is set or `options.request_count` is reached.

    Requests that have arrived are completed before this returns, so that none goes unmeasured.
    """
    reader = _open_reader(target, options, history, stop_event)
    seed = history.process_name if options.request_seed is None else options.request_seed
    generator = random.Random(seed)
    names, weights = zip(*options.mix.items(), strict=True)
    arrived_at = read_clock()
    with contextlib.closing(reader), ThreadPoolExecutor(options.worker_count) as pool:
        for _ in itertools.islice(itertools.count(), options.request_count):
            if stop_event.wait(arrived_at - read_clock()):
                break
            [dashboard] = generator.choices(names, weights)
            key = dashboards.draw_key(generator, reader.workload, dashboard, reader.commit_number)
            duration = options.scan_duration_seconds if dashboard == "full_scan" else 0.0
            future = pool.submit(
                reader.run_request, dashboard, key, arrived_at, duration, stop_event
            )
            if options.request_rate:
                arrived_at += generator.expovariate(options.request_rate)
            else:
                future.result()
                arrived_at = read_clock()


def _open_reader(
    target: Target, options: ReaderOptions, history: HistoryWriter, stop_event: threading.Event
) -> Reader:
    deadline = read_clock() + options.open_timeout_seconds
    while True:
        try:
            return Reader(target, history, options.pool_size)
        except Exception:
            if read_clock() >= deadline or stop_event.wait(_OPEN_RETRY_SECONDS):
                raise
