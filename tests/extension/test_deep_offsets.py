"""A large OFFSET spills, wherever the optimizer finds its table scan."""

from extension.attachments import create_attach_function  # noqa: F401

ROW_COUNT = 20_000_000
PAGE = f"LIMIT 3 OFFSET {ROW_COUNT - 10}"


def test_offset_through_a_cte_spills(attach, tmp_path):
    attach("writer", writer=True).execute(
        f"CREATE TABLE items AS SELECT range AS id, -range AS value FROM range({ROW_COUNT})"
    ).close()
    config = {"memory_limit": "250MB", "threads": 2, "temp_directory": str(tmp_path / "spill")}
    reader = attach("reader", config=config)
    query = f"WITH ids AS (FROM items) FROM ids ORDER BY id DESC {PAGE}"
    assert reader.execute(query).fetchall() == [(9, -9), (8, -8), (7, -7)]
    query = f"""WITH ids AS NOT MATERIALIZED (SELECT id FROM items)
        (FROM ids ORDER BY id DESC {PAGE}) UNION ALL (FROM ids ORDER BY id {PAGE})"""
    expected_ids = [9, 8, 7, *range(ROW_COUNT - 10, ROW_COUNT - 7)]
    assert [row[0] for row in reader.execute(query).fetchall()] == expected_ids
