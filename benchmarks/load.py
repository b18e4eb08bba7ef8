"""Copies TPC-H `orders` and `lineitem` from a local database, and checkpoints: about 1 GB."""

from benchmarks import datasets, sql_process
from benchmarks.context import MEGABYTE, Context, read_cpu_seconds
from benchmarks.report import Report
from benchmarks.sql_process import open_sql_process, run_sql
from testkit.memory import read_peak_rss
from zinfandel.ingest import quote_string

_CHECKSUM_STATEMENTS = [
    f"SELECT count(*), sum(hash({table})) FROM {table}" for table in ("orders", "lineitem")
]


def measure_load(context: Context, report: Report) -> None:
    """Load and checkpoint 1 GB."""
    report.parameters["tpch_scale_factor"] = datasets.get_tpch_scale_factor(context.options)
    source = datasets.prepare_tpch_directory(context.options) / datasets.TPCH_FILE_NAME
    statements = [
        f"ATTACH {quote_string(str(source))} AS source (READ_ONLY)",
        "CREATE TABLE orders AS FROM source.orders",
        "CREATE TABLE lineitem AS FROM source.lineitem",
        "CHECKPOINT",
    ]
    for repeat in range(context.options.repeat_count):
        path = context.directory / "local.duckdb"
        result = run_sql(context, sql_process.build_local_access(path, read_only=False), statements)
        report.add_sample("load", "local", sum(result.statement_seconds), "s")
        report.add_sample("written", "local", path.stat().st_size / MEGABYTE, "MB")
        path.unlink()

        name = f"load-{repeat}"
        access = sql_process.build_pailfs_access(name, "writer", context.store.get_url(name))
        with open_sql_process(context, access, statements) as result:
            assert result.mount_pid
            request_count, uploaded, _ = context.count_traffic(name)
            report.add_sample("load", "pailfs", sum(result.statement_seconds), "s")
            report.add_sample("written", "pailfs", uploaded, "MB")
            report.add_sample("mount CPU", "pailfs", read_cpu_seconds(result.mount_pid), "s")
            report.add_sample("store requests", "pailfs", request_count, "")
            report.add_sample("mount peak RSS", "pailfs", read_peak_rss(result.mount_pid), "MiB")

    source_access = sql_process.build_local_access(source, read_only=True)
    expected_rows = run_sql(context, source_access, _CHECKSUM_STATEMENTS).rows
    access = sql_process.build_pailfs_access("verifier", "reader", context.store.get_url("load-0"))
    with open_sql_process(context, access, _CHECKSUM_STATEMENTS) as result:
        if result.rows != expected_rows:
            raise RuntimeError(f"the volume has checksums {result.rows}, expected {expected_rows}")
    excess_seconds = report.get_value("load") - report.get_value("load", "local")
    report.add_target("load, excess over local (s)", excess_seconds, 2)
