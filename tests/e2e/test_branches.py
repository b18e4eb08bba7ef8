"""A branch is an ordinary volume that shares its parent's objects, and pins them."""

import json
import subprocess

import pytest

import pailfs
from e2e.branch_support import export_database, replace_chunks
from e2e.commands import (
    get_status,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.replication import assert_refusal, insert_row
from e2e.support import count_rows, read_bucket, wait_until
from testkit.mount import get_pailfs_binary, run_pailfs
from testkit.programs import get_last_format_2_binary


@pytest.fixture
def branch_url(store):
    return store.get_url("branch")


def list_branches(url):
    branches = json.loads(run_successfully("branch", "list", url, "--json"))
    return {branch["url"]: branch["state"] for branch in branches}


def collect_everything(url):
    run_successfully("retention", url, "0s")
    run_successfully("gc", url)


def start_paused_creation(store, cleanup, url, branch_url, key):
    """Returns the process, and the rule that holds its PUT of `key`."""
    rule = store.add_rule("pause", client="creator", method="PUT", key_contains=key)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("creator"))
        creation = start_command(cleanup, "branch", "create", url, branch_url)
    rule.wait_until_triggered()
    return creation, rule


def test_branch_and_parent_are_independent(url, branch_url, writer, open_writer, open_reader):
    start_version = writer.version
    output = run_successfully("branch", "create", url, branch_url)
    assert f"at version {start_version}" in output
    assert list_branches(url) == {branch_url: "active"}
    assert run_expecting_error("delete", url, "--yes").split()[-1] == branch_url
    assert get_status(branch_url)["parent"] == url
    reader = open_reader(branch_url)
    assert count_rows(reader, min_version=start_version) == 1

    writer.execute("INSERT INTO items SELECT range FROM range(1, 100)")
    branch_writer = open_writer(branch_url, if_active="error")
    branch_writer.execute("INSERT INTO items VALUES (-1)")
    assert count_rows(reader, min_version=branch_writer.version) == 2
    branch_writer.execute("CHECKPOINT; INSERT INTO items VALUES (-2)")
    assert count_rows(reader, min_version=branch_writer.version) == 3
    assert count_rows(open_reader(url), min_version=writer.version) == 100
    assert branch_writer.version < 2**53
    for other_reader, version in (
        (reader, writer.version),
        (open_reader(url), branch_writer.version),
    ):
        with pytest.raises(pailfs.StaleSnapshotError, match=f"min_version={version}"):
            count_rows(other_reader, min_version=version)


def test_versions_of_a_sibling_or_of_a_deleted_branch_are_refused(
    store, url, branch_url, writer, open_reader
):
    versions = []
    for target in store.get_url("sibling"), branch_url:
        versions.append(int(run_successfully("branch", "create", url, target).split()[-1]))
    run_successfully("delete", branch_url, "--yes")
    run_successfully("branch", "create", url, branch_url)
    reader = open_reader(branch_url)
    for version in versions:
        with pytest.raises(pailfs.StaleSnapshotError, match=f"min_version={version}"):
            count_rows(reader, min_version=version)


def test_unrelated_branches_in_one_series_refuse_each_others_versions(
    store, url, branch_url, writer, open_reader, open_writer
):
    # Equal tombstones make both creations choose the same series.
    other_url, other_parent_url = store.get_url("other"), store.get_url("other-parent")
    run_successfully("branch", "create", url, branch_url)
    run_successfully("delete", branch_url, "--yes")
    store.put_object("other/manifest", store.get_object("branch/manifest"))
    with open_writer(other_parent_url) as other_writer:
        other_writer.execute("CREATE TABLE items (id BIGINT)")
    versions = {
        target: int(run_successfully("branch", "create", parent, target).split()[-1])
        for parent, target in [(url, branch_url), (other_parent_url, other_url)]
    }
    (lower_url, lower), (higher_url, higher) = sorted(versions.items(), key=lambda item: item[1])
    assert lower // 10**12 == higher // 10**12
    assert_refusal(open_reader(lower_url), higher)
    # A nested branch has the same limits for the versions of its parent.
    run_successfully("branch", "create", higher_url, nested_url := store.get_url("nested"))
    for reader in open_reader(higher_url), open_reader(nested_url):
        count_rows(reader, min_version=higher)
        assert_refusal(reader, lower)


