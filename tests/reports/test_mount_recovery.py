"""A writer mount recovers a WAL before stock DuckDB can make a replay fault permanent.

journal/duckdb-faults/ reproduces the faults of 2.0.1. Earlier releases also lose index entries:
https://github.com/duckdb/duckdb/pull/23848
"""

import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.support import wait_until, write_file
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, DUCKDB_2_0_0, QueryError

RECOMPUTE_VARIABLE = "PAILFS_RECOMPUTE_ALTERED_COLUMNS"
WAL_NAME = f"{DATABASE_NAME}.wal"
CREATE_TABLES = """
    CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER);
    INSERT INTO items SELECT range, range FROM range(50_000);
    CREATE TABLE other (id INTEGER)"""
CREATE_INDEX = "CREATE UNIQUE INDEX items_by_code ON items (code)"
INSERT_ROW = "INSERT INTO items VALUES (100_000, 100_000)"
INDEX_IN_CHECKPOINT = f"{CREATE_TABLES}; {CREATE_INDEX}; CHECKPOINT; {INSERT_ROW}"
INDEX_IN_WAL = f"{CREATE_TABLES}; CHECKPOINT; {CREATE_INDEX}; {INSERT_ROW}"
AUTOMATIC_CHECKPOINT = "SET checkpoint_threshold = '1KB'; INSERT INTO other FROM range(1000)"
LOOKUP = "SELECT id FROM items WHERE code = 100_000"
UPDATE_OF_NULL = """
    CREATE TABLE items AS
        SELECT id, if(id = 7, NULL, 'label' || id % 10) AS label FROM range(1000) AS ids(id);
    CREATE INDEX items_id ON items (id);
    CHECKPOINT;
    INSERT INTO items VALUES (1000, 'inserted');
    UPDATE items SET label = 'updated' WHERE id = 7"""
LABEL_QUERY = "SELECT label FROM items WHERE id = 7"
REPLAY_FAULTS = {
    "update_of_null": (UPDATE_OF_NULL, LABEL_QUERY),
    "cast_of_an_extension": (
        """CREATE TABLE items AS SELECT TIMESTAMPTZ '2024-01-01 12:00:00' AS created_at;
        CHECKPOINT;
        ALTER TABLE items ALTER created_at TYPE DATE""",
        "FROM items",
    ),
    "owned_sequence": (
        """CREATE SEQUENCE item_ids;
        CREATE TABLE items (id INTEGER DEFAULT nextval('item_ids'));
        ALTER SEQUENCE item_ids OWNED BY items;
        CHECKPOINT;
        DROP TABLE items""",
        "SELECT count(*) FROM duckdb_sequences()",
    ),
}
# DuckDB writes an encrypted database only with this setting or with the httpfs extension.
ENABLE_ENCRYPTION = "SET force_mbedtls_unsafe = 'true'"


def attach_database(client, directory, options="TYPE duckdb"):
    """With `TYPE duckdb`, DuckDB's first open of the file is the one for writing."""
    client.run_query(ENABLE_ENCRYPTION)
    client.run_query(f"ATTACH '{directory / DATABASE_NAME}' AS x ({options}); USE x")
    return client


def crash_after_query(client, query):
    client.run_query(query)
    client.terminate_abruptly()


def read_files(mount):
    return {path.name: path.read_bytes() for path in mount.latest.iterdir()}


def count_recoveries(mount):
    return mount.read_log().count("recovered a WAL")


@pytest.fixture
def crashed_mount(start_writer):
    """A writer mount whose client was killed with a WAL that stock DuckDB replays wrongly."""
    mount, writer = start_writer("crashed")
    crash_after_query(writer, UPDATE_OF_NULL)
    return mount


@pytest.fixture
def python_wrapper(tmp_path, monkeypatch):
    """Makes later mounts run this file as their interpreter. Returns a function that writes it."""
    path = tmp_path / "python"
    monkeypatch.setenv("PAILFS_PYTHON", str(path))

    def write_wrapper(commands=":"):
        path.write_text(f"#!/bin/sh\n{commands}\nexec '{sys.executable}' \"$@\"\n")
        path.chmod(0o700)

    return write_wrapper


