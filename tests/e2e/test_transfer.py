"""`pailfs import` and `pailfs export`."""

import json
import os
import pty
import signal
import subprocess
import time
from contextlib import suppress

import duckdb
import pytest

from e2e.commands import (
    backdate_lease_markers,
    create_database,
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    list_log_keys,
    read_directory,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import count_rows, read_bucket, wait_until, write_file
from testkit.mount import get_pailfs_binary, get_previous_release_binary, run_pailfs

DAY_SECONDS = 86_400
CHECKPOINTED_AND_PENDING_ROWS = """
    CREATE TABLE items AS SELECT range AS id, md5(range::VARCHAR) AS label FROM range(100000);
    CHECKPOINT;
    INSERT INTO items SELECT 100000 + range, md5(range::VARCHAR) FROM range(5000);
"""


@pytest.fixture
def source(tmp_path):
    """A 25 MiB file, which fills several log objects."""
    path = tmp_path / "x.duckdb"
    path.write_bytes(generate_database_bytes(100))
    return path


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("x.duckdb", "READ_WRITE"),
        ("small blocks.db", "BLOCK_SIZE 16384"),
        ("Größe 数据 'q'.duckdb", "READ_WRITE"),
        ("encrypted.duckdb", "ENCRYPTION_KEY 'secret'"),
        ("encrypted.duckdb", "ENCRYPTION_KEY 'secret', BLOCK_SIZE 16384"),
    ],
)
def test_database_with_pending_wal_survives_import_and_export(store, tmp_path, name, options):
    path, url = tmp_path / "in put" / name, store.get_url("vol ü")
    create_database(path, CHECKPOINTED_AND_PENDING_ROWS, options)
    expected_files = read_directory(path.parent)
    assert expected_files.keys() == {name, f"{name}.wal"}

    assert "imported 2 files" in run_successfully("import", path, url)
    assert read_directory(path.parent) == expected_files
    output_directory = tmp_path / "new" / "out ü"
    assert export_files(url, output_directory) == expected_files
    assert store.list_objects("vol ü/leases/") == {}

    quoted_path = str(output_directory / name).replace("'", "''")
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.execute(f"ATTACH '{quoted_path}' AS db (READ_ONLY, {select_key(options)})")
        assert count_rows(connection, "db.items") == 105_000


def select_key(options):
    return "ENCRYPTION_KEY 'secret'" if "ENCRYPTION_KEY" in options else "TYPE duckdb"


def test_imported_database_is_readable_and_writable(url, tmp_path, open_reader, open_writer):
    create_database(tmp_path / "x.duckdb", CHECKPOINTED_AND_PENDING_ROWS, "BLOCK_SIZE 16384")
    run_successfully("import", tmp_path / "x.duckdb", url)
    assert count_rows(open_reader()) == 105_000
    writer = open_writer()
    writer.execute("INSERT INTO items VALUES (-1, 'new'); CHECKPOINT")
    assert count_rows(writer) == 105_001


def test_import_takes_every_wal_beside_the_target_of_a_link(url, source, tmp_path):
    wal_files = {".wal": b"a" * 100_001, ".wal.checkpoint": b"b", ".wal.recovery": b""}
    for suffix, content in {**wal_files, ".backup": b"c"}.items():
        (tmp_path / f"x.duckdb{suffix}").write_bytes(content)
    (tmp_path / "link.db").symlink_to(source)
    run_successfully("import", tmp_path / "link.db", url)
    expected_files = {f"link.db{suffix}": content for suffix, content in wal_files.items()}
    assert export_files(url, tmp_path / "out") == {"link.db": source.read_bytes(), **expected_files}


@pytest.mark.parametrize(
    ("create_input", "expected_message"),
    [
        (lambda path: None, "No such file"),
        (lambda path: path.mkdir(), "is not a regular file"),
        (os.mkfifo, "is not a regular file"),
        (lambda path: path.write_bytes(b""), "is not a DuckDB database"),
        (lambda path: path.write_bytes(b"a,b\n" * 10_000), "is not a DuckDB database"),
        (lambda path: path.write_bytes(b"12345678DUCK"), "is not a DuckDB database"),
    ],
)
def test_import_refuses_what_is_not_a_database(
    store, url, tmp_path, create_input, expected_message
):
    create_input(tmp_path / "x.duckdb")
    assert expected_message in run_expecting_error("import", tmp_path / "x.duckdb", url)
    assert store.list_objects() == {}


