"""Queries that read another volume, or whose result or error differs from the expected one."""

import duckdb
import pytest

import pailfs
from e2e.commands import run_successfully
from e2e.support import count_rows, read_bucket
from e2e.test_urls import import_name
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from testkit.instances import connect_with_extension

pytestmark = KNOWN_ISSUE


def test_sql_opens_a_prefix_that_has_an_escaped_option(store, url, open_writer, tmp_path):
    """An earlier release has created such prefixes."""
    prefix, suffix = url.removeprefix(store.get_url("")), "%3Fwriter=true"
    import_name(url, tmp_path / "source.duckdb")
    for key, body in read_bucket(store).items():
        store.put_object(key.replace(prefix, prefix + suffix, 1), body)
    open_writer().execute("DELETE FROM names").close()
    with connect_with_extension(BASE_CONFIG) as connection:
        connection.execute(f"ATTACH 'pailfs:{url}{suffix}' AS db")
        check_result(count_rows(connection, "db.names"), expected=1, symptom=0)


def test_exported_file_accepts_a_row_that_has_passed_its_check(attach, url, tmp_path):
    attach("writer", writer=True).execute("""
        CREATE TABLE events (transit INTERVAL CHECK (greatest(transit, INTERVAL 1 DAY) = transit));
        INSERT INTO events VALUES ('30 hours')
    """).close()
    run_successfully("export", url, path := tmp_path / "exported.duckdb")
    with duckdb.connect(path) as connection, report_matching_error("CHECK constraint failed"):
        connection.execute("INSERT INTO events FROM events")


def test_change_after_a_restore_names_only_the_changed_table(url, writer, open_reader):
    writer.execute("CREATE TABLE other AS SELECT 1 AS id")
    run_successfully("snapshot", "create", url, "first")
    writer.execute("INSERT INTO items VALUES (1)").close()
    reader, old_version = open_reader(), pailfs.status(url)["version"]
    run_successfully("restore", url, "first")
    assert count_rows(reader, min_version=pailfs.status(url)["version"]) == 1
    tables = reader.wait_for_change(old_version, timeout=60).tables
    report_symptom_if(tables is None or "main.other" in tables, f"the change has {tables=}")
    assert tables == {"main.items"}


def test_error_marks_a_position_in_its_own_query(attach):
    """The repetitions give the reader a plan from a query whose literal is shorter."""
    attach("writer", writer=True).execute(
        "CREATE TABLE items AS SELECT range AS id, if(id = 7, 'x', '1') AS name FROM range(10)"
    ).close()
    reader = attach("reader")
    query = "WITH item AS (FROM items WHERE id = {}) SELECT name::INT FROM item"
    for _ in range(20):
        for item_id in range(7):
            assert fetch_row(reader, query.format(item_id)) == (1,)
        with pytest.raises(duckdb.ConversionException) as error:
            fetch_row(reader, query.format("0007"))
        *_, query_line, marker_line = str(error.value).splitlines()
        report_symptom_if(marker_line.index("^") != query_line.index("::"), str(error.value))
