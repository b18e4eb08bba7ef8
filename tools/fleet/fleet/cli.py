"""The command line: `python -m fleet COMMAND`."""

import argparse
import os
import re
import sys
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from fleet import faults, sampling, writer_role
from fleet.client import Machine, create_stop_event
from fleet.reader_role import ReaderLoad, run_reader_role
from fleet.recorder import HISTORY_FILE_NAME, Address, open_history
from fleet.recorder_role import run_recorder
from testkit.store_control import StoreControl
from zinfandel.workload import Workload

Command = Callable[[argparse.Namespace], int | None]

_SIZE_UNITS = {"": 1, "MB": 10**6, "GB": 10**9, "MiB": 2**20, "GiB": 2**30}


def _parse_address(text: str) -> Address:
    if not (match := re.fullmatch(r"(.+):(\d+)", text)):
        raise argparse.ArgumentTypeError(f"expected HOST:PORT, got {text!r}")
    return match[1], int(match[2])


def _parse_size(text: str) -> int:
    if not (match := re.fullmatch(rf"(\d+)({'|'.join(_SIZE_UNITS)})", text)):
        raise argparse.ArgumentTypeError(f"expected a size such as 512MiB or 100GB, got {text!r}")
    return int(match[1]) * _SIZE_UNITS[match[2]]


# The type, the default (None if required) and the description of a flag.
Option = tuple[Callable[[str], object], object, str]
OPTIONS: dict[str, Option] = {
    "--name": (str, None, "name of this machine in the records"),
    "--store": (_parse_address, None, "HOST:PORT of the emulator, or of this machine's router"),
    "--recorder": (_parse_address, None, "HOST:PORT of the recorder"),
    "--schedule": (Path, None, "TOML file of the faults"),
    "--peer-address": (str, "", "HOST:PORT at which a reader's mount shares its cache"),
    "--output-dir": (Path, None, "directory of the history, the report and the plot"),
    "--cache-dir": (Path, None, "directory for caches"),
    "--cache-size": (_parse_size, "2GiB", "disk cache of a reader's mount"),
    "--scan-cache-size": (_parse_size, "2GiB", "disk cache of a mount with a long query"),
    "--memory-limit": (_parse_size, "1GiB", "memory limit of a reader's mount"),
    "--writer-cache-size": (_parse_size, "2GiB", "disk cache of a writer's mount"),
    "--writer-duckdb-memory": (_parse_size, "12GiB", "DuckDB memory_limit of a writer"),
    "--threads": (int, 4, "DuckDB threads of a reader"),
    "--async-threads": (int, 32, "DuckDB async_threads of a reader"),
    "--duckdb-memory": (_parse_size, "1GiB", "DuckDB memory_limit of a reader"),
    "--read-rate": (int, 5500, "reads a second that each shard of the store serves"),
    "--database-size": (_parse_size, None, "size of the database, such as 100GB"),
    "--batch-size": (int, 1000, "shipments in each commit"),
    "--document-bytes": (int, 1024, "incompressible bytes in each shipment"),
    "--rewrite-blocks": (int, 8000, "blocks of the large checkpoint"),
    "--rewrite-interval": (int, 0, "commits between large checkpoints; 0 for none"),
    "--commit-interval": (float, 5.0, "seconds between commits"),
    "--maintenance-interval": (int, 60, "seconds between compaction and collection rounds"),
    "--retention": (str, "0s", "of the new volume's history; the space targets assume 0s"),
    "--mounts": (int, 60, "reader mounts"),
    "--readers": (int, None, "reader processes"),
    "--scanners": (int, 0, "how many of the readers run one long query"),
    "--rate": (float, 1.0, "requests a second of each other reader"),
    "--scan-seconds": (float, 1200.0, "seconds of waiting within a long query"),
    "--idle-seconds": (float, 0.0, "seconds for which reader mounts outlast the requests"),
    "--baseline-seconds": (float, 300.0, "seconds of ingest before the readers start"),
    "--since": (float, 0.0, "Unix time; ignore the clients that started earlier"),
    "--warm-up-seconds": (float, 300.0, "seconds after the cold start that count separately"),
}
MACHINE_FLAGS = ["--name", "--store", "--recorder", "--cache-dir"]
WRITER_MACHINE_FLAGS = ["--writer-cache-size", "--writer-duckdb-memory", "--maintenance-interval"]
_SCHEDULE = ["--mounts", "--baseline-seconds", "--schedule"]
LOAD_FLAGS = [
    *WRITER_MACHINE_FLAGS,
    "--database-size",
    "--batch-size",
    "--document-bytes",
    "--rewrite-blocks",
    "--retention",
]
WRITER_FLAGS = [*WRITER_MACHINE_FLAGS, "--commit-interval", "--rewrite-interval"]
READER_MACHINE_FLAGS = [
    "--peer-address",
    "--cache-size",
    "--memory-limit",
    "--threads",
    "--async-threads",
    "--duckdb-memory",
]
READER_FLAGS = [
    *READER_MACHINE_FLAGS,
    "--scan-cache-size",
    "--rate",
    "--scan-seconds",
    "--idle-seconds",
]


