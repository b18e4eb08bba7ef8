"""Runs seeded histories on an emulator, and compares every answer with the writer's.

Exits with 1 if a seed fails, after printing its statement history and the differing answer.
Otherwise it exits with 2 if a seed of `--seeds` has lost its local file, and so has not passed.
"""

import argparse
import itertools
import os
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from differential.history import History, HistoryOptions
from differential.reuse.history import ReuseHistory
from differential.routes import ROUTES, StorageOptions
from differential.steps import EXCLUDABLE_STEPS, OFFSET_PROBES
from testkit.child_process import ChildError, ChildProcess
from testkit.store import Store

# v0.10.2 is the default of DuckDB 1.5.
_STORAGE_VERSIONS = ("v0.10.2", "v2.0.0", "v2.0.0", "v1.5.0", "v2.0.0")
# DuckDB's default, and its minimum.
_ROW_GROUP_SIZES = (122_880, 2_048)
# The longest time without a new line in a history's log. It exceeds the 120 s of a call to the
# writer, whose timeout names the call.
_PROGRESS_TIMEOUT_SECONDS = 150
_PROGRESS_POLL_SECONDS = 1
# glibc then overwrites freed memory, so that its use is a crash or a wrong answer.
_ALLOCATOR_SETTINGS = {"GLIBC_TUNABLES": "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0"}


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m differential", description=__doc__)
    add = parser.add_argument
    add("--route", choices=ROUTES, default="sql", help="default: %(default)s")
    add("--seeds", type=int, nargs="+", metavar="SEED", help="run exactly these seeds")
    add("--first-seed", type=int, default=1, help="without --seeds (default: %(default)s)")
    add(
        "--answers",
        type=int,
        default=100_000,
        help="without --seeds, the answers to check (default: %(default)s)",
    )
    add("--steps", type=int, default=200, help="steps of each seed (default: %(default)s)")
    add(
        "--row-group-size",
        type=int,
        metavar="ROWS",
        help="default: 122880 for even seeds, 2048 for odd ones",
    )
    add(
        "--reuse",
        action="store_true",
        help="repeat dashboard queries across changes, on the route python or sql",
    )
    add("--encrypt", action="store_true", help="encrypt the databases")
    add("--latency", type=int, default=0, metavar="MS", help="the store's highest latency")
    add("--jobs", type=int, default=os.cpu_count(), help="parallel seeds (default: %(default)s)")
    add("--max-failures", type=int, default=1, help="start no seed after this many (default: 1)")
    add(
        "--exclude",
        nargs="+",
        choices=EXCLUDABLE_STEPS,
        default=[],
        metavar="STEP",
        help="omit some of: %(choices)s",
    )
    add(
        "--prefer",
        nargs="+",
        choices=EXCLUDABLE_STEPS,
        default=[],
        metavar="STEP",
        help="draw these 20 times as often",
    )
    add(
        "--start-with",
        nargs="+",
        choices=[step for step in EXCLUDABLE_STEPS if step != OFFSET_PROBES],
        default=[],
        metavar="STEP",
        help="run these before the random steps",
    )
    return parser.parse_args()


def wait_for_reply(child: ChildProcess, log_path: Path, timeout_seconds: float) -> None:
    """Return once `child` has replied. Raise if `log_path` does not grow for `timeout_seconds`."""
    last_size, deadline = -1, 0.0
    while not child.has_reply(_PROGRESS_POLL_SECONDS):
        if (size := log_path.stat().st_size) != last_size:
            last_size, deadline = size, time.monotonic() + timeout_seconds
        elif time.monotonic() >= deadline:
            raise ChildError(f"no progress for {timeout_seconds} s after the history's last line")


class _Run:
    """Hands out seeds to the jobs, and adds up their results."""

    def __init__(self, arguments: argparse.Namespace, store: Store, directory: Path) -> None:
        self._arguments = arguments
        self._store = store
        self._directory = directory
        self._seeds = iter(arguments.seeds or itertools.count(arguments.first_seed))
        self._lock = threading.Lock()
        self.answer_count = 0
        self.passed_count = 0
        self.failed_seeds: list[int] = []
        self.inconclusive_seeds: list[int] = []

    def run_job(self) -> None:
        while (seed := self._take_seed()) is not None:
            self._run_seed(seed)

    def _take_seed(self) -> int | None:
        with self._lock:
            has_enough = not self._arguments.seeds and self.answer_count >= self._arguments.answers
            if has_enough or len(self.failed_seeds) >= self._arguments.max_failures:
                return None
            return next(self._seeds, None)

    def _run_seed(self, seed: int) -> None:
        options = HistoryOptions(
            seed,
            self._arguments.route,
            self._store.get_url(f"seed-{seed}"),
            StorageOptions(
                _STORAGE_VERSIONS[seed % len(_STORAGE_VERSIONS)],
                self._arguments.row_group_size or _ROW_GROUP_SIZES[seed % len(_ROW_GROUP_SIZES)],
                self._arguments.encrypt,
            ),
            self._arguments.steps,
            tuple(self._arguments.exclude),
            tuple(self._arguments.prefer),
            tuple(self._arguments.start_with),
            self._directory / f"seed-{seed}.sql",
        )
        options.log_path.touch()
        history_type = ReuseHistory if self._arguments.reuse else History
        try:
            with ChildProcess(history_type, options, environment=_ALLOCATOR_SETTINGS) as child:
                child.start_call("run_steps")
                wait_for_reply(child, options.log_path, _PROGRESS_TIMEOUT_SECONDS)
                answer_count, local_error = child.receive_result(0)
        except ChildError as error:
            with self._lock:
                self.failed_seeds.append(seed)
                print(f"-- history of seed {seed}\n{options.log_path.read_text()}")
                print(f"seed {seed} failed: {error.__cause__ or error}", flush=True)
        else:
            with self._lock:
                if local_error:
                    self.inconclusive_seeds.append(seed)
                    result = f"is inconclusive, because its local file failed: {local_error}"
                else:
                    self.answer_count += answer_count
                    self.passed_count += 1
                    result = f"passed: {answer_count} answers"
                print(f"seed {seed} {result}", flush=True)
        for key in self._store.list_objects(f"seed-{seed}/"):
            self._store.delete_object(key)


def main() -> int:
    """Run the seeds, print the totals, and return the exit status."""
    arguments = _parse_arguments()
    started_at = time.monotonic()
    with (
        Store(latency_ms=(arguments.latency // 3, arguments.latency), bandwidth=0) as store,
        tempfile.TemporaryDirectory(
            prefix="differential-", ignore_cleanup_errors=True
        ) as directory,
        ThreadPoolExecutor(arguments.jobs) as pool,
    ):
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(store.get_environment())
        run = _Run(arguments, store, Path(directory))
        for job in [pool.submit(run.run_job) for _ in range(arguments.jobs)]:
            job.result()
    print(
        f"{run.passed_count} seeds passed with {run.answer_count} answers in "
        f"{time.monotonic() - started_at:.0f} s; failed seeds: {sorted(run.failed_seeds)}; "
        f"inconclusive seeds: {sorted(run.inconclusive_seeds)}"
    )
    if run.failed_seeds:
        return 1
    return 2 if arguments.seeds and run.inconclusive_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
