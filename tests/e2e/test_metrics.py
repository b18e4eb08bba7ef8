"""`pailfs status`, and the `/metrics` and `/health` endpoints of a mount."""

import json
import os
import re
import resource
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.commands import get_status, run_expecting_error, run_program, run_successfully
from e2e.metrics_client import (
    METRICS_OPTIONS,
    find_metrics_address,
    get_health,
    get_health_state,
    get_metric,
    send_request,
)
from e2e.support import wait_until, write_file
from testkit.mount import get_pailfs_binary


@pytest.fixture
def writer_mount(start_mount):
    mount = start_mount("writer", writer=True, options=METRICS_OPTIONS)
    write_file(mount.latest / "data", os.urandom(2_000_000))
    return mount


def test_metrics_match_the_status_and_escape_label_values(writer_mount):
    write_file(writer_mount.latest / 'a"b\\c\nü', b"12345")
    assert find_metrics_address(writer_mount).startswith("127.0.0.1:")
    assert get_metric(writer_mount, "pailfs_version") == writer_mount.get_status()["version"]
    assert get_metric(writer_mount, "pailfs_state", 'state="ok"') == 1
    assert get_metric(writer_mount, "pailfs_store_uploaded_bytes_total") >= 2_000_000
    assert get_metric(writer_mount, "pailfs_file_size_bytes", r'file="a\"b\\c\nü"') == 5
    assert send_request(writer_mount, "/other")[0] == 404


def test_histograms_count_each_duration_in_its_bucket(store, writer_mount, start_mount):
    store.set_network(latency_ms=(60, 60))
    syncs = "pailfs_sync_duration_seconds"
    fast_count = get_metric(writer_mount, f"{syncs}_bucket", 'le="0.05"')
    sync_count = get_metric(writer_mount, f"{syncs}_count")
    write_file(writer_mount.latest / "other", b"content")
    assert get_metric(writer_mount, f"{syncs}_count") == sync_count + 1
    assert get_metric(writer_mount, f"{syncs}_bucket", 'le="0.05"') == fast_count

    reader, reads = start_mount("reader", options=METRICS_OPTIONS), "pailfs_read_duration_seconds"
    with (reader.latest / "data").open("rb", buffering=0) as file:
        assert os.pread(file.fileno(), 10, 1_500_000) == os.pread(file.fileno(), 10, 1_500_000)
    assert get_metric(reader, f"{reads}_bucket", 'source="remote",le="0.05"') == 0
    assert get_metric(reader, f"{reads}_bucket", 'source="remote",le="60"') == 1
    assert get_metric(reader, f"{reads}_count", 'source="memory"') == 1
    assert get_metric(reader, "pailfs_store_request_duration_seconds_sum", 'kind="read"') >= 0.12


def test_json_log_has_the_mountpoint_as_plain_text(writer_mount):
    line = wait_until(lambda: re.search(r'.*"message":"mounted".*', writer_mount.read_log()))[0]
    assert json.loads(line)["mountpoint"] == str(writer_mount.mountpoint)


def test_health_fails_when_fenced(writer_mount, start_mount):
    assert get_health(writer_mount)[0] == 200
    start_mount("successor", writer=True)
    wait_until(lambda: get_health(writer_mount)[0] == 503)
    assert "fenced by epoch 2" in get_health(writer_mount)[1]["error"]
    assert get_metric(writer_mount, "pailfs_state", 'state="fenced"') == 1


def test_health_fails_after_a_failed_sync(store, start_mount):
    mount = start_mount("writer", writer=True, options=[*METRICS_OPTIONS, "--sync-timeout=1s"])
    with store.add_rule("reset"), pytest.raises(OSError, match="Input/output"):
        write_file(mount.latest / "data", b"content")
    status_code, health = get_health(mount)
    assert (status_code, health["state"]) == (503, "failed")


