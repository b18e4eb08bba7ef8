"""Compares the answers in a history with the oracle."""

from collections.abc import Iterable, Iterator

from zinfandel.depots import list_depots
from zinfandel.history import Record
from zinfandel.oracle import compute_expected_rows
from zinfandel.workload import Workload


class AnswerChecker:
    """Checks records one at a time. A process's `open` record must precede its other records."""

    def __init__(self) -> None:
        self._workloads: dict[str, Workload] = {}
        self.checked_count = 0

    def check_record(self, record: Record) -> list[str]:
        """Describe what is wrong with `record`. An operation that failed gave no wrong answer."""
        if record.get("error"):
            return []
        return [*self._check_ingest(record), *self._check_depots(record)]

    def _check_depots(self, record: Record) -> Iterator[str]:
        if "depots" not in record:
            return
        depots = list_depots(self._workloads[record["process"]])
        for depot, state in zip(depots, record["depots"], strict=True):
            expected_rows = depot.compute_expected_rows(state["commit_number"])
            if state["rows"] != expected_rows:
                yield f"{record['process']}: {depot.schema} has {state}, expected {expected_rows}"

    def _check_ingest(self, record: Record) -> list[str]:
        process = record["process"]
        if record["type"] == "open":
            self._workloads[process] = Workload(**record["workload"])
        elif record["type"] == "audit":
            return [f"{process}: {failure}" for failure in record["failures"]]
        elif record["type"] == "query":
            self.checked_count += 1
            dashboard, key, commit = record["dashboard"], record["key"], record["commit_number"]
            expected_rows = compute_expected_rows(self._workloads[process], dashboard, key, commit)
            if record["rows"] != expected_rows:
                return [
                    f"{process}: {dashboard} with key={key} at commit_number={commit} "
                    f"returned {record['rows']}, expected {expected_rows}"
                ]
        return []


def find_wrong_answers(records: Iterable[Record]) -> list[str]:
    """Describe every wrong answer and every audit failure in `records`."""
    checker = AnswerChecker()
    return [message for record in records for message in checker.check_record(record)]
