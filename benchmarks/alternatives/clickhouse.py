"""ClickHouse on a `plain_rewritable` disk for each table, whose readers poll the bucket for parts.

That disk needs CopyObject, so the store is MinIO, behind the emulator's latency.
"""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path

import duckdb

from benchmarks.alternatives.clickhouse_schemas import SCHEMAS, Schema
from benchmarks.alternatives.clickhouse_workers import (
    ClickHouseClient,
    ClickHouseReader,
    ClickHouseWriter,
    Instance,
)
from benchmarks.alternatives.sources import prepare_parquet_files, write_signed_rows
from benchmarks.alternatives.system import CONNECTION_COUNT, warm_up_readers
from benchmarks.datasets import prepare_virtual_environment
from benchmarks.traffic.deployment import BaseDeployment, Readers
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.child_process import ChildProcess

CHDB_REQUIREMENT = "chdb-core==26.12.0"
_SETTINGS = (
    "output_format_json_quote_64bit_integers = 0",
    "enable_filesystem_cache_on_write_operations = 1",
    "use_uncompressed_cache = 1",
    "use_columns_cache = 1",
    "optimize_read_in_order = 0",
    "async_insert = 0",
    # One block becomes one part, which makes a commit atomic.
    "min_insert_block_size_rows = 10000000",
    "min_insert_block_size_bytes = 0",
)
# With these, a reader served 1.4 times the rate that it did with a thread for each CPU and the
# default thread pools for reads. See journal/alternatives.md.
_READER_SETTINGS = {
    "max_threads": "1",
    "local_filesystem_read_method": "pread",
    "remote_filesystem_read_method": "read",
    "remote_filesystem_read_prefetch": "0",
    "allow_prefetched_read_pool_for_remote_filesystem": "0",
}
_TABLE_SETTINGS = (
    "table_disk = 1",
    "index_granularity = 2048",
    # A compact part has few objects.
    "min_bytes_for_wide_part = 200000000",
    "deduplicate_merge_projection_mode = 'rebuild'",
    "old_parts_lifetime = 30",
    "prewarm_mark_cache = 1",
    "prewarm_primary_key_cache = 1",
    "prewarm_statistics_cache = 1",
)


