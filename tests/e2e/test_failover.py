"""Standbys and `if_active`. tools/simulation checks the timeouts, on a simulated clock."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

import pailfs
from e2e.commands import get_status, run_expecting_error, run_successfully, start_command
from e2e.support import (
    count_rows,
    find_mount_processes,
    get_daemon_pid,
    is_mounted,
    wait_until,
    write_file,
)
from extension.attachments import attach_volume
from testkit.mount import get_previous_release_binary

# A standby polls twice a second, so these polls outlast its timeout of 6 s.
POLLS_BEYOND_TIMEOUT = 16
STANDBY_SOURCE = """
    os.environ["AWS_ENDPOINT_URL"] = {endpoint!r}
    import signal
    # A shell's background job inherits an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        writer = pailfs.open_writer(url, if_active="wait", cache_directory={cache_directory!r})
    except (KeyboardInterrupt, SystemExit) as error:
        print(type(error).__name__)
    else:
        writer.execute("INSERT INTO items SELECT max(id) + 1 FROM items")
        print(count_rows(writer))
        input()
        writer.close()
    input()
"""


def count_polls(store, name):
    return store.count_requests(client=name, operation="GetObject", key_contains="heartbeat")


def wait_for_polls(store, *names, poll_count=2):
    expected_counts = {name: count_polls(store, name) + poll_count for name in names}
    wait_until(lambda: all(count_polls(store, name) >= expected_counts[name] for name in names))


def get_writer_name(store, *names):
    """Returns the one of `names` that has sent the only successful PUT of the manifest."""
    filters = {"operation": "PutObject", "key_contains": "manifest", "status": 200}
    [name] = wait_until(lambda: [n for n in names if store.count_requests(client=n, **filters)])
    return name


@pytest.fixture
def start_standby(store, start_python, tmp_path):
    """Starts a process that waits, adds a row, prints the row count, and closes on a line."""

    def start(name):
        arguments = {"endpoint": store.get_endpoint(name), "cache_directory": str(tmp_path / name)}
        return start_python(STANDBY_SOURCE.format(**arguments))

    return start


def test_one_standby_replaces_a_killed_writer_and_the_other_a_closed_one(
    store, url, writer, start_standby
):
    standbys = {name: start_standby(name) for name in ("first", "second")}
    wait_for_polls(store, *standbys, poll_count=POLLS_BEYOND_TIMEOUT)
    assert get_status(url)["epoch"] == 1
    writer.execute("INSERT INTO items VALUES (1)")
    os.kill(get_daemon_pid(writer), signal.SIGKILL)

    winner = standbys.pop(get_writer_name(store, *standbys))
    [(loser_name, loser)] = standbys.items()
    assert winner.read_line() == "3"
    wait_for_polls(store, loser_name, poll_count=6)
    assert get_status(url)["epoch"] == 2
    winner.send_line()
    assert loser.read_line() == "4"
    assert get_status(url)["epoch"] == 3


def test_standby_stays_behind_the_writer_through_an_outage(store, url, writer, start_standby):
    standby = start_standby("standby")
    wait_until(lambda: "volume/heartbeat" in store.list_objects())
    # The standby's reads succeed and show no heartbeat, for longer than its timeout.
    with store.add_rule("error", method="PUT", status=500):
        wait_for_polls(store, "standby", poll_count=6)
    wait_for_polls(store, "standby", poll_count=4)
    assert get_status(url)["epoch"] == 1
    writer.close()
    assert standby.read_line() == "2"


def test_standby_downloads_the_wal_before_it_takes_over(store, writer, start_standby):
    standby = start_standby("standby")
    wait_for_polls(store, "standby")
    writer.execute("CREATE TABLE hashes (low UBIGINT, high UBIGINT)")
    # Each commit has 1.6 MB, and so is too large to travel inside the manifest.
    for _ in range(3):
        writer.execute(
            "INSERT INTO hashes SELECT hash(random()), hash(random()) FROM range(100_000)"
        )

    def count_downloaded_bytes(**filters):
        filters |= {"client": "standby", "operation": "GetObject", "key_contains": "logs/"}
        return sum(row.response_bytes for row in store.get_counters(**filters))

    wait_until(lambda: count_downloaded_bytes() > 4_500_000)
    os.kill(get_daemon_pid(writer), signal.SIGKILL)
    assert standby.read_line() == "2"
    assert count_downloaded_bytes(is_duplicate=False) < 6_000_000


def test_error_names_the_live_writer_on_each_route(url, writer, tmp_path):
    host = f"{os.uname().nodename} pid {get_daemon_pid(writer)}"
    with pytest.raises(pailfs.WriterActiveError, match=host):
        pailfs.open_writer(url, if_active="error")
    with pytest.raises(duckdb.IOException, match=f"writer active: .*{host}"):
        attach_volume(url, tmp_path / "sql", writer="true", if_active="Error")
    mountpoint = tmp_path / "mount"
    assert host in run_expecting_error("mount", url, mountpoint, "--writer", "--if-active=error")
    assert not is_mounted(mountpoint)
    writer.execute("INSERT INTO items VALUES (1)")
    writer.close()
    with pailfs.open_writer(url, if_active="error") as successor:
        assert count_rows(successor) == 2


@pytest.mark.parametrize("is_empty", [True, False], ids=["empty", "closed"])
def test_simultaneous_starts_open_one_writer(store, url, open_writer, monkeypatch, is_empty):
    if not is_empty:
        open_writer().close()
    with ThreadPoolExecutor() as pool:
        # Both have found the volume free when their PUTs arrive.
        attempts = []
        for name in ("first", "second"):
            rule = store.add_rule("pause", client=name, method="PUT", key_contains="manifest")
            monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint(name))
            attempts.append(pool.submit(open_writer, if_active="error"))
            rule.wait_until_triggered()
        store.release_all_rules()
        errors = [attempt.exception() for attempt in attempts]
    assert {type(error) for error in errors} == {type(None), pailfs.WriterActiveError}
    attempts[errors.index(None)].result().execute("CREATE TABLE items (id INTEGER)")
    assert get_status(url)["epoch"] == (1 if is_empty else 2)


@pytest.mark.parametrize("route", ["extension", "mount", "command"])
def test_writer_that_commits_and_closes_during_the_check_is_not_reported(
    store, url, writer, open_writer, start_mount, monkeypatch, route
):
    run_successfully("snapshot", "create", url, "old")
    open_successor = {
        "extension": lambda: open_writer(if_active="error"),
        "mount": lambda: start_mount("successor", writer=True, options=["--if-active=error"]),
        "command": lambda: run_successfully("restore", url, "old"),
    }[route]
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("successor"))
    rule = store.add_rule("pause", client="successor", method="GET", key_contains="heartbeat")
    with ThreadPoolExecutor() as pool, rule:
        attempt = pool.submit(open_successor)
        rule.wait_until_triggered()
        writer.execute("INSERT INTO items VALUES (1)")
        writer.close()
    attempt.result()
    assert get_status(url)["epoch"] == 2


def test_standby_that_loses_the_creation_of_a_volume_waits(store, url, open_writer, start_standby):
    with store.add_rule("pause", client="standby", method="PUT", key_contains="manifest") as rule:
        standby = start_standby("standby")
        rule.wait_until_triggered()
        writer = open_writer(database="other.duckdb", if_active="wait")
    wait_for_polls(store, "standby")
    writer.execute("CREATE TABLE items AS SELECT 0 AS id")
    writer.close()
    assert standby.read_line() == "2"


@pytest.mark.parametrize(
    ("signal_number", "expected"),
    [(signal.SIGINT, "KeyboardInterrupt"), (signal.SIGTERM, "SystemExit")],
)
def test_signal_handler_ends_the_wait(
    store, url, writer, start_standby, tmp_path, signal_number, expected
):
    standby = start_standby("standby")
    wait_for_polls(store, "standby")
    standby.send_signal(signal_number)
    assert standby.read_line() == expected
    wait_until(lambda: not find_mount_processes(tmp_path / "standby"))
    assert len(get_status(url)["leases"]) == 1


def test_standby_with_a_wrong_option_fails_before_it_waits(url, writer):
    with pytest.raises(pailfs.MountError, match="if_active must be fence, wait or error"):
        pailfs.open_writer(url, if_active="standby")
    config, key = {"force_mbedtls_unsafe": "true"}, {"encryption_key": "key"}
    with pytest.raises(duckdb.Error, match="not encrypted"):
        pailfs.open_writer(url, if_active="wait", config=config, attach_options=key)


def test_mount_waits_unmounted_and_then_takes_over(store, url, start_mount, cleanup, tmp_path):
    first = start_mount("first", writer=True)
    write_file(first.latest / "file", b"first")
    with ThreadPoolExecutor() as pool:
        options = ["--if-active=wait", f"--writer-id-file={tmp_path / 'id'}"]
        (tmp_path / "id").write_text("0123456789abcdef")
        second = pool.submit(start_mount, "second", writer=True, options=options)
        wait_for_polls(store, "second")
        assert not is_mounted(tmp_path / "second")
        first.unmount()
        assert (second.result().latest / "file").read_bytes() == b"first"
    write_file(second.result().latest / "file", b"second")
    assert len(get_status(url)["leases"]) == 1


@pytest.mark.parametrize("options", [["--foreground"], []], ids=["foreground", "background"])
def test_terminated_mount_command_leaves_no_standby(store, url, writer, cleanup, tmp_path, options):
    mountpoint = tmp_path / "mount"
    arguments = ["mount", url, mountpoint, "--writer", "--if-active=wait", *options]
    process = start_command(cleanup, *arguments)
    wait_for_polls(store, "default")
    process.terminate()
    wait_until(lambda: not find_mount_processes(mountpoint))
    assert len(get_status(url)["leases"]) == 1


@pytest.mark.requires("previous-release")
def test_standby_follows_the_lease_of_a_writer_without_heartbeats(store, url, start_mount):
    previous = start_mount("previous", writer=True, binary=get_previous_release_binary())
    write_file(previous.latest / "file", b"previous")
    with pytest.raises(pailfs.WriterActiveError, match=f"pid {previous.pid}"):
        pailfs.open_writer(url, if_active="error")
    with ThreadPoolExecutor() as pool:
        standby = pool.submit(start_mount, "standby", writer=True, options=["--if-active=wait"])
        wait_for_polls(store, "standby", poll_count=POLLS_BEYOND_TIMEOUT)
        assert get_status(url)["epoch"] == 1
        previous.unmount()
        assert (standby.result().latest / "file").read_bytes() == b"previous"
    # The volume still has format 1, and its new writer sends heartbeats.
    with pytest.raises(pailfs.WriterActiveError, match="has it open with epoch 2"):
        pailfs.open_writer(url, if_active="error")
