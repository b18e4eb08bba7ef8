"""Publishing a branch is a fast-forward in one version, which the parent's readers follow."""

import re
from pathlib import Path

import pytest

import pailfs
from e2e.branch_support import export_database, replace_chunks
from e2e.commands import (
    CHUNK_BYTES,
    get_status,
    import_generated_file,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.daemons import create_unique_url, kill_daemons  # noqa: F401
from e2e.support import count_rows
from e2e.test_dormancy import wait_until_dormant

pytestmark = pytest.mark.emulator_only
CREATE_TABLES = """
    CREATE TABLE items (id BIGINT PRIMARY KEY, amount BIGINT); CREATE TABLE other (id BIGINT);
    CREATE SEQUENCE numbers; INSERT INTO items SELECT range, 1 FROM range(300000)
"""
QUERIES = [
    "SELECT count(*), sum(amount) FROM items",
    "SELECT amount FROM items WHERE id = 7",
    "SELECT amount, count(*) FROM items WHERE id >= 100000 GROUP BY ALL ORDER BY ALL",
]


@pytest.fixture
def branch_url(store):
    return store.get_url("branch")


def run_queries(connection, **requirements):
    return [connection.execute(query, **requirements).fetchall() for query in QUERIES]


@pytest.mark.parametrize("parent_ending", ["closed before", "closed after"])
@pytest.mark.parametrize("branch_ending", ["", "CHECKPOINT"], ids=["wal", "checkpoint"])
def test_live_reader_follows_a_publish(
    url,
    branch_url,
    open_writer,
    open_reader,
    parent_ending,
    branch_ending,
):
    writer = open_writer()
    writer.execute(f"{CREATE_TABLES}; CHECKPOINT; UPDATE items SET amount = 2 WHERE id = 7")
    if parent_ending == "closed before":
        writer.close()
    run_successfully("branch", "create", url, branch_url)
    reader = open_reader()
    # The checkpoint of a close is no commit.
    writer.close()
    for _ in range(3):
        run_queries(reader, max_staleness=0)
    with reader.cursor() as cursor:
        last_version = cursor.version

    branch_writer = open_writer(branch_url)
    for amount in 3, 4:
        old_cursor, old_rows = reader.cursor(), run_queries(reader)
        branch_writer.execute(f"UPDATE items SET amount = {amount} WHERE id % 100000 = 7")
        branch_writer.execute(f"INSERT INTO items VALUES (-{amount}, 5); {branch_ending}")
        with pytest.raises(pailfs.StaleSnapshotError):
            count_rows(reader, min_version=branch_writer.version)
        version = branch_writer.version
        run_successfully("branch", "publish", branch_url)
        assert run_queries(reader, min_version=version) == run_queries(branch_writer)
        change = reader.wait_for_change(last_version)
        assert "main.items" in change.tables
        last_version = change.version
        with old_cursor:
            assert run_queries(old_cursor) == old_rows

    expected = run_queries(branch_writer)
    branch_writer.close()
    run_successfully("delete", branch_url, "--yes")
    writer = open_writer()
    assert run_queries(writer) == expected
    writer.execute("DELETE FROM items WHERE id > 1000")
    assert run_queries(reader, min_version=writer.version) == run_queries(writer)


@pytest.mark.parametrize(
    "statement", ["INSERT INTO other VALUES (1)", "SELECT nextval('numbers')", "DROP TABLE other"]
)
def test_parent_with_a_later_commit_is_refused(url, branch_url, open_writer, statement):
    with open_writer() as writer:
        writer.execute(CREATE_TABLES)
        run_successfully("branch", "create", url, branch_url)
        writer.execute(statement).fetchall()
    epoch = get_status(url)["epoch"]
    assert "the parent has changed" in run_expecting_error("branch", "publish", branch_url)
    assert get_status(url)["epoch"] == epoch


def test_restored_parent_is_refused(url, branch_url, open_writer):
    with open_writer() as writer:
        writer.execute(CREATE_TABLES)
    run_successfully("snapshot", "create", url, "first")
    with open_writer() as writer:
        writer.execute("INSERT INTO other VALUES (1)")
    run_successfully("branch", "create", url, branch_url)
    run_successfully("restore", url, "first")
    assert "the parent has changed" in run_expecting_error("branch", "publish", branch_url)


@pytest.mark.parametrize("is_dormant", [False, True], ids=["active", "dormant"])
def test_parent_with_a_writer_is_refused(url, branch_url, open_writer, is_dormant):
    writer = open_writer(attach_options={"dormancy_timeout": 3 if is_dormant else 3600})
    writer.execute("CREATE TABLE other (id BIGINT)")
    run_successfully("branch", "create", url, branch_url)
    if is_dormant:
        wait_until_dormant(url, "writer")
    message = run_expecting_error("branch", "publish", branch_url)
    assert "the parent has a running writer" in message and "--fence-writer" not in message
    writer.execute("INSERT INTO other VALUES (1)")


@pytest.mark.parametrize("last_statement", ["", "CREATE INDEX amounts ON items (amount)"])
def test_writer_that_commits_nothing_does_not_prevent_a_publish(
    url,
    branch_url,
    open_writer,
    last_statement,
):
    with open_writer() as writer:
        writer.execute(f"{CREATE_TABLES}; {last_statement}")
        run_successfully("branch", "create", url, branch_url)
    with open_writer() as writer:
        assert count_rows(writer) == 300000
    run_successfully("branch", "publish", branch_url)


def test_recovery_after_a_commit_by_checkpoint_does_not_prevent_a_publish(
    store, url, branch_url, open_writer
):
    crashed_writer = open_writer()
    crashed_writer.execute("CREATE TABLE other (id BIGINT); CREATE INDEX ids ON other (id)")
    # The obsolete WAL remains until the next sync, which this rule leaves to the next writer.
    with store.add_rule("error", method="PUT", key_contains="manifest"):
        kill_daemons(url, "writer")
    run_successfully("branch", "create", url, branch_url)
    open_writer().close()
    run_successfully("branch", "publish", branch_url)


def test_publish_copies_only_the_changes_and_never_goes_back(store, url, branch_url, tmp_path):
    original, sibling_url = import_generated_file(url, tmp_path, 80), store.get_url("sibling")
    for target in branch_url, sibling_url:
        run_successfully("branch", "create", url, target)
    audited = replace_chunks(branch_url, tmp_path, original, range(0, 80, 4), seed=1)
    run_successfully("snapshot", "create", branch_url, "audited")
    newest = replace_chunks(branch_url, tmp_path, audited, [1], seed=2)

    store.reset_counters()
    run_successfully("branch", "publish", branch_url, "--snapshot=audited")
    rows = store.get_counters(key_contains="logs")
    for name in "request_bytes", "response_bytes":
        assert sum(getattr(row, name) for row in rows) >= 20 * CHUNK_BYTES
        original_bytes = sum(getattr(row, name) for row in rows if not row.is_duplicate)
        assert original_bytes < 1.3 * 20 * CHUNK_BYTES
    assert export_database(url, tmp_path) == audited
    assert "the parent has changed" in run_expecting_error("branch", "publish", sibling_url)

    version = run_successfully("branch", "publish", branch_url).split(" at ")[1].split(",")[0]
    assert f"at {version}, 0 B copied" in run_successfully("branch", "publish", branch_url)
    message = run_expecting_error("branch", "publish", branch_url, "--snapshot=audited")
    assert "the parent already has" in message
    for target in branch_url, sibling_url:
        run_successfully("delete", target, "--yes")
    run_successfully("retention", url, "0s")
    run_successfully("gc", url)
    assert export_database(url, tmp_path) == newest


def test_commit_during_a_publish_is_kept(store, url, branch_url, cleanup, tmp_path):
    original = import_generated_file(url, tmp_path, 4)
    run_successfully("branch", "create", url, branch_url)
    replace_chunks(branch_url, tmp_path, original, [0], seed=1)
    rule = store.add_rule("pause", client="publisher", method="PUT", key_contains="/manifest")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("publisher"))
        publication = start_command(cleanup, "branch", "publish", branch_url)
    rule.wait_until_triggered()
    expected = replace_chunks(url, tmp_path, original, [3], seed=2)
    rule.release_requests()
    assert "the parent has changed" in publication.communicate()[1]
    assert export_database(url, tmp_path) == expected


