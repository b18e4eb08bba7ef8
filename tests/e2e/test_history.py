"""Restore points: storing, selecting, expiring, and what protects them."""

import itertools
import json
import os
import shlex
import time
from datetime import UTC, datetime, timedelta, timezone

import duckdb
import pytest

import pailfs
from e2e.commands import (
    export_files,
    generate_database_bytes,
    import_generated_file,
    invert_byte,
    read_directory,
    run_expecting_error,
    run_successfully,
    select_newest_point,
)
from e2e.support import count_rows, read_bucket, wait_until, write_file
from golden.upload import upload_golden_volume
from testkit.mount import run_pailfs

MANIFEST_KEY = "volume/manifest"
FILE_BYTES = 3_000_000
DAY_SECONDS = 24 * 60 * 60
UNTHINNED_POINT_COUNT = 16


def list_history(url):
    return json.loads(run_successfully("history", url, "--json"))


def write_version(start_mount, url):
    """Replaces x.bin in a new epoch. Returns the files, and the option that selects them."""
    writer, content = start_mount("writer", writer=True), os.urandom(FILE_BYTES)
    write_file(writer.latest / "x.bin", content)
    writer.unmount()
    return {"x.bin": content}, f"--at={list_history(url)[-1]['time']}"


def count_stored_files(store):
    return round(store.get_usage("volume/logs/").stored_bytes / FILE_BYTES)


def test_each_close_is_a_restore_point_that_survives_collection(url, start_mount, tmp_path):
    versions = [write_version(start_mount, url) for _ in range(3)]
    run_successfully("gc", url)
    for index, (files, at_option) in enumerate(versions):
        assert export_files(url, tmp_path / f"out-{index}", at_option) == files
        assert "is intact" in run_successfully("verify", url, at_option)
    files, at_option = versions[0]
    assert (start_mount("old", options=[at_option]).latest / "x.bin").read_bytes() == files["x.bin"]
    assert export_files(url, tmp_path / "newest", "--at=0s") == versions[-1][0]
    point = list_history(url)[-1]
    assert point["size"] == FILE_BYTES
    expected_line = f"{point['time']}\tversion {point['version']}\t2.9 MiB"
    assert run_successfully("history", url).splitlines()[-1] == expected_line


def test_one_dropped_table_is_copied_back_without_losing_later_commits(url, open_writer):
    writer = open_writer(mount_options=["--maintenance-interval=1s"])
    writer.execute("CREATE TABLE items AS FROM range(1000); CREATE TABLE events (id INTEGER)")
    wait_until(lambda: writer.version in [point["version"] for point in list_history(url)])
    before_drop = datetime.fromisoformat(list_history(url)[-1]["time"])
    writer.execute("DROP TABLE items; INSERT INTO events VALUES (1); CHECKPOINT")
    run_successfully("gc", url)

    with pailfs.open_reader(url, at=before_drop.astimezone(timezone(timedelta(hours=-7)))) as old:
        assert (count_rows(old), count_rows(old, "events")) == (1000, 0)
    writer.execute(f"ATTACH 'pailfs:{url}?at={before_drop.isoformat()}' AS old")
    writer.execute("CREATE TABLE items AS FROM old.items; DETACH old")
    assert (count_rows(writer), count_rows(writer, "events")) == (1000, 1)


def test_new_writer_stores_the_last_commit_of_a_crashed_one(url, start_mount, tmp_path):
    crashed = start_mount("crashed", writer=True, options=["--maintenance-interval=24h"])
    write_file(crashed.latest / "x.bin", b"last commit")
    crashed.kill()
    assert list_history(url) == []
    start_mount("successor", writer=True, options=["--maintenance-interval=24h"])
    wait_until(lambda: list_history(url))
    assert export_files(url, tmp_path / "out", select_newest_point(url)) == {
        "x.bin": b"last commit"
    }


