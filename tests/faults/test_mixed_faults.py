"""Faults of every kind in a random order, which overlap with compaction, collection and each other.

PAILFS_FAULT_SEEDS lists the seeds, separated by commas. A seed fixes the order of the faults.
"""

import os
import random
import time

import pytest

from faults.cluster import CONCURRENT_WORKLOAD, MOUNT_WRITER_RECIPE

SEEDS = [int(seed) for seed in os.environ.get("PAILFS_FAULT_SEEDS", "1,2").split(",")]
STEP_COUNT = 16
REPLY_FAULTS = ("apply_then_drop", "apply_then_error", "apply_late", "truncate_body", "pause")


class FaultInjector:
    """Each `inject_` method starts one fault. None of them permits a reader's request to fail."""

    def __init__(self, cluster, seed, writer_arguments):
        self.cluster = cluster
        self.writer_arguments = writer_arguments
        self.generator = random.Random(seed)
        self.frozen_mounts = []
        self.writer_count = 0
        self.start_writer()

    def start_writer(self, mount=None):
        self.writer_count += 1
        batch_count = self.generator.choice([1, 1, 10])
        arguments = ("--commit-interval=0.2", f"--batches-per-commit={batch_count}")
        self.ingest = self.cluster.start_writer(
            f"writer-{self.writer_count}", *arguments, *self.writer_arguments, mount=mount
        )

    def inject_duckdb_crash(self):
        self.ingest.process.process.kill()
        self.ingest.process.process.wait(120)
        self.start_writer(self.ingest.mount)

    def inject_mount_crash(self):
        self.cluster.kill_writer_mount(self.ingest)
        self.start_writer()

    def inject_takeover(self):
        self.start_writer()

    def inject_freeze(self):
        self.ingest.mount.pause()
        self.frozen_mounts.append(self.ingest.mount)
        self.start_writer()

    def inject_resume(self):
        while self.frozen_mounts:
            self.frozen_mounts.pop().resume()

    def inject_reply_faults(self):
        action = self.generator.choice(REPLY_FAULTS)
        delay_ms = self.generator.randrange(500, 8000)
        self.cluster.store.add_rule(action, probability=0.2, count=12, delay_ms=delay_ms)

    def inject_gc(self):
        self.cluster.run_gc()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "writer_arguments",
    [
        pytest.param((), id="one_connection"),
        pytest.param((*CONCURRENT_WORKLOAD, MOUNT_WRITER_RECIPE), id="five_connections"),
        pytest.param((), id="default_retention", marks=pytest.mark.with_history),
    ],
)
def test_random_sequence_of_faults(cluster, seed, writer_arguments):
    cluster.mount_options = ("--maintenance-interval=1s",)
    injector = FaultInjector(cluster, seed, writer_arguments)
    readers = cluster.start_readers()
    names = [name for name in dir(injector) if name.startswith("inject_")]
    for name in injector.generator.choices(names, k=STEP_COUNT):
        print(name)
        getattr(injector, name)()
        time.sleep(injector.generator.uniform(0, 4))
    injector.inject_resume()
    cluster.store.release_all_rules()
    cluster.wait_for_progress(injector.ingest, readers)
    for process in cluster.processes:
        if process not in (injector.ingest.process, *readers):
            assert process.process.wait(120) != 0
    cluster.check_promises()
