"""Readers of every kind, each of which compares its answers with the oracle's."""

import itertools
import json
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from random import Random

import duckdb
from duckdb import DuckDBPyConnection

from differential.oracle import Answers, DifferenceError, Oracle, Rows, find_difference
from differential.routes import Route, Session
from differential.tables import Table
from differential.values import SORTABLE_TYPES

_THREAD_COUNT = 2
_MAX_HELD_COUNT = 2
_HOLD_PROBABILITY = 0.1
_SKIPPING_READER_PROBABILITY = 0.15
_FRESH_READER_PROBABILITY = 0.05
_IDLE_TIMEOUT_SECONDS = 0.001
# An interrupt that precedes the blocked read only makes the step test less.
_INTERRUPT_INTERVAL_SECONDS = 0.3
_KEEP_TRANSACTION_AFTER_BINDER_ERROR = (
    "SET current_transaction_invalidation_policy = 'SYNTACTIC_ERRORS_DO_NOT_INVALIDATE'"
)


class _PreparedStatements:
    """Prepares each query once for each connection."""

    def __init__(self) -> None:
        self._connection: DuckDBPyConnection | None = None
        self._names: dict[str, str] = {}

    def run_query(self, connection: DuckDBPyConnection, query: str) -> Rows:
        if connection is not self._connection:
            self._connection, self._names = connection, {}
        if query not in self._names:
            connection.execute(f"PREPARE statement_{len(self._names)} AS {query}")
            self._names[query] = f"statement_{len(self._names)}"
        return connection.execute(f"EXECUTE {self._names[query]}").fetchall()


