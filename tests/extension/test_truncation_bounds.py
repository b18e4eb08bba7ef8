"""A filter on `date_trunc` prunes row groups, and selects the same rows as its exact evaluation."""

import re

import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.clients import BASE_CONFIG

ROW_GROUP_SIZE = 122_880


@pytest.mark.parametrize("time_zone", ["UTC", "Europe/Berlin"])
def test_filter_on_a_truncated_time_prunes_beside_another_filter(attach, time_zone):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE events AS SELECT range AS id,
            to_timestamp(1_700_000_000 + 60 * id) AS time, time::DATE AS day
        FROM range({3 * ROW_GROUP_SIZE}); CHECKPOINT;
        CREATE VIEW report AS
        SELECT *, time::DATE AS local_day, date_trunc('week', time) AS week FROM events
    """)
    conditions = [
        "local_day = '2024-03-01'",
        "week = '2024-03-04'",
        "date_trunc('day', time) = '2024-03-01'",
        "'2024-07-01' <= date_trunc('hour', time)",
        "date_trunc('week', time) BETWEEN '2024-03-01' AND '2024-03-20'",
        "date_trunc('month', day) = DATE '2024-03-01'",
    ]
    for connection in [writer, attach("reader")]:
        connection.execute(f"SET TimeZone = '{time_zone}'")
        for condition in conditions:
            query = f"SELECT sum(id) FROM report WHERE {condition} AND id % 2 = 0"
            _, profile = fetch_row(connection, f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")
            [row_count] = re.findall(r'"total_rows_scanned": (\d+)', profile)
            assert 0 < int(row_count) <= ROW_GROUP_SIZE, condition


@pytest.mark.parametrize(
    ("time_zone", "transition"),
    [
        ("UTC", "2024-12-31"),
        ("Europe/Berlin", "2024-10-27"),
        ("Pacific/Apia", "2011-12-30"),
        ("America/Sitka", "1867-10-19"),
    ],
)
def test_bounds_include_every_matching_row(attach, time_zone, transition):
    writer = attach("writer", writer=True).execute(f"""
        SET TimeZone = '{time_zone}';
        CREATE TABLE events AS
        SELECT TIMESTAMPTZ '{transition}' + to_minutes(50 * range) AS time, time::DATE AS day
        FROM range(-12000, 12000); INSERT INTO events VALUES (NULL, NULL), ('infinity', 'infinity')
    """)
    for column in ["time", "day"]:
        for part in ["hour", "day", "week", "month", "quarter", "year"]:
            constant = f"date_trunc('{part}', TIMESTAMP '{transition} 02:00')"
            for operator in ["=", "<=", ">="]:
                left = f"date_trunc('{part}', {column}) {operator}"
                # A subquery is no constant, and so adds no bounds.
                differs = f"({left} {constant}) IS DISTINCT FROM ({left} (SELECT {constant}))"
                assert fetch_row(writer, f"SELECT count_if({differs}) FROM events") == (0,), left


def test_date_of_a_constant_timestamp_can_be_compared(start_python, monkeypatch):
    monkeypatch.setenv("MALLOC_PERTURB_", "165")
    client = start_python(f"""
        from testkit.instances import connect_with_extension
        connection = connect_with_extension({BASE_CONFIG}).execute("SET TimeZone = 'Europe/Berlin'")
        print(*connection.execute("SELECT now()::DATE >= '2024-01-03'").fetchone())
        for time in ["2024-01-03 12:00:00+00", None]:
            connection.execute("SELECT $1::TIMESTAMPTZ::DATE <= current_date", [time])
            print(*connection.fetchone())
    """)
    assert (client.stdout.read().split(), client.wait()) == ([b"True", b"True", b"None"], 0)


@pytest.mark.parametrize(
    "query",
    [
        "FROM (SELECT time::DATE AS day FROM '{path}') WHERE day = '2024-10-27'",
        "SELECT time::DATE AS day, time FROM '{path}' GROUP BY ALL HAVING day = '2024-10-27'",
        "FROM '{path}' JOIN (VALUES (DATE '2024-10-27'), (NULL)) days (day) ON time::DATE = day "
        "WHERE day = '2024-10-27'",
    ],
    ids=["subquery", "having", "join"],
)
def test_load_of_one_date_from_parquet_includes_the_last_of_25_hours(attach, tmp_path, query):
    path = tmp_path / "events.parquet"
    writer = attach("writer", writer=True).execute(f"""
        SET TimeZone = 'Europe/Berlin';
        COPY (SELECT TIMESTAMPTZ '2024-10-27 23:10:00' + to_minutes(range) AS time FROM range(100))
        TO '{path}'; CREATE TABLE events AS {query.format(path=path)}
    """)
    assert fetch_row(writer, "SELECT count(*) FROM events") == (50,)
