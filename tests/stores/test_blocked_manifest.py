"""MinIO locks the manifest while a writer is frozen inside a PUT of it. No proxy is in between."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.config import Config

from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from extension.attachments import attach_volume, pause_daemon
from testkit.store_processes import ACCESS_KEY, HTTP_OPENER, SECRET_KEY, start_minio, stop_process

URL = "s3://bucket/volume"
MANIFEST = {"Bucket": "bucket", "Key": "volume/manifest"}


@pytest.fixture
def s3(monkeypatch, tmp_path):
    with ExitStack() as stack:
        process, endpoint = start_minio(tmp_path)
        stack.callback(stop_process, process)
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        config = Config(signature_version="s3v4", proxies={})
        client = stack.enter_context(closing(boto3.Session().client("s3", config=config)))
        with suppress(client.exceptions.BucketAlreadyOwnedByYou):
            client.create_bucket(Bucket="bucket")
        yield client


def send_put_without_body(s3):
    url = urlsplit(s3.generate_presigned_url("put_object", MANIFEST))
    headers = {"If-Match": s3.head_object(**MANIFEST)["ETag"], "Content-Length": "1000"}
    connection = HTTPConnection(url.netloc)
    connection.request("PUT", f"{url.path}?{url.query}", headers=headers)
    return closing(connection)


def is_manifest_blocked(s3):
    try:
        HTTP_OPENER.open(s3.generate_presigned_url("get_object", MANIFEST), timeout=1).close()
    except TimeoutError:
        return True
    return False


@pytest.mark.requires("minio")
def test_request_waits_for_a_manifest_that_a_frozen_put_has_locked(s3, tmp_path):
    with attach_volume(URL, tmp_path / "writer", writer=True) as writer:
        writer.execute("CREATE TABLE items AS SELECT 0 AS id")
        with attach_volume(URL, tmp_path / "reader") as reader, ThreadPoolExecutor() as pool:
            with ExitStack() as frozen_put:
                with pause_daemon(reader):
                    # A poll that is in flight must not return the next commit.
                    time.sleep(1)
                    writer.execute("INSERT INTO items VALUES (1)")
                    frozen_put.enter_context(send_put_without_body(s3))
                    wait_until(lambda: is_manifest_blocked(s3))
                time.sleep(FRESHNESS_BOUND_SECONDS + 3)
                row_count = pool.submit(count_rows, reader)
                wait([row_count], timeout=3)
            assert row_count.result(timeout=60) == 2
