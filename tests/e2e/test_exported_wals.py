"""An export leaves stock DuckDB no WAL to replay."""

import fcntl
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import duckdb
import pytest

from e2e.commands import (
    create_database,
    get_status,
    list_names,
    read_directory,
    run_expecting_error,
    run_program,
    run_successfully,
    start_program,
)
from testkit.mount import get_pailfs_binary, pause_process

# Stock DuckDB's replay loses this update of a NULL string.
LOST_UPDATE = """
    CREATE TABLE t AS
        SELECT id, if(id = 7, NULL, 'label' || id % 10) AS label FROM range(1000) r(id);
    CREATE INDEX by_id ON t (id); CHECKPOINT;
    INSERT INTO t VALUES (1000, 'inserted'); UPDATE t SET label = 'updated' WHERE id = 7;
"""
KEY_OPTION = "ENCRYPTION_KEY 'secret'"


def read_label(path, options="TYPE duckdb"):
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.execute(f"ATTACH '{path}' AS db (READ_ONLY, {options})")
        return connection.execute("SELECT label FROM db.t WHERE id = 7").fetchall()


def test_directory_has_the_values_of_a_running_writer(url, writer, tmp_path):
    writer.execute(LOST_UPDATE)
    run_successfully("snapshot", "create", url, "named")
    for name, options in (("newest", []), ("named", ["--snapshot=named"])):
        run_successfully("export", url, tmp_path / name, *options)
        assert read_label(tmp_path / name / "pailfs.duckdb") == [("updated",)]
        assert list_names(tmp_path / name) == {"pailfs.duckdb"}


def test_each_database_gets_its_wal_applied(url, monkeypatch, tmp_path):
    monkeypatch.setenv("PAILFS_ENCRYPTION_KEY", "of another database")
    paths = [tmp_path / "in" / name for name in ("a.duckdb", "b ü.db")]
    for path in paths:
        create_database(path, LOST_UPDATE)
    run_successfully("import", *paths, url)
    script = 'cd "$PAILFS_DIRECTORY"; echo 1 >notes; echo 2 >notes.wal'
    run_successfully("run", url, "--writer", "--", "sh", "-c", script)
    run_successfully("export", url, tmp_path / "out")
    for path in paths:
        assert read_label(tmp_path / "out" / path.name) == [("updated",)]
    assert list_names(tmp_path / "out") == {"a.duckdb", "b ü.db", "notes", "notes.wal"}


@pytest.mark.parametrize("destination", ["out", "out/x.duckdb"])
@pytest.mark.parametrize("step", ["before_header", "before_truncate"])
def test_version_from_inside_a_checkpoint_is_exported(url, tmp_path, step, destination):
    path = tmp_path / "in/x.duckdb"
    abort = f"PRAGMA force_checkpoint; SET debug_checkpoint_abort = '{step}'; CHECKPOINT"
    with pytest.raises(subprocess.CalledProcessError):
        create_database(path, f"{LOST_UPDATE} CHECKPOINT; {abort}")
    assert "imported 2 files" in run_successfully("import", path, url)
    run_successfully("export", url, tmp_path / destination)
    assert list_names(tmp_path / "out") == {"x.duckdb"}
    assert read_label(tmp_path / "out/x.duckdb") == [("updated",)]


@pytest.mark.parametrize(
    "expression",
    [
        "db.get_key(code)",
        "lower(db.items.code)",
        "code::db.label",
        "recovered.get_key(code)",
        "wrap_key(code)",
    ],
)
def test_wal_is_applied_to_an_index_with_a_qualified_name(url, tmp_path, expression):
    statements = f"""CREATE MACRO get_key(x) AS lower(x); CREATE TYPE label AS TEXT;
        CREATE SCHEMA recovered; CREATE MACRO recovered.get_key(x) AS x || x;
        CREATE MACRO wrap_key(x) AS db.get_key(x);
        CREATE TABLE items (code TEXT); CREATE UNIQUE INDEX by_code ON items (({expression}));
        INSERT INTO items VALUES ('A'); CHECKPOINT; INSERT INTO items VALUES ('B')"""
    create_database(tmp_path / "in/x.duckdb", statements)
    run_successfully("import", tmp_path / "in/x.duckdb", url)
    run_successfully("export", url, path := tmp_path / "db.duckdb")
    with duckdb.connect(path, config={"autoinstall_known_extensions": False}) as connection:
        assert connection.execute("FROM items").fetchall() == [("A",), ("B",)]
        for code in "AB":
            with pytest.raises(duckdb.ConstraintException):
                connection.execute("INSERT INTO items VALUES (?)", [code])


def test_wal_without_a_whole_commit_is_omitted(url, tmp_path):
    create_database(tmp_path / "in/x.duckdb", LOST_UPDATE)
    wal_path = tmp_path / "in/x.duckdb.wal"
    wal_path.write_bytes(wal_path.read_bytes()[:100])
    run_successfully("import", tmp_path / "in/x.duckdb", url)
    run_successfully("export", url, tmp_path / "out")
    assert list_names(tmp_path / "out") == {"x.duckdb"}
    assert read_label(tmp_path / "out/x.duckdb") == [(None,)]


