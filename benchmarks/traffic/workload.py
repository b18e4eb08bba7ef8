"""The description of a workload: its data, its commits and its panels."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random
from typing import ClassVar, Literal
from uuid import UUID

Scalar = int | str | datetime | UUID
Value = Scalar | tuple[Scalar, ...]
Binding = Literal["literal", "positional", "named", "variable"]

_START_TIME = datetime(2026, 1, 1)


@dataclass(frozen=True)
class Panel:
    """A query whose `$name` placeholders get their values by `binding`.

    Its rows must have a total order. `$unique` follows a condition on the workload's
    `unique_column`'s table, and is empty unless no query may repeat.
    """

    name: str
    weight: int
    binding: Binding
    template: str


class Workload(ABC):
    """A fact table whose row `n` is a function of `n`, at evenly spaced times.

    Each commit appends `batch_row_count` rows, so the data's clock runs faster than real time.
    The table `progress` has the number and the time of the last commit.
    """

    name: ClassVar[str]
    full_row_count: ClassVar[int]
    day_count: ClassVar[int]
    full_batch_row_count: ClassVar[int]
    reader_count: ClassVar[int]
    request_rate: ClassVar[float]
    # The probability that a request is the refresh of an earlier one.
    refresh_probability: ClassVar[float]
    # An integer column with values from 100 to over 16,000.
    unique_column: ClassVar[str]
    # The fact table is the first.
    tables: ClassVar[Sequence[str]]
    panels: ClassVar[Sequence[Panel]]

    def __init__(self, row_count: int) -> None:
        self.row_count = row_count
        self.batch_row_count = min(self.full_batch_row_count, row_count // 100 + 1)
        self._row_interval = timedelta(days=self.day_count) / row_count

    @abstractmethod
    def build_tables(self) -> list[str]:
        """Return the statements that create and fill `tables`."""

    @abstractmethod
    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        """Return the statements that change `tables` in the commit `commit_number`."""

    @abstractmethod
    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        """Return a value for every placeholder of every panel."""

    def build_load_statements(self) -> list[str]:
        """Return the statements that create the database as of commit 0."""
        progress = f"SELECT 0 AS commit_number, TIMESTAMP '{self.get_time(0)}' AS loaded_until"
        return [*self.build_tables(), f"CREATE TABLE progress AS {progress}"]

    def build_scans(self) -> list[str]:
        """Return the queries that bring the database into a cache."""
        return [f"SELECT bit_xor(hash(COLUMNS(*))) FROM {name}" for name in self.tables]

    def build_commit(self, commit_number: int) -> str:
        """Return the transaction `commit_number`. The first has the number 1."""
        progress = f"{commit_number=}, loaded_until = '{self.get_time(commit_number)}'"
        changes = self.build_changes(commit_number, Random(commit_number))
        return ";\n".join(["BEGIN", *changes, f"UPDATE progress SET {progress}", "COMMIT"])

    def count_rows(self, commit_number: int) -> int:
        """Return the number of rows that have been appended up to `commit_number`."""
        return self.row_count + commit_number * self.batch_row_count

    def get_batch(self, commit_number: int) -> range:
        """Return the row numbers that `commit_number` appends."""
        return range(self.count_rows(commit_number - 1), self.count_rows(commit_number))

    def get_time(self, commit_number: int) -> datetime:
        """Return the data's clock after `commit_number`."""
        return _START_TIME + self._row_interval * self.count_rows(commit_number)

    def build_time_expression(self, row_number: str = "n") -> str:
        """Return SQL for the time of the row whose number is the expression `row_number`."""
        microseconds = self._row_interval // timedelta(microseconds=1)
        return f"TIMESTAMP '{_START_TIME}' + to_microseconds(({row_number}) * {microseconds})"


def build_uniform_expression(stream: int, value_count: int) -> str:
    """Return SQL for an integer below `value_count`, independent for each `stream` and row `n`."""
    return f"(hash(n * 16 + {stream}) % {value_count})::INTEGER"


def build_choice_expression(stream: int, choices: Sequence[str]) -> str:
    """Return SQL for a uniformly drawn element of `choices`."""
    return f"{list(choices)}[1 + {build_uniform_expression(stream, len(choices))}]"


def build_zipf_expression(stream: int, key_count: int) -> str:
    """Return SQL with the distribution of `draw_zipf_key`."""
    rank = f"floor(pow({key_count}, {build_uniform_expression(stream, 2**30)} / {2**30}))::BIGINT"
    return f"({rank} * 7907 % {key_count})::INTEGER"


def draw_zipf_key(random: Random, key_count: int) -> int:
    """Return a key below `key_count`, by Zipf's law with exponent 1. Busy keys are scattered."""
    return int(key_count ** random.random()) * 7907 % key_count


def build_day_windows(now: datetime) -> dict[str, Value]:
    """Return the midnight at which each window of whole days starts."""
    today = now.replace(hour=0, minute=0, second=0, microsecond=0)
    return {f"days_ago_{days}": today - timedelta(days=days) for days in (0, 1, 3, 7, 14, 30)}