def test_import_refuses_a_database_that_is_open_for_writing(store, url, tmp_path):
    path = tmp_path / "x.duckdb"
    with duckdb.connect(path):
        assert "is open for writing" in run_expecting_error("import", path, url)
    assert store.list_objects() == {}
    with duckdb.connect(path, read_only=True):
        run_successfully("import", path, url)


def test_duckdb_cannot_write_during_an_import(store, url, cleanup, tmp_path):
    path = tmp_path / "x.duckdb"
    create_database(path, CHECKPOINTED_AND_PENDING_ROWS)
    with store.add_rule("pause", method="PUT", key_contains="logs/") as rule:
        process = start_command(cleanup, "import", path, url)
        rule.wait_until_triggered()
        with pytest.raises(duckdb.IOException, match="lock"):
            duckdb.connect(path)
    assert process.wait() == 0, process.stderr.read()


def test_import_fails_if_the_file_is_modified_without_the_lock(store, url, source, cleanup):
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process = start_command(cleanup, "import", source, url)
        rule.wait_until_triggered()
        with source.open("ab") as file:
            file.write(b"appended")
    assert process.wait() == 1
    assert "was modified during the import" in process.stderr.read()
    assert get_status(url)["files"] == {}


@pytest.mark.parametrize("options", [(), ("--fence-writer",)])
def test_import_refuses_a_volume_with_files_and_fences_no_one(url, source, writer, options):
    assert "already has files" in run_expecting_error("import", source, url, *options)
    writer.execute("INSERT INTO items VALUES (1)")
    assert get_status(url)["epoch"] == 1


def test_import_fences_a_running_writer_only_with_the_flag(url, source, start_mount):
    mount = start_mount("writer", writer=True)
    message = run_expecting_error("import", source, url)
    assert f"pid {mount.process.pid}" in message
    assert "--fence-writer" in message
    assert get_status(url)["epoch"] == 1
    run_successfully("import", source, url, "--fence-writer")
    wait_until(lambda: mount.get_status()["state"] == "fenced")


@pytest.mark.parametrize("options", [[], ["--lease-duration=3s"]], ids=["default", "short"])
@pytest.mark.parametrize("get_binary", [get_pailfs_binary, get_previous_release_binary])
@pytest.mark.emulator_only
@pytest.mark.requires("previous-release")
def test_import_fences_no_writer_after_a_clock_step(
    store, url, source, start_mount, options, get_binary
):
    start_mount("writer", writer=True, binary=get_binary(), options=options)
    wait_until(lambda: get_status(url)["leases"])
    store.set_clock_offset(DAY_SECONDS)
    for _ in range(2):
        assert "--fence-writer" in run_expecting_error("import", source, url)
    assert get_status(url)["epoch"] == 1


@pytest.mark.emulator_only
@pytest.mark.requires("previous-release")
def test_import_accepts_a_lease_that_has_stayed_overdue(store, url, source, start_mount):
    mount = start_mount("writer", writer=True, binary=get_previous_release_binary())
    wait_until(lambda: get_status(url)["leases"])
    mount.kill()
    store.set_clock_offset(DAY_SECONDS)
    assert "is overdue" in run_expecting_error("import", source, url)
    store.set_clock_offset(2 * DAY_SECONDS)
    assert "is overdue" in run_expecting_error("import", source, url)
    backdate_lease_markers(store, url)
    store.set_clock_offset(3 * DAY_SECONDS)
    run_successfully("import", source, url)


@pytest.mark.requires("previous-release")
def test_import_accepts_a_volume_whose_writer_lease_has_expired(url, source, start_mount):
    mount = start_mount(
        "writer", writer=True, binary=get_previous_release_binary(), options=["--lease-duration=3s"]
    )
    wait_until(lambda: get_status(url)["leases"])
    mount.kill()
    # The margin covers the resolution of the store's timestamps.
    wait_until(lambda: get_status(url)["leases"][0]["age_seconds"] > 8)
    run_successfully("import", source, url)


