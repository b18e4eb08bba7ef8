"""Commands beside processes of earlier releases, and in a full or failing store."""

import os
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path
from textwrap import dedent

import pytest

from e2e.commands import (
    generate_database_bytes,
    get_status,
    import_generated_file,
    run_program,
    run_successfully,
    start_command,
    start_program,
)
from e2e.support import wait_until, write_file
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_symptom_if,
)
from testkit.aws_mocks import MockServer, build_s3_error, forward_request
from testkit.mount import Mount, get_pailfs_binary, get_previous_release_binary, run_pailfs
from testkit.programs import get_first_format_2_binary
from testkit.store import Store

pytestmark = KNOWN_ISSUE


def get_manifest_key(store, url):
    return url.removeprefix(store.get_url("")) + "/manifest"


def start_slow_command(store, cleanup, *arguments):
    """Starts a command whose requests have the client name `slow`."""
    variable = f"AWS_ENDPOINT_URL={store.get_endpoint('slow')}"
    return start_program(cleanup, "env", variable, get_pailfs_binary(), *arguments)


@pytest.fixture
def source_path(tmp_path):
    path = tmp_path / "source.duckdb"
    path.write_bytes(generate_database_bytes(1, seed=1))
    return path


@pytest.mark.requires("previous-release")
def test_import_refuses_an_old_writer_without_a_stored_lease(store, url, start_mount, source_path):
    """That release sends no heartbeats, so only its lease shows that it is running."""
    store.add_rule("pause", client="writer", method="PUT", key_contains="/leases/")
    start_mount("writer", writer=True, binary=get_previous_release_binary())
    assert get_status(url)["epoch"] == 1
    run_pailfs("import", source_path, url)
    check_result(get_status(url)["epoch"], expected=1, symptom=2)


@pytest.mark.requires("previous-release", "minio")
def test_recreated_manifest_of_an_old_writer_is_refused(cleanup, tmp_path):
    """That release keeps no owner record, so only the lost manifest had its last version."""
    store = cleanup.enter_context(Store(kind="minio"))
    url, environment = store.get_url(), store.get_environment()
    binary = get_first_format_2_binary()
    with Mount(
        url, tmp_path / "writer", environment=environment, writer=True, binary=binary
    ) as old:
        rule = store.add_rule("apply_late", method="PUT", key_contains="manifest", count=1)
        for content in (b"older", b"newer"):
            write_file(old.latest / "data", content)
        old.kill()
    store.delete_object("volume/manifest")
    rule.release_requests()
    rule.wait_until_completed()
    with (
        pytest.raises(RuntimeError, match="rolled back"),
        Mount(url, tmp_path / "reader", environment=environment) as reader,
    ):
        contents = [path.read_bytes() for path in reader.latest.iterdir()]
        report_symptom_if(contents != [b"newer"], f"the reader has {contents}")


@pytest.mark.emulator_only
@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_history_survives_clock_steps_under_an_old_collector(store, url, source_path):
    for seed in range(2):
        source_path.write_bytes(generate_database_bytes(1, seed))
        run_successfully("import", source_path, url, "--replace")
    point_count = run_successfully("history", url).count("\n")
    assert point_count > 1
    for offset_days in (30, 60, 90):
        store.set_clock_offset(offset_days * 24 * 60 * 60)
        assert run_pailfs("gc", url, binary=get_first_format_2_binary()).returncode == 0
    check_result(run_successfully("history", url).count("\n"), expected=point_count, symptom=1)


def test_delete_frees_a_store_that_accepts_no_write(store, url, source_path):
    """Its commit point is the PUT of a tombstone, for which only the history can make room."""
    run_successfully("import", source_path, url)
    with store.add_rule("error", method="PUT"):
        result = run_pailfs("delete", url, "--yes")
    report_symptom_if("the store is unreachable" in result.stderr, result.stderr)
    assert result.returncode == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a file system")
def test_delete_frees_a_full_disk_after_its_writer_is_killed(tmp_path):
    """The PUT of a heartbeat request precedes the deletion of the history that makes room."""
    script = """
        mkdir disk && mount -t tmpfs -o size=16m tmpfs disk
        url="file://$PWD/disk/volume"
        "$0" -c "$1" "$url" "$PWD/cache"
        cat /dev/zero >disk/filler || true
        pailfs delete "$url" --yes 2>&1 || echo "delete failed"
    """
    writer_source = """
        import os, sys, pailfs
        from e2e.support import get_daemon_pid
        from extension.attachments import kill_process
        for index in range(3):
            with pailfs.open_writer(sys.argv[1], cache_directory=sys.argv[2]) as writer:
                writer.execute(f"CREATE TABLE table_{index} AS FROM range(1000)")
        writer = pailfs.open_writer(sys.argv[1], cache_directory=sys.argv[2])
        kill_process(get_daemon_pid(writer))
        os._exit(0)
    """
    command = ["unshare", "--mount", "sh", "-ec", script, sys.executable, dedent(writer_source)]
    output = run_program("env", f"PYTHONPATH={Path(__file__).parents[1]}", *command, cwd=tmp_path)
    has_failed = "delete failed" in output
    report_symptom_if(has_failed and "volume/standby: No space left on device" in output, output)
    assert not has_failed, output


def test_writer_opens_beside_an_unreadable_summary(store, url, source_path, cleanup):
    """MinIO answers 503 for an object that is damaged on its disk, as it does to throttle."""
    run_successfully("import", source_path, url)
    rule = store.add_rule(
        "error", operation="GetObject", key_contains="history-summary", status=503
    )
    process = start_command(cleanup, "import", source_path, url, "--replace")
    rule.wait_until_triggered()
    with suppress(subprocess.TimeoutExpired):
        process.wait(15)
    check_result(process.returncode, expected=0, symptom=None)


@pytest.mark.parametrize("key", ["manifest", "snapshots/", "logs/"])
def test_repair_names_an_object_that_is_damaged_on_the_drives(store, url, cleanup, tmp_path, key):
    """MinIO gives the same reply while too many of the object's drives are offline."""
    import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "name")
    has_refused = threading.Event()

    def handle_request(request):
        if request.method == "GET" and f"/{key}" in request.path:
            has_refused.set()
            return build_s3_error(503, "SlowDownRead")
        return forward_request(request, store.get_endpoint())

    variable = f"AWS_ENDPOINT_URL={cleanup.enter_context(MockServer(handle_request)).endpoint}"
    command = ["env", variable, get_pailfs_binary(), "repair", url]
    process = start_program(cleanup, *command)
    wait_until(has_refused.is_set)
    with suppress(subprocess.TimeoutExpired):
        process.wait(25)
    report_symptom_if(process.returncode is None, "repair waits as in an outage")
    error = process.stderr.read()
    report_symptom_if("the store is unreachable" in error.splitlines()[-1], error)
    assert "pailfs restore" in error or "pailfs snapshot delete" in error


def test_import_refuses_a_writer_that_checks_for_a_rollback(store, url, source_path, cleanup):
    """A writer's heartbeats start only after the check that follows its first manifest."""
    run_successfully("import", source_path, url)
    arguments = ["import", source_path, url, "--replace"]
    with store.add_rule("pause", client="slow", method="PUT", key_contains="manifest") as takeover:
        start_slow_command(store, cleanup, *arguments)
        takeover.wait_until_triggered()
        check = store.add_rule("pause", client="slow", key_contains="history")
    check.wait_until_triggered()
    run_pailfs(*arguments)
    check_result(get_status(url)["epoch"], expected=2, symptom=3)
