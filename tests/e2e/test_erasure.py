"""The recipe "Erasing rows" of docs/backup.md leaves no byte of the deleted rows."""

import os
import random
import sys
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.commands import export_files, run_program
from e2e.support import find_mount_processes, wait_until
from e2e.test_documentation import SHELL, find_runnable_blocks
from testkit.mount import REPOSITORY_ROOT

URL = "s3://bucket/shipments"
# It is long and random, so that no compression changes its middle.
ERASED_DOCUMENT = random.Random(1).randbytes(60_000)
MARKERS = [ERASED_DOCUMENT[offset : offset + 32] for offset in range(1000, 60_000, 10_000)]
ERASED_NAME = "Zoe Erased"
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
