"""A copy, an import or a restore that succeeds leaves a readable and current target."""

import pytest

from e2e.commands import (
    create_database,
    export_files,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_expecting_error,
    run_successfully,
    start_program,
)
from e2e.support import write_file
from testkit.mount import get_pailfs_binary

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
