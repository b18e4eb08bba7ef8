"""A writer answers only while its epoch is confirmed, and no attach fences one by accident."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.support import write_file
from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
)
from testkit.mount import pause_process

CONFIRMATION_BOUND_SECONDS = 15
CREATE_ITEMS = "CREATE OR REPLACE TABLE db.items AS SELECT '{}' AS label"
TAKEOVER_HINT = "takeover=true"


def commit_label(connection, label):
    assert fetch_row(connection, f"INSERT INTO db.items VALUES ('{label}')") == (1,)


def list_labels(connection):
    return fetch_row(connection, "SELECT list(label ORDER BY label) FROM db.items")[0]


def test_writer_without_a_confirmation_answers_nothing_until_it_has_one(
    store, url, attach, start_mount
):
    """Each fault has a volume of its own, so that they share one wait."""

    def attach_writer(name, volume):
        connection = attach(name, writer=True, url=f"{url}-{volume}")
        return connection.execute(CREATE_ITEMS.format(name))

    cut_off, paused, unfenced = (attach_writer(name, name) for name in ("cut", "paused", "kept"))
    in_transaction = cut_off.cursor().execute("BEGIN; PREPARE labels AS FROM db.items")
    assert fetch_row(in_transaction, "EXECUTE labels") == ("cut",)
    prepared = cut_off.cursor().execute("PREPARE columns AS FROM pragma_table_info('db.items')")
    inspections = [
        (cut_off.cursor(), "FROM pragma_table_info('db.items')"),
        (cut_off.cursor(), "FROM pragma_storage_info('db.items')"),
        (cut_off.cursor(), "FROM pragma_metadata_info('db')"),
        (cut_off.cursor(), "PRAGMA database_size"),
        (cut_off.cursor(), "ALTER TABLE IF EXISTS db.missing ADD COLUMN note TEXT"),
        (prepared, "EXECUTE columns"),
        (cut_off.cursor(), "SELECT system.main.pailfs_version('db')"),
        (cut_off.cursor(), "SELECT system.main.pailfs_staleness('db')"),
    ]
    mount = start_mount("mount", writer=True)
    write_file(mount.latest / "file", b"old")
    with ThreadPoolExecutor(16) as executor, (mount.latest / "file").open("rb", 0) as stream:
        with (
            store.add_rule("reset", client="cut"),
            store.add_rule("reset", client="kept"),
            store.add_rule("reset", client="mount"),
            pause_daemon(paused),
        ):
            attach_writer("new-cut", "cut")
            attach_writer("new-paused", "paused")
            start_mount("new-mount", writer=True)
            time.sleep(CONFIRMATION_BOUND_SECONDS)
            fenced_reads = [
                executor.submit(fetch_row, cut_off, "FROM db.items"),
                executor.submit(fetch_row, cut_off.cursor(), "SHOW ALL TABLES"),
                executor.submit(fetch_row, in_transaction, "EXECUTE labels"),
                executor.submit(fetch_row, paused, "SELECT count(*) FROM db.items"),
                *(executor.submit(fetch_row, *inspection) for inspection in inspections),
            ]
            mount_read = executor.submit(stream.read, 3)
            read = executor.submit(fetch_row, unfenced.cursor(), "SELECT min(label) FROM db.items")
            commit = executor.submit(commit_label, unfenced.cursor(), "later")
            assert get_status(unfenced)["daemon"]["epoch"] == 1
            assert not wait([*fenced_reads, mount_read, read, commit], timeout=1).done
        for fenced_read in fenced_reads:
            with pytest.raises(duckdb.IOException, match="fenced by epoch 2"):
                fenced_read.result()
        with pytest.raises(OSError, match="Input/output error"):
            mount_read.result()
        assert (read.result(), commit.result()) == (("kept",), None)
    assert list_labels(unfenced) == ["kept", "later"]


def test_frozen_writer_answers_nothing_after_a_takeover(store, start_python, open_writer):
    process = start_python("""
        writer = pailfs.open_writer(url)
        writer.execute("CREATE TABLE items AS SELECT 'old' AS label")
        print(get_daemon_pid(writer))
        sys.stdin.readline()
        try:
            print(writer.execute("FROM items").fetchall())
        except pailfs.FencedError:
            print("fenced")
    """)
    pids = [process.pid, int(process.read_line())]
    try:
        for pid in pids:
            pause_process(pid)
        open_writer()
        time.sleep(CONFIRMATION_BOUND_SECONDS)
        # The statement then arrives before the daemon's next poll is answered.
        store.set_network(latency_ms=(500, 500))
        process.send_line()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert process.read_line() == "fenced"
    store.set_network(latency_ms=(0, 0))


@pytest.mark.parametrize("has_noticed", [True, False], ids=["noticed", "unnoticed"])
def test_fenced_process_takes_the_volume_back_only_deliberately(attach, has_noticed):
    old_writer = attach("old", writer=True).execute(CREATE_ITEMS.format("old"))
    new_writer = attach("new", writer=True)
    if has_noticed:
        with pytest.raises(duckdb.Error, match="fenced by epoch 2"):
            commit_label(old_writer, "lost")
    else:
        kill_process(get_status(old_writer)["daemon"]["pid"])
    old_writer.close()
    for _ in range(2):
        with pytest.raises(duckdb.IOException, match=f"writer fenced: .*epoch 2.*{TAKEOVER_HINT}"):
            attach("old", writer=True)
    commit_label(new_writer, "new")
    assert list_labels(attach("old", writer=True, takeover=True)) == ["new", "old"]
    with pytest.raises(duckdb.Error, match="fenced by epoch 3"):
        commit_label(new_writer, "lost")


def test_open_writer_always_takes_over(open_writer):
    writers = [open_writer() for _ in range(3)]
    writers[2].execute("CREATE TABLE items (label VARCHAR)")
    for writer in writers[:2]:
        with pytest.raises(duckdb.Error, match="fenced by epoch"):
            writer.execute("CREATE TABLE lost (label VARCHAR)")


def test_process_that_was_not_fenced_attaches_again(attach):
    attach("service", writer=True).execute(CREATE_ITEMS.format("first")).close()
    attach("job", writer=True).close()
    failed_writer = attach("service", writer=True)
    kill_process(get_status(failed_writer)["daemon"]["pid"])
    assert list_labels(attach("service", writer=True)) == ["first"]


def test_second_attach_does_not_fence_a_writer_of_its_instance(store, url, attach, monkeypatch):
    writer = attach("writer", writer=True).execute(CREATE_ITEMS.format("first"))
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("writer"))
    expected_error = f"already attached .* as the writer.*{TAKEOVER_HINT}"
    with pytest.raises(duckdb.Error, match=expected_error):
        writer.execute(f"ATTACH 'pailfs:{url}/?writer' AS second")
    commit_label(writer, "second")
    assert get_status(writer)["daemon"]["epoch"] == 1


def test_attach_in_another_instance_fences_a_writer_of_its_process(attach):
    old_writer = attach("writer", writer=True).execute(CREATE_ITEMS.format("old"))
    new_writer = attach("writer", writer=True)
    commit_label(new_writer, "new")
    with pytest.raises(duckdb.Error, match="fenced by epoch 2"):
        commit_label(old_writer, "lost")
    assert list_labels(new_writer) == ["new", "old"]


def test_attach_recovers_a_wal_that_was_committed_just_before_its_fence(store, attach, start_mount):
    mount = start_mount("old", writer=True)
    with duckdb.connect(mount.latest / "x.duckdb") as old_writer, ThreadPoolExecutor() as executor:
        old_writer.execute("""
            PRAGMA disable_checkpoint_on_shutdown; CREATE SEQUENCE ids; CREATE TABLE kept (id INT);
            CREATE TABLE items (id INT DEFAULT nextval('ids')); ALTER SEQUENCE ids OWNED BY items;
            CHECKPOINT
        """)
        with store.add_rule("pause", client="new", method="PUT", key_contains="manifest") as rule:
            new_writer = executor.submit(attach, "new", writer=True)
            rule.wait_until_triggered()
            # DuckDB cannot replay this commit in the order in which it logs it.
            old_writer.execute("DROP TABLE items")
        assert new_writer.result().execute("SHOW TABLES").fetchall() == [("kept",)]


def test_attach_opens_a_database_that_was_created_just_before_its_fence(store, attach):
    with ThreadPoolExecutor() as executor:
        with store.add_rule("pause", client="new", method="PUT", key_contains="manifest") as rule:
            new_writer = executor.submit(attach, "new", writer=True)
            rule.wait_until_triggered()
            attach("old", writer=True, database="other.duckdb").execute(CREATE_ITEMS.format("old"))
        assert list_labels(new_writer.result()) == ["old"]