@pytest.mark.parametrize("is_takeover", [True, False], ids=["takeover", "same_mount"])
@pytest.mark.parametrize(("setup_query", "query"), REPLAY_FAULTS.values(), ids=REPLAY_FAULTS)
def test_next_client_gets_the_answer_of_the_previous_one(
    start_writer,
    start_mount,
    start_client,
    inspect_bucket,
    monkeypatch,
    setup_query,
    query,
    is_takeover,
):
    if "TYPE DATE" in setup_query:
        monkeypatch.setenv(RECOMPUTE_VARIABLE, "true")
    mount, writer = start_writer("old")
    writer.run_query(setup_query)
    expected = writer.run_query(query)
    if is_takeover:
        mount = start_mount("new", writer=True)
    else:
        writer.terminate_abruptly()
    client = start_client().open_database(mount.latest)
    assert client.run_query(query) == expected
    client.run_query("CREATE TABLE later (id INTEGER)")
    client.close_database()
    assert inspect_bucket(lambda reader: reader.run_query(query)) == expected
    status = mount.get_status()
    assert status["state"] == "ok"
    assert any(lease["is_writer"] for lease in status["leases"])


def test_copied_files_with_a_delete_during_a_checkpoint_are_recovered(
    start_mount, start_client, tmp_path
):
    mount, directory = start_mount("writer", writer=True), tmp_path / "local"
    directory.mkdir()
    config = {"autoinstall_known_extensions": False, "threads": 2}
    with duckdb.connect(directory / DATABASE_NAME, config=config) as writer:
        writer.execute(f"{CREATE_TABLES}; {CREATE_INDEX}; CHECKPOINT")
        # A DELETE can overlap a checkpoint only while an older transaction is open.
        with writer.cursor().execute("BEGIN; SELECT count(*) FROM items"):
            writer.execute(f"{INSERT_ROW}; SET debug_checkpoint_sleep_ms = 5000")
            wal_size = (directory / WAL_NAME).stat().st_size
            checkpoint = threading.Thread(target=writer.cursor().execute, args=["CHECKPOINT"])
            checkpoint.start()
            wait_until(lambda: (directory / WAL_NAME).stat().st_size > wal_size)
            writer.execute("DELETE FROM items WHERE id = 7; SET debug_checkpoint_sleep_ms = 0")
            copy = shutil.copytree(directory, tmp_path / "copy")
            checkpoint.join()
    assert (copy / f"{WAL_NAME}.checkpoint").exists(), "the DELETE did not overlap the checkpoint"
    for path in copy.iterdir():
        write_file(mount.latest / path.name, path.read_bytes())
    client = start_client().open_database(mount.latest)
    query = "SELECT id FROM items WHERE code IN (7, 8, 100_000) ORDER BY id"
    assert client.run_query(query) == [(8,), (100_000,)]


@pytest.mark.parametrize(
    ("packages", "setup_query", "query", "config"),
    [
        (DUCKDB_1_5, INDEX_IN_CHECKPOINT, "SELECT 1", {}),
        (DUCKDB_1_5, INDEX_IN_WAL, AUTOMATIC_CHECKPOINT, {}),
        (DUCKDB_2_0_0, INDEX_IN_CHECKPOINT, AUTOMATIC_CHECKPOINT, {}),
        (DUCKDB_2_0_0, INDEX_IN_CHECKPOINT, AUTOMATIC_CHECKPOINT, {"fsync_mode": "NONE"}),
    ],
    ids=["1.5_close", "1.5_index_in_wal", "2.0.0", "2.0.0_without_syncs"],
)
def test_takeover_by_an_earlier_release_loses_no_index_entry(
    start_writer, start_client, inspect_bucket, tmp_path, packages, setup_query, query, config
):
    crash_after_query(start_client(packages).open_database(tmp_path), setup_query)
    control = start_client(packages).open_database(tmp_path)
    control.run_query(query)
    control.close_database()
    assert start_client().open_database(tmp_path).run_query(LOOKUP) == []

    crash_after_query(start_writer("old", packages=packages)[1], setup_query)
    mount, writer = start_writer("new", packages=packages, **config)
    writer.run_query(query)
    assert writer.close_database().open_database(mount.latest).run_query(LOOKUP) == [(100_000,)]
    writer.close_database()
    mount.unmount()
    assert inspect_bucket(lambda reader: reader.run_query(LOOKUP)) == [(100_000,)]


