"""`pailfs copy` and `pailfs import --replace`."""

import random
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    create_database,
    export_files,
    get_status,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until, write_file
from extension.attachments import attach_volume
from testkit.mount import get_previous_release_binary
from testkit.store import Store

CHUNK_COUNT = 80
# A filter on `value` skips row groups by their zone maps, and one on `id` uses the index.
CREATE_ITEMS = """
    CREATE TABLE items (id BIGINT PRIMARY KEY, value BIGINT);
    INSERT INTO items SELECT range, range + {offset} FROM range(600_000); CHECKPOINT
"""
QUERY_ITEMS = """SELECT (SELECT count(*) FROM items), (SELECT value FROM items WHERE id = 300_000),
    (SELECT count(*) FROM items WHERE value BETWEEN 1_000_000 AND 1_000_009)"""


@pytest.fixture
def target(store):
    return store.get_url("target")


def write_chunks(path, indexes):
    """Writes random chunks, and leaves the others as they are."""
    path.touch()
    with path.open("r+b", buffering=0) as file:
        for index in indexes:
            file.seek(HEADER_BYTES + index * CHUNK_BYTES)
            file.write(random.randbytes(CHUNK_BYTES))
    write_file(path.with_name("marker"), b"publishes the closed file")


def count_log_bytes(store, prefix=""):
    """Returns the bytes of data that the default client has downloaded and uploaded.

    Hedged requests are excluded, since a slow store causes them.
    """
    rows = store.get_counters(client="default", key_contains=f"{prefix}logs/", is_duplicate=False)
    return sum(row.response_bytes for row in rows), sum(row.request_bytes for row in rows)


def wait_for_other_rows(connection, previous_rows):
    """Returns the first answer that is not `previous_rows`."""

    def fetch_other_rows():
        rows = connection.execute(QUERY_ITEMS).fetchall()
        return rows != previous_rows and rows

    return wait_until(fetch_other_rows, FRESHNESS_BOUND_SECONDS)


def assert_equal_files(url, target, directory):
    source_files = export_files(url, directory / "source")
    assert export_files(target, directory / "target") == source_files
    shutil.rmtree(directory)
    run_successfully("verify", target)


@pytest.mark.parametrize("options", [[], ["--no-verify"]])
def test_repeat_transfers_only_the_changes(store, url, target, start_mount, tmp_path, options):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "removed", b"removed")
    write_chunks(mount.latest / "data", range(CHUNK_COUNT))
    run_successfully("copy", url, target)
    assert_equal_files(url, target, tmp_path / "out")

    (mount.latest / "removed").unlink()
    changed_indexes = [*range(0, CHUNK_COUNT, 10), CHUNK_COUNT + 5]
    write_chunks(mount.latest / "data", changed_indexes)
    store.reset_counters()
    run_successfully("copy", url, target, *options)
    # The verification of the target downloads it.
    prefix = "" if options else "volume/"
    transferred_bytes = count_log_bytes(store, prefix)[0], count_log_bytes(store)[1]
    assert max(transferred_bytes) < 1.2 * len(changed_indexes) * CHUNK_BYTES
    assert count_log_bytes(store, "target/")[0] < 1.2 * (CHUNK_COUNT + 1) * CHUNK_BYTES
    assert_equal_files(url, target, tmp_path / "out")

    version = get_status(target)["version"]
    assert "0 B changed" in run_successfully("copy", url, target)
    assert get_status(target)["version"] == version
    assert get_status(url)["epoch"] == 1
    run_successfully("delete", target, "--yes")
    assert store.list_objects("target/").keys() == {"target/copy", "target/manifest"}


@pytest.mark.parametrize("options", [[], ["--no-verify"]])
def test_repeat_compacts_the_target_within_its_share(
    store, url, target, start_mount, tmp_path, options
):
    mount = start_mount("writer", writer=True)
    write_chunks(mount.latest / "data", range(CHUNK_COUNT))
    run_successfully("copy", url, target)
    # The first change leaves half of each object, and the second one or two of its chunks.
    for changed_indexes, is_compacted in (
        (range(1, CHUNK_COUNT, 2), False),
        ([index for index in range(CHUNK_COUNT) if index % 20], True),
    ):
        write_chunks(mount.latest / "data", changed_indexes)
        store.reset_counters()
        run_successfully("copy", url, target, *options)
        transferred_bytes = (
            count_log_bytes(store, "" if options else "volume/")[0],
            count_log_bytes(store)[1],
        )
        assert max(transferred_bytes) < 1.2 * len(changed_indexes) * CHUNK_BYTES
        read_count = store.count_requests(operation="GetObject", key_contains="target/logs/")
        assert (read_count > 0) == (is_compacted or not options)
    assert_equal_files(url, target, tmp_path / "out")


