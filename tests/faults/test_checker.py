"""Forged histories: each check fails on a violation, and passes on the nearest legal history."""

import json
import subprocess
import sys
from dataclasses import asdict, replace

import pytest

from promises.checks import find_violations
from zinfandel.depots import list_depots
from zinfandel.oracle import compute_expected_rows
from zinfandel.workload import Workload

WORKLOAD = Workload(batch_size=10, customer_count=10)
DEPOT_WORKLOAD = replace(WORKLOAD, depot_count=2)
FENCED = "FencedError: pailfs: this writer was fenced by epoch 2"
LOST_DAEMON = "TransactionException: pailfs: the daemon process has exited"
UNKNOWN_OUTCOME = f"{LOST_DAEMON}; the outcome of the commit is unknown"
READ_ERROR = "IOException: Input/output error"


class ForgedHistory:
    """Starts with commits 0 and 1 of writer `a`, acknowledged at times 3 and 5, and reader `r`."""

    def __init__(self):
        self.records = []
        self.add_writer("a", 0, None, -1)
        self.add_commit("a", 2, 0)
        self.add_commit("a", 4, 1)
        self.add_open("r", "reader", 3, "a", 0)

    def add_record(self, record_type, process, time, **fields):
        times = {"started_at": time, "ended_at": time + 1}
        self.records.append(
            {"type": record_type, "process": process, "error": None} | times | fields
        )

    def add_open(self, process, role, time, author, number, **fields):
        state = {"workload": asdict(WORKLOAD), "writer_name": author, "commit_number": number}
        self.add_record("open", process, time, role=role, **{"target": "s3://b/v"} | state | fields)

    def add_writer(self, process, time, author, number, **fields):
        self.add_open(process, "writer", time, author, number, **fields)

    def add_commit(self, process, time, number, **fields):
        fields = {"first_commit_number": number, "commit_number": number} | fields
        self.add_record("commit_start", process, time, **fields)
        self.add_record("commit", process, time, commit_sent_at=time, **fields)

    def add_query(self, time, author, number, **fields):
        rows = compute_expected_rows(WORKLOAD, "full_scan", 0, number)
        answer = {"writer_name": author, "commit_number": number, "rows": rows}
        self.add_record("query", "r", time, dashboard="full_scan", key=0, **answer | fields)

    def add_fault(self, kind, process, started_at, ended_at):
        fields = {"fault_id": started_at, "kind": kind, "processes": [process]}
        self.add_record("fault_start", "controller", started_at, **fields)
        self.add_record("fault_end", "controller", ended_at - 1, fault_id=started_at)

    def list_failed_checks(self):
        return list(find_violations(self.records))


@pytest.fixture
def history():
    return ForgedHistory()


@pytest.mark.parametrize(("number", "expected"), [(1, []), (0, ["durability", "fencing"])])
def test_later_writer_finds_acknowledged_commit(history, number, expected):
    history.add_writer("b", 10, "a", number)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("is_read", "expected"), [(False, []), (True, ["durability", "fencing"])])
def test_failed_commit_may_be_lost_only_if_unread(history, is_read, expected):
    history.add_fault("killed", "a", 6, 8)
    history.add_commit("a", 6, 2, error=UNKNOWN_OUTCOME)
    if is_read:
        history.add_query(8, "a", 2)
    history.add_writer("b", 10, "a", 1)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("number", "expected"), [(3, []), (2, ["durability"])])
def test_restart_on_a_surviving_mount_finds_acknowledged_commit(history, number, expected):
    mount = {"mountpoint": "/m", "mount_pid": 7}
    history.add_record("takeover", "controller", 10, **mount)
    history.add_writer("b", 12, "a", 1, target="/m/latest/x", **mount)
    history.add_commit("b", 14, 2)
    history.add_commit("b", 16, 3)
    history.add_writer("c", 18, "b", number, target="/m/latest/x", **mount)
    assert history.list_failed_checks() == expected


def test_commit_number_has_one_author(history):
    history.add_writer("b", 0.5, None, -1)
    history.add_commit("b", 1.2, 0)
    assert history.list_failed_checks() == ["durability"]


@pytest.mark.parametrize(("row_number", "expected"), [(1, []), (2, ["atomicity"])])
def test_rows_belong_to_the_visible_commit(history, row_number, expected):
    history.add_query(6, "a", 1, rows=compute_expected_rows(WORKLOAD, "full_scan", 0, row_number))
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("time", "number", "expected"), [(12, 4, []), (12, 3, ["atomicity"]), (7, 4, ["atomicity"])]
)
def test_reader_sees_only_the_end_of_a_sent_transaction(history, time, number, expected):
    history.add_commit("a", 10, 4, first_commit_number=2)
    history.add_query(time, "a", number)
    assert history.list_failed_checks() == expected