@pytest.mark.parametrize(
    "options", ["TYPE duckdb", "STORAGE_VERSION 'v1.5.0', BLOCK_SIZE 16384"], ids=["0.10", "1.5"]
)
def test_recovery_keeps_the_storage_format_of_duckdb_1_5(start_mount, start_client, options):
    mount = start_mount("writer", writer=True)
    query = "SELECT tags FROM duckdb_databases() WHERE database_name = 'x'"
    writer = attach_database(start_client(DUCKDB_1_5), mount.latest, options)
    expected = writer.run_query(query)
    crash_after_query(writer, f"{INDEX_IN_CHECKPOINT}; CREATE TABLE labels AS SELECT 'a', [1.5]")
    writer = attach_database(start_client(DUCKDB_1_5), mount.latest)
    assert writer.run_query(query) == expected
    assert writer.run_query("SELECT count(*) FROM labels") == [(1,)]
    crash_after_query(writer, "CHECKPOINT")
    reopened = attach_database(start_client(DUCKDB_1_5), mount.latest)
    assert reopened.run_query(LOOKUP) == [(100_000,)]


@pytest.mark.parametrize("setup_query", [INDEX_IN_CHECKPOINT, INDEX_IN_WAL], ids=["file", "wal"])
def test_unmount_publishes_the_checkpoint_of_a_killed_client_without_syncs(
    start_writer, inspect_bucket, setup_query
):
    crash_after_query(start_writer("old", packages=DUCKDB_2_0_0)[1], setup_query)
    mount, writer = start_writer("new", packages=DUCKDB_2_0_0, fsync_mode="NONE")
    crash_after_query(writer, AUTOMATIC_CHECKPOINT)
    mount.unmount()
    query = f"SELECT ({LOOKUP}), count(*) FROM other"
    assert inspect_bucket(lambda reader: reader.run_query(query)) == [(100_000, 1000)]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a PID namespace")
def test_client_in_another_pid_namespace_recovers(crashed_mount, start_mount, start_client):
    mount = start_mount("isolated", writer=True, is_pid_isolated=True)
    client = start_client().open_database(mount.latest)
    client.run_query("CHECKPOINT")
    assert client.run_query(LABEL_QUERY) == [("updated",)]


def test_concurrent_read_only_clients_share_one_recovery(crashed_mount, start_client):
    def read_label(client):
        return client.open_database(crashed_mount.latest, read_only=True).run_query(LABEL_QUERY)

    with ThreadPoolExecutor() as executor:
        labels = list(executor.map(read_label, [start_client() for _ in range(3)]))
    assert labels == [[("updated",)]] * 3
    assert count_recoveries(crashed_mount) == 1


@pytest.mark.parametrize("has_lookup", [True, False], ids=["lookup", "cached_size"])
def test_descriptor_that_starts_a_recovery_has_the_new_size(start_writer, has_lookup):
    """The kernel caches the old size if the last lookup precedes the client's release."""
    mount, writer = start_writer()
    writer.run_query(CREATE_TABLES)
    path = mount.latest / DATABASE_NAME
    descriptor = os.open(path, os.O_PATH)
    try:
        old_size = os.fstat(descriptor).st_size
        crash_after_query(writer, "SELECT 1")
        opened_path = path if has_lookup else Path(f"/proc/self/fd/{descriptor}")
        with opened_path.open("rb", buffering=0) as file:
            assert old_size < os.fstat(file.fileno()).st_size == len(file.readall())
    finally:
        os.close(descriptor)


