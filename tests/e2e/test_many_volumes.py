"""The volumes of one daemon share its resources, and no fault, key or cache entry."""

import json
import resource
import shlex
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlencode

import duckdb
import pytest

import pailfs
from e2e.commands import get_status, run_successfully
from e2e.support import find_daemons, get_daemon_pid, wait_until
from e2e.test_daemon_status import read_endpoint
from extension.attachments import kill_process
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension
from testkit.mount import get_pailfs_binary, pause_process
from testkit.ports import reserve_port

# About 16 MB, which exceeds the buffers of a daemon with `SMALL_MEMORY`.
LARGE_TABLE = "SELECT hash(range) AS id FROM range(2_000_000)"
SMALL_MEMORY = "--memory-limit=16MiB"


class Tenants:
    """One DuckDB instance, which attaches the volume `NAME` of the bucket as `NAME`."""

    def __init__(self, store, cleanup, cache_directory, **options):
        self.store, self.options = store, options | {"cache_directory": cache_directory}
        self.connection = cleanup.enter_context(
            connect_with_extension(BASE_CONFIG | {"threads": 2})
        )

    def execute(self, statement):
        with self.connection.cursor() as cursor:
            return cursor.execute(statement).fetchall()

    def attach_volume(self, name, alias=None, **options):
        query = urlencode(self.options | options, doseq=True)
        self.execute(f"ATTACH 'pailfs:{self.store.get_url(name)}?{query}' AS {alias or name}")

    def create_volume(self, name):
        self.attach_volume(name)
        self.execute(f"CREATE TABLE {name}.items AS SELECT '{name}' AS name")

    def check_volume(self, name):
        assert self.execute(f"FROM {name}.items") == [(name,)]

    def get_daemon_status(self, name):
        return json.loads(self.execute(f"SELECT pailfs_status('{name}')")[0][0])["daemon"]

    def list_daemon_pids(self, names):
        return {self.get_daemon_status(name)["pid"] for name in names}


@pytest.fixture
def create_tenants(store, cleanup, tmp_path):
    return lambda name, **options: Tenants(store, cleanup, tmp_path / name, **options)


@pytest.fixture
def writers(create_tenants):
    """Has created the volumes `a` and `b`."""
    writers = create_tenants("writers", writer=True, mount_options=SMALL_MEMORY)
    for name in "ab":
        writers.create_volume(name)
    return writers


@pytest.fixture
def readers(create_tenants):
    return create_tenants("readers", mount_options=SMALL_MEMORY)


def run_in_parallel(function, names):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(function, names))


def test_killed_daemons_with_many_volumes(writers, readers):
    names = [f"tenant_{index}" for index in range(200)]
    run_in_parallel(writers.create_volume, names)
    run_in_parallel(readers.attach_volume, names)
    [writer_pid], [reader_pid] = (tenants.list_daemon_pids(names) for tenants in (writers, readers))
    assert len(list(Path(f"/proc/{reader_pid}/task").iterdir())) < 50

    kill_process(reader_pid)
    run_in_parallel(readers.check_volume, names)
    assert len(readers.list_daemon_pids(names) - {reader_pid}) == 1

    kill_process(writer_pid)
    for name in names:
        with pytest.raises(duckdb.Error, match="daemon"):
            writers.execute(f"INSERT INTO {name}.items VALUES ('lost')")
    run_in_parallel(readers.check_volume, names)


def test_successor_and_other_process_have_other_daemons(store, open_writer, start_python):
    first_pid = get_daemon_pid(open_writer(store.get_url("a")))
    assert get_daemon_pid(open_writer(store.get_url("b"))) == first_pid
    process = start_python("print(get_daemon_pid(pailfs.open_writer(url)))")
    assert int(process.read_line()) != first_pid
    pause_process(first_pid)
    try:
        successor = open_writer(store.get_url("a"))
        successor.execute("CREATE TABLE items (id INTEGER)")
        # A client that had waited for the paused daemon would have skipped its name.
        arguments = Path(f"/proc/{get_daemon_pid(successor)}/cmdline").read_text()
        assert "--first-name-index=0" in arguments
    finally:
        kill_process(first_pid)


def test_fence_reaches_no_other_volume(writers, create_tenants):
    create_tenants("successor", writer=True).attach_volume("a", takeover=True)
    with pytest.raises(duckdb.Error, match="fenced"):
        writers.execute("INSERT INTO a.items VALUES ('lost')")
    writers.execute("INSERT INTO b.items VALUES ('saved')")
    assert writers.get_daemon_status("b")["state"] == "ok"


