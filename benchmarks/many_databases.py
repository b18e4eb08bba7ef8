"""A database for each tenant: one process writes all of them, and another reads them."""

import json
import os
import random
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from benchmarks import many_databases_worker
from benchmarks.context import MEBIBYTE, Context, read_cpu_seconds
from benchmarks.many_databases_worker import BATCH_ROW_COUNT
from benchmarks.report import Report
from benchmarks.traffic.options import Variant

_TENANT_COUNT = 1000
_LARGEST_ROW_COUNT = 1_000_000
_REQUESTS_PER_SECOND = 100
_COMMITS_PER_SECOND = 4
_TRAFFIC_SECONDS = 30
# Exceeds a reader's default `idle_timeout`, and the interval of a writer's maintenance.
_SETTLING_SECONDS = 90
_IDLE_SECONDS = 60
_FIRST_REQUEST_COUNT = 200
_FIRST_REQUESTS_PER_SECOND = 20
_FRESHNESS_BOUND_SECONDS = 15
_SECONDS_PER_MONTH = 30 * 24 * 3600
# Amazon S3 Standard. A delete is free.
_DOLLARS_PER_REQUEST = {"Get": 4e-7, "Head": 4e-7, "Delete": 0.0}
_DOLLARS_PER_OTHER_REQUEST = 5e-6


class _WorkerProcess(subprocess.Popen[str]):
    """Runs `many_databases_worker` as the store client `name`."""

    def __init__(self, context: Context, variant: Variant, name: str) -> None:
        environment = os.environ | context.store.get_environment(name)
        environment["XDG_CACHE_HOME"] = str(context.get_cache_directory(name))
        for variable in ("PAILFS_BINARY", "PAILFS_EXTENSION", "PYTHONPATH"):
            environment.pop(variable, None)
        # Without -P, the file's directory would hide modules of the standard library.
        command = [variant.python, "-P", many_databases_worker.__file__]
        pipe = subprocess.PIPE
        super().__init__(command, env=environment, stdin=pipe, stdout=pipe, text=True)
        self.client_name = name

    def start_call(self, *call: Any) -> None:
        print(json.dumps(call), file=self.stdin, flush=True)

    def finish_call(self) -> Any:
        if not (line := self.stdout.readline() if self.stdout else ""):
            raise RuntimeError(f"the worker {self.client_name} exited with code {self.wait()}")
        return json.loads(line)

    def call_method(self, *call: Any) -> Any:
        self.start_call(*call)
        return self.finish_call()


