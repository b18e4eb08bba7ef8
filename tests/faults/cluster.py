"""Runs mounts and Zinfandel processes on one volume, and records every fault in the history."""

import errno
import itertools
import json
import os
import signal
import time
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from e2e.commands import start_program
from promises.checks import LEASE_SECONDS, find_violations
from testkit.mount import Mount, get_pailfs_binary, run_pailfs
from testkit.store import Store
from zinfandel.dashboards import DASHBOARDS
from zinfandel.history import HistoryWriter, read_clock, read_histories, select_successes
from zinfandel.process import WorkloadProcess
from zinfandel.workload import DATABASE_FILE_NAME

SMALL_WORKLOAD = ("--batch-size=200", "--customers=500", "--document-bytes=512")
STEADY_INGEST = ("--commit-interval=1", "--checkpoint-every=4")
# Four more connections. DuckDB's size estimate exceeds this threshold only for their large commits.
CONCURRENT_WORKLOAD = ("--depots=4", "--set=checkpoint_threshold=2MB")
# Without it, DuckDB can acknowledge a commit that skipped the WAL after another one's sync failed.
MOUNT_WRITER_RECIPE = "--set=auto_checkpoint_skip_wal_threshold=1000000000000"
# Compaction and collection run constantly, with a lease that outlasts every test.
FAST_MAINTENANCE = ("--maintenance-interval=2s",)
# With this variable, all mounts of a test share their caches.
PEER_OPTIONS = ("--peer-address=127.0.0.1:0",) if os.environ.get("PAILFS_TEST_PEERS") else ()
EIO_MESSAGE = os.strerror(errno.EIO)
FENCE_NOTICE_SECONDS = 10
SPACE_FACTOR = 1.3
SPACE_TIMEOUT_SECONDS = 300
TESTS_DIRECTORY = Path(__file__).parents[1]


def build_import_environment(directory):
    """Returns the variables with which a Python process imports from `directory` first."""
    paths = [str(directory), os.environ.get("PYTHONPATH")]
    return {"PYTHONPATH": os.pathsep.join(filter(None, paths))}


@dataclass
class Ingest:
    """A writer process and the mount that it uses."""

    mount: Mount
    process: WorkloadProcess

    def resume_process(self):
        self.process.process.send_signal(signal.SIGCONT)

    def expect_failure(self, timeout):
        """A default mount kills the writer before it sees the error."""
        expected_code = 1 if self.mount.accepts_duckdb_faults else -signal.SIGKILL
        assert self.process.process.wait(timeout) == expected_code

    def expect_fenced(self):
        self.expect_failure(120)
        assert self.mount.get_status()["state"] == "fenced"


