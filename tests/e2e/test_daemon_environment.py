"""What a daemon inherits from the process that starts it, and what it leaves behind."""

import os
import shutil
import sys
import threading

import duckdb
import pytest

import pailfs
from e2e.commands import run_program, run_successfully
from e2e.support import count_rows, wait_until
from e2e.test_credentials import STATIC_KEYS
from extension.attachments import attach_volume, get_status, pause_daemon
from testkit.store_processes import SECRET_KEY
from zinfandel.process import is_running

pytestmark = pytest.mark.usefixtures("writer")
CONFIG = {"allow_unsigned_extensions": True, "autoinstall_known_extensions": False, "threads": 1}


def attach_with_defaults(url):
    connection = duckdb.connect(config=CONFIG)
    connection.execute(f"LOAD '{pailfs.get_extension_path()}'")
    return connection.execute(f"ATTACH 'pailfs:{url}' AS db; USE db")


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_last_detach_returns_after_the_daemon_has_stopped_writing(url, writer, tmp_path, is_writer):
    writer.close()
    directory = tmp_path / "cache"
    with attach_volume(url, directory, writer=is_writer) as connection:
        pid = get_status(connection)["daemon"]["pid"]
        connection.execute("USE memory; DETACH db")
        shutil.rmtree(directory)
        wait_until(lambda: not is_running(pid))
    assert not directory.exists()


def test_daemon_outlives_the_reader_that_started_it(url, tmp_path):
    first_reader = attach_volume(url, tmp_path / "cache")
    pid = get_status(first_reader)["daemon"]["pid"]
    with attach_volume(url, tmp_path / "cache") as second_reader:
        first_reader.close()
        assert count_rows(second_reader) == 1
        assert get_status(second_reader)["daemon"]["pid"] == pid


def test_paused_daemon_blocks_no_close(url, tmp_path):
    reader = attach_volume(url, tmp_path / "cache")
    pid = get_status(reader)["daemon"]["pid"]
    with pause_daemon(reader):
        reader.close()
    wait_until(lambda: not is_running(pid))


@pytest.mark.parametrize("has_temporary_directory", [True, False])
def test_unwritable_home(url, tmp_path, monkeypatch, has_temporary_directory):
    monkeypatch.delenv("XDG_CACHE_HOME")
    # Not even root can create a directory below a device.
    monkeypatch.setenv("HOME", os.devnull)
    monkeypatch.setenv("TMPDIR", str(tmp_path) if has_temporary_directory else os.devnull)
    with attach_with_defaults(url) as reader:
        assert count_rows(reader) == 1
    assert (tmp_path / f"pailfs-{os.geteuid()}/chunks").is_dir() == has_temporary_directory


def test_relative_credentials_file_is_reloaded(store, url, writer, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", "keys")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    path = tmp_path / "keys"
    path.write_text(f"[default]\n{STATIC_KEYS}")
    with attach_volume(url, tmp_path / "cache") as reader:
        # The refusal makes the daemon load the file again, which now has a wrong key.
        path.write_text(f"[default]\n{STATIC_KEYS.replace(SECRET_KEY, 'wrong')}")
        with store.add_rule("error", client="reader", status=403, count=1):
            wait_until(lambda: "SignatureDoesNotMatch" in str(get_status(reader)))
        path.write_text(f"[default]\n{STATIC_KEYS}")
        writer.execute("INSERT INTO items VALUES (1)")
        wait_until(lambda: count_rows(reader) == 2)


def test_daemon_has_the_cpus_of_the_process_and_not_of_a_pinned_thread(url, tmp_path):
    cpus, daemon_cpus = os.sched_getaffinity(0), []

    def attach_on_one_cpu():
        os.sched_setaffinity(0, [min(cpus)])
        with attach_volume(url, tmp_path / "cache") as reader:
            daemon_cpus.append(os.sched_getaffinity(get_status(reader)["daemon"]["pid"]))

    thread = threading.Thread(target=attach_on_one_cpu)
    thread.start()
    thread.join()
    assert daemon_cpus == [cpus]


@pytest.mark.parametrize(
    "option", ["--foreground", "--allow-other", "--writer-id-file=id", "--help", "--unknown"]
)
def test_mount_option_without_an_effect_is_refused_by_name(url, tmp_path, option):
    with pytest.raises(duckdb.Error, match=option.partition("=")[0]):
        attach_volume(url, tmp_path / "cache", mount_options=option)


def test_installed_extension_loads_by_name_and_finds_the_binary(url, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    for _ in range(2):
        assert str(tmp_path / ".duckdb/extensions") in run_successfully("install-extension")
    source = (
        f"import duckdb; connection = duckdb.connect('pailfs:{url}', config={CONFIG}); "
        "assert connection.execute('FROM items').fetchall() == [(0,)]"
    )
    environment = {name: value for name, value in os.environ.items() if name != "PAILFS_BINARY"}
    run_program(sys.executable, "-c", source, env=environment | {"PATH": os.devnull})
