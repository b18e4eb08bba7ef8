"""Queries and their answers. Other builds import this, so it needs no package."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from duckdb import DuckDBPyConnection

Rows = list[tuple[Any, ...]]


@dataclass(frozen=True)
class Query:
    """`setup` sets variables. `parameters` has name-value pairs if `is_named`, or else values."""

    panel: str
    text: str
    setup: str = ""
    parameters: tuple[Any, ...] = ()
    is_named: bool = False
    # The value of each placeholder, for a database with another dialect.
    values: Mapping[str, Any] = field(default_factory=dict, compare=False, repr=False)

    def get_parameters(self) -> dict[str, Any] | tuple[Any, ...] | None:
        """Return the second argument of `execute`."""
        return dict(self.parameters) if self.is_named else self.parameters or None

    def fetch_rows(self, connection: "DuckDBPyConnection") -> Rows:
        """Run the query on `connection`."""
        if self.setup:
            connection.execute(self.setup)
        return connection.execute(self.text, self.get_parameters()).fetchall()


@dataclass(frozen=True)
class Request:
    """A query that arrives `arrival_seconds` after the start of its phase."""

    query: Query
    arrival_seconds: float


@dataclass(frozen=True)
class Answer:
    """Times are on the monotonic clock, which all processes share.

    The snapshot is one of `commit_numbers`, and most likely `commit_number`.
    """

    query: Query
    rows: Rows
    arrived_at: float
    started_at: float
    ended_at: float
    commit_number: int
    commit_numbers: range

    @property
    def latency_seconds(self) -> float:
        """The time from arrival to answer, which includes queueing."""
        return self.ended_at - self.arrived_at