@pytest.mark.parametrize("is_open", [False, True], ids=["closed", "open"])
def test_each_attach_proves_access_to_its_volume(store, writers, readers, is_open):
    writers.execute("DETACH b")
    readers.attach_volume("a")
    if is_open:
        readers.attach_volume("b", "first")
    with (
        store.add_rule("error", status=403, key_contains="b/manifest"),
        pytest.raises(duckdb.Error, match="access denied"),
    ):
        readers.attach_volume("b")
    readers.attach_volume("b")
    readers.check_volume("b")
    assert len(readers.list_daemon_pids("ab")) == 1


@pytest.mark.parametrize("action", ["pause", "error"])
def test_blocked_transfers_block_no_other_volume(store, writers, readers, action):
    def run_beside_fault(tenants, method, statement):
        arguments = {"status": 503} if action == "error" else {}
        with ThreadPoolExecutor(1) as pool:
            with store.add_rule(action, method=method, key_contains="a/logs/", **arguments) as rule:
                future = pool.submit(tenants.execute, statement.format("a"))
                rule.wait_until_triggered()
                rows = tenants.execute(statement.format("b"))
                assert not future.done()
            assert future.result() == rows
        return rows

    run_beside_fault(writers, "PUT", f"CREATE TABLE {{0}}.large AS {LARGE_TABLE}; CHECKPOINT {{0}}")
    for name in "ab":
        readers.attach_volume(name, mount_options=[SMALL_MEMORY, "--cache-size=0"])
    rows = run_beside_fault(readers, "GET", "SELECT sum(id) FROM {}.large")
    assert rows == duckdb.sql(f"SELECT sum(id) FROM ({LARGE_TABLE})").fetchall()


def test_writers_of_one_instance_open_in_parallel(store, create_tenants):
    writers = create_tenants("writers", writer=True)
    with ThreadPoolExecutor(1) as pool:
        with store.add_rule("pause", method="PUT", key_contains="a/manifest") as rule:
            future = pool.submit(writers.create_volume, "a")
            rule.wait_until_triggered()
            writers.create_volume("b")
            assert not future.done()
        future.result()


def test_bucket_is_probed_once(store, writers):
    def count_probe_writes():
        return store.count_requests(operation="PutObject", key_contains="probes")

    # The races take 51 writes. A new volume also tests the listing, and maintenance reads the time.
    first_count = count_probe_writes()
    writers.attach_volume("c")
    assert count_probe_writes() - first_count < 51 <= first_count < 2 * 51


def test_further_attach_starts_no_process(writers, readers, tmp_path, monkeypatch):
    script, log, config = (tmp_path / name for name in ("pailfs", "starts", "config"))
    binary = shlex.quote(str(get_pailfs_binary()))
    script.write_text(f'#!/bin/sh\necho >>{shlex.quote(str(log))}\nexec {binary} "$@"\n')
    script.chmod(0o700)
    monkeypatch.setenv("PAILFS_BINARY", str(script))
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config))
    for name in "ab":
        readers.attach_volume(name)
    assert log.read_text() == "\n"
    config.write_text("[default]\ns3 =\n  addressing_style = path\n")
    readers.attach_volume("b", "other")
    assert len(readers.list_daemon_pids(["a", "b", "other"])) == 2


def test_attach_waits_for_a_known_daemon_that_is_starting(
    store, writers, open_reader, start_python, tmp_path
):
    port, url = reserve_port(), store.get_url("a")
    options = {
        "mount_options": [f"--metrics-address={port}"],
        "cache_directory": str(tmp_path / "r"),
    }
    open_reader(url, **options).close()
    wait_until(lambda: not find_daemons(tmp_path / "r"))
    # A starting daemon waits 2 s for its port, and then fails.
    with socket.create_server(("127.0.0.1", port)):
        process = start_python(f"""
            os.environ["AWS_ENDPOINT_URL"] = {store.get_endpoint("reader")!r}
            pailfs.open_reader({url!r}, **{options!r})
        """)
        wait_until(lambda: find_daemons(tmp_path / "r") or process.poll() is not None)
        with pytest.raises(pailfs.MountError, match="cannot listen on --metrics-address"):
            open_reader(url, **options)


def test_attach_past_the_limit_is_refused(writers, create_tenants):
    readers = create_tenants("readers", mount_options="--max-volumes=1")
    readers.attach_volume("a")
    readers.attach_volume("a", "again")
    with pytest.raises(duckdb.Error, match="--max-volumes"):
        readers.attach_volume("b")
    readers.check_volume("a")


