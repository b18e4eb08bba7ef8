"""`pailfs repair`, and `pailfs restore` of a damaged volume."""

import json
import os
import shlex

import duckdb
import pytest

from e2e.commands import (
    create_database,
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_expecting_error,
    run_successfully,
    start_program,
)
from e2e.support import count_rows, read_bucket, wait_until, write_file
from golden.generate import compute_digests
from golden.upload import upload_golden_volume
from testkit.mount import get_pailfs_binary, run_pailfs
from testkit.programs import get_first_format_2_binary

MANIFEST_KEY = "volume/manifest"
# With blocks of 16 KiB, these rows have more chunks than a manifest lists without a table.
ROW_COUNT = 600_000
CREATE_ITEMS = "CREATE OR REPLACE TABLE items AS SELECT hash(range + {}) AS id FROM range({})"
# A writer can make 1,024 commits without reading its liveness index.
COMMIT_COUNT = 1100


@pytest.fixture
def items_snapshot(store, url, tmp_path):
    """Imports a database with the table `items`, and names that version `good`."""
    statements = CREATE_ITEMS.format(0, ROW_COUNT) + "; CHECKPOINT"
    create_database(tmp_path / "x.duckdb", statements, "BLOCK_SIZE 16384")
    run_successfully("import", tmp_path / "x.duckdb", url)
    run_successfully("snapshot", "create", url, "good")


def replace_items(open_writer):
    with open_writer() as writer:
        writer.execute(CREATE_ITEMS.format(ROW_COUNT, ROW_COUNT + 1) + "; CHECKPOINT")


def delete_live_table(store, url, *, affects_files):
    """Deletes a table of the newest version's chunk index, or of its liveness index."""
    for key in sorted(store.list_objects("volume/tables/"), reverse=True):
        body = store.get_object(key)
        store.delete_object(key)
        damage = json.loads(run_pailfs("verify", url, "--json").stdout)["damaged_objects"]
        if damage and bool(damage[0]["affected_ranges"]) == affects_files:
            return key.removeprefix("volume/")
        store.put_object(key, body)
    raise AssertionError("the newest version has no such table")


def run_printed_command(output):
    """Runs the `pailfs restore` command that `output` suggests."""
    [line] = [line for line in output.splitlines() if "pailfs restore" in line]
    return run_successfully(*shlex.split(line[line.index("pailfs restore") :])[1:])


def check_items(url, open_writer, expected_count):
    run_successfully("verify", url)
    with open_writer() as writer:
        writer.execute("INSERT INTO items VALUES (999999); CHECKPOINT")
        query = "SELECT count(DISTINCT id) FROM items"
        assert writer.execute(query).fetchall() == [(expected_count + 1,)]


@pytest.mark.usefixtures("items_snapshot")
def test_restore_replaces_a_missing_table_of_the_chunk_index(store, url, open_writer, open_reader):
    replace_items(open_writer)
    reader = open_reader()
    assert count_rows(reader) == ROW_COUNT + 1
    delete_live_table(store, url, affects_files=True)
    run_successfully("restore", url, "good")
    wait_until(lambda: count_rows(reader) == ROW_COUNT)
    check_items(url, open_writer, ROW_COUNT)


@pytest.mark.usefixtures("items_snapshot")
def test_repair_rebuilds_a_table_that_every_version_shares(store, url):
    expected_objects = read_bucket(store)
    key = delete_live_table(store, url, affects_files=True)
    assert f"repaired the damage of {key}" in run_successfully("repair", url)
    assert read_bucket(store) == expected_objects


@pytest.mark.without_history
def test_repair_derives_a_table_that_names_a_collected_object(store, url, tmp_path):
    path, content = tmp_path / "x.duckdb", generate_database_bytes(1200, chunk_bytes=16384)
    path.write_bytes(content)
    run_successfully("import", path, url)
    first_keys = set(list_log_keys(store))
    # This replaces every chunk of the last log object, in a layer above the table.
    content = content[: -200 * 16384] + content[-200 * 16384 :][::-1]
    path.write_bytes(content)
    run_successfully("import", path, url, "--replace")
    run_successfully("gc", url)
    assert first_keys - set(list_log_keys(store))
    key = delete_live_table(store, url, affects_files=True)
    assert f"repaired the damage of {key}" in run_successfully("repair", url)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.usefixtures("items_snapshot")
