"""The commands `snapshot create`, `restore`, `history` and `status`, as functions."""

import json
import re
import subprocess
from datetime import datetime, timedelta
from typing import Any

from .errors import MountError
from .extension import get_binary_path
from .options import format_time

_URL_WITH_PARAMETERS_PATTERN = re.compile("://.*[@?&;#]", re.DOTALL)


def run_command(*options: str, operands: list[str]) -> str:
    """Returns the standard output of `pailfs`, or raises `MountError` with its message."""
    # Every user can read a process's arguments, so a URL with a credential must not become one.
    for operand in filter(_URL_WITH_PARAMETERS_PATTERN.search, map(str, operands)):
        _run_binary(["check-url"], operand)
    return _run_binary([*options, "--", *operands], "")


def _run_binary(arguments: list[str], input_text: str) -> str:
    result = subprocess.run(
        [get_binary_path(), *arguments], input=input_text, capture_output=True, text=True
    )
    if result.returncode != 0:
        message = result.stderr.strip().removeprefix("error: ")
        raise MountError(message.replace("pass --fence-writer", "pass fence_writer=True"))
    return result.stdout


def snapshot(url: str, name: str) -> None:
    """Keeps the newest version of the volume at `url` under `name`, until that is deleted."""
    run_command("snapshot", "create", operands=[url, name])


def restore(
    url: str,
    name: str | None = None,
    *,
    at: datetime | timedelta | str | None = None,
    at_version: int | None = None,
    fence_writer: bool = False,
    allow_earlier: bool = False,
) -> None:
    """Publishes an earlier state of the volume at `url` as its newest version.

    Args:
        url: The volume, as `s3://bucket/prefix`.
        name: The named snapshot to restore.
        at: Instead of `name`, restores the newest commit at or before this time or age, or beyond
            the commit window the newest restore point.
        at_version: Instead of `name`, restores this version, such as an earlier `Writer.version`.
        fence_writer: Whether to fence a live writer, instead of raising `MountError`.
        allow_earlier: Whether to accept a restore point that can lack commits from before `at`,
            instead of raising `MountError`.
    """
    if [name, at, at_version].count(None) != 2:
        raise ValueError(
            "restore needs exactly one of name, at and at_version, "
            f"but got {name=}, {at=} and {at_version=}"
        )
    options = ["--fence-writer"] if fence_writer else []
    options += ["--allow-earlier"] if allow_earlier else []
    options += [] if at is None else [f"--at={format_time(at)}"]
    options += [] if at_version is None else [f"--at-version={at_version}"]
    run_command("restore", *options, operands=[url] if name is None else [url, name])


def history(url: str, *, commits: bool = False) -> list[dict[str, Any]]:
    """Returns the restore points, oldest first: `time` as a datetime, `version` and `size`.

    With `commits`, returns every commit of the commit window instead. The first has the `time` None
    if it is from before `pailfs upgrade`, a branch's creation, or a window above 0s.
    """
    options = ["--commits"] if commits else []
    points = json.loads(run_command("history", "--json", *options, operands=[url]))
    return [
        point | {"time": point["time"] and datetime.fromisoformat(point["time"])}
        for point in points
    ]


def status(url: str) -> dict[str, Any]:
    """Returns what `pailfs status URL --json` prints."""
    return dict(json.loads(run_command("status", "--json", operands=[url])))
