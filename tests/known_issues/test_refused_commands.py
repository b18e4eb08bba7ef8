"""Commands that refuse a valid request, or that cannot recover a volume completely."""

from datetime import UTC, datetime, timedelta

import pailfs
from e2e.commands import export_files, run_successfully
from e2e.support import wait_until, write_file
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


def test_repair_keeps_the_last_commit_of_a_killed_writer(store, url, start_mount, tmp_path):
    """Only the manifest has that commit, since the rules refuse each other record of it."""
    mount = start_mount("first", writer=True)
    write_file(mount.latest / "x.bin", b"first")
    mount.unmount()
    for prefix in ("history/", "commits/"):
        store.add_rule("error", client="second", method="PUT", key_contains=prefix)
    mount = start_mount("second", writer=True, options=["--maintenance-interval=24h"])
    write_file(mount.latest / "x.bin", b"second")
    mount.kill()
    store.delete_object(url.removeprefix(store.get_url("")) + "/manifest")
    result = run_pailfs("repair", url)
    report_symptom_if("may lack later commits" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
    files = export_files(url, tmp_path / "repaired")
    check_result(files, expected={"x.bin": b"second"}, symptom={"x.bin": b"first"})


def test_second_publish_follows_a_checkpoint_of_the_parent(store, url, writer, open_writer):
    branch_url = store.get_url("branch")
    writer.close()
    run_successfully("branch", "create", url, branch_url)
    branch_writer = open_writer(branch_url).execute("INSERT INTO items VALUES (1)")
    run_successfully("branch", "publish", branch_url)
    open_writer().execute("CHECKPOINT").close()
    branch_writer.execute("INSERT INTO items VALUES (2)")
    result = run_pailfs("branch", "publish", branch_url)
    report_symptom_if("the parent has changed" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_restore_accepts_an_idle_time_without_a_commit_window(url, start_mount, tmp_path):
    options = ["--maintenance-interval=24h"]
    mount = start_mount("first", writer=True, options=options)
    run_successfully("retention", url, "--commit-window", "0s")
    write_file(mount.latest / "x.bin", b"first")
    mount.unmount()
    idle_time = pailfs.history(url)[-1]["time"] + timedelta(microseconds=500)
    wait_until(lambda: datetime.now(UTC) > idle_time + timedelta(milliseconds=2))
    mount = start_mount("second", writer=True, options=options)
    write_file(mount.latest / "x.bin", b"second")
    mount.unmount()
    result = run_pailfs("restore", url, "--at", idle_time.isoformat())
    report_symptom_if("--allow-earlier" in result.stderr, result.stderr)
    assert export_files(url, tmp_path / "restored") == {"x.bin": b"first"}


def test_promotion_outlasts_the_loss_of_its_only_manifest(regions, url, writer):
    regions.urls["east"] = url
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    regions.run_command("snapshot create", "replicated")
    follower.stop()
    # A restore point of the command's own maintenance would record the promotion.
    with regions.stores["west"].add_rule("error", method="PUT", key_contains="history/"):
        regions.promote_replica()
    regions.stores["west"].delete_object("volume/manifest")
    regions.run_command("restore", "replicated")
    check_result(regions.get_status().get("replica_of"), expected=None, symptom=url)