def test_concurrent_creations_get_distinct_version_ranges(
    store, url, branch_url, writer, open_reader, cleanup
):
    # Equal tombstones make both creations choose the same range first.
    urls = [branch_url, store.get_url("sibling")]
    run_successfully("branch", "create", url, branch_url)
    run_successfully("delete", branch_url, "--yes")
    store.put_object("sibling/manifest", store.get_object("branch/manifest"))
    creation, rule = start_paused_creation(store, cleanup, url, branch_url, "volume/branches/")
    pailfs.create_branch(url, urls[1])
    rule.release_requests()
    assert creation.wait() == 0, creation.stderr.read()
    assert len(store.list_objects("volume/branches/")) == 2
    for target, other in urls, urls[::-1]:
        assert_refusal(open_reader(target), get_status(other)["version"])


def test_pin_protects_the_shared_objects_until_the_branch_is_deleted(
    store, url, branch_url, tmp_path
):
    nested_url = store.get_url("nested")
    original = import_generated_file(url, tmp_path, 40)
    original_keys = set(list_log_keys(store))
    assert store.count_requests(key_contains="logs") > 0
    store.reset_counters()
    run_successfully("branch", "create", url, branch_url)
    assert store.count_requests(key_contains="logs") == 0
    changed = replace_chunks(branch_url, tmp_path, original, range(20), seed=1)
    run_successfully("branch", "create", branch_url, nested_url)
    replace_chunks(branch_url, tmp_path, original, range(40), seed=2)
    replace_chunks(url, tmp_path, original, range(40), seed=3)
    for volume_url in url, branch_url, nested_url:
        collect_everything(volume_url)
    run_successfully("verify", nested_url)
    assert export_database(nested_url, tmp_path) == changed
    assert not store.list_objects("nested/logs/")

    for parent_url, child_url in (url, branch_url), (branch_url, nested_url):
        message = run_expecting_error("delete", parent_url, "--yes")
        assert "it has branches" in message and message.split()[-1] == child_url
    run_successfully("delete", nested_url, "--yes")
    run_successfully("delete", branch_url, "--yes")
    assert not store.list_objects("volume/branches/")
    run_successfully("gc", url)
    assert not original_keys & set(list_log_keys(store))
    run_successfully("delete", url, "--yes")


def test_branch_starts_at_an_earlier_version(store, url, tmp_path):
    original = import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "first")
    point = json.loads(run_successfully("history", url, "--json"))[-1]
    replace_chunks(url, tmp_path, original, range(8), seed=1)
    selectors = {"named": "--snapshot=first", "dated": f"--at={point['time']}"}
    for name, selector in selectors.items():
        run_successfully("branch", "create", url, store.get_url(name), selector)
    run_successfully("snapshot", "delete", url, "first")
    collect_everything(url)
    for name in selectors:
        assert export_database(store.get_url(name), tmp_path) == original
        message = run_expecting_error("branch", "publish", store.get_url(name))
        assert "the parent has changed" in message


def test_branch_starts_at_any_commit_of_the_window(store, url, branch_url, writer, open_reader):
    versions = [insert_row(writer), insert_row(writer)]
    writer.execute("CHECKPOINT")
    versions.append(insert_row(writer))
    writer.close()
    urls = [branch_url, store.get_url("second"), store.get_url("third")]
    for target, version in zip(urls, versions, strict=True):
        pailfs.create_branch(url, target, at_version=version)
    assert [branch["version"] for branch in pailfs.list_branches(url)] == versions
    collect_everything(url)
    for row_count, (target, version) in enumerate(zip(urls, versions, strict=True), start=2):
        assert count_rows(open_reader(target), min_version=version) == row_count
    assert_refusal(open_reader(branch_url), versions[1])
    assert "the parent has changed" in run_expecting_error("branch", "publish", urls[1])
    run_successfully("branch", "publish", urls[2])
    arguments = "branch", "create", url, store.get_url("expired"), f"--at-version={versions[0]}"
    assert f"cannot read version {versions[0]}" in run_expecting_error(*arguments)


