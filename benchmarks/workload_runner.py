"""Starts Zinfandel processes with the benchmarks' common settings."""

from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from zinfandel.process import ProcessGroup, WorkloadProcess

SHIPMENT_COUNT = 50_000_000
# Generous, so that a slow product gives a figure and not a failure.
PROCESS_TIMEOUT_SECONDS = 1800


class WorkloadRunner(ProcessGroup):
    """A process group whose histories are kept in the benchmark's output directory."""

    def __init__(self, context: Context, shares_session: bool = False) -> None:
        super().__init__(context.output_directory, shares_session)
        self._context = context

    def start_client(
        self, name: str, client_name: str, *arguments: object, module: str = "zinfandel"
    ) -> WorkloadProcess:
        """Start a process. Those with one `client_name` share a cache, a mount and counters."""
        common_arguments = [
            f"--cache-dir={self._context.get_cache_directory(client_name)}",
            f"--set=threads={DUCKDB_THREAD_COUNT}",
        ]
        environment = self._context.store.get_environment(client_name)
        return self.start_process(name, [*arguments, *common_arguments], environment, module)