def test_health_and_status_answer_during_an_outage(store, writer_mount, start_mount):
    reader = start_mount("reader", options=METRICS_OPTIONS)
    assert get_health(reader)[0] == 200
    with store.add_rule("black_hole"):
        wait_until(lambda: get_health(reader)[0] == 503)
        assert get_metric(reader, "pailfs_staleness_seconds") > 15
        status = get_status(reader.mountpoint)
        assert status["state"] == "stale"
        [lease] = status["leases"]
        assert lease["host"].endswith(f"pid {reader.process.pid}")
        assert lease["age_seconds"] >= 14
        assert not status["task_errors"]["poll"]["recovered"]
        assert "unreachable" in wait_until(lambda: get_health(reader)[1]["error"])
        wait_until(lambda: get_health(writer_mount)[0] == 503)
        assert get_health(writer_mount)[1]["state"] == "unreachable"
    wait_until(lambda: get_health(reader)[0] == get_health(writer_mount)[0] == 200)


def test_health_fails_while_only_writes_are_refused(store, writer_mount):
    with ThreadPoolExecutor() as pool, store.add_rule("error", method="PUT", status=403):
        write = pool.submit(write_file, writer_mount.latest / "data", b"content")
        wait_until(lambda: get_health(writer_mount)[0] == 503)
        health = get_health(writer_mount)[1]
        assert health["state"] == "unreachable"
        assert "denied" in health["error"]
    write.result()
    assert get_health(writer_mount)[0] == 200


@pytest.mark.usefixtures("writer_mount")
def test_outage_is_logged_once(store, start_mount):
    reader = start_mount("reader")
    with store.add_rule("reset"):
        wait_until(lambda: "requests are failing" in reader.read_log())
    wait_until(lambda: "reachable again" in reader.read_log())
    assert reader.read_log().count("requests are failing") == 1


def test_health_reports_a_failing_disk_cache(writer_mount, start_mount):
    # Python ignores SIGXFSZ, and the mount must inherit that to get an error from a write.
    with pytest.MonkeyPatch.context() as patch:
        popen = subprocess.Popen
        patch.setattr(
            subprocess,
            "Popen",
            lambda *arguments, **options: popen(*arguments, **options, restore_signals=False),
        )
        reader = start_mount("reader", options=METRICS_OPTIONS)
    assert get_health(reader)[1]["disk_cache_error"] is None
    resource.prlimit(reader.process.pid, resource.RLIMIT_FSIZE, (4096, 4096))
    assert (reader.latest / "data").read_bytes() == (writer_mount.latest / "data").read_bytes()
    assert "File too large" in wait_until(lambda: get_health(reader)[1]["disk_cache_error"])
    assert get_health(reader)[0] == 200
    assert get_metric(reader, "pailfs_task_failing", 'task="disk_cache"') == 1


def test_occupied_port_fails_the_mount_before_it_fences(url, writer_mount, start_mount):
    with socket.create_server(("127.0.0.1", 0)) as server:
        option = f"--metrics-address=127.0.0.1:{server.getsockname()[1]}"
        with pytest.raises(RuntimeError, match="cannot listen on --metrics-address"):
            start_mount("second", writer=True, options=[option])
    assert get_status(url)["epoch"] == writer_mount.get_status()["epoch"] == 1


def test_invalid_address_is_refused(start_mount):
    with pytest.raises(RuntimeError, match="expected PORT or HOST:PORT"):
        start_mount("reader", options=["--metrics-address=99999"])


def test_status_of_a_writer_and_of_the_url_list_all_leases(url, start_mount):
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=500ms"])
    reader = start_mount("reader")
    wait_until(lambda: len(get_status(writer.mountpoint)["leases"]) == 2)
    for target in (url, writer.mountpoint):
        leases = get_status(target)["leases"]
        roles = {int(lease["host"].rpartition(" ")[2]): lease["is_writer"] for lease in leases}
        assert roles == {writer.process.pid: True, reader.process.pid: False}
        text = run_successfully("status", target)
        assert re.search(rf"reader on .* pid {reader.process.pid}, .* renewed \d+ s ago", text)


