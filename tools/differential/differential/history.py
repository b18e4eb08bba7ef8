"""One seed's history: statements on interleaved transactions, checkpoints, takeovers and restores.

The seed fixes the steps, as long as the writer accepts the same statements and blocks on the same.
"""

import os
import tempfile
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

from differential import concurrent_steps
from differential.connections import CONNECTION_COUNT
from differential.data_statements import build_bulk_delete
from differential.executor import Executor
from differential.local_file import Event
from differential.oracle import Answers, DifferenceError
from differential.readers import Readers
from differential.routes import ROUTES, StorageOptions
from differential.schema_statements import (
    build_schema_creation,
    build_table_creation,
    build_zone_table_creation,
)
from differential.steps import (
    OFFSET_PROBES,
    STATEMENTS,
    STEPS_WITH_MODEL,
    ZONE_SERIES,
    ZONE_TABLE_SERIES,
    draw_series,
    select_weights,
)
from differential.tables import (
    SCHEMA_NAMES,
    SEQUENCE_NAMES,
    TABLE_NAMES,
    UNMIRRORED_SCHEMA,
    ZONE_TABLE_NAME,
)
from testkit.mount import run_pailfs

_MIN_TABLE_COUNT = 3
# A table with more rows is soon reduced, because it slows every probe.
_LARGE_TABLE_ROW_COUNT = 20_000
_REDUCTION_PROBABILITY = 0.3


@dataclass(frozen=True)
class HistoryOptions:
    """`excluded_steps`, `preferred_steps` and `first_steps` have items of `EXCLUDABLE_STEPS`.

    `step_count` random steps follow `first_steps`.
    """

    seed: int
    route: str
    url: str
    storage: StorageOptions
    step_count: int
    excluded_steps: tuple[str, ...]
    preferred_steps: tuple[str, ...]
    first_steps: tuple[str, ...]
    log_path: Path


