"""The command-line options of the traffic benchmarks."""

import argparse
import shlex
import shutil
import sys
from dataclasses import dataclass, field

INTERFACES = ("Python", "ATTACH")
_ATTACH_PREFIX = "attach."


@dataclass(frozen=True)
class Variant:
    """A build, given by its Python, and the configuration of its readers."""

    name: str
    python: str = sys.executable
    settings: dict[str, str] = field(default_factory=dict)
    attach_options: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class TrafficOptions:
    """`scripts/benchmark --help` describes them. None selects the workload's default."""

    variants: tuple[Variant, ...]
    interfaces: tuple[str, ...]
    request_rate: float | None
    reader_count: int | None
    panel_pattern: str
    has_repeats: bool
    search_cpu_count: int | None
    first_seed: int = 0

    def list_seeds(self, repeat_count: int) -> range:
        """Return the seed of each repeat's requests."""
        return range(self.first_seed, self.first_seed + repeat_count)


def add_traffic_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the arguments that `build_traffic_options` reads."""
    add = parser.add_argument_group(
        "tenants, sliding, rollups, parcels and alternatives"
    ).add_argument
    add(
        "--variant",
        type=_parse_variant,
        action="append",
        metavar="'NAME [python=PATH] [SETTING=VALUE] [attach.OPTION=VALUE]'",
        help="a build and its readers' settings; several alternate, and the first is the base",
    )
    add("--interface", choices=INTERFACES, help="default: both")
    add("--rate", type=parse_positive_number, help="requests a second, over all readers")
    add("--readers", type=_parse_count, help="reader processes")
    add("--panels", default="", metavar="REGEX", help="request only these panels")
    add("--seed", type=int, default=0, help="of the first repeat's requests (default: 0)")
    add("--unique-queries", action="store_true", help="no query repeats")
    add(
        "--search-rate",
        type=_parse_count,
        metavar="CPUS",
        help="find the highest rate with a p99 of 70 ms, with readers and daemon on CPUS CPUs",
    )


def build_traffic_options(arguments: argparse.Namespace) -> TrafficOptions:
    """Return the options from a parser that `add_traffic_arguments` has prepared."""
    return TrafficOptions(
        variants=tuple(arguments.variant or [Variant("pailfs")]),
        interfaces=(arguments.interface,) if arguments.interface else INTERFACES,
        request_rate=arguments.rate,
        reader_count=arguments.readers,
        panel_pattern=arguments.panels,
        has_repeats=not arguments.unique_queries,
        search_cpu_count=arguments.search_rate,
        first_seed=arguments.seed,
    )


def parse_positive_number(text: str) -> float:
    """Convert an argument for `argparse`."""
    if not float(text) > 0:
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text!r}")
    return float(text)


def _parse_count(text: str) -> int:
    parse_positive_number(text)
    return int(text)


def _parse_variant(text: str) -> Variant:
    name, *assignments = shlex.split(text) or [""]
    if not name or "=" in name or not all("=" in assignment for assignment in assignments):
        raise argparse.ArgumentTypeError(f"expected a name and then KEY=VALUE pairs, got {text!r}")
    values = dict(assignment.split("=", 1) for assignment in assignments)
    python = values.pop("python", sys.executable)
    if not shutil.which(python):
        raise argparse.ArgumentTypeError(f"{python=} is not an executable file")
    attach_options = {
        key.removeprefix(_ATTACH_PREFIX): values.pop(key)
        for key in list(values)
        if key.startswith(_ATTACH_PREFIX)
    }
    return Variant(name, python, values, attach_options)
