"""Daemons that the Python package starts: sharing, exit, recovery and fork."""

import os
import shutil
import signal
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.support import (
    count_rows,
    get_daemon_pid,
    wait_until,
)
from testkit.mount import get_pailfs_binary, pause_process
from zinfandel.process import is_running


def test_concurrent_readers_share_one_mount_until_the_last_exits(writer, start_python):
    source = """
        print("ready")
        input()
        reader = pailfs.open_reader(url + "/" * (os.getpid() % 2))
        print(get_daemon_pid(reader))
        for _ in sys.stdin:
            print(count_rows(reader, max_staleness=0), get_daemon_pid(reader))
    """
    processes = [start_python(source) for _ in range(5)]
    assert [process.read_line() for process in processes] == ["ready"] * 5
    for process in processes:
        process.send_line()
    [pid] = {process.read_line() for process in processes}
    for index, process in enumerate(processes, start=1):
        writer.execute("INSERT INTO items VALUES (?)", [index])
        process.send_line()
        assert process.read_line() == f"{index + 1} {pid}"
        process.kill()
    wait_until(lambda: not is_running(pid))


def test_different_settings_do_not_share_a_mount(writer, open_reader, monkeypatch, tmp_path):
    pid = get_daemon_pid(open_reader())
    assert get_daemon_pid(open_reader(config={"threads": 1})) == pid
    assert get_daemon_pid(open_reader(cache_directory=tmp_path / "other")) != pid
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "incorrect")
    with pytest.raises(pailfs.MountError):
        open_reader()


@pytest.mark.parametrize("delay", [0.9, 1.0, 1.1])
def test_reader_opens_while_the_previous_mount_exits(writer, start_python, delay):
    process = start_python(f"""
        for _ in range(4):
            with pailfs.open_reader(url) as reader:
                print(count_rows(reader))
            time.sleep({delay})
    """)
    assert [process.read_line() for _ in range(4)] == ["1"] * 4


@pytest.mark.parametrize("has_checkpointed", [False, True])
def test_readers_recover_from_a_killed_mount(writer, open_reader, has_checkpointed):
    """An open cursor continues on its own snapshot, which the new daemon reopens."""
    writer.execute("INSERT INTO items FROM range(1, 500_000)").checkpoint()
    readers = [open_reader(), open_reader()]
    pid = get_daemon_pid(readers[0])
    cursor = open_reader().cursor()
    pause_process(pid)
    if has_checkpointed:
        writer.execute("CREATE TABLE other AS FROM range(3)").checkpoint()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid))
    query, expected = "SELECT sum(id) FROM items", [(sum(range(500_000)),)]
    for reader in readers:
        assert reader.execute(query).fetchall() == expected
    assert cursor.execute(query).fetchall() == expected
    assert cursor.execute("SHOW TABLES").fetchall() == [("items",)]
    writer.execute("INSERT INTO items VALUES (-1)")
    assert [count_rows(reader, min_version=writer.version) for reader in readers] == [500_001] * 2
    assert get_daemon_pid(readers[0]) == get_daemon_pid(readers[1]) != pid


def test_reader_recovers_when_the_daemon_is_killed_during_an_open(writer, open_reader):
    pid = get_daemon_pid(open_reader())

    def kill_daemon(_):
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not is_running(pid))

    reader = open_reader(prepare_instance=kill_daemon)
    assert count_rows(reader) == 1
    assert get_daemon_pid(reader) != pid


def test_writer_reports_a_killed_mount(writer, open_reader):
    pid = get_daemon_pid(writer)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid))
    with pytest.raises(duckdb.Error, match="daemon process has exited"):
        writer.execute("INSERT INTO items VALUES (1)")
    writer.close()
    assert count_rows(open_reader()) == 1


@pytest.mark.parametrize("ending", ["writer.close()", "sys.exit()", "os.kill(os.getpid(), 9)"])
def test_writer_mount_ends_with_its_process(start_python, open_reader, ending):
    process = start_python(f"""
        writer = pailfs.open_writer(url)
        writer.execute("CREATE TABLE items AS FROM range(3)")
        print(get_daemon_pid(writer))
        {ending}
    """)
    pid = process.read_line()
    assert process.wait(60) == (-9 if "kill" in ending else 0)
    wait_until(lambda: not is_running(pid))
    assert count_rows(open_reader()) == 3


