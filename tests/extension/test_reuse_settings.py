"""The settings that turn a reader's reuse off and limit its memory."""

import duckdb
import pytest

from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension


@pytest.fixture
def connection():
    with connect_with_extension(BASE_CONFIG) as connection:
        yield connection


def test_reuse_is_set_per_connection_and_globally(connection):
    query = "SELECT current_setting('pailfs_reuse')"
    other = connection.cursor()
    connection.execute("SET pailfs_reuse = false")
    assert (fetch_row(connection, query), fetch_row(other, query)) == ((False,), (True,))
    connection.execute("SET GLOBAL pailfs_reuse = false; SET SESSION pailfs_reuse = true")
    assert (fetch_row(connection, query), fetch_row(other, query)) == ((True,), (False,))


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("SET pailfs_reuse = NULL", "true or false"),
        ("SET pailfs_disabled_reuse = ' Plans, plan'", 'unknown name "plan"; .* plans'),
        ("SET pailfs_reuse_memory = 'much'", "[Mm]emory"),
        ("SET SESSION pailfs_reuse_memory = '1MB'", "all connections"),
    ],
)
def test_invalid_value_is_refused(connection, statement, message):
    with pytest.raises(duckdb.Error, match=message):
        connection.execute(statement)
