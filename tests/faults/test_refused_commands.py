"""Commands that are refused, interrupted or cut off during ingest. None may fence its writer."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import read_directory
from e2e.support import wait_until
from faults.block_file import BlockFile
from faults.exports import scan_export
from faults.faulty_conditions import start_faulty_proxy
from testkit.mount import run_pailfs
from zinfandel.workload import DATABASE_FILE_NAME

# The commands give up after 30 s, and the test must end the outage before their last attempt.
OUTAGE_SECONDS = 26
PAUSED_STATUS_SECONDS = 5


def list_names(directory):
    return {path.name for path in directory.glob("*")}


def has_lease(cluster, process):
    leases = cluster.get_volume_status()["leases"]
    return any(lease["host"].endswith(f" pid {process.pid}") for lease in leases)


def check_commands_wait_through_an_outage(cluster):
    """The outage of each command begins with its second request for an object."""
    session_request_count = int(cluster.store.kind == "express")
    source = cluster.directory / "empty.duckdb"
    duckdb.connect(source).close()
    commands = {
        "waiting-export": ("export", cluster.url, cluster.directory / "waiting-export"),
        "waiting-import": ("import", source, cluster.store.get_url("waiting")),
        "waiting-verify": ("verify", cluster.url),
        "waiting-create": ("snapshot", "create", cluster.url, "created"),
        "waiting-delete": ("snapshot", "delete", cluster.url, "deleted"),
        "waiting-list": ("snapshot", "list", cluster.url),
        "waiting-restore": ("restore", cluster.url, "kept"),
        "waiting-gc": ("gc", cluster.url),
    }

    def run_command(name):
        if name in ("waiting-delete", "waiting-restore"):
            cluster.run_command("snapshot", "create", cluster.url, commands[name][-1])
        with cluster.store.add_rule("reset", client=name, skip=1 + session_request_count) as rule:
            process = cluster.start_command(name, *commands[name])
            rule.wait_until_triggered()
            time.sleep(OUTAGE_SECONDS)
        _, message = process.communicate(timeout=60)
        is_refused = name == "waiting-restore" and "running writer" in message
        assert process.returncode == int(is_refused), message

    acknowledged_commit = cluster.get_last_commit()
    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(run_command, commands))
    assert scan_export(cluster, "waiting-export") >= acknowledged_commit


def check_export_overwrites_nothing(cluster):
    for name in (DATABASE_FILE_NAME, f"{DATABASE_FILE_NAME}.wal"):
        directory = cluster.directory / f"existing-{name}"
        directory.mkdir()
        (directory / name).write_bytes(b"existing")
        assert "already exists" in cluster.run_refused_command("export", cluster.url, directory)
        assert read_directory(directory) == {name: b"existing"}

    directory = cluster.directory / "raced"
    with cluster.store.add_rule("pause", client="raced", key_contains="logs/") as rule:
        process = cluster.start_command("raced", "export", cluster.url, directory)
        rule.wait_until_triggered()
        (directory / DATABASE_FILE_NAME).write_bytes(b"existing")
    assert process.wait(60) == 1
    assert read_directory(directory) == {DATABASE_FILE_NAME: b"existing"}


def check_interrupted_export_names_no_file(cluster, archive_key):
    """Only the download of the archive is held, so the other files can be complete."""
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGKILL):
        name, directory = signal_number.name, cluster.directory / signal_number.name
        with cluster.store.add_rule("black_hole", client=name, key_contains=archive_key) as rule:
            process = cluster.start_command(name, "export", cluster.url, directory)
            rule.wait_until_triggered()
            assert has_lease(cluster, process)
            process.send_signal(signal_number)
            assert process.wait(60) != 0
        is_killed, names = signal_number == signal.SIGKILL, list_names(directory)
        assert all(name.startswith(".pailfs-export-") for name in names), names
        assert bool(names) == has_lease(cluster, process) == is_killed


def check_interrupted_snapshot_is_incomplete(cluster):
    def list_snapshot_lines():
        output = cluster.run_command("snapshot", "list", cluster.url)
        return [line for line in output.splitlines() if line.startswith("interrupted")]

    command = ("snapshot", "create", cluster.url, "interrupted")
    filters = {"client": "snapshot", "method": "PUT", "key_contains": "snapshots/"}
    with cluster.store.add_rule("delay_response", **filters) as rule:
        process = cluster.start_command("snapshot", *command)
        rule.wait_until_triggered()
        process.kill()
    assert "incomplete" in wait_until(list_snapshot_lines)[0]
    cluster.run_command(*command)
    assert "incomplete" not in list_snapshot_lines()[0]
    cluster.run_command("verify", cluster.url, "--snapshot=interrupted")


def check_import_refusals_and_lock(cluster, ingest):
    """The database that is open for writing is the ingest's own."""
    url = cluster.store.get_url("copy")
    for name, expected_message in (
        (DATABASE_FILE_NAME, "is open for writing"),
        ("archive.bin", "is not a DuckDB database"),
    ):
        message = cluster.run_refused_command("import", ingest.mount.latest / name, url)
        assert expected_message in message
    assert cluster.store.list_objects("copy/") == {}

    cluster.run_command("export", cluster.url, cluster.directory / "source")
    source = cluster.directory / "source" / DATABASE_FILE_NAME
    with cluster.store.add_rule("pause", client="import", method="PUT") as rule:
        process = cluster.start_command("import", "import", source, url)
        rule.wait_until_triggered()
        with pytest.raises(duckdb.IOException, match="lock"):
            duckdb.connect(source)
    assert process.wait(60) == 0, process.stderr.read()


