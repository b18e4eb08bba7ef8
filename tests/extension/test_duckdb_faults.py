"""Runs each script of journal/duckdb-faults/ on stock DuckDB, and links it with its workaround.

A script exits with 0, and prints one line that starts with `expected:` and one that starts with
`actual:`. They differ while DuckDB has the fault. Its header has a `# Workaround: PATH` line for
each file that prevents the fault, and that file has the script's path in a comment. A fault that
nothing prevents has `# Workaround: none`. The scripts in without-extension/ show faults of a client
that has no extension, and have no such line.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from testkit.mount import REPOSITORY_ROOT


def list_scripts(directory):
    paths = sorted(REPOSITORY_ROOT.glob(f"{directory}/*.py"))
    return [str(path.relative_to(REPOSITORY_ROOT)) for path in paths]


SCRIPTS = list_scripts("journal/duckdb-faults")
SCRIPTS_WITHOUT_EXTENSION = list_scripts("journal/duckdb-faults/without-extension")
# A header and its source file are one workaround.
WORKAROUNDS = sorted(
    {
        path.relative_to(REPOSITORY_ROOT).with_suffix("")
        for directory in ("writer", "patches", "replay")
        for path in REPOSITORY_ROOT.glob(f"extension/cpp/{directory}/*")
    }
)


def list_workarounds(script):
    return re.findall(r"^# Workaround: (\S+)$", (REPOSITORY_ROOT / script).read_text(), re.M)


def list_reproductions(*paths):
    text = "".join((REPOSITORY_ROOT / path).read_text() for path in paths)
    return re.findall(r"journal/duckdb-faults/\w+\.py", text)


@pytest.mark.stock_duckdb
@pytest.mark.parametrize("script", SCRIPTS + SCRIPTS_WITHOUT_EXTENSION, ids=os.path.basename)
def test_stock_duckdb_still_has_the_fault(script):
    """Not an `xfail`, which would also accept a script that fails for another reason."""
    result = subprocess.run(
        [sys.executable, REPOSITORY_ROOT / script],
        env=os.environ | {"TZ": "UTC"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    [expected] = re.findall(r"^expected: *(.*)", result.stdout, re.M)
    [actual] = re.findall(r"^actual: *(.*)", result.stdout, re.M)
    assert actual != expected, (
        f"DuckDB has fixed this fault: delete {script}, and its part of {list_workarounds(script)}"
    )


@pytest.mark.parametrize("script", SCRIPTS, ids=os.path.basename)
def test_reproduction_names_a_workaround_that_names_it(script):
    paths = list_workarounds(script)
    assert paths, f"{script} has no '# Workaround: PATH' line"
    for path in set(paths) - {"none"}:
        assert script in list_reproductions(path), f"{path} does not name {script}"


@pytest.mark.parametrize("workaround", WORKAROUNDS, ids=os.path.basename)
def test_workaround_names_reproductions_that_name_it(workaround):
    scripts = list_reproductions(*REPOSITORY_ROOT.glob(f"{workaround}.*"))
    assert scripts, f"{workaround} names no script of journal/duckdb-faults/"
    for script in scripts:
        named_workarounds = [Path(path).with_suffix("") for path in list_workarounds(script)]
        assert workaround in named_workarounds, f"{script} does not name {workaround}"