class Readers:
    """The readers of one history, which last until `cleanup` closes."""

    def __init__(self, route: Route, oracle: Oracle, generator: Random, cleanup: ExitStack) -> None:
        self.answer_counts: list[int] = []
        self._route = route
        self._oracle = oracle
        self._generator = generator
        self._cleanup = cleanup
        self._idle_session: Session | None = None
        self._open_session = route.open_reader(cleanup)
        self._prepared_session = self._open_session()
        self._prepared_statements = _PreparedStatements()
        self._skipping_session = route.open_reader(cleanup)()
        self._held: list[tuple[ExitStack, DuckDBPyConnection, int]] = []
        cleanup.callback(self._release_held_snapshots)
        self._stop_event = threading.Event()
        self._pool = ThreadPoolExecutor(_THREAD_COUNT)
        cleanup.callback(self._stop_threads)
        self._threads = [
            self._pool.submit(self._run_thread, self._open_session(), oracle.latest_version)
            for _ in range(_THREAD_COUNT)
        ]

    def check_latest_version(self) -> None:
        """Check some of the readers. No commit may be in progress."""
        for thread in self._threads:
            if thread.done():
                thread.result()
        self._check_session("prepared", self._prepared_session, self._prepared_statements)
        if self._generator.random() < _SKIPPING_READER_PROBABILITY:
            self._check_session("skipping", self._skipping_session)
        if self._generator.random() < _FRESH_READER_PROBABILITY:
            with ExitStack() as cleanup:
                self._check_session("fresh", self._route.open_reader(cleanup)())
        for _, connection, version in self._held:
            self._check_version("held", connection, version)
        if self._generator.random() < _HOLD_PROBABILITY:
            self._release_held_snapshots(_MAX_HELD_COUNT - 1)
            stack = ExitStack()
            snapshot = stack.enter_context(self._open_session()(self._oracle.latest_version))
            # It is first read after the next commit, when its version is no longer the newest.
            self._held.append((stack, *snapshot))

    def check_named_snapshot(self, name: str, answers: Answers) -> None:
        """Check that a new reader of the snapshot `name` returns `answers`."""
        with ExitStack() as cleanup, self._route.open_reader(cleanup, name)()(0) as (connection, _):
            self._check_candidates(f"the reader of snapshot {name}", connection, [answers])

    def check_idle_reader(self) -> None:
        """Check a reader that keeps its zones, but follows at most one version between two calls.

        The other readers advance in the background, so they rarely skip a checkpoint.
        """
        if self._idle_session is None:
            open_session = self._route.open_reader(
                self._cleanup, idle_timeout=_IDLE_TIMEOUT_SECONDS
            )
            self._idle_session = open_session()
        self._check_session("previously idle", self._idle_session)

    @contextmanager
    def hold_version_on_new_reader(self) -> Iterator[None]:
        """On exit, a new reader loads its zones at the newest version, and then at this one."""
        with ExitStack() as cleanup:
            open_session = self._route.open_reader(cleanup)
            with open_session()(self._oracle.latest_version) as (connection, version):
                yield
                self._check_session("fresh", open_session())
                self._check_version("fresh, held", connection, version)

    def check_interrupted_reads(self, tables: list[Table]) -> None:
        """Check a new reader, whose first read of the zones of each sortable column has failed."""
        queries = [
            f"SELECT {name} FROM {table.name} ORDER BY {name} LIMIT 1"
            for table in tables
            for name, column_type in table.column_types.items()
            if column_type in SORTABLE_TYPES
        ]
        with ExitStack() as cleanup:
            directory = self._route.create_cache_directory()
            session = self._route.open_reader(cleanup, cache_directory=directory)()
            for query in queries:
                with session(self._oracle.latest_version) as (connection, _):
                    _interrupt_blocked_query(connection, query)
            self._check_session("previously interrupted", session)

    def finish_checks(self) -> None:
        """Wait for the concurrent readers, and raise their errors."""
        self._stop_threads()
        for thread in self._threads:
            thread.result()

    def _run_thread(self, session: Session, first_version: int) -> None:
        """Requests no minimum version after the first, so snapshots race with the commits."""
        last_version = first_version
        for min_version in itertools.chain([first_version], itertools.repeat(0)):
            if self._stop_event.is_set():
                return
            with session(min_version) as (connection, version):
                _check_order("concurrent", version, last_version)
                self._oracle.wait_for_version(version)
                self._check_version("concurrent", connection, version)
            last_version = version
            self._oracle.wait_for_version(version + 1)

    def _check_session(
        self, kind: str, session: Session, prepared: _PreparedStatements | None = None
    ) -> None:
        with session(self._oracle.latest_version) as (connection, version):
            _check_order(kind, version, self._oracle.latest_version)
            self._check_version(kind, connection, version, prepared)

    def _check_version(
        self,
        kind: str,
        connection: DuckDBPyConnection,
        version: int,
        prepared: _PreparedStatements | None = None,
    ) -> None:
        if candidates := self._oracle.list_candidates(version):
            description = f"a {kind} reader at version {version}"
            self._check_candidates(description, connection, candidates, prepared)

    def _check_candidates(
        self,
        description: str,
        connection: DuckDBPyConnection,
        candidates: list[Answers],
        prepared: _PreparedStatements | None = None,
    ) -> None:
        def run_query(query: str) -> Rows:
            if prepared:
                return prepared.run_query(connection, query)
            return connection.execute(query).fetchall()

        if len(candidates) > 1:
            # A query of the wrong candidate can name a macro that this version does not have.
            connection.execute(_KEEP_TRANSACTION_AFTER_BINDER_ERROR)
        differences = []
        for answers in candidates:
            difference = find_difference(answers, run_query)
            if difference is None:
                self.answer_counts.append(len(answers))
                return
            differences.append(difference)
        details = "\nand from the previous commit: ".join(differences)
        raise DifferenceError(f"{description} differs from the writer: {details}")

    def _release_held_snapshots(self, remaining_count: int = 0) -> None:
        while len(self._held) > remaining_count:
            self._held.pop(0)[0].close()

    def _stop_threads(self) -> None:
        self._stop_event.set()
        self._oracle.finish_recording()
        self._pool.shutdown()


def _interrupt_blocked_query(connection: DuckDBPyConnection, query: str) -> None:
    """Run `query` while the daemon of `connection` is stopped, so that a read fails."""
    [(status,)] = connection.execute("SELECT pailfs_status(current_database())").fetchall()
    daemon_pid = json.loads(status)["daemon"]["pid"]
    with ThreadPoolExecutor(1) as pool:
        os.kill(daemon_pid, signal.SIGSTOP)
        try:
            future = pool.submit(lambda: connection.execute(query).fetchall())
            while not wait([future], _INTERRUPT_INTERVAL_SECONDS).done:
                connection.interrupt()
        finally:
            os.kill(daemon_pid, signal.SIGCONT)
    with suppress(duckdb.IOException, duckdb.InterruptException):
        future.result()


def _check_order(kind: str, version: int, min_version: int) -> None:
    if version < min_version:
        raise DifferenceError(
            f"a {kind} reader got version {version}, expected at least {min_version}"
        )
