"""Limits of the extension's workarounds for DuckDB's optimizer and operators."""

from known_issues.symptoms import KNOWN_ISSUE, check_result

pytestmark = KNOWN_ISSUE


def test_plan_with_four_scans_can_be_serialized(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events AS SELECT 1 AS id;
        SELECT json_serialize_plan('FROM events a, events b, events c, events d') ->> 'error'
    """)
    check_result(writer.fetchone()[0], expected="false", symptom="true")
