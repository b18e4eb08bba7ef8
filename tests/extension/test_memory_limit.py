"""With default settings, a client and its daemon together stay within a container's memory limit.

The client runs in private mount and PID namespaces, whose /sys/fs/cgroup is a tmpfs that states
the limit. The test measures what the kernel could not reclaim: all anonymous and shared memory.
"""

import os
import re
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

from extension import clients

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces require root")

GIB = 2**30
# Four incompressible columns of 8 bytes make this 2.6 GB.
ROW_COUNT = 81_000_000
COLUMNS = ", ".join(f"hash(range + {index} * {ROW_COUNT}) AS c{index}" for index in range(4))
CHECKSUM = "SELECT count(*), bit_xor(xor(xor(c0, c1), xor(c2, c3))) FROM"
CONTAINER_SCRIPT = """
    mount -t tmpfs tmpfs /sys/fs/cgroup
    path=$(sed -n 's/^0:://p' /proc/self/cgroup)
    legacy_path=$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)
    mkdir -p "/sys/fs/cgroup/$path" "/sys/fs/cgroup/memory/$legacy_path"
    echo "$1" >"/sys/fs/cgroup/$path/memory.max"
    echo "$1" >"/sys/fs/cgroup/memory/$legacy_path/memory.limit_in_bytes"
    shift
    exec "$@"
"""


def measure_namespace_memory():
    total_bytes = 0
    for path in (path for path in Path("/proc").iterdir() if path.name.isdigit()):
        with suppress(OSError):
            sizes = re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", (path / "status").read_text())
            total_bytes += 1024 * sum(map(int, sizes))
    return total_bytes


def run_workload(interface, url, cache_directory, role, repeat_count):
    """Runs in the container. Prints the peak memory, and then each distinct result."""
    samples, is_done = [], threading.Event()

    def sample_memory():
        while not is_done.wait(0.05):
            samples.append(measure_namespace_memory())

    threading.Thread(target=sample_memory, daemon=True).start()
    results = set()
    with clients.open_client(interface, url, cache_directory, is_writer=role == "writer") as client:
        if role == "writer":
            client.connect().execute(
                f"CREATE TABLE large AS SELECT {COLUMNS} FROM range({ROW_COUNT})"
            )
        for _ in range(int(repeat_count)):
            with client.connect() as connection:
                results.update(connection.execute(f"{CHECKSUM} large").fetchall())
    is_done.set()
    print(max(samples), sorted(results), sep="\n")


def test_load_and_scans_stay_within_the_limit(interface, store, url, open_client, tmp_path):
    store.set_network(bandwidth=0)

    def start_container(limit_bytes, role, repeat_count):
        source = "import sys, extension.test_memory_limit as test; test.run_workload(*sys.argv[1:])"
        command = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        command += ["sh", "-ec", CONTAINER_SCRIPT, "sh", str(limit_bytes), sys.executable, "-c"]
        command += [source, interface, url, tmp_path / role, role, str(repeat_count)]
        return subprocess.Popen(
            command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE, text=True
        )

    def check_container(limit_bytes, role, repeat_count, run_concurrently=lambda: None):
        with start_container(limit_bytes, role, repeat_count) as process:
            try:
                while process.poll() is None:
                    run_concurrently()
                    with suppress(subprocess.TimeoutExpired):
                        process.wait(1)
            finally:
                process.kill()
            assert process.returncode == 0
            peak_bytes, results = process.stdout.read().splitlines()[-2:]
        assert results == str(expected)
        assert int(peak_bytes) < limit_bytes, f"the {role} exceeded its limit"

    expected = duckdb.sql(f"{CHECKSUM} (SELECT {COLUMNS} FROM range({ROW_COUNT}))").fetchall()
    check_container(GIB, "writer", 1)
    check_container(GIB, "reader", 1)
    ingest = open_client("ingest", is_writer=True).connect().execute("CREATE TABLE items (id INT)")
    check_container(3 * GIB, "reader", 5, lambda: ingest.execute("INSERT INTO items VALUES (1)"))
