"""The writer's answers at each version, and their comparison with another connection's."""

import bisect
import threading
from collections.abc import Callable
from typing import Any

import duckdb

Rows = list[tuple[Any, ...]]
Answers = dict[str, Rows]


class DifferenceError(Exception):
    """A reader or a new writer did not return what the writer had returned."""


def find_difference(answers: Answers, run_query: Callable[[str], Rows]) -> str | None:
    """Describe the first query of `answers` for which `run_query` fails or has other rows."""
    for query, expected_rows in answers.items():
        try:
            rows = run_query(query)
        except duckdb.Error as error:
            return (
                f"{query}\n  expected {expected_rows}\n  raised   {type(error).__name__}: {error}"
            )
        if rows != expected_rows:
            return f"{query}\n  expected {expected_rows}\n  returned {rows}"
    return None


class Oracle:
    """The answers after each commit. Safe to use from several threads.

    Commits are serial, and each is recorded with a version that the writer reported before the
    next one began. A version between two records can come from a checkpoint, or from the later
    commit, so it must have all the answers of one of the two. The exception is a record of several
    concurrent commits: the answers of the versions before it are unknown.
    """

    def __init__(self) -> None:
        self._versions: list[int] = []
        self._answers: list[Answers] = []
        self._is_single_commit: list[bool] = []
        self._is_finished = False
        self._condition = threading.Condition()

    @property
    def latest_version(self) -> int:
        """The version of the last record."""
        return self._versions[-1]

    @property
    def latest_answers(self) -> Answers:
        """The answers of the last record."""
        return self._answers[-1]

    def record_answers(self, version: int, answers: Answers, is_single_commit: bool) -> None:
        """Add the writer's `answers`. `version` must include every commit so far."""
        with self._condition:
            if self._versions and version < self.latest_version:
                raise DifferenceError(
                    f"the writer went from version {self.latest_version} to {version}"
                )
            self._versions.append(version)
            self._answers.append(answers)
            self._is_single_commit.append(is_single_commit)
            self._condition.notify_all()

    def finish_recording(self) -> None:
        """Declare that no commit follows."""
        with self._condition:
            self._is_finished = True
            self._condition.notify_all()

    def wait_for_version(self, version: int) -> None:
        """Wait until every commit that `version` can include has been recorded."""
        with self._condition:
            self._condition.wait_for(lambda: self._is_finished or self.latest_version >= version)

    def list_candidates(self, version: int) -> list[Answers]:
        """Return the answers that `version` may have, newest first; none if they are unknown."""
        with self._condition:
            index = bisect.bisect_right(self._versions, version) - 1
            if self._versions[index] == version:
                return [self._answers[index]]
            if not all(self._is_single_commit[index + 1 : index + 2]):
                return []
            return self._answers[index : index + 2][::-1]
