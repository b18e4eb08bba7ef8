"""The command line: `python -m zinfandel write|read|check`."""

import argparse
import dataclasses
import signal
import sys
import threading
import uuid
from pathlib import Path
from typing import Any, TypeVar

from zinfandel.connections import Target
from zinfandel.dashboards import DASHBOARDS
from zinfandel.history import HistoryWriter, read_histories
from zinfandel.reader import ReaderOptions, run_reader
from zinfandel.workload import Workload
from zinfandel.writer import CommitCallback, WriterOptions, run_writer

Options = TypeVar("Options", Workload, WriterOptions, ReaderOptions)

_WRITE_OPTIONS: list[tuple[str, str, type, str]] = [
    ("--seed", "seed", int, "seed of a new database"),
    ("--key-type", "key_type", str, "primary key of a new database: sequential or uuid"),
    ("--batch-size", "batch_size", int, "shipments in each batch of a new database"),
    ("--customers", "customer_count", int, "customers of a new database"),
    ("--document-bytes", "document_bytes", int, "incompressible bytes in each shipment"),
    ("--depots", "depot_count", int, "further writer connections of a new database"),
    ("--initial-rows", "initial_row_count", int, "bulk load up to this many shipments first"),
    ("--row-group-size", "row_group_size", int, "rows in each row group"),
    ("--commit-interval", "commit_interval_seconds", float, "seconds between commits"),
    ("--commits", "commit_count", int, "stop after this many commits, not counting the bulk load"),
    ("--batches-per-commit", "batches_per_commit", int, "batches in each transaction"),
    ("--checkpoint-every", "checkpoint_interval_commits", int, "commits between CHECKPOINTs"),
    ("--if-active", "if_active", str, "behind a live writer: fence, wait or error"),
    ("--read-interval", "read_interval_seconds", float, "seconds between reads on the writer"),
]
_READ_OPTIONS: list[tuple[str, str, type, str]] = [
    ("--rate", "request_rate", float, "requests each second; 0 sends them back to back"),
    ("--requests", "request_count", int, "stop after this many requests"),
    ("--workers", "worker_count", int, "requests that may run at once"),
    ("--pool-size", "pool_size", int, "connections that the requests on pailfs:URL reuse"),
    ("--scan-duration", "scan_duration_seconds", float, "seconds to spread a full_scan over"),
    ("--open-timeout", "open_timeout_seconds", float, "seconds to retry a failed open for"),
    ("--request-seed", "request_seed", int, "seed of arrivals and keys, in place of the name"),
]


def _parse_setting(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, got {text!r}")
    return name, value


def _parse_mix(text: str) -> dict[str, float]:
    mix = {}
    for item in text.split(","):
        name, _, weight = item.partition("=")
        if name not in DASHBOARDS:
            raise argparse.ArgumentTypeError(f"expected one of {list(DASHBOARDS)}, got {name!r}")
        mix[name] = float(weight or 1)
    return mix


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m zinfandel")
    commands = parser.add_subparsers(dest="command", required=True)
    write = commands.add_parser("write", help="commit shipment batches; exit 1 on the first error")
    read = commands.add_parser("read", help="run dashboards; record errors and continue")
    defaults = vars(Workload()) | vars(WriterOptions()) | vars(ReaderOptions())
    for command, options in ((write, _WRITE_OPTIONS), (read, _READ_OPTIONS)):
        add = command.add_argument
        add("target", metavar="TARGET", help="volume URL, or the path of a database file")
        add("--name", default=uuid.uuid4().hex[:8], help="unique process name (default: random)")
        add("--history", type=Path, default=Path("/dev/stdout"), help="file to append records to")
        add("--duration", type=float, help="stop after this many seconds, as on SIGTERM")
        add("--cache-dir", type=Path, help="cache directory, if TARGET is a URL")
        add("--set", type=_parse_setting, action="append", default=[], help="DuckDB NAME=VALUE")
        for flag, field, value_type, description in options:
            help_text = f"{description} (default: %(default)s)"
            add(flag, dest=field, type=value_type, default=defaults[field], help=help_text)
    write.add_argument("--audit", action="store_true", help="check constraints and indexes at open")
    read.add_argument(
        "--mix",
        type=_parse_mix,
        default=defaults["mix"],
        help=f"NAME[=WEIGHT],... out of {', '.join(DASHBOARDS)} (default: %(default)s)",
    )
    check = commands.add_parser("check", help="compare every answer with the oracle")
    check.add_argument("histories", metavar="HISTORY", type=Path, nargs="+")
    return parser


def _build_options(options_type: type[Options], values: dict[str, Any]) -> Options:
    names = [field.name for field in dataclasses.fields(options_type)]
    return options_type(**{name: values[name] for name in names})


def _create_stop_event(duration_seconds: float | None) -> threading.Event:
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGALRM):
        # The handler may interrupt a holder of the event's lock, so another thread sets the event.
        signal.signal(signal_number, lambda *_: threading.Thread(target=stop_event.set).start())
    signal.setitimer(signal.ITIMER_REAL, duration_seconds or 0)
    return stop_event


def _check_histories(paths: list[Path]) -> int:
    # Imported here so that writers and readers do not load the oracle.
    from zinfandel.checker import AnswerChecker

    checker = AnswerChecker()
    records = read_histories(paths)
    messages = [text for record in records for text in checker.check_record(record)]
    error_count = sum(1 for record in records if record.get("error"))
    totals = f"{checker.checked_count} answers checked, {len(messages)} wrong, {error_count} errors"
    print(*messages, totals, sep="\n")
    return 1 if messages else 0


def _run_process(arguments: argparse.Namespace, after_commit: CommitCallback | None) -> None:
    target = Target(arguments.target, arguments.cache_dir, dict(arguments.set))
    stop_event = _create_stop_event(arguments.duration)
    values = vars(arguments)
    with arguments.history.open("a") as stream:
        history = HistoryWriter(stream, arguments.name)
        if arguments.command == "write":
            values["workload"] = _build_options(Workload, values)
            run_writer(
                target, _build_options(WriterOptions, values), history, stop_event, after_commit
            )
        else:
            run_reader(target, _build_options(ReaderOptions, values), history, stop_event)


def main(after_commit: CommitCallback | None = None) -> int:
    """Run the command in `sys.argv`, and return the exit status."""
    arguments = _build_parser().parse_args()
    try:
        if arguments.command == "check":
            return _check_histories(arguments.histories)
        _run_process(arguments, after_commit)
    except Exception as error:
        print(f"error: {type(error).__name__}: {error}", file=sys.stderr)
        return 1
    return 0
