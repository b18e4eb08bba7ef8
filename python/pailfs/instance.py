"""One DuckDB instance with an attached volume, and the connections that keep it open."""

import itertools
import json
import logging
import math
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any, NoReturn

import duckdb

from .attachment import PrepareInstance, attach_volume, create_root, restrict_instance, run_hook
from .errors import raise_converted
from .exiting import call_after_exit_handlers
from .forking import leak_object, register_finalizer, register_for_fork
from .options import Options
from .sql import fetch_value, quote_identifier, quote_string

logger = logging.getLogger("pailfs")

_CLOSE_TIMEOUT_SECONDS = 30.0
_CLOSE_RETRY_INTERVAL_SECONDS = 0.005


class Instance:
    """Owns the root connection of a DuckDB instance, which runs none of the user's queries.

    Users get connections derived from the root. Each counts as open until it is closed or garbage
    collected, which covers relations that outlive their cursor.
    """

    def __init__(self, options: Options, prepare_instance: PrepareInstance | None = None) -> None:
        self.is_inherited = False
        # Set once DuckDB has invalidated the instance, after which all of its queries fail.
        self.is_invalidated = False
        self._lock, self._close_lock = threading.RLock(), threading.RLock()
        self._is_closed = self._should_close_when_unused = False
        self._connection_ids = itertools.count()
        self._finalizers: dict[int, weakref.finalize[[], Any]] = {}
        # The connection and the thread of each running `run_call`.
        self._running_calls: dict[object, tuple[duckdb.DuckDBPyConnection, int]] = {}
        with ExitStack() as cleanup:
            self.root = cleanup.enter_context(create_root(options))
            register_for_fork(self)
            if prepare_instance is not None:
                run_hook(self.root, prepare_instance)
            self.catalog = attach_volume(self.root, options)
            cleanup.callback(_detach_volume, self.root, self.catalog)
            restrict_instance(self.root, options)
            self._cleanup = cleanup.pop_all()
        self._catalog_literal = quote_string(self.catalog)
        self._snapshot_query: tuple[tuple[int, float], duckdb.Statement] | None = None

    def check_process(self) -> None:
        """Raises an error in a process that inherited the instance through a fork."""
        if self.is_inherited:
            raise duckdb.ConnectionException(
                "this connection was opened before a fork and belongs to the parent process: "
                "open another one in the child"
            )

    def connect(self) -> tuple[duckdb.DuckDBPyConnection, Callable[[], object]]:
        """Returns a new connection, and the function to call after closing it."""
        self.check_process()
        with self._lock:
            self._check_open()
            connection = self.root.cursor()
            connection_id = next(self._connection_ids)
            release = register_finalizer(connection, partial(self._release, connection_id))
            release.atexit = False
            self._finalizers[connection_id] = release
        return connection, release

    def run_call(
        self, connection: duckdb.DuckDBPyConnection, function: Callable[..., Any], *args: Any
    ) -> Any:
        """Calls `function`, which can hold the lock of `connection` until it is interrupted.

        A `connection.close()` that starts with the call would wait for that lock. The call is
        recorded before the check, so `close` either finds it or makes it fail.
        """
        call_id = object()
        try:
            self._running_calls[call_id] = (connection, threading.get_ident())
            self._check_open()
            return function(*args)
        finally:
            # No call may precede this one: a signal handler could raise in it, or after it.
            self._running_calls.pop(call_id, None)

    def _check_open(self) -> None:
        if self._is_closed:
            raise duckdb.ConnectionException("Connection Error: Connection already closed!")

    def _format_call(self, name: str, *arguments: object) -> str:
        """Returns a call of the extension's function `name`. `arguments` are SQL text."""
        # An unqualified name would be looked up in the volume's catalog, which pins a snapshot.
        return f"system.main.{name}({', '.join([self._catalog_literal, *map(str, arguments)])})"

    def parse_snapshot_query(
        self, connection: duckdb.DuckDBPyConnection, min_version: int, max_staleness: float
    ) -> duckdb.Statement:
        """Returns the query that holds a snapshot. Parsing is half of its cost, so it is reused."""
        query, arguments = self._snapshot_query, (min_version, max_staleness)
        if query is None or query[0] != arguments:
            limit = "NULL" if math.isinf(max_staleness) else float(max_staleness)
            call = self._format_call("pailfs_bind_snapshot", min_version, limit)
            [statement] = connection.extract_statements(f"FROM {call}")
            query = self._snapshot_query = arguments, statement
        return query[1]

    def call_function(
        self, name: str, *arguments: object, connection: duckdb.DuckDBPyConnection | None = None
    ) -> Any:
        """Returns the result of a call. The default `connection` is new, with no pending result."""
        if connection is None:
            with self.connect()[0] as spare_connection:
                return self.call_function(name, *arguments, connection=spare_connection)
        return fetch_value(connection, self._format_call(name, *arguments))

    def raise_error(self, error: duckdb.Error) -> NoReturn:
        """Raises the package's error for `error` of a connection, and records an invalidation."""
        self.is_invalidated |= isinstance(error, duckdb.FatalException)
        raise_converted(error)

    def get_reader_status(self) -> dict[str, Any]:
        """Returns the extension's state and counters for a reader."""
        status: dict[str, Any] = json.loads(self.call_function("pailfs_status"))["reader"]
        return status

    def close_at_exit(self) -> None:
        """Closes the instance after the program's exit handlers, which can still use it."""
        self._cleanup.callback(call_after_exit_handlers(self.close))

    def close_when_unused(self) -> None:
        """Closes the instance after its last connection, on the thread that releases that one."""
        with self._lock:
            self._should_close_when_unused = True
            if self._finalizers or self._is_closed:
                return
            self._is_closed = True
        self.close()

    def close(self) -> None:
        """Ends all queries, and closes the instance. In a forked child, does nothing.

        Raises ResourceInUseException if a query does not end, and can then be called again.
        """
        if self.is_inherited:
            return
        with self._lock:
            self._is_closed = True
        with self._close_lock:
            _close_connections(self._list_connections(), self._running_calls)
            self._cleanup.close()

    def list_resources(self) -> list[duckdb.DuckDBPyConnection]:
        """Returns all connections, whose destructors would wait for threads that a child lacks."""
        return [self.root, *self._list_connections()]

    def reset_after_fork(self) -> None:
        """Abandons the instance: its threads do not exist, and its destructor would checkpoint."""
        self.is_inherited = True
        for connection in self.list_resources():
            leak_object(connection)

    def _list_connections(self) -> list[duckdb.DuckDBPyConnection]:
        states = [finalizer.peek() for finalizer in list(self._finalizers.values())]
        return [state[0] for state in states if state is not None]

    def _release(self, connection_id: int) -> None:
        del self._finalizers[connection_id]
        if self._should_close_when_unused:
            self.close_when_unused()