def test_commits_do_not_wait_for_a_restore_point(store, url, start_mount):
    rule = store.add_rule("pause", client="writer", method="PUT", key_contains="history/")
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=500ms"])
    write_file(writer.latest / "x.bin", b"first")
    rule.wait_until_triggered()
    for index in range(5):
        write_file(writer.latest / "x.bin", bytes([index]))
    assert list_history(url) == []
    rule.release_requests()
    wait_until(lambda: 1 in [point["size"] for point in list_history(url)])


def test_undo_of_a_restore_outlasts_thinning(store, url, start_mount, tmp_path):
    _, at_option = write_version(start_mount, url)
    files, _ = write_version(start_mount, url)
    output = run_successfully("restore", url, at_option)
    undo_arguments = shlex.split(output.partition("to undo it: pailfs ")[2].splitlines()[0])
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=100ms"])
    point_keys = set()

    def commit_until_thinning():
        write_file(writer.latest / "x.bin", b"later")
        point_keys.update(stored_keys := store.list_objects("volume/history/"))
        # Any number of restore points can share one second with the 16th newest, and are kept.
        return len(point_keys) > max(2 * UNTHINNED_POINT_COUNT, len(stored_keys))

    store.set_network(latency_ms=(0, 0))
    wait_until(commit_until_thinning)
    writer.unmount()
    run_successfully("gc", url)
    assert len(store.list_objects("volume/history/")) < len(point_keys)
    run_successfully(*undo_arguments)
    is_undone = export_files(url, tmp_path / "undone") == files
    assert is_undone


def test_retention_0s_frees_all_but_the_restore_point_in_use(store, url, start_mount):
    (files, at_option), *_ = [write_version(start_mount, url) for _ in range(3)]
    reader = start_mount("old", options=[at_option])
    assert run_successfully("retention", url) == "retention 24h\nminimum age 0s\ncommit window 1h\n"
    assert (
        run_successfully("retention", url, "0s")
        == "retention 0s\nminimum age 0s\ncommit window 0s\n"
    )
    preview = json.loads(run_successfully("gc", url, "--dry-run", "--json"))
    assert preview["restore_points"] == len(list_history(url)) >= 3
    assert json.loads(run_successfully("gc", url, "--json")) == preview
    assert (store.list_objects("volume/history/"), count_stored_files(store)) == ({}, 2)
    assert (reader.latest / "x.bin").read_bytes() == files["x.bin"]
    reader.unmount()
    run_successfully("gc", url)
    assert count_stored_files(store) == 1


def test_running_writer_follows_the_retention_and_is_not_fenced(store, url, start_mount):
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=500ms"])
    for retention, has_history in [("0s", False), (" 7D ", True), ("0", False)]:
        run_successfully("retention", url, retention)
        write_file(writer.latest / "x.bin", retention.encode())
        wait_until(lambda: bool(list_history(url)) == has_history)  # noqa: B023


@pytest.mark.emulator_only
def test_history_survives_steps_of_the_clock_and_expires_in_real_time(
    store, url, start_mount, tmp_path
):
    versions = [write_version(start_mount, url) for _ in range(2)]
    for offset_days in (30, 32, -30, 60, 90):
        store.set_clock_offset(offset_days * DAY_SECONDS)
        run_successfully("gc", url)
        assert export_files(url, tmp_path / f"now{offset_days}", "--at=now") == versions[-1][0]
        point_files = export_files(url, tmp_path / f"point{offset_days}", select_newest_point(url))
        assert point_files == versions[-1][0]
        versions.append(write_version(start_mount, url))
    for index, (files, at_option) in enumerate(versions):
        assert export_files(url, tmp_path / f"old{index}", at_option) == files
    store.set_clock_offset(92 * DAY_SECONDS)
    run_successfully("retention", url, "2s")
    run_successfully("gc", url)
    assert (len(list_history(url)), count_stored_files(store)) == (1, 1)
    previous_day = datetime.now(UTC) + timedelta(days=91)
    assert export_files(url, tmp_path / "newest", f"--at={previous_day}") == versions[-1][0]