def test_volume_of_a_dead_client_is_closed(store, writers, start_python, open_reader):
    def count_leases():
        return len(get_status(store.get_url("b"))["leases"])

    reader = open_reader(store.get_url("a"))
    process = start_python(f"""
        os.environ["AWS_ENDPOINT_URL"] = {store.get_endpoint("reader")!r}
        reader = pailfs.open_reader({store.get_url("b")!r})
        print(get_daemon_pid(reader))
        input()
    """)
    assert int(process.read_line()) == get_daemon_pid(reader)
    assert count_leases() == 2
    process.kill()
    wait_until(lambda: count_leases() == 1)
    assert reader.execute("FROM items").fetchall() == [("a",)]


@pytest.mark.parametrize("limit", [128, 256])
def test_daemon_refuses_the_sessions_that_exceed_its_descriptors(
    store, writers, create_tenants, limit
):
    writers.execute(f"CREATE TABLE a.large AS {LARGE_TABLE}; CHECKPOINT a")
    first_readers = create_tenants("readers")
    first_readers.attach_volume("a")
    [pid] = first_readers.list_daemon_pids(["a"])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    # Each attachment has its own session, and all share one volume of the daemon.
    readers, names = create_tenants("readers"), [f"reader_{index}" for index in range(60)]
    with pytest.raises(duckdb.IOException, match="ulimit -Hn"):
        for name in names:
            readers.attach_volume("a", name)
    open_names = names[: names.index(name)]
    assert len(open_names) >= limit // 8
    assert readers.list_daemon_pids(open_names) == {pid}

    # The scans' further connections are refused, so they wait for their reserved ones.
    store.set_network(latency_ms=(20, 20))
    query = "SELECT count(DISTINCT id >> 60) FROM {}.large"
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda name: readers.execute(query.format(name)), open_names))
    assert results == [[(16,)]] * len(open_names)
    readers.execute(f"DETACH {open_names[0]}")
    wait_until(lambda: can_attach(readers, name))


@pytest.mark.emulator_only
def test_burst_of_downloads_stays_within_the_descriptors(store, writers, create_tenants):
    writers.execute("CREATE TABLE a.large AS SELECT hash(range) AS id FROM range(8_000_000)")
    writers.execute("CHECKPOINT a")
    first_readers, readers = create_tenants("readers"), create_tenants("readers")
    first_readers.attach_volume("b")
    [pid] = first_readers.list_daemon_pids(["b"])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (72, 72))
    readers.attach_volume("a")
    store.set_network(latency_ms=(200, 200))
    assert readers.execute("SELECT count_if(id = hash(rowid)) FROM a.large") == [(8_000_000,)]
    assert readers.get_daemon_status("a")["store"]["failed_requests"] == 0


def create_unprefetched_tables(writers):
    for name in "ab":
        writers.execute(f"CREATE TABLE {name}.large AS {LARGE_TABLE}; CHECKPOINT {name}")
        # A reader prefetches the last checkpoints' blocks, which must not be those of `large`.
        for index in range(3):
            writers.execute(f"CREATE TABLE {name}.small_{index} AS SELECT 1; CHECKPOINT {name}")


@pytest.mark.emulator_only
def test_stalled_volumes_leave_descriptors_for_a_healthy_one(store, writers, create_tenants):
    create_unprefetched_tables(writers)
    stalled = {f"branch_{index}": create_tenants("readers") for index in range(12)}
    healthy = create_tenants("readers")
    healthy.attach_volume("b", idle_timeout=3600)
    [pid] = healthy.list_daemon_pids(["b"])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (256, 256))
    for name, tenant in stalled.items():
        run_successfully("branch", "create", store.get_url("a"), store.get_url(name))
        tenant.attach_volume(name, idle_timeout=3600)
        assert tenant.list_daemon_pids([name]) == {pid}

    query = "SELECT count_if(id = hash(rowid)) FROM {}.large"
    with (
        ThreadPoolExecutor(len(stalled) + 1) as pool,
        store.add_rule("pause", method="GET", key_contains="a/logs") as rule,
    ):
        scans = [
            pool.submit(tenant.execute, query.format(name)) for name, tenant in stalled.items()
        ]
        # Retries count too, so this is reached under any limit on concurrent requests.
        rule.wait_until_triggered(36, timeout=60)
        assert pool.submit(healthy.execute, query.format("b")).result(30) == [(2_000_000,)]
        assert healthy.get_daemon_status("b")["store"]["failed_requests"] == 0
    assert [scan.result() for scan in scans] == [[(2_000_000,)]] * len(stalled)


