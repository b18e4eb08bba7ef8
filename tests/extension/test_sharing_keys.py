"""Readers with one `sharing_key` get one version, whichever daemons they use."""

import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

import pailfs
from e2e.commands import run_successfully
from e2e.support import count_rows, find_daemons, wait_until
from extension.attachments import (
    attach_volume,
    create_attach_function,  # noqa: F401
    get_status,
    kill_process,
)

INSERT = "INSERT INTO items VALUES (1)"


@pytest.fixture
def writer(attach):
    return attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")


def test_key_selects_one_version_on_two_daemons_until_its_readers_close(writer, attach, tmp_path):
    readers = [attach("first", at="now", sharing_key="job")]
    writer.execute(INSERT)
    readers.append(attach("second", at="now", sharing_key="job"))
    readers.pop(0).close()
    writer.execute(INSERT)
    readers.append(attach("third", at="now", sharing_key="job"))
    readers.append(attach("fourth", at="now", sharing_key="other_job"))
    assert [count_rows(reader) for reader in readers] == [1, 1, 3]
    for reader in readers:
        reader.close()
    # A daemon releases its leases before it exits.
    wait_until(
        lambda: not any(find_daemons(tmp_path / name) for name in ("first", "second", "third"))
    )
    assert count_rows(attach("fifth", at="now", sharing_key="job")) == 3


def test_key_outlives_its_daemon(writer, attach):
    first_reader = attach("first", at="now", sharing_key="job")
    writer.execute(INSERT)
    kill_process(get_status(first_reader)["daemon"]["pid"])
    assert (
        count_rows(attach("second", at="now", sharing_key="job")) == count_rows(first_reader) == 1
    )


def test_key_keeps_the_version_of_a_reused_snapshot_name(url, writer, attach):
    run_successfully("snapshot", "create", url, "daily")
    first_reader = attach("first", snapshot="daily", sharing_key="job")
    writer.execute(INSERT)
    for command in ("delete", "create"):
        run_successfully("snapshot", command, url, "daily")
    second_reader = attach("second", snapshot="daily", sharing_key="job")
    assert count_rows(first_reader) == count_rows(second_reader) == 1


def test_key_without_a_lease_is_refused_only_for_an_age(url, writer, attach):
    with pytest.raises(duckdb.Error, match="pass an absolute time, or at_version"):
        attach("first", at="now", sharing_key="job", lease=False)
    run_successfully("snapshot", "create", url, "daily")
    assert count_rows(attach("second", snapshot="daily", sharing_key="job", lease=False)) == 1
    # This reader generates a key for its forked children.
    with pailfs.open_reader(url, at="now", lease=False) as reader:
        assert count_rows(reader) == 1


def test_simultaneous_attaches_during_commits_agree(
    store, url, writer, cleanup, monkeypatch, tmp_path
):
    def commit_until_stopped():
        while not is_stopped.is_set():
            writer.execute(INSERT)

    def attach_reader(index):
        return attach_volume(url, tmp_path / f"reader_{index}", at="now", sharing_key="job")

    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    is_stopped = threading.Event()
    with ThreadPoolExecutor(6) as pool:
        commits = pool.submit(commit_until_stopped)
        try:
            readers = [
                cleanup.enter_context(reader) for reader in pool.map(attach_reader, range(5))
            ]
        finally:
            is_stopped.set()
        commits.result()
    assert len({count_rows(reader) for reader in readers}) == 1
