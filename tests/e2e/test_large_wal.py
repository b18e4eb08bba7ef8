"""A reader skips a snapshot with a large new WAL only if a smaller one follows."""

import fcntl
import os
import time
from contextlib import ExitStack, nullcontext
from unittest.mock import Mock, call

import pytest

from e2e.support import count_rows, wait_until
from pailfs.directories import lock_path
from pailfs.large_wal import wait_for_checkpoint
from pailfs.opener import SnapshotOpener

MEBIBYTE = 2**20


class ScriptedMount:
    """Shows one further version at each check. Version n has the n-th of `wal_sizes`."""

    def __init__(self, root, wal_sizes):
        self.root, self.version, self.last_version = root, 0, len(wal_sizes) - 1
        for version, size in enumerate(wal_sizes):
            path = root / str(version) / "x.duckdb.wal"
            path.parent.mkdir()
            path.touch()
            os.truncate(path, size * MEBIBYTE)

    def access_snapshot(self, version):
        return nullcontext(self.root / str(version))

    def read_freshness(self):
        self.version = min(self.version + 1, self.last_version)
        return {"version": self.version}


@pytest.mark.parametrize(
    ("open_size", "wal_sizes", "expected_version"),
    [(0, [100, 0], 0), (4000, [4100, 0], 0), (0, [4000, 4001, 1, 0], 2), (0, [129], 0)],
)
def test_selects_the_version_to_open(tmp_path, open_size, wal_sizes, expected_version):
    mount = ScriptedMount(tmp_path, wal_sizes)
    result = wait_for_checkpoint(mount, 0, open_size * MEBIBYTE, lambda: False)
    assert result == (expected_version, wal_sizes[expected_version] * MEBIBYTE)


@pytest.mark.parametrize(
    ("wal_sizes", "expected_version", "listed_versions"),
    [([0, 1], 1, [1]), ([0, 1, 2], 2, [1, 2]), ([0, 1, 4000], 1, [1, 2])],
)
def test_choice_of_a_successor_lists_each_version_once(
    tmp_path, monkeypatch, wal_sizes, expected_version, listed_versions
):
    monkeypatch.setattr("pailfs.opener.wait_for_slot", Mock())
    mount = Mock(wraps=ScriptedMount(tmp_path, wal_sizes))
    opener = SnapshotOpener(Mock(), None, Mock())
    version = opener.wait_for_successor(mount, Mock(wal_bytes=0), ExitStack(), lambda: False)
    assert version == expected_version
    assert mount.access_snapshot.call_args_list == list(map(call, listed_versions))


def test_large_wal_is_replayed_if_no_checkpoint_follows(writer, open_reader):
    writer.execute("SET checkpoint_threshold = '10GB'; CREATE TABLE documents (content VARCHAR)")
    reader = open_reader()
    # Fewer rows than a row group, so that all 160 MB go to the WAL.
    writer.execute("""
        BEGIN;
        INSERT INTO documents SELECT repeat(md5(range::VARCHAR), 50) FROM range(100_000);
        INSERT INTO items VALUES (1);
        COMMIT""")
    wait_until(lambda: count_rows(reader) == 2)
    assert reader.execute("SELECT count(*) FROM documents").fetchall() == [(100_000,)]


def test_wait_for_a_checkpoint_holds_no_slot(writer, open_reader, monkeypatch, tmp_path):
    monkeypatch.setattr("pailfs.open_slots.list_slot_paths", lambda: [tmp_path])
    monkeypatch.setattr("pailfs.large_wal.MAX_WAL_GROWTH_BYTES", 0)
    monkeypatch.setattr("pailfs.large_wal.REPLAY_BYTES_PER_SECOND", 1)
    reader = open_reader()
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader(), min_version=writer.version) == 2
    time.sleep(1)
    with lock_path(tmp_path, fcntl.LOCK_EX | fcntl.LOCK_NB):
        assert count_rows(reader) == 1
    # The insert publishes the removal of the WAL, and starts one that is smaller than the reader's.
    writer.execute("CHECKPOINT; INSERT INTO items VALUES (2)")
    wait_until(lambda: count_rows(reader) == 3)