@pytest.mark.parametrize("hook", [None, "lambda root: time.sleep(0.1)"])
def test_reader_works_in_forked_children_while_it_advances(start_python, hook):
    process = start_python(f"""
        import multiprocessing
        writer = pailfs.open_writer(url).execute("CREATE TABLE items (id BIGINT)")
        reader = pailfs.open_reader(url, prepare_instance={hook})

        def query(version):
            return count_rows(reader, min_version=version), get_daemon_pid(reader)

        for index in range(1, 9):
            writer.execute("INSERT INTO items VALUES (?)", [index])
            with multiprocessing.get_context("fork").Pool(2) as pool:
                results = pool.map(query, [writer.version] * 4)
            assert set(results) == {{(index, get_daemon_pid(reader))}}
        print(count_rows(reader, min_version=writer.version))
    """)
    assert process.read_line() == "8"
    assert process.wait(60) == 0


def test_child_cannot_use_or_close_the_parents_connections(start_python, open_reader):
    process = start_python("""
        import duckdb, pytest
        writer = pailfs.open_writer(url).execute("CREATE TABLE items AS SELECT 0 AS id")
        reader = pailfs.open_reader(url)
        cursor = reader.cursor()
        version = writer.begin().execute("INSERT INTO items VALUES (1)").version
        if os.fork() == 0:
            for connection in (writer, cursor):
                with pytest.raises(duckdb.ConnectionException, match="before a fork"):
                    connection.execute("SELECT 1")
                connection.close()
            reader.close()
            sys.exit(0)
        print(os.wait()[1], writer.version == version, count_rows(cursor), count_rows(reader))
        writer.commit()
    """)
    assert process.read_line() == "0 True 1 1"
    assert process.wait(60) == 0
    assert count_rows(open_reader()) == 2


def test_child_holds_no_mount_or_snapshot_of_its_parent(start_python):
    process = start_python("""
        writer = pailfs.open_writer(url).execute("CREATE TABLE items (id BIGINT)")
        reader = pailfs.open_reader(url)
        print(get_daemon_pid(writer), get_daemon_pid(reader))
        if os.fork() == 0:
            print(os.getpid())
        sys.stdin.read()
    """)
    daemon_pids = process.read_line().split()
    child_pid = process.read_line()
    assert all(map(is_running, daemon_pids))
    process.kill()
    wait_until(lambda: not any(map(is_running, daemon_pids)))
    assert is_running(child_pid)


def test_process_that_adopts_orphans_reaps_only_its_daemons(writer, start_python):
    """A subreaper adopts orphans as process 1 of a container does."""
    process = start_python("""
        import ctypes, subprocess
        PR_SET_CHILD_SUBREAPER = 36
        assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
        own_child = subprocess.Popen(["false"])
        for _ in range(2):
            with pailfs.open_reader(url) as first, pailfs.open_reader(url) as second:
                assert count_rows(first) == count_rows(second) == 1
        print(own_child.wait())

        def has_no_child():
            try:
                os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            except ChildProcessError:
                return True

        print(wait_until(has_no_child))
    """)
    assert [process.read_line(), process.read_line()] == ["1", "True"]


def test_running_process_keeps_its_binary_through_an_upgrade(
    writer, start_python, monkeypatch, tmp_path
):
    binary = tmp_path / "bin/pailfs"
    binary.parent.mkdir()
    shutil.copy(get_pailfs_binary(), binary)
    shutil.copy(pailfs.get_extension_path(), binary.parent)
    monkeypatch.setenv("PAILFS_BINARY", str(binary))
    process = start_python("""
        pailfs.open_reader(url).close()
        print("ready")
        input()
        reader = pailfs.open_reader(url)
        print(get_daemon_pid(reader))
        input()
        print(count_rows(reader, max_staleness=0))
    """)
    assert process.read_line() == "ready"
    binary.unlink()
    shutil.copy(shutil.which("false"), binary)
    process.send_line()
    pid = int(process.read_line())
    assert Path(f"/proc/{pid}/comm").read_text() == "pailfs\n"
    os.kill(pid, signal.SIGKILL)
    writer.execute("INSERT INTO items VALUES (1)")
    process.send_line()
    assert process.read_line() == "2"