def _compute_answer(row_count: int) -> list[int]:
    cycle_count, remainder = divmod(row_count, 97)
    amount = cycle_count * sum(range(97)) + sum(range(remainder))
    return [row_count, row_count * (row_count - 1) // 2, amount]


def create_schedule(
    generator: random.Random, tenant_count: int, rate: float, seconds: float
) -> list[tuple[float, int]]:
    """Return Zipf traffic for the first `tenant_count` tenants."""
    weights = [1 / (tenant + 1) for tenant in range(tenant_count)]
    tenants = generator.choices(range(tenant_count), weights, k=max(round(rate * seconds), 3))
    return [(index / rate, tenant) for index, tenant in enumerate(tenants)]


def _sum_process_field(pids: Sequence[int], file_name: str, field: str) -> int:
    texts = (Path(f"/proc/{pid}/{file_name}").read_text() for pid in pids)
    return sum(int(text.partition(f"\n{field}:")[2].split()[0]) for text in texts)


class TenantRun:
    """One variant's two processes, and what their tenants must contain."""

    def __init__(
        self, context: Context, report: Report, variant: Variant, name: str, cleanup: ExitStack
    ) -> None:
        self.context, self.report, self.subject = context, report, variant.name
        self.tenant_count = max(context.options.scale_size(_TENANT_COUNT), 2)
        self.urls = [context.store.get_url(f"{name}/{index}") for index in range(self.tenant_count)]
        largest_count = context.options.scale_size(_LARGEST_ROW_COUNT)
        self.first_counts = [largest_count // (rank + 1) + 1 for rank in range(self.tenant_count)]
        # The row count and the end time of each tenant's commits.
        self.commits: dict[int, list[tuple[int, float]]] = defaultdict(list)
        self.writer, self.reader = (
            cleanup.enter_context(_WorkerProcess(context, variant, f"{name}-{role}"))
            for role in ("writer", "reader")
        )
        self.daemon_pids: list[list[int]] = []

    def add_sample(self, metric: str, value: float, unit: str) -> None:
        self.report.add_sample(metric, self.subject, value, unit)

    @contextmanager
    def time_step(self, metric: str) -> Iterator[None]:
        started_at = time.monotonic()
        yield
        self.add_sample(metric, time.monotonic() - started_at, "s")

    def check_requests(self, metric: str, requests: list[list[Any]]) -> None:
        """Each answer must be that of one commit, and include those that are 15 s old."""
        for tenant, due_at, _, answer in requests:
            commits = [(self.first_counts[tenant], 0.0), *self.commits[tenant]]
            oldest_count = max(n for n, at in commits if at < due_at - _FRESHNESS_BOUND_SECONDS)
            if answer not in [_compute_answer(n) for n, _ in commits if n >= oldest_count]:
                raise RuntimeError(f"{tenant=} returned {answer=}, and has {commits=}")
        durations = [ended_at - due_at for _, due_at, ended_at, _ in requests]
        self.report.add_percentiles(metric, self.subject, durations)

    def check_final_answers(self, versions: list[int]) -> None:
        for tenant, answer in enumerate(self.reader.call_method("read_versions", versions)):
            row_count = self.first_counts[tenant] + BATCH_ROW_COUNT * len(self.commits[tenant])
            if answer != _compute_answer(row_count):
                raise RuntimeError(f"{tenant=} returned {answer=}, expected {row_count=}")

    def open_tenants(self) -> None:
        with self.time_step("create and open writers"):
            paths = [f"pailfs:{url}?writer=true" for url in self.urls]
            self.writer.call_method("attach_tenants", paths)
        request_count = self.context.count_traffic(self.writer.client_name)[0]
        self.add_sample("requests until all are open", request_count / self.tenant_count, "each")
        with self.time_step("load"):
            self.writer.call_method("load_tenants", self.first_counts)
        with self.time_step("open readers"):
            self.reader.call_method("attach_tenants", [f"pailfs:{url}" for url in self.urls])
        self.daemon_pids = [
            worker.call_method("list_daemon_pids", self.tenant_count)
            for worker in (self.writer, self.reader)
        ]
        self.add_sample("daemons", sum(map(len, self.daemon_pids)), "")

    def measure_traffic(self) -> None:
        """The smaller half of the tenants gets none."""
        generator, active_count = random.Random(0), self.tenant_count // 2
        seconds = _TRAFFIC_SECONDS * self.context.options.time_scale
        schedule = create_schedule(generator, active_count, _COMMITS_PER_SECOND, seconds)
        self.writer.start_call("commit_batches", schedule, self.first_counts)
        schedule = create_schedule(generator, active_count, _REQUESTS_PER_SECOND, seconds)
        requests = self.reader.call_method("run_requests", schedule)
        for tenant, row_count, ended_at in self.writer.finish_call():
            self.commits[tenant].append((row_count, ended_at))
        last_request_at: dict[int, float] = {}
        active_requests = []
        for request in requests:
            tenant, due_at = request[:2]
            if due_at - last_request_at.get(tenant, 0) < _FRESHNESS_BOUND_SECONDS:
                active_requests.append(request)
            last_request_at[tenant] = due_at
        self.check_requests("any request", requests)
        self.check_requests("request to an active database", active_requests)

    def sum_request_cost(self) -> float:
        dollars = 0.0
        for worker in (self.writer, self.reader):
            for row in self.context.store.get_counters(client=worker.client_name):
                prices = (
                    price
                    for verb, price in _DOLLARS_PER_REQUEST.items()
                    if row.operation.startswith(verb)
                )
                dollars += row.request_count * next(prices, _DOLLARS_PER_OTHER_REQUEST)
        return dollars

    def measure_idle_period(self) -> None:
        time_scale, daemon_pids = (
            self.context.options.time_scale,
            [*self.daemon_pids[0], *self.daemon_pids[1]],
        )
        groups = {"daemons": daemon_pids, "DuckDB": [self.writer.pid, self.reader.pid]}

        def read_counters() -> list[float]:
            cpu_seconds = [sum(map(read_cpu_seconds, pids)) for pids in groups.values()]
            return [time.monotonic(), self.sum_request_cost(), *cpu_seconds]

        time.sleep(_SETTLING_SECONDS * time_scale)
        before = read_counters()
        time.sleep(_IDLE_SECONDS * time_scale)
        seconds, dollars, *cpu_seconds = (
            b - a for a, b in zip(before, read_counters(), strict=True)
        )
        monthly_dollars = dollars / seconds * _SECONDS_PER_MONTH / self.tenant_count
        self.add_sample("idle database: requests a month", monthly_dollars, "$")
        self.add_sample("idle CPU", sum(cpu_seconds) / seconds, "cores")
        total_mebibytes = 0.0
        for (name, pids), used_seconds in zip(groups.items(), cpu_seconds, strict=True):
            mebibytes = _sum_process_field(pids, "smaps_rollup", "Pss") * 1024 / MEBIBYTE
            total_mebibytes += mebibytes
            descriptor_count = sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in pids)
            self.add_sample(f"{name}: idle CPU", used_seconds / seconds, "cores")
            self.add_sample(f"{name}: memory", mebibytes, "MiB")
            self.add_sample(f"{name}: threads", _sum_process_field(pids, "status", "Threads"), "")
            self.add_sample(f"{name}: descriptors", descriptor_count, "")
        self.add_sample("idle database: memory", total_mebibytes / self.tenant_count, "MiB")

    def measure_first_requests(self) -> None:
        request_count = self.context.options.scale_sample_count(_FIRST_REQUEST_COUNT)
        tenants = range(self.tenant_count // 2, self.tenant_count)[:request_count]
        schedule = [(index / _FIRST_REQUESTS_PER_SECOND, t) for index, t in enumerate(tenants)]
        requests = self.reader.call_method("run_requests", schedule)
        self.check_requests("first request to a dormant database", requests)

    def close_tenants(self) -> None:
        versions = self.writer.call_method("list_versions", self.tenant_count)
        self.check_final_answers(versions)
        with self.time_step("all answer after the readers' daemons are killed"):
            for pid in self.daemon_pids[1]:
                os.kill(pid, signal.SIGKILL)
            self.reader.call_method("list_daemon_pids", self.tenant_count)
            self.check_final_answers(versions)
        for role, worker in (("readers", self.reader), ("writers", self.writer)):
            with self.time_step(f"close {role}"):
                worker.call_method("detach_tenants", self.tenant_count)


def measure_many_databases(context: Context, report: Report) -> None:
    """A database for each of 1,000 tenants, with Zipf sizes and traffic, and half of them idle."""
    variants = context.options.traffic.variants
    for repeat_index in range(context.options.repeat_count):
        for variant_index, variant in enumerate(variants):
            with ExitStack() as cleanup:
                run = TenantRun(
                    context, report, variant, f"run-{repeat_index}-{variant_index}", cleanup
                )
                report.parameters["tenant_count"] = run.tenant_count
                run.open_tenants()
                run.measure_traffic()
                run.measure_idle_period()
                run.measure_first_requests()
                run.close_tenants()
    for metric, limit in [
        ("daemons", 4),
        ("create and open writers", 120),
        ("idle database: requests a month", 0.1),
        ("idle database: memory", 32),
        ("idle CPU", 0.1),
        ("request to an active database p99", 70),
        ("first request to a dormant database p99", 500),
    ]:
        report.add_limit_target(metric, limit, variants[-1].name)