def test_import_replaces_a_killed_writer_that_still_has_a_lease(url, source, start_mount):
    mount = start_mount("writer", writer=True)
    wait_until(lambda: get_status(url)["leases"])
    mount.kill()
    run_successfully("import", source, url)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_import_publishes_nothing(store, url, source, cleanup, tmp_path, signal_number):
    with store.add_rule("black_hole", method="PUT", key_contains="logs/", skip=1) as rule:
        process = start_command(cleanup, "import", source, url)
        rule.wait_until_triggered()
        process.send_signal(signal_number)
        assert process.wait() != 0
    status = get_status(url)
    assert status["files"] == {}
    is_killed = signal_number == signal.SIGKILL
    assert len(status["leases"]) == is_killed
    run_successfully("import", source, url, *(["--fence-writer"] if is_killed else []))
    assert export_files(url, tmp_path / "out") == {"x.duckdb": source.read_bytes()}


@pytest.mark.parametrize("command", ["import", "export", "verify"])
def test_command_survives_an_outage(store, url, source, cleanup, tmp_path, command):
    arguments = {"import": [source, url], "export": [url, tmp_path / "out"], "verify": [url]}
    if command != "import":
        run_successfully("import", source, url)
    with store.add_rule("reset", skip=2) as rule:
        process = start_command(cleanup, command, *arguments[command])
        rule.wait_until_triggered()
        time.sleep(8)
    assert process.wait() == 0, process.stderr.read()
    assert export_files(url, tmp_path / "copy") == {"x.duckdb": source.read_bytes()}


@pytest.mark.parametrize("existing_name", ["x.duckdb", "x.duckdb.wal"])
def test_export_refuses_an_existing_file_or_wal(url, tmp_path, existing_name):
    import_generated_file(url, tmp_path, 1)
    (tmp_path / "out").mkdir()
    (tmp_path / "out" / existing_name).write_bytes(b"existing")
    assert f'{existing_name}" already exists' in run_expecting_error(
        "export", url, tmp_path / "out"
    )
    assert read_directory(tmp_path / "out") == {existing_name: b"existing"}


def test_export_does_not_overwrite_a_file_created_meanwhile(store, url, source, cleanup, tmp_path):
    (tmp_path / "x.duckdb.wal").write_bytes(b"log")
    run_successfully("import", source, url)
    with store.add_rule("pause", method="GET", key_contains="logs/") as rule:
        process = start_command(cleanup, "export", url, tmp_path / "out")
        rule.wait_until_triggered()
        (tmp_path / "out/x.duckdb").write_bytes(b"existing")
    assert process.wait() == 1
    assert read_directory(tmp_path / "out") == {"x.duckdb": b"existing"}


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_export_leaves_no_final_name(store, url, cleanup, tmp_path, signal_number):
    import_generated_file(url, tmp_path, 100)
    with store.add_rule("black_hole", method="GET", key_contains="logs/", skip=2) as rule:
        process = start_command(cleanup, "export", url, tmp_path / "out")
        rule.wait_until_triggered()
        assert len(get_status(url)["leases"]) == 1
        process.send_signal(signal_number)
        assert process.wait() != 0
    names = list(read_directory(tmp_path / "out"))
    assert all(name.startswith(".pailfs-export-") for name in names)
    assert len(names) == len(get_status(url)["leases"]) == (signal_number == signal.SIGKILL)


def test_export_of_a_damaged_volume_names_the_object_and_leaves_nothing(store, url, tmp_path):
    import_generated_file(url, tmp_path, 100)
    key = list_log_keys(store)[0]
    store.delete_object(key)
    assert key.removeprefix("volume/") in run_expecting_error("export", url, tmp_path / "out")
    assert read_directory(tmp_path / "out") == {}


def test_export_of_a_live_volume_and_of_a_named_snapshot(url, writer, tmp_path):
    run_successfully("snapshot", "create", url, "früher 1")
    writer.execute("INSERT INTO items VALUES (1)")
    for expected_count, options in [(1, ["--snapshot", "früher 1"]), (2, [])]:
        output_directory = tmp_path / f"out-{expected_count}"
        name = min(export_files(url, output_directory, *options))
        with duckdb.connect(output_directory / name) as connection:
            assert count_rows(connection) == expected_count
    writer.execute("INSERT INTO items VALUES (2)")


