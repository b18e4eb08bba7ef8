"""The package's PEP 517 backend: maturin's wheel, with the extension beside the pailfs binary."""

import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import maturin
from maturin import build_sdist, prepare_metadata_for_build_wheel

__all__ = ["build_sdist", "build_wheel", "prepare_metadata_for_build_wheel"]

# A compiler process uses about 700 MiB, and a container can see more cores than it has memory for.
_MAX_JOB_COUNT = 8


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    programs = ["cargo", "make", *os.environ.get("CXX", "g++").split()[:1]]
    if missing_programs := [program for program in programs if not shutil.which(program)]:
        sys.exit(f"cannot build pailfs: {', '.join(missing_programs)} must be on PATH")
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        # The C++ compiles while maturin builds the binary.
        extension = executor.submit(_build_extension)
        # Without a value, the option selects the oldest manylinux tag that the binary satisfies.
        arguments = [*maturin.get_maturin_pep517_args(config_settings), "--compatibility"]
        settings = {"maturin.build-args": arguments}
        name: str = maturin.build_wheel(directory, settings, metadata_directory)
        _run_wheel_command("unpack", Path(directory, name), directory)
        [scripts_directory] = Path(directory).glob("*/*.data/scripts")
        shutil.copy(extension.result(), scripts_directory)
        _run_wheel_command("pack", scripts_directory.parents[1], wheel_directory)
    return name


def _build_extension() -> Path:
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", "target"))
    job_count = min(len(os.sched_getaffinity(0)), _MAX_JOB_COUNT)
    variable = f"CARGO_TARGET_DIR={'..' / target_directory}"
    subprocess.run(["make", "--directory=extension", f"--jobs={job_count}", variable], check=True)
    return target_directory / "release/pailfs.duckdb_extension"


def _run_wheel_command(command: str, source: Path, output_directory: str) -> None:
    arguments = [command, str(source), "-d", output_directory]
    subprocess.run([sys.executable, "-m", "wheel", *arguments], check=True)
