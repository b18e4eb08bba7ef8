"""59 daemons on one host that share their caches. The measured daemon is the 60th."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.cache_miss import list_cache_options
from benchmarks.cache_miss_cases import Case
from benchmarks.context import Context
from testkit.mount import Mount
from zinfandel.history import read_clock

_DAEMON_COUNT = 60
_PRELOAD_TIMEOUT_SECONDS = 300
# Longer than a daemon takes to select its share after a change of members.
_SETTLE_SECONDS = 3


def list_member_options(case: Case) -> list[str]:
    """Return the options of a member whose caches have 7% of the database."""
    return [*list_cache_options(case), "--peer-address=127.0.0.1:0"]


def start_peers(
    context: Context,
    cleanup: contextlib.ExitStack,
    name: str,
    options: list[str],
    count: int = _DAEMON_COUNT - 1,
) -> list[Mount]:
    """Start the other members on the volume `name`, and let `cleanup` stop them."""
    url, environment = context.store.get_url(name), context.store.get_environment(f"{name}-peers")

    def start_peer(index: int) -> Mount:
        mountpoint = context.directory / f"{name}-peer-{index}"
        return cleanup.enter_context(
            Mount(
                url,
                mountpoint,
                environment=environment,
                options=options,
                accepts_duckdb_faults=True,
            )
        )

    with ThreadPoolExecutor(_DAEMON_COUNT) as pool:
        return list(pool.map(start_peer, range(count)))


def wait_for_preload(peers: list[Mount]) -> None:
    """Wait until every peer has had all members and its whole share for `_SETTLE_SECONDS`."""
    started_at = incomplete_at = read_clock()
    while read_clock() - incomplete_at < _SETTLE_SECONDS:
        for status in (peer.get_status()["peers"] for peer in peers):
            is_loaded = status["preloaded_bytes"] == status["retained_bytes"]
            if not is_loaded or status["member_count"] != _DAEMON_COUNT:
                incomplete_at = read_clock()
                if incomplete_at - started_at > _PRELOAD_TIMEOUT_SECONDS:
                    raise TimeoutError(f"the preload is incomplete: {status}")
        time.sleep(0.5)
