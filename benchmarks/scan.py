"""TPC-H Q1, Q3 and Q6, and a `LIMIT`, each in a new process.

The subject `pailfs` is plain `ATTACH` on the extension, with default settings. A cold time starts
with an empty cache, and includes the daemon's start and the attach. A warm time is that of a new
process on the same daemon, and includes the attach. The bytes needed are those that DuckDB reads
from a local file without prefetch. Every subject's rows must equal the local file's. The subject
`pailfs writer` is the same cold query on the volume's writer.
"""

import shutil
from pathlib import Path

from benchmarks import datasets, sql_process
from benchmarks.context import MEGABYTE, Context, read_cpu_seconds
from benchmarks.report import Report
from benchmarks.sql_process import DUCKLAKE_VERSION, HTTPFS_VERSION, SqlResult, run_sql
from testkit.memory import read_peak_rss

_OLD_VERSION = "1.5.5"
# DuckDB versions and thread counts. In 1.5 a thread has one read in flight, so fewer are slower.
_HTTPFS_VARIANTS = [
    (HTTPFS_VERSION, 4),
    (HTTPFS_VERSION, 16),
    (HTTPFS_VERSION, 64),
    (_OLD_VERSION, 64),
]
_WARM_SAMPLE_COUNT = 3
_DUCKLAKE_THREAD_COUNT = 64

_QUERIES = {
    "Q1": """
        SELECT l_returnflag, l_linestatus, sum(l_quantity), sum(l_extendedprice),
               sum(l_extendedprice * (1 - l_discount)),
               sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)),
               round(avg(l_quantity), 4), round(avg(l_extendedprice), 4),
               round(avg(l_discount), 4), count(*)
        FROM lineitem WHERE l_shipdate <= DATE '1998-09-02'
        GROUP BY l_returnflag, l_linestatus ORDER BY l_returnflag, l_linestatus""",
    "Q3": """
        SELECT l_orderkey, sum(l_extendedprice * (1 - l_discount)) AS revenue,
               o_orderdate, o_shippriority
        FROM customer, orders, lineitem
        WHERE c_mktsegment = 'BUILDING' AND c_custkey = o_custkey AND l_orderkey = o_orderkey
          AND o_orderdate < DATE '1995-03-15' AND l_shipdate > DATE '1995-03-15'
        GROUP BY l_orderkey, o_orderdate, o_shippriority
        ORDER BY revenue DESC, o_orderdate LIMIT 10""",
    "Q6": """
        SELECT sum(l_extendedprice * l_discount) FROM lineitem
        WHERE l_shipdate >= DATE '1994-01-01' AND l_shipdate < DATE '1995-01-01'
          AND l_discount BETWEEN 0.05 AND 0.07 AND l_quantity < 24""",
}
# Its scan ends early, so whatever is read ahead is wasted. It has no peers and no targets.
_LIMIT_QUERY = "SELECT l_orderkey, l_quantity, l_comment FROM lineitem LIMIT 10"


