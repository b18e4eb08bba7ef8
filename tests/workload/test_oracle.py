"""The oracle agrees with DuckDB on complete commits, and disagrees on anything else."""

import itertools

import duckdb
import pytest

from zinfandel import audit, ingest
from zinfandel.checker import find_wrong_answers
from zinfandel.dashboards import DASHBOARDS, Query, run_dashboard
from zinfandel.oracle import compute_expected_rows
from zinfandel.workload import ATTRIBUTE_PERIOD, Workload

SEQUENTIAL = Workload(seed=7, batch_size=200, customer_count=50)
UUID = Workload(seed=2**31 - 2, key_type="uuid", batch_size=200, document_bytes=64)


def apply_commits(connection, workload, first_commit, last_commit):
    for statement in ingest.build_commit_statements(workload, first_commit, last_commit, "it's me"):
        connection.execute(statement)


def create_database(workload, commit_number):
    connection = duckdb.connect(config={"threads": 2})
    ingest.create_schema(connection, workload, "creator")
    apply_commits(connection, workload, 1, commit_number)
    return connection


def list_mismatched_dashboards(connection, workload, keys=(0, 9, 409, 10**9)):
    mismatched = set()
    for dashboard, key in itertools.product(DASHBOARDS, keys):
        answer = run_dashboard(connection, workload, dashboard, key)
        if answer.rows != compute_expected_rows(workload, dashboard, key, answer.commit_number):
            mismatched.add(dashboard)
    return mismatched


@pytest.mark.parametrize("workload", [SEQUENTIAL, UUID])
def test_oracle_matches_duckdb_after_single_and_bulk_commits(workload):
    connection = create_database(workload, 0)
    assert list_mismatched_dashboards(connection, workload) == set()
    for previous, last_commit in itertools.pairwise([0, 1, 2, 3, 4, 130, 131]):
        apply_commits(connection, workload, previous + 1, last_commit)
        assert ingest.read_latest_commit(connection) == (last_commit, "it's me")
        assert list_mismatched_dashboards(connection, workload) == set()
    assert ingest.read_workload(connection) == workload


def test_oracle_matches_duckdb_across_the_attribute_period():
    workload = Workload()
    connection = create_database(workload, ATTRIBUTE_PERIOD // workload.batch_size + 5)
    assert list_mismatched_dashboards(connection, workload, keys=(0, 30_009)) == set()


def test_oracle_answers_for_fifteen_billion_rows():
    rows = compute_expected_rows(Workload(), "full_scan", 0, 3_000_000)
    assert sum(row[0] for row in rows[:-2]) == 15_000_000_000


@pytest.mark.parametrize("applied", list(itertools.product([False, True], repeat=4))[1:-1])
def test_partly_applied_commit_gives_a_mismatch(applied):
    connection = create_database(SEQUENTIAL, 20)
    statements = ingest.build_commit_statements(SEQUENTIAL, 21, 21, "writer")
    assert len(statements) == len(applied)
    for statement in itertools.compress(statements, applied):
        connection.execute(statement)
    mismatched = list_mismatched_dashboards(connection, SEQUENTIAL, keys=(0,))
    assert mismatched >= {"regional_summary", "full_scan"}


@pytest.mark.parametrize("dashboard", DASHBOARDS)
def test_checker_rejects_each_changed_value_and_a_wrong_commit_number(dashboard):
    key = 0 if dashboard == "customer_activity" else 409
    answer = run_dashboard(create_database(SEQUENTIAL, 20), SEQUENTIAL, dashboard, key)
    opened = {"type": "open", "process": "reader", "workload": vars(SEQUENTIAL)}
    query = {"type": "query", "process": "reader", "dashboard": dashboard, "key": key}
    query |= vars(answer)
    assert find_wrong_answers([opened, query]) == []

    changes = [{"commit_number": 19}, {"commit_number": 21}, {"rows": answer.rows[:-1]}]
    for column_index in range(len(answer.rows[0])):
        row = list(answer.rows[0])
        row[column_index] += "x" if isinstance(row[column_index], str) else 1
        changes.append({"rows": [row, *answer.rows[1:]]})
    for change in changes:
        [message] = find_wrong_answers([opened, query | change])
        assert dashboard in message


@pytest.mark.parametrize("workload", [SEQUENTIAL, UUID])
def test_audit_passes_and_changes_nothing(workload):
    connection = create_database(workload, 20)
    assert audit.find_constraint_failures(connection, workload) == []
    assert audit.find_index_failures(connection, workload) == []
    assert list_mismatched_dashboards(connection, workload, keys=(0,)) == set()


def test_audit_reports_missing_constraints_and_inconsistent_lookups():
    connection = create_database(SEQUENTIAL, 20)
    connection.execute("ATTACH ':memory:' AS unconstrained; USE unconstrained")
    for table in ("commits", "shipments", "events", "latest_commit"):
        connection.execute(f"CREATE TABLE {table} AS FROM memory.{table}")
    assert len(audit.find_constraint_failures(connection, SEQUENTIAL)) == 8

    connection.execute("UPDATE shipments SET shipment_id = -1 WHERE sequence_number >= 3800")
    [failure] = audit.find_index_failures(connection, SEQUENTIAL)
    assert "shipments.shipment_id" in failure


@pytest.mark.parametrize("workload", [SEQUENTIAL, UUID])
def test_index_audit_alternates_index_scans_and_sequential_scans(workload):
    connection = create_database(workload, 150)
    plans = [
        connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {statement}").fetchall()[0][1]
        for statement in DASHBOARDS["index_audit"](Query(workload, 150, 0))
    ]
    assert ["Index Scan" in plan for plan in plans] == [True, False] * 3


@pytest.mark.parametrize(
    "parameters",
    [{"seed": -1}, {"key_type": "text"}, {"batch_size": 15}, {"document_bytes": 1}],
)
def test_invalid_parameter_is_named(parameters):
    [name] = parameters
    with pytest.raises(ValueError, match=name):
        Workload(**parameters)
