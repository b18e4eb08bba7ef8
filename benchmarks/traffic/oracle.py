"""Checks answers against stock DuckDB, which applies the same commits to a local file."""

import contextlib
import hashlib
import math
import os
import pickle
import shutil
import sqlite3
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from benchmarks.context import DUCKDB_THREAD_COUNT
from benchmarks.traffic.queries import Answer, Query, Rows
from benchmarks.traffic.workload import Workload

# Parallel sums of floating-point values depend on the order of addition.
_RELATIVE_TOLERANCE = 1e-9
_MEMO_LOCK_TIMEOUT_SECONDS = 60


class Oracle:
    """Keeps its results beside `source`, keyed by the query and the text of every commit before it.

    It copies `source` to `path` only when a result is missing.
    """

    def __init__(self, workload: Workload, source: Path, path: Path) -> None:
        self._workload, self._source, self._path = workload, source, path
        self._memo = sqlite3.connect(source.with_name("answers.sqlite"), _MEMO_LOCK_TIMEOUT_SECONDS)
        self._memo.execute("CREATE TABLE IF NOT EXISTS answers (key BLOB PRIMARY KEY, rows BLOB)")
        self._history_hash = hashlib.sha256()
        self._pending_commits: list[str] = []
        self._connection: duckdb.DuckDBPyConnection | None = None

    def find_wrong_answers(self, answers: Sequence[Answer]) -> Iterator[str]:
        """Describe each answer that is right as of none of its `commit_numbers`. Call this once."""
        commit_number = 0
        while answers:
            due = [answer for answer in answers if answer.commit_numbers.start <= commit_number]
            unresolved = [item for item in answers if item.commit_numbers.start > commit_number]
            expected = self._get_results({answer.query for answer in due})
            for answer in due:
                if commit_number in answer.commit_numbers and are_rows_equal(
                    answer.rows, expected[answer.query]
                ):
                    continue
                if commit_number + 1 in answer.commit_numbers:
                    unresolved.append(answer)
                else:
                    yield f"wrong answer: {answer}, expected {expected[answer.query]}"
            answers, commit_number = unresolved, commit_number + 1
            self._pending_commits.append(self._workload.build_commit(commit_number))
            self._history_hash.update(self._pending_commits[-1].encode())

    def close(self) -> None:
        """Close the memo and the local file."""
        self._memo.close()
        if self._connection:
            self._connection.close()

    def _get_results(self, queries: Collection[Query]) -> dict[Query, Rows]:
        history = self._history_hash.digest()
        keys = {query: hashlib.sha256(history + repr(query).encode()).digest() for query in queries}
        results = {
            query: pickle.loads(rows)
            for query, key in keys.items()
            for (rows,) in self._memo.execute("SELECT rows FROM answers WHERE key = ?", [key])
        }
        if missing := [query for query in queries if query not in results]:
            results |= zip(missing, self._compute_results(missing), strict=True)
            entries = [(keys[query], pickle.dumps(results[query])) for query in missing]
            with self._memo:
                self._memo.executemany("INSERT OR IGNORE INTO answers VALUES (?, ?)", entries)
        return results

    def _compute_results(self, queries: Sequence[Query]) -> list[Rows]:
        if not self._connection:
            config = {"threads": str(DUCKDB_THREAD_COUNT), "checkpoint_threshold": "1TB"}
            self._path.with_name(f"{self._path.name}.wal").unlink(missing_ok=True)
            self._connection = duckdb.connect(
                shutil.copy(self._source, self._path), config={**config}
            )
            self._connection.execute("PRAGMA disable_checkpoint_on_shutdown")
        connection = self._connection
        while self._pending_commits:
            connection.execute(self._pending_commits.pop(0))

        def fetch_rows(query: Query) -> Rows:
            with connection.cursor() as cursor:
                return query.fetch_rows(cursor)

        with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 6)) as pool:
            return list(pool.map(fetch_rows, queries))


def find_wrong_answers(
    workload: Workload, source: Path, path: Path, answers: Sequence[Answer]
) -> list[str]:
    """Describe each wrong one of `answers`. `path` is for a temporary copy of `source`."""
    with contextlib.closing(Oracle(workload, source, path)) as oracle:
        return list(oracle.find_wrong_answers(answers))


def check_answers(workload: Workload, source: Path, path: Path, answers: Sequence[Answer]) -> None:
    """Raise if `find_wrong_answers` finds one."""
    if descriptions := find_wrong_answers(workload, source, path, answers):
        raise RuntimeError(f"the first of {len(descriptions)}: {descriptions[0]}")


def are_rows_equal(actual: Rows, expected: Rows) -> bool:
    """Compare in order, and exactly except for the last digits of floating-point values."""
    return list(map(len, actual)) == list(map(len, expected)) and all(
        _are_values_equal(*values)
        for rows in zip(actual, expected, strict=True)
        for values in zip(*rows, strict=True)
    )


def _are_values_equal(actual: object, expected: object) -> bool:
    if isinstance(actual, float) and isinstance(expected, float):
        return math.isclose(actual, expected, rel_tol=_RELATIVE_TOLERANCE)
    return type(actual) is type(expected) and actual == expected