def test_stat_skips_only_the_database_whose_recovery_has_failed(
    python_wrapper, start_writer, tmp_path
):
    python_wrapper()
    mount, writer = start_writer()
    failed_path, other_path = mount.latest / DATABASE_NAME, mount.latest / "other.duckdb"
    query = f"{CREATE_TABLES}; ATTACH '{other_path}' AS o; CREATE TABLE o.items AS FROM range(9)"
    crash_after_query(writer, query)
    wait_until(lambda: mount.get_status()["open_files"] == 0)
    attempt_log = tmp_path / "attempts"
    python_wrapper(f"echo failed >> '{attempt_log}'; exit 1")
    for _ in range(2):
        failed_path.stat()
    assert attempt_log.read_text() == "failed\n"
    python_wrapper()
    assert other_path.stat().st_size == len(other_path.read_bytes())
    assert count_recoveries(mount) == 1


def test_wal_of_a_live_client_is_left_alone(start_writer, start_client):
    mount, writer = start_writer()
    writer.run_query(UPDATE_OF_NULL)
    files, second_client = read_files(mount), start_client()
    for read_only in (True, False):
        with pytest.raises(QueryError, match="Conflicting lock"):
            second_client.open_database(mount.latest, read_only=read_only)
    assert read_files(mount) == files
    assert files[WAL_NAME]
    crash_after_query(writer, "INSERT INTO items VALUES (1001, 'later')")
    query = "SELECT label FROM items WHERE id IN (7, 1001) ORDER BY id"
    rows = second_client.open_database(mount.latest).run_query(query)
    assert rows == [("updated",), ("later",)]


def test_header_that_was_read_before_a_recovery_cannot_be_used(start_writer, start_client):
    """DuckDB 2.0 reads the header through one descriptor, and then opens another for writing."""
    mount, writer = start_writer()
    writer.run_query(UPDATE_OF_NULL)
    path = mount.latest / DATABASE_NAME
    old_content = path.read_bytes()
    writer.terminate_abruptly()
    start_client().open_database(mount.latest, read_only=True).close_database()
    with pytest.raises(OSError, match="busy"):
        path.open("r+b")
    with path.open("r+b") as file:
        assert file.read() != old_content


def test_writer_is_refused_while_a_descriptor_prevents_the_recovery(start_writer, start_client):
    mount, writer = start_writer()
    writer.run_query(UPDATE_OF_NULL)
    client = start_client()
    with (mount.latest / DATABASE_NAME).open("rb"):
        writer.terminate_abruptly()
        with pytest.raises(QueryError, match="Input/output error"):
            client.open_database(mount.latest)
        assert "another descriptor" in mount.get_status()["error"]
    assert client.open_database(mount.latest).run_query(LABEL_QUERY) == [("updated",)]
    assert mount.get_status()["state"] == "ok"


@pytest.mark.parametrize(
    ("commands", "expected_error"),
    [
        (None, "No such file or directory"),
        ("kill -KILL $$", "SIGKILL"),
        ('set -- -S "$@"; unset PYTHONPATH', "No module named 'duckdb'"),
    ],
    ids=["no_interpreter", "killed", "no_duckdb"],
)
def test_writer_is_refused_until_a_recovery_succeeds(
    python_wrapper, crashed_mount, start_client, commands, expected_error
):
    if commands:
        python_wrapper(commands)
    files, client = read_files(crashed_mount), start_client()
    with pytest.raises(QueryError, match="Input/output error"):
        client.open_database(crashed_mount.latest)
    with pytest.raises(QueryError, match="Input/output error"):
        attach_database(start_client(), crashed_mount.latest)
    status = crashed_mount.get_status()
    assert status["state"] == "degraded"
    assert expected_error in status["error"]
    assert "PAILFS_PYTHON" in status["error"]
    assert read_files(crashed_mount) == files
    reader = start_client().open_database(crashed_mount.latest, read_only=True)
    assert reader.run_query("SELECT count(*) FROM items") == [(1001,)]
    reader.close_database()

    python_wrapper()
    assert client.open_database(crashed_mount.latest).run_query(LABEL_QUERY) == [("updated",)]
    assert crashed_mount.get_status()["state"] == "ok"