def test_branch_of_a_replica_reports_the_version_of_its_source(regions, writer):
    branch_url = regions.stores["west"].get_url("branch")
    writer.close()
    version = regions.get_status("east")["version"]
    regions.start_follower().wait_for_version(version)
    report = json.loads(regions.run_command("branch create", branch_url, "--json"))
    [branch] = json.loads(regions.run_command("branch list", "--json"))
    assert report["parent_version"] == branch["version"] == version
    with pailfs.open_reader(branch_url, profile="west") as reader:
        assert count_rows(reader, min_version=version) == 1
        assert_refusal(reader, version + 1)


def test_repair_of_a_branch_rebuilds_a_table_of_its_parent(store, url, branch_url, tmp_path):
    original = import_generated_file(url, tmp_path, 300)
    [table_key] = store.list_objects("volume/tables/")
    expected = replace_chunks(url, tmp_path, original, range(8), seed=1)
    run_successfully("branch", "create", url, branch_url)
    store.delete_object(table_key)
    assert "repaired the damage" in run_successfully("repair", branch_url)
    assert export_database(branch_url, tmp_path) == expected


def test_branch_can_be_restored_copied_and_repaired(store, url, branch_url, tmp_path):
    original = import_generated_file(url, tmp_path, 12)
    run_successfully("branch", "create", url, branch_url)
    run_successfully("snapshot", "create", branch_url, "start")
    changed = replace_chunks(branch_url, tmp_path, original, range(6), seed=1)
    run_successfully("copy", branch_url, store.get_url("copy"))
    assert export_database(store.get_url("copy"), tmp_path) == changed

    store.delete_object("branch/manifest")
    assert list_branches(url) == {branch_url: "unreadable"}
    replace_chunks(url, tmp_path, original, range(12), seed=2)
    collect_everything(url)
    assert f"{branch_url}, which cannot be read" in run_expecting_error("delete", url, "--yes")
    run_successfully("repair", branch_url)
    assert export_database(branch_url, tmp_path) == changed
    run_successfully("restore", branch_url, "start")
    collect_everything(branch_url)
    run_successfully("verify", branch_url)
    assert export_database(branch_url, tmp_path) == original
    run_successfully("copy", store.get_url("copy"), branch_url, "--replace")
    assert export_database(branch_url, tmp_path) == changed


def test_verify_names_a_damaged_object_of_the_parent(store, url, branch_url, tmp_path):
    import_generated_file(url, tmp_path, 12)
    run_successfully("branch", "create", url, branch_url)
    key = list_log_keys(store)[0]
    invert_byte(store, key, 100)
    result = run_pailfs("verify", branch_url)
    assert result.returncode == 1 and key.removeprefix("volume/") in result.stdout + result.stderr
    store.delete_object(key)
    assert f"missing from {url}" in run_expecting_error("export", branch_url, tmp_path / "out")


def test_reader_of_a_branch_uses_the_cached_chunks_of_its_parent(
    store, url, branch_url, open_writer, open_reader, tmp_path
):
    with open_writer(cache_directory=tmp_path / "writer-cache") as writer:
        writer.execute("CREATE TABLE items AS SELECT hash(range) AS id FROM range(1000000)")
    run_successfully("branch", "create", url, branch_url)

    def count_downloaded_bytes():
        rows = store.get_counters(client="reader", key_contains="logs")
        return sum(row.response_bytes for row in rows)

    query = "SELECT bit_xor(id) FROM items"
    expected = open_reader(url).execute(query).fetchall()
    parent_bytes = count_downloaded_bytes()
    assert open_reader(branch_url).execute(query).fetchall() == expected
    assert count_downloaded_bytes() - parent_bytes < parent_bytes / 4


def test_branch_without_access_to_its_parent_is_refused_at_its_open(
    store, url, branch_url, writer, open_reader, open_writer
):
    run_successfully("branch", "create", url, branch_url)
    writer.close()
    epoch = get_status(branch_url)["epoch"]
    with store.add_rule("error", key_contains="volume/", status=403):
        for open_branch in open_reader, open_writer:
            with pytest.raises(pailfs.MountError, match=f"shares the objects of {url}"):
                open_branch(branch_url)
    assert get_status(branch_url)["epoch"] == epoch


