"""Reports about store outages."""

import pytest

from reports.sql_client import QueryError
from reports.support import (
    FULL_REWRITE_PERIOD,
    build_generation_commit,
    read_generation,
    write_generations,
)

OUTAGE_SECONDS = 60


def cut_store_during_commit(store, client, action):
    """Starts a commit, and returns the rule that fails every request after its first upload."""
    with store.add_rule("pause", client="writer", method="PUT", key_contains="logs/") as rule:
        client.send_query(build_generation_commit(FULL_REWRITE_PERIOD))
        rule.wait_until_triggered()
        return store.add_rule(action, client="writer")


def test_commit_waits_through_an_outage(store, start_writer, inspect_bucket):
    """https://github.com/duckdb/duckdb/issues/12335, https://github.com/Barre/ZeroFS/issues/190"""
    mount, client = start_writer()
    write_generations(client, [0])
    with cut_store_during_commit(store, client, "black_hole"):
        assert not client.has_reply(timeout=OUTAGE_SECONDS)
    client.receive_rows()
    assert inspect_bucket(read_generation) == FULL_REWRITE_PERIOD
    write_generations(client, [FULL_REWRITE_PERIOD + 1])
    assert inspect_bucket(read_generation) == FULL_REWRITE_PERIOD + 1
    assert mount.get_status()["state"] == "ok"


@pytest.mark.parametrize("action", ["black_hole", "reset", "error"])
def test_commit_fails_after_the_sync_timeout_and_a_reopen_recovers(
    store, start_writer, inspect_bucket, action
):
    """https://github.com/duckdb/duckdb/issues/12335, https://github.com/Barre/ZeroFS/issues/190"""
    mount, client = start_writer(options=["--sync-timeout=5s"])
    write_generations(client, [0])
    with (
        cut_store_during_commit(store, client, action),
        pytest.raises(QueryError, match=r"FatalException.*fsync failed"),
    ):
        client.receive_rows()
    assert mount.get_status()["state"] == "failed"
    client.terminate_abruptly()
    mount.close()

    _, client = start_writer()
    assert read_generation(client) == 0
    write_generations(client, [1])
    assert inspect_bucket(read_generation) == 1
