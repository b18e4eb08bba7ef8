"""Stock DuckDB on mounts that have no options: each of its faults is prevented or refused."""

import os
import shutil
import signal
import subprocess
import sys

import pytest

from e2e.support import wait_until
from reports.sql_client import DATABASE_NAME, QueryError
from testkit.child_process import ChildError
from testkit.mount import run_pailfs

ITEMS = """
    CREATE TABLE items AS SELECT id, id::INTEGER AS amount, if(id = 7, NULL, 'label' || id % 10)
        AS label, TIMESTAMPTZ '2024-01-01 03:00:00+00' AS instant FROM range(1000) AS ids(id);
    CREATE INDEX items_id ON items (id);
    CREATE TABLE plain AS FROM items LIMIT 10;
    CHECKPOINT"""
INSERT = "INSERT INTO items VALUES (1000, 0, 'inserted', NULL)"
WITHOUT_WAL = "SET checkpoint_threshold = '0B'; SET auto_checkpoint_skip_wal_threshold = 0"
REFUSED = "Operation not permitted"
SAFE_CHANGES = [
    "ALTER TABLE plain ADD COLUMN a INTEGER",
    "ALTER TABLE plain ADD COLUMN b VARCHAR DEFAULT 'x'",
    "ALTER TABLE plain ADD COLUMN c DECIMAL(9, 2) DEFAULT -1.5",
    "ALTER TABLE plain ADD COLUMN d BOOLEAN DEFAULT false",
    "ALTER TABLE plain ADD COLUMN e TIMESTAMPTZ DEFAULT now()",
    "ALTER TABLE plain ADD COLUMN f UUID DEFAULT uuid()",
    "ALTER TABLE plain ADD COLUMN g STRUCT(x ENUM('u', 'v'), y INTEGER[2], z TEXT[])",
    "ALTER TABLE plain ALTER amount TYPE BIGINT",
    "ALTER TABLE plain RENAME label TO name",
    "ALTER TABLE plain DROP COLUMN a",
    "ALTER TABLE plain ALTER id SET NOT NULL",
    "ALTER TABLE plain ADD PRIMARY KEY (id)",
    "COMMENT ON TABLE plain IS 'comment'",
    "CREATE SCHEMA app; CREATE SEQUENCE app.ids; CREATE MACRO app.twice(x) AS 2 * x",
    "CREATE VIEW app.v AS SELECT 1; ALTER VIEW app.v RENAME TO labels; DROP VIEW app.labels",
    "UPDATE items SET label = 'updated' WHERE id = 7",
    INSERT,
    "UPDATE items SET amount = amount + 1",
    "DELETE FROM items WHERE id = 3",
]
UNSAFE_CHANGES = [
    "ALTER TABLE plain ALTER label TYPE UUID USING uuid()",
    "ALTER TABLE plain ADD COLUMN IF NOT EXISTS key UUID DEFAULT uuid()",
    "ALTER TABLE plain ADD COLUMN added TIMESTAMPTZ DEFAULT '2024-01-01 12:00:00'",
    "ALTER TABLE plain ALTER instant TYPE DATE",
    "ALTER TABLE plain ALTER amount TYPE BIGINT USING year(instant)",
    "ALTER TABLE plain ALTER amount TYPE BIGINT USING year(make_timestamptz(amount))::BIGINT",
    "COMMENT ON COLUMN plain.id IS 'key'",
    "BEGIN; CREATE UNIQUE INDEX plain_id ON plain (id); DELETE FROM plain WHERE id = 3; COMMIT",
    "BEGIN; INSERT INTO items FROM items; ALTER TABLE plain ALTER instant TYPE DATE; COMMIT",
]


@pytest.fixture
def start_safe_mount(start_mount):
    return lambda name, **arguments: start_mount(name, accepts_duckdb_faults=False, **arguments)


@pytest.fixture
def start_safe_writer(start_safe_mount, start_client):
    def start(name="writer", **config):
        mount = start_safe_mount(name, writer=True)
        return mount, start_client().open_database(mount.latest, **config)

    return start


def dump_tables(client):
    queries = [f"SELECT {name}::TEXT FROM {name} ORDER BY id" for name in ("items", "plain")]
    return [client.run_query(query) for query in queries]


def check_refusal(mount, cause):
    status = mount.get_status()
    assert status["state"] == "degraded"
    for text in (status["error"], mount.read_log(), run_pailfs("status", mount.mountpoint).stdout):
        assert cause in text and "pailfs extension" in text and "--accept-duckdb-faults" in text


