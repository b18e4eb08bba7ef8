"""What a killed `export` leaves in a mount."""

import signal

from e2e.commands import list_names, run_successfully
from e2e.test_local_faults import FAULT_LIBRARIES, preload_fault  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from reports.test_mount_commands import FATAL_FUSE_FSYNC_SOURCE
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


def test_repeated_export_into_a_mount_leaves_no_file_of_a_killed_one(
    store,
    url,
    open_writer,
    start_mount,
    preload_fault,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with open_writer() as writer:
        writer.execute("CREATE TABLE items AS SELECT 1 AS id")
    target = start_mount("target", writer=True, url=store.get_url("target"))
    monkeypatch.setitem(FAULT_LIBRARIES, "fatal_fuse_fsync", FATAL_FUSE_FSYNC_SOURCE)
    preload_fault("fatal_fuse_fsync")
    assert run_pailfs("export", url, target.latest / "copy.duckdb").returncode == -signal.SIGKILL
    monkeypatch.delenv("LD_PRELOAD")
    run_successfully("export", url, target.latest / "copy.duckdb")
    names = list_names(target.latest)
    assert "copy.duckdb" in names
    report_symptom_if(names != {"copy.duckdb"}, f"the volume has {names}")
