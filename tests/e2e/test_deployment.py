"""Mounts under a supervisor: the recipes in deploy/mount, SIGTERM, and `multiprocessing`."""

import configparser
import multiprocessing
import os
import pickle
import re
import shlex
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
import yaml

from e2e.commands import export_files, get_status, run_program, start_command
from e2e.support import is_mounted, wait_until, write_file
from testkit.mount import REPOSITORY_ROOT, get_pailfs_binary, run_pailfs

UNIT_PATH = REPOSITORY_ROOT / "deploy/mount/pailfs@.service"
INSTALLED_BINARY = "/usr/local/bin/pailfs"


def terminate_cleanly(process, mountpoint):
    process.terminate()
    assert process.wait(60) == 0
    assert not is_mounted(mountpoint)


@pytest.mark.requires("systemd-analyze")
def test_systemd_accepts_the_unit(tmp_path):
    path = tmp_path / "pailfs@shipments.service"
    path.write_text(UNIT_PATH.read_text().replace(INSTALLED_BINARY, str(get_pailfs_binary())))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    # An unknown directive or value is only a warning.
    assert result.returncode == 0 and path.name not in result.stderr, result.stderr


def build_unit_arguments(url, directory):
    """Returns the arguments of the unit's writer, with `directory` in place of the root."""
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(UNIT_PATH)
    command = unit["Service"]["ExecStart"].removeprefix(INSTALLED_BINARY)
    values = {"/mnt": directory, "%C": directory / "cache", "%S": directory / "state", "%i": "x"}
    for name, value in (values | {"${PAILFS_URL}": url, "$PAILFS_OPTIONS": "--writer"}).items():
        command = command.replace(name, shlex.quote(str(value)))
    (directory / "state/pailfs/x").mkdir(parents=True)
    return shlex.split(command)


def build_sidecar_arguments(url, directory):
    """Returns the arguments of the sidecar and of its probe, with `directory` as the root."""
    manifest = yaml.safe_load((REPOSITORY_ROOT / "deploy/mount/kubernetes.yaml").read_text())
    [sidecar] = manifest["spec"]["template"]["spec"]["initContainers"]

    def localize_arguments(arguments):
        arguments = [
            re.sub("/mnt|/var", str(directory), argument).replace("s3://bucket/shipments", url)
            for argument in arguments
        ]
        # Only root may use --allow-other without a change to /etc/fuse.conf.
        return [item for item in arguments if item != "--allow-other" or os.geteuid() == 0]

    (directory / "lib/pailfs").mkdir(parents=True)
    probe = sidecar["startupProbe"]["exec"]["command"][1:]
    return localize_arguments(sidecar["args"]), localize_arguments(probe)


def test_unit_command_notifies_when_ready(url, cleanup, monkeypatch, tmp_path):
    manager = cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
    manager.bind(str(tmp_path / "notify"))
    manager.settimeout(60)
    monkeypatch.setenv("NOTIFY_SOCKET", manager.getsockname())

    process = start_command(cleanup, *build_unit_arguments(url, tmp_path))
    assert [manager.recv(100), manager.recv(100)] == [b"STATUS=\n", b"READY=1\n"]
    write_file(tmp_path / "pailfs/x/latest/file", b"saved")
    terminate_cleanly(process, tmp_path / "pailfs/x")


@pytest.mark.parametrize("recipe", ["systemd", "kubernetes"])
def test_restarted_writer_resumes_only_if_it_was_not_replaced(
    url, start_mount, cleanup, tmp_path, recipe
):
    if recipe == "systemd":
        arguments = build_unit_arguments(url, tmp_path)
    else:
        arguments = [*build_sidecar_arguments(url, tmp_path)[0], "--writer"]
    mountpoint = Path(arguments[2])
    for _ in range(2):
        process = start_command(cleanup, *arguments)
        wait_until(lambda: run_pailfs("status", mountpoint).returncode == 0)
        write_file(mountpoint / "latest/file", b"saved")
        process.kill()
        process.wait()

    successor = start_mount("successor", writer=True)
    assert start_command(cleanup, *arguments).wait(30) == 3
    assert "RestartPreventExitStatus=3" in UNIT_PATH.read_text().splitlines()
    result = run_pailfs(*(argument for argument in arguments if argument != "--foreground"))
    assert result.returncode == 3 and "replaced by epoch 3" in result.stderr
    write_file(successor.latest / "file", b"not fenced")

    Path(re.search(r'delete "(.*)"', result.stderr)[1]).unlink()
    process = start_command(cleanup, *arguments)
    wait_until(lambda: run_pailfs("status", mountpoint).returncode == 0)
    assert (mountpoint / "latest/file").read_bytes() == b"not fenced"
    terminate_cleanly(process, mountpoint)


