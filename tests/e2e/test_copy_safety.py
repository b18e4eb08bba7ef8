"""A copy, an import or a restore that succeeds leaves a readable and current target."""

import itertools
import os
import shutil

import pytest

from e2e.commands import (
    create_database,
    export_files,
    flip_bits,
    generate_database_bytes,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_expecting_error,
    run_successfully,
    select_newest_point,
    start_command,
    start_program,
)
from e2e.support import read_bucket, write_file
from testkit.mount import get_pailfs_binary, get_previous_release_binary, run_pailfs
from testkit.programs import get_first_format_2_binary
from testkit.store import Store

DAMAGES = {
    "missing": lambda store, key: store.delete_object(key),
    "truncated": lambda store, key: store.put_object(key, store.get_object(key)[:1000]),
    "corrupt": lambda store, key: invert_byte(store, key, 1000),
}


@pytest.mark.parametrize(
    ("command", "damage"),
    [
        ("copy", "missing"),
        ("copy", "truncated"),
        ("copy", "corrupt"),
        ("copy --no-verify", "truncated"),
        ("copy --replace", "corrupt"),
        ("import --replace", "missing"),
        ("import --replace", "corrupt"),
    ],
)
def test_damaged_object_of_the_target_is_replaced(store, url, tmp_path, command, damage):
    source_url = store.get_url("source")
    content = import_generated_file(source_url, tmp_path, 40)
    run_successfully("copy", source_url, url)
    DAMAGES[damage](store, list_log_keys(store)[0])
    source = tmp_path / "x.duckdb" if "import" in command else source_url
    run_successfully(*command.split(), source, url)
    run_successfully("verify", url)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


