"""One DuckDB instance, and the connections that keep it open."""

import itertools
import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import Any

import duckdb

from .directories import SpillDirectory
from .forking import leak_object, register_finalizer, register_for_fork
from .mount import Mount


class Instance:
    """Owns the root connection of a DuckDB instance, which runs none of the user's queries.

    Users get connections derived from the root, so closing one never shuts the instance down on
    the user's thread. Each counts as open until it is closed or garbage collected, which covers
    relations that outlive their cursor. `on_unused` is called when the last one is released; it
    may run inside the garbage collector, on any thread.
    """

    def __init__(
        self,
        root: duckdb.DuckDBPyConnection,
        mount: Mount,
        spill_directory: SpillDirectory,
        on_unused: Callable[[], None],
        session_statement: str | None = None,
    ) -> None:
        self.mount = mount
        self.is_inherited = False
        self._root = root
        self._spill_directory = spill_directory
        self._on_unused = on_unused
        self._session_statement = session_statement
        self._lock = threading.RLock()
        self._is_closed = False
        self._connection_ids = itertools.count()
        self._finalizers: dict[int, weakref.finalize[[], Any]] = {}
        register_for_fork(self)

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
            if self._is_closed:
                raise duckdb.ConnectionException("Connection Error: Connection already closed!")
            connection = self._root.cursor()
            connection_id = next(self._connection_ids)
            release = register_finalizer(connection, partial(self._release, connection_id))
            release.atexit = False
            self._finalizers[connection_id] = release
        if self._session_statement is not None:
            connection.execute(self._session_statement)
        return connection, release

    def close_if_unused(self) -> bool:
        """Closes the instance unless a connection is open, and returns whether it did."""
        with self._lock:
            if self._finalizers:
                return False
            self._is_closed = True
        self.close()
        return True

    def close(self) -> None:
        """Closes the instance and all of its connections."""
        with self._lock:
            self._is_closed = True
        try:
            self._root.close()
        finally:
            self._spill_directory.release()

    def reset_after_fork(self) -> None:
        """Abandons the instance: its threads do not exist, and its destructor would checkpoint."""
        self.is_inherited = True
        leak_object(self._root)
        for finalizer in list(self._finalizers.values()):
            leak_object(finalizer.peek())

    def _release(self, connection_id: int) -> None:
        del self._finalizers[connection_id]
        if not self._finalizers:
            self._on_unused()