@pytest.mark.parametrize("missing_path", ["NOTIFY_SOCKET", "--writer-id-file"])
def test_writer_that_cannot_start_fences_no_one(url, start_mount, tmp_path, missing_path):
    live_writer, path = start_mount("live", writer=True), tmp_path / "missing/name"
    arguments = ["mount", url, tmp_path / "mount", "--writer", "--foreground"]
    if missing_path == "NOTIFY_SOCKET":
        result = run_pailfs(*arguments, environment={missing_path: str(path)})
    else:
        result = run_pailfs(*arguments, missing_path, path)
    assert result.returncode == 1 and missing_path in result.stderr
    write_file(live_writer.latest / "file", b"not fenced")


def test_sidecar_command_passes_its_startup_probe(writer, url, cleanup, tmp_path):
    arguments, probe = build_sidecar_arguments(url, tmp_path)
    mountpoint = tmp_path / "pailfs/shipments"
    mountpoint.mkdir(parents=True)
    assert run_pailfs(*probe).returncode != 0
    process = start_command(cleanup, *arguments)
    wait_until(lambda: run_pailfs(*probe).returncode == 0)
    assert (mountpoint / "latest/pailfs.duckdb").exists()
    terminate_cleanly(process, mountpoint)


@pytest.mark.parametrize("is_file_open", [False, True])
def test_terminated_writer_publishes_only_if_no_file_is_open(
    url, start_mount, cleanup, tmp_path, is_file_open
):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "file", b"saved")
    descriptor = os.open(mount.latest / "file", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b" unsynced")
    if not is_file_open:
        os.close(descriptor)
    terminate_cleanly(mount.process, mount.mountpoint)
    if is_file_open:
        with pytest.raises(OSError, match="not connected"):
            os.close(descriptor)
    assert get_status(url)["leases"] == []
    expected = b"saved" if is_file_open else b"saved unsynced"
    assert export_files(url, tmp_path / "export") == {"file": expected}


def test_terminated_reader_releases_its_lease_while_a_file_is_open(url, start_mount):
    write_file(start_mount("writer", writer=True).latest / "file", b"saved")
    mount = start_mount("reader")
    descriptor = os.open(mount.latest / "file", os.O_RDONLY)
    assert len(get_status(url)["leases"]) == 2
    terminate_cleanly(mount.process, mount.mountpoint)
    assert [lease["is_writer"] for lease in get_status(url)["leases"]] == [True]
    with pytest.raises(OSError, match="not connected"):
        os.read(descriptor, 5)
    with suppress(OSError):
        os.close(descriptor)


def test_reader_terminates_during_an_outage(store, writer, start_mount):
    mount = start_mount("reader")
    with store.add_rule("pause", client="reader") as rule:
        rule.wait_until_triggered()
        terminate_cleanly(mount.process, mount.mountpoint)


@pytest.mark.parametrize("start_method", multiprocessing.get_all_start_methods())
def test_pool_workers_share_one_mount(writer, url, tmp_path, start_method):
    (tmp_path / "pool.py").write_text("""if True:
        import multiprocessing, sys, pailfs
        from e2e.support import count_rows, get_daemon_pid

        def open_reader(url):
            global reader
            reader = pailfs.open_reader(url)

        def query(_):
            return count_rows(reader), get_daemon_pid(reader)

        if __name__ == "__main__":
            context = multiprocessing.get_context(sys.argv[2])
            with context.Pool(3, open_reader, [sys.argv[1]]) as pool:
                [(row_count, _)] = set(pool.map(query, range(300), chunksize=1))
            print(row_count)
    """)
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tests")}
    command = [sys.executable, tmp_path / "pool.py", url, start_method]
    assert run_program(*command, env=environment) == "1\n"
    wait_until(lambda: len(get_status(url)["leases"]) == 1)


def test_pickling_a_reader_names_the_alternative(writer, open_reader):
    with pytest.raises(TypeError, match="call open_reader in each worker"):
        pickle.dumps(open_reader())
