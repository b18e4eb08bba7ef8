"""Finds the programs that `scripts/install-programs` installs."""

import os
import shutil
from pathlib import Path

from testkit.mount import REPOSITORY_ROOT, get_previous_release_binary

_TOOL_DIRECTORIES = {"azurite-blob": "azurite/node_modules/.bin", "weed": "seaweedfs/bin"}


def get_tool_path(program: str) -> Path:
    """Returns the path of `program` under .tools if it is installed there, or else its name."""
    directory = _TOOL_DIRECTORIES.get(program)
    return REPOSITORY_ROOT / ".tools" / directory / program if directory else Path(program)


def get_minio_binary() -> Path:
    """Returns `$PAILFS_MINIO`, or the path at which this checkout installs MinIO."""
    return Path(os.environ.get("PAILFS_MINIO", REPOSITORY_ROOT / ".tools/minio/bin/minio"))


def get_first_format_2_binary() -> Path:
    """Returns the first release that has format 2, from `scripts/install-previous-release`."""
    return REPOSITORY_ROOT / ".tools/pailfs-b5c6ab1/pailfs"


def get_last_format_2_binary() -> Path:
    """Returns the last release without format 3, from `scripts/install-previous-release`."""
    return REPOSITORY_ROOT / ".tools/pailfs-217cbbd/pailfs"


def is_installed(program: str) -> bool:
    """Returns whether the tests can run `program`."""
    if program == "faketime":
        return _find_faketime_library() is not None
    if program == "duckdb-node":
        return (REPOSITORY_ROOT / "examples/node/node_modules/@duckdb/node-api").is_dir()
    if program == "previous-release":
        return get_previous_release_binary().exists() and get_first_format_2_binary().exists()
    if program == "last-format-2-release":
        return get_last_format_2_binary().exists()
    path = get_minio_binary() if program == "minio" else get_tool_path(program)
    return shutil.which(path) is not None


def build_clock_environment(offset_hours: int) -> dict[str, str]:
    """Returns the variables that shift a process's wall clock, but not its monotonic clocks."""
    library_path = _find_faketime_library()
    if library_path is None:
        raise FileNotFoundError("libfaketime is not installed: run scripts/install-programs")
    return {
        "LD_PRELOAD": str(library_path),
        "FAKETIME": f"{offset_hours:+}h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def _find_faketime_library() -> Path | None:
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