@pytest.mark.parametrize("event", ["fenced", "killed", "terminated"])
def test_failed_mount_kills_only_its_writing_client(start_safe_mount, start_client, event):
    mount = start_safe_mount("writer", writer=True)
    former_writer = start_client().open_database(mount.latest)
    former_writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    former_writer.close_database()
    writer, reader = start_client().open_database(mount.latest), start_client()
    writer.run_query("INSERT INTO items VALUES (2)")
    former_writer.run_query(f"ATTACH '{mount.latest}/other.duckdb'; DETACH other")
    reader.run_query(f"ATTACH '{mount.latest}/other.duckdb' (READ_ONLY)")

    if event != "fenced":
        mount.process.send_signal(signal.SIGKILL if event == "killed" else signal.SIGTERM)
        mount.process.wait(60)
    successor = start_safe_mount("successor", writer=True)
    if event == "fenced":
        with pytest.raises(ChildError, match="exited with code -9"):
            writer.run_query("INSERT INTO items VALUES (3)")
    assert writer.wait(60) == -signal.SIGKILL
    assert event == "killed" or "killed a process that has a database open" in mount.read_log()
    assert reader.run_query("SELECT 1") == former_writer.run_query("SELECT 1") == [(1,)]
    rows = former_writer.open_database(successor.latest).run_query("FROM items ORDER BY id")
    assert rows == [(1,), (2,)]


def test_process_that_has_closed_the_database_survives_its_child(start_safe_writer):
    mount, client = start_safe_writer()
    client.close_database()
    script = """if True:
        import os, sys
        descriptor = os.open(sys.argv[1], os.O_RDWR)
        if not os.fork():
            os.read(0, 1)
            os._exit(0)
        os.close(descriptor)
        print(flush=True)
        os.wait()
    """
    command = [sys.executable, "-c", script, mount.latest / DATABASE_NAME]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        mount.kill()
    assert process.returncode == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace requires root")
def test_client_that_cannot_be_killed_cannot_write(start_safe_mount, start_client, tmp_path):
    mount, client = start_safe_mount("writer", writer=True, is_pid_isolated=True), start_client()
    with pytest.raises(QueryError, match=REFUSED):
        client.open_database(mount.latest)
    check_refusal(mount, "must be able to kill the client")
    assert not list(mount.latest.iterdir())

    client.open_database(tmp_path).run_query("CREATE TABLE items AS SELECT 1 AS id")
    client.close_database()
    shutil.copy(tmp_path / DATABASE_NAME, mount.latest)
    with pytest.raises(QueryError, match=REFUSED):
        client.open_database(mount.latest)
    assert client.open_database(mount.latest, read_only=True).run_query("FROM items") == [(1,)]


@pytest.mark.parametrize(
    ("settings", "row_count"),
    [("", 10), ("", 500_000), (WITHOUT_WAL, 10)],
    ids=["wal", "bulk", "checkpoint"],
)
def test_commit_is_saved_without_fsync(start_safe_writer, settings, row_count):
    mount, writer = start_safe_writer(fsync_mode="NONE")
    writer.run_query(f"{settings}; CREATE TABLE items AS SELECT hash(range) AS key FROM range(0)")
    writer.run_query(f"INSERT INTO items SELECT hash(range) FROM range({row_count})")
    mount.kill()
    query = f"SELECT count(*) FROM items WHERE key IN (SELECT hash(range) FROM range({row_count}))"
    assert start_safe_writer("successor")[1].run_query(query) == [(row_count,)]


def test_commit_takes_one_version(start_safe_writer):
    mount, writer = start_safe_writer()
    writer.run_query("CREATE TABLE items (id INTEGER)")
    version = mount.get_status()["version"]
    writer.run_query("INSERT INTO items FROM range(10_000)")
    assert mount.get_status()["version"] == version + 1


@pytest.mark.parametrize("version", ["v2.0.0", "v0.10.2"])
def test_safe_changes_replay_with_the_same_values(
    start_safe_writer, start_safe_mount, start_client, open_reader, version
):
    mount, writer = start_safe_writer(storage_compatibility_version=version)
    writer.run_query(ITEMS)
    for change in SAFE_CHANGES:
        writer.run_query(change)
    expected = dump_tables(writer)
    assert mount.get_status()["state"] == "ok"
    reader = start_client().open_database(start_safe_mount("reader").latest, read_only=True)
    assert dump_tables(reader) == expected
    assert open_reader().execute("SELECT count(f) FROM plain").fetchall() == [(10,)]
    assert dump_tables(start_safe_writer("successor")[1]) == expected


