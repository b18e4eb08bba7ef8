"""A request that takes its snapshot at once and reads the data much later."""

from contextlib import ExitStack, closing, suppress
from dataclasses import asdict

import duckdb

from zinfandel import ingest
from zinfandel.connections import AttachReader, Target, find_database_path
from zinfandel.dashboards import run_dashboard
from zinfandel.history import read_clock
from zinfandel.workload import DATABASE_FILE_NAME

CONFIG = {"threads": 2, "storage_block_prefetch": "ALWAYS_PREFETCH"}


class HeldSnapshot:
    """Holds a transaction on `mount`. Only the catalog and two small tables are read at first."""

    def __init__(self, cluster, name, mount):
        self._history = cluster.create_history(name)
        self._cleanup = cluster.cleanup.enter_context(ExitStack())
        target = Target(str(mount.latest / DATABASE_FILE_NAME), config=CONFIG)
        self.started_at = read_clock()
        with self._history.record_operation("open", role="reader", target=target.location) as item:
            source = self._cleanup.enter_context(closing(AttachReader(target)))
            self._cursor = self._cleanup.enter_context(source.cursor())
            self.directory = find_database_path(self._cursor).parent
            self._workload = ingest.read_workload(self._cursor)
            self.commit_number, writer_name = ingest.read_latest_commit(self._cursor)
            item.update(
                workload=asdict(self._workload),
                commit_number=self.commit_number,
                writer_name=writer_name,
            )

    def read_all_data(self):
        """Scans every table and probes every index. Returns False if DuckDB reports an error."""
        resumed_at = read_clock()
        with suppress(duckdb.Error):
            for dashboard in ("full_scan", "index_audit", "track_shipment"):
                with self._history.record_operation("query", dashboard=dashboard, key=0) as record:
                    record.update(started_at=self.started_at, resumed_at=resumed_at)
                    record.update(vars(run_dashboard(self._cursor, self._workload, dashboard)))
                assert record["commit_number"] == self.commit_number
            return True
        return False

    def release_snapshot(self):
        self._cleanup.close()
