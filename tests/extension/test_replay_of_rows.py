"""Row changes reach readers and the next writer with the original writer's values."""

import pytest

from e2e.commands import get_status
from e2e.daemons import kill_daemons
from e2e.support import wait_until
from extension.oracle import Oracle
from extension.writer_process import WriterProcess

LABELS = "SELECT id, if(id = 7, NULL, 'label' || id % 10) AS label FROM range(1000) AS ids(id)"
INDEXED_TABLE = f"CREATE TABLE items AS {LABELS}; CREATE INDEX items_id ON items (id)"
INSERT = "INSERT INTO items VALUES (1000, 'inserted')"
UPDATE = "UPDATE items SET label = 'updated' WHERE id = 7"
NULL_UPDATES = {
    "separate_commits": (INDEXED_TABLE, [INSERT, UPDATE]),
    "one_transaction": (INDEXED_TABLE, ["BEGIN", INSERT, UPDATE, "COMMIT"]),
    "unique_index": (INDEXED_TABLE.replace("INDEX", "UNIQUE INDEX"), [INSERT, UPDATE]),
    "to_null_and_back": (
        INDEXED_TABLE,
        [INSERT, "UPDATE items SET label = NULL WHERE id = 8", UPDATE, UPDATE.replace("7", "8")],
    ),
    "merge": (
        INDEXED_TABLE,
        [
            INSERT,
            "MERGE INTO items USING (SELECT 7 AS id) USING (id) "
            "WHEN MATCHED THEN UPDATE SET label = 'merged'",
        ],
    ),
    "with_open_transaction": (
        INDEXED_TABLE,
        [("other", "BEGIN; SELECT count(*) FROM items"), INSERT, UPDATE],
    ),
}


@pytest.mark.parametrize("case", NULL_UPDATES)
def test_update_of_a_null_string(start_oracle, case):
    schema, steps = NULL_UPDATES[case]
    oracle = start_oracle(schema, ["FROM items WHERE id = 7", "FROM items WHERE label IS NULL"])
    oracle.run_steps(steps)
    assert oracle.expected["FROM items WHERE label IS NULL"] == []
    oracle.check_takeover()


@pytest.mark.parametrize("completed_sync_count", [0, 1, 2])
@pytest.mark.parametrize("columns", ["range AS id, 0 AS value", "range AS id"], ids=["two", "one"])
def test_delete_that_overlaps_a_checkpoint(
    store, url, start_mount, cleanup, open_client, columns, completed_sync_count
):
    """A mount's writer is killed after `completed_sync_count` further syncs of its checkpoint."""
    mount = start_mount("original", writer=True)
    writer = cleanup.enter_context(WriterProcess("mount", str(mount.mountpoint), None))
    oracle = Oracle(
        writer,
        open_client,
        f"CREATE TABLE items AS SELECT {columns} FROM range(10_000); "
        "CREATE INDEX items_id ON items (id)",
        ["FROM items WHERE id = 7", "FROM items WHERE id = 8"],
    )
    # A DELETE can overlap a checkpoint only while an older transaction is open.
    oracle.run_steps(
        [
            ("other", "BEGIN; SELECT count(*) FROM items"),
            "INSERT INTO items (id) VALUES (10_000)",
            "SET debug_checkpoint_sleep_ms = 5000",
        ]
    )
    version = writer.call_method("get_version")
    writer.call_method("start_checkpoint")
    wait_until(lambda: writer.call_method("get_version") > version)
    writer.run_statement("DELETE FROM items WHERE id = 7")
    filters = {"method": "PUT", "key_contains": "manifest", "skip": completed_sync_count}
    with store.add_rule("black_hole", **filters) as rule:
        assert any(name.endswith(".wal.checkpoint") for name in get_status(url)["files"])
        oracle.check_reader()
        wait_until(
            lambda: (
                rule.get_status().triggered_count or not writer.call_method("is_checkpoint_running")
            )
        )
        mount.kill()
        writer.kill()
        writer.wait()
    assert oracle.expected["FROM items WHERE id = 7"] == []
    oracle.check_takeover()


@pytest.mark.parametrize("action", ["black_hole", "delay_response"], ids=["lost", "applied"])
def test_delete_that_waits_for_a_killed_checkpoint(store, url, start_oracle, action):
    """The extension's writer is killed during the only manifest PUT of its checkpoint."""
    oracle = start_oracle(INDEXED_TABLE, ["FROM items WHERE id = 7", "FROM items WHERE id = 8"])
    oracle.run_steps(
        [
            ("other", "BEGIN; DELETE FROM items WHERE id = 8"),
            INSERT,
            "DELETE FROM items WHERE id = 7",
        ]
    )
    filters = {"method": "PUT", "key_contains": "manifest"}
    with (
        store.add_rule(action, count=1, **filters) as rule,
        store.add_rule("black_hole", **filters),
    ):
        oracle.writer.call_method("start_checkpoint")
        rule.wait_until_triggered()
        oracle.writer.start_blocked_statement("COMMIT", "other")
        kill_daemons(url, "writer")
        oracle.writer.kill()
        oracle.writer.wait()
    assert [len(oracle.expected[f"FROM items WHERE id = {key}"]) for key in (7, 8)] == [0, 1]
    oracle.check_takeover()


@pytest.mark.parametrize(
    ("steps", "order", "expected_ids"),
    [
        (
            ["INSERT INTO items VALUES (5), (2000)", "DELETE FROM items WHERE id = 2000"],
            "DESC LIMIT 1",
            [999],
        ),
        (
            ["INSERT INTO items VALUES (500), (-1)", "DELETE FROM items WHERE id = -1"],
            "ASC LIMIT 1",
            [0],
        ),
        (
            ["INSERT INTO items VALUES (5), (2000)", "UPDATE items SET id = 6 WHERE id = 2000"],
            "DESC LIMIT 1",
            [999],
        ),
        (
            ["INSERT INTO items VALUES (5), (6), (7), (2000)", "DELETE FROM items WHERE id = 2000"],
            "DESC LIMIT 2 OFFSET 1",
            [997, 998],
        ),
    ],
    ids=["deleted_maximum", "deleted_minimum", "updated_maximum", "offset"],
)
def test_top_n_after_an_extreme_value_is_removed(start_oracle, steps, order, expected_ids):
    """Stock DuckDB's writer is wrong too, so the expected rows are constants."""
    query = f"SELECT id FROM items ORDER BY id {order}"
    oracle = start_oracle("CREATE TABLE items AS SELECT range AS id FROM range(1000)", [query])
    oracle.run_steps(steps)
    assert oracle.expected[query] == [[str(value)] for value in expected_ids]
    oracle.check_takeover()
