"""Deleting local files never damages a volume. Every path here is below the test's `tmp_path`."""

import os
import subprocess
import sys

import pytest

from e2e.commands import create_database, export_files, list_names, run_program
from e2e.support import write_file
from reports.sql_client import DATABASE_NAME

WAL_NAME = f"{DATABASE_NAME}.wal"
COUNT_QUERY = "SELECT count(*) FROM items"
RECURSIVE_DELETES = {
    "rm": ["rm", "-rf", "scratch"],
    "find": ["find", "scratch", "-type", "f", "-delete"],
    "rmtree": [sys.executable, "-c", "import shutil; shutil.rmtree('scratch', ignore_errors=True)"],
}
DAMAGING_COMMANDS = [
    f"rm {DATABASE_NAME}",
    f"rm {WAL_NAME}",
    f"mv {DATABASE_NAME} moved",
    f"mv {WAL_NAME} moved",
    f"mv other {DATABASE_NAME}",
    f"mv other {WAL_NAME}",
    f"cp other {DATABASE_NAME}",
    f"cp other {WAL_NAME}",
    f"cp other {WAL_NAME}.checkpoint",
    f"truncate --size 20000 {DATABASE_NAME}",
    f"{sys.executable} -c \"open('{DATABASE_NAME}', 'r+b').truncate(0)\"",
    f"{sys.executable} -c \"import os; os.truncate('{WAL_NAME}', 0)\"",
]


@pytest.mark.parametrize("is_database_open", [False, True])
@pytest.mark.parametrize("program", RECURSIVE_DELETES)
def test_recursive_delete_does_not_reach_the_volume(
    url, start_mount, start_client, tmp_path, program, is_database_open
):
    mount = start_mount("scratch/writer", writer=True)
    create_database(mount.latest / "sibling.duckdb", "CREATE TABLE items AS FROM range(1)")
    client = start_client().open_database(mount.latest)
    client.run_query("CREATE TABLE items AS FROM range(1)")
    if not is_database_open:
        client.close_database()
    expected_names = list_names(mount.latest)

    subprocess.run(RECURSIVE_DELETES[program], cwd=tmp_path, capture_output=True)
    assert not mount.log_path.exists()
    assert list_names(mount.latest) == expected_names
    if not is_database_open:
        client.open_database(mount.latest)
    client.run_query("INSERT INTO items VALUES (1)")
    client.close_database()
    mount.unmount()
    files = export_files(url, tmp_path / "export")
    assert files.keys() == {DATABASE_NAME, "sibling.duckdb", "sibling.duckdb.wal"}
    assert client.open_database(tmp_path / "export").run_query(COUNT_QUERY) == [(2,)]


def test_other_process_cannot_remove_or_truncate_an_open_database(start_writer):
    mount, client = start_writer()
    client.run_query("CREATE TABLE items AS FROM range(1)")
    write_file(mount.latest / "other", b"other")
    for command in DAMAGING_COMMANDS:
        result = subprocess.run(command, shell=True, cwd=mount.latest, capture_output=True)
        assert result.returncode == 1 and b"Device or resource busy" in result.stderr, command
    assert "the database is open for writing" in mount.read_log()
    client.run_query("INSERT INTO items VALUES (1)")
    mount.kill()
    assert start_writer("successor")[1].run_query(COUNT_QUERY) == [(2,)]


@pytest.mark.parametrize("is_pid_isolated", [False, True])
def test_duckdb_removes_its_wal_and_truncates_its_file_beside_another_handle(
    start_mount, start_client, is_pid_isolated
):
    if is_pid_isolated and os.geteuid() != 0:
        pytest.skip("a PID namespace requires root")
    mount = start_mount("writer", writer=True, is_pid_isolated=is_pid_isolated)
    path = mount.latest / DATABASE_NAME
    client = start_client().open_database(mount.latest).close_database()
    with path.open("r+b"):
        client.open_database(mount.latest)
        client.run_query("CREATE TABLE items AS SELECT hash(range) FROM range(1_000_000)")
        client.run_query("CHECKPOINT")
        full_size = path.stat().st_size
        for _ in range(2):
            client.run_query("CREATE OR REPLACE TABLE items AS FROM range(1); CHECKPOINT")
        assert list_names(mount.latest) == {DATABASE_NAME}
        assert path.stat().st_size < full_size / 2


def test_closed_database_can_be_moved_and_removed(start_writer):
    mount, client = start_writer()
    create_database(mount.latest / "sibling.duckdb", "CREATE TABLE items AS FROM range(1)")
    run_program("sh", "-c", "rm sibling.duckdb sibling.duckdb.wal", cwd=mount.latest)
    client.close_database()
    (mount.latest / DATABASE_NAME).rename(mount.latest / "moved.duckdb")
    (mount.latest / "moved.duckdb").unlink()
    assert not list_names(mount.latest)
