"""DuckLake, with its catalog in PostgreSQL on loopback and its data in the bucket."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks.alternatives.duckdb_workers import DuckDbReader, DuckDbWriter
from benchmarks.alternatives.sources import prepare_parquet_files
from benchmarks.alternatives.system import CONNECTION_COUNT, build_reader_settings, warm_up_readers
from benchmarks.sql_process import DUCKLAKE_VERSION, build_s3_access
from benchmarks.traffic.deployment import BaseDeployment, Readers
from benchmarks.traffic.duckdb_client import Attachment
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.child_process import ChildProcess
from testkit.store_processes import generate_loopback_host
from zinfandel.ingest import quote_string

_EXTENSIONS = ["httpfs", "postgres_scanner", "ducklake"]
_SETTINGS = (
    "parquet_metadata_cache = true",
    "enable_http_metadata_cache = true",
    "validate_external_file_cache = 'NO_VALIDATION'",
    "async_threads = 64",
    "pg_pool_max_connections = 64",
    "pg_pool_health_check_query = ''",
)
_POSTGRES_SETTINGS = (
    "unix_socket_directories=",
    "shared_buffers=1GB",
    "work_mem=64MB",
    "max_wal_size=2GB",
    "jit=off",
    "max_parallel_workers_per_gather=0",
    "autovacuum_naptime=5s",
)
# The order within each file, by workload. It lets the panels' filters skip row groups.
_SORT_COLUMNS = {"shipments": "id", "tenants": "merchant_id"}


class DuckLakeDeployment(BaseDeployment):
    """Every commit is inlined in the catalog, and so sends no PUT.

    Maintenance runs between two commits, since a rewrite conflicts with updates of its files.
    """

    checkpoint_interval_commits = 10

    @contextlib.contextmanager
    def open_volume(self, source: Path) -> Iterator[None]:
        table = quote_string(self._workload.tables[0])
        # A flush before the rewrite would write a delete file for each updated file.
        maintenance = [
            f"CALL ducklake_rewrite_data_files('db', {table}, delete_threshold => 0.0001)",
            f"CALL ducklake_flush_inlined_data('db', table_name => {table})",
            f"CALL ducklake_merge_adjacent_files('db', {table}, max_file_size => 4000000)",
        ]
        with (
            _run_postgres(self._context.options.store_directory) as self._catalog,
            self._start_process("writer", DuckDbWriter, maintenance, self.writer_cpus) as writer,
        ):
            self._writer = writer
            for statement in [*self._build_load_statements(source), *self._workload.build_scans()]:
                writer.call_method("run_statement", statement)
            yield

    @contextlib.contextmanager
    def open_readers(self, interface: str, count: int, is_cold: bool = False) -> Iterator[Readers]:
        arguments = "cold" if is_cold else "reader", DuckDbReader, self.reader_cpus
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(self._start_process(*arguments)) for _ in range(count)]
            if not is_cold:
                warm_up_readers(processes, self._workload.build_scans())
            yield Readers(processes, None)

    def _build_load_statements(self, source: Path) -> list[str]:
        fact_table, sort_column = self._workload.tables[0], _SORT_COLUMNS[self._workload.name]
        statements = [
            "CALL db.set_option('parquet_version', 2)",
            "CALL db.set_option('target_file_size', '32MB')",
        ]
        for table, paths in prepare_parquet_files(self._context.options, source).items():
            files = [quote_string(str(path)) for path in paths]
            order = f"ORDER BY {sort_column}" if table == fact_table else ""
            statements.append(f"CREATE TABLE {table} AS FROM {files[0]} LIMIT 0")
            statements += [f"INSERT INTO {table} FROM {file} {order}" for file in files]
        return [
            *statements,
            f"ALTER TABLE {fact_table} SET SORTED BY ({sort_column})",
            "CALL db.set_option('sort_on_insert', false)",
            "CALL db.set_option('data_inlining_row_limit', 20000)",
        ]

    def _start_process(self, role: str, worker_type: type, *arguments: object) -> ChildProcess:
        is_writer, client_name = role == "writer", self.get_client_name(role)
        data_path = quote_string(self._context.store.get_url("lake/"))
        options = f"DATA_PATH {data_path}" if is_writer else "READ_ONLY"
        access = build_s3_access(
            self._context,
            client_name,
            f"ATTACH 'ducklake:postgres:{self._catalog}' AS db ({options})",
            len(self.writer_cpus),
            DUCKLAKE_VERSION,
            _EXTENSIONS,
        )
        settings = [f"SET GLOBAL {setting}" for setting in _SETTINGS]
        statements = [*access.untimed_statements, *settings, access.attach_statement]
        config = access.config if is_writer else build_reader_settings(self._context)
        return ChildProcess(
            worker_type,
            Attachment(config, statements, CONNECTION_COUNT, is_polled=role == "reader"),
            *arguments,
            timeout_seconds=PROCESS_TIMEOUT_SECONDS,
            python=access.python,
            environment=self._context.store.get_environment(client_name),
            working_directory=self._context.directory,
        )


@contextlib.contextmanager
def _run_postgres(parent_directory: Path) -> Iterator[str]:
    """Yields the connection string. For root, the server runs as the user `postgres`."""
    if not shutil.which("pg_config"):
        raise FileNotFoundError("pg_config is not on PATH: install PostgreSQL, or pass --no-peers")
    programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
    user, host = "postgres" if os.geteuid() == 0 else None, generate_loopback_host()
    with socket.create_server((host, 0)) as probe:
        port = probe.getsockname()[1]
    with tempfile.TemporaryDirectory(prefix="postgres-", dir=parent_directory) as directory:
        if user:
            shutil.chown(directory, user)

        def run_program(name: str, *arguments: str) -> None:
            command = [str(programs / name), "--pgdata", directory, *arguments]
            subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)

        run_program("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync")
        settings = [f"listen_addresses={host}", f"port={port}", *_POSTGRES_SETTINGS]
        options = " ".join(f"--{setting}" for setting in settings)
        run_program("pg_ctl", "start", f"--log={directory}/server.log", f"--options={options}")
        try:
            yield f"host={host} port={port} user=postgres dbname=postgres sslmode=disable"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")
