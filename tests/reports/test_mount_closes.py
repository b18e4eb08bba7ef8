"""Which close of a descriptor lets a writer mount publish a file's writes."""

import subprocess

import pytest

from e2e.support import write_file
from reports.test_mount_sharing import mount  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def read_published_file(mount, start_mount):
    """The sync of another file publishes the writes to all closed files."""
    refresh_link = start_mount("reader").mountpoint / "refresh"

    def read_file(name):
        write_file(mount.latest / "other", b"data")
        path = refresh_link.resolve() / name
        return path.read_bytes() if path.exists() else b""

    return read_file


def test_close_by_a_child_publishes_nothing_of_an_open_file(mount, read_published_file):
    with (mount.latest / "data").open("wb", buffering=0) as file:
        file.write(b"first,")
        subprocess.run(["true"], check=True)
        assert read_published_file("data") == b""
        subprocess.run(["printf", "second"], stdout=file, check=True)
        assert read_published_file("data") == b""
    assert read_published_file("data") == b"first,second"


def test_close_by_a_child_that_outlives_the_opener_publishes_its_writes(mount, read_published_file):
    with (mount.latest / "data").open("wb") as file:
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    child.communicate(b"content")
    assert read_published_file("data") == b"content"
