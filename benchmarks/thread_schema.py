"""Messages in threads, read through a non-unique index on a random text key, and their oracle.

The messages of a thread are spread over `_BLOCK_ROW_COUNT` rows, so they lie in several row groups.
No change of pailfs was tuned on this schema.
"""

import hashlib
from dataclasses import dataclass

_MESSAGES_PER_THREAD = 4
_BLOCK_ROW_COUNT = 400_000
_THREADS_PER_BLOCK = _BLOCK_ROW_COUNT // _MESSAGES_PER_THREAD
_BODY_PART_COUNT = 8
_MAX_TAG_COUNT = 5


def _compute_digest(value: int) -> str:
    return hashlib.md5(str(value).encode(), usedforsecurity=False).hexdigest()


def _compute_thread(number: int) -> int:
    return number // _BLOCK_ROW_COUNT * _THREADS_PER_BLOCK + number % _THREADS_PER_BLOCK


def _build_messages(numbers: str) -> str:
    thread = f"n // {_BLOCK_ROW_COUNT} * {_THREADS_PER_BLOCK} + n % {_THREADS_PER_BLOCK}"
    parts = [f"md5((n * {_BODY_PART_COUNT} + {i})::VARCHAR)" for i in range(_BODY_PART_COUNT)]
    return f"""
        SELECT n, md5(({thread})::VARCHAR), concat({", ".join(parts)}),
            range(n, n + n % {_MAX_TAG_COUNT}), {{'likes': n % 1000, 'views': n * 7 % 100003}}
        FROM {numbers} AS numbers(n)"""


@dataclass(frozen=True)
class ThreadSchema:
    """`row_count` is the initial size of `messages`. It has the interface of `Schema`."""

    row_count: int
    batch_size: int = 100

    def build_commit(self, commit_number: int) -> str:
        """Return the transaction `commit_number`, which starts at 1."""
        stop = self._count_rows(commit_number)
        messages = _build_messages(f"range({stop - self.batch_size}, {stop})")
        commit = f"INSERT INTO commits VALUES ({commit_number})"
        return f"BEGIN; INSERT INTO messages {messages}; {commit}; COMMIT"

    def build_query(self, key: int, commit_number: int) -> str:
        """Return a summary of the thread of the message that is `key` rows old."""
        thread = _compute_thread(self._count_rows(commit_number) - 1 - key)
        return f"""
            SELECT count(*), max(body), sum(list_sum(tags)), sum(counts.likes + counts.views)
            FROM messages WHERE thread_key = '{_compute_digest(thread)}'"""

    def compute_answer(self, key: int, commit_number: int) -> list[int | str]:
        """Return the expected row of `build_query`, without DuckDB."""
        row_count = self._count_rows(commit_number)
        block, offset = divmod(row_count - 1 - key, _BLOCK_ROW_COUNT)
        start = block * _BLOCK_ROW_COUNT
        stop = min(start + _BLOCK_ROW_COUNT, row_count)
        numbers = range(start + offset % _THREADS_PER_BLOCK, stop, _THREADS_PER_BLOCK)
        parts = range(_BODY_PART_COUNT)
        return [
            len(numbers),
            max("".join(_compute_digest(n * _BODY_PART_COUNT + i) for i in parts) for n in numbers),
            sum(sum(range(n, n + n % _MAX_TAG_COUNT)) for n in numbers),
            sum(n % 1000 + n * 7 % 100003 for n in numbers),
        ]

    def list_load_statements(self) -> list[str]:
        """Return the statements that create the content at commit 0."""
        return [
            "CREATE TABLE commits AS SELECT 0::BIGINT AS commit_number",
            """CREATE TABLE messages (sequence_number BIGINT, thread_key VARCHAR, body VARCHAR,
                tags BIGINT[], counts STRUCT(likes INTEGER, views INTEGER))""",
            # DuckDB scans a table in parallel, but `range()` on one thread.
            f"CREATE TEMP TABLE row_numbers AS FROM range({self.row_count})",
            f"INSERT INTO messages {_build_messages('row_numbers')}",
            "CREATE INDEX messages_by_thread ON messages (thread_key)",
        ]

    def _count_rows(self, commit_number: int) -> int:
        return self.row_count + commit_number * self.batch_size
