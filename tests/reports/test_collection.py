"""Reports about compaction and garbage collection under readers."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from e2e.commands import run_successfully
from e2e.support import FRESHNESS_BOUND_SECONDS, wait_until
from reports.sql_client import DATABASE_NAME, QueryError
from reports.support import (
    FREQUENT_MAINTENANCE_OPTIONS,
    FULL_REWRITE_PERIOD,
    NO_CACHE_OPTIONS,
    build_generation_commit,
    count_log_reads,
    list_keys,
    read_generation,
    read_without_page_cache,
    write_generations,
)

SHORT_LEASE_OPTIONS = ("--lease-duration=6s",)
# A collector ignores a 3 s lease after 6 s. No other grace period applies to log objects or tables.
SHORTEST_LEASE_OPTIONS = ("--lease-duration=3s",)
UPLOAD_DELAY_SECONDS = 8
MAX_SPACE_RATIO = 1.3


def test_readers_recover_from_an_outage_that_outlasts_their_lease(
    store, start_writer, start_mount, start_client
):
    """https://github.com/slatedb/slatedb/issues/1888"""
    _, writer = start_writer(options=FREQUENT_MAINTENANCE_OPTIONS)
    write_generations(writer, [0])
    writer_leases = list_keys(store, "leases/")
    mount = start_mount("reader", options=NO_CACHE_OPTIONS + SHORT_LEASE_OPTIONS)
    held_reader = start_client().open_database(mount.latest, read_only=True)
    log_sizes = store.list_objects("volume/logs/")
    largest_log = max(log_sizes, key=log_sizes.get)

    with store.add_rule("black_hole", client="reader"):
        write_generations(writer, [FULL_REWRITE_PERIOD * index for index in (1, 2, 3)])
        wait_until(lambda: list_keys(store, "leases/") == writer_leases)
        wait_until(lambda: largest_log not in list_keys(store, "logs/"))
    try:
        assert read_generation(held_reader) == 0
    except QueryError as error:
        assert "Input/output error" in str(error)

    wait_until(lambda: list_keys(store, "leases/") - writer_leases)
    for generation in (3 * FULL_REWRITE_PERIOD + 1, 3 * FULL_REWRITE_PERIOD + 2):
        write_generations(writer, [generation])
        held_reader.open_database(mount.mountpoint / "refresh", read_only=True)
        assert read_generation(held_reader) == generation
    assert mount.get_status()["state"] == "ok"


@contextmanager
def repeat_in_background(*functions):
    """Calls each function in a loop on its own thread, and propagates its exception."""
    is_finished = threading.Event()

    def repeat(function):
        function()
        while not is_finished.wait(0.5):
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat, function) for function in functions]
        try:
            yield
        finally:
            is_finished.set()
        for future in futures:
            future.result()


def test_slow_uploads_are_not_collected(store, url, start_writer, start_mount, inspect_bucket):
    """https://github.com/Barre/ZeroFS/issues/453

    Each object stays in the bucket, with no manifest that names it, for longer than any lease.
    Small blocks give the index enough entries to need tables.
    """
    row_count = 200_000
    # A compaction by the creator would leave too few sparse objects for the next writer.
    _, creator = start_writer("creator", ("--maintenance-interval=1h",), default_block_size=16384)
    write_generations(creator, range(6), row_count)
    creator.close_database()
    observed_generations = []

    def read_head():
        observed_generations.append(inspect_bucket(lambda c: read_generation(c, row_count)))

    def hold_puts(action, key, skip=0):
        return store.add_rule(action, client="writer", method="PUT", key_contains=key, skip=skip)

    def release_after_delay(rule):
        with rule:
            rule.wait_until_triggered(timeout=60)
            time.sleep(UPLOAD_DELAY_SECONDS)

    with repeat_in_background(lambda: run_successfully("gc", url), read_head):
        # The new writer has no client yet, so these uploads belong to compaction.
        log_rule = hold_puts("delay_response", "logs/")
        options = FREQUENT_MAINTENANCE_OPTIONS + SHORTEST_LEASE_OPTIONS
        mount = start_mount("writer", writer=True, options=options)
        log_rule.wait_until_triggered(timeout=60)
        assert count_log_reads(store, "writer") > 0
        table_rule = hold_puts("delay_response", "tables/")
        release_after_delay(log_rule)
        table_rule.wait_until_triggered(timeout=60)
        manifest_rule = hold_puts("pause", "manifest")
        release_after_delay(table_rule)
        old_logs = list_keys(store, "logs/")
        release_after_delay(manifest_rule)
        wait_until(lambda: old_logs - list_keys(store, "logs/"))

        creator.open_database(mount.latest)
        log_rule = hold_puts("delay_response", "logs/")
        creator.send_query(f"{build_generation_commit(6, row_count)}; CHECKPOINT")
        release_after_delay(log_rule)
        creator.receive_rows()
    run_successfully("gc", url)
    read_head()
    assert observed_generations == sorted(observed_generations)
    assert set(observed_generations) == {5, 6}


