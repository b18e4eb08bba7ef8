"""A reader's replays in an instance that identifies itself as DuckDB's CLI."""

import pailfs
from clients.test_cpp_api import CONFIG, CppClient
from e2e.conftest import cleanup, store, url  # noqa: F401
from e2e.support import wait_until
from extension.attachments import (
    COUNT_KEYS,
    add_rules_for_stored_blocks,
    commit_keys,
    create_attach_function,  # noqa: F401
    fetch_row,
)
from extension.test_fault_replays import key_writer  # noqa: F401


def test_failed_replay_plans_no_statement(store, url, key_writer, cleanup, monkeypatch, tmp_path):  # noqa: F811
    """The CLI's planner hook reads the shell, whose close fails a running replay."""

    def is_true(condition):
        return client.try_query(f"SELECT CASE WHEN {condition} THEN 1 ELSE error('false') END")

    def is_logged(statement):
        return is_true(f"$${statement}$$ IN (SELECT message FROM duckdb_logs)")

    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    monkeypatch.setitem(CONFIG, b"duckdb_api", b"cli")
    client = CppClient(tmp_path / "client.so")
    cleanup.callback(client.close)
    assert client.try_query(f"LOAD '{pailfs.get_extension_path()}'")
    assert client.try_query(f"""
        ATTACH 'pailfs:{url}?cache_directory={tmp_path}/reader' AS db
            (mount_options '--sync-timeout=1s');
        CALL enable_logging('QueryLog', storage = 'memory')
    """)
    assert client.try_query(COUNT_KEYS)
    with add_rules_for_stored_blocks(store, "error", "reader"):
        key_count = commit_keys(key_writer, 5000)
        wait_until(
            lambda: is_true("(pailfs_status('db')::JSON ->> '$.reader.failure_count')::INT > 0")
        )
    [version] = fetch_row(key_writer, "SELECT pailfs_version('db')")
    assert client.try_query(f"SELECT pailfs_wait_for_version('db', {version})")
    assert is_true(f"(SELECT count(*) FROM db.keys) = {key_count}")
    assert is_logged(COUNT_KEYS)
    assert not is_logged("ROLLBACK")