def test_restore_rebuilds_a_table_of_its_snapshot(store, url, open_writer):
    [key] = store.list_objects("volume/tables/")
    replace_items(open_writer)
    store.delete_object(key)
    run_successfully("restore", url, "good")
    check_items(url, open_writer, ROW_COUNT)


@pytest.mark.parametrize("command", [["restore", "good"], ["repair"]], ids=["restore", "repair"])
@pytest.mark.usefixtures("items_snapshot")
def test_corrupt_log_object_is_replaced_from_the_snapshot(store, url, open_writer, command):
    replace_items(open_writer)
    earlier_keys = set(list_log_keys(store))
    run_successfully("restore", url, "good")
    # The manifest can hold the restore's small object inline, until a writer's round moves it.
    # A close skips its round if the summary shows a recent one.
    store.delete_object("volume/history-summary")
    open_writer().close()
    key = max(set(list_log_keys(store)) - earlier_keys)
    invert_byte(store, key, 100)
    assert run_pailfs("verify", url).returncode == 1
    output = run_successfully(command[0], url, *command[1:])
    assert f"repaired the damage of {key.removeprefix('volume/')}" in output
    check_items(url, open_writer, ROW_COUNT)


def test_missing_table_of_the_liveness_index_loses_nothing(
    store, url, writer, open_writer, open_reader
):
    store.set_network(latency_ms=(0, 0))
    # Each commit's log object then keeps its record, so the records need a table.
    run_successfully("retention", url, "--min-age=1h")

    def insert_rows(writer, first_id, row_count):
        for row_id in range(first_id, first_id + row_count):
            writer.execute(f"INSERT INTO items VALUES ({row_id})")

    insert_rows(writer, 1, 400)
    writer.close()
    key = delete_live_table(store, url, affects_files=False)
    with open_writer() as writer, pytest.raises(duckdb.Error, match="pailfs repair"):
        insert_rows(writer, 1000, COMMIT_COUNT)
    assert "pailfs repair" in run_expecting_error("gc", url)
    expected_files = get_status(url)["files"]
    assert key in run_successfully("repair", url, "--fence-writer")
    assert get_status(url)["files"] == expected_files
    run_successfully("gc", url)
    row_count = count_rows(open_reader())
    assert row_count > 1400
    check_items(url, open_writer, row_count)


def damage_manifest(store, damage, older_manifest):
    if damage == "missing":
        store.delete_object(MANIFEST_KEY)
    elif damage == "corrupt":
        invert_byte(store, MANIFEST_KEY, 30)
    else:
        store.put_object(MANIFEST_KEY, older_manifest)


@pytest.mark.parametrize("command", ["restore", "repair"])
@pytest.mark.parametrize("damage", ["missing", "corrupt", "rolled back"])
@pytest.mark.usefixtures("items_snapshot")
def test_lost_manifest_is_replaced(store, url, open_writer, damage, command):
    older_manifest = store.get_object(MANIFEST_KEY)
    replace_items(open_writer)
    run_successfully("snapshot", "create", url, "newer")
    lost = get_status(url)
    damage_manifest(store, damage, older_manifest)
    run_successfully(command, url, *(["good"] if command == "restore" else []))
    status = get_status(url)
    assert status["version"] > lost["version"]
    assert status["epoch"] > lost["epoch"]
    check_items(url, open_writer, ROW_COUNT + (command == "repair"))
    run_successfully("gc", url)
    run_successfully("verify", url, "--snapshot=newer")


@pytest.mark.without_history
@pytest.mark.usefixtures("items_snapshot")
def test_object_that_is_put_back_after_a_reset_is_kept_only_for_its_snapshot(store, url, tmp_path):
    bodies = {key: store.get_object(key) for key in list_log_keys(store)}
    (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(1))
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    run_successfully("snapshot", "create", url, "newer")
    for key in [*bodies, MANIFEST_KEY]:
        store.delete_object(key)
    run_successfully("restore", url, "newer")
    for key, body in bodies.items():
        store.put_object(key, body)
    run_successfully("gc", url)
    run_successfully("verify", url, "--snapshot", "good")
    for name in ("good", "newer"):
        run_successfully("snapshot", "delete", url, name)
    run_successfully("gc", url)
    assert bodies.keys().isdisjoint(list_log_keys(store))


