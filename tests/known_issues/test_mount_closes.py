"""A close that lets a writer mount publish a file too early."""

import subprocess

from known_issues.symptoms import KNOWN_ISSUE, check_result
from reports.test_mount_closes import read_published_file  # noqa: F401
from reports.test_mount_sharing import mount  # noqa: F401

# ruff: noqa: F811
pytestmark = KNOWN_ISSUE


def test_close_by_the_opener_publishes_nothing_that_a_child_still_writes(
    mount, read_published_file
):
    with (mount.latest / "data").open("wb", buffering=0) as file:
        file.write(b"first,")
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with child:
        check_result(read_published_file("data"), expected=b"", symptom=b"first,")
