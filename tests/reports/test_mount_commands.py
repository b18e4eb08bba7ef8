"""`export` and `status` beside a writer mount."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.commands import list_names, run_expecting_error, run_successfully, start_command
from e2e.conftest import network_namespace  # noqa: F401
from e2e.daemons import run_status_listing
from e2e.support import count_rows, wait_until
from e2e.test_local_faults import FAULT_LIBRARIES, preload_fault  # noqa: F401
from reports.sql_client import DATABASE_NAME
from reports.test_mount_recovery import python_wrapper  # noqa: F401
from testkit.mount import run_pailfs

FATAL_FUSE_FSYNC_SOURCE = """#include <linux/magic.h>
    #include <signal.h>
    #include <sys/vfs.h>
    int fsync(int descriptor) {
        struct statfs status;
        int result = syscall(SYS_fsync, descriptor);
        if (fstatfs(descriptor, &status) == 0 && status.f_type == FUSE_SUPER_MAGIC) raise(SIGKILL);
        return result; }"""


@pytest.mark.parametrize("name", ["", "copy.duckdb"], ids=["directory", "single_file"])
def test_database_with_a_wal_is_exported_into_a_mount(
    store, url, open_writer, open_reader, start_mount, tmp_path, monkeypatch, name
):
    (tmp_path / "work").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "work"))
    open_writer().execute("CREATE TABLE items AS SELECT 1 AS id")
    target_url = store.get_url("target")
    target = start_mount("target", writer=True, url=target_url)
    run_successfully("export", url, target.latest / name)
    assert "already exists" in run_expecting_error("export", url, target.latest / name)
    assert list_names(target.latest) == {name or "pailfs.duckdb"}
    assert list_names(tmp_path / "work") == set()
    target.kill()
    assert count_rows(open_reader(target_url)) == 1


@pytest.mark.parametrize("name", ["", "copy.duckdb"], ids=["directory", "single_file"])
def test_file_of_a_killed_export_into_a_mount_is_no_database(
    store,
    url,
    open_writer,
    open_reader,
    start_mount,
    preload_fault,  # noqa: F811
    tmp_path,
    monkeypatch,
    name,
):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with open_writer() as writer:
        writer.execute("CREATE TABLE items AS SELECT 1 AS id")
    target_url = store.get_url("target")
    target = start_mount("target", writer=True, url=target_url)
    monkeypatch.setitem(FAULT_LIBRARIES, "fatal_fuse_fsync", FATAL_FUSE_FSYNC_SOURCE)
    preload_fault("fatal_fuse_fsync")
    assert run_pailfs("export", url, target.latest / name).returncode == -signal.SIGKILL
    monkeypatch.delenv("LD_PRELOAD")
    [temporary_name] = list_names(target.latest)
    assert temporary_name.startswith(".pailfs-export-")
    run_successfully("export", url, target.latest / name)
    target.kill()
    assert count_rows(open_reader(target_url)) == 1
    with open_writer(target_url) as target_writer:
        assert count_rows(target_writer) == 1
    other_path, replaced_path = tmp_path / "other.duckdb", tmp_path / "replaced"
    replaced_path.mkdir()
    run_successfully("export", url, other_path)
    run_successfully("import", other_path, target_url, "--replace")
    run_successfully("export", target_url, replaced_path)
    assert list_names(replaced_path) == {name or "pailfs.duckdb"}


@pytest.mark.parametrize("path", ["x.tmp", "x.tmp/copy.duckdb", "x.tmp/nested/copy.duckdb"])
def test_export_into_a_spill_directory_is_refused(store, url, open_writer, start_mount, path):
    with open_writer() as writer:
        writer.execute("CREATE TABLE items AS SELECT 1 AS id")
    target = start_mount("target", writer=True, url=store.get_url("target"))
    assert "never stores the files" in run_expecting_error("export", url, target.latest / path)
    assert list_names(target.latest) == set()


def test_export_into_a_mount_has_a_private_work_directory(
    store, url, open_writer, start_mount, cleanup, tmp_path, monkeypatch
):
    with open_writer() as writer:
        writer.execute("CREATE TABLE items AS SELECT hash(range) FROM range(1_000_000)")
    target = start_mount("target", writer=True, url=store.get_url("target"))
    (tmp_path / "work").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "work"))
    store.add_rule("pause", method="GET", key_contains="volume/logs/")
    start_command(cleanup, "export", url, target.latest / "copy.duckdb")
    wait_until(lambda: list_names(tmp_path / "work"))
    assert [path.stat().st_mode & 0o777 for path in (tmp_path / "work").iterdir()] == [0o700]


@pytest.mark.usefixtures("network_namespace")
def test_status_omits_the_socket_of_a_recovery(start_mount, start_client, python_wrapper, tmp_path):  # noqa: F811
    writer = start_client().open_database(
        start_mount("old", writer=True, accepts_duckdb_faults=True).latest
    )
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    writer.terminate_abruptly()
    started_path, resume_path = tmp_path / "started", tmp_path / "resume"
    python_wrapper(f"touch '{started_path}'; until [ -e '{resume_path}' ]; do sleep 0.1; done")
    mount = start_mount("new", writer=True, accepts_duckdb_faults=False)
    with ThreadPoolExecutor(1) as pool:
        pool.submit((mount.latest / DATABASE_NAME).stat)
        try:
            wait_until(started_path.exists)
            listing = json.loads(run_status_listing("--json"))
        finally:
            resume_path.touch()
    assert str(mount.mountpoint) in listing
    assert [name for name in listing if name.startswith("@")] == []