def test_mount_that_is_killed_during_a_recovery_loses_nothing(
    store, crashed_mount, start_mount, start_writer, start_client
):
    """Kills a mount before the second manifest PUT of its recovery."""
    mount, client = start_mount("killed", writer=True), start_client()
    filters = {"client": "killed", "method": "PUT", "key_contains": "manifest"}
    with store.add_rule("black_hole", **filters, skip=1) as rule:
        client.send_query(f"ATTACH '{mount.latest / DATABASE_NAME}'")
        wait_until(lambda: rule.get_status().triggered_count or client.has_reply())
        assert not client.has_reply()
        mount.kill()
    query = f"SELECT ({LABEL_QUERY}), count(*) FROM items"
    assert start_writer("next")[1].run_query(query) == [("updated", 1001)]


def test_encrypted_database_is_recovered_only_with_its_key(start_mount, start_client, monkeypatch):
    options = "ENCRYPTION_KEY 'it''s secret'"
    mount = start_mount("without_key", writer=True)
    crash_after_query(attach_database(start_client(), mount.latest, options), UPDATE_OF_NULL)
    with pytest.raises(QueryError, match="Input/output error"):
        attach_database(start_client(), mount.latest, options)
    assert "PAILFS_ENCRYPTION_KEY" in mount.get_status()["error"]

    monkeypatch.setenv("PAILFS_RECOVERY_SQL", ENABLE_ENCRYPTION)
    monkeypatch.setenv("PAILFS_ENCRYPTION_KEY", "wrong secret")
    mount = start_mount("wrong_key", writer=True)
    with pytest.raises(QueryError, match="Input/output error"):
        attach_database(start_client(), mount.latest, options)
    assert "Wrong encryption key" in mount.get_status()["error"]
    assert "secret" not in mount.read_log()

    monkeypatch.setenv("PAILFS_ENCRYPTION_KEY", "it's secret")
    mount = start_mount("with_key", writer=True)
    client = attach_database(start_client(), mount.latest, options)
    assert client.run_query(LABEL_QUERY) == [("updated",)]


def test_encrypted_database_of_duckdb_1_5_loses_no_index_entry(
    start_mount, start_client, monkeypatch
):
    monkeypatch.setenv("PAILFS_RECOVERY_SQL", ENABLE_ENCRYPTION)
    monkeypatch.setenv("PAILFS_ENCRYPTION_KEY", "secret")
    mount = start_mount("writer", writer=True)

    def start_encrypting_client():
        return attach_database(start_client(DUCKDB_1_5), mount.latest, "ENCRYPTION_KEY 'secret'")

    crash_after_query(start_encrypting_client(), INDEX_IN_WAL)
    crash_after_query(start_encrypting_client(), AUTOMATIC_CHECKPOINT)
    assert start_encrypting_client().run_query(LOOKUP) == [(100_000,)]


def test_recovery_sql_supplies_the_time_zone_of_the_writer(start_writer, monkeypatch):
    set_time_zone = "SET GLOBAL TimeZone = 'America/Chicago'"
    _, writer = start_writer("old")
    writer.run_query(
        f"""CREATE TABLE items AS SELECT TIMESTAMP '2024-01-01 12:00:00' AS created_at;
        CHECKPOINT; {set_time_zone}; ALTER TABLE items ALTER created_at TYPE TIMESTAMPTZ"""
    )
    query = "SELECT epoch(created_at) FROM items"
    expected = writer.run_query(query)
    monkeypatch.setenv("PAILFS_RECOVERY_SQL", set_time_zone)
    monkeypatch.setenv(RECOMPUTE_VARIABLE, "true")
    assert start_writer("new")[1].run_query(query) == expected


