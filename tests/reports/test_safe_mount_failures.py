"""A mount with no options refuses an encrypted database, and kills a writer whose read fails."""

import signal

import pytest

from reports.sql_client import QueryError
from reports.support import NO_CACHE_OPTIONS
from reports.test_mount_recovery import attach_database
from reports.test_safe_mounts import REFUSED, check_refusal
from testkit.child_process import ChildError

ENCRYPTED = "ENCRYPTION_KEY 'secret'"
ROW_COUNT = 1_000_000
COUNT_KEYS = "SELECT count_if(key = hash(id)) FROM items"


def test_encrypted_database_is_not_created(start_mount, start_client):
    mount = start_mount("writer", writer=True, accepts_duckdb_faults=False)
    with pytest.raises(QueryError, match=REFUSED):
        attach_database(start_client(), mount.latest, ENCRYPTED)
    check_refusal(mount, "the WAL of an encrypted database")
    assert not list(mount.latest.iterdir())


def test_encrypted_database_opens_only_read_only_and_without_a_wal(start_mount, start_client):
    read_only_options = f"{ENCRYPTED}, READ_ONLY"
    first_mount = start_mount("first", writer=True)
    writer = attach_database(start_client(), first_mount.latest, ENCRYPTED)
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    mount = start_mount("reader", accepts_duckdb_faults=False)
    with pytest.raises(QueryError, match=REFUSED):
        attach_database(start_client(), mount.latest, read_only_options)
    check_refusal(mount, "encrypt")

    writer.run_query("USE memory; DETACH x")
    first_mount.unmount()
    mount = start_mount("writer", writer=True, accepts_duckdb_faults=False)
    with pytest.raises(QueryError, match=REFUSED):
        attach_database(start_client(), mount.latest, ENCRYPTED)
    check_refusal(mount, "the WAL of an encrypted database")
    reader = attach_database(start_client(), mount.latest, read_only_options)
    assert reader.run_query("FROM items") == [(1,)]


def test_failed_read_kills_only_the_client_that_can_write(
    store, start_writer, start_mount, start_client
):
    """A 404 fails a read at once, as an outage does after --sync-timeout."""
    start_writer("first")[1].run_query(f"""
        CREATE TABLE items AS SELECT range AS id, hash(range) AS key FROM range({ROW_COUNT});
        CREATE TABLE events (id INTEGER); CHECKPOINT
    """)
    arguments = {"options": NO_CACHE_OPTIONS, "accepts_duckdb_faults": False}
    mount = start_mount("writer", writer=True, **arguments)
    reader = start_client().open_database(start_mount("reader", **arguments).latest, read_only=True)
    writer = start_client().open_database(mount.latest)
    writer.run_query("INSERT INTO events VALUES (1)")

    with store.add_rule("error", method="GET", key_contains="logs/", status=404):
        with pytest.raises(QueryError, match="Input/output error"):
            reader.run_query(COUNT_KEYS)
        with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
            writer.run_query(COUNT_KEYS)
    assert "a read of the database failed" in mount.read_log()
    assert reader.poll() is None

    successor = start_client().open_database(mount.latest)
    assert successor.run_query(f"SELECT ({COUNT_KEYS}), id FROM events") == [(ROW_COUNT, 1)]
