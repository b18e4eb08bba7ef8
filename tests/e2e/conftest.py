"""Fixtures that run a store, mounts and client processes, and clean them up."""

import os
import shutil
import signal
from contextlib import ExitStack, suppress

import pytest

import pailfs
from e2e.replication import Regions
from e2e.support import PythonProcess, find_mount_processes, wait_until
from testkit.follower import format_profile
from testkit.link import enter_network_namespace
from testkit.mount import Mount
from testkit.store import Store


@pytest.fixture
def network_namespace():
    """Hides the sockets of other tests. It must precede `store`, as `usefixtures` ensures."""
    if not (shutil.which("ip") and shutil.which("tc")):
        pytest.skip("ip and tc (iproute2) are not installed")
    with ExitStack() as stack:
        try:
            stack.enter_context(enter_network_namespace())
        except PermissionError:
            pytest.skip("creating a network namespace needs root")
        yield


@pytest.fixture
def store(isolate_environment, monkeypatch, tmp_path):
    """A store with low latency, selected by the environment. Fails if a mount outlives the test."""
    with Store(latency_ms=(2, 10)) as store:
        for name, value in store.get_environment().items():
            monkeypatch.setenv(name, value)
        yield store
        try:
            wait_until(lambda: not find_mount_processes(tmp_path))
        finally:
            for pid in find_mount_processes(tmp_path):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)


@pytest.fixture
def url(store):
    return store.get_url()


@pytest.fixture
def cleanup(store):
    with ExitStack() as stack:
        yield stack
        store.release_all_rules()


@pytest.fixture
def start_mount(store, url, cleanup, tmp_path):
    """Starts a mount at `tmp_path / name`, as the store client `name`."""

    def start(name, *, url=url, **arguments):
        environment = store.get_environment(name)
        mount = Mount(url, tmp_path / name, environment=environment, **arguments)
        return cleanup.enter_context(mount)

    return start


@pytest.fixture
def start_python(url, cleanup):
    return lambda source: cleanup.enter_context(PythonProcess(source, url))


@pytest.fixture
def open_writer(url, cleanup):
    return lambda url=url, **arguments: cleanup.enter_context(pailfs.open_writer(url, **arguments))


@pytest.fixture
def open_reader(store, url, cleanup):
    """Opens a Reader as the store client `reader`, so that faults can exclude the writer."""

    def open_as_client(url=url, **arguments):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
            return cleanup.enter_context(pailfs.open_reader(url, **arguments))

    return open_as_client


@pytest.fixture
def writer(open_writer):
    """A writer whose table `items` has one row."""
    writer = open_writer()
    writer.execute("CREATE TABLE items (id BIGINT PRIMARY KEY); INSERT INTO items VALUES (0)")
    return writer


@pytest.fixture
def regions(store, monkeypatch, tmp_path):
    with Store(bucket="west-bucket", latency_ms=(2, 10)) as west, ExitStack() as cleanup:
        profiles = format_profile("east", store, "reader") + format_profile("west", west, "reader")
        (tmp_path / "config").write_text(profiles)
        monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
        yield Regions(store, west, cleanup, tmp_path)
        for region_store in (store, west):
            region_store.release_all_rules()
