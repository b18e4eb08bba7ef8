"""Faults of DuckDB's ADBC driver that the extension does not correct."""

import ctypes
import os
import platform

import pytest

from clients.test_adbc import PROLOGUE, run_client
from clients.test_adbc_direct_calls import copy_library_with_direct_calls
from clients.test_recipes import CLIENT_PROGRAMS, URL, install_extension  # noqa: F401
from e2e.commands import run_program
from e2e.support import count_rows
from known_issues.symptoms import KNOWN_ISSUE, check_result

pytestmark = KNOWN_ISSUE
PR_SET_MDWE, PR_GET_MDWE = 65, 66


def test_arrow_parameters_are_not_ingested_after_a_rejected_ingestion(open_reader):
    run_client("""
        import contextlib
        connection.cursor().adbc_ingest("items", rows)
        cursor.execute("SELECT ?", [1]).fetchall()
        with contextlib.suppress(Exception):
            cursor.adbc_ingest("items", object(), "replace")
        with contextlib.suppress(dbapi.Error):
            cursor.execute("SELECT ?", rows[:1])
    """)
    check_result(count_rows(open_reader(URL)), expected=100, symptom=1)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the test rewrites its instructions")
@pytest.mark.skipif(ctypes.CDLL(None).prctl(PR_GET_MDWE, 0, 0, 0, 0) < 0, reason="needs Linux 6.3")
def test_driver_with_direct_calls_is_corrected_without_executable_memory(open_reader, tmp_path):
    library_path = copy_library_with_direct_calls(tmp_path)
    restriction = f"import ctypes; assert ctypes.CDLL(None).prctl({PR_SET_MDWE}, 1, 0, 0, 0) == 0"
    source = """
        cursor.adbc_ingest("items", rows, "replace")
        cursor.execute("INSERT INTO loads VALUES (?)", [1])
    """
    environment = {**os.environ, "PYTHONPATH": str(tmp_path)}
    run_program(CLIENT_PROGRAMS / "python", "-c", restriction + PROLOGUE + source, env=environment)
    library_path.unlink()
    check_result(count_rows(open_reader(URL)), expected=100, symptom=1)
