"""A windowed quantile orders its values like the aggregate."""

import pytest

from extension.attachments import create_attach_function  # noqa: F401


@pytest.mark.parametrize(
    "call",
    [
        "median(transit)",
        "quantile_disc(transit, 0.5)",
        "quantile(transit, [0.3, 0.9])",
        "quantile(transit, -0.2)",
        "quantile_disc(id, -0.2)",
        "quantile_disc(time, 0.5)",
        "median(time)",
        "quantile_cont(id, [-0.25, -0.5])",
    ],
)
def test_windowed_quantile_equals_its_aggregate(attach, call):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events AS FROM range(3000) SELECT range AS id, if(id % 7 = 0, NULL,
            to_days((hash(id) % 4)::INT) + to_hours((hash(-id) % 99)::INT)) AS transit,
            printf('%02d:00:00+%02d', hash(id) % 24, hash(-id) % 12)::TIMETZ AS time
    """)
    for start, end in [(2, 0), (40, 9), (100, 0)]:
        writer.execute(f"""
            WITH windows AS NOT MATERIALIZED (
                SELECT id, {call} OVER frame AS value FROM events
                WINDOW frame AS (ORDER BY id ROWS BETWEEN {start} PRECEDING AND {end} FOLLOWING)
            ), groups AS (
                SELECT id + range AS center, {call} AS value FROM events, range(-{end}, {start} + 1)
                GROUP BY center
            ) SELECT count_if(w.value IS NOT DISTINCT FROM groups.value)
            FROM (FROM windows UNION ALL FROM windows) w JOIN groups ON id = center
        """)
        assert writer.fetchall() == [(6000,)]


@pytest.mark.parametrize("start", [2, 100])
def test_windowed_median_is_an_interval_of_its_frame(attach, start):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE events AS FROM range(400)
        SELECT range AS id, if(id < 10, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS transit;
        SELECT DISTINCT value::TEXT FROM (
            SELECT id, median(transit) OVER (ORDER BY id ROWS {start} PRECEDING) value FROM events
        ) WHERE id > 110
    """)
    assert writer.fetchall() == [("30 days",)]


def test_running_quantile_of_intervals_needs_no_copy_of_each_frame(attach):
    writer = attach("writer", writer=True, config={"memory_limit": "256MB"}).execute("""
        SELECT max(value)::TEXT FROM (
            SELECT quantile_disc(to_seconds(range), -0.00001) OVER (ORDER BY range) AS value
            FROM range(36_001)
        )
    """)
    assert writer.fetchall() == [("10:00:00",)]
