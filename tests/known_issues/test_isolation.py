"""Queries, readers and volumes that affect an unrelated one."""

from extension.attachments import fetch_row
from extension.test_other_volumes import fence_writer
from known_issues.symptoms import (
    KNOWN_ISSUE,
    report_matching_error,
)

pytestmark = KNOWN_ISSUE


def test_fenced_default_database_does_not_fail_a_method_call_on_another_volume(
    attach, url, tmp_path
):
    writer = attach("writer", writer=True).execute(f"""
        ATTACH 'pailfs:{url}-other?cache_directory={tmp_path}/other' AS other (writer true);
        CREATE TABLE items (id INT); CREATE TABLE other.users AS SELECT 'a' AS name
    """)
    fence_writer(attach, writer)
    assert fetch_row(writer, "SELECT upper(name) FROM other.users") == ("A",)
    with report_matching_error("writer fenced"):
        assert fetch_row(writer, "SELECT name.upper() FROM other.users") == ("A",)