@pytest.mark.parametrize("is_reachable", [True, False], ids=["reachable", "unreachable"])
def test_paused_reader_catches_up_or_reports_staleness(
    store, start_writer, start_mount, start_client, is_reachable
):
    """https://github.com/benbjohnson/litestream/issues/1460

    Also https://github.com/benbjohnson/litestream/issues/772. One reader is paused after each
    commit and after each checkpoint.
    """
    _, writer = start_writer(options=FREQUENT_MAINTENANCE_OPTIONS)
    writer.run_query(build_generation_commit(0))
    writer_leases = list_keys(store, "leases/")
    reader, mounts, generations = start_client(), {}, {}
    for generation, step in itertools.product(range(1, 5), ("commit", "checkpoint")):
        writer.run_query(build_generation_commit(generation) if step == "commit" else "CHECKPOINT")
        name = f"reader-{generation}-{step}"
        mounts[name] = start_mount(name, options=SHORT_LEASE_OPTIONS)
        assert (
            read_generation(reader.open_database(mounts[name].latest, read_only=True)) == generation
        )
        reader.close_database()
        mounts[name].pause()
        generations[name] = generation
    old_logs = list_keys(store, "logs/")
    write_generations(writer, range(5, 12))
    time.sleep(FRESHNESS_BOUND_SECONDS)
    wait_until(lambda: list_keys(store, "leases/") == writer_leases)
    wait_until(lambda: count_log_reads(store, "writer") and old_logs - list_keys(store, "logs/"))

    for name, mount in mounts.items():
        if is_reachable:
            mount.resume()
        else:
            with store.add_rule("reset", client=name):
                mount.resume()
                # Only the cache still has all chunks of this generation.
                database = reader.open_database(mount.latest, read_only=True)
                assert read_generation(database) == generations[name]
                reader.close_database()
                status = mount.get_status()
            assert "has expired" in status["error"]
            assert status["state"] == "stale"
            assert status["staleness_seconds"] > FRESHNESS_BOUND_SECONDS
        assert read_generation(reader.open_database(mount.latest, read_only=True)) == 11
        assert mount.get_status()["state"] == "ok"


def test_held_snapshot_survives_compaction(store, start_writer, start_mount, start_client):
    """https://github.com/juicedata/juicefs/issues/4012

    Durations are divided by 30: the lease lasts 60 s, and maintenance runs every 2 s.
    """
    lease_seconds, interval_seconds = 60, 2
    options = [f"--lease-duration={lease_seconds}s", f"--maintenance-interval={interval_seconds}s"]
    writer_mount, writer = start_writer(options=options)
    write_generations(writer, range(3))
    expected_content = (writer_mount.latest / DATABASE_NAME).read_bytes()
    mount = start_mount("reader", options=[*options, *NO_CACHE_OPTIONS])
    snapshot_path = mount.latest.resolve() / DATABASE_NAME
    reader = start_client().open_database(snapshot_path.parent, read_only=True)

    deadline = time.monotonic() + lease_seconds
    generations = itertools.count(3)
    while deadline - time.monotonic() > 2 * interval_seconds:
        write_generations(writer, [next(generations)])
        time.sleep(interval_seconds)
    time.sleep(max(0, deadline - time.monotonic()))
    assert count_log_reads(store, "writer") > 0, "the writer did not compact"
    store.reset_counters()
    assert read_without_page_cache(snapshot_path) == expected_content
    assert count_log_reads(store, "reader") > 0, "the blocks came from a cache"
    assert read_generation(reader) == 2

    limit = MAX_SPACE_RATIO * (writer_mount.latest / DATABASE_NAME).stat().st_size
    assert store.get_usage().stored_bytes > limit
    reader.close_database()
    wait_until(lambda: store.get_usage().stored_bytes <= limit)