def test_checkpoint_that_doubles_the_database_stays_within_the_bounds(
    url, writer, cleanup, tmp_path
):
    writer.execute("CREATE TABLE t AS SELECT range AS i, hash(range) AS h FROM range(20_000_000)")
    writer.execute("CHECKPOINT; UPDATE t SET h = 0 WHERE i % 100_000 = 0")
    (directory := tmp_path / "out").mkdir()
    # The command prints its result to a full pipe, so it cannot exit before the last sample.
    read_end, write_end = os.pipe()
    output = cleanup.enter_context(os.fdopen(read_end, "rb"))
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    command = [get_pailfs_binary(), "export", url, directory / "x.db", "--memory-limit=32MiB"]
    process = cleanup.enter_context(subprocess.Popen(command, stdout=write_end))
    cleanup.callback(process.kill)
    os.close(write_end)
    peak_disk_bytes, is_complete = 0, False
    while not is_complete:
        assert process.poll() is None
        is_complete = (directory / "x.db").exists()
        # Otherwise `du` could count the same data in the temporary volume and in the result.
        pause_process(process.pid)
        usage = subprocess.run(["du", "-sB1", directory], capture_output=True).stdout
        os.kill(process.pid, signal.SIGCONT)
        time.sleep(0.01)
        peak_disk_bytes = max(peak_disk_bytes, int(usage.split()[0]))
    process_status = Path(f"/proc/{process.pid}/status").read_text()
    peak_memory_kib = int(re.search(r"VmHWM:\s+(\d+)", process_status)[1])
    assert b"exported" in output.read()
    assert process.wait() == 0
    assert 0 < peak_disk_bytes < 2.5 * sum(get_status(url)["files"].values())
    assert 0 < peak_memory_kib < (32 + 128) * 1024


def test_wal_that_cannot_be_applied_is_exported_only_on_request(url, monkeypatch, tmp_path):
    create_database(tmp_path / "in/x.duckdb", LOST_UPDATE, KEY_OPTION)
    run_successfully("import", tmp_path / "in/x.duckdb", url)
    message = run_expecting_error("export", url, tmp_path / "out")
    assert "PAILFS_ENCRYPTION_KEY" in message and "--keep-wal" in message
    assert list_names(tmp_path / "out") == set()
    run_successfully("export", url, tmp_path / "unchanged", "--keep-wal")
    assert read_directory(tmp_path / "unchanged") == read_directory(tmp_path / "in")
    monkeypatch.setenv("PAILFS_ENCRYPTION_KEY", "secret")
    monkeypatch.setenv("PAILFS_RECOVERY_SQL", "SET force_mbedtls_unsafe = 'true'")
    run_successfully("export", url, tmp_path / "out")
    assert read_label(tmp_path / "out/x.duckdb", KEY_OPTION) == [("updated",)]


@pytest.mark.parametrize(
    "name",
    ["/".join(["\u5907" * 21] * 4), os.fsdecode(b"donn\xe9es"), "volume/backup"],
    ids=["long", "not UTF-8", "inside a volume"],
)
def test_wal_is_applied_in_a_directory_that_no_volume_can_have(tmp_path, name):
    url = (tmp_path / "volume").as_uri()
    create_database(tmp_path / "in/x.duckdb", LOST_UPDATE)
    run_successfully("import", tmp_path / "in/x.duckdb", url)
    run_successfully("export", url, tmp_path / name)
    output_directory = (tmp_path / name).rename(tmp_path / "out")
    assert list_names(output_directory) == {"x.duckdb"}
    assert read_label(output_directory / "x.duckdb") == [("updated",)]


def test_commands_get_exit_codes_if_the_parent_ignores_sigchld(url, tmp_path):
    create_database(tmp_path / "in/x.duckdb", LOST_UPDATE)
    run_successfully("import", tmp_path / "in/x.duckdb", url)
    command = ["env", "--ignore-signal=CHLD", "pailfs"]
    run_program(*command, "export", url, tmp_path / "out")
    assert read_label(tmp_path / "out/x.duckdb") == [("updated",)]
    run_program(*command, "run", url, "--", "true")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_export_fails_at_once_if_its_temporary_volume_fills_the_disk(url, tmp_path, cleanup):
    statements = "CREATE TABLE t AS SELECT hash(range) FROM range(1000000); CHECKPOINT"
    create_database(path := tmp_path / "x.duckdb", f"{statements}; INSERT INTO t VALUES (0)")
    run_successfully("import", path, url)
    process = start_export_to_tmpfs(cleanup, url, tmp_path / "disk", path.stat().st_size * 3 // 2)
    assert process.wait(15) == 1
    assert "No space left on device" in process.stderr.read()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_export_fails_if_its_checkpoint_fills_the_disk(url, tmp_path, cleanup):
    statements = "CREATE TABLE t AS SELECT range AS id FROM range(4_000_000); CHECKPOINT;"
    statements += (
        "SET wal_autocheckpoint = '1TB'; UPDATE t SET id = hash(id) // 2 WHERE id % 99 = 0"
    )
    create_database(path := tmp_path / "x.duckdb", statements)
    run_successfully("import", path, url)
    process = start_export_to_tmpfs(cleanup, url, tmp_path / "disk", 4 << 20)
    assert process.wait(60) == 1
    message = process.stderr.read()
    assert re.search("volume/.*No space left on device.*python", message), message


def start_export_to_tmpfs(cleanup, url, mountpoint, size):
    script = 'mkdir "$0" && mount -t tmpfs -o size=$1 tmpfs "$0" && exec "$2" export "$3" "$0/out"'
    arguments = [mountpoint, str(size), get_pailfs_binary(), url]
    return start_program(cleanup, "unshare", "--mount", "sh", "-c", script, *arguments)
