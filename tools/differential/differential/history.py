"""One seed's history: statements on interleaved transactions, checkpoints, takeovers and restores.

The seed fixes the steps, as long as the writer accepts the same statements. Each step is appended
to the log before it runs, so the log survives a crash.
"""

import tempfile
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

from differential.child_process import ChildProcess
from differential.data_statements import DATA_STATEMENTS, build_bulk_delete
from differential.oracle import Answers, DifferenceError, Oracle, Rows
from differential.readers import Readers
from differential.routes import ROUTES
from differential.schema_statements import SCHEMA_STATEMENTS, build_table_creation
from differential.tables import SEQUENCE_NAMES, TABLE_NAMES, Table
from differential.writer import CONNECTION_COUNT, Writer
from testkit.mount import run_pailfs

_STATEMENTS = DATA_STATEMENTS | SCHEMA_STATEMENTS
_EVENT_WEIGHTS = {
    "create_table": 2,
    "begin": 6,
    "commit": 14,
    "rollback": 3,
    "checkpoint": 5,
    "slow_checkpoint": 3,
    "takeover": 2,
    "snapshot": 0.7,
    "restore": 0.7,
}
STEP_WEIGHTS = {kind: weight for kind, (weight, _) in _STATEMENTS.items()} | _EVENT_WEIGHTS
# v0.10.2 is the default of DuckDB 1.5.
_STORAGE_VERSIONS = ("v0.10.2", "v2.0.0", "v2.0.0", "v1.5.0", "v2.0.0")
_MIN_TABLE_COUNT = 3
# A table with more rows is soon reduced, because it slows every probe.
_LARGE_TABLE_ROW_COUNT = 8_000
_REDUCTION_PROBABILITY = 0.3
_WRITER_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class HistoryOptions:
    """`excluded_steps` has keys of `STEP_WEIGHTS`."""

    seed: int
    route: str
    url: str
    step_count: int
    excluded_steps: tuple[str, ...]
    log_path: Path


