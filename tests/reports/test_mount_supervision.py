"""The clients of a paused or dead writer mount, and their forks, neither answer nor commit."""

import os
import select
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from e2e.commands import start_command, start_program
from e2e.support import wait_until
from extension.clients import BASE_CONFIG
from reports.sql_client import QueryError
from reports.test_mount_sharing import mount, run_and_close  # noqa: F401
from testkit.mount import get_pailfs_binary, read_status

# ruff: noqa: F811
CONFIRMATION_VALIDITY_SECONDS = 14
CREATE_ITEMS = "SET enable_progress_bar = false; CREATE TABLE items AS SELECT 1 AS id"


def is_stopped(pid):
    return "T (stopped)" in Path(f"/proc/{pid}/status").read_text()


def find_supervisors(mount):
    pids = set()
    for path in Path("/proc").iterdir():
        with suppress(OSError):
            is_child = f"\nPPid:\t{mount.pid}\n".encode() in (path / "status").read_bytes()
            if is_child and b"supervise-clients" in (path / "cmdline").read_bytes():
                pids.add(int(path.name))
    return pids


@pytest.fixture
def watch_exit(cleanup):
    """Returns a function that tells whether the process `pid` exits within a timeout."""

    def watch(pid):
        cleanup.callback(os.close, descriptor := os.pidfd_open(pid))
        return lambda timeout: bool(select.select([descriptor], [], [], timeout)[0])

    return watch


@pytest.fixture
def forked_client(mount, start_python):
    """A client, and the process id of its fork, which makes no request."""
    client = start_python(f"""
        import duckdb
        connection = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG})
        connection.execute("{CREATE_ITEMS}")
        if pid := os.fork():
            print(pid)
        sys.stdin.read()
        os._exit(0)
    """)
    yield client, int(client.read_line())
    mount.kill()


@pytest.mark.parametrize("event", ["killed", "terminated", "fenced", "forced_unmount"])
def test_client_and_its_idle_fork_end_with_their_mount(
    mount, start_mount, forked_client, watch_exit, event
):
    client, fork_pid = forked_client
    wait_for_fork = watch_exit(fork_pid)
    if event == "fenced":
        start_mount("successor", writer=True)
    elif event == "forced_unmount":
        if os.geteuid() != 0:
            pytest.skip("umount requires root")
        mount.pause()
        os.waitid(os.P_PID, mount.pid, os.WSTOPPED)
        # This aborts the FUSE connection, and then fails because a file is open.
        subprocess.run(["umount", "--force", "--no-canonicalize", mount.mountpoint], timeout=60)
    else:
        mount.process.send_signal(signal.SIGKILL if event == "killed" else signal.SIGTERM)
    assert client.wait(60) == -signal.SIGKILL
    assert wait_for_fork(60)


def test_fork_sees_no_error_of_a_dead_mount(mount, start_python, start_client):
    run_and_close(start_client(), mount.latest, CREATE_ITEMS)
    client = start_python(f"""
        descriptor = os.open("{mount.latest}/x.duckdb", os.O_RDWR)
        try:
            if os.fork() == 0:
                while True:
                    os.pread(descriptor, 1, 0)
        except OSError as error:
            print(error)
    """)
    assert client.wait(60) == 0
    mount.kill()
    assert client.communicate(timeout=60)[0] == b""


@pytest.mark.parametrize("has_takeover", [False, True])
def test_clients_of_a_paused_mount_are_stopped(mount, start_mount, forked_client, has_takeover):
    client, fork_pid = forked_client
    mount.pause()
    if has_takeover:
        start_mount("successor", writer=True)
    wait_until(lambda: is_stopped(client.pid) and is_stopped(fork_pid))
    mount.resume()
    if has_takeover:
        assert client.wait(60) == -signal.SIGKILL
    else:
        wait_until(lambda: not is_stopped(client.pid) and not is_stopped(fork_pid))
        assert client.poll() is None


@contextmanager
def freeze_mount(mount):
    """Stops `mount` and its supervisor, like the freezer of their container."""
    [pid] = find_supervisors(mount)
    supervisor = os.pidfd_open(pid)
    try:
        mount.pause()
        signal.pidfd_send_signal(supervisor, signal.SIGSTOP)
        wait_until(lambda: is_stopped(mount.pid) and is_stopped(pid))
        yield
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(supervisor, signal.SIGCONT)
        os.close(supervisor)
        mount.resume()