class _QueryRun:
    """One repeat of one query, on every subject."""

    def __init__(self, context: Context, report: Report, query_name: str, repeat: int) -> None:
        self._context = context
        self._report = report
        self._name = query_name
        self._client_prefix = f"{query_name}-{repeat}"
        self._statements = [_QUERIES.get(query_name, _LIMIT_QUERY)]
        self._expected_rows: object = None

    def measure_pailfs(self, url: str, path: Path) -> None:
        context, report, client_name = self._context, self._report, f"{self._client_prefix}-pailfs"
        local_access = sql_process.build_local_access(path, read_only=True)
        local = run_sql(context, local_access, self._statements)
        self._expected_rows = local.rows
        report.add_sample(f"{self._name} read", "local", local.read_bytes / MEGABYTE, "MB")
        access = sql_process.build_extension_access(context, client_name, "reader", url)
        with sql_process.open_sql_process(context, access, self._statements) as cold:
            assert cold.mount_pid
            self._add_cold_result("pailfs", client_name, cold)
            cpu_seconds = read_cpu_seconds(cold.mount_pid)
            report.add_sample(f"{self._name} cold, daemon CPU", "pailfs", cpu_seconds, "s")
            warm_accesses = {"pailfs": access, "local": local_access}
            for subject, warm_access in [*warm_accesses.items()] * _WARM_SAMPLE_COUNT:
                self._add_time("warm", subject, run_sql(context, warm_access, self._statements))
            report.add_sample("daemon peak RSS", "pailfs", read_peak_rss(cold.mount_pid), "MiB")
        shutil.rmtree(context.get_cache_directory(client_name))

    def measure_writer(self, url: str) -> None:
        context, client_name = self._context, f"{self._client_prefix}-writer"
        access = sql_process.build_extension_access(context, client_name, "writer", url)
        result = run_sql(context, access, self._statements)
        self._add_cold_result("pailfs writer", client_name, result)
        shutil.rmtree(context.get_cache_directory(client_name))

    def measure_peers(self) -> None:
        context, client_name = self._context, f"{self._client_prefix}-ducklake"
        accesses = {
            f"httpfs {version}, {count} threads": sql_process.build_httpfs_access(
                context,
                f"{self._client_prefix}-httpfs-{version}-{count}",
                context.store.get_url(f"{version}.duckdb"),
                version,
                count,
            )
            for version, count in _HTTPFS_VARIANTS
        }
        accesses[f"DuckLake, {_DUCKLAKE_THREAD_COUNT} threads"] = sql_process.build_ducklake_access(
            context, client_name, _DUCKLAKE_THREAD_COUNT
        )
        for subject, access in accesses.items():
            result = run_sql(context, access, self._statements)
            self._add_cold_result(subject, access.client_name, result)

    def _add_cold_result(self, subject: str, client_name: str, result: SqlResult) -> None:
        self._add_time("cold", subject, result)
        request_count, _, downloaded = self._context.count_traffic(client_name)
        self._report.add_sample(f"{self._name} read", subject, downloaded, "MB")
        self._report.add_sample(f"{self._name} requests", subject, request_count, "")

    def _add_time(self, cache_state: str, subject: str, result: SqlResult) -> None:
        if result.rows != self._expected_rows:
            raise RuntimeError(
                f"{self._name} on {subject} returned {result.rows}, expected {self._expected_rows}"
            )
        self._report.add_sample(f"{self._name} {cache_state}", subject, result.total_seconds, "s")
        [query_seconds] = result.statement_seconds
        metric = f"{self._name} {cache_state}, query only"
        self._report.add_sample(metric, subject, query_seconds, "s")


def measure_scan(context: Context, report: Report) -> None:
    """TPC-H queries from an empty cache and from a warm daemon."""
    options, store = context.options, context.store
    report.parameters["tpch_scale_factor"] = datasets.get_tpch_scale_factor(options)
    directory = datasets.prepare_tpch_directory(options)
    path = directory / datasets.TPCH_FILE_NAME
    context.upload_database(path, store.get_url("tpch"), "loader")
    if options.with_peers:
        report.parameters["ducklake_duckdb"] = DUCKLAKE_VERSION
        old_path = datasets.prepare_tpch_database(options, _OLD_VERSION)
        store.s3.upload_file(str(path), store.bucket, f"{HTTPFS_VERSION}.duckdb")
        store.s3.upload_file(str(old_path), store.bucket, f"{_OLD_VERSION}.duckdb")
        access = sql_process.build_ducklake_access(context, "loader", _DUCKLAKE_THREAD_COUNT)
        run_sql(context, access, datasets.build_tpch_load_statements(directory))

    for repeat in range(options.repeat_count):
        for name in [*_QUERIES, "LIMIT"]:
            run = _QueryRun(context, report, name, repeat)
            run.measure_pailfs(store.get_url("tpch"), path)
            run.measure_writer(store.get_url("tpch"))
            if options.with_peers and name in _QUERIES:
                run.measure_peers()

    for name in _QUERIES:
        if options.with_peers:
            cold = report.measurements[f"{name} cold"]
            _, best = min((cold[peer].value, peer) for peer in cold if peer.startswith("httpfs"))
            report.add_ratio_target(f"{name} cold", best, 0.5)
        report.add_ratio_target(f"{name} read", "local", 1.5)
        report.add_ratio_target(f"{name} warm", "local", 1.1)
