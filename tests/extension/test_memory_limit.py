"""An instance whose main database is the volume, and its daemon, fit a container's memory limit.

The client runs in private mount and PID namespaces, whose /sys/fs/cgroup is a tmpfs that states
the limit. The test measures what the kernel could not reclaim: all anonymous and shared memory.
"""

import os
import re
import shutil
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

import pailfs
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


def run_workload(url, cache_directory, role, repeat_count):
    """Runs in the container. Prints the peak memory, and then each distinct result."""
    samples, is_done = [], threading.Event()

    def sample_memory():
        while not is_done.wait(0.05):
            samples.append(measure_namespace_memory())

    threading.Thread(target=sample_memory, daemon=True).start()
    results = set()
    with clients.open_client("python", url, cache_directory, is_writer=role == "writer") as client:
        if role == "writer":
            client.connect().execute(
                f"CREATE TABLE large AS SELECT {COLUMNS} FROM range({ROW_COUNT})"
            )
        for _ in range(int(repeat_count)):
            with client.connect() as connection:
                results.update(connection.execute(f"{CHECKSUM} large").fetchall())
    is_done.set()
    print(max(samples), sorted(results), sep="\n")


def print_changed_limits(url, options):
    """Runs in the container. Prints the names of the settings that an ATTACH changes."""
    query = "SELECT name, value FROM duckdb_settings() WHERE name IN ('memory_limit', 'threads')"
    connection = duckdb.connect(config=clients.BASE_CONFIG | {"allow_unsigned_extensions": True})
    connection.load_extension(pailfs.get_extension_path())
    before = dict(connection.execute(query).fetchall())
    after = connection.execute(f"ATTACH 'pailfs:{url}' AS db {options}").execute(query).fetchall()
    print([name for name, value in after if value != before[name]])


def start_container(limit_bytes, function, *arguments):
    source = (
        f"import sys, extension.test_memory_limit as test; test.{function.__name__}(*sys.argv[1:])"
    )
    command = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    command += ["sh", "-ec", CONTAINER_SCRIPT, "sh", str(limit_bytes), sys.executable, "-c"]
    command += [source, *map(str, arguments)]
    return subprocess.Popen(
        command, cwd=Path(__file__).parents[1], stdout=subprocess.PIPE, text=True
    )


@pytest.mark.parametrize("is_main_database", [False, True])
def test_only_a_main_database_changes_the_limits(url, is_main_database):
    options = f"(WRITER true, MAIN_DATABASE {is_main_database})"
    with start_container(GIB // 2, print_changed_limits, url, options) as process:
        changed_names = process.communicate(timeout=120)[0].strip()
    assert "memory_limit" in changed_names if is_main_database else changed_names == "[]"


def test_load_and_scans_stay_within_the_limit(store, url, open_writer, tmp_path):
    store.set_network(bandwidth=0)

    def check_container(limit_bytes, role, repeat_count, run_concurrently=lambda: None):
        arguments = (url, tmp_path / role, role, repeat_count)
        with start_container(limit_bytes, run_workload, *arguments) as process:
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
    ingest = open_writer().execute("CREATE TABLE items (id INT)")
    check_container(3 * GIB, "reader", 5, lambda: ingest.execute("INSERT INTO items VALUES (1)"))


def print_cache_usage(url, cache_directory):
    """Runs in the container. Scans the table `items` through a cache on tmpfs."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", cache_directory], check=True)
    with pailfs.open_reader(url, cache_directory=cache_directory) as reader:
        reader.execute("SELECT bit_xor(value) FROM items").fetchall()
    print(shutil.disk_usage(cache_directory).used)


def test_cache_on_tmpfs_gets_a_part_of_the_limit(url, open_writer, tmp_path):
    open_writer().execute("CREATE TABLE items AS SELECT hash(range) value FROM range(8_000_000)")
    (cache_directory := tmp_path / "tmpfs").mkdir()
    with start_container(GIB // 2, print_cache_usage, url, cache_directory) as process:
        used_bytes = int(process.communicate(timeout=120)[0].splitlines()[-1])
    assert 2**20 < used_bytes <= 33 * 2**20
