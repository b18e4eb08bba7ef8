"""A daemon outlives faults of its own machine: its disks, its limits and its metrics clients."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.commands import start_command
from e2e.support import count_rows, wait_until
from extension.attachments import create_attach_function, fetch_row, get_status, kill_process  # noqa: F401

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount and chown require root")
# While the file that FAULT_MARKER names exists, fsync is slow or blocks, or no thread can start.
FAULT_LIBRARIES = {
    "fsync": """int fsync(int descriptor) {
        if (access(getenv("FAULT_MARKER"), F_OK) == 0) usleep(1100000);
        return syscall(SYS_fsync, descriptor); }""",
    "blocked_file_fsync": """int fsync(int descriptor) {
        struct stat status;
        int is_file = fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
        while (is_file && access(getenv("FAULT_MARKER"), F_OK) == 0) usleep(10000);
        return syscall(SYS_fsync, descriptor); }""",
    "pthread_create": """int pthread_create(void *thread, void *options, void *run, void *data) {
        int (*create)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
        if (access(getenv("FAULT_MARKER"), F_OK) == 0) return EAGAIN;
        return create(thread, options, run, data); }""",
}


@pytest.fixture
def preload_fault(monkeypatch, tmp_path):
    """Replaces a C function in new processes. Returns the path of the fault's marker file."""

    def preload_function(name):
        headers = ["dlfcn.h", "errno.h", "stdlib.h", "sys/stat.h", "sys/syscall.h", "unistd.h"]
        source = "".join(f"#include <{header}>\n" for header in headers) + FAULT_LIBRARIES[name]
        library = tmp_path / "fault.so"
        command = ["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-o", library, "-"]
        subprocess.run(command, input=source, text=True, check=True)
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAULT_MARKER", str(tmp_path / "marker"))
        return tmp_path / "marker"

    return preload_function


def test_stalled_log_blocks_no_request(attach, store, tmp_path):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1")
    os.mkfifo(log_path := tmp_path / "log")
    with ThreadPoolExecutor(1) as pool, log_path.open("r+b", buffering=0) as log:
        reader = attach("reader", mount_options=[f"--log-file={log_path}"])
        os.set_blocking(log.fileno(), False)
        while log.write(b"\n"):
            pass
        filters = {"client": "reader", "method": "GET", "key_contains": "manifest"}
        try:
            with store.add_rule("error", **filters, count=3) as rule:
                wait_until(lambda: rule.get_status().completed_count == 3)
            writer.execute("INSERT INTO items VALUES (2)")
            count_query = "SELECT count(*) FROM items"
            wait_until(lambda: pool.submit(fetch_row, reader, count_query).result(30) == (2,))
        finally:
            log.read()


@requires_root
def test_daemons_start_on_a_cache_disk_that_became_read_only(attach, cleanup, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
    attach("writer", writer=True).execute("CREATE TABLE items AS FROM range(500000)")
    reader = attach("disk")
    daemon_pid = get_status(reader)["daemon"]["pid"]
    # A bind mount can be read-only although the daemon has files open for writing.
    subprocess.run(["mount", "--bind", "-o", "ro", disk, disk], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
    kill_process(daemon_pid)
    for client in (reader, attach("disk"), attach("disk", writer=True)):
        assert fetch_row(client, "SELECT sum(range) FROM items") == (sum(range(500_000)),)


def test_idle_writer_commits_at_the_thread_limit(attach, preload_fault):
    marker = preload_fault("pthread_create")
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id BIGINT)")
    time.sleep(11)  # Tokio's default lifetime of an idle thread is 10 s.
    marker.touch()
    writer.execute("INSERT INTO items FROM range(100000); CHECKPOINT")
    marker.unlink()
    assert fetch_row(writer, "INSERT INTO items FROM items") == (100_000,)


def test_writer_without_threads_commits_at_the_thread_limit(
    start_python, preload_fault, open_reader
):
    marker = preload_fault("pthread_create")
    process = start_python(f"""
        import contextlib, pathlib
        def has_writer_threads():
            names = set()
            for path in pathlib.Path("/proc/self/task").glob("*/comm"):
                with contextlib.suppress(OSError):
                    names.add(path.read_text().strip())
            return bool(names & {{"pailfs-commit", "pailfs-writer"}})
        writer = pailfs.open_writer(url, config={{"threads": 2}})
        writer.execute("CREATE TABLE items (id BIGINT)")
        wait_until(lambda: not has_writer_threads())
        pathlib.Path({str(marker)!r}).touch()
        writer.execute("INSERT INTO items FROM range(10); CHECKPOINT; INSERT INTO items FROM items")
        print(has_writer_threads())
        pathlib.Path({str(marker)!r}).unlink()
        writer.execute("INSERT INTO items FROM items")
        print("committed")
    """)
    assert [process.read_line(), process.read_line()] == ["False", "committed"]
    assert count_rows(open_reader()) == 40


def test_writer_commits_at_the_descriptor_limit(start_python):
    process = start_python("""
        import contextlib, os, resource
        writer = pailfs.open_writer(url, config={"threads": 4})
        writer.execute("CREATE TABLE items (value UBIGINT)")
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
        with contextlib.suppress(OSError):
            while True:
                os.open(os.devnull, os.O_RDONLY)
        writer.execute("INSERT INTO items SELECT hash(range) FROM range(1000000)")
        print(writer.execute("INSERT INTO items FROM items").fetchall(), flush=True)
    """)
    assert process.read_line() == "[(1000000,)]"


def test_writer_checkpoints_at_the_descriptor_limit(start_python):
    """The other threads' calls often occupy every connection to the daemon."""
    process = start_python("""
        import contextlib, os, resource
        from concurrent.futures import ThreadPoolExecutor
        writer = pailfs.open_writer(url, config={"threads": 4})
        writer.execute("CREATE TABLE items (id INT); SET wal_autocheckpoint_entries = 1")
        def insert_rows(cursor):
            for _ in range(10):
                cursor.execute("INSERT INTO items VALUES (1); SELECT pailfs_version('pailfs')")
        cursors = [writer.cursor() for _ in range(8)]
        with ThreadPoolExecutor(8) as pool:
            resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
            with contextlib.suppress(OSError):
                while True:
                    os.open(os.devnull, os.O_RDONLY)
            list(pool.map(insert_rows, cursors))
        print(writer.execute("SELECT count(*) FROM items").fetchall(), flush=True)
    """)
    assert process.read_line() == "[(80,)]"


def test_directory_volume_commits_on_a_slow_disk(attach, preload_fault, tmp_path):
    marker = preload_fault("fsync")
    options = {"url": f"file://{tmp_path}/volume", "mount_options": ["--sync-timeout=30s"]}
    writer = attach("writer", writer=True, **options).execute("CREATE TABLE items (id INTEGER)")
    marker.touch()
    for _ in range(4):
        assert fetch_row(writer, "INSERT INTO items VALUES (1)") == (1,)
    marker.unlink()


@requires_root
def test_staged_change_of_root_belongs_to_the_volumes_owner(
    attach, preload_fault, cleanup, tmp_path
):
    volume, owner_id = tmp_path / "volume", 65534
    attach("writer", writer=True, url=volume.as_uri()).close()
    os.chown(volume, owner_id, owner_id)
    preload_fault("blocked_file_fsync").touch()
    start_command(cleanup, "retention", volume.as_uri(), "1h")
    body = wait_until(lambda: next(volume.glob(".pailfs-staging/*/body"), None))
    assert body.parent.stat().st_uid == owner_id