@pytest.mark.emulator_only
@pytest.mark.parametrize("offset_seconds", [7200, -7200])
def test_age_beyond_a_step_of_the_clock_is_refused(
    store, url, start_mount, tmp_path, offset_seconds
):
    write_version(start_mount, url)
    store.set_clock_offset(offset_seconds)
    assert "clock has stepped" in run_expecting_error("verify", url, "--at=1h")
    # The next commit records the step, for every machine.
    files, _ = write_version(start_mount, url)
    assert "clock has stepped" in run_expecting_error("verify", url, "--at=1h")
    wait_until(lambda: run_pailfs("verify", url, "--at=3s").returncode == 0)
    output_directories = (tmp_path / f"aged-{index}" for index in itertools.count())

    def has_aged_files():
        output_directory = next(output_directories)
        result = run_pailfs("export", url, output_directory, "--keep-wal", "--at=3s")
        return result.returncode == 0 and read_directory(output_directory) == files

    # The estimates of the store's clock by two processes can differ by 1 s.
    wait_until(has_aged_files)
    assert export_files(url, tmp_path / "newest", "--at=1ms") == files


@pytest.mark.emulator_only
def test_listed_time_selects_its_restore_point_after_a_backward_step_of_the_clock(
    store, url, start_mount, tmp_path
):
    older_files, older_option = write_version(start_mount, url)
    store.set_clock_offset(-60)
    newer_files, newer_option = write_version(start_mount, url)
    assert older_option > newer_option
    assert export_files(url, tmp_path / "older", older_option) == older_files
    assert export_files(url, tmp_path / "newer", newer_option) == newer_files


def test_retention_refuses_a_unit_that_can_mean_minutes_or_months(url, writer):
    assert "ambiguous" in run_pailfs("retention", url, "6M").stderr


@pytest.mark.emulator_only
@pytest.mark.parametrize("age_seconds", [3600, 60, 4])
def test_minimum_age_protects_without_history_even_after_it_is_lowered(
    store, url, start_mount, age_seconds
):
    write_version(start_mount, url)
    run_successfully("retention", url, "0s", f"--min-age={age_seconds}s")
    started_at = time.monotonic()
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "x.bin", os.urandom(FILE_BYTES))
    writer.unmount()
    settings = json.loads(run_successfully("retention", url, "--min-age=0s", "--json"))
    assert settings == {"retention_seconds": 0, "min_age_seconds": 0, "commit_window_seconds": 0}

    def collect_old_file():
        run_successfully("gc", url)
        file_count = count_stored_files(store)
        assert file_count in (1, 2)
        is_collected = file_count == 1
        assert not is_collected or time.monotonic() - started_at >= age_seconds
        return is_collected

    for offset_hours in (0, 10, 20, 30):
        store.set_clock_offset(offset_hours * 3600)
        collect_old_file()
    if age_seconds < 60:
        wait_until(collect_old_file)


def test_newer_restore_point_shows_a_rollback(store, url, start_mount, tmp_path):
    write_version(start_mount, url)
    old_manifest = store.get_object(MANIFEST_KEY)
    files, at_option = write_version(start_mount, url)
    store.put_object(MANIFEST_KEY, old_manifest)
    objects = read_bucket(store)
    with pytest.raises(RuntimeError, match="rolled back: history/"):
        start_mount("refused", writer=True)
    assert "rolled back: history/" in run_expecting_error("gc", url)
    assert "rolled back: history/" in run_expecting_error("retention", url, "0s")
    assert {k: body for k, body in read_bucket(store).items() if "/probes/" not in k} == objects
    assert export_files(url, tmp_path / "out", at_option) == files


