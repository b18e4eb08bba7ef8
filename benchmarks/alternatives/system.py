"""What the deployments of all compared systems share, and those of pailfs and the local file."""

import contextlib
import dataclasses
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks.alternatives.duckdb_workers import LocalWorker
from benchmarks.context import Context
from benchmarks.traffic.clients import Location
from benchmarks.traffic.deployment import BaseDeployment, Deployment, Readers, call_all
from benchmarks.traffic.duckdb_client import Attachment
from benchmarks.traffic.queries import Query
from benchmarks.traffic.workload import Workload
from testkit.child_process import ChildProcess
from zinfandel.ingest import quote_string

CONNECTION_COUNT = 8


def build_reader_settings(context: Context) -> dict[str, str]:
    """Return one DuckDB thread for each of the readers' CPUs, and the settings of `--variant`."""
    traffic = context.options.traffic
    return {"threads": str(traffic.search_cpu_count), **traffic.variants[0].settings}


def warm_up_readers(processes: Sequence[ChildProcess], statements: Sequence[str]) -> None:
    """Run `statements` in each of `processes`, and discard the answers."""
    call_all(processes, "run_queries", [Query("warm-up", text) for text in statements])
    call_all(processes, "take_answers")


class PailfsDeployment(Deployment):
    """Has the default options, except for DuckDB's `threads`, as in the other systems."""

    def __init__(self, context: Context, workload: Workload, name: str) -> None:
        [variant], settings = context.options.traffic.variants, build_reader_settings(context)
        super().__init__(context, workload, dataclasses.replace(variant, settings=settings), name)

    @contextlib.contextmanager
    def open_readers(self, interface: str, count: int, is_cold: bool = False) -> Iterator[Readers]:
        with super().open_readers(interface, count, is_cold) as readers:
            if not is_cold:
                warm_up_readers(readers.processes, self._workload.build_scans())
            yield readers

    def _get_location(self, role: str) -> Location:
        return dataclasses.replace(super()._get_location(role), connection_count=CONNECTION_COUNT)


class LocalDeployment(BaseDeployment):
    """One process with a file in the scratch directory. It is the writer and the only reader."""

    @contextlib.contextmanager
    def open_volume(self, source: Path) -> Iterator[None]:
        path = shutil.copy(source, self._context.directory)
        attachment = Attachment(
            build_reader_settings(self._context),
            [f"ATTACH {quote_string(str(path))} AS db"],
            CONNECTION_COUNT,
        )
        cpus = self.reader_cpus, self.writer_cpus
        with ChildProcess(LocalWorker, attachment, *cpus) as self._writer:
            yield

    @contextlib.contextmanager
    def open_readers(self, interface: str, count: int, is_cold: bool = False) -> Iterator[Readers]:
        warm_up_readers([self._writer], self._workload.build_scans())
        yield Readers([self._writer], None)