@dataclass
class Cluster:
    """Every mount is a store client with its own name and an empty cache, like a new machine."""

    store: Store
    directory: Path
    cleanup: ExitStack
    prefix: str = "volume"
    lease_seconds: float = LEASE_SECONDS
    mount_options: tuple = FAST_MAINTENANCE
    processes: list = field(default_factory=list)
    mounts: list = field(default_factory=list)

    def __post_init__(self):
        self.url = self.store.get_url(self.prefix)
        self._sequence = itertools.count()
        self.history = self.create_history("controller")

    def create_history(self, name):
        stream = self.cleanup.enter_context((self.directory / f"{name}.jsonl").open("x"))
        return HistoryWriter(stream, name)

    def start_mount(self, name, *options, writer=False, environment=None, **mount_arguments):
        """Starts a mount whose requests belong to the store client `name`.

        `options` have the form --NAME=VALUE, and replace the `mount_options` of the same name.
        """
        options = (*PEER_OPTIONS, *self.mount_options, *options)
        options_by_name = {item.split("=")[0]: item for item in options}
        mountpoint = self.directory / f"{name}.mount"
        with ExitStack() as stack:
            record = (
                stack.enter_context(self.history.record_operation("takeover")) if writer else {}
            )
            mount = Mount(
                self.url,
                mountpoint,
                writer=writer,
                environment=self.store.get_environment(name) | (environment or {}),
                options=list(options_by_name.values()),
                **mount_arguments,
            )
            record.update(mountpoint=str(mountpoint), mount_pid=mount.pid)
        self.mounts.append(mount)
        return self.cleanup.enter_context(mount)

    def get_mount(self, name):
        [mount] = [item for item in self.mounts if item.mountpoint.name == f"{name}.mount"]
        return mount

    def start_process(
        self,
        name,
        command,
        mount,
        arguments,
        environment=None,
        module="zinfandel",
        launcher=(),
        url_prefix="",
        url_suffix="",
    ):
        """Starts a workload process: on `mount` with plain SQL, or else with the Python API."""
        if mount:
            target = [
                mount.latest / DATABASE_FILE_NAME,
                "--set=storage_block_prefetch=ALWAYS_PREFETCH",
            ]
        else:
            location = url_prefix + self.url + url_suffix
            target = [location, f"--cache-dir={self.directory / name}.cache"]
        environment = self.store.get_environment(name) | (environment or {})
        arguments = [command, *target, "--set=threads=2", *arguments]
        process = WorkloadProcess(name, arguments, self.directory, environment, module, launcher)
        self.processes.append(process)
        return self.cleanup.enter_context(process)

    def start_writer(self, name, *arguments, mount=None, **process_options):
        """Starts a writer that audits its indexes and constraints first; by default, a takeover."""
        mount = mount or self.start_mount(name, writer=True)
        arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, *arguments]
        return Ingest(mount, self.start_process(name, "write", mount, arguments, **process_options))

    def start_stepped_writer(self, name, operation, mount, *arguments):
        """Starts `stepped_writer`, and waits until it has stopped itself before `operation`."""
        arguments = ["--audit", *SMALL_WORKLOAD, "--set=checkpoint_threshold=100GB", *arguments]
        environment = {"OPERATION": operation} | build_import_environment(TESTS_DIRECTORY)
        writer = self.start_process(
            name, "write", mount, arguments, environment, "faults.stepped_writer"
        )
        event = os.waitid(os.P_PID, writer.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        assert event.si_code == os.CLD_STOPPED, writer.log_path.read_text()
        return Ingest(mount, writer)

    def start_reader(self, name, *arguments, mount=None, **process_options):
        """Starts a reader of all dashboards, and waits until it has opened the database."""
        arguments = ["--open-timeout=60", "--rate=2", "--mix", ",".join(DASHBOARDS), *arguments]
        reader = self.start_process(name, "read", mount, arguments, **process_options)
        reader.wait_for_record("open")
        return reader

    def start_readers(self, *arguments):
        """Starts the clients `sql`, which uses ATTACH, and `api`, which uses the Python API."""
        sql_reader = self.start_reader("sql", *arguments, mount=self.start_mount("sql"))
        return [sql_reader, self.start_reader("api", *arguments)]

    def start_fault(self, kind, *process_names):
        fault_id = next(self._sequence)
        fields = {"fault_id": fault_id, "kind": kind, "processes": process_names}
        self.history.append_record("fault_start", **fields, started_at=read_clock())
        return fault_id

    @contextmanager
    def record_fault(self, kind, *process_names):
        fault_id = self.start_fault(kind, *process_names)
        yield
        self.history.append_record("fault_end", fault_id=fault_id, ended_at=read_clock())

    def kill_writer_mount(self, ingest):
        self.start_fault("killed", ingest.process.name)
        ingest.mount.kill()

    def run_command(self, *arguments):
        """Runs a `pailfs` command as the client `operator`, and returns its standard output."""
        result = run_pailfs(*arguments, environment=self.store.get_environment("operator"))
        assert result.returncode == 0, result.stderr
        return result.stdout

    def run_refused_command(self, *arguments):
        """Like `run_command`, but expects exit code 1, and returns the standard error."""
        result = run_pailfs(*arguments, environment=self.store.get_environment("operator"))
        assert result.returncode == 1, result
        return result.stderr

    def start_command(self, client, *arguments):
        """Starts a `pailfs` command as the store client `client`, and returns its process."""
        environment = [f"{k}={v}" for k, v in self.store.get_environment(client).items()]
        return start_program(self.cleanup, "env", *environment, get_pailfs_binary(), *arguments)

    def kill_command_during_upload(self, *arguments):
        """Sends SIGKILL to a `pailfs` command that has stored a log object but has no reply."""
        filters = {"client": "killed", "method": "PUT", "key_contains": "logs/"}
        with self.store.add_rule("delay_response", **filters) as rule:
            process = self.start_command("killed", *arguments)
            rule.wait_until_triggered()
            time.sleep(1)  # A premature commit would arrive in this interval.
            process.kill()
            assert process.wait() == -signal.SIGKILL

    def run_gc(self, *options):
        return json.loads(self.run_command("gc", self.url, "--json", *options))

    def get_volume_status(self):
        return json.loads(self.run_command("status", self.url, "--json"))

    def list_data_objects(self):
        return self.store.list_objects(f"{self.prefix}/logs/") | self.store.list_objects(
            f"{self.prefix}/tables/"
        )

    def count_bytes(self, direction, **filters):
        """Sums `request` or `response` bytes over the store's counters that match `filters`."""
        return sum(getattr(row, f"{direction}_bytes") for row in self.store.get_counters(**filters))

    def get_space_factor(self, protected_bytes):
        """Returns the bucket's size less `protected_bytes`, divided by the live bytes."""
        status = self.get_volume_status()
        assert status["live_bytes"] <= 1.01 * sum(status["files"].values())
        return (self.store.get_usage(f"{self.prefix}/").stored_bytes - protected_bytes) / status[
            "live_bytes"
        ]

    def wait_for_space_bound(self, timeout=SPACE_TIMEOUT_SECONDS, protected_bytes=0):
        deadline = time.monotonic() + timeout
        while (factor := self.get_space_factor(protected_bytes)) > SPACE_FACTOR:
            assert time.monotonic() < deadline, f"{factor=} after {timeout} s"
            time.sleep(1)

    def read_records(self):
        return read_histories(sorted(self.directory.glob("*.jsonl")))

    def get_last_commit(self):
        """Returns the highest acknowledged commit number."""
        commits = select_successes(self.read_records(), "commit")
        return max(commit["commit_number"] for commit in commits)

    def wait_for_progress(self, ingest, readers=(), commit_count=2):
        """Waits until `ingest` has `commit_count` more commits, and every reader sees them."""
        ingest.process.wait_for_record("commit")
        number = self.get_last_commit() + commit_count
        ingest.process.wait_for_record("commit", lambda record: record["commit_number"] >= number)
        for reader in readers:
            reader.wait_for_record("query", lambda record: record["commit_number"] >= number)

    def stop_processes(self, *processes):
        for process in processes:
            process.request_stop()
        for process in processes:
            process.wait_for_success()

    def audit_volume(self):
        """Stops the workload, and opens a writer and a reader on empty caches."""
        self.stop_processes(*(item for item in self.processes if item.process.poll() is None))
        self.start_writer("final-writer", "--commits=1").process.wait_for_success()
        mount = self.start_mount("final-reader")
        reader = self.start_reader("final-reader", "--mix=full_scan", "--requests=1", mount=mount)
        [scan] = select_successes(reader.wait_for_success(), "query")
        assert scan["writer_name"] == "final-writer"

    def check_promises(self):
        """Audits the volume, and checks the history."""
        self.audit_volume()
        assert find_violations(self.read_records(), self.lease_seconds) == {}
