"""Adds the content of an exported database to the history."""

from zinfandel.history import select_successes
from zinfandel.process import WorkloadProcess
from zinfandel.workload import DATABASE_FILE_NAME


def scan_export(cluster, name):
    """Scans the export `name` in plain DuckDB, and returns its commit number."""
    # An export is not a live reader, so the freshness bound does not apply to its scan.
    cluster.history.append_record(
        "fault_start", fault_id=name, kind="unreachable", processes=[name], started_at=0
    )
    path = cluster.directory / name / DATABASE_FILE_NAME
    arguments = ["read", path, "--mix=full_scan", "--requests=1"]
    with WorkloadProcess(name, arguments, cluster.directory) as process:
        [scan] = select_successes(process.wait_for_success(), "query")
    return scan["commit_number"]
