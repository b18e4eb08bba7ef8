"""ORDER BY ... OFFSET returns the right rows, although DuckDB skips the wrong row groups for it."""

import duckdb
import pytest

from extension.attachments import create_attach_function, wait_for_writer  # noqa: F401

ROW_COUNT = 400_000
NULL_COUNT = 300_000
OFFSET = 130_000
BY_RANK = "ORDER BY rank NULLS FIRST, id DESC"
BY_RANK_ID = NULL_COUNT - 1 - OFFSET
# Each query, and the ids that it returns.
CASES = {
    f"SELECT id FROM items {BY_RANK} LIMIT 1 OFFSET {OFFSET}": [BY_RANK_ID],
    f"SELECT id, label FROM items {BY_RANK} LIMIT 1 OFFSET {OFFSET}": [BY_RANK_ID],
    # The remaining offset is small enough for a top-N, whose other columns are fetched late.
    "SELECT * FROM items ORDER BY id LIMIT 2 OFFSET 122881": [122_881, 122_882],
    f"SELECT * FROM items {BY_RANK} LIMIT 1 OFFSET 122881": [NULL_COUNT - 1 - 122_881],
    f"SELECT id, unnest([1, 2]) FROM items ORDER BY id LIMIT 1 OFFSET {OFFSET}": [OFFSET // 2],
    f"SELECT id FROM items ORDER BY id LIMIT 0.001% OFFSET {OFFSET}": [*range(OFFSET, OFFSET + 4)],
    f"SELECT id FROM items ORDER BY id DESC OFFSET {ROW_COUNT - 2}": [1, 0],
    f"""WITH copied AS NOT MATERIALIZED (FROM items)
        (SELECT id FROM copied {BY_RANK} LIMIT 1 OFFSET {OFFSET})
        UNION ALL (SELECT id FROM copied {BY_RANK} LIMIT 1 OFFSET {OFFSET})""": [BY_RANK_ID] * 2,
    f"EXECUTE select_page({OFFSET})": [BY_RANK_ID],
    "EXECUTE select_fixed_page": [BY_RANK_ID],
    # The offset of another database's scan stays consistent with its pruning.
    f"""SELECT id FROM items WHERE id = (
        SELECT id FROM other.items ORDER BY id LIMIT 1 OFFSET {OFFSET})""": [OFFSET],
}


@pytest.mark.parametrize("role", ["reader", "writer"])
def test_offset_returns_the_right_rows(attach, tmp_path, role):
    connection = writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE items AS
        SELECT range AS id, if(range < {NULL_COUNT}, NULL, 1) AS rank, 'item ' || range AS label
        FROM range({ROW_COUNT});
        CHECKPOINT
    """)
    if role == "reader":
        connection = attach("reader")
        wait_for_writer(connection, writer)
    connection.execute(f"""
        ATTACH '{tmp_path}/other.duckdb'; CREATE TABLE other.items AS FROM items; CHECKPOINT other;
        PREPARE select_page AS SELECT id FROM items {BY_RANK} LIMIT 1 OFFSET $1;
        PREPARE select_fixed_page AS SELECT id FROM items {BY_RANK} LIMIT 1 OFFSET {OFFSET}
    """)
    results = {query: [row[0] for row in connection.execute(query).fetchall()] for query in CASES}
    assert results == CASES
    [(_, plan)] = connection.execute("EXPLAIN SELECT count(*), max(id) FROM items").fetchall()
    assert "items" not in plan, "statistics must answer the aggregates without a scan"


@pytest.mark.parametrize("role", ["reader", "writer"])
def test_scan_is_refused_without_the_extensions_optimizer(attach, role):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1 AS id")
    connection = writer if role == "writer" else attach("reader")
    connection.execute("PREPARE select_items AS FROM items; SET disabled_optimizers = 'extension'")
    for query in ("FROM items ORDER BY id OFFSET 1", "EXECUTE select_items", "EXPLAIN FROM items"):
        with pytest.raises(duckdb.InvalidInputException, match="remove it from that setting"):
            connection.execute(query)
    assert connection.execute("FROM range(1)").fetchall() == [(0,)]
    assert connection.execute("RESET disabled_optimizers; FROM items").fetchall() == [(1,)]
