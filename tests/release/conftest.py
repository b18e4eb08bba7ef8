"""Installs the output of `scripts/release`, which `$PAILFS_RELEASE_DIRECTORY` names."""

import os
import platform
import tempfile
from pathlib import Path

import pytest

from e2e.conftest import cleanup, open_reader, store, url  # noqa: F401
from release.support import SYSTEM_PYTHON, find_wheel, run_command, run_pip
from testkit.mount import REPOSITORY_ROOT


@pytest.fixture(scope="session")
def release_directory():
    return Path(os.environ.get("PAILFS_RELEASE_DIRECTORY", REPOSITORY_ROOT / "dist"))


@pytest.fixture(scope="session")
def installation(release_directory):
    """A new virtual environment with the wheel, outside the checkout. Every user can run it."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_command(SYSTEM_PYTHON, "-m", "venv", "--without-pip", directory)
        wheel = find_wheel(release_directory, platform.machine())
        run_pip("--python", directory, "install", wheel, "flask", "gunicorn")
        directory.chmod(0o755)
        yield directory
