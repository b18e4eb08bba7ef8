"""The writer and the cursor behave like DuckDB connections."""

import gc
import os
import re
import stat
from pathlib import Path

import duckdb
import pandas
import pyarrow
import pytest

import pailfs
from e2e.commands import create_database, run_successfully
from e2e.support import (
    count_rows,
    get_daemon_pid,
    get_extension_status,
    wait_until,
)
from testkit.mount import REPOSITORY_ROOT, run_pailfs
from zinfandel.process import find_daemon_socket, is_running


def test_every_connection_attribute_is_available(writer, open_reader):
    expected = {name for name in dir(duckdb.DuckDBPyConnection) if not name.startswith("_")}
    assert expected <= set(dir(writer))
    with open_reader().cursor() as cursor:
        assert expected <= set(dir(cursor))
        assert cursor.execute("SELECT id FROM items") is cursor
        assert cursor.description[0][0] == "id"
        assert cursor.df()["id"].tolist() == [0]
        assert cursor.table("items").filter("id = 0").fetchall() == [(0,)]
        assert count_rows(cursor.cursor()) == 1
        assert duckdb.sql("FROM items", connection=cursor.duckdb_connection).fetchall() == [(0,)]
    with pytest.raises(duckdb.ConnectionException):
        cursor.execute("SELECT 1")


def test_replacement_scans_see_only_the_callers_variables(writer, open_reader):
    # These names are also local variables inside the package.
    result = pandas.DataFrame({"id": [1, 2]})  # noqa: F841
    query = pyarrow.table({"id": [2, 3]})  # noqa: F841
    writer.execute("INSERT INTO items SELECT * FROM result")
    reader = open_reader()
    assert reader.execute("FROM items JOIN query USING (id)").fetchall() == [(2,)]
    assert reader.sql("FROM items JOIN query USING (id)").fetchall() == [(2,)]
    assert reader.cursor().sql("SELECT sum(id) FROM result").fetchall() == [(3,)]
    with pytest.raises(duckdb.CatalogException):
        count_rows(reader, "result")


def test_errors_are_duckdb_exceptions(writer, open_reader):
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("INSERT INTO items VALUES (?)", [0])
    reader = open_reader()
    with pytest.raises(duckdb.ParserException):
        reader.execute("SELEC 1")
    for statement in ("INSERT INTO items VALUES (1)", "CREATE TABLE other (id INTEGER)"):
        with pytest.raises(duckdb.InvalidInputException, match="read-only"):
            reader.execute(statement)
    reader.close()
    with pytest.raises(duckdb.ConnectionException, match="closed"):
        reader.execute("SELECT 1")


def test_transactions_and_writer_cursors(writer, open_reader):
    with writer.cursor() as cursor:
        cursor.begin().executemany("INSERT INTO items VALUES (?)", [[1], [2]])
        assert count_rows(open_reader()) == count_rows(writer) == 1
        cursor.commit()
    writer.begin().execute("INSERT INTO items VALUES (3)").rollback()
    assert count_rows(open_reader()) == count_rows(writer) == 3


def test_relation_outlives_its_writer_and_reader_objects(url):
    relation = pailfs.open_writer(url).execute("CREATE TABLE items AS FROM range(5)").table("items")
    gc.collect()
    relation.insert([5])
    reader = pailfs.open_reader(url, idle_timeout=0.1)
    pid = get_daemon_pid(reader)
    relation = reader.sql("SELECT count(*) FROM items")
    del reader
    gc.collect()
    assert relation.fetchall() == [(6,)]
    assert is_running(pid)
    del relation
    wait_until(lambda: gc.collect() >= 0 and not is_running(pid), timeout=120)


def test_each_instance_has_its_own_spill_directory(writer, open_reader, tmp_path):
    query = "SELECT current_setting('temp_directory')"
    connections = (writer, open_reader(), open_reader())
    paths = {Path(connection.execute(query).fetchone()[0]) for connection in connections}
    assert len(paths) == 3
    assert all(path.is_relative_to(tmp_path / "default-cache") for path in paths)
    reader = open_reader(config={"temp_directory": str(tmp_path)})
    assert reader.execute(query).fetchone() == (str(tmp_path),)


def test_first_opens_of_a_process_can_be_concurrent(writer, start_python):
    process = start_python("""
        import sysconfig
        from concurrent.futures import ThreadPoolExecutor

        # Its first call is not thread-safe, so an open must not make one.
        sysconfig.get_path = None
        with ThreadPoolExecutor(4) as executor:
            print([count_rows(reader) for reader in executor.map(pailfs.open_reader, [url] * 4)])
    """)
    assert process.read_line() == "[1, 1, 1, 1]"