def test_running_reader_follows_the_restore_of_a_corrupt_manifest(store, url, writer, open_reader):
    run_successfully("snapshot", "create", url, "old")
    writer.execute("INSERT INTO items VALUES (1)")
    writer.close()
    reader = open_reader()
    assert count_rows(reader) == 2
    invert_byte(store, MANIFEST_KEY, 30)
    run_successfully("restore", url, "old")
    wait_until(lambda: count_rows(reader) == 1)


@pytest.mark.without_history
def test_repair_does_not_choose_a_manifest_that_lacks_commits(store, url, writer, open_reader):
    run_successfully("snapshot", "create", url, "it's old")
    writer.execute("INSERT INTO items VALUES (1)")
    store.delete_object(MANIFEST_KEY)
    message = run_expecting_error("repair", url)
    assert "object manifest is damaged: it is missing" in message
    assert MANIFEST_KEY not in store.list_objects()
    run_printed_command(message)
    with pytest.raises(duckdb.Error):
        writer.execute("INSERT INTO items VALUES (2)")
    assert count_rows(open_reader()) == 1


@pytest.fixture
def renaming_writer(store, url, tmp_path, start_mount):
    """A writer whose last commit, a rename, has neither a restore point nor an object."""
    import_generated_file(url, tmp_path, 1)
    options = ["--maintenance-interval=24h", "--lease-duration=3s"]
    mount = start_mount("writer", writer=True, options=options)
    wait_until(lambda: store.list_objects("volume/leases/"))
    store.add_rule("error", client="writer", method="PUT", key_contains="history/", status=403)
    (mount.latest / "x.duckdb").rename(mount.latest / "renamed")
    with (mount.latest / "renamed").open("rb") as file:
        os.fsync(file.fileno())
    return mount


def check_repair_is_refused(store, url, evidence):
    message = run_expecting_error("repair", url)
    assert f"may lack later commits: {evidence}" in message
    assert MANIFEST_KEY not in store.list_objects()
    run_printed_command(message)


@pytest.mark.parametrize(
    ("suffix", "body"),
    [("", b"pending\n"), (".0123456789abcdef", b"mark\n")],
    ids=["pending_restore_point", "time_mark"],
)
def test_repair_finds_a_later_version_in_the_history(store, url, tmp_path, suffix, body):
    import_generated_file(url, tmp_path, 1)
    [point_key] = store.list_objects("volume/history/")
    version, epoch, writer_id = point_key.removeprefix("volume/history/").split("-")
    key = f"history/{int(version) + 1:020}-{epoch}-{writer_id}{suffix}"
    store.put_object(f"volume/{key}", body)
    store.delete_object(MANIFEST_KEY)
    check_repair_is_refused(store, url, key)


@pytest.mark.parametrize("has_writer_failed", [True, False], ids=["failed", "closed"])
def test_repair_finds_a_writer_that_ended_without_a_restore_point(
    store, url, renaming_writer, has_writer_failed
):
    if has_writer_failed:
        store.delete_object(MANIFEST_KEY)
    run_pailfs("unmount", renaming_writer.latest.parent)
    store.delete_object(MANIFEST_KEY)
    check_repair_is_refused(store, url, "leases/")


@pytest.mark.emulator_only
def test_repair_finds_a_killed_writer_whose_lease_has_expired(store, url, renaming_writer):
    renaming_writer.kill()
    store.set_clock_offset(3600)
    run_successfully("gc", url)
    store.delete_object(MANIFEST_KEY)
    check_repair_is_refused(store, url, "leases/")
    run_successfully("gc", url)
    assert not store.list_objects("volume/leases/")


def test_reader_of_a_missing_manifest_names_the_remedy(store, url, writer, open_reader):
    writer.close()
    reader = open_reader()
    store.delete_object(MANIFEST_KEY)

    def find_error():
        try:
            count_rows(reader)
        except duckdb.Error as error:
            return str(error)

    assert "open it again, after `pailfs repair URL`" in wait_until(find_error)
    run_successfully("repair", url)
    wait_until(lambda: find_error() is None)
    assert count_rows(reader) == 1
    assert count_rows(open_reader()) == 1