@pytest.mark.parametrize("key", ["volume/branches/", "volume/manifest", "branch/manifest"])
def test_deletion_of_the_parent_cancels_a_stalled_creation(
    store, url, branch_url, cleanup, tmp_path, key
):
    import_generated_file(url, tmp_path, 4)
    creation, rule = start_paused_creation(store, cleanup, url, branch_url, key)
    run_successfully("delete", url, "--yes")
    rule.release_requests()
    assert creation.wait() == 1
    assert "does not exist" in run_expecting_error("export", branch_url, tmp_path / "out")
    import_generated_file(url, tmp_path, 2)
    assert list_branches(url) == {}
    run_successfully("branch", "create", url, branch_url)


def test_declined_deletion_cancels_no_creation(store, url, branch_url, cleanup, tmp_path):
    import_generated_file(url, tmp_path, 1)
    creation, rule = start_paused_creation(store, cleanup, url, branch_url, "branch/manifest")
    command = [get_pailfs_binary(), "delete", url]
    result = subprocess.run(command, input="n\n", capture_output=True, text=True)
    assert "was not confirmed" in result.stderr
    rule.release_requests()
    assert creation.wait() == 0, creation.stderr.read()


def test_gc_releases_the_pin_of_an_interrupted_deletion(store, url, branch_url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    run_successfully("branch", "create", url, branch_url)
    with store.add_rule("error", key_contains="volume/branches/", status=403):
        result = run_pailfs("delete", branch_url, "--yes")
    assert result.returncode == 0 and "until `pailfs gc` runs" in result.stderr
    assert list_branches(url) == {} and store.list_objects("volume/branches/")
    run_successfully("gc", url)
    assert not store.list_objects("volume/branches/")


def test_deleting_a_byte_copy_of_a_branch_keeps_its_pin(store, url, branch_url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    run_successfully("branch", "create", url, branch_url)
    for key in store.list_objects("branch/"):
        store.put_object(key.replace("branch/", "clone/", 1), store.get_object(key))
    run_successfully("delete", store.get_url("clone"), "--yes")
    assert list_branches(url) == {branch_url: "active"}


def test_invalid_arguments_change_nothing(store, url, branch_url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    store.put_object("occupied/notes.txt", b"text")

    def list_keys():
        return {key for key in store.list_objects() if "/leases/released-" not in key}

    expected_keys = list_keys()
    for arguments, expected in [
        (["create", url, url], "is already a volume"),
        (["create", url, f"{url}/inner"], "inside the volume"),
        (["create", url, "s3://other-bucket/branch"], "must be in the bucket of its parent"),
        (["create", url, store.get_url("occupied")], "the prefix is not empty"),
        (["create", url, store.get_url("x.duckdb")], "looks like a database file"),
        (["create", url, "branch"], "invalid branch"),
        (["create", url, branch_url, "--snapshot=absent"], "does not exist"),
        (["create", store.get_url("absent"), branch_url], "does not exist"),
        (["list", store.get_url("absent")], "does not exist"),
        (["publish", url], "it is not a branch"),
    ]:
        assert expected in run_expecting_error("branch", *arguments), arguments
        assert list_keys() == expected_keys, arguments


def test_python_functions(url, branch_url, writer):
    pailfs.snapshot(url, "-start")
    start_version = writer.version
    writer.close()
    version = pailfs.create_branch(url, branch_url, snapshot="-start")
    assert version == pailfs.status(branch_url)["version"]
    [branch] = pailfs.list_branches(url)
    assert (branch["url"], branch["version"]) == (branch_url, start_version)
    assert branch["created_at"].utcoffset() is not None
    with pytest.raises(ValueError, match="at most one"):
        pailfs.publish_branch(branch_url, snapshot="-start", at="now")
    assert pailfs.publish_branch(branch_url) == pailfs.status(url)["version"]
    with pytest.raises(pailfs.MountError, match="is not a branch"):
        pailfs.delete_branch(url)
    pailfs.delete_branch(branch_url)
    assert pailfs.list_branches(url) == []


def test_branch_of_a_directory(tmp_path):
    url, branch_url = f"file://{tmp_path}/main%20volume", f"file://{tmp_path}/día 1"
    original = import_generated_file(url, tmp_path, 4)
    run_successfully("branch", "create", url, branch_url)
    changed = replace_chunks(branch_url, tmp_path, original, [2], seed=1)
    run_successfully("branch", "publish", branch_url)
    assert export_database(url, tmp_path) == changed
    # An unmounted file system looks like this.
    (tmp_path / "día 1").rename(tmp_path / "moved")
    run_successfully("gc", url)
    assert "delete this volume's object branches/" in run_expecting_error("delete", url, "--yes")
    (tmp_path / "moved").rename(tmp_path / "día 1")
    assert list_branches(url) == {branch_url: "active"}


@pytest.mark.format_2
def test_volume_of_format_2_needs_an_upgrade(store, url, branch_url, tmp_path):
    original = import_generated_file(url, tmp_path, 2)
    run_successfully("snapshot", "create", url, "old")
    for options in [], ["--snapshot=old"]:
        message = run_expecting_error("branch", "create", url, branch_url, *options)
        assert "run `pailfs upgrade URL`" in message
    assert list_branches(url) == {} and not store.list_objects("volume/shared/")
    run_successfully("upgrade", url)
    run_successfully("branch", "create", url, branch_url, "--snapshot=old")
    assert export_database(branch_url, tmp_path) == original


@pytest.mark.requires("last-format-2-release")
def test_217cbbd_only_reads_a_parent_and_refuses_a_branch(
    store, url, branch_url, start_mount, tmp_path
):
    binary, original = get_last_format_2_binary(), import_generated_file(url, tmp_path, 4)
    reader = start_mount("reader", binary=binary)
    run_successfully("snapshot", "create", url, "start")
    run_successfully("branch", "create", url, branch_url)
    run_successfully("snapshot", "create", branch_url, "start")
    changed = replace_chunks(branch_url, tmp_path, original, [1], seed=1)
    run_successfully("branch", "publish", branch_url)
    wait_until(lambda: (reader.latest / "x.duckdb").read_bytes() == changed)
    reader.unmount()
    (tmp_path / "mountpoint").mkdir()

    def read_volume_objects():
        """A command can store a lease or a probe before it reads the features."""
        objects = read_bucket(store).items()
        return {key: body for key, body in objects if key.split("/")[1] not in ("leases", "probes")}

    expected_objects = read_volume_objects()
    for target, feature in (url, '"format-3"'), (branch_url, '"branch"'):
        commands = [
            ["mount", target, tmp_path / "mountpoint", "--foreground", "--writer"],
            ["gc", target],
            ["snapshot", "delete", target, "start"],
            ["delete", target, "--yes"],
            ["repair", branch_url] if target == branch_url else ["restore", url, "start"],
        ]
        if target == branch_url:
            commands.append(["mount", target, tmp_path / "mountpoint", "--foreground"])
            commands.append(["export", target, tmp_path / "out", "--snapshot=start"])
        for arguments in commands:
            result = run_pailfs(*arguments, binary=binary)
            assert result.returncode == 1 and feature in result.stderr, result
            assert read_volume_objects() == expected_objects, arguments


@pytest.mark.requires("last-format-2-release")
def test_217cbbd_does_not_delete_a_parent_whose_manifest_is_lost(store, url, branch_url, tmp_path):
    binary, original = get_last_format_2_binary(), import_generated_file(url, tmp_path, 4)
    run_successfully("branch", "create", url, branch_url)
    assert run_successfully("list", url).split() == [url]
    store.delete_object("volume/manifest")
    # The first refusal recommends the second command.
    for target in url, f"{url}/shared", url:
        assert run_pailfs("delete", target, "--yes", binary=binary).returncode == 1
    assert export_database(branch_url, tmp_path) == original
    for target in branch_url, url:
        run_successfully("delete", target, "--yes")
    assert list(store.list_objects("volume/")) == ["volume/manifest"]
