"""Statements whose outcome one value shows."""

from typing import NamedTuple

from extension.attachments import fetch_row
from known_issues.symptoms import check_result


class Case(NamedTuple):
    """After `steps`, `query` should return the value `expected`, and returns `symptom`."""

    steps: list[str]
    query: str
    expected: object
    symptom: object


def run_steps(client, steps):
    """Runs `steps` alternately on two connections of the `SqlClient` `client`."""
    for index, statements in enumerate(steps):
        client.call_method("run_query", statements, index % 2)


def check_case(connection, case):
    [value] = fetch_row(connection, case.query)
    check_result(value, expected=case.expected, symptom=case.symptom)
