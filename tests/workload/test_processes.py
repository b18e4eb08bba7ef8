"""Writer and reader processes on a local file, and the figures derived from their histories."""

import subprocess
import sys
import threading

import duckdb
import pytest

from zinfandel import summary
from zinfandel.checker import find_wrong_answers
from zinfandel.dashboards import DASHBOARDS
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess, is_running, wait_for_mount_exit


def run_process(name, output_directory, *arguments):
    with WorkloadProcess(name, [*arguments, "--set=threads=2"], output_directory) as process:
        return process.wait_for_success()


def run_check(history_path):
    command = [sys.executable, "-m", "zinfandel", "check", history_path]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_new_writer_resumes_after_sigkill_and_every_answer_is_right(tmp_path):
    database = tmp_path / "it's a.duckdb"
    arguments = ["write", database, "--key-type=uuid", "--batch-size=100", "--initial-rows=5000"]
    with WorkloadProcess("first", [*arguments, "--commit-interval=0.01"], tmp_path) as first:
        first.wait_for_record("commit", lambda commit: commit["commit_number"] >= 55)
    acknowledged = select_successes(first.read_records(), "commit")[-1]["commit_number"]

    arguments = ["write", database, "--audit", "--commits=3", "--commit-interval=0"]
    opened, audited, *_ = second = run_process("second", tmp_path, *arguments)
    assert opened["commit_number"] in (acknowledged, acknowledged + 1)
    assert (opened["writer_name"], opened["workload"]["key_type"]) == ("first", "uuid")
    assert audited["failures"] == []

    arguments = ["read", database, "--rate=200", "--requests=60", "--mix", ",".join(DASHBOARDS)]
    records = run_process("reader", tmp_path, *arguments)
    queries = select_successes(records, "query")
    assert len(queries) == 60
    assert {query["dashboard"] for query in queries} == set(DASHBOARDS)
    assert {(query["commit_number"], query["writer_name"]) for query in queries} == {
        (opened["commit_number"] + 3, "second")
    }
    assert find_wrong_answers(second + records) == []

    history_path = tmp_path / "reader.jsonl"
    assert run_check(history_path).stdout == "60 answers checked, 0 wrong, 0 errors\n"
    history_path.write_text(history_path.read_text().replace("on_time", "delayed"))
    assert run_check(history_path).returncode == 1


def test_long_scan_keeps_its_snapshot_while_other_requests_advance(tmp_path):
    for name, row_count in (("old", 10_000), ("new", 20_000)):
        (tmp_path / name).mkdir()
        arguments = ["write", tmp_path / name / "x.duckdb", "--commits=0"]
        run_process(name, tmp_path, *arguments, f"--initial-rows={row_count}")
    (tmp_path / "latest").symlink_to("old")
    arguments = ["read", tmp_path / "latest/x.duckdb", "--scan-duration=600", "--workers=100"]
    arguments += ["--mix=full_scan,regional_summary", "--rate=20"]
    with WorkloadProcess("reader", arguments, tmp_path) as reader:
        opened_at = reader.wait_for_record("open")["ended_at"]
        reader.wait_for_record("query", lambda query: query["arrived_at"] > opened_at + 0.5)
        (tmp_path / "next").symlink_to("new")
        (tmp_path / "next").replace(tmp_path / "latest")
        advanced = reader.wait_for_record("query", lambda query: query["commit_number"] == 4)
        reader.request_stop()
        records = reader.wait_for_success()
    assert [record["error"] for record in records if record["error"]] == []
    assert find_wrong_answers(records) == []
    assert any(
        query["commit_number"] == 2 and query["ended_at"] > advanced["ended_at"]
        for query in select_successes(records, "query")
    )


def test_row_group_size_and_checkpoint_interval_take_effect(tmp_path):
    arguments = ["write", tmp_path / "x.duckdb", "--row-group-size=2048", "--initial-rows=100000"]
    arguments += ["--commits=4", "--commit-interval=0", "--checkpoint-every=2"]
    records = run_process("writer", tmp_path, *arguments)
    assert len(select_successes(records, "checkpoint")) == 3
    with duckdb.connect(tmp_path / "x.duckdb") as connection:
        query = "SELECT count(DISTINCT row_group_id) FROM pragma_storage_info('shipments')"
        assert connection.execute(query).fetchone()[0] >= 120_000 // 2048


def test_failed_open_is_recorded_and_reported(tmp_path):
    with WorkloadProcess("reader", ["read", tmp_path / "absent.duckdb"], tmp_path) as reader:
        with pytest.raises(RuntimeError, match=r"absent\.duckdb"):
            reader.wait_for_success()
        [record] = reader.read_records()
    assert record["type"] == "open"
    assert "absent.duckdb" in record["error"]


def test_staleness_counts_from_the_oldest_unseen_commit():
    commits = [
        {"type": "commit", "error": None, "commit_number": number, "ended_at": ended_at}
        for number, ended_at in ((1, 10.0), (2, 15.0), (3, 20.0))
    ]
    queries = [
        {"type": "query", "error": None, "commit_number": number, "arrived_at": arrived_at}
        for number, arrived_at in ((1, 14.0), (1, 22.0), (2, 21.0), (3, 99.0))
    ]
    assert summary.list_staleness(commits + queries) == [0.0, 7.0, 1.0, 0.0]


def test_percentile_uses_the_nearest_rank():
    values = range(200, 0, -1)
    assert [summary.compute_percentile(values, p) for p in (0, 50, 99, 100)] == [1, 100, 198, 200]


def test_process_that_has_reused_the_pid_of_a_mount_is_not_awaited():
    seen_at = read_clock() - 1
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        wait_for_mount_exit(process.pid, seen_at)
        assert is_running(process.pid)
        threading.Timer(0.5, process.stdin.close).start()
        wait_for_mount_exit(process.pid)
        assert not is_running(process.pid)
