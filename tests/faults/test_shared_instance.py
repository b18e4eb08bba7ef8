"""One DuckDB instance attaches several volumes, and the fault of one reaches no other.

The instance has the writer `orders`, the reader `prices`, and `victim` in either role. Statements
on `victim` stay blocked, or have failed, while scans and transactions across the other two run.
"""

from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import duckdb
import pytest

from e2e.conftest import cleanup, store, url  # noqa: F401
from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension

# ruff: noqa: F811
TIMEOUT_SECONDS = 120
# The column `value` exceeds the daemon's memory, so its scan needs the store.
MOUNT_OPTIONS = ["--cache-size=0", "--memory-limit=16MiB"]
ROW_COUNTS = {"victim": 3_000_000, "orders": 300_000, "prices": 300_000}
STORE_FAULTS = {
    "outage": ("pause", {}),
    "reset": ("reset", {}),
    "throttling": ("error", {"status": 503}),
    "refusal": ("error", {"status": 403}),
}
ROLES = pytest.mark.parametrize("is_victim_writer", [False, True], ids=["reader", "writer"])


def select_checksum(source):
    return f"SELECT bit_xor(value) FROM {source}"


def compute_checksum(alias):
    values = f"(SELECT hash(range) AS value FROM range({ROW_COUNTS[alias]}))"
    with duckdb.connect(config={"threads": 1}) as connection:
        return fetch_row(connection, select_checksum(values))


class Instance:
    """The instance under test, and the writer of `prices`, which is in another one."""

    def __init__(self, store, attach, cleanup, directory, is_victim_writer):
        self.store, self.attach, self.cleanup, self.directory = store, attach, cleanup, directory
        writers = {alias: self.create_volume(alias) for alias in ROW_COUNTS}
        self.prices_writer = writers.pop("prices")
        for writer in writers.values():
            writer.close()
        self.connection = cleanup.enter_context(
            connect_with_extension(BASE_CONFIG | {"threads": 4})
        )
        for alias, is_writer in {
            "victim": is_victim_writer,
            "orders": True,
            "prices": False,
        }.items():
            self.connection.execute(self.format_attach(alias, is_writer))
        self.pool = cleanup.enter_context(ThreadPoolExecutor(8))
        cleanup.callback(store.release_all_rules)
        # Both have read `victim` before its fault.
        self.transactions = [self.create_cursor().begin() for _ in range(2)]
        for cursor in self.transactions:
            cursor.execute("FROM victim.events").fetchall()

    def create_volume(self, alias):
        return self.attach("setup", url=self.store.get_url(alias), writer=True).execute(f"""
            CREATE TABLE hashes AS SELECT hash(range) AS value FROM range({ROW_COUNTS[alias]});
            CREATE TABLE events (id BIGINT PRIMARY KEY); INSERT INTO events VALUES (0); CHECKPOINT
        """)

    def format_attach(self, alias, is_writer):
        options = {"cache_directory": self.directory / "shared", "mount_options": MOUNT_OPTIONS}
        query = urlencode(options | {"writer": is_writer}, doseq=True)
        return f"ATTACH 'pailfs:{self.store.get_url(alias)}?{query}' AS {alias}"

    def create_cursor(self):
        return self.connection.cursor()

    def start_statement(self, statement):
        return self.pool.submit(fetch_row, self.create_cursor(), statement)

    def check_other_volumes(self):
        """Fails if a statement that does not use `victim` fails, blocks, or has a wrong result."""
        self.pool.submit(self.run_statements).result(TIMEOUT_SECONDS)

    def run_statements(self):
        writing, reading = self.transactions
        writing.execute("INSERT INTO orders.events VALUES (1)").commit()
        assert fetch_row(reading, select_checksum("prices.hashes")) == compute_checksum("prices")
        reading.commit()

        cursor = self.create_cursor()
        join = "orders.hashes JOIN prices.hashes USING (value)"
        assert fetch_row(cursor, select_checksum(join)) == compute_checksum("orders")
        self.prices_writer.execute("INSERT INTO events VALUES (2); CHECKPOINT")
        [version] = fetch_row(self.prices_writer, "SELECT pailfs_version('db')")
        fetch_row(cursor, f"SELECT pailfs_wait_for_version('prices', {version})")
        cursor.execute("""
            BEGIN; INSERT INTO orders.events SELECT max(id) FROM prices.events; COMMIT;
            BEGIN; INSERT INTO orders.events SELECT max(id) + 1 FROM prices.events; ROLLBACK;
            CREATE TABLE orders.copy AS FROM prices.hashes;
            ALTER TABLE orders.copy ADD COLUMN id BIGINT
        """)
        with pytest.raises(duckdb.CatalogException, match="missing"):
            cursor.execute("FROM orders.missing")
        cursor.execute(f"DETACH prices; {self.format_attach('prices', False)}")
        assert fetch_row(cursor, "SELECT max(id) FROM prices.events") == (2,)

    def close_and_check(self, expected_order_ids):
        self.pool.submit(self.connection.close).result(TIMEOUT_SECONDS)
        assert self.list_event_ids("orders") == expected_order_ids
        reader = self.attach("final", url=self.store.get_url("orders"))
        assert fetch_row(reader, select_checksum("copy")) == compute_checksum("prices")

    def list_event_ids(self, alias):
        reader = self.attach("final", url=self.store.get_url(alias))
        return fetch_row(reader, "SELECT list(id ORDER BY id) FROM events")[0]


