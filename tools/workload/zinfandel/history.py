"""Histories: one JSON object on each line, for each operation of a writer or a reader.

Every record has `type` and `process`, the name of the writer or reader. Times are Unix seconds.
`error` is null, or the exception's type and message; the result fields are then absent.

| `type` | Fields |
|---|---|
| `open` | `role`, `target`, `started_at`, `ended_at`, `error`; `workload`, `commit_number` |
| `commit_start` | `first_commit_number`, `commit_number`, `started_at` |
| `commit` | the same, `ended_at`, `error`; `commit_sent_at`, `wal_bytes` |
| `depot_commit_start`, `depot_commit` | `depot`, its index; the same without `wal_bytes` |
| `writer_read` | `started_at`, `ended_at`, `error`; `commit_number`, `writer_name` |
| `audit` | `started_at`, `ended_at`, `error`; `failures` |
| `checkpoint`, `close` | `started_at`, `ended_at`, `error` |
| `query` | `dashboard`, `key`, `arrived_at`, `started_at`, `ended_at`, `error`; and the `Answer` |

- A `commit` without an error is acknowledged. A `commit_start` with no `commit`, or a `commit` with
  an error, has an unknown outcome. A bulk load applies several commit numbers in one transaction.
- `commit_sent_at` is when the `COMMIT` statement was sent. `wal_bytes` is the WAL size afterwards,
  so 0 marks a checkpoint.
- The `Answer` fields are `commit_number`, `writer_name` and `rows`.
- If the database has depots, `open`, `query` and `writer_read` have `depots`: those three fields
  for each depot.
- A `writer_read` is a query on another connection of the writer.
- In an `open` record, `commit_number` is the newest commit found, or -1 in an empty database.
  `writer_name` made that commit. On pailfs there is `mount_pid`, and on a mount `mountpoint`.
"""

import contextlib
import json
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TextIO

Record = dict[str, Any]

_CLOCK_OFFSET = time.time() - time.monotonic()


def read_clock() -> float:
    """Return the Unix time. A step of the system clock after process start has no effect."""
    return _CLOCK_OFFSET + time.monotonic()


class HistoryWriter:
    """Appends the records of one process to a stream. Safe to use from several threads."""

    def __init__(self, stream: TextIO, process_name: str) -> None:
        self.process_name = process_name
        self._stream = stream
        self._lock = threading.Lock()

    def append_record(self, record_type: str, **fields: Any) -> None:
        """Write and flush one record, so that it survives SIGKILL of this process."""
        line = json.dumps({"type": record_type, "process": self.process_name, **fields})
        with self._lock:
            self._stream.write(line + "\n")
            self._stream.flush()

    @contextlib.contextmanager
    def record_operation(self, record_type: str, **fields: Any) -> Iterator[Record]:
        """Time the block and record it, with the fields that it adds. An exception propagates."""
        fields["started_at"] = read_clock()
        try:
            yield fields
        except Exception as error:
            message = f"{type(error).__name__}: {error}"
            self.append_record(record_type, **{"ended_at": read_clock(), **fields}, error=message)
            raise
        self.append_record(record_type, **{"ended_at": read_clock(), **fields}, error=None)


class HistoryFollower:
    """Reads a history file incrementally, while its process may still be writing it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = 0

    def read_new_records(self) -> list[Record]:
        """Return the complete records that were appended since the previous call."""
        with self._path.open("rb") as stream:
            stream.seek(self._offset)
            # Iterating over `stream` would split a line that is appended meanwhile in two.
            *lines, incomplete_line = stream.read().split(b"\n")
            self._offset = stream.tell() - len(incomplete_line)
        return [json.loads(line) for line in lines]


def read_histories(paths: Iterable[Path]) -> list[Record]:
    """Return the complete records of all `paths`, one file after another."""
    return [record for path in paths for record in HistoryFollower(path).read_new_records()]


def select_successes(records: Iterable[Record], record_type: str) -> list[Record]:
    """Return the records of `record_type` that have no error."""
    return [record for record in records if record["type"] == record_type and not record["error"]]
