"""A store that replies in any way has no outage, so no request gets data that is over 15 s old."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler

import pytest

import pailfs
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from testkit.aws_mocks import MockServer, Request, build_s3_error, forward_request
from testkit.mount import Mount

INTERNAL_ERROR = build_s3_error(500, "InternalError")
# The replies of each fault, and the part of the path of the requests that get them.
FAULTS = {
    "seaweedfs": ([build_s3_error(503, "ErrRequestBytesExceed")], ""),
    "azure": ([build_s3_error(500, "OperationTimedOut")], ""),
    "rate-limiting-proxy": ([(503, {}, "<html>Service Temporarily Unavailable</html>")], ""),
    "overload": ([build_s3_error(503, "SlowDown"), INTERNAL_ERROR], ""),
    "manifest": ([INTERNAL_ERROR], "/manifest"),
    "revoked-keys": ([build_s3_error(403, "InvalidAccessKeyId")], ""),
}


def test_request_waits_or_fails_while_the_store_replies(
    store, url, writer, cleanup, monkeypatch, tmp_path
):
    active_faults, readers, mounts, reply_events = {}, {}, {}, []

    def handle_request(name, request):
        reply_events.append(has_reply := threading.Event())
        try:
            if name in active_faults and FAULTS[name][1] in request.path:
                return random.choice(FAULTS[name][0])
            return forward_request(request, store.get_endpoint())
        finally:
            has_reply.set()

    for name in FAULTS:
        proxy = cleanup.enter_context(MockServer(partial(handle_request, name)))
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        readers[name] = cleanup.enter_context(pailfs.open_reader(url, config={"threads": 1}))
        mounts[name] = cleanup.enter_context(Mount(url, tmp_path / name))
    old_target = mounts["manifest"].latest.readlink()
    with ThreadPoolExecutor(2 * len(FAULTS)) as pool:
        active_faults.update(FAULTS)
        try:
            # A poll that is in flight must not return the next commit.
            assert all(event.wait(60) for event in reply_events.copy())
            time.sleep(1)
            writer.execute("INSERT INTO items VALUES (1)")
            time.sleep(FRESHNESS_BOUND_SECONDS)
            row_counts = {name: pool.submit(count_rows, readers[name]) for name in FAULTS}
            targets = {name: pool.submit(mounts[name].latest.readlink) for name in FAULTS}
            with pytest.raises(pailfs.StaleSnapshotError, match="access denied"):
                row_counts.pop("revoked-keys").result(timeout=60)
            assert targets.pop("revoked-keys").result(timeout=60).name == "unavailable"
            # This reply can also mean that the store is down, so the wait is short.
            with pytest.raises(pailfs.StaleSnapshotError, match="behind a proxy"):
                row_counts.pop("rate-limiting-proxy").result(timeout=60)
            assert targets.pop("rate-limiting-proxy").result(timeout=60).name == "unavailable"
            assert not wait([*row_counts.values(), *targets.values()], timeout=0).done
            assert "HTTP 500" in mounts["manifest"].get_status()["error"]
        finally:
            active_faults.clear()
        assert {future.result(timeout=60) for future in row_counts.values()} == {2}
        assert old_target not in {future.result(timeout=60) for future in targets.values()}
    assert count_rows(readers["revoked-keys"]) == 2
    wait_until(lambda: all(mount.get_status()["state"] == "ok" for mount in mounts.values()))


def test_named_snapshot_answers_in_an_outage(store, url, writer, open_reader):
    pailfs.snapshot(url, "nightly")
    reader = open_reader(snapshot="nightly", mount_options=["--lease-duration=36s"])
    assert count_rows(reader) == 1
    with store.add_rule("reset", client="reader"):
        # The lease has its whole duration left for 6 s.
        time.sleep(8)
        assert count_rows(reader) == 1


def test_slow_manifest_download_does_not_block_polls(store, url, writer, cleanup, monkeypatch):
    slow_permits = threading.Semaphore(0)

    class SlowHandler(BaseHTTPRequestHandler):
        def forward_reply(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            request = Request(self.command, self.path, dict(self.headers), body)
            status, headers, body = forward_request(request, store.get_endpoint())
            self.send_response_only(status)
            for name, value in (headers | {"content-length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            is_manifest = status == 200 and self.path.endswith("/manifest")
            with suppress(ConnectionError):
                if is_manifest and slow_permits.acquire(blocking=False):
                    for index in range(len(body)):
                        self.wfile.write(body[index : index + 1])
                        time.sleep(0.2)
                else:
                    self.wfile.write(body)

        do_GET = do_PUT = do_POST = forward_reply

    proxy = cleanup.enter_context(MockServer(None))
    proxy.RequestHandlerClass = SlowHandler
    monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
    options = ["--sync-timeout=20s"]
    reader = cleanup.enter_context(pailfs.open_reader(url, mount_options=options))
    slow_permits.release()
    for row_count in (2, 3):
        writer.execute("INSERT INTO items VALUES (?)", [row_count])
        assert count_rows(reader, min_version=writer.version) == row_count
    assert not slow_permits.acquire(blocking=False)
