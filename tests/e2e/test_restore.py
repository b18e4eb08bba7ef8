"""`pailfs restore`."""

import os
import random
import signal

import duckdb
import pytest

from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    export_files,
    get_status,
    import_generated_file,
    invert_byte,
    list_log_keys,
    read_directory,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import count_rows, wait_until, write_file


@pytest.fixture
def snapshot_content(url, tmp_path):
    """The content of x.duckdb, both in the newest version and in the snapshot `old`."""
    content = import_generated_file(url, tmp_path, 100)
    run_successfully("snapshot", "create", url, "old")
    return content


@pytest.fixture
def snapshot_log_key(store, snapshot_content, start_mount):
    """Replaces x.duckdb, and returns the key of an object that only the snapshot `old` needs."""
    key = list_log_keys(store)[0]
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "x.duckdb", b"replaced")
    mount.unmount()
    return key


def test_reader_advances_to_the_restored_database(url, writer, open_reader, open_writer):
    writer.execute("INSERT INTO items FROM range(1, 200000); CHECKPOINT")
    writer.execute("INSERT INTO items VALUES (-1)")
    run_successfully("snapshot", "create", url, "vor dem Löschen")
    writer.execute("DELETE FROM items WHERE id > 9; CHECKPOINT")
    writer.close()
    reader = open_reader()
    assert count_rows(reader) == 11
    old_version = get_status(url)["version"]

    run_successfully("restore", url, "vor dem Löschen")
    assert get_status(url)["version"] > old_version
    wait_until(lambda: count_rows(reader) == 200_001)
    with pytest.raises(duckdb.ConstraintException):
        open_writer().execute("INSERT INTO items VALUES (150000)")


def test_running_writer_is_fenced_only_with_the_flag(url, writer, open_reader):
    run_successfully("snapshot", "create", url, "old")
    assert "--fence-writer" in run_expecting_error("restore", url, "old")
    writer.execute("INSERT INTO items VALUES (1)")
    run_successfully("restore", url, "old", "--fence-writer")
    with pytest.raises(duckdb.Error):
        writer.execute("INSERT INTO items VALUES (2)")
    assert count_rows(open_reader()) == 1


@pytest.mark.usefixtures("snapshot_log_key")
def test_restored_files_outlive_the_snapshot_and_its_objects(
    store, url, snapshot_content, tmp_path
):
    old_keys = set(list_log_keys(store))
    run_successfully("restore", url, "old")
    run_successfully("snapshot", "delete", url, "old")
    run_successfully("gc", url)
    assert old_keys.isdisjoint(list_log_keys(store))
    run_successfully("verify", url)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": snapshot_content}


def test_only_changed_chunks_are_copied(store, url, snapshot_content, start_mount):
    mount = start_mount("writer", writer=True)
    with (mount.latest / "x.duckdb").open("r+b") as file:
        os.pwrite(file.fileno(), b"changed", HEADER_BYTES + 50 * CHUNK_BYTES)
    mount.unmount()
    reader = start_mount("reader")
    assert (reader.latest / "x.duckdb").read_bytes() != snapshot_content

    store.reset_counters()
    assert "256.0 KiB copied" in run_successfully("restore", url, "old")
    uploads = store.get_counters(client="default", key_contains="logs")
    assert sum(row.request_bytes for row in uploads) < 4 * CHUNK_BYTES
    assert (reader.mountpoint / "refresh/x.duckdb").read_bytes() == snapshot_content


def apply_random_changes(directory, generator):
    for _ in range(25):
        name, other_name = generator.sample(["a", "b ü", "c.wal", "d", "e.wal"], 2)
        path = directory / name
        path.touch()
        offset = generator.choice([0, 5000, HEADER_BYTES, generator.randrange(8 * CHUNK_BYTES)])
        action = generator.random()
        if action < 0.6:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(generator.randbytes(generator.choice([10, 40_000, 600_000])))
        elif action < 0.85:
            os.truncate(path, offset)
        elif action < 0.95:
            path.rename(directory / other_name)
        else:
            path.unlink()


@pytest.mark.parametrize("seed", range(4))
def test_restore_undoes_random_changes(url, start_mount, tmp_path, seed):
    generator, expected_files = random.Random(seed), []
    mount = start_mount("writer", writer=True)
    for index in range(4):
        apply_random_changes(mount.latest, generator)
        write_file(mount.latest / "sync", b"%d" % index)
        run_successfully("snapshot", "create", url, str(index))
        expected_files.append(read_directory(mount.latest))
    mount.unmount()
    for step, index in enumerate([2, 1, 0, 3, 1, 1]):
        run_successfully("restore", url, str(index), "--fence-writer")
        assert export_files(url, tmp_path / f"out-{step}") == expected_files[index]
    run_successfully("verify", url)


def test_hole_is_restored_in_a_file_of_unchanged_size(url, start_mount, tmp_path):
    mount = start_mount("writer", writer=True)
    with (mount.latest / "sparse").open("wb", buffering=0) as file:
        file.truncate(1_000_000)
        os.fsync(file.fileno())
        run_successfully("snapshot", "create", url, "old")
        file.write(b"x" * 1_000_000)
    mount.unmount()
    run_successfully("restore", url, "old")
    assert export_files(url, tmp_path / "out") == {"sparse": bytes(1_000_000)}


def test_missing_object_is_found_before_anyone_is_fenced(store, url, snapshot_log_key):
    store.delete_object(snapshot_log_key)
    expected_manifest = store.get_object("volume/manifest")
    message = run_expecting_error("restore", url, "old", "--fence-writer")
    assert snapshot_log_key.removeprefix("volume/") in message
    assert store.get_object("volume/manifest") == expected_manifest


def test_damaged_object_publishes_nothing(store, url, snapshot_log_key, tmp_path):
    invert_byte(store, snapshot_log_key, 1_000_000)
    assert snapshot_log_key.removeprefix("volume/") in run_expecting_error("restore", url, "old")
    assert export_files(url, tmp_path / "out") == {"x.duckdb": b"replaced"}
    assert get_status(url)["leases"] == []


def test_interrupted_restore_publishes_nothing(store, url, snapshot_log_key, cleanup, tmp_path):
    with store.add_rule("black_hole", method="GET", key_contains=snapshot_log_key) as rule:
        process = start_command(cleanup, "restore", url, "old")
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
        assert process.wait() == 1
    assert export_files(url, tmp_path / "out") == {"x.duckdb": b"replaced"}
    assert get_status(url)["leases"] == []


def test_missing_volume_or_snapshot_changes_nothing(store, url, tmp_path):
    assert "volume does not exist" in run_expecting_error("restore", url, "old")
    assert store.list_objects() == {}
    import_generated_file(url, tmp_path, 1)
    assert '"old" does not exist' in run_expecting_error("restore", url, "old")
    assert get_status(url)["epoch"] == 1
