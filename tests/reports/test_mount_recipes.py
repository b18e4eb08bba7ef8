"""The documented SQL for clients of a mount, when that mount is fenced or restarted."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from reports.sql_client import DATABASE_NAME
from testkit.mount import REPOSITORY_ROOT


def read_recipe(heading, mount):
    """Returns the first SQL block below `heading` in docs/mount.md."""
    page = (REPOSITORY_ROOT / "docs/mount.md").read_text()
    recipe = re.search(rf"^## {heading}$.*?```sql\n(.*?)```", page, re.DOTALL | re.MULTILINE)[1]
    return recipe.replace("MOUNTPOINT", str(mount.mountpoint))


@pytest.mark.parametrize("has_recipe", [True, False], ids=["recipe", "control"])
def test_commit_fails_after_another_connection_was_fenced(start_mount, has_recipe):
    """The control shows that this order of events loses the commit under DuckDB's defaults."""
    mount = start_mount("writer", writer=True)
    is_running, is_fenced = threading.Event(), threading.Event()

    def wait_for_fence(row_count: int) -> int:
        is_running.set()
        assert is_fenced.wait(60)
        return row_count

    config = {"autoinstall_known_extensions": False, "checkpoint_threshold": "100KiB"}
    with duckdb.connect(config=config) as first, ThreadPoolExecutor(1) as pool:
        attach = f"ATTACH '{mount.latest / DATABASE_NAME}' AS db"
        first.execute(read_recipe("Accepting DuckDB's faults", mount) if has_recipe else attach)
        first.execute("CREATE TABLE db.small (id BIGINT); CREATE TABLE db.large (id UBIGINT)")
        first.create_function("wait_for_fence", wait_for_fence, side_effects=True)
        insert = "INSERT INTO db.large SELECT hash(unnest(range(wait_for_fence(50_000))))"
        commit = pool.submit(first.cursor().execute, insert)
        assert is_running.wait(60)
        start_mount("successor", writer=True)
        with pytest.raises(duckdb.Error):
            first.execute("INSERT INTO db.small VALUES (1)")
        is_fenced.set()
        assert isinstance(commit.exception(60), duckdb.Error) == has_recipe


def test_attach_or_replace_recovers_from_a_restart_beside_an_idle_writer(start_writer, start_mount):
    writer, client = start_writer()
    client.run_query("CREATE TABLE items AS FROM range(1_000_000)")
    client.close_database()
    writer.unmount()
    reader = start_mount("reader")
    client.run_query(read_recipe("Reading", reader))
    target = reader.latest.readlink()
    reader.kill()
    reader = start_mount("reader")
    assert reader.latest.readlink() == target and target.parent.name == "snapshots"
    client.run_query(read_recipe("Reading", reader))
    assert client.run_query("SELECT sum(range) FROM db.items") == [(499_999_500_000,)]
