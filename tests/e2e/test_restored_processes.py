"""A pause that the monotonic clock omits, as in a restored machine, makes no data look fresh."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import pailfs
from e2e.support import count_rows, wait_for_requests, wait_until
from e2e.test_local_faults import FAULT_LIBRARIES, preload_fault  # noqa: F401

# ruff: noqa: F811
# The kernel functions in which a thread waits for a FUSE reply, depending on inlining.
FUSE_WAIT_CHANNELS = {
    "request_wait_answer",
    "__fuse_request_send",
    "fuse_simple_request",
    "__fuse_simple_request",
}
# To a process, a pause of two hours that its monotonic clocks omit is a step of its wall clock.
STEPPED_CLOCK_SOURCE = """#include <time.h>
    int clock_gettime(clockid_t id, struct timespec *time) {
        int original_errno = errno;
        struct stat marker;
        int has_step = id == CLOCK_REALTIME && stat(getenv("FAULT_MARKER"), &marker) == 0;
        errno = original_errno;
        int result = syscall(SYS_clock_gettime, id, time);
        if (has_step) time->tv_sec += marker.st_size * 2 * 60 * 60;
        return result; }"""


@pytest.fixture
def step_clock(writer, preload_fault, monkeypatch):
    """Steps the wall clock of the processes that start after `writer`."""
    monkeypatch.setitem(FAULT_LIBRARIES, "stepped_clock", STEPPED_CLOCK_SOURCE)
    marker_path = preload_fault("stepped_clock")

    def add_step():
        with marker_path.open("ab") as marker:
            marker.write(b"+")

    return add_step


def test_max_staleness_includes_the_pause(store, step_clock, start_python, monkeypatch, tmp_path):
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    client = start_python(f"""
        reader = pailfs.open_reader(url, cache_directory="{tmp_path}/reader", idle_timeout=3600)
        print(count_rows(reader))
        for _ in range(2):
            input()
            try:
                print(count_rows(reader, max_staleness=3600))
            except pailfs.StaleSnapshotError:
                print("refused")
    """)
    assert client.read_line() == "1"
    with store.add_rule("reset", client="reader") as rule:
        rule.wait_until_triggered()
        step_clock()
        client.send_line()
        assert client.read_line() == "refused"
    client.send_line()
    assert client.read_line() == "1"


def test_link_of_a_mount_waits_for_a_poll(store, writer, step_clock, start_mount):
    mount = start_mount("reader")
    old_link = mount.latest.readlink()
    with ThreadPoolExecutor(1) as pool:
        wait_channel = Path(
            f"/proc/self/task/{pool.submit(threading.get_native_id).result()}/wchan"
        )
        with store.add_rule("pause", client="reader") as rule:
            rule.wait_until_triggered()
            writer.execute("INSERT INTO items VALUES (1)")
            step_clock()
            freshness_path = mount.latest.parent / "freshness.json"
            freshness = json.loads(freshness_path.read_text())
            link = pool.submit(mount.latest.readlink)
            wait_until(lambda: link.done() or wait_channel.read_text() in FUSE_WAIT_CHANNELS)
            # The kernel delivers FUSE requests in order, so the daemon has the link's after this.
            freshness_path.read_text()
            # No event shows that the daemon has decided to wait. This only adds time to fail.
            wait([link], timeout=0.2)
        assert link.result() != old_link
    assert min(freshness["staleness_seconds"].values()) > 3600


def test_replaced_writer_answers_no_query(
    store, writer, step_clock, start_python, open_writer, monkeypatch
):
    with monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("restored"))
        client = start_python("""
            import duckdb
            writer = pailfs.open_writer(url)
            row_count = count_rows(writer)
            writer.execute("SET max_execution_time = 500")
            print(row_count)
            input()
            try:
                print(count_rows(writer))
            except duckdb.Error:
                print("refused")
        """)
    assert client.read_line() == "1"
    with store.add_rule("pause", client="restored"):
        open_writer().execute("INSERT INTO items VALUES (1)")
        step_clock()
        client.send_line()
        assert client.read_line() == "refused"


def test_writer_mount_polls_at_once_for_its_stopped_clients(
    store, step_clock, start_mount, start_python, url
):
    mount = start_mount("mount", url=f"{url}-mount", writer=True)
    client = start_python(f"""
        import duckdb
        connection = duckdb.connect("{mount.latest}/x.duckdb")
        print("open")
        input()
    """)
    assert client.read_line() == "open"
    filters = {"client": "mount", "operation": "GetObject", "key_contains": "manifest"}

    def measure_poll_delay():
        wait_for_requests(store, 1, **filters)
        started_at = time.monotonic()
        step_clock()
        wait_for_requests(store, 1, **filters)
        return time.monotonic() - started_at

    # The periodic poll has an interval of 5 s. A stalled machine can delay some attempts.
    assert any(measure_poll_delay() < 2.5 for _ in range(5))


@pytest.mark.emulator_only
def test_record_of_a_follower_includes_the_pause(regions, writer, step_clock):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    with regions.stores["east"].add_rule("pause", client="follower") as rule:
        rule.wait_until_triggered()
        step_clock()
        wait_until(lambda: follower.get_status()["lag_seconds"] > 3600)
        wait_for_requests(regions.stores["west"], 2, operation="PutObject", key_contains="follower")
        with pytest.raises(pailfs.StaleSnapshotError, match="max_staleness=3600"):
            count_rows(regions.open_reader(), max_staleness=3600)
