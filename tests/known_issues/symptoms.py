"""Tells the symptom of an open bug from any other failure.

Each test asserts the correct behavior, and raises `KnownIssueError` only for its bug's symptom. Any
other exception fails it, and so does a pass: move the test of a fixed bug to its regular suite, and
delete the bug from docs/known-issues*.md.
"""

import re
from concurrent.futures import wait
from contextlib import contextmanager

import duckdb
import pytest

from testkit.child_process import ChildError


class KnownIssueError(Exception):
    """A test has observed the symptom of its bug."""


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue")


def report_symptom_if(has_symptom, message):
    if has_symptom:
        raise KnownIssueError(message)


def check_result(actual, *, expected, symptom):
    """Reports an `actual` that equals `symptom`, and fails for any other but `expected`."""
    report_symptom_if(actual == symptom, f"expected {expected!r}, got {actual!r}")
    assert actual == expected


def check_completion(future, timeout):
    """Reports a `future` that is still running after `timeout` seconds."""
    report_symptom_if(wait([future], timeout).not_done, f"the call is blocked after {timeout} s")


@contextmanager
def report_matching_error(pattern):
    """Reports an error of DuckDB, a client process or Arrow whose message matches `pattern`."""
    try:
        yield
    except (duckdb.Error, ChildError, OSError) as error:
        report_symptom_if(re.search(pattern, str(error)), str(error))
        raise