@pytest.mark.parametrize("has_takeover", [False, True])
def test_client_is_stopped_while_the_supervisor_is_frozen_too(
    mount, start_mount, start_client, has_takeover
):
    client, other_client = start_client().open_database(mount.latest), start_client()
    client.run_query(CREATE_ITEMS)
    other_client.run_query(f"ATTACH '{mount.latest}/other.duckdb'; DETACH other")
    with freeze_mount(mount):
        if has_takeover:
            start_mount("successor", writer=True)
        wait_until(lambda: is_stopped(client.pid))
        assert other_client.run_query("SELECT 1") == [(1,)]
    if has_takeover:
        assert client.wait(60) == -signal.SIGKILL
    else:
        assert client.run_query("INSERT INTO items VALUES (2)") == [(1,)]


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount and runuser require root")
@pytest.mark.parametrize("has_takeover", [False, True])
def test_launched_client_on_a_bind_mount_is_stopped_and_then_ends(
    mount, start_mount, cleanup, tmp_path, has_takeover
):
    """`runuser` stops itself with its child. The bind mount hides the writer's directory."""
    (directory := tmp_path / "bound").mkdir()
    source = f"""if True:
        import os, signal, subprocess
        # A handler could run on one of DuckDB's threads, and would not wake the main one.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
        import duckdb
        subprocess.run(["mount", "--bind", "{mount.latest}", "{directory}"], check=True)
        connection = duckdb.connect("{directory}/x.duckdb", config={BASE_CONFIG})
        if pid := os.fork():
            print(os.getpid(), pid, flush=True)
        signal.sigwait([signal.SIGCONT])
        os._exit(0)
    """
    command = ["unshare", "--mount", "runuser", "-u", "root", "--", sys.executable, "-c", source]
    launcher = start_program(cleanup, *command)
    cleanup.callback(mount.kill)
    pids = [launcher.pid, *map(int, launcher.stdout.readline().split())]
    mount.pause()
    paused_at = time.monotonic()
    if has_takeover:
        start_mount("successor", writer=True)
    wait_until(lambda: all(map(is_stopped, pids)))
    # The mount can have a later confirmation than its last heartbeat, which is valid until then.
    time.sleep(max(0, paused_at + CONFIRMATION_VALIDITY_SECONDS - time.monotonic()))
    assert all(map(is_stopped, pids))
    mount.resume()
    assert launcher.wait(60) == (128 + signal.SIGKILL if has_takeover else 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="runuser requires root")
def test_launcher_ends_if_the_supervisor_and_then_the_mount_are_killed(mount, cleanup):
    source = f"""if True:
        import signal, duckdb
        connection = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG})
        print("opened", flush=True)
        signal.pause()
    """
    launcher = start_program(cleanup, "runuser", "-u", "root", "--", sys.executable, "-c", source)
    cleanup.callback(mount.kill)
    assert launcher.stdout.readline() == "opened\n"
    [supervisor_pid] = find_supervisors(mount)
    mount.pause()
    os.waitid(os.P_PID, mount.pid, os.WSTOPPED)
    os.kill(supervisor_pid, signal.SIGKILL)
    wait_until(lambda: is_stopped(launcher.pid))
    mount.kill()
    assert launcher.wait(30) == 128 + signal.SIGKILL


def test_killed_supervisor_is_replaced(mount, forked_client):
    [pid] = find_supervisors(mount)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_supervisors(mount) - {pid})
    assert forked_client[0].poll() is None
    wait_until(lambda: not is_stopped(forked_client[0].pid))


def test_idle_fork_is_killed_only_for_a_recovery(mount, forked_client, start_client, watch_exit):
    client, fork_pid = forked_client
    wait_for_fork = watch_exit(fork_pid)
    (mount.latest / "x.duckdb").read_bytes()
    client.kill()
    client.wait(60)
    assert not wait_for_fork(0)
    assert run_and_close(start_client(), mount.latest, "FROM items") == [(1,)]
    assert wait_for_fork(60)


@pytest.mark.parametrize("handler", ["signal.SIG_DFL", "print"])
def test_sigterm_of_run_ends_its_stopped_client_in_an_outage(
    store, url, cleanup, watch_exit, handler
):
    source = f"""if True:
        import os, signal, time, duckdb
        signal.signal(signal.SIGTERM, {handler})
        path = os.environ["PAILFS_DIRECTORY"] + "/x.duckdb"
        connection = duckdb.connect(path, config={BASE_CONFIG}).execute("{CREATE_ITEMS}")
        print(os.getpid(), flush=True)
        time.sleep(300)
    """
    process = start_command(cleanup, "run", url, "--writer", "--", sys.executable, "-c", source)
    wait_for_client = watch_exit(pid := int(process.stdout.readline()))
    with store.add_rule("reset"):
        wait_until(lambda: is_stopped(pid))
        process.terminate()
        assert wait_for_client(30)
    assert process.wait(120) == 128 + signal.SIGKILL


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user id")
def test_client_that_a_dead_mount_could_not_kill_is_refused(url, cleanup, start_client, tmp_path):
    """`CAP_KILL` permits the signal of a running mount, but not that of its pipe."""
    capabilities, mountpoint = "+kill,+sys_admin,+dac_override", tmp_path / "mount"
    command = ["setpriv", "--reuid=65534", f"--inh-caps={capabilities}"]
    command += [f"--ambient-caps={capabilities}", get_pailfs_binary(), "mount", url, mountpoint]
    options = ["--writer", "--foreground", "--allow-other", "--cache-size=0"]
    process = start_program(cleanup, *command, *options)
    try:
        wait_until((mountpoint / "latest").exists)
        with pytest.raises(QueryError, match="Operation not permitted"):
            start_client().open_database(mountpoint / "latest")
        assert "belongs to another user" in read_status(mountpoint)["error"]
    finally:
        process.terminate()
        process.wait(60)
