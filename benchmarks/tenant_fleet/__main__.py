"""The command line. `python -m fleet` has the commands `record`, `inject` and `mark`."""

import argparse
import sys
from functools import partial

from benchmarks.tenant_fleet import balancer, counters, reader_role, writer_role
from benchmarks.tenant_fleet.local_run import run_locally
from fleet import cli, faults
from fleet.recorder import HISTORY_FILE_NAME

_OPTIONS: dict[str, cli.Option] = cli.OPTIONS | {
    "--load-seconds": (float, 480.0, "seconds after which the load adds no more receipts"),
    "--readers": (int, 4, "processes of a machine that serve requests"),
    "--connections": (int, 4, "concurrent requests of each process"),
    "--scanners": (int, 0, "processes that run long queries; with `local`, over all machines"),
    "--scan-seconds": (float, 1200.0, "duration of a long query"),
    "--checked-share": (float, 0.005, "share of the answers that the oracle checks"),
    "--seconds": (float, 30.0, "duration of the measurement"),
    "--mounts": (int, None, "reader machines"),
    "--rate": (float, None, "requests a second, over all machines"),
}
_LOAD_FLAGS = [
    *cli.WRITER_MACHINE_FLAGS,
    *("--database-size", "--rewrite-blocks", "--retention", "--load-seconds"),
]
_READER_FLAGS = [
    *cli.READER_MACHINE_FLAGS,
    *("--readers", "--connections", "--checked-share", "--scan-seconds"),
]


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}")
    commands = parser.add_subparsers(dest="command", required=True)
    add_command = partial(cli.add_subcommand, commands, _OPTIONS)
    local_flags = ["--output-dir", "--cache-dir", "--mounts", "--scanners", "--schedule"]
    add_command("local", _run_local, local_flags + _LOAD_FLAGS + _READER_FLAGS)
    add_command("sample", _run_sample, ["--name", "--recorder"])
    add_command("load", _run_load, cli.MACHINE_FLAGS + _LOAD_FLAGS)
    add_command("writer", _run_writer, cli.MACHINE_FLAGS + cli.WRITER_MACHINE_FLAGS)
    add_command("readers", _run_readers, [*cli.MACHINE_FLAGS, *_READER_FLAGS, "--scanners"])
    add_command("rate", _run_rate, ["--recorder", "--rate", "--mounts"])
    add_command("balance", _run_balance, ["--recorder", "--seconds"])
    add_command("report", _run_report, ["--output-dir"])
    add_command("check", _run_check, ["--output-dir", "--cache-dir"])
    return parser


def _run_sample(arguments: argparse.Namespace) -> None:
    """Sample the machine of a shard until SIGTERM."""
    counters.run_counter_sampler(arguments.recorder, arguments.name)


def _run_load(arguments: argparse.Namespace) -> None:
    """Create the database in the store."""
    sizes = (arguments.database_size, arguments.rewrite_blocks)
    writer_role.load_database(cli.build_loader_machine(arguments), *sizes, arguments.load_seconds)


def _run_writer(arguments: argparse.Namespace) -> None:
    """Stand by, then ingest until SIGTERM. SIGUSR1 requests the large checkpoint."""
    writer_role.run_writer_role(cli.build_writer_machine(arguments))


def _run_readers(arguments: argparse.Namespace) -> None:
    """Run the readers of one machine until SIGTERM. Requests start with the first `rate`."""
    load = reader_role.ReaderLoad(
        arguments.readers,
        arguments.connections,
        arguments.checked_share,
        arguments.scanners,
        arguments.scan_seconds,
    )
    reader_role.run_reader_role(cli.build_reader_machine(arguments, arguments.cache_size), load)


def _run_rate(arguments: argparse.Namespace) -> None:
    """Change the request rate, as the action "rate" of a schedule does."""
    faults.set_request_rate(arguments.recorder, arguments.rate, arguments.mounts)


def _run_balance(arguments: argparse.Namespace) -> None:
    """Measure the reader machines' CPU use, and change their shares of the rate to equalize it."""
    print(balancer.balance_machines(arguments.recorder, arguments.seconds))


def _run_report(arguments: argparse.Namespace) -> None:
    """Print the figures of a history, and write them to report.md. The run may continue."""
    # Imported here so that writers and readers do not load numpy.
    from benchmarks.tenant_fleet.recording import Recording
    from benchmarks.tenant_fleet.report import format_report

    print(report := format_report(Recording(arguments.output_dir / HISTORY_FILE_NAME)))
    (arguments.output_dir / "report.md").write_text(report + "\n")


def _run_check(arguments: argparse.Namespace) -> int:
    """Check a history, with the oracle's files in --cache-dir. Exit 1 on a violation."""
    from benchmarks.tenant_fleet import checks
    from benchmarks.tenant_fleet.recording import Recording

    recording = Recording(arguments.output_dir / HISTORY_FILE_NAME)
    violations = checks.find_violations(recording)
    summary = f"{len(violations)} violations in {len(recording.requests['arrival'])} requests"
    print(*violations, summary, sep="\n", flush=True)
    checks.check_answers(recording, arguments.cache_dir)
    print(f"All {len(recording.records['answer'])} sampled answers are right")
    return 1 if violations else 0


def _run_local(arguments: argparse.Namespace) -> int:
    """Run every role and a schedule on this machine, then the report and the check."""
    arguments.data_dir = [arguments.cache_dir]
    role_flags = (_LOAD_FLAGS, cli.WRITER_MACHINE_FLAGS, _READER_FLAGS)
    run_locally(arguments, *(cli.format_flags(arguments, flags) for flags in role_flags))
    _run_report(arguments)
    return _run_check(arguments)


if __name__ == "__main__":
    sys.exit(cli.run_command(_build_parser()))