@pytest.mark.parametrize(
    "is_format_1", [False, pytest.param(True, marks=pytest.mark.requires("previous-release"))]
)
def test_target_with_another_hash_seed_gets_only_the_changes(
    store, url, target, start_mount, tmp_path, is_format_1
):
    arguments = {"binary": get_previous_release_binary()} if is_format_1 else {}
    other = start_mount("other", url=target, writer=True, **arguments)
    write_chunks(other.latest / "data", range(30))
    other.unmount()
    mount = start_mount("writer", writer=True)
    # The source has holes where the target has chunks, and is shorter.
    write_chunks(mount.latest / "data", range(0, 20, 2))
    assert "no copy of the source" in run_expecting_error("copy", url, target)
    run_successfully("copy", url, target, "--replace")
    assert_equal_files(url, target, tmp_path / "out")
    write_chunks(mount.latest / "data", [4, 25])
    store.reset_counters()
    run_successfully("copy", url, target)
    assert count_log_bytes(store)[1] < 1.2 * 2 * CHUNK_BYTES
    assert_equal_files(url, target, tmp_path / "out")


def test_each_copy_of_a_busy_volume_is_one_version(url, target, writer, open_reader):
    writer.execute("CREATE TABLE totals AS SELECT 1 AS row_count")
    stop_event = threading.Event()

    def commit_until_stopped():
        while not stop_event.is_set():
            writer.execute("""BEGIN;
                INSERT INTO items SELECT (SELECT count(*) FROM items) + range FROM range(5000);
                UPDATE totals SET row_count = row_count + 5000; COMMIT""")
            if random.random() < 0.3:
                writer.execute("CHECKPOINT")

    with ThreadPoolExecutor() as pool, writer.cursor() as cursor:
        ingest = pool.submit(commit_until_stopped)
        try:
            for _ in range(4):
                committed_count = count_rows(cursor)
                run_successfully("copy", url, target)
                with open_reader(target) as reader:
                    query = "SELECT (SELECT count(*) FROM items), row_count FROM totals"
                    [(row_count, total)] = reader.execute(query).fetchall()
                assert row_count == total >= committed_count
        finally:
            stop_event.set()
        ingest.result()


def test_repeat_keeps_the_changes_and_the_writer_of_the_target(url, target, writer, open_writer):
    run_successfully("snapshot", "create", url, "first")
    writer.execute("INSERT INTO items VALUES (1)")
    # A close stores a restore point.
    writer.close()
    writer = open_writer()
    run_successfully("copy", url, target)
    clone = open_writer(target)
    clone.execute("INSERT INTO items VALUES (2), (3)")
    assert "changed since the last copy" in run_expecting_error("copy", url, target)
    assert "--fence-writer" in run_expecting_error("copy", url, target, "--replace")
    assert "changed since" in run_expecting_error("copy", url, target, "--fence-writer")
    assert count_rows(clone) == 4
    clone.close()
    for selector, expected in (("--at=0s", 2), ("--snapshot=first", 1)):
        run_successfully("copy", url, target, "--replace", selector)
        with open_writer(target) as clone:
            assert count_rows(clone) == expected
    assert "same volume" in run_expecting_error("copy", url, f"{url}/", "--replace")
    writer.execute("INSERT INTO items VALUES (4)")


@pytest.mark.parametrize("action", ["black_hole", "delay_response"])
def test_copy_that_is_killed_at_its_commit_can_be_repeated(
    store, url, target, start_mount, cleanup, tmp_path, action
):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "data", b"first")
    run_successfully("copy", url, target)
    write_file(mount.latest / "data", b"second")
    with store.add_rule("pause", method="PUT", key_contains="target/copy") as record_rule:
        process = start_command(cleanup, "copy", url, target)
        record_rule.wait_until_triggered()
        commit_rule = store.add_rule(action, method="PUT", key_contains="target/manifest")
    with commit_rule:
        commit_rule.wait_until_triggered()
        is_applied = action == "delay_response"
        wait_until(lambda: get_status(target)["files"] == {"data": 6 if is_applied else 5})
        process.send_signal(signal.SIGKILL)
        process.wait()
    write_file(mount.latest / "data", b"third")
    run_successfully("copy", url, target, "--fence-writer")
    assert export_files(target, tmp_path / "out") == {"data": b"third"}


