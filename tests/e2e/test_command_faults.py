"""Commands beside outages, signals, damaged records and limited credentials."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from e2e.commands import (
    create_database,
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    run_expecting_error,
    run_program,
    run_successfully,
    start_command,
    start_program,
)
from e2e.support import find_daemons, wait_until
from testkit.mount import get_pailfs_binary, get_previous_release_binary

# Exceeds the 4 s of retries and the 6 s for one reply after which a request fails fast.
OUTAGE_SECONDS = 26
TRANSFER_OUTAGE_SECONDS = 36
# Keeps the Python process of an export attached to its temporary volume.
BLOCKING_CLOSE = """
import duckdb, pathlib, time
marker = pathlib.Path(__file__).with_name("blocked")
duckdb.DuckDBPyConnection.__exit__ = lambda *_: (marker.touch(), time.sleep(600))
"""


def test_commands_wait_through_an_outage(store, url, cleanup, tmp_path):
    content, source = import_generated_file(url, tmp_path, 8), tmp_path / "x.duckdb"
    run_successfully("import", source, store.get_url("restore"))
    # Each client's arguments before its own URL, its fault, and the requests that get the fault.
    cases = {
        "import": (["import", source], "error", {}),
        "restore": (["restore", "--at=now"], "black_hole", {}),
        "copy": (["copy", url], "reset", {}),
        "target": (["copy", url], "reset", {"key_contains": "target/"}),
        "download": (["copy", url], "error", {"key_contains": "volume/logs/"}),
        "upload": (["copy", url], "error", {"key_contains": "upload/logs/"}),
        "record": (["copy", url], "error", {"method": "PUT", "key_contains": "record/copy"}),
    }
    rules, processes = [], {}
    for name, (arguments, action, selection) in cases.items():
        rules.append(store.add_rule(action, client=name, **selection))
        program = ["env", f"AWS_ENDPOINT_URL={store.get_endpoint(name)}", get_pailfs_binary()]
        processes[name] = start_program(cleanup, *program, *arguments, store.get_url(name))
    for rule in rules:
        rule.wait_until_triggered()
    time.sleep(OUTAGE_SECONDS)
    for rule in rules[:4]:
        rule.release_requests()
    # A transfer waits for longer than the 30 s of other requests.
    time.sleep(TRANSFER_OUTAGE_SECONDS - OUTAGE_SECONDS)
    store.release_all_rules()
    for name, process in processes.items():
        assert process.wait() == 0, (name, process.stderr.read())
        assert export_files(store.get_url(name), tmp_path / name) == {"x.duckdb": content}


@pytest.mark.parametrize("destination", ["backup.duckdb", "."])
def test_terminated_export_leaves_no_work_directory(
    url, cleanup, tmp_path, monkeypatch, destination
):
    create_database(tmp_path / "x.duckdb", "CREATE TABLE items AS FROM range(1000)")
    run_successfully("import", tmp_path / "x.duckdb", url)
    (tmp_path / "sitecustomize.py").write_text(BLOCKING_CLOSE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    directory = tmp_path / "out"
    process = start_command(cleanup, "export", url, directory / destination)
    wait_until(lambda: (tmp_path / "blocked").exists() and find_daemons(tmp_path))
    process.send_signal(signal.SIGTERM)
    assert process.wait() == 1
    wait_until(lambda: not find_daemons(tmp_path))
    assert list(directory.iterdir()) == []


def test_damaged_records_of_a_deleted_volume_do_not_block_its_url(store, url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    for name in ("heartbeat", "standby", "takeover", "owner", "history-summary", "copy"):
        store.put_object(f"volume/{name}", b"")
    run_successfully("delete", url, "--yes")
    content = import_generated_file(url, tmp_path, 2)
    run_successfully("gc", url)
    assert export_files(url, tmp_path / "out", "--at=now") == {"x.duckdb": content}


def test_volume_below_an_unreadable_one_is_refused_or_unharmed(store, tmp_path):
    outer, inner = store.get_url("outer"), store.get_url("outer/inner")
    content = import_generated_file(outer, tmp_path, 8)
    with store.add_rule("error", status=403, key_contains="outer/manifest"):
        assert "inside the volume" in run_expecting_error("import", tmp_path / "x.duckdb", inner)
        # With the documented policy, no reply depends on whether the outer volume exists.
        with store.add_rule("error", status=403, key_contains="outer/logs/"):
            run_successfully("import", tmp_path / "x.duckdb", inner)
    run_successfully("gc", outer)
    assert "contains the volume" in run_expecting_error("delete", outer, "--yes")
    assert export_files(inner, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.requires("previous-release")
def test_import_waits_for_the_slow_lease_of_an_old_writer(store, url, start_mount, tmp_path):
    import_generated_file(store.get_url("other"), tmp_path, 1)
    store.add_rule("pause", client="writer", method="PUT", key_contains="/leases/", delay_ms=10_000)
    start_mount("writer", writer=True, binary=get_previous_release_binary())
    assert "running writer" in run_expecting_error("import", tmp_path / "x.duckdb", url)
    assert get_status(url)["epoch"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_commands_of_root_keep_the_owner_of_a_directory_volume(tmp_path):
    directory, owner_id = tmp_path / "volume", 12345
    directory.mkdir()
    os.chown(directory, owner_id, owner_id)
    directory.chmod(0o2775)
    url = f"file://{directory}"
    import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "first")
    run_successfully("retention", url, "7d")
    owners = {(path.stat().st_uid, path.stat().st_gid) for path in directory.rglob("*")}
    assert owners == {(owner_id, owner_id)}
    assert {path.stat().st_mode for path in directory.rglob("*/") if path.is_dir()} == {0o42775}
    (directory / ".pailfs-staging").chmod(0o2777)
    run_successfully("retention", url, "8d")
    assert (directory / ".pailfs-staging").stat().st_mode == 0o42777


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user id")
def test_files_of_another_user_keep_the_group_of_its_process(cleanup):
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    os.chown(directory, 12345, 12345)
    binary = shutil.copy(get_pailfs_binary(), directory)
    (directory / "x.duckdb").write_bytes(generate_database_bytes(1))
    (directory / "volume").mkdir()
    os.chown(directory / "volume", 12345, 12345)
    command = [binary, "import", directory / "x.duckdb", f"file://{directory}/volume"]
    subprocess.run(command, user=12345, group=500, extra_groups=[12345], check=True)
    assert (directory / "volume/manifest").stat().st_gid == 500


def test_failed_export_does_not_wait_for_an_inherited_child(url, cleanup, tmp_path, monkeypatch):
    create_database(tmp_path / "x.duckdb", "CREATE TABLE items AS FROM range(1000)")
    run_successfully("import", tmp_path / "x.duckdb", url)
    monkeypatch.setenv("PAILFS_PYTHON", "/bin/false")
    script = 'exec "$0" export "$1" "$2" 2> >(cat >&2)'
    process = start_program(cleanup, "bash", "-c", script, get_pailfs_binary(), url, tmp_path / "o")
    assert process.wait(timeout=15) == 1 and "/bin/false" in process.stderr.read()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_delete_frees_a_directory_volume_on_a_disk_without_inodes(tmp_path):
    """As on a full ext4, not even an empty directory can be created."""
    (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(8))
    script = """
        mkdir disk && mount -t tmpfs -o nr_inodes=100 tmpfs disk
        for index in 1 2; do
            echo "$index" >>x.duckdb && pailfs import x.duckdb "file://$PWD/disk/volume" --replace
        done
        for index in $(seq 100); do touch "disk/$index" || break; done
        pailfs delete "file://$PWD/disk/volume" --yes
        find disk/volume -type f -size +1
    """
    output = run_program("unshare", "--mount", "sh", "-ec", script, cwd=tmp_path)
    assert "disk/volume/logs" not in output and "deleted" in output
