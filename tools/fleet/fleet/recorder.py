"""A TCP server that appends the records of all processes to one file, and its clients.

Records leave a machine as they are written, so they survive its loss. A client sends JSON lines.
The line `?MACHINE` instead asks for the recorder's time and for the newest successful record of
each of `_TRACKED_TYPES` from `MACHINE`.
"""

import json
import os
import socket
import socketserver
import threading
import uuid
from collections import defaultdict
from pathlib import Path
from typing import Any

from zinfandel.history import HistoryWriter, Record, read_clock

Address = tuple[str, int]

HISTORY_FILE_NAME = "history.jsonl"
_CLOCK_PROBE_COUNT = 20
_TRACKED_TYPES = ("clock", "open", "rewrite", "mark_end", "rate", "weights", "counter_sample")
_TRACKED_PREFIXES = tuple(f'{{"type": "{name}"'.encode() for name in _TRACKED_TYPES)


class Recorder(socketserver.ThreadingTCPServer):
    """Serves on `address`. Appends to `history_path`, in the order of each connection."""

    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address: Address, history_path: Path) -> None:
        super().__init__(address, _ConnectionHandler)
        self._stream = history_path.open("ab", buffering=0)
        self._lock = threading.Lock()
        self._newest_records: dict[str, dict[str, Record]] = defaultdict(dict)

    def append_line(self, line: bytes) -> None:
        """Store one record."""
        with self._lock:
            self._stream.write(line)
            if line.startswith(_TRACKED_PREFIXES) and not (record := json.loads(line)).get("error"):
                machine = record["process"].rpartition(".")[0]
                self._newest_records[machine][record["type"]] = record

    def build_status(self, machine: str) -> dict[str, Any]:
        """Return the `time`, and the newest `records` of `machine` by type."""
        with self._lock:
            return {"time": read_clock(), "records": dict(self._newest_records[machine])}


class _ConnectionHandler(socketserver.StreamRequestHandler):
    server: Recorder

    def handle(self) -> None:
        try:
            for line in self.rfile:
                if line.startswith(b"?"):
                    status = self.server.build_status(line[1:].strip().decode())
                    self.wfile.write(json.dumps(status).encode() + b"\n")
                elif line.endswith(b"\n"):
                    self.server.append_line(line)
        except ConnectionError:
            pass  # The client was killed.


class RecorderClient:
    """A connection for status queries. It has no timeout, so a query waits out a partition."""

    def __init__(self, address: Address) -> None:
        self._stream = _connect(address).makefile("rw")

    def query_status(self, machine: str = "") -> dict[str, Any]:
        """Return the result of `Recorder.build_status`."""
        self._stream.write(f"?{machine}\n")
        self._stream.flush()
        status: dict[str, Any] = json.loads(self._stream.readline())
        return status

    def probe_clock(self) -> tuple[float, float]:
        """Return the round-trip time, and how far this process's `read_clock` is ahead."""
        sent_at = read_clock()
        recorder_time = self.query_status()["time"]
        round_trip = read_clock() - sent_at
        return round_trip, sent_at + round_trip / 2 - recorder_time


def open_history(address: Address, machine: str) -> HistoryWriter:
    """Return a history that streams to the recorder. Its first record has its clock offset.

    Its process name is unique, also when `machine` is restarted or replaced.
    """
    process_name = f"{machine}.{uuid.uuid4().hex[:8]}"
    client = RecorderClient(address)
    round_trip, offset = min(client.probe_clock() for _ in range(_CLOCK_PROBE_COUNT))
    history = HistoryWriter(_connect(address).makefile("w"), process_name)
    history.append_record(
        "clock",
        processes=[process_name],
        machine=machine,
        pid=os.getpid(),
        offset_seconds=offset,
        uncertainty_seconds=round_trip / 2,
        started_at=read_clock(),
    )
    return history


def _connect(address: Address) -> socket.socket:
    connection = socket.create_connection(address)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection
