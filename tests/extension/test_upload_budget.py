"""Volumes whose uploads are blocked leave memory to the uploads of their daemon's other volumes."""

from concurrent.futures import ThreadPoolExecutor

from e2e.support import wait_until
from extension.attachments import create_attach_function, get_status  # noqa: F401


def load_hashes(connection, seed, row_count):
    query = f"SELECT hash(range, '{seed}') FROM range({row_count})"
    connection.execute(f"CREATE TABLE db.items AS {query}")


def test_two_blocked_loads_leave_upload_memory_to_a_third_volume(store, attach):
    """The budget for uploads is 24 MiB, plus 6 MiB for a second volume and 3 MiB for a third."""
    options = {"writer": True, "mount_options": ["--memory-limit=64MiB", "--cache-size=0"]}

    def block_load(name, row_count, min_unsynced_mib):
        writer = attach("writer", url=store.get_url(name), **options)
        rule = store.add_rule("pause", method="PUT", key_contains=f"{name}/logs/")
        load = pool.submit(load_hashes, writer.cursor(), name, row_count)
        wait_until(lambda: get_status(writer)["daemon"]["unsynced_bytes"] >= min_unsynced_mib << 20)
        return load, rule

    with ThreadPoolExecutor() as pool:
        try:
            first_load, _ = block_load("first", row_count=5_000_000, min_unsynced_mib=23)
            second_load, _ = block_load("second", row_count=2_000_000, min_unsynced_mib=5)
            third_load, rule = block_load("third", row_count=2_000_000, min_unsynced_mib=2)
            rule.release_requests()
            third_load.result()
            assert (first_load.done(), second_load.done()) == (False, False)
        finally:
            store.release_all_rules()
    first_load.result()
    second_load.result()