def test_repeat_with_changes_replaces_a_corrupt_file_of_a_directory(url, start_mount, tmp_path):
    """The damage changes neither the size nor the modification time, so no listing shows it."""
    content, target = import_generated_file(url, tmp_path, 8), (tmp_path / "target").as_uri()
    run_successfully("copy", url, target)
    path = max((tmp_path / "target/logs").iterdir(), key=lambda path: path.stat().st_size)
    metadata = path.stat()
    path.write_bytes(flip_bits(path.read_bytes(), [metadata.st_size // 2]))
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
    write_file(start_mount("writer", writer=True).latest / "added", b"added")
    run_successfully("copy", url, target)
    run_successfully("verify", target)
    assert export_files(target, tmp_path / "out") == {"x.duckdb": content, "added": b"added"}


def test_missing_table_of_the_target_is_rebuilt(store, url, tmp_path):
    statements = "CREATE TABLE t AS SELECT hash(range) FROM range(600_000); CHECKPOINT"
    create_database(tmp_path / "x.duckdb", statements, "BLOCK_SIZE 16384")
    run_successfully("import", tmp_path / "x.duckdb", source_url := store.get_url("source"))
    run_successfully("copy", source_url, url)
    store.delete_object(*store.list_objects("volume/tables/"))
    run_successfully("copy", source_url, url)
    run_successfully("verify", url)


def test_restore_without_verification_reports_a_missing_object(store, url, tmp_path):
    import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "shared")
    store.delete_object(list_log_keys(store)[0])
    assert "not verified as intact" in run_expecting_error("restore", url, "shared", "--no-verify")


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_slow_copy_does_not_revert_a_later_one(store, url, start_mount, cleanup, tmp_path, options):
    mount, target = start_mount("writer", writer=True), store.get_url("target")
    write_file(mount.latest / "data", b"older")
    command = ["env", f"AWS_ENDPOINT_URL={store.get_endpoint('slow')}", get_pailfs_binary()]
    with store.add_rule("pause", client="slow", key_contains="target/copy") as rule:
        process = start_program(cleanup, *command, "copy", url, target, *options)
        rule.wait_until_triggered()
        write_file(mount.latest / "data", b"newer")
        run_successfully("copy", url, target)
    process.wait()
    assert export_files(target, tmp_path / "out") == {"data": b"newer"}


def test_late_record_does_not_block_a_repeat(store, url, start_mount, tmp_path):
    mount, target = start_mount("writer", writer=True), store.get_url("target")
    with store.add_rule("apply_late", method="PUT", key_contains="target/copy", count=1) as rule:
        for content in (b"first", b"second"):
            write_file(mount.latest / "data", content)
            run_successfully("copy", url, target)
    rule.wait_until_completed()
    write_file(mount.latest / "data", b"third")
    run_successfully("copy", url, target)
    assert export_files(target, tmp_path / "out") == {"data": b"third"}


@pytest.mark.parametrize("is_first", [False, True])
def test_copy_accepts_the_result_of_an_overlapping_one(store, url, cleanup, tmp_path, is_first):
    source_url = store.get_url("source")
    content = import_generated_file(source_url, tmp_path, 1) + b"newer"
    if not is_first:
        run_successfully("copy", source_url, url)
    (tmp_path / "x.duckdb").write_bytes(content)
    run_successfully("import", tmp_path / "x.duckdb", source_url, "--replace")
    variables = [f"{name}={value}" for name, value in store.get_environment("slow").items()]
    with store.add_rule(
        "delay_response", client="slow", method="GET", key_contains="/copy"
    ) as rule:
        slow_copy = start_program(
            cleanup, "env", *variables, get_pailfs_binary(), "copy", source_url, url
        )
        rule.wait_until_triggered()
        run_successfully("copy", source_url, url)
    assert slow_copy.wait() == 0, slow_copy.stderr.read()
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.parametrize("was_replaced", [False, True])
def test_repeat_keeps_only_a_name_that_a_replacement_has_kept(store, url, tmp_path, was_replaced):
    source_url = store.get_url("source")
    old, new, other = paths = [tmp_path / f"{name}.duckdb" for name in ("old", "new", "other")]
    for seed, path in enumerate(paths):
        path.write_bytes(generate_database_bytes(1, seed))
    run_successfully("import", old, source_url)
    if was_replaced:
        run_successfully("import", other, url)
        run_successfully("copy", source_url, url, "--replace")
    run_successfully("copy", source_url, url)
    run_successfully("import", old, new, source_url, "--replace")
    run_successfully("import", new, source_url, "--replace")
    run_successfully("copy", source_url, url)
    expected_name = other.name if was_replaced else new.name
    assert export_files(url, tmp_path / "out") == {expected_name: new.read_bytes()}


def import_version(url, directory, seed):
    """Replaces the volume's database with generated content, and returns the volume's files."""
    path = directory / "x.duckdb"
    path.write_bytes(generate_database_bytes(1, seed))
    run_successfully("import", path, url, "--replace")
    return {path.name: path.read_bytes()}


@pytest.mark.parametrize("later_commit_count", [0, 3])
@pytest.mark.parametrize("is_rollback", [False, True])
def test_repeat_refuses_a_source_without_the_copied_version(
    url, tmp_path, is_rollback, later_commit_count
):
    """No object of either source shows the version that it lacks."""
    original, source = tmp_path / "original", tmp_path / "byte-copy"
    source_files = import_version(original.as_uri(), tmp_path, seed=0)
    shutil.copytree(original, source)
    copied_files = import_version(original.as_uri(), tmp_path, seed=1)
    run_successfully("copy", original.as_uri(), url)
    if is_rollback:
        shutil.rmtree(original)
        source = source.rename(original)
    for index in range(later_commit_count):
        source_files = import_version(source.as_uri(), tmp_path, seed=2 + index)
    assert "does not continue from" in run_expecting_error("copy", source.as_uri(), url)
    assert export_files(url, tmp_path / "refused") == copied_files
    run_successfully("copy", source.as_uri(), url, "--replace")
    run_successfully("copy", source.as_uri(), url)
    assert export_files(url, tmp_path / "replaced") == source_files


def test_repeat_accepts_a_moved_source_and_its_snapshot(url, tmp_path):
    original = tmp_path / "original"
    older_files = import_version(original.as_uri(), tmp_path, seed=0)
    run_successfully("snapshot", "create", original.as_uri(), "older")
    run_successfully("copy", original.as_uri(), url)
    source_url = shutil.copytree(original, tmp_path / "moved").as_uri()
    newer_files = import_version(source_url, tmp_path, seed=1)
    run_successfully("copy", source_url, url)
    assert export_files(url, tmp_path / "newer") == newer_files
    run_successfully("copy", source_url, url, "--snapshot", "older")
    assert export_files(url, tmp_path / "older") == older_files


def run_many_writers(url, directory):
    """Runs more writers than a manifest records, and returns the volume's files."""
    return [import_version(url, directory, seed) for seed in range(10, 28)][-1]


def repair_lost_manifest(volume_path):
    (volume_path / "manifest").unlink()
    run_successfully("repair", volume_path.as_uri())


@pytest.mark.parametrize(
    ("steps", "has_original_url"),
    [
        *itertools.product(
            ["repair", "writers", "commit repair", "repair expire", "snapshot", "at"], [False, True]
        ),
        ("repair repair expire", True),
        ("writers expire", False),
        ("writers expire", True),
        ("writers expire snapshot", True),
        ("commit snapshot repair expire", True),
        ("commit repair expire", False),
        ("commit repair expire", True),
        ("writers expire snapshot", False),
    ],
)
def test_older_byte_copy_does_not_revert_the_backup(url, tmp_path, steps, has_original_url):
    original, source, options = tmp_path / "original", tmp_path / "byte-copy", []
    import_version(original.as_uri(), tmp_path, seed=0)
    shutil.copytree(original, source)
    copied_files = import_version(original.as_uri(), tmp_path, seed=1)
    run_successfully("copy", original.as_uri(), url)
    if has_original_url:
        shutil.rmtree(original)
        source = source.rename(original)
    for step in steps.split():
        match step:
            case "commit":
                import_version(source.as_uri(), tmp_path, seed=2)
            case "repair":
                repair_lost_manifest(source)
            case "writers":
                run_many_writers(source.as_uri(), tmp_path)
            case "expire":
                shutil.rmtree(source / "history")
            case "snapshot":
                run_successfully("snapshot", "create", source.as_uri(), "nightly")
                options = ["--snapshot=nightly"]
            case "at":
                options = [select_newest_point(source.as_uri())]
    assert "pass --replace" in run_expecting_error("copy", source.as_uri(), url, *options)
    assert export_files(url, tmp_path / "refused") == copied_files
    run_successfully("copy", source.as_uri(), url, "--replace", *options)
    run_successfully("copy", source.as_uri(), url, *options)
    assert export_files(url, tmp_path / "target") == export_files(source.as_uri(), tmp_path / "out")


@pytest.mark.parametrize(("has_history", "is_moved"), [(True, False), (False, False), (True, True)])
@pytest.mark.parametrize(
    "steps",
    [
        "writers",
        "repair",
        "repair repair",
        "writers repair",
        "restore",
        "lose restore",
        "repair old",
    ],
)
def test_repeat_accepts_a_source_that_has_had_the_copied_commit(
    url, tmp_path, steps, has_history, is_moved
):
    source, options = tmp_path / "original", []
    older_files = import_version(source.as_uri(), tmp_path, seed=0)
    run_successfully("snapshot", "create", source.as_uri(), "older")
    expected_files = copied_files = import_version(source.as_uri(), tmp_path, seed=1)
    # This writer commits nothing, so the copied version is newer than the last commit.
    import_version(source.as_uri(), tmp_path, seed=1)
    run_successfully("copy", source.as_uri(), url)
    if is_moved:
        source = source.rename(tmp_path / "moved")
    for step in steps.split():
        match step:
            case "writers":
                expected_files = run_many_writers(source.as_uri(), tmp_path)
            case "repair":
                repair_lost_manifest(source)
            case "lose":
                (source / "manifest").unlink()
            case "restore":
                run_successfully("restore", source.as_uri(), "older")
                expected_files = older_files
            case "old":
                options, expected_files = ["--snapshot=older"], older_files
    if not has_history:
        shutil.rmtree(source / "history")
    if not has_history and steps not in ("writers", "restore"):
        # Nothing shows whether the lost manifest has taken the copied commit with it.
        assert "pass --replace" in run_expecting_error("copy", source.as_uri(), url, *options)
        assert export_files(url, tmp_path / "refused") == copied_files
        run_successfully("copy", source.as_uri(), url, "--replace", *options)
    run_successfully("copy", f"{source.as_uri()}/", url, *options)
    assert export_files(url, tmp_path / "out") == expected_files


def test_repeat_accepts_a_repaired_source_whose_history_is_thinned(url, tmp_path):
    source = tmp_path / "original"
    import_version(source.as_uri(), tmp_path, seed=0)
    run_successfully("copy", source.as_uri(), url)
    run_many_writers(source.as_uri(), tmp_path)
    for point in (source / "history").iterdir():
        point.unlink()
    expected_files = import_version(source.as_uri(), tmp_path, seed=1)
    repair_lost_manifest(source)
    run_successfully("copy", source.as_uri(), url)
    assert export_files(url, tmp_path / "out") == expected_files


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_backup_keeps_a_commit_that_its_source_has_lost(store, url, tmp_path, has_snapshot):
    target_url = store.get_url("target")
    import_version(url, tmp_path, seed=0)
    older_keys = store.list_objects("volume/history/").keys()
    copied_files = import_version(url, tmp_path, seed=1)
    run_successfully("copy", url, target_url)
    if has_snapshot:
        run_successfully("snapshot", "create", url, "newest")
    for key in store.list_objects("volume/history/").keys() - older_keys:
        # Like a lease, a time mark shows the version without storing it.
        store.delete_object(key)
        store.put_object(f"{key.partition('.')[0]}.0123456789abcdef", b"mark\n")
    store.delete_object("volume/manifest")
    run_successfully("restore", url, "newest" if has_snapshot else "--at=now")
    if has_snapshot:
        run_successfully("copy", url, target_url)
    else:
        assert "does not continue from" in run_expecting_error("copy", url, target_url)
    assert export_files(target_url, tmp_path / "out") == copied_files


@pytest.mark.parametrize("history", ["corrupt", "expired", "continued"])
def test_backup_keeps_a_lost_commit_without_the_evidence_of_history(url, tmp_path, history):
    source = tmp_path / "original"
    import_version(source.as_uri(), tmp_path, seed=0)
    run_successfully("snapshot", "create", source.as_uri(), "older")
    older_points = set((source / "history").iterdir())
    copied_files = import_version(source.as_uri(), tmp_path, seed=1)
    run_successfully("copy", source.as_uri(), url)
    for point in set((source / "history").iterdir()) - older_points:
        point.write_bytes(b"corrupt" * 20)
    (source / "manifest").unlink()
    run_successfully("restore", source.as_uri(), "older")
    if history == "expired":
        shutil.rmtree(source / "history")
    elif history == "continued":
        run_many_writers(source.as_uri(), tmp_path)
    assert "pass --replace" in run_expecting_error("copy", source.as_uri(), url)
    assert export_files(url, tmp_path / "out") == copied_files


@pytest.mark.parametrize(
    ("damage", "has_manifest"), [("missing", True), ("corrupt", True), ("missing", False)]
)
def test_backup_keeps_a_commit_that_damage_has_taken(store, url, tmp_path, damage, has_manifest):
    current_url, older_url = store.get_url("current"), store.get_url("older")
    import_version(url, tmp_path, seed=0)
    run_successfully("snapshot", "create", url, "older")
    run_successfully("copy", url, older_url)
    older_keys = set(list_log_keys(store))
    # A small version can be stored in the manifest, without a log object.
    (path := tmp_path / "x.duckdb").write_bytes(generate_database_bytes(8, seed=1))
    run_successfully("import", path, url, "--replace")
    copied_files = {path.name: path.read_bytes()}
    run_successfully("copy", url, current_url)
    for key in set(list_log_keys(store)) - older_keys:
        DAMAGES[damage](store, key)
    if not has_manifest:
        store.delete_object("volume/manifest")
    run_successfully("restore", url, "older")
    later_files = import_version(url, tmp_path, seed=2)

    assert "was damaged" in run_expecting_error("copy", url, current_url)
    assert export_files(current_url, tmp_path / "refused") == copied_files
    # This target has no lost commit.
    run_successfully("copy", url, older_url)
    run_successfully("copy", url, current_url, "--replace")
    run_successfully("copy", url, current_url)
    assert export_files(current_url, tmp_path / "replaced") == later_files


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("command", ["import", "copy"])
def test_backup_follows_only_the_replacement_of_an_intact_version(
    store, url, tmp_path, command, is_damaged
):
    current_url, older_url = store.get_url("current"), store.get_url("older")
    older_files = {"x.duckdb": import_generated_file(url, tmp_path, 8)}
    run_successfully("copy", url, older_url)
    older_keys = set(list_log_keys(store))
    (path := tmp_path / "x.duckdb").write_bytes(content := generate_database_bytes(8, seed=7))
    run_successfully("import", path, url, "--replace")
    run_successfully("copy", url, current_url)
    for key in set(list_log_keys(store)) - older_keys if is_damaged else []:
        store.delete_object(key)
    path.write_bytes(older_files[path.name])
    run_successfully(command, path if command == "import" else older_url, url, "--replace")

    if is_damaged:
        assert "was damaged" in run_expecting_error("copy", url, current_url)
        assert export_files(current_url, tmp_path / "refused") == {path.name: content}
        run_successfully("copy", url, current_url, "--replace")
    run_successfully("copy", url, current_url)
    assert export_files(current_url, tmp_path / "out") == older_files
    if command == "copy":
        # This target has no lost commit.
        run_successfully("copy", url, older_url)


@pytest.mark.format_2
@pytest.mark.without_history
def test_repeat_distinguishes_one_url_in_two_stores(store, url, tmp_path):
    target_url = (tmp_path / "target").as_uri()
    import_version(url, tmp_path, seed=0)
    run_successfully("copy", url, target_url)
    expected_files = run_many_writers(url, tmp_path)
    with Store(bucket=store.bucket) as other_store:
        for key, body in read_bucket(store).items():
            other_store.put_object(key, body)
        result = run_pailfs("copy", url, target_url, environment=other_store.get_environment())
    assert "another URL or endpoint" in result.stderr
    run_successfully("copy", url, target_url)
    assert export_files(target_url, tmp_path / "out") == expected_files


def test_repeat_needs_no_readable_history(store, url, tmp_path):
    target_url = (tmp_path / "target").as_uri()
    import_version(url, tmp_path, seed=0)
    run_successfully("copy", url, target_url)
    expected_files = run_many_writers(url, tmp_path)
    store.add_rule("error", key_contains="history", status=403)
    run_successfully("copy", url, target_url)
    assert export_files(target_url, tmp_path / "out") == expected_files


def test_repeat_accepts_a_snapshot_of_a_source_without_a_manifest(url, tmp_path):
    source_url = (tmp_path / "source").as_uri()
    for seed in range(2):
        expected_files = import_version(source_url, tmp_path, seed)
        run_successfully("snapshot", "create", source_url, f"version-{seed}")
    run_successfully("copy", source_url, url)
    (tmp_path / "source/manifest").unlink()
    assert "pass --replace" in run_expecting_error("copy", source_url, url, "--snapshot=version-0")
    run_successfully("copy", source_url, url, "--snapshot=version-1")
    assert export_files(url, tmp_path / "out") == expected_files


@pytest.mark.requires("previous-release")
def test_repeat_accepts_a_source_and_a_record_of_earlier_releases(store, url, tmp_path):
    target_url = store.get_url("target")
    (path := tmp_path / "x.duckdb").write_bytes(generate_database_bytes(1, seed=0))
    run_pailfs("import", path, url, binary=get_previous_release_binary()).check_returncode()
    run_pailfs("copy", url, target_url, binary=get_first_format_2_binary()).check_returncode()
    for is_upgraded in (False, False, True):
        expected_files = run_many_writers(url, tmp_path)
        if is_upgraded:
            run_successfully("upgrade", url)
        run_successfully("copy", url, target_url)
    assert export_files(target_url, tmp_path / "out") == expected_files


@pytest.mark.requires("previous-release")
def test_older_byte_copy_does_not_revert_the_backup_of_an_earlier_release(url, tmp_path):
    """That release records only the source's volume id."""
    original_url = (tmp_path / "original").as_uri()
    import_version(original_url, tmp_path, seed=0)
    replica_url = shutil.copytree(tmp_path / "original", tmp_path / "replica").as_uri()
    copied_files = import_version(original_url, tmp_path, seed=1)
    run_pailfs("copy", original_url, url, binary=get_first_format_2_binary()).check_returncode()
    assert "older byte copy" in run_expecting_error("copy", replica_url, url)
    assert export_files(url, tmp_path / "refused") == copied_files
    assert "0 B changed" in run_successfully("copy", original_url, url)


@pytest.mark.format_2
@pytest.mark.without_history
@pytest.mark.parametrize("fault", ["refused receipt", "interrupted copy", "other target"])
def test_repeat_accepts_the_original_after_many_writers(store, url, cleanup, tmp_path, fault):
    """Only the source's receipts can show that it has had the copied commit."""
    target_url = store.get_url("target")
    import_version(url, tmp_path, seed=0)
    run_successfully("copy", url, target_url)
    import_version(url, tmp_path, seed=1)
    match fault:
        case "refused receipt":
            store.add_rule("error", method="PUT", key_contains="volume/lineage", status=403)
            run_successfully("copy", url, target_url)
        case "interrupted copy":
            with store.add_rule("black_hole", method="PUT", key_contains="target/copy") as rule:
                process = start_command(cleanup, "copy", url, target_url)
                rule.wait_until_triggered()
                process.terminate()
                process.wait()
        case "other target":
            run_successfully("copy", url, store.get_url("other"))
    expected_files = run_many_writers(url, tmp_path)
    run_successfully("copy", url, target_url, "--fence-writer")
    assert export_files(target_url, tmp_path / "out") == expected_files


@pytest.mark.parametrize("is_modified", [False, True])
def test_repair_keeps_whether_a_target_is_an_unmodified_copy(url, tmp_path, is_modified):
    target_url = (tmp_path / "target").as_uri()
    import_version(url, tmp_path, seed=0)
    run_successfully("copy", url, target_url)
    expected_files = import_version(target_url if is_modified else url, tmp_path, seed=1)
    (tmp_path / "target/manifest").unlink()
    run_successfully("repair", target_url)
    if is_modified:
        assert "has been changed since" in run_expecting_error("copy", url, target_url)
    else:
        run_successfully("copy", url, target_url)
    assert export_files(target_url, tmp_path / "out") == expected_files


@pytest.mark.parametrize("name", ["x.wal", "x.wal.checkpoint"])
def test_import_refuses_a_database_with_the_name_of_a_wal(url, tmp_path, name):
    create_database(tmp_path / name, "CREATE TABLE items AS SELECT 1")
    assert "name of a write-ahead log" in run_expecting_error("import", tmp_path / name, url)
    for suffix in ("", ".wal"):
        (tmp_path / f"{name}{suffix}").rename(tmp_path / f"y.duckdb{suffix}")
    run_successfully("import", tmp_path / "y.duckdb", url)
    assert set(export_files(url, tmp_path / "out")) == {"y.duckdb", "y.duckdb.wal"}


@pytest.mark.without_history
@pytest.mark.parametrize("fault", ["refused", "corrupt"])
def test_rollback_is_refused_although_its_only_record_is_unreadable(store, url, tmp_path, fault):
    import_version(url, tmp_path, seed=0)
    older_manifest = store.get_object("volume/manifest")
    # Without history, the next writer can otherwise collect that version's objects.
    run_successfully("snapshot", "create", url, "older")
    newer_files = import_version(url, tmp_path, seed=1)
    run_successfully("snapshot", "create", url, "newer")
    if fault == "refused":
        store.add_rule("error", operation="GetObject", key_contains="snapshot", status=403)
    else:
        invert_byte(store, "volume/snapshots/newer", 50)
    assert export_files(url, tmp_path / "current") == newer_files
    store.put_object("volume/manifest", older_manifest)
    assert "rolled back" in run_expecting_error("export", url, tmp_path / "export.duckdb")
    assert "rolled back" in run_expecting_error("copy", url, store.get_url("target"))
