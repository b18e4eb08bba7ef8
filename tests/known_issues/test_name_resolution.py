"""Copied triggers whose names resolve to other objects than their creator's."""

import pytest

from known_issues.symptoms import KNOWN_ISSUE, report_matching_error

pytestmark = KNOWN_ISSUE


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
