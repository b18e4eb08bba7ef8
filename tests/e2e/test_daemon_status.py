"""`pailfs status` and the metrics of the daemons that the extension starts."""

import json
import os
import signal
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest

from e2e.commands import get_status, run_expecting_error, run_successfully
from e2e.daemons import find_daemon, list_daemons, run_status_listing
from e2e.support import wait_until
from testkit.mount import pause_process
from testkit.ports import reserve_port


def list_all_statuses(**arguments):
    return json.loads(run_status_listing("--json", **arguments))


def read_endpoint(port, path):
    with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{port}{path}") as response:
        return response.read().decode()


def read_metric(port, name):
    lines = read_endpoint(port, "/metrics").splitlines()
    [line] = [line for line in lines if line.startswith(f"{name}{{")]
    return float(line.rpartition(" ")[2])


@pytest.mark.usefixtures("network_namespace")
def test_status_lists_each_daemon_by_its_socket(url, writer, open_reader):
    # An idle reader closes its files.
    readers = [open_reader(idle_timeout=600) for _ in range(2)]
    daemons = list_all_statuses()
    assert sorted(status["role"] for status in daemons.values()) == ["reader", "writer"]
    listing = run_status_listing()
    for name, status in daemons.items():
        assert name.startswith("@")
        assert name in listing
        assert (status["url"], status["state"], status["version"]) == (url, "ok", writer.version)
        assert status["open_files"] > 0
        assert json.loads(run_successfully("status", name, "--json"))["pid"] == status["pid"]
        assert url in run_successfully("status", name)

    name, _ = find_daemon(url, "reader")
    for reader in readers:
        reader.close()
    wait_until(lambda: name not in list_all_statuses())
    assert "cannot connect" in run_expecting_error("status", name)


def test_status_of_a_paused_daemon_times_out(url, writer):
    name, status = find_daemon(url, "writer")
    pause_process(status["pid"])
    try:
        assert "did not answer" in run_expecting_error("status", name)
    finally:
        os.kill(status["pid"], signal.SIGCONT)


@pytest.mark.usefixtures("network_namespace")
def test_listing_waits_for_paused_mounts_and_daemons_concurrently(
    url, writer, start_mount, open_reader, cleanup, tmp_path
):
    """Sequential timeouts take 10 s for each mount and 5 s for each daemon, 80 s in total."""
    mounts = [start_mount(f"mount-{index}") for index in range(6)]
    for index in range(4):
        open_reader(cache_directory=tmp_path / f"cache-{index}")
    writer_socket, _ = find_daemon(url, "writer")
    paused_daemons = list_daemons(url, "reader")
    assert len(paused_daemons) == 4
    pids = [status["pid"] for status in paused_daemons.values()]
    for pid in pids + [mount.process.pid for mount in mounts]:
        cleanup.callback(os.kill, pid, signal.SIGCONT)
        pause_process(pid)
    statuses = list_all_statuses(timeout=50)
    paused_names = [*paused_daemons, *(str(mount.mountpoint) for mount in mounts)]
    assert set(statuses) == {writer_socket, *paused_names}
    for name in paused_names:
        assert "did not answer" in statuses[name]["error"]
    assert statuses[writer_socket]["state"] == "ok"


def test_metrics_and_health_follow_a_reader_and_a_fenced_writer(url, open_writer, open_reader):
    writer_port = reserve_port()
    writer = open_writer(mount_options=[f"--metrics-address={writer_port}"])
    reader_port = reserve_port()
    writer.execute("CREATE TABLE items (id INTEGER)")
    reader = open_reader(mount_options=[f"--metrics-address={reader_port}"])
    writer.execute("INSERT INTO items VALUES (1)")
    reader.cursor(min_version=writer.version).close()
    for port, role in ((writer_port, "writer"), (reader_port, "reader")):
        assert f'role="{role}"' in read_endpoint(port, "/metrics")
        assert read_metric(port, "pailfs_version") == writer.version
        assert json.loads(read_endpoint(port, "/health"))["state"] == "ok"

    name, _ = find_daemon(url, "writer")
    open_writer()
    wait_until(lambda: get_status(name)["state"] == "fenced")
    with pytest.raises(HTTPError, match="503"):
        read_endpoint(writer_port, "/health")