@pytest.mark.emulator_only
def test_full_daemon_serves_a_healthy_volume_while_other_scans_stall(
    store, writers, create_tenants
):
    create_unprefetched_tables(writers)
    healthy, stalled = create_tenants("readers"), {}
    healthy.attach_volume("b", idle_timeout=3600)
    [pid] = healthy.list_daemon_pids(["b"])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (160, 160))
    with pytest.raises(duckdb.IOException, match="ulimit -Hn"):
        for name in (f"branch_{index}" for index in range(30)):
            run_successfully("branch", "create", store.get_url("a"), store.get_url(name))
            tenant = create_tenants("readers")
            tenant.attach_volume(name, idle_timeout=3600)
            stalled[name] = tenant
    assert len(stalled) >= 12

    query = "SELECT count_if(id = hash(rowid)) FROM {}.large"
    with (
        ThreadPoolExecutor(len(stalled) + 1) as pool,
        store.add_rule("pause", method="GET", key_contains="a/logs") as data_rule,
    ):
        scans = [
            pool.submit(tenant.execute, query.format(name)) for name, tenant in stalled.items()
        ]
        data_rule.wait_until_triggered(len(stalled), timeout=60)
        assert pool.submit(healthy.execute, query.format("b")).result(60) == [(2_000_000,)]
    assert [scan.result() for scan in scans] == [[(2_000_000,)]] * len(stalled)


def can_attach(readers, alias):
    with suppress(duckdb.IOException):
        readers.attach_volume("a", alias)
        return True
    return False


def test_closed_volumes_leave_no_descriptor(writers, readers):
    def count_volume_descriptors():
        # The connections to the store stay in the daemon's pool.
        table = Path("/proc/net/unix").read_text(errors="replace")
        inodes = {f"socket:[{line.split()[6]}]" for line in table.splitlines() if "@" in line}
        return sum(target in inodes or "pidfd" in target for target in list_descriptor_targets(pid))

    readers.attach_volume("a")
    [pid] = readers.list_daemon_pids("a")
    for _ in range(20):
        readers.attach_volume("b")
        readers.check_volume("b")
        readers.execute("DETACH b")
    # Two listeners, and the process and at most five connections of one session.
    wait_until(lambda: 2 <= count_volume_descriptors() <= 9)


def list_descriptor_targets(pid):
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            yield str(path.readlink())


def test_replaced_volume_opens_beside_its_old_reader(store, writers, readers):
    readers.attach_volume("b", "old")
    writers.execute("DETACH b")
    for key in store.list_objects("b/"):
        store.delete_object(key)
    writers.attach_volume("b")
    writers.execute("CREATE TABLE b.items AS SELECT 'new' AS name")
    readers.attach_volume("b")
    assert readers.execute("FROM b.items") == [("new",)]


def test_cache_survives_a_restart_with_another_first_volume(store, writers, readers, tmp_path):
    query = "SELECT sum(id) FROM b.large"
    writers.execute(
        "CREATE TABLE b.large AS SELECT hash(range) AS id FROM range(200_000); CHECKPOINT b"
    )
    for name in "ab":
        readers.attach_volume(name)
    expected = readers.execute(query)
    readers.execute("DETACH b; DETACH a")
    wait_until(lambda: not find_daemons(tmp_path / "readers"))
    readers.attach_volume("b")
    assert readers.execute(query) == expected
    assert readers.get_daemon_status("b")["cache"]["misses"] == 0
    assert len(list(tmp_path.glob("readers/chunks/*"))) == 1


def test_one_port_has_the_metrics_of_all_volumes(store, create_tenants):
    port = reserve_port()
    writers = create_tenants("writers", writer=True, mount_options=f"--metrics-address={port}")
    for name in "ab":
        writers.create_volume(name)
    lines = read_endpoint(port, "/metrics").splitlines()
    assert lines.count("# TYPE pailfs_version gauge") == 1
    assert sum(line.startswith("pailfs_version{") for line in lines) == 2

    create_tenants("successor", writer=True).attach_volume("b", takeover=True)
    wait_until(lambda: is_fenced(port))
    assert json.loads(read_endpoint(port, f"/health?url={store.get_url('a')}"))["state"] == "ok"


def is_fenced(port):
    try:
        read_endpoint(port, "/health")
    except HTTPError as error:
        with error:
            return json.load(error)["state"] == "fenced"
    return False
