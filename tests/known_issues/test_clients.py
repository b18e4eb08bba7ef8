"""Calls of the Python clients that insert many rows."""

import duckdb
import pandas
import pytest

from extension.attachments import fetch_row
from extension.test_host_statements import install_config  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = KNOWN_ISSUE


@pytest.mark.filterwarnings("ignore:pandas only supports SQLAlchemy")
def test_to_sql_in_a_transaction_makes_one_commit(url, install_config):  # noqa: F811
    query = "SELECT pailfs_version(current_database())"
    with duckdb.connect(f"pailfs:{url}?writer=true", config=install_config) as writer:
        [first_version] = fetch_row(writer.execute("CREATE TABLE items (id BIGINT)"), query)
        writer.begin()
        pandas.DataFrame({"id": range(10)}).to_sql("items", writer, if_exists="append", index=False)
        writer.commit()
        commit_count = fetch_row(writer, query)[0] - first_version
    report_symptom_if(commit_count >= 10, f"10 rows have made {commit_count} commits")


def test_ctrl_c_during_a_fetch_says_that_the_rows_are_saved(start_python):
    """The conversion of a UUID runs Python code, in which the handler of SIGINT would run."""
    process = start_python("""
        import signal, uuid
        writer = pailfs.open_writer(url).execute("CREATE TABLE items (id UUID)")
        uuid.UUID.__init__ = lambda *_, **__: signal.default_int_handler(signal.SIGINT, None)
        try:
            writer.sql("INSERT INTO items VALUES (uuid()) RETURNING id").fetchall()
            print("returned")
        except KeyboardInterrupt as error:
            print(repr(error))
        print(count_rows(writer))
    """)
    outcome = process.read_line()
    assert process.read_line() == "1"
    report_symptom_if(outcome == "KeyboardInterrupt()", "the error omits that the row is saved")
