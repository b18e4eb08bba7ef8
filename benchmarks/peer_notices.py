"""60 daemons that start together: the requests of their join, and how soon each shows a commit."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from benchmarks.context import Context
from benchmarks.peer_group import start_peers, wait_for_preload
from benchmarks.report import Report
from testkit.mount import Mount

_NAME = "notices"
_OPTIONS = ["--peer-address=127.0.0.1:0", "--memory-limit=16MiB", "--cache-size=16MiB"]
_COMMIT_COUNT = 60
_SAMPLE_INTERVAL_SECONDS = 0.02
_FRESHNESS_BOUND_SECONDS = 15


def _commit_change(writer: Mount) -> tuple[int, float]:
    """Return the version of a new commit, and the time of its acknowledgement."""
    with (writer.latest / "data").open("ab", buffering=0) as file:
        file.write(b"row")
        os.fsync(file.fileno())
        committed_at = time.monotonic()
    return writer.get_status()["version"], committed_at


def _sample_version(peer: Mount, changes: list[tuple[int, float]]) -> None:
    version = int(Path(os.readlink(peer.latest)).name)  # noqa: PTH115
    if not changes or changes[-1][0] != version:
        changes.append((version, time.monotonic()))


def _measure_staleness(context: Context, writer: Mount, peers: list[Mount]) -> list[float]:
    """Return the time from each commit until each peer was seen to show it."""

    def commit_changes() -> list[tuple[int, float]]:
        commits, generator = [], random.Random(0)
        for _ in range(context.options.scale_sample_count(_COMMIT_COUNT)):
            time.sleep(generator.uniform(0.6, 1.2))
            commits.append(_commit_change(writer))
        return commits

    histories: list[list[tuple[int, float]]] = [[] for _ in peers]
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(commit_changes)
        while not future.done() or any(h[-1][0] < future.result()[-1][0] for h in histories):
            if (
                future.done()
                and time.monotonic() > future.result()[-1][1] + _FRESHNESS_BOUND_SECONDS
            ):
                raise RuntimeError(
                    "a peer has not shown the last commit within the freshness bound"
                )
            for peer, changes in zip(peers, histories, strict=True):
                _sample_version(peer, changes)
            time.sleep(_SAMPLE_INTERVAL_SECONDS)
    return [
        max(next(at for shown, at in changes if shown >= version) - committed_at, 0)
        for version, committed_at in future.result()
        for changes in histories
    ]


def measure_peer_notices(context: Context, report: Report) -> None:
    """The requests with which 60 peers join, and their staleness with a commit each second."""
    url = context.store.get_url(_NAME)
    with ExitStack() as cleanup:
        writer = cleanup.enter_context(context.start_mount(url, "writer", writer=True))
        _commit_change(writer)
        peers = start_peers(context, cleanup, _NAME, _OPTIONS, count=60)
        wait_for_preload(peers)
        request_count = context.store.count_requests(key_contains="peers/")
        report.add_sample("requests to join", "pailfs", request_count / len(peers), "each")
        report.add_percentiles("staleness", "pailfs", _measure_staleness(context, writer, peers))
    report.add_limit_target("requests to join", 10)
    report.add_limit_target("staleness p99", 400)
