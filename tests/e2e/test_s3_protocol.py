"""Replies and clocks that real stores and machines have, and the emulator alone does not."""

from pathlib import Path

import pytest

from e2e.aws_mocks import MockServer, build_s3_error, forward_request
from e2e.support import wait_until, write_file
from testkit.mount import Mount, run_pailfs


@pytest.fixture
def proxy(store, cleanup, monkeypatch):
    """The endpoint of every command. Forwards unless `intercept(request)` returns a reply."""
    server = MockServer(
        lambda request: server.intercept(request) or forward_request(request, store.get_endpoint())
    )
    server.intercept = lambda request: None
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    return cleanup.enter_context(server)


@pytest.fixture
def start_writer(url, cleanup, tmp_path):
    def start(url=url, **environment):
        mount = Mount(url, tmp_path / "writer", writer=True, environment=environment)
        return cleanup.enter_context(mount)

    return start


@pytest.mark.parametrize("offset", ["+5h", "-5h"])
def test_machine_clock_is_hours_from_the_store_clock(proxy, start_writer, offset):
    [library_path] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    mount = start_writer(LD_PRELOAD=str(library_path), FAKETIME=offset, DONT_FAKE_MONOTONIC="1")
    write_file(mount.latest / "file", b"content")
    first_hour, last_hour = (proxy.requests[i].headers["x-amz-date"][:11] for i in (0, -1))
    assert first_hour != last_hour


def test_wrong_region_names_the_right_one(proxy, url):
    headers = {"x-amz-bucket-region": "eu-north-1"}
    proxy.intercept = lambda _: build_s3_error(301, "PermanentRedirect", headers=headers)
    assert "AWS_REGION=eu-north-1" in run_pailfs("status", url).stderr


def test_prefix_with_reserved_characters_is_signed_correctly(store, start_writer, start_mount):
    url = store.get_url("día 1/a+b=c&d%20e~*'(x)<y>")
    write_file(start_writer(url).latest / "file", b"content")
    reader = start_mount("reader", url=url)
    wait_until((reader.latest / "file").exists)
    assert (reader.latest / "file").read_bytes() == b"content"
    result = run_pailfs("gc", url)
    assert result.returncode == 0, result.stderr