@pytest.mark.parametrize(
    ("config", "expected_count"),
    [({"threads": 4}, 16), ({"Worker_Threads": "1"}, 4), ({"threads": 4, "async_threads": 3}, 3)],
)
def test_async_threads_follow_threads(open_writer, open_reader, config, expected_count):
    for connection in (open_writer(config=config), open_reader(config=config)):
        result = connection.execute("SELECT current_setting('async_threads')")
        assert result.fetchall() == [(expected_count,)]


def test_reader_has_few_async_threads(writer, open_reader):
    assert open_reader().execute("SELECT current_setting('async_threads')").fetchall() == [(8,)]


def test_config_can_have_a_setting_of_the_extension(open_writer, open_reader):
    config = {"PAILFS_max_wal_size": "1GB", "lock_configuration": True}
    for connection in (open_writer(config=config).cursor(), open_reader(config=config)):
        result = connection.execute("SELECT current_setting('pailfs_max_wal_size')")
        assert result.fetchall() == [("1GB",)]


def test_close_ends_all_threads_although_a_hook_keeps_its_connection(writer, start_python):
    process = start_python("""
        def count_threads():
            return len(os.listdir("/proc/self/task"))

        connections, initial_count = [], count_threads()
        config = {"threads": 4, "lock_configuration": True}
        reader = pailfs.open_reader(url, config=config, prepare_instance=connections.append)
        added_count = count_threads() - initial_count
        reader.close()
        wait_until(lambda: count_threads() == initial_count, timeout=10)
        print(added_count)
    """)
    assert 4 <= int(process.read_line()) <= 32


def test_reader_can_be_restricted_to_its_database(writer, open_reader):
    reader = open_reader(config={"enable_external_access": False, "lock_configuration": True})
    assert count_rows(reader) == 1
    with pytest.raises(duckdb.PermissionException):
        reader.execute("FROM read_text(?)", [__file__])
    with pytest.raises(duckdb.InvalidInputException, match="locked"):
        reader.execute("SET threads = 1")


@pytest.mark.parametrize("value", [None, "false", True])
def test_unsigned_extensions_are_allowed_only_by_config(open_writer, open_reader, value):
    config = {} if value is None else {"Allow_Unsigned_Extensions": value}
    for connection in (open_writer(config=config), open_reader(config=config)):
        result = connection.execute("SELECT current_setting('allow_unsigned_extensions')")
        assert result.fetchall() == [(value is True,)]


def test_writer_saves_a_table_that_is_created_after_a_reset_of_search_path(writer, open_reader):
    writer.execute("RESET search_path; CREATE TABLE other AS FROM range(2)")
    assert count_rows(open_reader(), "other") == 2


def test_version_and_staleness_do_not_disturb_a_pending_result(writer, open_reader):
    for connection in (writer, open_reader().cursor()):
        connection.execute("SELECT range FROM items, range(500_000) ORDER BY ALL").fetchone()
        assert connection.version > 0 and getattr(connection, "staleness", 0) >= 0
        assert len(connection.fetchall()) == 499_999


def test_encrypted_database(url, open_writer, open_reader, tmp_path):
    path = tmp_path / "source/x.duckdb"
    create_database(path, "CREATE TABLE items AS FROM range(3)", "ENCRYPTION_KEY 'secret'")
    run_successfully("import", path, url)
    assert count_rows(open_reader(attach_options={"ENCRYPTION_KEY": "secret"})) == 3
    with pytest.raises(duckdb.Error, match=r"(?i)encryption key") as raised:
        open_reader(attach_options={"encryption_key": "incorrect"})
    assert "incorrect" not in str(raised.value)
    with pytest.raises(ValueError, match="attach_options must not contain writer"):
        open_reader(attach_options={"Writer": True})


