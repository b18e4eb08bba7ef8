"""An object store for one test: the emulator, or MinIO behind the emulator's fault layer."""

from __future__ import annotations

import os
import tempfile
import threading
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import boto3
from botocore.config import Config

from testkit.store_control import StoreControl
from testkit.store_processes import (
    ACCESS_KEY,
    REGION,
    SECRET_KEY,
    generate_loopback_host,
    start_emulator,
    start_minio,
    stop_process,
)

if TYPE_CHECKING:
    from mypy_boto3_s3 import S3Client

STORE_KINDS = ("emulator", "minio", "gcs", "express")
DIRECTORY_BUCKET_SUFFIX = "--use1-az4--x-s3"


@dataclass(frozen=True)
class Usage:
    """The objects under a prefix."""

    object_count: int
    stored_bytes: int


class Store(StoreControl):
    """A context manager that runs a store on loopback, with one empty bucket.

    `kind` is "emulator", "minio", "gcs" or "express", and defaults to PAILFS_TEST_STORE. The last
    two are the emulator as Google Cloud Storage, and with a directory bucket of S3 Express One
    Zone. Data is kept in temporary subdirectories of `data_directories`, which are deleted on exit.
    The object methods and `s3` bypass the faults and the counters.
    """

    s3: S3Client

    def __init__(
        self,
        *,
        bucket: str = "test-bucket",
        latency_ms: tuple[int, int] = (50, 150),
        bandwidth: int = 90_000_000,
        data_directories: Sequence[Path] = (),
        kind: str | None = None,
    ) -> None:
        super().__init__(endpoint="")
        self.kind = kind or os.environ.get("PAILFS_TEST_STORE", "emulator")
        if self.kind not in STORE_KINDS:
            raise ValueError(f"store kind must be one of {STORE_KINDS}, got {self.kind!r}")
        self.endpoint_variable = "GOOGLE_BASE_URL" if self.kind == "gcs" else "AWS_ENDPOINT_URL"
        self.bucket = bucket + DIRECTORY_BUCKET_SUFFIX if self.kind == "express" else bucket
        self._arguments = [
            # A process that outlives its store must not reach a later one that reuses the port.
            f"--listen={generate_loopback_host()}:0",
            f"--latency-ms={latency_ms[0]}-{latency_ms[1]}",
            f"--bandwidth={bandwidth}",
        ]
        if self.kind == "gcs":
            self._arguments.append("--gcs")
        elif self.kind == "express":
            # With a custom endpoint, boto3 requests a session even to create the bucket.
            self._arguments.append(f"--bucket={self.bucket}")
        self._parent_directories = data_directories or [Path(tempfile.gettempdir())]
        # Endpoints by client name. The key None is the listener that bypasses the faults.
        self._client_endpoints: dict[str | None, str] = {}
        self._endpoint_lock = threading.Lock()

    def __enter__(self) -> Store:
        with ExitStack() as stack:
            directories = [
                stack.enter_context(tempfile.TemporaryDirectory(prefix="pailfs-store-", dir=parent))
                for parent in self._parent_directories
            ]
            if self.kind == "minio":
                minio, upstream = start_minio(Path(directories[0]))
                stack.callback(stop_process, minio)
                self._arguments.append(f"--upstream={upstream}")
            else:
                self._arguments += [f"--data-dir={directory}" for directory in directories]
            self.process, self.endpoint = start_emulator(self._arguments)
            stack.callback(stop_process, self.process)
            self.s3 = self.create_s3_client(None)
            stack.callback(self.s3.close)
            # The client retries while MinIO starts, and an earlier attempt can have been applied.
            with suppress(self.s3.exceptions.BucketAlreadyOwnedByYou):
                if self.kind != "express":
                    self.s3.create_bucket(Bucket=self.bucket)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def _add_listener(self, client_name: str | None) -> str:
        result = self.send_command(
            "add_listener", client=client_name, port=0, bypass=client_name is None
        )
        return str(result["endpoint"])

    def get_url(self, prefix: str = "volume") -> str:
        """Returns the URL of `prefix` in the bucket."""
        scheme = "gs" if self.kind == "gcs" else "s3"
        return f"{scheme}://{self.bucket}/{prefix}"

    def get_endpoint(self, client_name: str | None = "default") -> str:
        """Returns the endpoint of `client_name`. That of None bypasses faults and counters."""
        with self._endpoint_lock:
            if client_name not in self._client_endpoints:
                self._client_endpoints[client_name] = self._add_listener(client_name)
            return self._client_endpoints[client_name]

    def get_environment(self, client_name: str = "default") -> dict[str, str]:
        """Returns the variables that make a process the client `client_name`."""
        if self.kind == "gcs":
            endpoint = self.get_endpoint(client_name)
            return {self.endpoint_variable: endpoint, "CLOUDSDK_AUTH_ACCESS_TOKEN": SECRET_KEY}
        return {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": REGION,
            "AWS_ENDPOINT_URL": self.get_endpoint(client_name),
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def create_s3_client(self, client_name: str | None = "default") -> S3Client:
        """Creates a boto3 client for `client_name`. Only the client of None retries."""
        session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name=REGION)
        config = Config(
            s3={"addressing_style": "path"},
            retries={"total_max_attempts": 5 if client_name is None else 1},
            proxies={},
        )
        return session.client("s3", endpoint_url=self.get_endpoint(client_name), config=config)

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Returns the size of every object under `prefix`, by key, in key order."""
        # A directory bucket lists only whole directories, and in no order.
        sent_prefix = prefix[: prefix.rfind("/") + 1] if self.kind == "express" else prefix
        paginator = self.s3.get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=self.bucket, Prefix=sent_prefix)
        sizes = [(item["Key"], item["Size"]) for page in pages for item in page.get("Contents", [])]
        return {key: size for key, size in sorted(sizes) if key.startswith(prefix)}

    def get_object(self, key: str) -> bytes:
        """Returns the body of the object `key`."""
        return self.s3.get_object(Bucket=self.bucket, Key=key)["Body"].read()

    def put_object(self, key: str, body: bytes) -> None:
        """Creates or replaces the object `key`."""
        self.s3.put_object(Bucket=self.bucket, Key=key, Body=body)

    def delete_object(self, key: str) -> None:
        """Deletes the object `key` if it exists."""
        self.s3.delete_object(Bucket=self.bucket, Key=key)

    def get_usage(self, prefix: str = "") -> Usage:
        """Returns the number and total size of the objects under `prefix`."""
        if self.kind != "minio":
            return Usage(**self.send_command("get_usage", bucket=self.bucket, prefix=prefix))
        sizes = self.list_objects(prefix).values()
        return Usage(len(sizes), sum(sizes))
