"""The programs in examples/ run as their usage lines say, and print the expected results."""

import json
import os
import select
import signal
import socket
import subprocess
import sys
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

import pailfs
from e2e.commands import get_status, run_program, run_successfully, start_program
from e2e.support import find_daemons, find_mount_processes, wait_until
from testkit.mount import REPOSITORY_ROOT
from testkit.store_processes import HTTP_OPENER

EXAMPLES = REPOSITORY_ROOT / "examples"
INSERT = "INSERT INTO shipments VALUES ('Oslo', 4.0)"


@pytest.fixture
def shipments_writer(open_writer):
    writer = open_writer(database="shipments.duckdb")
    return writer.execute(f"CREATE TABLE shipments (destination TEXT, weight DOUBLE); {INSERT}")


def kill_server_daemon(tmp_path):
    """Returns once its last thread has exited, which closes its sockets."""
    [pid] = find_daemons(tmp_path / "server")
    with os.fdopen(os.pidfd_open(pid), "rb") as process:
        os.kill(pid, signal.SIGKILL)
        assert select.select([process], [], [], 60)[0]


def test_command_line(url, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    output = run_program(EXAMPLES / "command_line.sh", url)
    assert output.splitlines() == ["first snapshot,1", "same snapshot,1", "next snapshot,2"]
    assert get_status(url)["leases"] == []


def test_examples_can_be_repeated_on_an_existing_database(url, open_writer, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with open_writer(database="o'hare $HOME.duckdb") as writer:
        writer.execute(f"CREATE TABLE shipments (destination TEXT, weight DOUBLE); {INSERT}")
    assert "Oslo,8.0" in run_program(sys.executable, EXAMPLES / "dataframes.py", url)
    assert run_program(EXAMPLES / "command_line.sh", url).endswith("next snapshot,6\n")
    assert "Oslo,16.0" in run_program(sys.executable, EXAMPLES / "dataframes.py", url)


@pytest.mark.parametrize("database", ["shipments", "a.DuckDB", ".hidden.duckdb"])
def test_command_line_finds_a_database_of_any_name(
    url, open_writer, open_reader, tmp_path, monkeypatch, database
):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with open_writer(database=database) as writer:
        writer.execute(f"CREATE TABLE shipments (destination TEXT, weight DOUBLE); {INSERT}")
    assert run_program(EXAMPLES / "command_line.sh", url).endswith("next snapshot,3\n")
    assert open_reader().execute("SELECT count(*) FROM shipments").fetchall() == [(3,)]


def test_live_totals_continue_after_a_killed_daemon(
    url, shipments_writer, cleanup, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "server/cache"))
    process = start_program(cleanup, sys.executable, EXAMPLES / "live_totals.py", url)
    assert process.stdout.readline() == "1 shipments\n"
    kill_server_daemon(tmp_path)
    shipments_writer.execute(INSERT)
    assert process.stdout.readline() == "2 shipments\n"


def test_dataframes(url):
    assert run_program(sys.executable, EXAMPLES / "dataframes.py", url).splitlines() == [
        "destination,weight",
        "Lyon,4.0",
        "Oslo,4.0",
        '[{"destination":"Lyon","weight":4.0},{"destination":"Oslo","weight":4.0}]',
    ]


@pytest.mark.requires("node", "duckdb-node")
def test_node_reader_follows_the_writer(shipments_writer, start_mount, cleanup):
    mount = start_mount("reader's")
    database_path = mount.latest / "shipments.duckdb"
    process = start_program(cleanup, "node", EXAMPLES / "node/reader.mjs", database_path)
    assert process.stdout.readline() == "1 shipments\n"
    shipments_writer.execute(INSERT)
    wait_until(lambda: process.stdout.readline() == "2 shipments\n")

    mount.kill()
    assert "Error" in process.stderr.readline()
    shipments_writer.execute(INSERT)
    run_successfully("unmount", mount.mountpoint)
    start_mount("reader's")
    wait_until(lambda: process.stdout.readline() == "3 shipments\n")


@pytest.mark.parametrize("options", [[], ["--preload"]])
def test_dashboard_under_gunicorn(store, url, shipments_writer, cleanup, tmp_path, options):
    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    command = [sys.executable, "-m", "gunicorn", f"--bind=fd://{listener.fileno()}", *options]
    # Workers are replaced during the test, so that some are forked after the first commit.
    command += ["--workers=2", "--threads=4", "--max-requests=20", "--no-control-socket"]
    server = subprocess.Popen(
        [*command, "dashboard:app"],
        cwd=EXAMPLES,
        env=os.environ | {"PAILFS_URL": url, "XDG_CACHE_HOME": str(tmp_path / "server/cache")},
        pass_fds=[listener.fileno()],
    )
    cleanup.enter_context(server)
    cleanup.callback(server.terminate)

    def get_totals(min_version):
        address = f"http://127.0.0.1:{listener.getsockname()[1]}/totals?min_version={min_version}"
        with HTTP_OPENER.open(address, timeout=60) as response:
            return json.load(response)

    for shipment_count in range(2, 6):
        shipments_writer.execute(INSERT)
        with ThreadPoolExecutor(4) as pool:
            for totals in pool.map(get_totals, [shipments_writer.version] * 16):
                assert totals["shipment_count"] == shipment_count
                assert totals["weights"] == {"Oslo": 4.0 * shipment_count}
    with pytest.raises(urllib.error.HTTPError, match="503"):
        get_totals(shipments_writer.version + 1000)
    assert len(find_daemons(tmp_path / "server")) == 1

    server.terminate()
    assert server.wait(60) == 0
    wait_until(lambda: not find_mount_processes(tmp_path / "server"))
    assert [lease["is_writer"] for lease in get_status(url)["leases"]] == [True]


def test_dashboard_answers_after_a_killed_daemon(
    url, shipments_writer, start_python, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "server/cache"))
    monkeypatch.setenv("PAILFS_URL", url)
    process = start_python(f"""
        import runpy
        client = runpy.run_path("{EXAMPLES}/dashboard.py")["app"].test_client()
        print("ready")
        print(client.get("/totals?min_version=" + input()).json["shipment_count"])
    """)
    assert process.read_line() == "ready"
    kill_server_daemon(tmp_path)
    process.stdin.write(f"{shipments_writer.execute(INSERT).version}\n".encode())
    assert process.read_line() == "2"


