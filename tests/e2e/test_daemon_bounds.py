"""The stated bounds on a daemon's memory, traffic and staleness, and on a volume's space."""

import os
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from e2e.metrics_client import METRICS_OPTIONS, find_metrics_address, get_health_state
from e2e.support import FRESHNESS_BOUND_SECONDS, get_daemon_pid, wait_until, write_file
from e2e.test_many_volumes import create_tenants  # noqa: F401
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

pytestmark = pytest.mark.emulator_only

FIXED_MEMORY_MIB = 128
# A reader without requests for this long polls once in 10 s.
IDLE_SECONDS = 31


def get_peak_memory_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def test_concurrent_scans_of_wide_rows_stay_within_the_memory_limit(attach):
    values = "[hash(range, i) FOR i IN range(64)]::UBIGINT[64]"
    with attach("writer", writer=True) as writer:
        writer.execute(f"CREATE TABLE wide AS SELECT {values} AS items FROM range(122_880)")
        expected = fetch_row(writer, query := "SELECT bit_xor(items[1]) FROM wide")
    readers = [attach("reader", mount_options="--memory-limit=32MiB") for _ in range(8)]
    with ThreadPoolExecutor(len(readers)) as pool:
        assert set(pool.map(lambda reader: fetch_row(reader, query), readers[:1])) == {expected}
        assert set(pool.map(lambda reader: fetch_row(reader, query), readers)) == {expected}
    assert get_peak_memory_mib(get_daemon_pid(readers[0])) <= 32 * 19 // 16 + FIXED_MEMORY_MIB


def test_concurrent_scans_of_many_volumes_stay_within_the_memory_limit(store, create_tenants):  # noqa: F811
    names = [f"tenant_{index}" for index in range(32)]
    writers = create_tenants("writers", writer=True, mount_options="--cache-size=0")
    readers = create_tenants("readers", mount_options="--memory-limit=16MiB")
    for name in names:
        writers.attach_volume(name)
        writers.execute(
            f"CREATE TABLE {name}.items AS SELECT hash(range) AS id FROM range(1e6::INT)"
        )
        readers.attach_volume(name)
    [pid] = readers.list_daemon_pids(names)
    store.set_network(latency_ms=(50, 50))
    query = "SELECT count_if(id = hash(rowid)) FROM {}.items"
    with ThreadPoolExecutor(len(names)) as pool:
        results = list(pool.map(lambda name: readers.execute(query.format(name)), names))
    assert results == [[(1_000_000,)]] * len(names)
    assert get_peak_memory_mib(pid) <= 16 * 3 // 2 + FIXED_MEMORY_MIB


def test_unfinished_metrics_requests_use_bounded_memory(start_mount, cleanup):
    mount = start_mount("writer", writer=True, options=[*METRICS_OPTIONS, "--memory-limit=16MiB"])
    host, port = find_metrics_address(mount).split(":")
    for header_bytes in [400_000] * 450 + [30_000] * 200:
        connection = cleanup.enter_context(socket.create_connection((host, port)))
        with suppress(ConnectionError):
            connection.sendall(b"GET /health HTTP/1.1\r\nPadding: " + b"x" * header_bytes)
    assert get_health_state(mount) == (200, "ok")
    assert get_peak_memory_mib(mount.process.pid) <= 16 + FIXED_MEMORY_MIB
    wait_until(lambda: len(list(Path(f"/proc/{mount.process.pid}/fd").iterdir())) < 200)


def test_idle_reader_repeats_a_failed_poll(store, start_mount):
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    with store.add_rule("reset", client="reader") as rule:
        write_file(writer.latest / "data", b"content")
        time.sleep(IDLE_SECONDS)
        # Three polls and their probes would take an idle reader over 20 s.
        rule.wait_until_triggered(rule.get_status().triggered_count + 6, FRESHNESS_BOUND_SECONDS)
        time.sleep(0.3)  # The outage ends between two polls.
        store.set_network(client="reader", latency_ms=(6000, 6000))
    # No poll has failed since the end of the outage, and none has been answered yet.
    time.sleep(4.5)
    assert (reader.latest / "data").exists()
    store.set_network(client="reader", latency_ms=(0, 0))


@pytest.mark.without_history
def test_first_round_deletes_orphans_behind_many_objects(store, url, start_mount):
    first_writer = start_mount("first", writer=True)
    write_file(first_writer.latest / "data", os.urandom(2_000_000))
    first_writer.unmount()
    orphan_key = max(key for key in store.list_objects() if "/logs/" in key)[:-4] + "9999"
    keys = [url.split("/", 3)[3] + f"/before-logs/{index}" for index in range(3000)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda key: store.put_object(key, b""), [*keys, orphan_key]))
    # Its first round starts after 6 s, and its second after 66 s.
    start_mount("second", writer=True)
    wait_until(lambda: not store.list_objects(orphan_key))
