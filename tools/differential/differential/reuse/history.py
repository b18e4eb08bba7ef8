"""One seed's changes, each followed by repeated queries on readers of every kind."""

import json
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from random import Random

import duckdb
from duckdb import DuckDBPyConnection

from differential.history import HistoryOptions
from differential.reuse.changes import Changes
from differential.reuse.clients import Client
from differential.reuse.interference import Interference
from differential.reuse.queries import EXTREMES_QUERY, Panel
from differential.routes import READER_ALIAS, ROUTES, PythonRoute, Session, wait_for_version
from testkit.mount import run_pailfs

_PANEL_COUNT = 12
_QUERIES_PER_CLIENT = 5
_BURST_LENGTHS = (0, 0, 6)
_MAX_HELD_COUNT = 2
_STEPS_PER_INTERFERENCE = 4
_IDLE_TIMEOUT_SECONDS = 0.001
_POLL_INTERVAL_SECONDS = 0.02
_SNAPSHOT_NAME = "reuse"


class ReuseHistory:
    """Runs the steps of one seed on an empty volume. All readers share a daemon."""

    def __init__(self, options: HistoryOptions) -> None:
        self._options = options
        self._generator = generator = Random(options.seed)
        self._cleanup = ExitStack()
        self._log = self._cleanup.enter_context(options.log_path.open("w", buffering=1))
        self._log.write(f"-- {options.storage}\n")
        directory = self._cleanup.enter_context(
            tempfile.TemporaryDirectory(dir=options.log_path.parent, ignore_cleanup_errors=True)
        )
        self._route = ROUTES[options.route](options.url, Path(directory), options.storage)
        self._python_route = PythonRoute(options.url, Path(directory), options.storage)
        self._changes = Changes(Random(generator.random()), options.storage.row_group_size)
        self._panels = [Panel(generator) for _ in range(_PANEL_COUNT)]
        self._scripts: list[str] = []
        self._snapshot_script_count: int | None = None
        self._held: list[tuple[ExitStack, Client]] = []
        self._answer_count = 0
        self._reference = self._create_reference()
        self._open_writer()

    def run_steps(self) -> tuple[int, None]:
        """Return the number of checked answers. The first difference is raised."""
        with self._cleanup:
            self._cleanup.callback(lambda: self._writer.close_database())
            for script in self._changes.build_schema():
                self._execute_script(script)
            self._instance = self._cleanup.enter_context(self._route.attach_reader({}))
            self._open_persistent_clients()
            self._python_session = self._python_route.open_reader(self._cleanup)()
            self._idle_session = self._route.open_reader(
                self._cleanup, idle_timeout=_IDLE_TIMEOUT_SECONDS
            )()
            self._open_held_session = self._route.open_reader(self._cleanup)
            self._cleanup.callback(self._release_held_clients, 0)
            interference = Interference(Random(self._options.seed), self._log)
            for index in range(self._options.step_count):
                self._check_readers()
                if index % _STEPS_PER_INTERFERENCE == 0:
                    self._check_interference(interference)
                for _ in range(self._generator.choice([1, 1, 1, 2, 4])):
                    self._run_step()
            self._check_readers()
            self._print_hit_counts()
            return self._answer_count, None

    def _print_hit_counts(self) -> None:
        """Show which kinds of reuse the persistent clients have reached."""
        [(status,)] = self._instance.execute(f"SELECT pailfs_status('{READER_ALIAS}')").fetchall()
        levers = json.loads(status)["reuse"].items()
        counts = [
            f"{name}={lever['hit_count']}" for name, lever in levers if isinstance(lever, dict)
        ]
        print(f"seed {self._options.seed} had these hits:", *counts, file=sys.stderr, flush=True)

    def _run_step(self) -> None:
        steps: dict[Callable[[], None], int] = {
            lambda: self._execute_script(self._changes.draw_change()): 40,
            self._run_checkpoint: 7,
            self._replace_panel: 2,
            self._replace_writer: 1,
            self._create_or_restore_snapshot: 2,
        }
        [run_step] = self._generator.choices(list(steps), list(steps.values()))
        run_step()

    def _create_reference(self) -> DuckDBPyConnection:
        reference = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})
        for script in self._scripts:
            reference.execute(script)
        return reference

    def _open_writer(self) -> None:
        self._writer = self._route.open_writer(None, "db")
        self._writer_connection = self._writer.open_connection()

    def _replace_writer(self) -> None:
        self._log.write("-- the writer closes, and another opens\n")
        self._writer.close_database()
        self._open_writer()

    def _execute_script(self, script: str) -> None:
        self._log.write(f"{' '.join(script.split())};\n")
        self._scripts.append(script)
        self._reference.execute(script)
        self._writer_connection.execute(script)

    def _run_checkpoint(self) -> None:
        self._log.write("CHECKPOINT;\n")
        self._writer_connection.execute("CHECKPOINT")
        if self._generator.random() < 0.5:
            # A waiter would end the new replica's warm-up, so this polls.
            version, query = self._writer.read_version(), f"SELECT pailfs_version('{READER_ALIAS}')"
            while self._instance.execute(query).fetchall()[0][0] < version:
                time.sleep(_POLL_INTERVAL_SECONDS)

    def _replace_panel(self) -> None:
        self._panels[self._generator.randrange(_PANEL_COUNT)] = Panel(self._generator)

    def _create_or_restore_snapshot(self) -> None:
        if self._snapshot_script_count is None:
            self._run_command("snapshot", "create", self._options.url, _SNAPSHOT_NAME)
            self._snapshot_script_count = len(self._scripts)
            return
        self._writer.close_database()
        self._run_command("restore", self._options.url, _SNAPSHOT_NAME, "--fence-writer")
        self._open_writer()
        del self._scripts[self._snapshot_script_count :]
        self._reference = self._create_reference()
        self._open_persistent_clients()

    def _run_command(self, *arguments: str) -> None:
        self._log.write(f"-- pailfs {' '.join(arguments)}\n")
        result = run_pailfs(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"pailfs {arguments[0]} failed: {result.stderr}")

    def _open_persistent_clients(self) -> None:
        """Open two connections of one instance, whose statements commit automatically."""
        self._persistent_clients = [
            Client(
                name,
                self._instance.cursor().execute(f"USE {READER_ALIAS}"),
                self._reference.cursor(),
                self._log,
            )
            for name in ("unchanged", "configured")
        ]

    def _check_readers(self) -> None:
        generator = self._generator
        version = self._writer.read_version()
        wait_for_version(self._instance, version)
        self._persistent_clients[1].change_session(generator)
        for client in self._persistent_clients:
            self._check_client(client)
            query = generator.choice(self._panels).draw_query(Random(0))
            if not query.parameters:
                self._answer_count += client.check_prepared_query(query, generator)
        self._answer_count += self._persistent_clients[0].check_query(EXTREMES_QUERY, generator)
        self._answer_count += self._persistent_clients[0].check_volatile_query(generator)

        for change_count in (generator.randrange(3), 0):
            with ExitStack() as stack:
                client = self._open_client("Python", self._python_session, stack)
                for _ in range(change_count):
                    client.change_session(generator)
                self._check_client(client)
        if generator.random() < 0.15:
            with ExitStack() as stack:
                self._check_client(self._open_client("idle", self._idle_session, stack))
        if generator.random() < 0.05:
            with ExitStack() as stack:
                session = self._route.open_reader(stack)()
                self._check_client(self._open_client("new", session, stack))

        for _, client in self._held:
            self._check_client(client)
        if generator.random() < 0.2:
            self._release_held_clients(_MAX_HELD_COUNT - 1)
            stack = ExitStack()
            self._held.append((stack, self._open_client("held", self._open_held_session(), stack)))
        with ExitStack() as stack:
            # The instance of the held clients also serves the newest version.
            self._check_client(self._open_client("newest", self._open_held_session(), stack))

    def _check_interference(self, interference: Interference) -> None:
        """Use a new instance, since the case changes its global settings or its aliases."""
        with self._route.attach_reader({}) as instance, self._reference.cursor() as reference:
            wait_for_version(instance, self._writer.read_version())
            self._answer_count += interference.check_next_case(instance, reference, self._panels)

    def _open_client(self, name: str, session: Session, stack: ExitStack) -> Client:
        """Return a client that keeps the newest version until `stack` closes."""
        connection, _ = stack.enter_context(session(self._writer.read_version()))
        reference = stack.enter_context(self._reference.cursor())
        # The first read starts the transaction's snapshot.
        reference.execute("BEGIN; SELECT count(*) FROM tenants").fetchall()
        # A reference that a restore has replaced must outlive this connection.
        stack.callback(id, self._reference)
        return Client(name, connection, reference, self._log)

    def _release_held_clients(self, remaining_count: int) -> None:
        while len(self._held) > remaining_count:
            self._held.pop(0)[0].close()

    def _check_client(self, client: Client) -> None:
        for panel in self._generator.sample(self._panels, _QUERIES_PER_CLIENT):
            query = panel.draw_query(self._generator)
            self._answer_count += client.check_query(query, self._generator)
        # A plan template serves other values than those that it was created with.
        for _ in range(self._generator.choice(_BURST_LENGTHS)):
            query = panel.draw_query(self._generator)
            self._answer_count += client.check_query(query, self._generator)
