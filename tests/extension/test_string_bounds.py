"""DuckDB 1.x finds each string that the writer has stored in an old format."""

import pytest

from e2e.commands import run_successfully
from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function  # noqa: F401
from reports.conftest import start_client  # noqa: F401
from reports.sql_client import DATABASE_NAME, DUCKDB_1_4, DUCKDB_1_5

# ruff: noqa: F811
COLUMNS = "id, name, {'inner': [name]} AS nested, array_value(name) AS fixed"
CHANGES = {
    "none": "SELECT 1",
    "scan": "SELECT max(hash(docks)) FROM docks",
    "other_column": "UPDATE docks SET id = -id",
    "first_row_group": "UPDATE docks SET name = 'dock1' WHERE id = 0 OR name = 'absent' || id",
    "deleted_row_group": "DELETE FROM docks WHERE id < 122_880 AND hash(docks) <> 0",
    "deleted_last_row_group": "DELETE FROM docks WHERE id + hash(docks) % 1 >= 122_880",
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize(("packages", "version"), [(DUCKDB_1_4, "v1.0.0"), (DUCKDB_1_5, "v1.5.0")])
def test_duckdb_1_finds_a_string_that_extends_the_stored_maximum(
    attach, start_client, url, tmp_path, packages, version, change
):
    attach("first", writer=True, clause=f"(STORAGE_VERSION '{version}')").execute(f"""
        CREATE TABLE docks AS SELECT {COLUMNS}
        FROM (SELECT range AS id, 'dock' || range % 90 AS name FROM range(2 * 122_880));
        CHECKPOINT
    """).close()
    writer = attach("writer", writer=True)
    writer.execute(change).fetchall()
    writer.execute(f"INSERT INTO docks SELECT {COLUMNS} FROM (SELECT 1 AS id, 'dock90' AS name)")
    writer.execute("CHECKPOINT")
    answers = {}
    for field in ("name", "nested.inner[1]", "fixed[1]"):
        answers[f"SELECT count(*) FROM docks WHERE {field} = 'dock90'"] = [(1,)]
        answers[f"SELECT min({field}), max({field}) FROM docks"] = [("dock0", "dock90")]
        answers[f"SELECT max(strlen({field})) FROM docks"] = [(6,)]
        answers[f"SELECT {field} FROM docks ORDER BY 1 DESC LIMIT 1"] = [("dock90",)]
        answers[f"SELECT {field} FROM docks ORDER BY 1 LIMIT 1"] = [("dock0",)]

    run_successfully("export", url, tmp_path / DATABASE_NAME)
    client = start_client(packages)
    client.open_database(tmp_path, read_only=True)
    assert {query: client.run_query(query) for query in answers} == answers
    check_all_clients(attach, writer, answers)