def test_publish_accepts_a_parent_after_many_writers_without_a_commit(
    store, url, branch_url, writer, open_writer
):
    store.set_network(latency_ms=(0, 0))
    pailfs.create_branch(url, branch_url)
    # Its checkpoint is the parent's last sync.
    writer.close()
    with pailfs.open_writer(branch_url) as branch_writer:
        branch_writer.execute("INSERT INTO items VALUES (1)")
    for _ in range(17):
        open_writer().close()
    pailfs.publish_branch(branch_url)
    assert count_rows(open_writer()) == 2


def test_branch_meets_its_parent_version_after_many_publishes(store, url, branch_url, writer):
    store.set_network(latency_ms=(0, 0))
    pailfs.create_branch(url, branch_url)
    versions = [writer.version]
    for index in range(1, 17):
        load_url = store.get_url(f"load-{index}")
        pailfs.create_branch(branch_url, load_url)
        with pailfs.open_writer(load_url) as load_writer:
            load_writer.execute(f"INSERT INTO items VALUES ({index})")
            versions.append(load_writer.version)
        pailfs.publish_branch(load_url)
    with pailfs.open_reader(branch_url) as reader:
        for version in versions[:1] + versions[-14:]:
            assert count_rows(reader, min_version=version) == 17


def test_manual_example_keeps_the_branch_after_a_failed_audit(url, branch_url):
    with pailfs.open_writer(url) as writer:
        writer.execute("CREATE TABLE shipments AS SELECT 'Oslo' AS destination, -1.0 AS weight")
    manual = (Path(__file__).parents[2] / "docs/branches.md").read_text()
    example = re.search(r"```python\n(.*?)```", manual, re.DOTALL)[1]
    example = example.replace("s3://bucket/shipments-staging", branch_url)
    with pytest.raises(ValueError, match="1 rows have failed the audit"):
        exec(example.replace("s3://bucket/shipments", url), {})
    with pailfs.open_reader(branch_url) as reader:
        assert count_rows(reader, "shipments") == 2


def test_publish_replaces_an_object_that_the_parent_has_lost(store, url, branch_url, tmp_path):
    original = import_generated_file(url, tmp_path, 8)
    run_successfully("copy", url, store.get_url("backup"))
    run_successfully("branch", "create", url, branch_url)
    for key in store.list_objects(f"{url.rpartition('/')[2]}/logs/"):
        store.delete_object(key)
    (path := tmp_path / "x.duckdb").write_bytes(original)
    run_successfully("import", path, branch_url, "--replace")
    run_successfully("branch", "publish", branch_url)
    assert export_database(url, tmp_path) == original
    assert "was damaged" in run_expecting_error("copy", url, store.get_url("backup"))