def test_index_audit_failure_is_a_violation(history):
    history.add_record("audit", "a", 6, failures=["index lookup differs from a scan"])
    assert history.list_failed_checks() == ["atomicity"]


@pytest.mark.parametrize(("time", "expected"), [(6.5, []), (7.5, ["monotonicity"])])
def test_only_concurrent_requests_may_see_an_older_commit(history, time, expected):
    history.add_query(6, "a", 1)
    history.add_query(time, "a", 0)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("time", "fault", "expected"),
    [
        (19.9, None, []),
        (20.1, None, ["freshness"]),
        (59.9, ("unreachable", "r", 10, 60), []),
        (60.1, ("unreachable", "r", 10, 60), ["freshness"]),
        (50, ("unreachable", "r", 21, 60), ["freshness"]),
        (50, ("unreachable", "other", 10, 60), ["freshness"]),
        (50, ("paused", "r", 10, 60), ["freshness"]),
    ],
)
def test_only_an_outage_suspends_the_freshness_bound(history, time, fault, expected):
    if fault:
        history.add_fault(*fault)
    history.add_query(time, "a", 0)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("offset", "expected"), [(3600, []), (3580, ["freshness"])])
def test_clock_offset_is_removed(history, offset, expected):
    history.records[-1].update(started_at=offset + 3, ended_at=offset + 4)
    history.add_record("clock", "controller", 0, processes=["r"], offset_seconds=offset)
    history.add_query(3610, "a", 0)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("error", "is_read", "expected"),
    [(FENCED, False, []), (None, False, ["fencing"]), (FENCED, True, ["rejections", "fencing"])],
)
def test_commit_after_a_takeover_fails_and_is_invisible(history, error, is_read, expected):
    history.add_record("takeover", "controller", 10, mountpoint="/m", mount_pid=7)
    history.add_commit("a", 12, 2, error=error)
    if is_read:
        history.add_query(14, "a", 2)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("number", "expected"), [(2, []), (1, ["fencing"])])
def test_commit_during_a_takeover_succeeds_only_if_the_successor_sees_it(history, number, expected):
    history.add_commit("a", 9, 2, ended_at=50)
    history.add_writer("b", 10, "a", number)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("number", "expected"), [(2, []), (1, ["writer_reads"])])
def test_writer_reads_only_commits_that_its_successor_has(history, number, expected):
    history.add_fault("killed", "a", 6, 8)
    history.add_commit("a", 6, 2, error=UNKNOWN_OUTCOME)
    history.add_record("writer_read", "a", 6.5, writer_name="a", commit_number=2)
    history.add_writer("b", 10, "a", number)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("time", "error", "expected"),
    [(25.9, None, []), (26.1, None, ["writer_reads"]), (26.1, FENCED, [])],
)
def test_fenced_writer_answers_for_at_most_15_seconds(history, time, error, expected):
    history.add_writer("b", 10, "a", 1)
    history.add_record("writer_read", "a", time, writer_name="a", commit_number=1, error=error)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("error", "expected"), [(FENCED, []), (None, ["fencing"])])
def test_only_one_of_two_overlapping_takeovers_commits(history, error, expected):
    history.add_writer("b", 10, "a", 1)
    history.add_writer("c", 10.5, "a", 1)
    history.add_commit("b", 12, 2)
    history.add_commit("c", 14, 3, error=error)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("resumed_at", "fault_end", "expected"),
    [(1810, 1500, ["lease"]), (1811, 1500, []), (1400, 1500, [])],
)
def test_read_under_a_lease_fails_only_during_a_fault(history, resumed_at, fault_end, expected):
    history.add_fault("unreachable", "r", 300, fault_end)
    history.add_query(10, "a", 1, resumed_at=resumed_at, ended_at=resumed_at + 1, error=READ_ERROR)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize("observer", ["reader", "writer"])
@pytest.mark.parametrize(
    ("error", "expected"), [(UNKNOWN_OUTCOME, []), (LOST_DAEMON, ["rejections"])]
)
def test_failed_commit_is_visible_only_if_its_outcome_was_unknown(
    history, observer, error, expected
):
    history.add_fault("killed", "a", 6, 8)
    history.add_commit("a", 6, 2, error=error)
    if observer == "reader":
        history.add_query(10, "a", 2)
    else:
        history.add_writer("b", 10, "a", 2)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(("is_sent", "expected"), [(True, []), (False, ["rejections"])])
