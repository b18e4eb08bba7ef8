"""A store with 50 to 150 ms of latency and one volume for each test."""

import shutil
from contextlib import ExitStack

import pytest

from e2e.support import find_mount_processes, wait_until
from faults.cluster import Cluster
from testkit.store import Store


@pytest.fixture
def cluster(request, tmp_path):
    """Histories and logs stay in `tmp_path`. Caches are deleted. The parameter is a store kind."""
    with Store(kind=getattr(request, "param", None)) as store:
        with ExitStack() as cleanup:
            cluster = Cluster(store, tmp_path, cleanup)
            yield cluster
            store.release_all_rules()
            # A process that waits for a paused mount cannot exit, even on SIGKILL.
            for mount in cluster.mounts:
                mount.resume()
        # The mounts that the Python API started exit after their last reader.
        wait_until(lambda: not find_mount_processes(tmp_path))
    for path in tmp_path.glob("*.cache/chunks"):
        shutil.rmtree(path)