def test_wal_of_a_file_that_is_not_a_duckdb_database_is_left_alone(start_mount):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "data.wal", b"entry")
    write_file(mount.latest / "data", b"")
    with (mount.latest / "data").open("r+b", buffering=0) as file:
        file.write((mount.latest / "data.wal").read_bytes())
        os.fsync(file.fileno())
    assert read_files(mount) == {"data": b"entry", "data.wal": b"entry"}
    assert mount.get_status()["state"] == "ok"


@pytest.mark.parametrize(
    "change",
    [
        "ADD COLUMN IF NOT EXISTS added UUID DEFAULT create_key()",
        "ADD COLUMN IF NOT EXISTS added TIMESTAMPTZ DEFAULT '2024-01-01 12:00:00'",
        "ADD COLUMN IF NOT EXISTS added BIGINT DEFAULT year(to_timestamp(0))",
    ],
    ids=["volatile", "time_zone", "calendar"],
)
def test_extension_refuses_values_that_the_wal_of_a_mount_lacks(
    start_writer, open_writer, url, tmp_path, change
):
    _, writer = start_writer("mount")
    writer.run_query(
        f"""CREATE MACRO create_key() AS uuid(); CREATE TABLE items AS FROM range(3); CHECKPOINT;
        ALTER TABLE items {change}"""
    )
    with pytest.raises(Exception, match="run CHECKPOINT on that writer"):
        pailfs.open_reader(url, cache_directory=tmp_path / "refused")
    with pytest.raises(Exception, match="run CHECKPOINT on that writer"):
        open_writer()
    writer.run_query("CHECKPOINT")
    with pailfs.open_reader(url, cache_directory=tmp_path / "accepted") as reader:
        assert reader.execute("SELECT count(added) FROM items").fetchall() == [(3,)]


def test_writer_recomputes_lost_values_only_on_request(
    store, start_writer, open_writer, monkeypatch
):
    _, writer = start_writer("old")
    writer.run_query("CREATE TABLE items AS SELECT 'a' AS key; CHECKPOINT")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("new"))
    # The ALTER commits between the new writer's trial and its fence.
    with ThreadPoolExecutor(1) as pool:
        with store.add_rule("pause", client="new", method="PUT", key_contains="manifest") as rule:
            takeover = pool.submit(open_writer)
            rule.wait_until_triggered()
            writer.run_query("ALTER TABLE items ALTER key TYPE UUID USING uuid()")
        assert RECOMPUTE_VARIABLE in str(takeover.exception(60))

    with pytest.raises(QueryError, match="Input/output error"):
        start_writer("next")
    with pytest.raises(Exception, match=RECOMPUTE_VARIABLE):
        open_writer()
    monkeypatch.setenv(RECOMPUTE_VARIABLE, "true")
    assert open_writer().execute("SELECT typeof(key) FROM items").fetchall() == [("UUID",)]


def test_killed_listing_does_not_cancel_its_recovery(
    python_wrapper, start_writer, start_mount, start_client, tmp_path
):
    python_wrapper()
    crash_after_query(start_writer("old")[1], UPDATE_OF_NULL)
    mount = start_mount("new", writer=True)
    started_path, resume_path = tmp_path / "started", tmp_path / "resume"
    python_wrapper(f"touch '{started_path}'; until [ -e '{resume_path}' ]; do sleep 0.1; done")
    with subprocess.Popen(["ls", f"{mount.latest}/"]) as listing:
        try:
            wait_until(started_path.exists)
            listing.kill()
            listing.wait(60)
        finally:
            resume_path.touch()
    assert start_client().open_database(mount.latest).run_query(LABEL_QUERY) == [("updated",)]