def add_subcommand(
    commands: Any, options: Mapping[str, Option], name: str, run: Command, flags: list[str]
) -> argparse.ArgumentParser:
    """Add the command `name` to the result of `add_subparsers`. `options` defines its `flags`."""
    command: argparse.ArgumentParser = commands.add_parser(
        name, help=run.__doc__, description=run.__doc__
    )
    command.set_defaults(run=run, since=0.0, baseline=None)
    for flag in dict.fromkeys(flags):
        parse, default, text = options[flag]
        text += "" if default is None else " (default: %(default)s)"
        command.add_argument(flag, type=parse, default=default, required=default is None, help=text)
    return command


def format_flags(arguments: argparse.Namespace, flags: list[str]) -> list[str]:
    """Return the command-line arguments that give `flags` their values in `arguments`."""
    return [f"{flag}={vars(arguments)[flag[2:].replace('-', '_')]}" for flag in flags]


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m fleet")
    commands = parser.add_subparsers(dest="command", required=True)
    add_command = partial(add_subcommand, commands, OPTIONS)
    counts, output = ["--readers", "--scanners"], ["--output-dir", "--warm-up-seconds"]
    local_flags = [*output, "--read-rate", "--cache-dir", *counts, *_SCHEDULE]
    add_command(
        "local", _run_local, local_flags + LOAD_FLAGS + WRITER_FLAGS + READER_FLAGS
    ).add_argument(
        "--data-dir", type=Path, action="append", required=True, help="of one shard; repeatable"
    )
    add_command("record", _run_record, ["--name", "--store", "--recorder", "--output-dir"])
    add_command("sample", _run_sample, ["--name", "--recorder"])
    add_command("load", _run_load, MACHINE_FLAGS + LOAD_FLAGS)
    add_command("writer", _run_writer, MACHINE_FLAGS + WRITER_FLAGS)
    add_command("readers", _run_readers, MACHINE_FLAGS + counts + READER_FLAGS)
    add_command("inject", _run_inject, ["--store", "--recorder", "--schedule"])
    add = add_command("mark", _run_mark, ["--recorder"]).add_argument
    add("boundary", choices=["start", "end"])
    add("label", help="unique name of the fault")
    add("machines", nargs="*", help="name patterns of the machines whose readers it affects")
    add("--unreachable", action="store_true", help="those machines cannot reach the store")
    add_command("report", _run_report, [*output, "--since"]).add_argument(
        "--baseline", type=Path, help="history of a writer without readers, on a store of its own"
    )
    return parser


def _build_control(arguments: argparse.Namespace) -> StoreControl:
    return StoreControl("http://{}:{}".format(*arguments.store))


def _build_machine(
    arguments: argparse.Namespace, mount_options: tuple[str, ...], settings: dict[str, str]
) -> Machine:
    endpoint = _build_control(arguments).endpoint
    return Machine(
        arguments.name, endpoint, arguments.recorder, arguments.cache_dir, mount_options, settings
    )


def build_loader_machine(arguments: argparse.Namespace) -> Machine:
    """Return the writer's machine, and make this process create volumes with `--retention`."""
    os.environ["PAILFS_INITIAL_RETENTION"] = arguments.retention
    return build_writer_machine(arguments)


def build_reader_machine(arguments: argparse.Namespace, cache_size: int) -> Machine:
    """Return the machine of `MACHINE_FLAGS` and `READER_MACHINE_FLAGS`."""
    mount_options = (
        f"--cache-size={cache_size}",
        f"--memory-limit={arguments.memory_limit}",
        *([f"--peer-address={arguments.peer_address}"] if arguments.peer_address else []),
    )
    settings = {
        "threads": str(arguments.threads),
        "async_threads": str(arguments.async_threads),
        "memory_limit": f"{arguments.duckdb_memory}B",
    }
    return _build_machine(arguments, mount_options, settings)


