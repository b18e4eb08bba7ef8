"""Two stores, between which the tests of replication copy a volume."""

import itertools
import json

import pytest

import pailfs
from e2e.commands import run_successfully
from e2e.support import count_rows
from testkit.follower import Follower


class Regions:
    """The store of the test's environment is `east`, and a second one is `west`.

    Each has a volume, and an AWS profile of its name.
    """

    def __init__(self, east, west, cleanup, directory):
        self.stores = {"east": east, "west": west}
        self._cleanup, self._directory = cleanup, directory
        self.urls = {name: store.get_url() for name, store in self.stores.items()}
        self._counter = itertools.count()

    def start_follower(self, *options, source="east", target="west"):
        volumes = [(self.stores[name], self.urls[name]) for name in (source, target)]
        directory = self._directory / f"follower-{next(self._counter)}"
        return self._cleanup.enter_context(Follower(*volumes, directory, options))

    def open_reader(self, name="west", **arguments):
        reader = pailfs.open_reader(self.urls[name], profile=name, **arguments)
        return self._cleanup.enter_context(reader)

    def open_writer(self, name="west", **arguments):
        writer = pailfs.open_writer(self.urls[name], profile=name, **arguments)
        return self._cleanup.enter_context(writer)

    def run_command(self, command, *arguments, name="west", run=run_successfully):
        """Runs `pailfs COMMAND URL ARGUMENTS` on the volume of `name`."""
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("PAILFS_PROFILE", name)
            return run(*command.split(), self.urls[name], *arguments)

    def get_status(self, name="west"):
        return json.loads(self.run_command("status", "--json", name=name))

    def promote_replica(self, name="west"):
        return json.loads(self.run_command("promote", "--json", name=name))


def insert_row(writer):
    """Returns the version of the commit."""
    writer.execute("INSERT INTO items SELECT max(id) + 1 FROM items")
    return writer.version


def assert_refusal(reader, min_version):
    with pytest.raises(pailfs.StaleSnapshotError, match=f"min_version={min_version}"):
        count_rows(reader, min_version=min_version)