def test_history_is_readable_without_a_manifest_and_beside_a_damaged_point(
    store, url, start_mount, tmp_path
):
    write_version(start_mount, url)
    files, _ = write_version(start_mount, url)
    run_successfully("snapshot", "create", url, "named")
    invert_byte(store, min(store.list_objects("volume/history/")), 20)
    for name, damage_manifest in [
        ("corrupt", lambda: invert_byte(store, MANIFEST_KEY, 20)),
        ("missing", lambda: store.delete_object(MANIFEST_KEY)),
    ]:
        damage_manifest()
        assert "its checksum does not match" in list_history(url)[0]["damage"]
        assert export_files(url, tmp_path / name, "--at=0s") == files
        assert export_files(url, tmp_path / f"{name}-named", "--snapshot=named") == files
        assert run_successfully("snapshot", "list", url).startswith("named\t")


def test_invalid_selections_name_their_cause(store, url, tmp_path):
    assert "the volume does not exist" in run_expecting_error("history", url)
    import_generated_file(url, tmp_path, 1)
    assert export_files(url, tmp_path / "out", "--at=0s") == {
        "x.duckdb": generate_database_bytes(1)
    }
    oldest = f"; the oldest is at {list_history(url)[0]['time']}"
    for arguments, expected in [
        (["verify", url, "--at", "2 hours ago"], f"no restore point at or before 2h ago{oldest}"),
        (["verify", url, "--at=2001-01-01 00:00+01"], f"before 2000-12-31T23:00:00Z{oldest}"),
        (["verify", url, "--at=2027-01-08 09:30"], "it has no time zone"),
        (["verify", url, "--at=yesterday"], "or an age such as 20m"),
        (["verify", url, "--at=1m", "--snapshot=a"], "cannot be used with"),
        (["mount", url, tmp_path / "mount", "--at=1m", "--writer"], "cannot be used with"),
        (["retention", url, "24"], "expected a duration such as 24h"),
    ]:
        result = run_pailfs(*arguments)
        assert result.returncode != 0 and expected in result.stderr, result
    with pytest.raises(ValueError, match="has no time zone"):
        pailfs.open_reader(url, at=datetime(2027, 1, 8))
    with pytest.raises(duckdb.Error, match=f"at or before 20m ago{oldest}"):
        pailfs.open_reader(url, at=timedelta(minutes=20))


def test_format_1_has_no_history_until_it_is_upgraded(store, url, start_mount):
    upload_golden_volume(store, "format-1")
    start_mount("writer", writer=True).unmount()
    assert store.list_objects("volume/history/") == {}
    for arguments in (["history"], ["retention"], ["retention", "1h"], ["verify", "--at=0s"]):
        assert "run `pailfs upgrade URL`" in run_expecting_error(arguments[0], url, *arguments[1:])


def test_collection_downloads_only_the_named_snapshots_that_changed(store, url, start_mount):
    write_version(start_mount, url)
    run_successfully("retention", url, "0s")
    run_successfully("snapshot", "create", url, "moved")
    record = store.get_object("volume/snapshots/moved")
    for index in range(40):
        store.put_object(f"volume/snapshots/copy-{index}", record)

    def count_downloads_of_gc():
        with store.add_rule(
            "pause", operation="GetObject", key_contains="snapshots/", delay_ms=1
        ) as rule:
            run_successfully("gc", url)
            return rule.get_status().triggered_count

    assert count_downloads_of_gc() >= 41
    summary = store.get_object("volume/snapshot-summary")
    assert count_downloads_of_gc() == 0
    # The outdated summary has the name of the new snapshot, with the version of the deleted one.
    for content in (os.urandom(FILE_BYTES), b""):
        writer = start_mount("writer", writer=True)
        write_file(writer.latest / "x.bin", content)
        if content:
            run_successfully("snapshot", "delete", url, "moved")
            run_successfully("snapshot", "create", url, "moved")
        writer.unmount()
    for summary_body in (summary, b"damaged"):
        store.put_object("volume/snapshot-summary", summary_body)
        run_successfully("gc", url)
        for name in ("moved", "copy-0"):
            assert "is intact" in run_successfully("verify", url, f"--snapshot={name}")