def test_tenants_under_gunicorn(url, cleanup, tmp_path):
    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    command = [sys.executable, "-m", "gunicorn", f"--bind=fd://{listener.fileno()}", "--threads=8"]
    server = subprocess.Popen(
        [*command, "--no-control-socket", "tenants:app"],
        cwd=EXAMPLES,
        env=os.environ | {"PAILFS_URL": url, "XDG_CACHE_HOME": str(tmp_path / "server/cache")},
        pass_fds=[listener.fileno()],
    )
    cleanup.enter_context(server)
    cleanup.callback(server.terminate)

    def send_request(method, path, data=None):
        address = f"http://127.0.0.1:{listener.getsockname()[1]}/tenants/{path}"
        request = urllib.request.Request(address, data, method=method)
        with HTTP_OPENER.open(request, timeout=60) as response:
            return json.load(response)

    def run_tenant(index):
        send_request("PUT", index)
        send_request("POST", f"{index}/shipments", f"destination=Oslo&weight={index}".encode())
        return send_request("GET", f"{index}/totals")

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(run_tenant, range(8))) == [{"Oslo": index} for index in range(8)]
        assert list(pool.map(send_request, ["PUT"] * 6, ["new"] * 6)) == [{"tenant": "new"}] * 6
        kill_server_daemon(tmp_path)
        indexes = [1, 1, 1, 2, 2, 2]
        list(pool.map(run_tenant, indexes))
    totals = [send_request("GET", f"{index}/totals") for index in (1, 2, 3)]
    assert totals == [{"Oslo": 4}, {"Oslo": 8}, {"Oslo": 3}]

    with pytest.raises(urllib.error.HTTPError, match="400"):
        send_request("POST", "1/shipments", b"destination=Oslo&weight=1,5")
    with pytest.raises(urllib.error.HTTPError, match="404"):
        send_request("GET", "absent/totals")
    with pytest.raises(pailfs.MountError, match="does not exist"):
        pailfs.status(f"{url}/absent")