def build_writer_machine(arguments: argparse.Namespace) -> Machine:
    """Return the machine of `MACHINE_FLAGS` and `WRITER_MACHINE_FLAGS`."""
    mount_options = (
        f"--cache-size={arguments.writer_cache_size}",
        f"--maintenance-interval={arguments.maintenance_interval}s",
    )
    return _build_machine(
        arguments, mount_options, {"memory_limit": f"{arguments.writer_duckdb_memory}B"}
    )


def _run_record(arguments: argparse.Namespace) -> None:
    """Run the recorder, and sample the store, until SIGTERM."""
    stop_event, control = create_stop_event(), _build_control(arguments)
    with run_recorder(arguments.name, arguments.recorder, control, arguments.output_dir):
        stop_event.wait()


def _run_sample(arguments: argparse.Namespace) -> None:
    """Sample the machine of a shard until SIGTERM."""
    stop_event = create_stop_event()
    sampling.start_sampler(
        open_history(arguments.recorder, arguments.name),
        "machine_sample",
        lambda: sampling.generate_machine_samples(arguments.name, arguments.recorder),
    )
    stop_event.wait()


def _run_load(arguments: argparse.Namespace) -> None:
    """Create the database in the store."""
    workload = Workload(batch_size=arguments.batch_size, document_bytes=arguments.document_bytes)
    machine = build_loader_machine(arguments)
    writer_role.load_database(machine, workload, arguments.database_size, arguments.rewrite_blocks)


def _run_writer(arguments: argparse.Namespace) -> None:
    """Stand by, then ingest until SIGTERM. SIGUSR1 requests the large checkpoint."""
    writer_role.run_writer_role(
        build_writer_machine(arguments), arguments.commit_interval, arguments.rewrite_interval
    )


def _run_readers(arguments: argparse.Namespace) -> None:
    """Run the readers of one machine until SIGTERM."""
    cache_size = arguments.scan_cache_size if arguments.scanners else arguments.cache_size
    load = ReaderLoad(
        arguments.readers,
        arguments.scanners,
        arguments.rate,
        arguments.scan_seconds,
        arguments.idle_seconds,
    )
    run_reader_role(build_reader_machine(arguments, cache_size), load)


def _run_inject(arguments: argparse.Namespace) -> None:
    """Run a schedule of faults, on the writer's machine."""
    steps = faults.load_schedule(arguments.schedule)
    faults.Injector(_build_control(arguments), arguments.recorder).run_schedule(steps)


def _run_mark(arguments: argparse.Namespace) -> None:
    """Record the start or the end of a fault that another tool injects."""
    if arguments.boundary == "start":
        faults.mark_fault_start(
            arguments.recorder, arguments.label, arguments.machines, arguments.unreachable
        )
    else:
        faults.mark_fault_end(arguments.recorder, arguments.label)


def _run_report(arguments: argparse.Namespace) -> int:
    """Check a history, and write its figures and plot. Exit 1 on a violation or reader error."""
    # Imported here so that writers and readers do not load the oracle and matplotlib.
    from fleet.recording import Recording
    from fleet.report import write_report

    recording = Recording(arguments.output_dir / HISTORY_FILE_NAME, arguments.since)
    options = (arguments.warm_up_seconds, arguments.baseline)
    return 0 if write_report(recording, arguments.output_dir, *options) else 1


def _run_local(arguments: argparse.Namespace) -> int:
    """Run every role and a schedule of faults on this machine, then the report."""
    from fleet.local_run import run_locally

    role_flags = (LOAD_FLAGS, WRITER_FLAGS, READER_FLAGS)
    run_locally(arguments, *(format_flags(arguments, flags) for flags in role_flags))
    return _run_report(arguments)


def main() -> int:
    """Run the command in `sys.argv`, and return the exit status."""
    return run_command(_build_parser())


def run_command(parser: argparse.ArgumentParser) -> int:
    """Run the subcommand that `parser` finds in `sys.argv`, and return the exit status."""
    arguments = parser.parse_args()
    try:
        return arguments.run(arguments) or 0
    except Exception as error:
        print(f"error: {type(error).__name__}: {error}", file=sys.stderr)
        return 1
