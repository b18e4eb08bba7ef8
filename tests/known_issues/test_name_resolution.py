"""Imported indexes whose names resolve to other objects than their creator's."""

import pytest

from e2e.commands import create_database, run_successfully
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error

pytestmark = KNOWN_ISSUE


def test_imported_index_keeps_an_unqualified_macro_beside_both_of_that_name(attach, url, tmp_path):
    """Each order of the two schemas uses the index's dependencies, and no stored key decides."""
    statements = """
        CREATE MACRO get_key(id) AS -id; CREATE SCHEMA app; USE db.app;
        CREATE MACRO get_key(id) AS 2 * id; CREATE TABLE items (id INT);
        CREATE UNIQUE INDEX by_key ON items ((main.get_key(id) + app.get_key(id) + get_key(id)));
        CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True).execute("INSERT INTO app.items VALUES (1)")
    with report_matching_error("Duplicate key"):
        writer.execute("INSERT INTO app.items VALUES (2)")


@pytest.mark.parametrize("query", ["db.items.id FROM db.items", "nextval('db.ids'::TEXT)"])
def test_copied_trigger_does_not_name_its_source(attach, query):
    writer = attach("writer", writer=True).execute(f"""
        CREATE SEQUENCE ids; CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT
        INSERT INTO audit SELECT {query};
        ATTACH ':memory:' AS target; USE target; COPY FROM DATABASE db TO target; DETACH db
    """)
    with report_matching_error(r"Binder Error.*\bdb\b|Sequence with name ids does not exist"):
        writer.execute("INSERT INTO items VALUES (1)")
