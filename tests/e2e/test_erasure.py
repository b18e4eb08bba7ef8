"""The recipe "Erasing rows" of docs/backup.md leaves no byte of the deleted rows."""

import os
import random
import signal
import sys
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.commands import export_files, generate_database_bytes, run_program, run_successfully
from e2e.support import find_mount_processes, wait_until
from e2e.test_documentation import SHELL, find_runnable_blocks
from e2e.test_local_faults import FAULT_LIBRARIES, preload_fault  # noqa: F401
from testkit.mount import REPOSITORY_ROOT, run_pailfs

URL = "s3://bucket/shipments"
# It is long and random, so that no compression changes its middle.
ERASED_DOCUMENT = random.Random(1).randbytes(60_000)
MARKERS = [ERASED_DOCUMENT[offset : offset + 32] for offset in range(1000, 60_000, 10_000)]
ERASED_NAME = "Zoe Erased"
FATAL_FSYNC_SOURCE = """#include <signal.h>
    int fsync(int descriptor) {
        struct stat status;
        if (fstat(descriptor, &status) == 0 && status.st_size > 500000) raise(SIGKILL);
        return syscall(SYS_fsync, descriptor); }"""
SCHEMA = """
    CREATE SEQUENCE ids;
    CREATE TABLE carriers (name VARCHAR PRIMARY KEY);
    CREATE TABLE shipments (
        id BIGINT PRIMARY KEY DEFAULT nextval('ids'), customer VARCHAR UNIQUE, destination VARCHAR,
        document BLOB, carrier VARCHAR DEFAULT 'rail' REFERENCES carriers (name));
    CREATE VIEW destinations AS SELECT destination, count(*) FROM shipments GROUP BY ALL;
    INSERT INTO carriers VALUES ('rail');
    INSERT INTO shipments (customer, destination) SELECT 'C' || range, 'Turin' FROM range(1000)"""
INSERT_ROW = "INSERT INTO shipments (customer, destination, document) VALUES (?, ?, ?) RETURNING id"


def has_erased_bytes(content):
    return any(marker in content for marker in [*MARKERS, ERASED_NAME.encode()])


def find_erased_bytes(store, output_directory):
    """Returns which of the file, the bucket and the cache have bytes of the erased row."""
    cache_paths = filter(Path.is_file, Path(os.environ["XDG_CACHE_HOME"]).rglob("*"))
    keys = [entry["Key"] for entry in store.s3.list_objects_v2(Bucket="bucket")["Contents"]]
    contents = {
        "bucket": [store.s3.get_object(Bucket="bucket", Key=key)["Body"].read() for key in keys],
        "cache": [path.read_bytes() for path in cache_paths],
        "file": export_files(URL, output_directory).values(),
    }
    return {name for name, items in contents.items() if any(map(has_erased_bytes, items))}


def read_recipe():
    page = (REPOSITORY_ROOT / "docs/backup.md").read_text()
    section = page.partition("\n## Erasing rows\n")[2].partition("\n## ")[0]
    [(_, python_source), (_, shell_source)] = find_runnable_blocks(section)
    return python_source, shell_source


def test_recipe_erases_the_file_the_history_and_the_cache(store, tmp_path):
    def wait_for_daemon_exits():
        wait_until(lambda: not find_mount_processes(tmp_path))

    store.s3.create_bucket(Bucket="bucket")
    with pailfs.open_writer(URL, database="shipments.duckdb") as writer:
        writer.execute(SCHEMA)
        writer.execute(INSERT_ROW, [ERASED_NAME, "Lyon", ERASED_DOCUMENT]).fetchall()
        old_version = writer.version
    pailfs.snapshot(URL, "before")
    with pailfs.open_reader(URL) as reader:
        assert (ERASED_DOCUMENT,) in reader.execute("SELECT document FROM shipments").fetchall()
    wait_for_daemon_exits()
    assert find_erased_bytes(store, tmp_path / "before") == {"file", "bucket", "cache"}

    python_source, shell_source = read_recipe()
    run_program(sys.executable, "-c", python_source)
    wait_for_daemon_exits()
    assert "file" in find_erased_bytes(store, tmp_path / "deleted")
    run_program(*SHELL, shell_source)
    assert find_erased_bytes(store, tmp_path / "after") == set()
    # The new volume is gone, so a repetition must not delete the only copy.
    run_program(*SHELL, f"set +e\n{shell_source}")

    with pytest.raises(pailfs.MountError, match=f"cannot read version {old_version}"):
        pailfs.open_reader(URL, at_version=old_version)
    with pailfs.open_writer(URL) as writer:
        assert writer.execute("FROM shipments.destinations").fetchall() == [("Turin", 1000)]
        assert writer.execute(INSERT_ROW, ["New", "Oslo", None]).fetchall() == [(1002,)]
        with pytest.raises(duckdb.ConstraintException, match="foreign key"):
            writer.execute("INSERT INTO shipments (carrier) VALUES ('unknown')")


def test_delete_removes_the_upload_of_a_killed_process_from_a_directory(
    preload_fault,  # noqa: F811
    monkeypatch,
    tmp_path,
):
    volume, content = tmp_path / "volume", generate_database_bytes(4)
    (source_path := tmp_path / "x.duckdb").write_bytes(content)

    def find_copies():
        paths = [path for path in volume.rglob("*") if path.is_file()]
        return [path for path in paths if content[100_000:100_032] in path.read_bytes()]

    monkeypatch.setitem(FAULT_LIBRARIES, "fatal_fsync", FATAL_FSYNC_SOURCE)
    preload_fault("fatal_fsync")
    assert run_pailfs("import", source_path, volume.as_uri()).returncode == -signal.SIGKILL
    monkeypatch.delenv("LD_PRELOAD")
    assert find_copies()
    run_successfully("delete", volume.as_uri(), "--yes")
    assert not find_copies()
