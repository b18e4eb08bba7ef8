"""One function for each promise. Each yields a description of every violation."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from promises.errors import check_errors, is_read_disrupted
from promises.streams import INGEST_STREAM, split_streams
from promises.timeline import FRESHNESS_SECONDS, Commit, Takeover, Timeline
from zinfandel.checker import find_wrong_answers
from zinfandel.history import Record, select_successes

LEASE_SECONDS = 1800.0


class _HighestCommit:
    """The highest commit number as a function of time, built from (time, commit number) pairs."""

    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        self._numbers = list(itertools.accumulate((n for _, n in ordered), max, initial=-1))

    def get_number(self, before: float) -> int:
        return self._numbers[bisect.bisect_left(self._times, before)]


def _list_acknowledgements(timeline: Timeline) -> list[tuple[float, int]]:
    return [(commit.acknowledged_at, commit.last_number) for commit in timeline.commits]


def _list_read_events(reads: Iterable[Record]) -> list[tuple[float, int]]:
    return [(read["ended_at"], read["commit_number"]) for read in reads]


def _list_saved_commits(timeline: Timeline) -> list[Commit]:
    """Return the commits that were acknowledged, read, or found by a writer on another mount.

    DuckDB that restarts on a surviving mount can find a commit that was never synced, as it can on
    a local disk. That commit counts only after the restarted writer has a commit acknowledged.
    """
    committers = {commit.writer_name for commit in timeline.commits if commit.is_acknowledged}
    observations = timeline.reads + [
        opened
        for name, opened in timeline.writer_opens.items()
        if name in committers
        or timeline.takeovers[name] != timeline.takeovers.get(opened["writer_name"])
    ]
    observed = {(record["writer_name"], record["commit_number"]) for record in observations}
    return [
        commit
        for commit in timeline.commits
        if commit.is_acknowledged or (commit.writer_name, commit.last_number) in observed
    ]


def check_durability(timeline: Timeline) -> Iterator[str]:
    """A saved commit is found by every later writer, and is never replaced."""
    saved = _HighestCommit(_list_acknowledgements(timeline) + _list_read_events(timeline.reads))
    for name, opened in timeline.writer_opens.items():
        expected = saved.get_number(timeline.takeovers[name].started_at)
        for commit in timeline.commits:
            is_same_mount = timeline.takeovers[commit.writer_name] == timeline.takeovers[name]
            if is_same_mount and commit.acknowledged_at < opened["started_at"]:
                expected = max(expected, commit.last_number)
        if opened["commit_number"] < expected:
            yield f"{name} opened at commit {opened['commit_number']}, but {expected} was saved"
    authors: dict[int, str] = {}
    for commit in _list_saved_commits(timeline):
        for number in range(commit.first_number, commit.last_number + 1):
            if authors.setdefault(number, commit.writer_name) != commit.writer_name:
                yield f"commit {number} was saved by {authors[number]} and by {commit.writer_name}"
                break


def check_rejections(timeline: Timeline) -> Iterator[str]:
    """No process sees a commit that was reported as not saved."""
    rejected = {
        (item.writer_name, item.last_number) for item in timeline.commits if item.is_rejected
    }
    for record in timeline.observations:
        author, number = record["writer_name"], record["commit_number"]
        if (author, number) in rejected:
            yield f"{record['process']} saw commit {number} of {author}, reported as not saved"


def check_atomicity(timeline: Timeline) -> Iterator[str]:
    """Every answer is that of a whole transaction whose COMMIT had been sent."""
    sent_times: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    sent_times |= {(item.writer_name, item.last_number): item.sent_at for item in timeline.commits}
    for record in timeline.observations:
        author, number = record["writer_name"], record["commit_number"]
        sent_at = sent_times[author, number]
        if number >= 0 and sent_at > record["ended_at"]:
            yield (
                f"{record['process']} saw commit {number} of {author}, "
                "which is not the end of a transaction whose COMMIT had been sent"
            )


def check_commit_order(timelines: dict[str, Timeline]) -> Iterator[str]:
    """A snapshot with a commit has every commit that was acknowledged before that one was sent."""
    for (name, timeline), (other_name, other) in itertools.permutations(timelines.items(), 2):
        sent_times = {
            (item.writer_name, item.last_number): item.sent_at for item in timeline.commits
        }
        acknowledged = _HighestCommit(_list_acknowledgements(other))
        for record, other_record in zip(timeline.observations, other.observations, strict=True):
            sent_at = sent_times.get((record["writer_name"], record["commit_number"]), -math.inf)
            if other_record["commit_number"] < (expected := acknowledged.get_number(sent_at)):
                yield (
                    f"{record['process']} saw commit {record['commit_number']} of {name} "
                    f"without the earlier commit {expected} of {other_name}"
                )


def check_monotonicity(timeline: Timeline) -> Iterator[str]:
    """A request never gets an older snapshot than one that its process finished earlier."""
    reads_by_process = defaultdict(list)
    for read in timeline.reads:
        reads_by_process[read["process"]].append(read)
    for process, reads in reads_by_process.items():
        seen = _HighestCommit(_list_read_events(reads))
        for read in reads:
            if read["commit_number"] < (expected := seen.get_number(read["started_at"])):
                yield f"{process} went back from commit {expected} to {read['commit_number']}"


def check_freshness(timeline: Timeline) -> Iterator[str]:
    """A request sees every commit that was acknowledged 15 s before it started.

    For a request that starts during an outage, the bound is that of the start of the outage.
    """
    acknowledged = _HighestCommit(_list_acknowledgements(timeline))
    for read in timeline.reads:
        reference_time = read["started_at"]
        faults = timeline.list_faults(read["process"])
        for fault in sorted(faults, key=lambda fault: -fault.started_at):
            if fault.kind == "unreachable" and reference_time < fault.ended_at:
                reference_time = min(reference_time, fault.started_at)
        expected = acknowledged.get_number(reference_time - FRESHNESS_SECONDS)
        if read["commit_number"] < expected:
            yield (
                f"{read['process']} saw commit {read['commit_number']} at "
                f"{read['started_at']:.3f}, but {expected} was over {FRESHNESS_SECONDS} s old"
            )


def check_fencing(timeline: Timeline) -> Iterator[str]:
    """After a writer opens, no further commit of an older writer is acknowledged or visible."""
    saved_commits = _list_saved_commits(timeline)
    takeovers = set(timeline.takeovers.values()) | {
        Takeover(record["started_at"], record["ended_at"])
        for record in select_successes(timeline.records, "takeover")
    }
    last_sent_times: dict[Takeover, float] = defaultdict(lambda: -math.inf)
    for commit in saved_commits:
        own = timeline.takeovers[commit.writer_name]
        last_sent_times[own] = max(last_sent_times[own], commit.sent_at)
        description = f"commit {commit.last_number} of {commit.writer_name} was saved"
        if any(
            own.ended_at < new.started_at and new.ended_at < commit.sent_at for new in takeovers
        ):
            yield f"{description}, but it was sent after a newer writer had opened"
        for name, opened in timeline.writer_opens.items():
            is_newer = own.ended_at < timeline.takeovers[name].started_at
            if is_newer and opened["commit_number"] < commit.last_number:
                yield f"{description}, but the newer writer {name} opened without it"
    # Overlapping takeovers have no order in the history, but only one can remain the writer.
    for first, second in itertools.combinations(last_sent_times, 2):
        both_opened_at = max(first.ended_at, second.ended_at)
        if min(last_sent_times[first], last_sent_times[second]) > both_opened_at:
            yield f"two writers saved commits that were sent after both opened: {first}, {second}"


def check_writer_reads(timeline: Timeline) -> Iterator[str]:
    """A writer reads only saved commits, and answers for at most 15 s after its takeover."""
    for read in timeline.writer_reads:
        process, number = read["process"], read["commit_number"]
        for name, opened in timeline.writer_opens.items():
            takeover = timeline.takeovers[name]
            if takeover.started_at <= timeline.takeovers[process].ended_at:
                continue
            if opened["commit_number"] < number:
                yield f"{process} read commit {number}, but the newer writer {name} lacks it"
            if (seconds := read["started_at"] - takeover.ended_at) > FRESHNESS_SECONDS:
                yield f"{process} answered {seconds:.1f} s after the takeover by {name}"


def check_lease(timeline: Timeline, lease_seconds: float = LEASE_SECONDS) -> Iterator[str]:
    """A request that is shorter than `lease_seconds` fails only during a recorded fault."""
    for record in timeline.records:
        if record["type"] != "query" or not record["error"]:
            continue
        if not is_read_disrupted(timeline, record, lease_seconds):
            yield f"{record['process']} failed at {record['ended_at']:.3f}: {record['error']}"


def find_violations(
    records: Iterable[Record], lease_seconds: float = LEASE_SECONDS
) -> dict[str, list[str]]:
    """Return the violations in `records` by check name. Checks that pass are omitted."""
    timelines = {name: Timeline(stream) for name, stream in split_streams(list(records)).items()}
    ingest = timelines[INGEST_STREAM]

    def check_streams(check: Callable[[Timeline], Iterator[str]]) -> list[str]:
        return [
            text if timeline is ingest else f"{name}: {text}"
            for name, timeline in timelines.items()
            for text in check(timeline)
        ]

    results = {
        "durability": check_streams(check_durability),
        "rejections": check_streams(check_rejections),
        "atomicity": [
            *find_wrong_answers(ingest.records),
            *check_streams(check_atomicity),
            *check_commit_order(timelines),
        ],
        "monotonicity": check_streams(check_monotonicity),
        "freshness": check_streams(check_freshness),
        "fencing": check_streams(check_fencing),
        "writer_reads": check_streams(check_writer_reads),
        "lease": list(check_lease(ingest, lease_seconds)),
        "errors": list(check_errors(ingest, lease_seconds)),
    }
    return {name: violations for name, violations in results.items() if violations}