def check_refused_writer_mounts(cluster, ingest):
    def run_refused_mount(url, mountpoint, **variables):
        environment = cluster.store.get_environment("operator") | variables
        arguments = ("mount", url, mountpoint, "--writer", "--foreground")
        result = run_pailfs(*arguments, environment=environment, timeout=60)
        assert result.returncode == 1
        return result.stderr

    mountpoint = cluster.directory / "refused.mount"
    assert "is in use" in run_refused_mount(cluster.url, ingest.mount.mountpoint)
    assert "not empty" in run_refused_mount(cluster.url, ingest.mount.cache_directory)
    assert "inside the volume" in run_refused_mount(f"{cluster.url}/nested", mountpoint)
    for mode in ("ignore", "non_atomic"):
        variables = {cluster.store.endpoint_variable: start_faulty_proxy(cluster, mode)}
        assert "condition" in run_refused_mount(cluster.url, mountpoint, **variables)


def check_status_without_a_store_or_a_mount(cluster):
    with cluster.store.add_rule("error", client="status", method="PUT", status=403):
        assert cluster.start_command("status", "status", cluster.url).wait(60) == 0
    mount = cluster.start_mount("status")
    with cluster.store.add_rule("black_hole", client="status") as rule:
        rule.wait_until_triggered()
        status = json.loads(cluster.run_command("status", mount.mountpoint, "--json"))
        assert status["pid"] == mount.pid
    mount.pause()
    result = run_pailfs("status", mount.mountpoint, timeout=3 * PAUSED_STATUS_SECONDS)
    assert result.returncode == 1
    mount.resume()


def test_commands_that_fail_or_wait_change_nothing(cluster):
    """The checks are independent, and run at once."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3")
    ingest.process.wait_for_record("commit")
    BlockFile(ingest.mount.latest / "archive.bin", block_count=28)
    sizes = cluster.list_data_objects()
    epoch = ingest.mount.get_status()["epoch"]
    with ThreadPoolExecutor(7) as pool:
        futures = [pool.submit(check_commands_wait_through_an_outage, cluster)]
        readers = cluster.start_readers()
        futures += [
            pool.submit(check_export_overwrites_nothing, cluster),
            pool.submit(check_interrupted_export_names_no_file, cluster, max(sizes, key=sizes.get)),
            pool.submit(check_interrupted_snapshot_is_incomplete, cluster),
            pool.submit(check_import_refusals_and_lock, cluster, ingest),
            pool.submit(check_refused_writer_mounts, cluster, ingest),
            pool.submit(check_status_without_a_store_or_a_mount, cluster),
        ]
    for future in futures:
        future.result()
    cluster.wait_for_progress(ingest, readers)
    assert cluster.get_volume_status()["epoch"] == epoch
    cluster.check_promises()
