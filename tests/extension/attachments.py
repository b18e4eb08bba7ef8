"""Plain SQL attachments with default options, and faults that block or fail their reads."""

import json
import os
import signal
from contextlib import ExitStack, contextmanager
from urllib.parse import urlencode

import pytest

from e2e.support import wait_until
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension
from testkit.mount import pause_process
from zinfandel.process import is_running

# A column of this many rows spans so many blocks that readahead does not download all of them.
KEY_COUNT = 1_000_000
CREATE_KEYS = f"""
    CREATE TABLE keys (id UBIGINT PRIMARY KEY, value UBIGINT);
    CREATE TABLE commits (key_count BIGINT);
    INSERT INTO keys SELECT hash(range), hash(-range) FROM range({KEY_COUNT});
    INSERT INTO commits VALUES ({KEY_COUNT}); CHECKPOINT
"""
COUNT_KEYS = "SELECT (SELECT count(*) FROM db.keys), (SELECT max(key_count) FROM db.commits)"


def attach_volume(url, cache_directory, *, config=None, clause="", alias="db", **options):
    """Returns the connection of a new instance that has the volume as `alias`, its default."""
    connection = connect_with_extension(BASE_CONFIG | {"threads": 4} | (config or {}))
    query = urlencode({"cache_directory": cache_directory} | options, doseq=True)
    return connection.execute(f"ATTACH 'pailfs:{url}?{query}' AS {alias} {clause}; USE {alias}")


@pytest.fixture(name="attach")
def create_attach_function(store, url, cleanup, tmp_path):
    """Attaches as the store client `name`, with a cache directory and a daemon of that name."""

    def attach_as_client(name, *, url=url, **arguments):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint(name))
            return cleanup.enter_context(attach_volume(url, tmp_path / name, **arguments))

    return attach_as_client


def fetch_row(connection, query):
    [row] = connection.execute(query).fetchall()
    return row


def get_status(connection):
    return json.loads(fetch_row(connection, "SELECT pailfs_status('db')")[0])


def wait_for_writer(reader, writer):
    """Returns once the next transaction of `reader` sees every commit of `writer`."""
    [version] = fetch_row(writer, "SELECT pailfs_version('db')")
    fetch_row(reader, f"SELECT pailfs_wait_for_version('db', {version})")


def kill_process(pid, signal_number=signal.SIGKILL):
    os.kill(pid, signal_number)
    wait_until(lambda: not is_running(pid))


@contextmanager
def pause_daemon(connection):
    pid = get_status(connection)["daemon"]["pid"]
    pause_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def run_without_a_waiting_request(reader, writer, statements):
    """A request that waits for a checkpoint would end its warm-up."""
    with pause_daemon(reader):
        writer.execute(statements)
    [version] = fetch_row(writer, "SELECT pailfs_version('db')")
    wait_until(lambda: fetch_row(reader, "SELECT pailfs_version('db')")[0] >= version)


def commit_keys(writer, key_count, *, has_only_rows=False):
    """Commits `key_count` keys, and the new total. Only the UPDATE's replay reads old blocks.

    It reads none if `has_only_rows`. Otherwise a new table leaves the commit to DuckDB's replay.
    """
    [first] = fetch_row(writer, "SELECT max(key_count) FROM commits")
    total = first + key_count
    schema_change = "" if has_only_rows else f"CREATE TABLE marker_{total} (id INT);"
    writer.execute(f"""
        BEGIN; INSERT INTO commits VALUES ({total}); {schema_change}
        UPDATE keys SET value = 0 WHERE rowid = {KEY_COUNT // 2};
        INSERT INTO keys SELECT hash(range), 0 FROM range({first}, {total}); COMMIT
    """)
    return total


@contextmanager
def add_rules_for_stored_blocks(store, action, client, **arguments):
    """Applies `action` to reads of today's large logs. Yields a count of the affected reads."""
    # A large table of the chunk index is excluded, since a read of any file can need it.
    keys = [key for key, size in store.list_objects().items() if size > 100_000 and "logs/" in key]
    with ExitStack() as stack:
        filters = {"client": client, "method": "GET"} | arguments
        rules = [
            stack.enter_context(store.add_rule(action, key_contains=k, **filters)) for k in keys
        ]
        yield lambda: sum(rule.get_status().triggered_count for rule in rules)