class History:
    """Runs the steps of one seed on an empty volume."""

    def __init__(self, options: HistoryOptions) -> None:
        self._options = options
        self._generator = Random(options.seed)
        self._cleanup = ExitStack()
        log = self._cleanup.enter_context(options.log_path.open("w", buffering=1))
        log.write(f"-- {options.storage}\n")
        directory = Path(
            self._cleanup.enter_context(
                tempfile.TemporaryDirectory(dir=options.log_path.parent, ignore_cleanup_errors=True)
            )
        )
        # COPY uses a relative path, and the writer and the local file inherit this directory.
        os.chdir(directory)
        self._route = ROUTES[options.route](options.url, directory, options.storage)
        self._executor = Executor(
            self._route,
            directory,
            log,
            Random(self._generator.random()),
            self._cleanup,
            has_offset_probes=OFFSET_PROBES not in options.excluded_steps,
        )
        self._executor.is_repeatable = self._generator.random() < 0.7
        self._weights = select_weights(
            options.excluded_steps, options.preferred_steps, self._executor.is_repeatable
        )
        self._snapshots: dict[str, tuple[Answers, list[Event]]] = {}

    @property
    def _readers(self) -> Readers:
        assert self._executor.readers is not None
        return self._executor.readers

    def run_steps(self) -> tuple[int, str | None]:
        """Return the number of checked answers, and the local file's failure, if any.

        The first difference is raised.
        """
        executor = self._executor
        with self._cleanup:
            for name in ("main", *SCHEMA_NAMES):
                executor.execute_statement(0, build_schema_creation(name))
            setup = (
                f"{build_schema_creation(UNMIRRORED_SCHEMA)}; {concurrent_steps.SETUP_STATEMENTS}"
            )
            executor.execute_statement(0, setup, is_mirrored=False)
            readers = executor.readers = Readers(
                self._route, executor.oracle, Random(self._generator.random()), self._cleanup
            )
            for kind in self._options.first_steps:
                self._run_step(kind, 0)
            for _ in range(self._options.step_count):
                [kind] = self._generator.choices(*zip(*self._weights.items(), strict=True))
                self._run_step(kind, self._generator.randrange(CONNECTION_COUNT))
            self._take_over()
            readers.finish_checks()
            answer_count = executor.writer_answer_count + sum(readers.answer_counts)
            return answer_count, executor.local_file.failure

    def _run_step(self, kind: str, connection: int, table_name: str | None = None) -> None:
        executor, generator = self._executor, self._generator
        events: dict[str, Callable[[], object]] = {
            "create_table": lambda: self._create_table(connection, generator.choice(TABLE_NAMES)),
            "begin": lambda: executor.begin_transaction(connection),
            "commit": lambda: executor.end_transaction(connection, "COMMIT"),
            "rollback": lambda: executor.end_transaction(connection, "ROLLBACK"),
            "series": lambda: self._run_series(connection),
            "zone_series": lambda: self._run_series(connection, ZONE_SERIES),
            "checkpoint": lambda: self._run_on_writer_only(connection, "CHECKPOINT"),
            "checkpoint_threshold": lambda: self._set_checkpoint_threshold(connection),
            "slow_checkpoint": self._start_slow_checkpoint,
            "concurrent": lambda: self._run_alone(concurrent_steps.run_concurrent_transactions),
            "sequence_owner": lambda: self._run_alone(concurrent_steps.drop_sequence_owner),
            "alias": lambda: self._run_alone(concurrent_steps.alter_table_with_alias),
            "low_memory": self._run_with_little_memory,
            "takeover": self._take_over,
            "snapshot": self._create_snapshot,
            "restore": self._restore_snapshot,
            "restore_newest": lambda: self._restore_snapshot(is_newest=True),
            "new_writer": self._replace_writer,
            "check_idle_reader": self._readers.check_idle_reader,
            "update_beside_new_reader": lambda: self._update_beside_new_reader(connection),
            "interrupt_reads": lambda: self._readers.check_interrupted_reads(executor.tables),
        }
        tables = executor.mirrored_tables
        large_tables = [table for table in tables if table.row_count > _LARGE_TABLE_ROW_COUNT]
        has_zone_table = any(table.name == table_name == ZONE_TABLE_NAME for table in tables)
        if kind in events:
            events[kind]()
        elif kind in STEPS_WITH_MODEL:
            self._run_alone(STEPS_WITH_MODEL[kind])
        elif kind in ZONE_TABLE_SERIES:
            self._run_zone_table_series(connection, ZONE_TABLE_SERIES[kind])
        elif len(tables) < _MIN_TABLE_COUNT and not has_zone_table:
            names = sorted(set(TABLE_NAMES) - {table.name for table in tables})
            self._create_table(connection, generator.choice(names))
        elif large_tables and not table_name and generator.random() < _REDUCTION_PROBABILITY:
            executor.execute_statement(connection, build_bulk_delete(generator, large_tables[0]))
        else:
            table = generator.choice([item for item in tables if item.name == table_name] or tables)
            executor.execute_statement(connection, STATEMENTS[kind][1](generator, table))

    def _run_series(self, connection: int, series: Sequence[str] | None = None) -> None:
        table_name = self._generator.choice(TABLE_NAMES)
        if table_name not in {table.name for table in self._executor.tables}:
            self._create_table(connection, table_name)
        for kind, offset in draw_series(self._generator, self._weights, series):
            self._run_step(kind, (connection + offset) % CONNECTION_COUNT, table_name)

    def _run_zone_table_series(self, connection: int, series: Sequence[str]) -> None:
        self._commit_transactions()
        self._executor.execute_statement(connection, build_zone_table_creation(self._generator))
        for kind, _ in draw_series(self._generator, self._weights, ("checkpoint", *series)):
            self._run_step(kind, connection, ZONE_TABLE_NAME)

    def _update_beside_new_reader(self, connection: int) -> None:
        with self._readers.hold_version_on_new_reader():
            self._run_step("outlier_update", connection, ZONE_TABLE_NAME)

    def _create_table(self, connection: int, name: str) -> None:
        schema = name.partition(".")[0]
        if self._generator.random() < 0.7:
            self._executor.execute_statement(connection, f"USE {schema}")
        for statement in build_table_creation(self._generator, name):
            if self._executor.execute_statement(connection, statement) is None:
                break

    def _run_on_writer_only(self, connection: int, statement: str) -> None:
        self._executor.end_transaction(connection, "COMMIT")
        self._executor.execute_statement(connection, statement, is_mirrored=False)

    def _set_checkpoint_threshold(self, connection: int) -> None:
        threshold = self._generator.choice(["64KB", "1MB", "16MB", "1GB"])
        self._run_on_writer_only(connection, f"SET checkpoint_threshold = '{threshold}'")

    def _commit_transactions(self) -> None:
        for connection in range(CONNECTION_COUNT):
            self._executor.end_transaction(connection, "COMMIT")

    def _run_alone(self, step: Callable[[Executor, Random], None]) -> None:
        self._commit_transactions()
        step(self._executor, self._generator)

    def _run_with_little_memory(self) -> None:
        self._commit_transactions()
        concurrent_steps.number_rows_with_little_memory(self._executor)
        self._take_over()
        concurrent_steps.check_row_numbers(self._executor)

    def _start_slow_checkpoint(self) -> None:
        self._executor.log.write("-- another connection starts a slow CHECKPOINT\n")
        self._executor.writer.call_method("start_checkpoint")
        kind = self._generator.choice(["insert", "delete"])
        self._run_step(kind, self._generator.randrange(CONNECTION_COUNT))
        if "takeover" in self._weights and self._generator.random() < 0.25:
            self._replace_writer()

    def _take_over(self) -> None:
        """Replace the writer, and check that no sequence repeats a committed value."""
        execute_statement = self._executor.execute_statement
        self._executor.end_transaction(0, "COMMIT")
        queries = [f"SELECT nextval('main.{name}')" for name in SEQUENCE_NAMES]
        last_values = {query: execute_statement(0, query) for query in queries}
        self._replace_writer()
        for query, last_rows in last_values.items():
            if last_rows and (rows := execute_statement(0, query) or []) <= last_rows:
                raise DifferenceError(f"{query} returned {last_rows}, and on a new writer {rows}")

    def _replace_writer(self) -> None:
        self._executor.kill_writer()
        self._executor.start_successor(self._executor.oracle.latest_answers)

    def _create_snapshot(self) -> None:
        name = f"snapshot-{len(self._snapshots)}"
        self._run_command("snapshot", "create", self._options.url, name)
        executor = self._executor
        self._snapshots[name] = executor.oracle.latest_answers, executor.local_file.events.copy()

    def _restore_snapshot(self, is_newest: bool = False) -> None:
        if snapshots := list(self._snapshots.items()):
            name, (answers, events) = (
                snapshots[-1] if is_newest else self._generator.choice(snapshots)
            )
            self._readers.check_named_snapshot(name, answers)
            self._executor.kill_writer()
            self._run_command("restore", self._options.url, name, "--fence-writer")
            self._executor.start_successor(answers, events)

    def _run_command(self, *arguments: str) -> None:
        self._executor.log.write(f"-- pailfs {' '.join(arguments)}\n")
        result = run_pailfs(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"pailfs {arguments[0]} failed: {result.stderr}")
