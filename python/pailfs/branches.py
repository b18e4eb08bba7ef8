"""The commands for branches, as functions."""

import json
from datetime import datetime, timedelta
from typing import Any

from .commands import run_command, status
from .errors import MountError
from .options import format_time


def _run_with_version(
    command: str,
    operands: list[str],
    snapshot: str | None,
    at: datetime | timedelta | str | None,
    at_version: int | None,
) -> int:
    """Runs a subcommand of `branch` on the selected version, and returns the new version."""
    selectors = {"--snapshot": snapshot, "--at": format_time(at), "--at-version": at_version}
    options = [f"{name}={value}" for name, value in selectors.items() if value is not None]
    if len(options) > 1:
        raise ValueError(f"pass at most one of {snapshot=}, {at=} and {at_version=}")
    output = run_command("branch", command, "--json", *options, operands=operands)
    return int(json.loads(output)["version"])


def create_branch(
    url: str,
    branch_url: str,
    *,
    snapshot: str | None = None,
    at: datetime | timedelta | str | None = None,
    at_version: int | None = None,
) -> int:
    """Creates a volume at `branch_url` that shares the objects of `url`, and returns its version.

    It starts at the newest version of `url`, unless `snapshot`, `at` or `at_version` selects one.
    """
    return _run_with_version("create", [url, branch_url], snapshot, at, at_version)


def publish_branch(
    branch_url: str,
    *,
    snapshot: str | None = None,
    at: datetime | timedelta | str | None = None,
    at_version: int | None = None,
) -> int:
    """Makes the files of `branch_url` the newest version of its parent, and returns that version.

    `snapshot`, `at` or `at_version` selects an earlier version of the branch. Raises `MountError`
    if the parent has a later commit or a running writer.
    """
    return _run_with_version("publish", [branch_url], snapshot, at, at_version)


def list_branches(url: str) -> list[dict[str, Any]]:
    """Returns the branches of `url`: `url`, `version`, `created_at` as a datetime, and `state`."""
    branches = json.loads(run_command("branch", "list", "--json", operands=[url]))
    return [item | {"created_at": datetime.fromisoformat(item["created_at"])} for item in branches]


def delete_branch(branch_url: str) -> None:
    """Deletes the volume at `branch_url`. Raises `MountError` if that is not a branch."""
    if status(branch_url)["parent"] is None:
        raise MountError(f"{branch_url} is not a branch; `pailfs delete` deletes any volume")
    run_command("delete", "--yes", operands=[branch_url])