def _close_connections(
    connections: list[duckdb.DuckDBPyConnection],
    running_calls: dict[object, tuple[duckdb.DuckDBPyConnection, int]],
) -> None:
    """DuckDB refuses to close a connection during a call, so this interrupts it until that ends."""
    deadline = time.monotonic() + _CLOSE_TIMEOUT_SECONDS
    while connections:
        try:
            # A signal handler runs inside a call of its own thread, which cannot end meanwhile.
            if any(
                connection is connections[-1] and thread_id != threading.get_ident()
                for connection, thread_id in running_calls.copy().values()
            ):
                raise duckdb.ResourceInUseException("a call of another thread is still running")
            connections[-1].close()
            connections.pop()
        except duckdb.ResourceInUseException:
            if time.monotonic() > deadline:
                raise
            for connection in connections:
                with suppress(duckdb.ConnectionException):
                    connection.interrupt()
            time.sleep(_CLOSE_RETRY_INTERVAL_SECONDS)


def _detach_volume(root: duckdb.DuckDBPyConnection, catalog: str) -> None:
    """Releases the daemon now, although a result can keep the DuckDB instance alive."""
    try:
        root.execute(f"DETACH {quote_identifier(catalog)}")
    except duckdb.Error as error:
        logger.warning("closing %s failed, which loses no commit: %s", catalog, error)
