"""A mount's checks of a stock writer miss a fault, or refuse a valid change."""

from contextlib import suppress

import pytest

from known_issues.symptoms import KNOWN_ISSUE, check_result, report_matching_error
from reports.sql_client import QueryError
from reports.test_mount_verification import FORMAT_1_5
from reports.test_safe_mounts import REFUSED

pytestmark = KNOWN_ISSUE


def test_index_can_be_dropped_before_unrelated_types_in_an_old_format(start_stock_writer):
    """The WAL equals that of a `DROP TYPE` that drops the index by mistake."""
    client = start_stock_writer(options=FORMAT_1_5)
    client.run_query("""CREATE TYPE code AS INT; CREATE TABLE users (name TEXT);
        CREATE INDEX by_name ON users (name)""")
    with report_matching_error(REFUSED):
        client.run_query("BEGIN; DROP INDEX by_name; DROP TYPE code; CREATE TYPE id AS INT; COMMIT")


@pytest.mark.parametrize(
    ("kind", "definition", "key"),
    [("TYPE", "AS INT", "name::user_id"), ("MACRO", "(name) AS name::INT", "user_id(name)")],
    ids=["type", "macro"],
)
def test_drop_without_cascade_keeps_an_index_in_an_old_format(
    mount, start_stock_writer, kind, definition, key
):
    """The WAL equals that of a valid `DROP ... CASCADE`."""
    client = start_stock_writer(options=FORMAT_1_5)
    client.run_query(f"""CREATE {kind} user_id {definition}; CREATE TABLE users (name TEXT);
        CREATE UNIQUE INDEX by_id ON users (({key}));
        USE memory; DETACH x; ATTACH '{mount.latest}/x.duckdb'; USE x""")
    with suppress(QueryError):
        client.run_query(f"DROP {kind} user_id")
    [(index_count,)] = client.run_query("SELECT count(*) FROM duckdb_indexes()")
    check_result(index_count, expected=1, symptom=0)


def test_column_and_its_index_can_be_added_beside_a_map_with_the_table_name(start_stock_writer):
    """The index has the text of an earlier one on the map's key, which that column would change."""
    client = start_stock_writer()
    client.run_query("CREATE TABLE tags (tags MAP(TEXT, TEXT))")
    with report_matching_error(REFUSED):
        client.run_query("""BEGIN; ALTER TABLE tags ADD tenant INT;
            CREATE INDEX by_tenant ON tags (tenant); COMMIT""")


def test_column_keeps_the_index_on_a_field_of_a_new_table(start_stock_writer):
    """The catalog equals that of a table that is created with the column, and an index on it."""
    client = start_stock_writer()
    client.run_query("""BEGIN; CREATE TABLE event (key INT, event STRUCT(id INT));
        CREATE UNIQUE INDEX by_id ON event ((event.id)); INSERT INTO event VALUES (1, row(1));
        ALTER TABLE event ADD id INT; COMMIT; USE memory; DETACH x""")
    with report_matching_error("INTERNAL Error"):
        start_stock_writer().run_query("INSERT INTO event (key, event) VALUES (2, row(2))")
