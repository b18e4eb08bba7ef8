"""What an attachment leaves in its process: after a fork, after a close, and for other copies."""

import shutil
import subprocess
import sys

import duckdb
import pytest

import pailfs
from e2e.support import wait_until
from extension.attachments import create_attach_function  # noqa: F401
from extension.clients import BASE_CONFIG
from extension.test_fault_replays import attach_reader, block_replay, key_writer  # noqa: F401
from pailfs.extension import get_binary_path


@pytest.mark.parametrize("is_writer", [False, True])
@pytest.mark.parametrize("statement", ["connection.close()", "pass"])
def test_forked_child_of_an_idle_attachment_exits_normally(
    writer, start_python, tmp_path, is_writer, statement
):
    writer.close()
    process = start_python(f"""
        from extension.attachments import *
        connection = attach_volume(url, {str(tmp_path / "cache")!r}, writer={is_writer})
        if (pid := os.fork()) == 0:
            {statement}
            sys.exit(7)
        print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), fetch_row(connection, "FROM items"))
    """)
    assert process.read_line() == "7 (0,)"


def test_child_that_is_forked_during_a_commit_gets_its_sigint(store, start_python, tmp_path):
    process = start_python(f"""
        import signal, threading
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        writer = attach_volume(url, {str(tmp_path / "cache")!r}, writer=True)
        writer.execute("CREATE TABLE items (id INT)")

        def fork_child():
            input()
            if (pid := os.fork()) == 0:
                try:
                    signal.raise_signal(signal.SIGINT)
                except KeyboardInterrupt:
                    os._exit(7)
                os._exit(0)
            print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))

        print("ready")
        input()
        threading.Thread(target=fork_child).start()
        writer.execute("INSERT INTO items VALUES (1)")
    """)
    assert process.read_line() == "ready"
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_line()
        assert process.read_line() == "7"


def test_close_during_a_blocked_replay_unlocks_local_files(store, attach, key_writer, tmp_path):  # noqa: F811
    """The cancelled replay logs nothing: the CLI's log storage crashes after the shell's end."""
    path, log_path = tmp_path / "local.duckdb", tmp_path / "log.csv"
    source = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"

    def is_unlocked():
        command = [sys.executable, "-c", source, path]
        return subprocess.run(command, capture_output=True).returncode == 0

    reader = attach_reader(attach).execute(f"ATTACH '{path}' AS scratch")
    reader.execute(
        f"CALL enable_logging(level = 'warning', storage_path = '{log_path}', "
        "storage_buffer_size = 0); SELECT write_log('before the close', level := 'warning')"
    ).fetchall()
    assert not is_unlocked()
    with block_replay(store, key_writer):
        [(version,)] = key_writer.execute("SELECT pailfs_version('db')").fetchall()
        # The daemon's own reads can trigger the rule before the replay has begun.
        reader.execute("SET max_execution_time = 2000")
        with pytest.raises(duckdb.Error, match=r"execution.time"):
            reader.execute(f"SELECT pailfs_wait_for_version('db', {version})").fetchall()
        reader.close()
        wait_until(is_unlocked, timeout=20)
    log = log_path.read_text()
    assert "before the close" in log and "advancing the reader" not in log


def test_other_copy_of_the_extension_does_not_take_a_volume_back(
    url, start_python, monkeypatch, tmp_path
):
    def attach_writer(path):
        connection = duckdb.connect(config=BASE_CONFIG | {"allow_unsigned_extensions": True})
        return connection.execute(f"LOAD '{path}'; ATTACH 'pailfs:{url}?writer=true' AS db")

    monkeypatch.setenv("PAILFS_BINARY", str(get_binary_path()))
    original = pailfs.get_extension_path()
    copy = shutil.copy(original, tmp_path)
    # A writer that has closed as the owner restricts no later one.
    attach_writer(copy).close()
    with attach_writer(original):
        process = start_python("""
            writer = pailfs.open_writer(url)
            print("opened")
            input()
            print(writer.execute("CREATE TABLE t AS SELECT 1").fetchall())
        """)
        assert process.read_line() == "opened"
    with pytest.raises(duckdb.Error, match="takeover=true"):
        attach_writer(copy)
    process.send_line()
    assert process.read_line() == "[(1,)]"
