"""The bounds of a reader mount's `latest` and `refresh` links, and the staleness in its status."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

LATEST_BOUND_SECONDS = 10
# Longer than the 15 s after which a mount reports the state `stale`.
FAULT_SECONDS = 17
SAMPLE_INTERVAL_SECONDS = 0.05
# The link that each mount resolves, and the rule for its polls.
CASES = {
    "paused": ("latest", None),
    "throttled": ("latest", {"action": "error", "status": 503}),
    "slow": ("latest", {"action": "delay_response", "delay_ms": 7000}),
    "refreshing": ("refresh", {"action": "delay_response", "delay_ms": 2000}),
    "cut_off": ("latest", {"action": "reset"}),
}


@dataclass
class Sample:
    """One resolution of a link, and the status that followed it."""

    started_at: float
    version: int
    status_started_at: float
    status: dict


def sample_writer(mount, stop_event):
    """Returns (time, version) pairs. The sync of `version` had completed at that time."""
    syncs = []
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        version = mount.get_status()["version"]
        syncs.append((time.monotonic(), version))
    return syncs


def sample_reader(mount, link, stop_event):
    samples = []
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        started_at = time.monotonic()
        version = int((mount.mountpoint / link).readlink().name)
        samples.append(Sample(started_at, version, time.monotonic(), mount.get_status()))
    return samples


def compute_lag(syncs, version, at):
    """Returns the age at the time `at` of the oldest sync that `version` lacks, or else 0."""
    return max(0, at - next((synced_at for synced_at, newer in syncs if newer > version), at))


def test_links_and_status_are_within_their_bounds(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2")
    mounts = {name: cluster.start_mount(name) for name in CASES}
    reader = cluster.start_reader("api")
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(CASES) + 1) as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        writer_future = pool.submit(sample_writer, ingest.mount, stop_event)
        futures = {
            name: pool.submit(sample_reader, mounts[name], link, stop_event)
            for name, (link, _) in CASES.items()
        }
        with ExitStack() as faults:
            mounts["paused"].pause()
            faults.callback(mounts["paused"].resume)
            for name, (_, settings) in CASES.items():
                if settings:
                    key = None if name == "cut_off" else "manifest"
                    rule = cluster.store.add_rule(**settings, client=name, key_contains=key)
                    faults.enter_context(rule).wait_until_triggered()
            time.sleep(FAULT_SECONDS)
        cluster.wait_for_progress(ingest, [reader], commit_count=5)

    syncs, link_lags = writer_future.result(), {}
    for name, future in futures.items():
        samples = future.result()
        versions = [sample.version for sample in samples]
        assert versions == sorted(versions), name
        link_lags[name] = max(compute_lag(syncs, item.version, item.started_at) for item in samples)
        for sample in samples:
            lag = compute_lag(syncs, sample.status["version"], sample.status_started_at)
            assert lag <= sample.status["staleness_seconds"], name
    print(f"{link_lags=}")
    # The bound does not apply to this mount, which shows that the samples detect a violation.
    assert link_lags.pop("cut_off") > LATEST_BOUND_SECONDS
    assert any(sample.status["state"] == "stale" for sample in futures["cut_off"].result())
    assert link_lags.pop("refreshing") == 0
    assert max(link_lags.values()) <= LATEST_BOUND_SECONDS
    cluster.check_promises()