@pytest.mark.usefixtures("writer_mount")
def test_status_has_the_cache_hit_rate(start_mount):
    reader = start_mount("reader")
    assert "hit rate" not in run_successfully("status", reader.mountpoint)
    (reader.latest / "data").read_bytes()
    cache = get_status(reader.mountpoint)["cache"]
    hit_count = cache["memory_hits"] + cache["disk_hits"]
    assert cache["hit_rate"] == pytest.approx(hit_count / (hit_count + cache["misses"]))


def test_status_of_the_url_reports_that_no_writer_is_running(url, writer_mount):
    assert "no writer is running" not in run_successfully("status", url)
    run_successfully("umount", writer_mount.mountpoint)
    wait_until(lambda: "no writer is running" in run_successfully("status", url))


def test_status_without_a_target_lists_live_and_dead_mounts(url, tmp_path):
    script = """
        cd "$2"
        "$0" status >empty.txt
        "$0" mount "$1" 'live é' --writer
        trap '"$0" unmount "live é"' EXIT
        "$0" mount "$1" dead --foreground &
        until [ -e dead/latest ]; do sleep 0.05; done
        kill -KILL $! && wait
        "$0" status >status.txt
        "$0" status --json
    """
    # The mounts of concurrent tests have another user id.
    command = ["unshare", "--map-user=54321", "--map-group=54321", "--keep-caps", "--mount"]
    command += ["sh", "-ec", script, get_pailfs_binary(), url, tmp_path]
    statuses = json.loads(run_program(*command))
    assert statuses.keys() == {f"{tmp_path}/live é", f"{tmp_path}/dead"}
    assert statuses[f"{tmp_path}/live é"]["state"] == "ok"
    assert "has died" in statuses[f"{tmp_path}/dead"]["error"]
    assert f"{tmp_path}/live é\nmount " in (tmp_path / "status.txt").read_text()
    assert "no pailfs mount" in (tmp_path / "empty.txt").read_text()


def test_closed_standard_error_keeps_the_exit_code(url):
    read_end, write_end = os.pipe()
    os.close(read_end)
    result = subprocess.run([get_pailfs_binary(), "status", url], stderr=write_end)
    os.close(write_end)
    assert result.returncode == 1


def test_status_of_a_paused_mount_times_out(writer_mount):
    writer_mount.pause()
    assert "did not answer" in run_expecting_error("status", writer_mount.mountpoint)


@pytest.mark.usefixtures("writer_mount")
@pytest.mark.parametrize("command", ["status", "gc", "verify", "snapshot list"])
def test_closed_standard_output_is_not_an_error(url, command):
    read_end, write_end = os.pipe()
    os.close(read_end)
    arguments = [get_pailfs_binary(), *command.split(), url, "--json"]
    result = subprocess.run(arguments, stdout=write_end, stderr=subprocess.PIPE, text=True)
    os.close(write_end)
    assert (result.returncode, result.stderr) == (0, "")


def test_health_fails_while_a_commit_is_overdue(start_mount):
    options = [*METRICS_OPTIONS, "--max-commit-age=2s"]
    writer = start_mount("writer", writer=True, options=options)
    mounts = [writer, start_mount("reader", options=options)]
    other_reader = start_mount("other", options=METRICS_OPTIONS)
    for mount in mounts:
        wait_until(lambda mount=mount: get_health_state(mount) == (503, "overdue"))
        assert "--max-commit-age is 2s" in get_health(mount)[1]["error"]
        assert get_metric(mount, "pailfs_state", 'state="overdue"') == 1
        assert get_metric(mount, "pailfs_last_commit_age_seconds") > 2
    assert get_health_state(other_reader) == (200, "ok")

    def is_healthy_after_commit(mount):
        write_file(writer.latest / "data", os.urandom(16))
        return get_health_state(mount) == (200, "ok")

    for mount in mounts:
        wait_until(lambda mount=mount: is_healthy_after_commit(mount))
