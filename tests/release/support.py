"""Runs programs without any access to the checkout's build."""

import os
import subprocess
import sys

from testkit.mount import REPOSITORY_ROOT

# The interpreter of the tests can be in a private home directory.
SYSTEM_PYTHON = "/usr/bin/python3"
SYSTEM_PATH = "/usr/bin:/bin"


def run_command(*command, **options):
    """Returns the standard output of a command that must succeed."""
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_pip(*arguments):
    constraints = REPOSITORY_ROOT / "requirements/dev.txt"
    run_command(sys.executable, "-m", "pip", *arguments, "--quiet", "--constraint", constraints)


def find_wheel(release_directory, architecture):
    wheels = list(release_directory.glob(f"pailfs-*_{architecture}.whl"))
    assert len(wheels) == 1, f"{release_directory} has {wheels}: run scripts/release"
    return wheels[0]


def build_user_environment(home_directory):
    """Returns the store's variables, and a `PATH` without pailfs."""
    variables = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}
    return variables | {"HOME": str(home_directory), "PATH": SYSTEM_PATH}
