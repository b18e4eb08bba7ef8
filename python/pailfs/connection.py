"""A proxy with the whole API of a DuckDB connection, which raises the package's errors."""

import sys
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from types import FrameType
from typing import TYPE_CHECKING, Any, Self

import duckdb

from .instance import Instance

_CALL_NAME = "__pailfs_call__"
_CALL_CODE = compile(f"{_CALL_NAME}()", "<pailfs>", "eval")


class _FrameLocals(Mapping[str, Any]):
    """The local variables of `frame`, read only if DuckDB looks one up, and one callable."""

    def __init__(self, frame: FrameType, call: Callable[[], Any]) -> None:
        self._frame = frame
        self._call = call

    def __getitem__(self, name: str) -> Any:
        return self._call if name == _CALL_NAME else self._frame.f_locals[name]

    def __iter__(self) -> Iterator[str]:
        return iter(list(self._frame.f_locals))

    def __len__(self) -> int:
        return len(self._frame.f_locals)


if TYPE_CHECKING:
    # DuckDB cannot construct a subclass, so only type checkers see the inheritance.
    _ConnectionBase = duckdb.DuckDBPyConnection
else:
    _ConnectionBase = object


class Connection(_ConnectionBase):
    """Forwards every public attribute of `duckdb.DuckDBPyConnection` to a connection."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._connection, self._release = instance.connect()

    @property
    def duckdb_connection(self) -> duckdb.DuckDBPyConnection:
        """The underlying connection, for libraries that require that exact type."""
        self._instance.check_process()
        return self._connection

    def close(self) -> None:
        """Closes the connection. In a forked child, does nothing."""
        if not self._instance.is_inherited:
            self._connection.close()
            self._release()

    def duplicate(self) -> duckdb.DuckDBPyConnection:
        """Same as `cursor`."""
        return self.cursor()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _call_from(self, caller: FrameType, name: str, /, *args: Any, **kwargs: Any) -> Any:
        """Calls the method `name` from a frame that has the variables of `caller`.

        A replacement scan (`SELECT * FROM data_frame`) searches only the innermost frame.
        """
        call = partial(getattr(self.duckdb_connection, name), *args, **kwargs)
        try:
            result = self._instance.run_call(
                self._connection, eval, _CALL_CODE, caller.f_globals, _FrameLocals(caller, call)
            )
        except duckdb.Error as error:
            self._instance.raise_error(error)
        return self if result is self._connection else result


def _forward_attribute(name: str) -> object:
    attribute = getattr(duckdb.DuckDBPyConnection, name)
    if not callable(attribute):
        return property(lambda self: getattr(self.duckdb_connection, name), doc=attribute.__doc__)

    def call_method(self: Connection, /, *args: Any, **kwargs: Any) -> Any:
        return self._call_from(sys._getframe(1), name, *args, **kwargs)

    def fetch_result(self: Connection, /, *args: Any, **kwargs: Any) -> Any:
        call = partial(attribute, self.duckdb_connection, *args, **kwargs)
        try:
            return self._instance.run_call(self._connection, call)
        except duckdb.Error as error:
            self._instance.raise_error(error)

    # A fetch binds no statement, so it needs no variables of the caller.
    method = fetch_result if name.startswith("fetch") else call_method
    method.__name__ = method.__qualname__ = name
    method.__doc__ = attribute.__doc__
    return method


for _name in dir(duckdb.DuckDBPyConnection):
    if not _name.startswith("_") and _name not in vars(Connection):
        setattr(Connection, _name, _forward_attribute(_name))
