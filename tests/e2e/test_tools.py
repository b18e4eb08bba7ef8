"""`pailfs run`, `list`, `delete` and `export` to one file, and Python's command functions."""

import json
import signal
import subprocess
import sys
from datetime import datetime

import duckdb
import pytest

import pailfs
from e2e.commands import list_names, run_expecting_error, run_successfully, start_command
from e2e.support import count_rows, wait_until
from testkit.mount import get_pailfs_binary, run_pailfs

RUN_SQL = (
    "import duckdb, os, sys; path = os.environ['PAILFS_DIRECTORY'] + '/x.duckdb';"
    "print(duckdb.connect(path, read_only=sys.argv[1] == 'r').execute(sys.argv[2]).fetchall())"
)


@pytest.fixture
def temporary_directory(monkeypatch, tmp_path):
    (directory := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(directory))
    return directory


def test_run_mounts_for_one_command(store, url, temporary_directory):
    python = ["--", sys.executable, "-c", RUN_SQL]
    run_successfully("run", url, "--writer", *python, "w", "CREATE TABLE t AS SELECT 7")
    assert run_successfully("run", url, *python, "r", "FROM t") == "[(7,)]\n"
    assert run_pailfs("run", url, "--", "sh", "-c", "exit 5").returncode == 5
    assert "cannot run" in run_expecting_error("run", url, "--", "no-such-program")
    assert list_names(temporary_directory) == set()
    assert store.list_objects("volume/leases/") == {}


def test_run_forwards_sigterm_and_outlasts_its_command(url, cleanup, temporary_directory):
    script = "trap 'echo saved >\"$PAILFS_DIRECTORY/file\"; exit 3' TERM; echo ready"
    script += "; while true; do sleep 0.1; done"
    process = start_command(cleanup, "run", url, "--writer", "--", "sh", "-c", script)
    assert process.stdout.readline() == "ready\n"
    process.send_signal(signal.SIGTERM)
    assert process.wait(60) == 3
    assert (
        run_successfully("run", url, "--", "sh", "-c", 'cat "$PAILFS_DIRECTORY/file"') == "saved\n"
    )


def test_list_names_only_volumes(store, open_writer):
    urls = [store.get_url(prefix) for prefix in ("a/día 1", "a/two", "b")]
    for url in urls:
        open_writer(url).close()
    for key, body in [("c/manifest", b"of another program"), ("d/manifest", b""), ("x", b"1")]:
        store.s3.put_object(Bucket=store.bucket, Key=key, Body=body)
    assert run_successfully("list", f"s3://{store.bucket}").splitlines() == urls
    assert json.loads(run_successfully("list", store.get_url("a"), "--json")) == urls[:2]
    assert run_successfully("list", urls[2]).splitlines() == urls[2:]


def test_endpoint_with_the_bucket_is_named(store, url, writer, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"{store.get_endpoint()}/{store.bucket}")
    assert "endpoint" in run_expecting_error("verify", url)


def answer_delete(url, answer):
    command = [get_pailfs_binary(), "delete", url]
    return subprocess.run(command, input=answer, capture_output=True, text=True)


def test_delete_asks_refuses_a_writer_and_keeps_other_objects(store, url, writer, open_writer):
    pailfs.snapshot(url, "kept")
    assert "writer" in run_expecting_error("delete", url, "--yes")
    writer.execute("INSERT INTO items VALUES (1)").close()
    open_writer(f"{url}2").close()
    foreign_keys = ["volume/logs/app.log", "volume/notes", "volume/snapshots/a", "volume/history/1"]
    for key in foreign_keys:
        store.s3.put_object(Bucket=store.bucket, Key=key, Body=b"of another program")
    keys = store.list_objects().keys()
    assert "contains the volume" in run_expecting_error("delete", f"s3://{store.bucket}", "--yes")
    for answer in ("", "n\n"):
        assert "not confirmed" in answer_delete(url, answer).stderr
    assert store.list_objects().keys() >= keys
    assert answer_delete(url, "y\n").returncode == 0
    tombstone_keys = ["volume/manifest", "volume/snapshots/kept"]
    assert sorted(store.list_objects("volume/")) == sorted(foreign_keys + tombstone_keys)
    run_successfully("verify", f"{url}2")
    assert "does not exist" in run_expecting_error("verify", url, "--snapshot=kept")
    assert "does not exist" in run_expecting_error("delete", f"{url}3", "--yes")
    run_successfully("delete", url, "--yes")
    assert sorted(store.list_objects("volume/")) == sorted(foreign_keys + tombstone_keys)


def test_interrupted_delete_can_be_repeated(store, url, writer):
    writer.close()
    store.s3.delete_object(Bucket=store.bucket, Key="volume/manifest")
    run_successfully("delete", url, "--yes")
    assert store.list_objects().keys() == {"volume/manifest"}


def test_export_to_one_file_has_the_commits_of_the_wal(url, writer, monkeypatch, tmp_path):
    monkeypatch.setenv("PAILFS_PYTHON", sys.executable)
    # Stock DuckDB's replay would lose this update of a NULL string.
    writer.execute("CREATE TABLE t (id INT, name TEXT); CREATE INDEX by_id ON t (id); CHECKPOINT")
    writer.execute("INSERT INTO t SELECT range, NULL FROM range(3)")
    writer.execute("UPDATE t SET name = 'new' WHERE id = 1")
    directory = tmp_path / "día %41"
    run_successfully("export", url, directory / "with-wal.duckdb")
    writer.close()
    run_successfully("export", url, directory / "closed.db")
    assert list_names(directory) == {"with-wal.duckdb", "closed.db"}
    for path in list(directory.iterdir()):
        with duckdb.connect(path, read_only=True) as connection:
            rows = connection.execute("FROM t ORDER BY id").fetchall()
        assert rows == [(0, None), (1, "new"), (2, None)]
        assert "already exists" in run_expecting_error("export", url, path)


def test_export_takes_an_existing_directory_with_the_name_of_a_file(url, writer, tmp_path):
    (tmp_path / "copy.duckdb").mkdir()
    run_successfully("export", url, tmp_path / "copy.duckdb")
    assert "pailfs.duckdb" in list_names(tmp_path / "copy.duckdb")


def test_export_to_one_file_refuses_two_databases(url, writer, open_writer, tmp_path):
    writer.close()
    run_successfully("run", url, "--writer", "--", "sh", "-c", 'echo >"$PAILFS_DIRECTORY/z"')
    assert "not one database" in run_expecting_error("export", url, tmp_path / "out/x.duckdb")
    assert not (tmp_path / "out").exists()


def test_python_functions_undo_a_mistake(url, writer, open_reader):
    pailfs.snapshot(url, "--before")
    writer.execute("DELETE FROM items")
    with pytest.raises(pailfs.MountError, match="writer"):
        pailfs.restore(url, "--before")
    writer.close()
    assert wait_until(lambda: pailfs.history(url))[-1]["time"] > datetime(2020, 1, 1).astimezone()
    version = pailfs.status(url)["version"]
    pailfs.restore(url, "--before")
    assert pailfs.status(url)["version"] > version
    assert count_rows(open_reader()) == 1