def test_export_keeps_holes_and_empty_files(url, start_mount, tmp_path):
    mount = start_mount("writer", writer=True)
    (mount.latest / "empty").touch()
    with (mount.latest / "sparse").open("wb") as file:
        file.seek(1_000_000)
        file.write(b"middle")
        file.truncate(3_000_000)
    write_file(mount.latest / "small", b"content")
    assert export_files(url, tmp_path / "out") == read_directory(mount.latest)


def test_export_refuses_a_missing_volume_or_snapshot(store, url, tmp_path):
    assert "volume does not exist" in run_expecting_error("export", url, tmp_path / "out")
    import_generated_file(url, tmp_path, 1)
    expected_objects = read_bucket(store)
    message = run_expecting_error("export", url, tmp_path / "out", "--snapshot=absent")
    assert '"absent" does not exist' in message
    assert read_bucket(store) == expected_objects
    assert not (tmp_path / "out").exists()


def test_transfer_completes_with_a_memory_limit_below_the_file_size(url, source, tmp_path):
    assert "must be at least" in run_expecting_error("import", source, url, "--memory-limit=1MiB")
    run_successfully("import", source, url, "--memory-limit=16MiB")
    exported_files = export_files(url, tmp_path / "out", "--memory-limit=16MiB")
    assert exported_files == {"x.duckdb": source.read_bytes()}


def test_progress_is_drawn_on_a_terminal(url, source):
    controller, terminal = pty.openpty()
    command = [get_pailfs_binary(), "import", source, url]
    with subprocess.Popen(command, stderr=terminal, env={**os.environ, "TERM": "xterm"}) as process:
        os.close(terminal)
        output = b""
        # The read fails once the process has closed the terminal.
        with suppress(OSError):
            while data := os.read(controller, 4096):
                output += data
        os.close(controller)
    assert process.returncode == 0
    assert b"importing [" in output
    assert b"/25.01 MiB" in output


def test_import_after_a_killed_import_leaves_none_of_its_objects(store, url, cleanup, tmp_path):
    source = tmp_path / "x.duckdb"
    source.write_bytes(generate_database_bytes(3_000, chunk_bytes=16_384))
    with store.add_rule("black_hole", method="PUT", key_contains="manifest", skip=1) as rule:
        process = start_command(cleanup, "import", source, url, "--memory-limit=16MiB")
        # A duplicate of the first PUT also triggers the rule, before any upload.
        rule.wait_until_triggered()
        wait_until(lambda: store.get_usage().stored_bytes > source.stat().st_size)
        process.kill()
        process.wait()
    assert get_status(url)["files"] == {}
    assert store.get_usage().stored_bytes > source.stat().st_size

    run_successfully("import", source, url, "--fence-writer", "--memory-limit=16MiB")
    assert export_files(url, tmp_path / "out") == {"x.duckdb": source.read_bytes()}
    assert json.loads(run_successfully("verify", url, "--json"))["chunk_count"] == 3_001
    assert store.get_usage().stored_bytes < 1.1 * source.stat().st_size


def test_paths_expand_a_tilde_and_reject_a_url(url, source, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    assert "order of the arguments" in run_pailfs("import", url, source).stderr
    run_successfully("import", f"~/{source.name}", url)
    run_successfully("export", url, "~/out")
    assert read_directory(tmp_path / "out") == {source.name: source.read_bytes()}


def test_profile_variable_does_not_apply_to_a_directory(store, url, tmp_path, monkeypatch):
    create_database(tmp_path / "x.duckdb", "CREATE TABLE items AS SELECT 1")
    run_successfully("import", tmp_path / "x.duckdb", url)
    variables = store.get_environment()
    (tmp_path / "config").write_text(
        f"[profile west]\nendpoint_url = {store.get_endpoint()}\nregion = us-east-1\n"
        f"aws_access_key_id = {variables['AWS_ACCESS_KEY_ID']}\n"
        f"aws_secret_access_key = {variables['AWS_SECRET_ACCESS_KEY']}\n"
    )
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("PAILFS_PROFILE", "west")
    run_successfully("copy", url, (tmp_path / "backup").as_uri())
    # The WAL is applied in a temporary volume.
    run_successfully("export", url, tmp_path / "out.duckdb")
    with duckdb.connect(tmp_path / "out.duckdb", read_only=True) as connection:
        assert count_rows(connection) == 1
