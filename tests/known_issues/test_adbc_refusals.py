"""Valid ADBC calls that the extension cannot tell from misdirected ones."""

from clients.test_adbc import REMEDY, run_client
from clients.test_recipes import URL, install_extension  # noqa: F401
from e2e.support import count_rows
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = KNOWN_ISSUE


def test_one_row_is_ingested_after_a_query_with_as_many_arrow_parameters(open_reader):
    output = run_client("""
        cursor.execute("SELECT ?", rows[:1]).fetchall()
        try:
            cursor.adbc_ingest("loads", rows[:1], "append")
        except dbapi.Error as error:
            print(error)
    """)
    report_symptom_if(REMEDY in output, output)
    assert count_rows(open_reader(URL), "loads") == 1
