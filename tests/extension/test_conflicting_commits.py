"""After a conflict between two schema changes, every client has all of the writer's rows."""

import pytest

from extension.writer_process import StatementError

SCHEMA = """
    CREATE TABLE items (id BIGINT, label VARCHAR NOT NULL); CREATE SEQUENCE ids;
    CREATE TABLE deletes (id BIGINT); INSERT INTO items VALUES (10, 'a'), (11, 'b')
"""
QUERIES = [
    "SELECT sql FROM duckdb_tables()",
    "SELECT start_value, last_value FROM duckdb_sequences()",
]
CREATE_INDEX = "CREATE INDEX items_id ON items (id)"
CREATE_TRIGGER = "CREATE TRIGGER on_delete AFTER DELETE ON items INSERT INTO deletes VALUES (1)"
USE_SEQUENCE = "INSERT INTO items VALUES (nextval('ids'), 'next')"
INSERT = "INSERT INTO items VALUES (12, 'c')"
ROWS = [["10", "a"], ["11", "b"], ["12", "c"]]


@pytest.fixture
def interface():
    """The Python package has no part in these cases."""
    return "sql"


@pytest.fixture
def oracle(start_oracle):
    return start_oracle(SCHEMA, QUERIES)


@pytest.mark.parametrize("change", ["ALTER label DROP NOT NULL", "RENAME TO renamed"])
def test_alter_fails_if_its_table_got_a_trigger(oracle, change):
    """The macro puts the commit into the same checkpoint as the trigger, and after it."""
    oracle.writer.run_statement(f"BEGIN; CREATE MACRO one() AS 1; ALTER TABLE items {change}")
    oracle.writer.start_blocked_statement(CREATE_TRIGGER, "other")
    with pytest.raises(StatementError, match='altered table "items"'):
        oracle.writer.run_statement("COMMIT")
    oracle.writer.finish_statement()
    with pytest.raises(StatementError, match=r'NOT NULL constraint failed: items\."label"'):
        oracle.writer.run_statement("INSERT INTO items VALUES (13, NULL)")
    oracle.run_steps([f"{INSERT}, (14, 'd')", "DELETE FROM items WHERE id = 14"])
    assert oracle.expected['FROM "items"'] == ROWS
    assert oracle.expected['FROM "deletes"'] == [["1"]]
    oracle.check_takeover()


def test_index_fails_if_its_table_is_being_renamed(oracle):
    oracle.writer.run_statement(f"BEGIN; {INSERT}; ALTER TABLE items RENAME TO renamed")
    with pytest.raises(StatementError, match='conflict on table "items"'):
        oracle.writer.run_statement(CREATE_INDEX, "other")
    oracle.writer.run_statement("COMMIT")
    oracle.check_reader()
    assert (oracle.expected['FROM "renamed"'], oracle.expected["indexes"]) == (ROWS, [])
    oracle.check_takeover()


@pytest.mark.parametrize("change", ["DROP SEQUENCE ids", "CREATE OR REPLACE SEQUENCE ids START 50"])
def test_commit_succeeds_before_the_drop_of_its_sequence(oracle, change):
    oracle.writer.run_statement(f"BEGIN; {USE_SEQUENCE}")
    oracle.writer.start_blocked_statement(change, "other")
    oracle.writer.run_statement("COMMIT")
    oracle.writer.finish_statement()
    oracle.run_steps([INSERT])
    assert oracle.expected['FROM "items"'] == [["1", "next"], *ROWS]
    oracle.check_takeover()


@pytest.mark.parametrize("change", ["DROP SEQUENCE ids", "CREATE OR REPLACE SEQUENCE ids START 50"])
def test_commit_fails_if_its_sequence_was_dropped(oracle, change):
    """The macro puts the commit into the same checkpoint as `change`, and after it."""
    oracle.writer.run_statement(f"BEGIN; CREATE MACRO one() AS 1; {USE_SEQUENCE}")
    oracle.writer.start_blocked_statement(change, "other")
    with pytest.raises(StatementError, match='advanced sequence "ids"'):
        oracle.writer.run_statement("COMMIT")
    oracle.writer.finish_statement()
    oracle.run_steps([INSERT])
    assert oracle.expected['FROM "items"'] == ROWS
    oracle.check_takeover()