def test_target_profile_selects_another_store(url, writer, monkeypatch, open_writer, tmp_path):
    with Store(bucket="backup", latency_ms=(2, 10)) as other_store:
        environment, target = other_store.get_environment(), other_store.get_url()
        (tmp_path / "config").write_text(
            f"[profile backup]\nendpoint_url = {environment['AWS_ENDPOINT_URL']}\n"
            f"aws_access_key_id = {environment['AWS_ACCESS_KEY_ID']}\n"
            f"aws_secret_access_key = {environment['AWS_SECRET_ACCESS_KEY']}\n"
        )
        monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
        assert "backup" in run_expecting_error("copy", url, target)
        run_successfully("copy", url, target, "--target-profile=backup")
        monkeypatch.setenv("AWS_ENDPOINT_URL", environment["AWS_ENDPOINT_URL"])
        with open_writer(target) as clone:
            assert count_rows(clone) == 1


@pytest.mark.parametrize("command", ["copy", "import"])
def test_running_readers_follow_a_replacement_by_another_database(
    store, url, open_reader, cleanup, tmp_path, command
):
    def publish_database(name, statements):
        path = tmp_path / name / f"{name}.duckdb"
        path.parent.mkdir()
        with duckdb.connect(path) as connection:
            connection.execute(f"PRAGMA disable_checkpoint_on_shutdown; {statements}")
        if command == "import":
            return run_successfully("import", *path.parent.iterdir(), url, "--replace")
        run_successfully("import", path, store.get_url(name))
        return run_successfully("copy", store.get_url(name), url, "--replace")

    # The databases have one layout and equal WAL sizes, and differ in their values.
    publish_database("monday", CREATE_ITEMS.format(offset=0) + "; INSERT INTO items VALUES (-1, 0)")
    reader, sql_reader = open_reader(), cleanup.enter_context(attach_volume(url, tmp_path / "sql"))
    expected = [(600_001, 300_000, 0)]
    assert reader.execute(QUERY_ITEMS).fetchall() == expected
    with reader.cursor() as old_cursor:
        assert sql_reader.execute(QUERY_ITEMS).fetchall() == expected
        statements = (
            CREATE_ITEMS.format(offset=900_000) + "; INSERT INTO items VALUES (-2, 1000000)"
        )
        assert 'stored as "monday.duckdb"' in publish_database("tuesday", statements)
        for connection in (reader, sql_reader):
            assert wait_for_other_rows(connection, expected) == [(600_001, 1_200_000, 11)]
        assert old_cursor.execute(QUERY_ITEMS).fetchall() == expected


def test_import_of_several_files_uploads_only_the_changes(store, url, tmp_path):
    paths = [tmp_path / "a" / "large.duckdb", tmp_path / "b" / "small.duckdb"]
    create_database(
        paths[0], "CREATE TABLE t AS SELECT hash(range) FROM range(2e6::INT); CHECKPOINT"
    )
    create_database(paths[1], "CREATE TABLE t AS FROM range(1)")
    run_successfully("import", paths[0], "--memory-limit=64MiB", paths[1], url)
    expected = {path.name: path.read_bytes() for path in tmp_path.glob("[ab]/*")}
    assert export_files(url, tmp_path / "both") == expected

    with duckdb.connect(paths[0]) as connection:
        connection.execute("CREATE TABLE other AS FROM range(10)")
    assert "pass --replace" in run_expecting_error("import", paths[0], url)
    store.reset_counters()
    run_successfully("import", paths[0], url, "--replace")
    assert count_log_bytes(store)[1] < 4 * CHUNK_BYTES
    assert export_files(url, tmp_path / "one") == {"large.duckdb": paths[0].read_bytes()}
    assert "same file name" in run_expecting_error("import", *paths, paths[0], url, "--replace")
    assert "at least one FILE" in run_expecting_error("import", url)
