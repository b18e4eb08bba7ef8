"""Reading and restoring any commit of the commit window, by its version or its time."""

import json
import os
from datetime import UTC, datetime, timedelta

import pytest

import pailfs
from e2e.commands import (
    export_files,
    invert_byte,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import count_rows, wait_until, write_file
from testkit.mount import Mount, run_pailfs
from testkit.programs import build_clock_environment, get_last_format_2_binary

SEGMENT_PREFIX = "volume/commits/"
FILE_BYTES = 1_000_000
# No round of maintenance, and so no restore point, follows the writer's start.
NO_MAINTENANCE = ["--maintenance-interval=24h"]


def get_last_version(url):
    return pailfs.history(url, commits=True)[-1]["version"]


def write_commits(mount, url, contents):
    """Replaces x.bin with each of `contents`, and returns the content of each version."""
    versions = {}
    for content in contents:
        write_file(mount.latest / "x.bin", content)
        versions[get_last_version(url)] = content
    return versions


def write_until_segment(mount, store):
    """Commits until the store has a segment."""
    while not store.list_objects(SEGMENT_PREFIX):
        for _ in range(10):
            write_file(mount.latest / "filler", os.urandom(8))


@pytest.fixture
def export_content(url, tmp_path_factory):
    """Returns x.bin of the version that the options select."""
    return lambda *options: export_files(url, tmp_path_factory.mktemp("out"), *options)["x.bin"]


def test_undo_of_a_delete_keeps_every_earlier_commit(writer, open_reader, url):
    row_counts = {}
    for row in range(1, 150):
        writer.execute("INSERT INTO items VALUES (?)", [row])
        row_counts[writer.version] = row + 1
    good_version, good_time = writer.version, datetime.now(UTC)
    writer.execute("DELETE FROM items")

    commits = pailfs.history(url, commits=True)
    assert {commit["version"] for commit in commits} > row_counts.keys()
    assert [commit["time"] for commit in commits] == sorted({commit["time"] for commit in commits})
    for commit in [commit for commit in commits if commit["version"] in row_counts][::50]:
        expected_count = row_counts[commit["version"]]
        assert count_rows(open_reader(at_version=commit["version"])) == expected_count
        assert count_rows(open_reader(at=commit["time"])) == expected_count
    writer.execute(f"ATTACH 'pailfs:{url}' AS old (at_version {good_version})")
    assert writer.cursor().execute("SELECT count(*) FROM old.items").fetchall() == [(150,)]

    deleted_version = writer.version
    for arguments, expected_count in [
        ({"at": good_time}, 150),
        ({"at_version": deleted_version}, 0),
        ({"at_version": good_version}, 150),
    ]:
        pailfs.restore(url, fence_writer=True, **arguments)
        assert count_rows(open_reader(), max_staleness=0) == expected_count


def test_each_command_reads_a_version_after_crashes_and_collection(
    store, url, start_mount, export_content, tmp_path
):
    # The first writer's objects stay inline, and the second writer retires them.
    store.add_rule("pause", client="first", method="PUT", key_contains="logs/")
    first = start_mount("first", writer=True, options=NO_MAINTENANCE)
    versions = write_commits(first, url, [b"a", b"b"])
    first.kill()
    second = start_mount("second", writer=True, options=NO_MAINTENANCE)
    versions |= write_commits(second, url, [os.urandom(FILE_BYTES), b"d"])
    write_until_segment(second, store)
    versions |= write_commits(second, url, [b"e", b"f"])
    second.kill()
    start_mount("third", writer=True).unmount()
    run_successfully("gc", url)

    for version, content in versions.items():
        assert export_content(f"--at-version={version}") == content
        assert "is intact" in run_successfully("verify", url, f"--at-version={version}")
    option = f"--at-version={min(versions)}"
    assert (start_mount("old", options=[option]).latest / "x.bin").read_bytes() == b"a"
    run_successfully("copy", url, store.get_url("copy"), option)
    assert export_files(store.get_url("copy"), tmp_path / "copy") == {"x.bin": b"a"}
    run_successfully("branch", "create", url, store.get_url("branch"), option)
    assert export_files(store.get_url("branch"), tmp_path / "branch") == {"x.bin": b"a"}
    run_successfully("restore", url, option)
    assert export_content() == b"a"


@pytest.mark.parametrize(
    ("start", "keeps_writer"),
    [("branch", False), ("upgrade", False), ("upgrade", True), ("window", False), ("window", True)],
)
def test_commit_before_the_start_of_the_journal_is_listed(
    store, url, start_mount, monkeypatch, tmp_path, start, keeps_writer
):
    monkeypatch.setenv("PAILFS_NEW_VOLUME_FORMAT", "2" if start == "upgrade" else "")
    mount = start_mount("first", writer=True, options=NO_MAINTENANCE)
    if start == "window":
        run_successfully("retention", url, "--commit-window=0s")
    for content in [b"earlier", b"good"]:
        write_file(mount.latest / "x.bin", content)
    if not keeps_writer:
        mount.unmount()
    if start == "branch":
        parent_url, url = url, store.get_url("branch")
        run_successfully("branch", "create", parent_url, url)
    elif start == "upgrade":
        run_successfully("upgrade", url)
    else:
        run_successfully("retention", url, "--commit-window=1h")
    if not keeps_writer:
        mount = start_mount("second", url=url, writer=True)
    write_file(mount.latest / "x.bin", b"bad")

    first_commit, *later_commits = pailfs.history(url, commits=True)
    assert first_commit["time"] is None
    assert later_commits and all(commit["time"] for commit in later_commits)
    assert run_successfully("history", url, "--commits").startswith("unknown time")
    option = f"--at-version={first_commit['version']}"
    assert export_files(url, tmp_path / "out", option) == {"x.bin": b"good"}


def test_time_in_an_idle_period_needs_no_option(url, start_mount, export_content):
    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    write_file(mount.latest / "x.bin", b"first")
    at = datetime.now(UTC).isoformat()
    write_file(mount.latest / "x.bin", b"second")
    assert export_content("--at=1us") == b"second"
    result = run_pailfs("restore", url, "--at", at, "--fence-writer")
    assert result.returncode == 0 and "lacks" not in result.stderr, result.stderr
    assert export_content() == b"first"


@pytest.mark.requires("faketime")
@pytest.mark.parametrize("offset_hours", [-3, 3])
def test_commit_times_follow_the_clock_of_the_store(store, url, cleanup, tmp_path, offset_hours):
    environment = store.get_environment("writer") | build_clock_environment(offset_hours)
    mount = Mount(url, tmp_path / "writer", writer=True, environment=environment)
    cleanup.enter_context(mount)

    def has_corrected_time():
        write_file(mount.latest / "x.bin", b"content")
        error = pailfs.history(url, commits=True)[-1]["time"] - datetime.now(UTC)
        return abs(error) < timedelta(minutes=5)

    wait_until(has_corrected_time)


def test_expiry_frees_the_space_and_spares_a_reader(store, url, start_mount, export_content):
    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    versions = write_commits(mount, url, [os.urandom(FILE_BYTES) for _ in range(5)])
    write_until_segment(mount, store)
    mount.unmount()
    read_version, _, expired_version, _, last_version = versions
    reader = start_mount("reader", options=[f"--at-version={read_version}"])

    def count_stored_files():
        run_successfully("gc", url)
        return round(store.get_usage("volume/logs/").stored_bytes / FILE_BYTES)

    assert count_stored_files() == 5
    assert "commit window 1s" in run_successfully("retention", url, "--commit-window=1s")
    wait_until(lambda: count_stored_files() == 2)
    assert store.list_objects(SEGMENT_PREFIX) == {}
    assert (reader.latest / "x.bin").read_bytes() == versions[read_version]
    run_successfully("retention", url, "--commit-window=1h")
    message = run_expecting_error("verify", url, f"--at-version={expired_version}")
    assert "precedes the commit window" in message
    assert len(pailfs.history(url, commits=True)) == 1
    assert last_version < get_last_version(url)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_lost_segment_never_selects_another_commit(
    store, url, start_mount, export_content, is_deleted
):
    # A restore point from the writer's start could also have the lost version.
    store.add_rule("error", client="writer", method="PUT", key_contains="history/", status=403)
    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    [lost_version] = write_commits(mount, url, [b"first"])
    at = datetime.now(UTC).isoformat()
    write_until_segment(mount, store)
    [key] = store.list_objects(SEGMENT_PREFIX)
    store.delete_object(key) if is_deleted else invert_byte(store, key, 40)

    def is_version_refused():
        write_file(mount.latest / "x.bin", b"later")
        return run_pailfs("verify", url, f"--at-version={lost_version}").returncode == 1

    wait_until(is_version_refused)
    message = run_expecting_error("restore", url, f"--at-version={lost_version}", "--fence-writer")
    assert ("segment of its journal is missing" if is_deleted else "commits/") in message
    message = run_expecting_error("restore", url, "--at", at, "--fence-writer")
    assert ("no restore point" if is_deleted else "commits/") in message
    [version] = write_commits(mount, url, [b"last"])
    assert export_content(f"--at-version={version}") == b"last"


@pytest.mark.parametrize("loss", ["manifest", "rollback", "segment"])
def test_time_of_a_lost_commit_selects_no_earlier_restore_point(
    store, url, start_mount, export_content, tmp_path, loss
):
    mount = start_mount("first", writer=True, options=NO_MAINTENANCE)
    write_file(mount.latest / "x.bin", b"point")
    mount.unmount()
    old_manifest, point = store.get_object("volume/manifest"), pailfs.history(url)[-1]
    wait_until(lambda: datetime.now(UTC) > point["time"])
    store.add_rule("error", client="second", method="PUT", key_contains="history/", status=403)
    mount = start_mount("second", writer=True, options=NO_MAINTENANCE)
    write_file(mount.latest / "x.bin", b"selected")
    option = f"--at={pailfs.history(url, commits=True)[-1]['time'].isoformat()}"
    while len(store.list_objects(SEGMENT_PREFIX)) < 2:
        write_file(mount.latest / "x.bin", os.urandom(8))
    mount.kill()
    assert export_content(option) == b"selected"

    def assert_refusal_of_time():
        message = run_expecting_error("export", url, tmp_path / "refused", option)
        assert "the commit window has lost the time" in message
        assert export_content(f"--at={message.split()[-1]}") == b"point"

    if loss == "manifest":
        store.delete_object("volume/manifest")
    elif loss == "rollback":
        store.put_object("volume/manifest", old_manifest)
    else:
        store.delete_object(min(store.list_objects(SEGMENT_PREFIX)))
    assert_refusal_of_time()
    run_successfully("restore", url, "--at=now", "--fence-writer")
    assert_refusal_of_time()
    run_successfully("retention", url, "--commit-window=0s")
    assert export_content(option) == b"point"


def test_refused_segments_stop_no_commit_and_leave_no_gap(store, url, start_mount, export_content):
    store.add_rule("error", client="writer", method="PUT", key_contains="commits/", status=403)
    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    [version] = write_commits(mount, url, [b"first"])
    for index in range(100):
        write_file(mount.latest / "x.bin", str(index).encode())
    assert store.list_objects(SEGMENT_PREFIX) == {}
    mount.kill()
    start_mount("next", writer=True)
    wait_until(lambda: store.list_objects(SEGMENT_PREFIX))
    assert export_content(f"--at-version={version}") == b"first"


def test_replica_has_the_versions_of_its_source(store, url, start_mount, cleanup, tmp_path):
    mount, replica_url = start_mount("writer", writer=True), store.get_url("replica")
    write_file(mount.latest / "x.bin", b"initial")
    start_command(cleanup, "copy", url, replica_url, "--follow")
    versions = {}

    def replicate_commit():
        versions.update(write_commits(mount, url, [os.urandom(8)]))
        command = ["history", replica_url, "--commits"]
        wait_until(lambda: f"version {max(versions)}\t" in run_pailfs(*command).stdout)

    while not store.list_objects("replica/commits/"):
        replicate_commit()
    replicate_commit()
    for version in [min(versions), max(versions)]:
        files = export_files(replica_url, tmp_path / str(version), f"--at-version={version}")
        assert files == {"x.bin": versions[version]}
    assert "has not copied" in run_expecting_error("verify", replica_url, "--at-version=1")


def test_deletion_removes_the_segments(store, url, start_mount):
    mount = start_mount("writer", writer=True)
    write_until_segment(mount, store)
    mount.unmount()
    run_successfully("delete", url, "--yes")
    assert store.list_objects(SEGMENT_PREFIX) == {}


@pytest.mark.format_2
def test_format_2_has_only_the_versions_of_its_restore_points(url, start_mount, export_content):
    for content in [b"first", b"second"]:
        mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
        write_file(mount.latest / "x.bin", content)
        mount.unmount()
    assert export_content(f"--at-version={pailfs.history(url)[0]['version']}") == b"first"
    for command in [
        ["history", url, "--commits"],
        ["retention", url, "--commit-window=1h"],
        ["verify", url, "--at-version=1"],
    ]:
        assert "run `pailfs upgrade URL`" in run_expecting_error(*command)

    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    run_successfully("upgrade", url)
    for version, content in write_commits(mount, url, [b"third", b"fourth"]).items():
        assert export_content(f"--at-version={version}") == content


def test_invalid_input_names_its_cause(writer, url):
    settings = json.loads(run_successfully("retention", url, "--json"))
    assert settings["commit_window_seconds"] == 3600
    assert "exceeds the retention" in run_expecting_error("retention", url, "--commit-window=2d")
    assert "newest version is" in run_expecting_error("verify", url, "--at-version=999999")
    for text in ["0", "-1", "1.5", "latest", "9" * 30]:
        assert "positive integer" in run_pailfs("verify", url, f"--at-version={text}").stderr
    run_successfully("verify", url, f"--at-version= {writer.version}\n")
    with pytest.raises(pailfs.MountError, match="positive integer"):
        pailfs.open_reader(url, at_version="latest")
    with pytest.raises(ValueError, match="exactly one of"):
        pailfs.restore(url, at="1m", at_version=writer.version)


@pytest.mark.requires("last-format-2-release")
def test_earlier_release_reads_beside_the_journal_and_deletes_nothing(
    store, url, start_mount, export_content, tmp_path
):
    binary = get_last_format_2_binary()
    mount = start_mount("writer", writer=True, options=NO_MAINTENANCE)
    versions = write_commits(mount, url, [b"first", b"second"])
    reader = start_mount("reader", binary=binary)
    write_until_segment(mount, store)
    write_file(mount.latest / "x.bin", b"last")
    wait_until(lambda: (reader.latest / "x.bin").read_bytes() == b"last")
    mount.unmount()
    assert run_pailfs("verify", url, "--at=now", binary=binary).returncode == 0

    environment = store.get_environment("earlier")
    (tmp_path / "mountpoint").mkdir()
    for command in [
        ["gc", url],
        ["retention", url, "0s"],
        ["restore", url, "--at=now"],
        ["delete", url, "--yes"],
        ["mount", url, tmp_path / "mountpoint", "--foreground", "--writer"],
    ]:
        result = run_pailfs(*command, binary=binary, environment=environment)
        assert result.returncode == 1 and "format-3" in result.stderr, result
    for version, content in versions.items():
        assert export_content(f"--at-version={version}") == content