class History:
    """Runs the steps of one seed on an empty volume."""

    def __init__(self, options: HistoryOptions) -> None:
        self._options = options
        self._generator = Random(options.seed)
        self._cleanup = ExitStack()
        self._log = self._cleanup.enter_context(options.log_path.open("w", buffering=1))
        directory = tempfile.TemporaryDirectory(
            dir=options.log_path.parent, ignore_cleanup_errors=True
        )
        storage_version = _STORAGE_VERSIONS[options.seed % len(_STORAGE_VERSIONS)]
        self._log.write(f"-- storage version {storage_version}\n")
        self._route = ROUTES[options.route](
            options.url, Path(self._cleanup.enter_context(directory)), storage_version
        )
        self._writer_cleanup = self._cleanup.enter_context(ExitStack())
        self._oracle = Oracle()
        self._tables: list[Table] = []
        self._snapshots: dict[str, Answers] = {}
        self._open_transactions: set[int] = set()
        self._readers: Readers | None = None
        self._writer_answer_count = 0

    def run_steps(self) -> int:
        """Return the number of answers that were checked. The first difference is raised."""
        weights = {k: v for k, v in STEP_WEIGHTS.items() if k not in self._options.excluded_steps}
        with self._cleanup:
            self._start_writer()
            self._execute_statement(0, "CREATE SCHEMA schema_0")
            reader_generator = Random(self._generator.random())
            self._readers = Readers(self._route, self._oracle, reader_generator, self._cleanup)
            for _ in range(self._options.step_count):
                [kind] = self._generator.choices(list(weights), list(weights.values()))
                self._run_step(kind, self._generator.randrange(CONNECTION_COUNT))
            self._take_over()
            self._readers.finish_checks()
            return self._writer_answer_count + sum(self._readers.answer_counts)

    def _run_step(self, kind: str, connection: int) -> None:
        events: dict[str, Callable[[], object]] = {
            "create_table": lambda: self._create_table(
                connection, self._generator.choice(TABLE_NAMES)
            ),
            "begin": lambda: self._begin_transaction(connection),
            "commit": lambda: self._end_transaction(connection, "COMMIT"),
            "rollback": lambda: self._end_transaction(connection, "ROLLBACK"),
            "checkpoint": lambda: self._run_checkpoint(connection),
            "slow_checkpoint": self._start_slow_checkpoint,
            "takeover": self._take_over,
            "snapshot": self._create_snapshot,
            "restore": self._restore_snapshot,
        }
        large_tables = [table for table in self._tables if table.row_count > _LARGE_TABLE_ROW_COUNT]
        if kind in events:
            events[kind]()
        elif len(self._tables) < _MIN_TABLE_COUNT:
            names = sorted(set(TABLE_NAMES) - {table.name for table in self._tables})
            self._create_table(connection, self._generator.choice(names))
        elif large_tables and self._generator.random() < _REDUCTION_PROBABILITY:
            self._execute_statement(connection, build_bulk_delete(self._generator, large_tables[0]))
        else:
            _, build_statement = _STATEMENTS[kind]
            table = self._generator.choice(self._tables)
            self._execute_statement(connection, build_statement(self._generator, table))

    def _execute_statement(self, connection: int, statement: str) -> Rows | None:
        """Return the rows, or None if the writer refuses `statement`."""
        self._log.write(f"/* connection {connection} */ {' '.join(statement.split())};\n")
        result: Rows | str = self._writer.call_method("execute_statement", connection, statement)
        if isinstance(result, str):
            self._log.write(f"-- refused: {result}\n")
            # Most errors abort the transaction, which would then refuse every statement.
            if isinstance(
                self._writer.call_method("execute_statement", connection, "SELECT 1"), str
            ):
                self._end_transaction(connection, "ROLLBACK")
            return None
        if connection not in self._open_transactions:
            probe_seed = self._generator.getrandbits(32)
            self._tables, answers = self._writer.call_method("compute_answers", probe_seed)
            self._record_answers(answers)
        return result

    def _record_answers(self, answers: Answers) -> None:
        version = self._writer.call_method("read_version")
        self._log.write(f"-- version {version}\n")
        self._oracle.record_answers(version, answers)
        if self._readers:
            self._readers.check_latest_version()

    def _create_table(self, connection: int, name: str) -> None:
        for statement in build_table_creation(self._generator, name):
            if self._execute_statement(connection, statement) is None:
                break

    def _begin_transaction(self, connection: int) -> None:
        if connection not in self._open_transactions:
            self._open_transactions.add(connection)
            # DuckDB takes a transaction's snapshot at its first access to the database.
            self._execute_statement(connection, "BEGIN; SELECT count(*) FROM duckdb_tables()")

    def _end_transaction(self, connection: int, statement: str) -> None:
        if connection in self._open_transactions:
            self._open_transactions.remove(connection)
            self._execute_statement(connection, statement)

    def _run_checkpoint(self, connection: int) -> None:
        self._end_transaction(connection, "COMMIT")
        self._execute_statement(connection, "CHECKPOINT")

    def _start_slow_checkpoint(self) -> None:
        self._log.write("-- another connection starts a slow CHECKPOINT\n")
        self._writer.call_method("start_checkpoint")
        if self._tables:
            kind = self._generator.choice(["insert", "delete"])
            self._run_step(kind, self._generator.randrange(CONNECTION_COUNT))
        if "takeover" not in self._options.excluded_steps and self._generator.random() < 0.25:
            self._replace_writer(self._oracle.latest_answers)

    def _take_over(self) -> None:
        """Replace the writer, and check that no sequence repeats a committed value."""
        self._end_transaction(0, "COMMIT")
        queries = [f"SELECT nextval('{name}')" for name in SEQUENCE_NAMES]
        last_values = {query: self._execute_statement(0, query) for query in queries}
        self._replace_writer(self._oracle.latest_answers)
        for query, last_rows in last_values.items():
            if last_rows and (rows := self._execute_statement(0, query) or []) <= last_rows:
                raise DifferenceError(f"{query} returned {last_rows}, and on a new writer {rows}")

    def _create_snapshot(self) -> None:
        name = f"snapshot-{len(self._snapshots)}"
        self._run_command("snapshot", "create", self._options.url, name)
        self._snapshots[name] = self._oracle.latest_answers

    def _restore_snapshot(self) -> None:
        if self._snapshots and self._readers:
            name, answers = self._generator.choice(list(self._snapshots.items()))
            self._readers.check_named_snapshot(name, answers)
            self._replace_writer(answers, restored_snapshot=name)

    def _replace_writer(self, answers: Answers, restored_snapshot: str | None = None) -> None:
        self._log.write("-- SIGKILL of the writer\n")
        self._writer_cleanup.close()
        self._open_transactions.clear()
        if restored_snapshot:
            self._run_command("restore", self._options.url, restored_snapshot, "--fence-writer")
        self._start_writer()
        if difference := self._writer.call_method("find_difference", answers):
            raise DifferenceError(f"a new writer differs from the previous one: {difference}")
        self._writer_answer_count += len(answers)
        self._tables = self._writer.call_method("read_tables")
        self._record_answers(answers)

    def _start_writer(self) -> None:
        mountpoint = self._route.prepare_writer(self._writer_cleanup)
        self._writer = self._writer_cleanup.enter_context(
            ChildProcess(_WRITER_TIMEOUT_SECONDS, Writer, self._route, mountpoint)
        )

    def _run_command(self, *arguments: str) -> None:
        self._log.write(f"-- pailfs {' '.join(arguments)}\n")
        result = run_pailfs(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"pailfs {arguments[0]} failed: {result.stderr}")
