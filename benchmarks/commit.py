"""Zinfandel transactions of 5,000 inserts and 500 updates, without those that checkpoint.

`transaction` runs from `BEGIN`, and includes generating the rows. `COMMIT` is that statement alone.
DuckLake has no indexes or constraints, runs only the insert, and keeps its commit record in a
local file, not in the bucket.
"""

from benchmarks import sql_process
from benchmarks.context import Context, check_history
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel import summary
from zinfandel.history import select_successes
from zinfandel.ingest import build_commit_statements
from zinfandel.workload import Workload

_ROW_COUNT = 10_000_000
_COMMIT_COUNT = 200
_COMMIT_INTERVAL_SECONDS = 0.5


def measure_commit(context: Context, report: Report) -> None:
    """Latency of a DuckDB commit of 5,000 rows, without a checkpoint."""
    row_count = context.options.scale_size(_ROW_COUNT)
    commit_count = context.options.scale_sample_count(_COMMIT_COUNT)
    report.parameters |= {"row_count": row_count, "commit_count": commit_count}
    targets = copy_zinfandel_database(context, row_count, "sequential")
    # The first commit loads index blocks, which the cold-start benchmark measures.
    arguments = [f"--commits={commit_count + 1}", f"--commit-interval={_COMMIT_INTERVAL_SECONDS}"]
    with WorkloadRunner(context) as runner:
        writers = {
            subject: runner.start_client(f"{subject}-writer", "writer", "write", target, *arguments)
            for subject, target in targets.items()
        }
        for subject, writer in writers.items():
            records = writer.wait_for_success(PROCESS_TIMEOUT_SECONDS)
            commits = [
                item for item in select_successes(records, "commit")[1:] if item["wal_bytes"]
            ]
            report.add_percentiles("transaction", subject, summary.list_commit_latencies(commits))
            statement_seconds = [item["ended_at"] - item["commit_sent_at"] for item in commits]
            report.add_percentiles("COMMIT", subject, statement_seconds)
        arguments = ["read", targets["pailfs"], "--mix=full_scan", "--requests=1"]
        runner.start_client("verifier", "reader", *arguments).wait_for_success()
    check_history(runner.read_records())
    if context.options.with_peers:
        report.parameters["ducklake_duckdb"] = sql_process.DUCKLAKE_VERSION
        report.add_percentiles("transaction", "DuckLake", _time_ducklake(context, commit_count))
    report.add_limit_target("transaction p50", 150)
    report.add_limit_target("transaction p99", 300)


def _time_ducklake(context: Context, commit_count: int) -> list[float]:
    inserts = [
        statement
        for number in range(1, commit_count + 2)
        for statement in build_commit_statements(Workload(), number, number, "ducklake")
        if "INSERT INTO shipments" in statement
    ]
    create_table = """CREATE TABLE shipments (
        shipment_id BIGINT, sequence_number BIGINT, customer_id INTEGER, created_at TIMESTAMP,
        weight_grams INTEGER, price_cents INTEGER, status VARCHAR, document UBIGINT[])"""
    access = sql_process.build_ducklake_access(context, "ducklake", thread_count=4)
    result = sql_process.run_sql(context, access, [create_table, *inserts])
    return result.statement_seconds[-commit_count:]