@pytest.fixture
def instance(store, attach, cleanup, tmp_path, is_victim_writer):
    return Instance(store, attach, cleanup, tmp_path, is_victim_writer)


# The result depends on every value of the scan.
COPY_FROM_VICTIM = (
    "INSERT INTO orders.events SELECT 10 FROM victim.hashes HAVING bit_xor(value) <> 0"
)


@ROLES
@pytest.mark.parametrize("fault", STORE_FAULTS)
def test_store_fault_of_one_volume_reaches_no_other(store, instance, fault, is_victim_writer):
    action, arguments = STORE_FAULTS[fault]
    with (
        store.add_rule(action, method="GET", key_contains="victim/logs/", **arguments) as read_rule,
        store.add_rule(action, key_contains="victim/", **arguments),
    ):
        scan = instance.start_statement(select_checksum("victim.hashes"))
        writes = [instance.start_statement(COPY_FROM_VICTIM)]
        if is_victim_writer:
            writes.append(instance.start_statement("INSERT INTO victim.events VALUES (1)"))
        read_rule.wait_until_triggered(timeout=TIMEOUT_SECONDS)
        instance.check_other_volumes()
        assert not any(statement.done() for statement in [scan, *writes])
    assert scan.result(TIMEOUT_SECONDS) == compute_checksum("victim")
    assert [write.result(TIMEOUT_SECONDS) for write in writes] == [(1,)] * len(writes)
    instance.close_and_check([0, 1, 2, 10])
    assert instance.list_event_ids("victim") == ([0, 1] if is_victim_writer else [0])


@ROLES
def test_damage_of_one_volume_reaches_no_other(store, instance):
    for key, size in store.list_objects("victim/logs/").items():
        if size > 1_000_000:
            store.put_object(key, bytes(size))
    for statement in (select_checksum("victim.hashes"), COPY_FROM_VICTIM):
        with pytest.raises(duckdb.IOException, match="is damaged"):
            instance.start_statement(statement).result(TIMEOUT_SECONDS)
    instance.check_other_volumes()
    instance.close_and_check([0, 1, 2])


@pytest.mark.parametrize("is_victim_writer", [True], ids=["writer"])
def test_fence_of_one_volume_reaches_no_other(store, attach, instance):
    attach("successor", url=store.get_url("victim"), writer=True)
    for statement in ("INSERT INTO victim.events VALUES (1)", COPY_FROM_VICTIM):
        with pytest.raises(duckdb.Error, match="writer fenced"):
            instance.start_statement(statement).result(TIMEOUT_SECONDS)
    instance.check_other_volumes()
    instance.close_and_check([0, 1, 2])
    assert instance.list_event_ids("victim") == [0]
