"""SIGKILL of DuckDB, the mount or both, at each store request that makes an operation visible.

Every round starts a writer that recovers from the previous crash and audits its indexes.
"""

import itertools
import shutil
import time

import pytest

from faults.scale import DATABASE_BLOCK_BYTES, IS_FULL_SCALE, LARGE_WORKLOAD, LARGE_WORKLOAD_MIX
from faults.stepped_writer import CHECKPOINT_BLOCK_COUNT

# A small commit is stored inside the manifest, and a large one in a log object.
WORKLOADS = {
    "small_commit": ("--batch-size=10",),
    "large_commit": ("--batch-size=2000",),
    "bulk_load": ("--document-bytes=64",),
    "checkpoint": LARGE_WORKLOAD,
}
ACTIONS = ("pause", "delay_response")


def generate_cases():
    """Yields (operation, target process, rule actions). The longest have a case for each action."""
    for operation, target in itertools.product(WORKLOADS, ["duckdb", "mount", "both"]):
        if operation == "checkpoint" and target != "duckdb":
            for action in ACTIONS:
                yield pytest.param(operation, target, [action], id=f"{operation}-{target}-{action}")
        else:
            yield pytest.param(operation, target, ACTIONS, id=f"{operation}-{target}")


def generate_steps(operation, target_process):
    """Yields (rule action, key, skip count). `pause` holds a request; the other holds its reply."""
    if operation != "small_commit":
        yield "pause", "logs/", 0
    if operation in ("bulk_load", "checkpoint"):
        yield "delay_response", "logs/", 1
    for index in itertools.count():
        yield "pause", "manifest", index
        # A surviving mount completes its request, so both actions would have the same result.
        if target_process != "duckdb":
            yield "delay_response", "manifest", index


def is_triggered_before_exit(rule, process):
    while process.poll() is None:
        if rule.get_status().triggered_count:
            return True
        time.sleep(0.05)
    return False


def kill_target(cluster, ingest, target_process, rule):
    """Returns DuckDB's exit status: 0 if the held request was only a background upload."""
    if target_process != "mount":
        ingest.process.process.kill()
    if target_process == "duckdb":
        # A process cannot exit until the mount answers its pending request.
        rule.release_requests()
    else:
        cluster.kill_writer_mount(ingest)
    if target_process == "mount":
        shutil.rmtree(ingest.mount.cache_directory / "chunks")
    return ingest.process.process.wait(60)


@pytest.mark.timeout(3600 if IS_FULL_SCALE else 600)
@pytest.mark.parametrize(("operation", "target_process", "actions"), list(generate_cases()))
def test_sigkill_at_each_step(cluster, operation, target_process, actions):
    ingest = cluster.start_writer("writer-0", *WORKLOADS[operation], "--commits=3")
    ingest.process.wait_for_success()
    reader = cluster.start_reader("api", "--rate=1", LARGE_WORKLOAD_MIX)
    mount, client = ingest.mount, "writer-0"
    exit_statuses = []
    for action, key, skip in generate_steps(operation, target_process):
        if action not in actions:
            continue
        name = f"writer-{len(exit_statuses) + 1}"
        if target_process != "duckdb" or not exit_statuses:
            # A machine that lost both processes restarts with its old disk.
            cache_directory = mount.cache_directory if target_process == "both" else None
            mount = cluster.start_mount(
                name, "--maintenance-interval=1h", writer=True, cache_directory=cache_directory
            )
            client = name
        # A request of the killed mount reaches the store after the takeover.
        cluster.store.release_all_rules()
        ingest = cluster.start_stepped_writer(name, operation, mount)
        if operation == "checkpoint":
            cluster.run_gc()  # Each crash leaves up to a whole checkpoint of orphans.
        previous_bytes = cluster.count_bytes("request", client=client)
        filters = {"client": client, "method": "PUT", "key_contains": key}
        rule = cluster.store.add_rule(action, **filters, skip=skip)
        ingest.resume_process()
        if not is_triggered_before_exit(rule, ingest.process.process):
            ingest.process.wait_for_success()
            assert key == "manifest" and skip > 0, "the operation ended before the planned crash"
            break
        exit_statuses.append(kill_target(cluster, ingest, target_process, rule))
    uploaded_bytes = cluster.count_bytes("request", client=client) - previous_bytes
    print(f"{exit_statuses=}, {uploaded_bytes=}")
    assert any(exit_statuses)
    if operation == "checkpoint":
        assert uploaded_bytes >= CHECKPOINT_BLOCK_COUNT * DATABASE_BLOCK_BYTES
    cluster.store.release_all_rules()
    cluster.wait_for_progress(cluster.start_writer("successor"), [reader], commit_count=1)
    cluster.check_promises()


@pytest.mark.parametrize("batch_size", [10, 8000], ids=["small_commit", "large_commit"])
def test_commit_whose_log_upload_is_never_applied(cluster, batch_size):
    """A small commit survives inside the manifest. A large one must not be acknowledged."""
    mount = cluster.start_mount("old", "--maintenance-interval=1h", writer=True)
    ingest = cluster.start_stepped_writer("old", "commit", mount, f"--batch-size={batch_size}")
    with cluster.store.add_rule("black_hole", method="PUT", key_contains="logs/") as rule:
        ingest.resume_process()
        if batch_size == 10:
            ingest.process.wait_for_success()
        else:
            rule.wait_until_triggered()
            time.sleep(3)  # A premature acknowledgement would arrive in this interval.
        mount.kill()
    assert (ingest.process.process.wait(60) == 0) == (batch_size == 10)
    cluster.check_promises()