@pytest.mark.parametrize(
    "column", ["CHECK (is_valid(id) AND is_valid(id + 1))", "valid AS (is_valid(id))"]
)
def test_alter_replays_although_its_table_uses_a_temporary_macro(start_safe_writer, column):
    _, writer = start_safe_writer()
    writer.run_query(f"""
        CREATE TEMP MACRO is_valid(id) AS id > 0;
        CREATE TABLE items (id INTEGER, amount INTEGER, unused INTEGER, {column});
        INSERT INTO items (id, amount) VALUES (1, 2); CHECKPOINT;
        ALTER TABLE items ADD COLUMN label VARCHAR DEFAULT 'x'; ALTER TABLE items DROP unused;
        ALTER TABLE items ALTER amount TYPE BIGINT; ALTER TABLE items RENAME amount TO total;
        ALTER TABLE items ADD PRIMARY KEY (total); INSERT INTO items (id, total) VALUES (3, 4)
    """)
    definition = writer.run_query("SELECT sql FROM duckdb_tables()")
    writer.terminate_abruptly()
    expected = [(1, 2, "x"), (3, 4, "x")]
    query = "SELECT id, total, label FROM items ORDER BY id"
    _, successor = start_safe_writer("successor")
    successor.run_query("CREATE TEMP MACRO is_valid(id) AS id > 0")
    assert successor.run_query("SELECT sql FROM duckdb_tables()") == definition
    assert successor.run_query(query) == expected


def test_unsafe_changes_fail_and_leave_the_writer_usable(start_safe_writer):
    mount, writer = start_safe_writer()
    writer.run_query(ITEMS)
    for index, change in enumerate(UNSAFE_CHANGES):
        expected = dump_tables(writer)
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(change)
        check_refusal(mount, f'a commit to "{DATABASE_NAME}"')
        assert dump_tables(writer) == expected, change
        writer.run_query(f"INSERT INTO items (id) VALUES ({2000 + index})")
        assert mount.get_status()["state"] == "ok"
    expected = dump_tables(writer)
    _, writer = start_safe_writer("successor")
    assert dump_tables(writer) == expected

    writer.run_query(f"{WITHOUT_WAL}; {UNSAFE_CHANGES[0]}")
    expected = dump_tables(writer)
    assert dump_tables(start_safe_writer("last")[1]) == expected


def test_reader_refuses_a_wal_that_it_could_replay_wrongly(
    start_writer, start_safe_mount, start_client, tmp_path
):
    writer_mount, writer = start_writer()
    writer.run_query(f"{ITEMS}; {UNSAFE_CHANGES[0]}")
    mount, reader = start_safe_mount("reader"), start_client()
    with pytest.raises(QueryError, match=REFUSED):
        reader.open_database(mount.latest, read_only=True)
    check_refusal(mount, "an ALTER")

    subprocess.run(["cp", "--recursive", f"{mount.latest}/", tmp_path / "copy"], check=True)
    wal_name = f"{DATABASE_NAME}.wal"
    assert (tmp_path / "copy" / wal_name).read_bytes() == (
        writer_mount.latest / wal_name
    ).read_bytes()

    writer.run_query("CHECKPOINT")
    wait_until(lambda: not (mount.mountpoint / "refresh" / wal_name).exists())
    assert dump_tables(reader.open_database(mount.latest, read_only=True)) == dump_tables(writer)
    assert mount.get_status()["state"] == "ok"


def test_links_resolve_to_a_directory_without_a_snapshot(store, start_writer, start_mount):
    start_writer()
    mount = start_mount("reader", options=["--lease-duration=3s"])
    with store.add_rule("error", client="reader", method="PUT", status=403):
        wait_until(lambda: mount.latest.resolve(strict=True).name == "unavailable")
        with pytest.raises(OSError, match="Input/output error"):
            (mount.latest / f"{DATABASE_NAME}.wal").stat()
    wait_until(lambda: mount.latest.resolve(strict=True).name.isdigit())


@pytest.mark.parametrize("has_wal", [True, False])
def test_open_through_an_unresolved_link_never_mixes_snapshots(start_writer, start_mount, has_wal):
    _, writer = start_writer()
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    if not has_wal:
        # The mount applies this WAL itself.
        writer.run_query("CREATE TABLE notes (note TEXT); INSERT INTO notes VALUES (NULL)")
        writer.run_query("UPDATE notes SET note = 'text'")
    link = start_mount("reader", accepts_duckdb_faults=False).mountpoint / "refresh"
    assert (link / f"{DATABASE_NAME}.wal").exists() == has_wal
    with (link / DATABASE_NAME).open("rb"):
        writer.run_query("CHECKPOINT" + ("" if has_wal else "; INSERT INTO items VALUES (2)"))
        # DuckDB 2.0.1 ignores the error of the first lookup, which is that of `realpath`.
        for _ in range(2):
            with pytest.raises(OSError, match="Input/output error"):
                (link / f"{DATABASE_NAME}.wal").open("rb")
