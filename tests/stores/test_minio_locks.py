"""MinIO holds a key's read lock until it has sent the body. No proxy is in between."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPResponse
from urllib.parse import urlsplit

import pytest

from e2e.support import FRESHNESS_BOUND_SECONDS
from extension.attachments import attach_volume, fetch_row
from stores.test_blocked_manifest import MANIFEST, URL, s3  # noqa: F401
from testkit.programs import get_minio_binary

pytestmark = pytest.mark.requires("minio")

DEFAULT_WMEM_MAX = 212_992
ETHERNET_SEGMENT_BYTES = 1460


@pytest.fixture(autouse=True)
def limit_send_buffer(monkeypatch, tmp_path):
    """Gives MinIO the send buffer that Linux's default `net.core.wmem_max` allows."""
    path = tmp_path / "start-minio"
    command = f"MINIO_SEND_BUF_SIZE={DEFAULT_WMEM_MAX} exec '{get_minio_binary()}'"
    path.write_text(f'#!/bin/sh\n{command} "$@"\n')
    path.chmod(0o755)
    monkeypatch.setenv("PAILFS_MINIO", str(path))


def start_stalled_download(stack, presigned_url):
    """Reads only the headers of a GET, like a reader that is cut off."""
    url, connection = urlsplit(presigned_url), stack.enter_context(socket.socket())
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, ETHERNET_SEGMENT_BYTES)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
    connection.connect((url.hostname, url.port))
    request = f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n"
    connection.sendall(request.encode())
    response = stack.enter_context(HTTPResponse(connection))
    response.begin()
    assert response.status == 200


def test_stalled_download_of_the_manifest_blocks_no_commit(s3, tmp_path):  # noqa: F811
    writer = attach_volume(URL, tmp_path / "writer", writer=True)
    with writer, ThreadPoolExecutor() as pool, ExitStack() as downloads:
        writer.execute("CREATE TABLE items (id INT, payload TEXT)")
        # The commits have 22 to 780 KB.
        for row_count in (1_000, 3_000, 5_000, 5_500, 9_000, 20_000, 35_000, 35_000, 1):
            insert = f"INSERT INTO items SELECT range, uuid() FROM range({row_count})"
            commit = pool.submit(fetch_row, writer, insert)
            assert commit.result(FRESHNESS_BOUND_SECONDS) == (row_count,)
            start_stalled_download(downloads, s3.generate_presigned_url("get_object", MANIFEST))