def test_failed_transaction_of_a_mount_is_visible_only_after_its_commit(history, is_sent, expected):
    mount = {"mountpoint": "/m", "mount_pid": 7}
    history.add_record("takeover", "controller", 10, **mount)
    history.add_writer("b", 12, "a", 1, target="/m/latest/x", **mount)
    history.add_fault("killed", "b", 14, 16)
    history.add_commit("b", 14, 2, error=READ_ERROR)
    if not is_sent:
        del history.records[-1]["commit_sent_at"]
    history.add_query(16, "b", 2)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("takeover_time", "error", "expected"),
    [
        (10.9, FENCED, []),
        (11.1, FENCED, ["errors"]),
        (10.9, "ConstraintException: Duplicate key", ["errors"]),
        (10.9, f"INTERNAL Error: {FENCED}", ["errors"]),
    ],
)
def test_writer_fails_only_for_a_recorded_cause(history, takeover_time, error, expected):
    history.add_commit("a", 10, 2, error=error)
    history.add_writer("b", takeover_time, "a", 1)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("fault", "error", "expected"),
    [
        (("unreachable", "r", 5, 20), READ_ERROR, []),
        (("unreachable", "r", 5, 20), "CatalogException: Table does not exist", ["errors"]),
        (("killed", "r", 5, 20), READ_ERROR, ["lease"]),
        (("paused", "r", 5, 1805), READ_ERROR, ["lease"]),
        (("paused", "r", 5, 1806), READ_ERROR, []),
    ],
)
def test_fault_permits_only_the_errors_that_a_promise_allows(history, fault, error, expected):
    history.add_fault(*fault)
    history.add_query(10, "a", 1, error=error)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("role", "time", "error", "expected"),
    [
        ("reader", 17.9, "database does not exist", []),
        ("reader", 18.1, "database does not exist", ["errors"]),
        ("reader", 10, READ_ERROR, ["errors"]),
        ("writer", 10, READ_ERROR, ["errors"]),
    ],
)
def test_open_without_a_fault_fails_only_before_the_first_commit(
    history, role, time, error, expected
):
    history.add_open("s", role, time, None, -1, error=error)
    assert history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("query_time", "exit_status", "expected_text"),
    [(6, 0, "2 commits, 1 answers, 0 violations"), (30, 1, "freshness: r"), (None, 2, "expected")],
)
def test_command_line(history, tmp_path, query_time, exit_status, expected_text):
    if query_time:
        history.add_query(query_time, "a", 0)
    path = tmp_path / "history.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in history.records))
    result = subprocess.run(
        [sys.executable, "-m", "promises", path], capture_output=True, text=True
    )
    assert result.returncode == exit_status
    assert expected_text in result.stdout + result.stderr


@pytest.fixture
def depot_history():
    """Adds two depots. Commit 1 of depot 0 is acknowledged at time 7, and that of depot 1 at 9."""
    history = ForgedHistory()
    for record in history.records:
        if record["type"] == "open":
            record["workload"] = asdict(DEPOT_WORKLOAD)
    history.records[-1]["depots"] = build_depot_states(0, 0)
    for depot, time in enumerate([6, 8]):
        fields = {"depot": depot, "first_commit_number": 1, "commit_number": 1}
        history.add_record("depot_commit_start", "a", time, **fields)
        history.add_record("depot_commit", "a", time, commit_sent_at=time, **fields)
    return history


def build_depot_states(*numbers):
    return [
        {"commit_number": number, "writer_name": "a", "rows": depot.compute_expected_rows(number)}
        for depot, number in zip(list_depots(DEPOT_WORKLOAD), numbers, strict=True)
    ]


@pytest.mark.parametrize(("number", "expected"), [(1, []), (0, ["durability", "fencing"])])
def test_later_writer_finds_acknowledged_depot_commit(depot_history, number, expected):
    fields = {"workload": asdict(DEPOT_WORKLOAD), "depots": build_depot_states(1, number)}
    depot_history.add_writer("b", 10, "a", 1, **fields)
    assert depot_history.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("time", "numbers", "expected"),
    [
        (10, (1, 1), []),
        (10, (1, 0), []),
        (10, (0, 1), ["atomicity"]),
        (10, (2, 1), ["atomicity"]),
        (30, (1, 0), ["freshness"]),
    ],
)
def test_snapshot_has_a_recent_prefix_of_the_depot_commits(depot_history, time, numbers, expected):
    depot_history.add_query(time, "a", 1, depots=build_depot_states(*numbers))
    assert depot_history.list_failed_checks() == expected


def test_depot_rows_are_compared_with_the_oracle(depot_history):
    states = build_depot_states(1, 1)
    states[0]["rows"][-1][0] = None
    depot_history.add_query(10, "a", 1, depots=states)
    assert depot_history.list_failed_checks() == ["atomicity"]