def test_directories_are_private(writer, open_reader, tmp_path):
    cache_directory = tmp_path / "cache"
    open_reader(cache_directory=cache_directory)
    paths = [cache_directory, *cache_directory.iterdir()]
    assert [path for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user id")
@pytest.mark.parametrize(("user_id", "has_reply"), [(0, True), (65534, False)])
def test_daemons_answer_only_their_own_user(writer, open_reader, start_python, user_id, has_reply):
    for connection in (writer, open_reader()):
        address = find_daemon_socket(get_daemon_pid(connection)).replace("@", "\0")
        process = start_python(f"""
            import socket, struct
            os.setuid({user_id})
            client, reply = socket.socket(socket.AF_UNIX), b""
            client.connect({address!r})
            with suppress(BrokenPipeError, ConnectionResetError):
                # `Request::GetStatus`, the only request that needs no token.
                client.sendall(struct.pack("<IIB", 1, 0, 0))
                reply = client.recv(1)
            print(bool(reply))
        """)
        assert process.read_line() == str(has_reply)


def test_prepare_instance_runs_once_for_all_snapshots(writer, open_reader):
    connections = []

    def prepare_instance(connection):
        connections.append(connection)
        connection.execute("CREATE MACRO add_one(x) AS abs(x) + 1; SET GLOBAL threads = 3")
        connection.execute("SET GLOBAL lock_configuration = true")
        connection.create_function("negate", lambda x: -x, [int], int)

    reader = open_reader(prepare_instance=prepare_instance, config={"threads": 2})
    query = "SELECT add_one(max(id)), negate(max(id)), current_setting('threads') FROM items"
    assert reader.execute(query).fetchall() == [(1, 0, 3)]
    writer.execute("INSERT INTO items VALUES (7)")
    assert reader.execute(query, min_version=writer.version).fetchall() == [(8, -7, 3)]
    assert len(connections) == 1
    with pytest.raises(ZeroDivisionError):
        open_reader(prepare_instance=lambda connection: 1 / 0)


@pytest.mark.parametrize(
    "create_summary",
    [
        lambda root: root.execute("CREATE TABLE summary AS FROM items"),
        lambda root: root.table("items").create("summary"),
        lambda root: count_rows(root.cursor()),
    ],
    ids=["statement", "relation", "other_connection"],
)
def test_prepare_instance_that_reads_the_database_fails(writer, open_reader, create_summary):
    with pytest.raises(duckdb.CatalogException, match="before the database is attached"):
        open_reader(prepare_instance=create_summary)


@pytest.mark.parametrize("database", ['Größe "a", it\'s.duckdb', "memory.db", "main"])
def test_special_characters_in_names(store, open_writer, open_reader, tmp_path, database):
    url = store.get_url("Lieferungen für 東京/it's 100%")
    cache_directory = tmp_path / "cache ü, 'x'"
    writer = open_writer(url + "/", database=database, cache_directory=cache_directory)
    writer.execute("CREATE TABLE items AS FROM range(3)")
    reader = open_reader(url, cache_directory=cache_directory)
    assert database in get_extension_status(reader)["daemon"]["files"]
    assert count_rows(reader) == 3


def test_database_selection(open_writer, open_reader):
    with open_writer(database="first.duckdb") as writer:
        writer.execute("CREATE TABLE items AS FROM range(1)")
    with open_writer() as writer:
        assert writer.execute("SELECT current_database()").fetchall() == [("first",)]
    earlier_reader = open_reader()
    writer = open_writer(database="second.duckdb")
    writer.execute("CREATE TABLE items AS FROM range(2)")
    assert count_rows(earlier_reader, min_version=writer.version) == 1
    assert count_rows(open_reader(database="second.duckdb")) == 2
    with pytest.raises(pailfs.DatabaseNotFoundError, match=r"first\.duckdb, second\.duckdb"):
        open_reader()
    with pytest.raises(pailfs.DatabaseNotFoundError, match=r"no database 'third\.duckdb'"):
        open_reader(database="third.duckdb")


def test_reader_on_a_volume_without_a_database(start_mount, open_reader):
    start_mount("writer", writer=True)
    with pytest.raises(pailfs.DatabaseNotFoundError, match="no database yet"):
        open_reader()


def test_invalid_arguments_fence_no_writer(writer, open_writer, open_reader):
    with pytest.raises(duckdb.Error, match="no_such_setting"):
        open_writer(config={"no_such_setting": 1})
    with pytest.raises(duckdb.Error, match="database must be a file name"):
        open_writer(database="../x.duckdb")
    with pytest.raises(pailfs.MountError, match="cache-size"):
        open_writer(mount_options=["--cache-size=many"])
    with pytest.raises(ValueError, match="max_staleness"):
        open_reader(max_staleness=-1)
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader()) == 2


def test_named_snapshot(url, writer, open_reader):
    result = run_pailfs("snapshot", "create", url, "monday")
    assert result.returncode == 0, result.stderr
    writer.execute("INSERT INTO items VALUES (1); CHECKPOINT")
    reader = open_reader(snapshot="monday")
    assert reader.cursor().staleness == float("inf")
    with pytest.raises(pailfs.StaleSnapshotError, match="never advances"):
        reader.cursor(max_staleness=3600)
    assert count_rows(open_reader()) == 2
    assert count_rows(reader) == 1
    with pytest.raises(pailfs.StaleSnapshotError):
        reader.cursor(min_version=writer.version)
    with pytest.raises(pailfs.MountError, match="tuesday"):
        open_reader(snapshot="tuesday")


def test_examples_in_the_manual(store, capsys):
    store.s3.create_bucket(Bucket="bucket")
    manual = (REPOSITORY_ROOT / "docs/python.md").read_text()
    for example in re.findall(r"```python\n(.*?)```", manual, re.DOTALL):
        exec(example, {})
    lines = capsys.readouterr().out.splitlines()
    assert (lines[0], *lines[2:]) == ("[(1000,)]", "[(999,)]", "[(0.999,)]")
