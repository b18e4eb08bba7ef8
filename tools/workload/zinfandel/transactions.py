"""Commits one transaction, and records it in the history."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from duckdb import DuckDBPyConnection

from zinfandel.history import HistoryWriter, Record, read_clock


@contextlib.contextmanager
def commit_transaction(
    connection: DuckDBPyConnection,
    history: HistoryWriter,
    record_type: str,
    first_number: int,
    last_number: int,
    read_result_fields: Callable[[], Record] = dict,
    **fields: Any,
) -> Iterator[None]:
    """Run the block in a transaction that applies commits `first_number` to `last_number`.

    Both records get `fields`. That of a successful commit also gets `read_result_fields()`.
    """
    fields |= {"first_commit_number": first_number, "commit_number": last_number}
    history.append_record(f"{record_type}_start", **fields, started_at=read_clock())
    with history.record_operation(record_type, **fields) as record:
        connection.execute("BEGIN")
        yield
        record["commit_sent_at"] = read_clock()
        connection.execute("COMMIT")
        record["ended_at"] = read_clock()
        record.update(read_result_fields())
