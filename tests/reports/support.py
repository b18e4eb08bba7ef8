"""A self-checking data set, and functions that several tests of public reports use."""

import math
import os

from e2e.support import wait_until

NO_CACHE_OPTIONS = ("--cache-size=0", "--memory-limit=16MiB")
FREQUENT_MAINTENANCE_OPTIONS = ("--maintenance-interval=500ms",)

# Generation g rewrites each table whose period divides g. The blocks of one checkpoint are
# replaced at different times, which leaves sparse objects for compaction.
TABLE_PERIODS = range(1, 7)
FULL_REWRITE_PERIOD = math.lcm(*TABLE_PERIODS)
ROW_COUNT = 60_000


def build_generation_commit(generation, row_count=ROW_COUNT):
    statements = [
        f"CREATE OR REPLACE TABLE period_{period} AS SELECT range AS id, {generation} AS "
        f"generation, hash(range, {period}, {generation}) AS payload FROM range({row_count})"
        for period in TABLE_PERIODS
        if generation % period == 0
    ]
    return "; ".join(["BEGIN", *statements, "COMMIT"])


def write_generations(client, generations, row_count=ROW_COUNT):
    """Commits and checkpoints each generation: the next one, or a multiple of the full period."""
    for generation in generations:
        client.run_query(f"{build_generation_commit(generation, row_count)}; CHECKPOINT")


def read_generation(client, row_count=ROW_COUNT):
    """Returns the generation of the database, after checking that every row belongs to it."""
    [(generation,)] = client.run_query("SELECT max(generation) FROM period_1")
    for period in TABLE_PERIODS:
        expected = generation - generation % period
        counts = client.run_query(
            f"SELECT count(*), count_if(payload = hash(id, {period}, {expected})) "
            f"FROM period_{period}"
        )
        assert counts == [(row_count, row_count)], f"period={period}, generation={generation}"
    return generation


def read_without_page_cache(path):
    with path.open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.readall()


def list_keys(store, prefix):
    return set(store.list_objects(f"volume/{prefix}"))


def count_log_reads(store, client_name):
    """A writer whose cache holds the whole database reads log objects only to compact them."""
    return store.count_requests(client=client_name, operation="GetObject", key_contains="logs/")


def wait_for_fault_or_reply(rule, client):
    """Returns True once `rule` has triggered, or False if the query of `client` ends first."""
    wait_until(lambda: client.has_reply() or rule.get_status().triggered_count)
    return not client.has_reply()