def test_lost_chunks_are_named_and_nothing_is_discarded(store, url, start_mount, tmp_path):
    content = import_generated_file(url, tmp_path, 4)
    run_successfully("snapshot", "create", url, "good")
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "later", content[::-1] * 2)
    mount.unmount()
    key = list_log_keys(store)[0]
    body = store.get_object(key)
    store.delete_object(key)
    expected_objects = read_bucket(store)
    result = run_pailfs("repair", url)
    assert result.returncode == 1
    assert f'affects "later", bytes 0..{2 * len(content)}' in result.stdout
    assert read_bucket(store) == expected_objects

    output = run_printed_command(result.stderr)
    assert export_files(url, tmp_path / "restored") == {"x.duckdb": content}
    run_successfully("gc", url)
    store.put_object(key, body)
    run_printed_command(output)
    assert export_files(url, tmp_path / "undone")["later"] == content[::-1] * 2


def test_restore_fails_if_the_result_does_not_verify(store, url, tmp_path):
    import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "shared")
    invert_byte(store, list_log_keys(store)[0], 100)
    message = run_expecting_error("restore", url, "shared")
    assert "no restore point or named snapshot is intact" in message
    run_successfully("restore", url, "shared", "--no-verify")


def test_repair_of_an_intact_volume_fences_no_one(url, writer):
    assert "is intact" in run_successfully("repair", url, "--fence-writer")
    writer.execute("INSERT INTO items VALUES (1)")


def test_repair_creates_no_volume(store, url):
    assert "volume does not exist" in run_expecting_error("repair", url)
    assert store.list_objects() == {}


def test_format_1_is_restored_without_its_manifest(store, url, start_mount):
    expected_digests = upload_golden_volume(store, "format-1")
    store.delete_object(MANIFEST_KEY)
    run_printed_command(run_expecting_error("repair", url))
    assert get_status(url)["format"] == 1
    assert not store.list_objects("volume/history/")
    run_successfully("snapshot", "delete", url, "first")
    run_successfully("gc", url)
    assert compute_digests(start_mount("reader").latest) == expected_digests["first"]


def import_inline_version(url, directory, seed):
    """Imports a file that any store's manifest holds inline, and returns the volume's files."""
    (path := directory / "x.duckdb").write_bytes(generate_database_bytes(0, seed))
    run_successfully("import", path, url, "--replace")
    return {path.name: path.read_bytes()}


def test_killed_repair_of_a_manifest_can_be_repeated(store, url, tmp_path, cleanup):
    """The log object of the killed repair has a higher epoch, like that of a lost commit."""
    expected_files = import_inline_version(url, tmp_path, seed=1)
    store.delete_object(MANIFEST_KEY)
    rule = store.add_rule("pause", client="slow", method="PUT", key_contains="manifest")
    variable = f"AWS_ENDPOINT_URL={store.get_endpoint('slow')}"
    process = start_program(cleanup, "env", variable, get_pailfs_binary(), "repair", url)
    rule.wait_until_triggered()
    process.kill()
    for command in ("repair", "gc", "verify"):
        run_successfully(command, url)
    assert export_files(url, tmp_path / "out") == expected_files


def test_repair_does_not_undo_a_restore_that_only_its_log_object_shows(
    store, url, tmp_path, cleanup
):
    """A restore copies inline chunks, and a commit is inline only until its upload has ended."""
    (path := tmp_path / "x.duckdb").write_bytes(content := generate_database_bytes(0, seed=1))
    with store.add_rule("pause", method="PUT", key_contains="logs/") as rule:
        process = start_program(cleanup, get_pailfs_binary(), "import", path, url)
        rule.wait_until_triggered()
        wait_until(lambda: content[-64:] in store.get_object(MANIFEST_KEY))
        run_successfully("snapshot", "create", url, "older")
    assert process.wait() == 0
    import_inline_version(url, tmp_path, seed=2)
    store.delete_object(MANIFEST_KEY)
    old_keys = store.list_objects("volume/history/").keys()
    run_successfully("restore", url, "older")
    # On MinIO, `owner` shows that restore too.
    for key in {MANIFEST_KEY, "volume/owner", *store.list_objects("volume/history/")} - old_keys:
        store.delete_object(key)
    assert "may lack later commits: logs/" in run_expecting_error("repair", url)


@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_earlier_release_uses_a_rebuilt_manifest(store, url, tmp_path):
    expected_files = import_inline_version(url, tmp_path, seed=1)
    store.delete_object(MANIFEST_KEY)
    run_successfully("repair", url)
    for words in (["import", "--replace", tmp_path / "x.duckdb"], ["gc"], ["verify"]):
        run_pailfs(*words, url, binary=get_first_format_2_binary()).check_returncode()
    assert export_files(url, tmp_path / "out") == expected_files
