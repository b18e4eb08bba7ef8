"""The records of a reader's requests. A JSON record for each would cost more than some requests.

| `type` | Fields |
|---|---|
| `requests` | `started_at`; `values`, base64 of one `Timing` in 32-bit floats for each request; |
| | `authors`, the pairs of commit number and writer name that they saw |
| `answer` | `commit_number`, and `payload`, base64 of the pickled query and rows |
"""

import base64
import pickle
import threading
from array import array
from typing import NamedTuple

from benchmarks.traffic.queries import Query, Rows
from zinfandel.history import HistoryWriter, Record, read_clock

# Values of `commit_number` for a request without an answer.
DROPPED = -1
FAILED = -2


class Timing(NamedTuple):
    """The times of one request, in seconds. Its latency is `queue` plus `service`.

    Within `service`, its thread ran for `cpu`, and was runnable without a core for `run_delay`.
    Taking the snapshot took `advance`, and reads waited for a peer or the store for `miss_wait`.
    """

    arrival: float
    panel_index: int
    commit_number: int
    queue: float
    service: float = 0
    cpu: float = 0
    run_delay: float = 0
    advance: float = 0
    miss_wait: float = 0


class RequestLog:
    """Collects the requests of several threads into batches."""

    def __init__(self, history: HistoryWriter) -> None:
        self._history = history
        self._lock = threading.Lock()
        self._started_at = read_clock()
        self._values = array("f")
        self._authors: set[tuple[int, str]] = set()

    def append_request(self, timing: Timing, writer_name: str | None = None) -> None:
        """Add a request whose `arrival` is a `read_clock` time. It is stored as an offset."""
        with self._lock:
            self._values.extend((timing.arrival - self._started_at, *timing[1:]))
            if writer_name:
                self._authors.add((timing.commit_number, writer_name))

    def send_batch(self) -> None:
        """Send the requests since the previous call."""
        with self._lock:
            started_at, values, authors = self._started_at, self._values, self._authors
            self._started_at, self._values, self._authors = read_clock(), array("f"), set()
        encoded = base64.b64encode(values).decode()
        self._history.append_record(
            "requests", started_at=started_at, values=encoded, authors=list(authors)
        )


def send_answer(history: HistoryWriter, commit_number: int, query: Query, rows: Rows) -> None:
    """Record an answer for the oracle."""
    payload = base64.b64encode(pickle.dumps((query, rows))).decode()
    history.append_record("answer", commit_number=commit_number, payload=payload)


def decode_answer(record: Record) -> tuple[Query, Rows]:
    """Return the query and the rows of an `answer` record, which must be trusted."""
    query, rows = pickle.loads(base64.b64decode(record["payload"]))
    return query, rows
