"""No result depends on the statistics that DuckDB computes wrongly."""

import pytest

from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401


@pytest.mark.parametrize(
    ("value", "field"),
    [
        ("range::VARIANT", "payload::BIGINT"),
        ("{'n': range}::VARIANT", "payload.n::BIGINT"),
        ("{'body': {'n': range}::VARIANT}", "payload.body.n::BIGINT"),
        ("[range::VARIANT]", "payload[1]::BIGINT"),
    ],
    ids=["scalar", "object", "in_struct", "in_list"],
)
def test_filter_finds_the_variants_of_an_unshredded_row_group(attach, value, field):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE events AS SELECT {value} AS payload FROM range(40000); CHECKPOINT;
        INSERT INTO events SELECT {value} FROM range(40000, 40005); CHECKPOINT;
        DELETE FROM events WHERE {field} < 40002
    """)
    query = f"SELECT count(*) FROM events WHERE {field} >= 40000"
    inlined = f"WITH events AS NOT MATERIALIZED (FROM db.main.events) {query} UNION ALL {query}"
    check_all_clients(attach, writer, {query: [(3,)], inlined: [(3,), (3,)]})


def test_constant_variants_keep_their_types_beside_a_cast_column(attach):
    writer = attach("writer", writer=True)
    value = "CASE id WHEN 0 THEN '007'::VARIANT WHEN 1 THEN 2.5::VARIANT ELSE id::VARIANT END"
    writer.execute(f"""
        CREATE TABLE source AS SELECT range::INTEGER AS id FROM range(3);
        CREATE TABLE items (id INTEGER PRIMARY KEY, value VARIANT);
        INSERT OR REPLACE INTO items SELECT id, {value} FROM source
    """)
    distinct = "SELECT value::VARCHAR FROM (SELECT DISTINCT ON (id) * FROM rows)"
    inlined = f"WITH rows AS NOT MATERIALIZED (SELECT id, {value} AS value FROM source)"
    queries = ["SELECT value::VARCHAR FROM items", f"{inlined} {distinct} UNION {distinct}"]
    answers = {f"{query} ORDER BY 1": [("007",), ("2",), ("2.5",)] for query in queries}
    check_all_clients(attach, writer, answers)


def test_extremes_of_infinite_values_are_infinite(attach):
    writer = attach("writer", writer=True)
    answers = {}
    for name in ["DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"]:
        writer.execute(f"""
            CREATE TABLE {name}_ranges (low {name}, high {name}, nested STRUCT(high {name}));
            INSERT INTO {name}_ranges VALUES ('-infinity', 'infinity', {{'high': 'infinity'}})
        """)
        for aggregate, sign in [("max(low)", "-"), ("min(high)", ""), ("min(nested.high)", "")]:
            answers[f"SELECT {aggregate}::VARCHAR FROM {name}_ranges"] = [(f"{sign}infinity",)]
    check_all_clients(attach, writer, answers)


@pytest.mark.parametrize("shape", ["MULTIPOINT (1 2, 3 4)", "POLYGON ((0 0, 0 1, 1 1, 0 0))"])
def test_filter_finds_shredded_geometries(attach, shape):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE places AS
        SELECT range AS id, if(id % 4 > 0, '{shape}'::GEOMETRY, NULL) AS shape,
            {{'outline': shape}} AS nested
        FROM range(100000); CHECKPOINT
    """)
    conditions = [
        f"shape = '{shape}'::GEOMETRY",
        f"nested.outline = '{shape}'::GEOMETRY AND id >= 1",
        "shape::VARCHAR LIKE '%PO%(%' AND rowid >= 1",
        "shape IN (SELECT shape FROM places WHERE id = 1)",
    ]
    answers = {
        f"SELECT count({argument}) FROM places WHERE {condition}": [(75_000,)]
        for condition in conditions
        for argument in ["*", "DISTINCT id", "DISTINCT rowid", "DISTINCT (id, shape)"]
    }
    check_all_clients(attach, writer, answers)


def test_statement_prepared_inside_explain_sees_later_rows(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT range AS id FROM range(10)")
    query = "SELECT count(*) FROM items WHERE id > 100"
    writer.execute(f"EXPLAIN ANALYZE PREPARE count_items AS {query}").fetchall()
    writer.execute("INSERT INTO items VALUES (101)")
    assert fetch_row(writer, "EXECUTE count_items") == (1,)