class ClickHouseDeployment(BaseDeployment):
    """A commit is one insert of the fact table's changed rows, and changes no other table.

    A copy of the DuckDB database computes those rows before each phase. A real writer would have
    to read or cache the old rows.
    """

    store_kind = "minio"

    @property
    def _schema(self) -> Schema:
        return SCHEMAS[self._workload.name]

    @contextlib.contextmanager
    def open_volume(self, source: Path) -> Iterator[None]:
        schema, files = self._schema, prepare_parquet_files(self._context.options, source)
        instance = self._configure_instance("writer", {"max_threads": len(self.writer_cpus)})
        with (
            duckdb.connect(shutil.copy(source, self._context.directory)) as self._copy,
            self._start_process(ClickHouseWriter, instance, self.writer_cpus) as self._writer,
        ):
            self._copy.execute("SET checkpoint_threshold = '1TB'")
            self._copy.execute("PRAGMA disable_checkpoint_on_shutdown")
            run_statement = partial(self._writer.call_method, "run_statement")
            for table in [schema.fact_table, *schema.dimensions]:
                columns = "*, 1" if table == schema.fact_table else "*"
                rows = f"SELECT {columns} FROM file('{files[table][0].parent}/*.parquet')"
                run_statement(f"INSERT INTO {table} {rows}")
            run_statement(f"OPTIMIZE TABLE {schema.fact_table} FINAL")
            [(self._last_loaded_block,)] = run_statement(self._build_progress_query(0))
            yield

    @contextlib.contextmanager
    def open_readers(self, interface: str, count: int, is_cold: bool = False) -> Iterator[Readers]:
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(self._start_reader(is_cold)) for _ in range(count)]
            if not is_cold:
                # A first scan can leave segments out of the filesystem cache.
                warm_up_readers(processes, self._schema.warm_up_queries * 2)
            yield Readers(processes, None)

    def _build_transaction(self, commit_number: int) -> str:
        table, path = self._schema.fact_table, self._context.directory / f"{commit_number}.parquet"
        write_signed_rows(self._copy, self._workload, table, commit_number, path)
        return f"INSERT INTO {table} SELECT * FROM file('{path}')"

    def _build_progress_query(self, last_loaded_block: int) -> str:
        """Each insert takes the next block number."""
        return f"""SELECT max(max_block_number) - {last_loaded_block} FROM system.parts
            WHERE active AND table = '{self._schema.fact_table}'"""

    def _start_reader(self, is_cold: bool) -> ChildProcess:
        settings = _READER_SETTINGS | self._context.options.traffic.variants[0].settings
        open_client = partial(
            ClickHouseClient,
            self._configure_instance("cold" if is_cold else "reader", settings),
            self._schema.templates,
            self._build_progress_query(self._last_loaded_block),
            CONNECTION_COUNT,
            is_polled=not is_cold,
        )
        return self._start_process(ClickHouseReader, open_client, self.reader_cpus)

    def _start_process(self, worker_type: type, *arguments: object) -> ChildProcess:
        environment = prepare_virtual_environment(self._context.options, CHDB_REQUIREMENT)
        return ChildProcess(
            worker_type,
            *arguments,
            timeout_seconds=PROCESS_TIMEOUT_SECONDS,
            python=str(environment / "bin/python"),
            environment={"AWS_EC2_METADATA_DISABLED": "true"},
            working_directory=self._context.directory,
        )

    def _configure_instance(self, role: str, query_settings: Mapping[str, object]) -> Instance:
        """Writes a configuration file into a new directory."""
        schema = self._schema
        directory = Path(tempfile.mkdtemp(prefix=f"{role}-", dir=self._context.directory))
        definitions, dictionaries = {schema.fact_table: schema.definition}, []
        for table, (key, column) in schema.dimensions.items():
            columns = f"({key} UInt64, {column} String)"
            definitions[table] = f"{columns} ENGINE = MergeTree ORDER BY {key}"
            dictionaries.append(
                f"""CREATE DICTIONARY {table}_dictionary {columns} PRIMARY KEY {key}
                SOURCE(CLICKHOUSE(TABLE '{table}')) LAYOUT(FLAT()) LIFETIME(0)"""
            )
        statements = []
        for table, definition in definitions.items():
            settings = [f"disk = '{table}_cached'", *_TABLE_SETTINGS]
            if role != "writer" and table == schema.fact_table:
                settings.append("refresh_parts_interval = 1")
            statements.append(f"CREATE TABLE {table} {definition} SETTINGS {', '.join(settings)}")
        disks = "".join(self._build_disks(role, directory, table) for table in definitions)
        (directory / "config.xml").write_text(
            f"""<clickhouse>
            <send_crash_reports><enabled>false</enabled></send_crash_reports>
            <path>{directory}/data/</path>
            <filesystem_caches_path>{directory}/cache/</filesystem_caches_path>
            <background_pool_size>16</background_pool_size>
            <background_schedule_pool_size>16</background_schedule_pool_size>
            <columns_cache_size>4000000000</columns_cache_size>
            <uncompressed_cache_size>4000000000</uncompressed_cache_size>
            <storage_configuration><disks>{disks}</disks></storage_configuration></clickhouse>"""
        )
        return Instance(
            f"{directory}/data?config-file={directory}/config.xml",
            [*_SETTINGS, *(f"{name} = '{value}'" for name, value in query_settings.items())],
            [*statements, *dictionaries],
        )

    def _build_disks(self, role: str, directory: Path, table: str) -> str:
        store = self._context.store
        variables = store.get_environment(self.get_client_name(role))
        return f"""<{table}><type>object_storage</type><object_storage_type>s3</object_storage_type>
            <metadata_type>plain_rewritable</metadata_type>
            <endpoint>{variables["AWS_ENDPOINT_URL"]}/{store.bucket}/{table}/</endpoint>
            <region>{variables["AWS_REGION"]}</region>
            <access_key_id>{variables["AWS_ACCESS_KEY_ID"]}</access_key_id>
            <secret_access_key>{variables["AWS_SECRET_ACCESS_KEY"]}</secret_access_key>
            <use_environment_credentials>false</use_environment_credentials>
            <skip_access_check>true</skip_access_check>
            <readonly>{int(role != "writer")}</readonly></{table}>
            <{table}_cached><type>cache</type><disk>{table}</disk><max_size>20Gi</max_size>
            <path>{directory}/cache/{table}/</path>
            <cache_on_write_operations>1</cache_on_write_operations>
            <skip_access_check>true</skip_access_check></{table}_cached>"""
