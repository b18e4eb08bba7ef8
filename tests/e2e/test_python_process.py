"""The Python package beside the rest of a program: its threads, handlers and restrictions."""

import signal
import time

import duckdb
import pytest

import pailfs
from e2e.support import count_rows


def test_fork_keeps_the_cursor_of_another_threads_local_storage(writer, start_python):
    """In the child, that cursor's destructor would wait for tasks of the parent's threads."""
    process = start_python("""
        import threading, weakref
        from concurrent.futures import ThreadPoolExecutor
        reader, storage, pool = pailfs.open_reader(url), threading.local(), ThreadPoolExecutor(1)

        def open_cursor():
            storage.cursor = reader.cursor()
            return weakref.ref(storage.cursor.duckdb_connection)

        reference = pool.submit(open_cursor).result()
        if (pid := os.fork()) == 0:
            print(reference() is not None, count_rows(reader))
            os._exit(0)
        os.waitpid(pid, 0)
        pool.shutdown()
        print(reference() is not None)
    """)
    assert [process.read_line(), process.read_line()] == ["True 1", "False"]


def test_exit_handlers_can_write_before_the_writer_closes(url, writer, start_python, open_writer):
    writer.close()
    process = start_python("""
        source = '''if True:
            import atexit, logging.handlers, sys
            atexit.register(lambda: writer.execute("INSERT INTO items VALUES (1)"))

            class Handler(logging.handlers.BufferingHandler):
                def flush(self):
                    writer.execute("INSERT OR IGNORE INTO items VALUES (2)")

            handler = Handler(100)
            import pailfs
            writer = pailfs.open_writer(sys.argv[1])
        '''
        os.execv(sys.executable, [sys.executable, "-c", source, url])
    """)
    assert process.wait(120) == 0
    # The close has checkpointed.
    assert list(pailfs.status(url)["files"]) == ["pailfs.duckdb"]
    assert count_rows(open_writer(if_active="error")) == 3


@pytest.mark.parametrize("is_imported_first", [True, False])
def test_sigint_ends_a_blocked_commit_after_the_import_of_polars(
    store, writer, start_python, is_imported_first
):
    writer.close()
    process = start_python(f"""
        import duckdb, signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        if {is_imported_first}:
            import polars
        writer = pailfs.open_writer(url)
        import polars
        print("ready")
        input()
        try:
            writer.execute("INSERT INTO items VALUES (1)")
        except duckdb.Error as error:
            print("interrupted" in str(error))
    """)
    assert process.read_line() == "ready"
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process.send_line()
        rule.wait_until_triggered()
        time.sleep(1)
        process.send_signal(signal.SIGINT)
        assert process.read_line(30) == "True"


def test_deferred_sigint_does_not_hide_a_python_variable(store, writer, start_python):
    writer.close()
    process = start_python("""
        import pandas, signal
        signal.signal(signal.SIGINT, signal.default_int_handler)
        frame = pandas.DataFrame({"id": [1]})
        writer = pailfs.open_writer(url).execute("CREATE TABLE t AS FROM frame")
        print("ready")
        input()
        try:
            while True:
                writer.execute("INSERT INTO t FROM frame")
        except BaseException as error:
            print(repr(error))
    """)
    assert process.read_line() == "ready"
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
    assert "interrupt" in process.read_line().lower()


def test_prepare_instance_can_disable_local_files(writer, open_reader):
    statement = "SET disabled_filesystems = 'LocalFileSystem'"
    reader = open_reader(prepare_instance=lambda connection: connection.execute(statement))
    writer.execute("INSERT INTO items VALUES (1); CHECKPOINT; INSERT INTO items VALUES (2)")
    assert count_rows(reader, min_version=writer.version) == 3
    with pytest.raises(duckdb.PermissionException):
        reader.execute(f"FROM read_text('{__file__}')")


def test_forked_child_ignores_the_pointer_locks_of_its_parent(writer, start_python):
    """DuckDB takes one of libstdc++'s 16 mutexes for each atomic load of a `shared_ptr`."""
    process = start_python("""
        import contextlib, ctypes, signal
        # This registers the fork handler, and leaves no thread that the locks could block.
        with contextlib.suppress(pailfs.MountError):
            pailfs.open_reader(f"{url}-absent")
        library, addresses = ctypes.CDLL("libstdc++.so.6"), {}
        lock, unlock = library._ZNSt10_Sp_lockerC1EPKv, library._ZNSt10_Sp_lockerD1Ev
        guard = ctypes.create_string_buffer(16)
        for address in map(ctypes.c_void_p, range(1, 1024)):
            lock(guard, address)
            addresses[guard.raw] = address
            unlock(guard)
        for guard_bytes in sorted(addresses):
            lock(guard, addresses[guard_bytes])
        if os.fork() == 0:
            signal.alarm(100)
            with pailfs.open_reader(url) as reader:
                row_count = count_rows(reader)
            os._exit(row_count)
        for guard_bytes in addresses:
            unlock(ctypes.create_string_buffer(guard_bytes))
        print(os.waitstatus_to_exitcode(os.wait()[1]))
    """)
    assert process.read_line() == "1"
