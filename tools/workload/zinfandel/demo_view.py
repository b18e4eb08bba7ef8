"""The demo's output: a line for each writer event, and a live table of the readers."""

from rich import box
from rich.console import Console
from rich.table import Table

from zinfandel import summary
from zinfandel.checker import AnswerChecker
from zinfandel.history import Record, select_successes

_COLUMNS = ("Reader", "Commit", "Made by", "Answers", "p50", "p99", "Max staleness")


class DemoView:
    """Checks each new record against the oracle, and displays it."""

    def __init__(self, url: str, console: Console) -> None:
        self._url = url
        self._console = console
        self._checker = AnswerChecker()
        self._histories: dict[str, list[Record]] = {}
        self.problems: list[str] = []

    @property
    def checked_count(self) -> int:
        """The number of answers that were compared with the oracle."""
        return self._checker.checked_count

    def update_process(self, name: str, records: list[Record]) -> None:
        """Take in the whole history of one process, of which a prefix is already known."""
        history = self._histories.setdefault(name, [])
        for record in records[len(history) :]:
            history.append(record)
            self.problems += self._checker.check_record(record)
            if record["type"] == "query" and record["error"]:
                self.problems.append(f"{name}: {record['error']}")
            if description := _describe_event(record):
                self._console.print(f"{name}: {description}", style=_get_style(record))

    def get_visible_writer(self, reader_name: str) -> str | None:
        """Return the writer of the commit that the reader's last answer showed."""
        queries = select_successes(self._histories.get(reader_name, []), "query")
        return queries[-1]["writer_name"] if queries else None

    def render_table(self) -> Table:
        """Return the table of readers."""
        caption = f"{self.checked_count} answers checked, {len(self.problems)} problems"
        table = Table(*_COLUMNS, title=self._url, caption=caption, box=box.SIMPLE_HEAD)
        commits = [
            commit
            for history in self._histories.values()
            for commit in select_successes(history, "commit")
        ]
        for name, history in self._histories.items():
            if queries := select_successes(history, "query"):
                latencies = summary.list_request_latencies(queries)
                table.add_row(
                    name,
                    str(queries[-1]["commit_number"]),
                    queries[-1]["writer_name"],
                    str(len(queries)),
                    *(
                        f"{1000 * summary.compute_percentile(latencies, p):.0f} ms"
                        for p in (50, 99)
                    ),
                    f"{max(summary.list_staleness(commits + queries)):.1f} s",
                )
        return table


def _get_style(record: Record) -> str | None:
    return "yellow" if record.get("error") else None


def _describe_event(record: Record) -> str | None:
    if record.get("error"):
        return f"{record['type']} failed: {record['error'].splitlines()[-1]}"
    if record["type"] == "audit" and not record["failures"]:
        return "the constraints reject invalid rows, and the indexes agree with scans"
    if record["type"] not in ("open", "commit"):
        return None
    duration = f"{1000 * (record['ended_at'] - record['started_at']):.0f} ms"
    first_commit, last_commit = record.get("first_commit_number"), record["commit_number"]
    if record["type"] == "open":
        state = "an empty database" if last_commit < 0 else f"commit {last_commit}"
        return f"opened {state} in {duration}"
    if first_commit == last_commit:
        return f"commit {last_commit} saved in {duration}"
    return f"commits {first_commit} to {last_commit} saved in {duration}"
