"""SQL cannot read the keys or the environment with which the Python package has attached."""

import os

import pytest

from pailfs import instance
from pailfs.attachment import create_root

ENCRYPTION_KEY = "encryption-key-4711"
PASSWORD = "application-password-0815"
VIEWS = ("duckdb_logs", "duckdb_databases()", "duckdb_variables()", "duckdb_prepared_statements()")


def enable_logging(connection):
    return connection.execute("CALL enable_logging(level = 'trace')")


@pytest.mark.parametrize("if_active", ["fence", "error"])
def test_logs_and_system_tables_have_no_secret(open_writer, open_reader, monkeypatch, if_active):
    monkeypatch.setenv("APPLICATION_PASSWORD", PASSWORD)
    config, options = {"force_mbedtls_unsafe": True}, {"encryption_key": ENCRYPTION_KEY}
    with pytest.MonkeyPatch.context() as patch:
        # A writer has no hook, and `config` cannot enable the log.
        patch.setattr(instance, "create_root", lambda *args: enable_logging(create_root(*args)))
        writer = open_writer(config=config, attach_options=options, if_active=if_active)
    reader = open_reader(config=config, attach_options=options, prepare_instance=enable_logging)
    for connection in (writer, reader):
        text = str(
            [connection.execute(f"SELECT v::TEXT FROM {view} v").fetchall() for view in VIEWS]
        )
        assert "ATTACH" in text
        for secret in (ENCRYPTION_KEY, PASSWORD, "=" + os.environ["AWS_SECRET_ACCESS_KEY"]):
            assert secret not in text
