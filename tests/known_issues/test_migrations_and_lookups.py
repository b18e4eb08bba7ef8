"""A conversion beside a concurrent row, and lookups that search or skip the default volume."""

from contextlib import suppress

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.test_other_volumes import attach_other, fence_writer, other_url  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error, report_symptom_if

pytestmark = KNOWN_ISSUE


@pytest.mark.parametrize(
    "change", ["CREATE MACRO db.abs(value) AS value + 7", "CREATE SCHEMA db.other"]
)
def test_query_on_another_volume_polls_the_default_reader(store, attach, attach_other, change):  # noqa: F811
    writer = attach_other(attach("writer", writer=True), "other_writer", "&writer=true")
    writer.execute("CREATE TABLE other.orders AS SELECT 1 AS id")
    reader = attach_other(attach("reader", max_staleness="0s"), "other_reader")
    reader.execute("SET max_execution_time = 60_000")
    row = None
    with store.add_rule("pause", client="reader"):
        writer.execute(change)
        with suppress(duckdb.InterruptException):
            row = fetch_row(reader, "SELECT abs(id) FROM other.orders")
    report_symptom_if(row == (1,), "the query has ignored the new name")
    assert row is None


def test_fenced_default_volume_with_many_macros_fails_no_function(attach, attach_other):  # noqa: F811
    writer = attach_other(attach("writer", writer=True), "other_writer", "&writer=true")
    macros = "".join(f"CREATE MACRO macro_{index}() AS 1;" for index in range(100))
    writer.execute(f"BEGIN; {macros} CREATE TABLE items (id INT); COMMIT")
    writer.execute("CREATE TABLE other.orders AS SELECT 1 AS id")
    fence_writer(attach, writer)
    with report_matching_error("writer fenced"):
        assert fetch_row(writer, "SELECT abs(id) FROM other.orders") == (1,)
