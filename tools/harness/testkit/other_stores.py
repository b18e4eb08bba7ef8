"""Runs SeaweedFS, Ceph RGW and Azurite on loopback, each with one empty bucket."""

import base64
import hmac
import json
import os
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from email.utils import formatdate
from pathlib import Path
from urllib.request import Request

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from testkit.programs import get_tool_path
from testkit.store_processes import (
    ACCESS_KEY,
    HTTP_OPENER,
    REGION,
    SECRET_KEY,
    generate_loopback_host,
    stop_process,
)

BUCKET = "test-bucket"
_START_TIMEOUT_SECONDS = 180
_AZURE_ACCOUNT = "pailfstest"
_AZURE_KEY = base64.b64encode(SECRET_KEY.encode()).decode()

# The variables with which pailfs reaches a server.
Environment = dict[str, str]


class _ServerGroup(ExitStack):
    """The processes of one store. They share a loopback address, a directory and a log."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory, self.host = directory, generate_loopback_host()
        self._log_path = directory / "servers.log"
        self._environment = {"PATH": os.environ["PATH"], "HOME": str(directory)}

    def start_program(self, *command: str | Path, **variables: str) -> subprocess.Popen[bytes]:
        with self._log_path.open("ab") as log:
            process = subprocess.Popen(
                command,
                env=self._environment | variables,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # The scheduler divides a saturated CPU among sessions, and each daemon has its own.
                start_new_session=True,
            )
        self.callback(stop_process, process)
        return process

    def run_program(self, *command: str | Path) -> None:
        if self.start_program(*command).wait(_START_TIMEOUT_SECONDS) != 0:
            raise RuntimeError(f"{command} failed:\n{self._log_path.read_text()}")

    def repeat_until_ready(
        self, request: Callable[[], object], error_types: Sequence[type[Exception]]
    ) -> None:
        deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        while True:
            try:
                request()
                return
            except tuple(error_types) as error:
                if time.monotonic() > deadline:
                    log = self._log_path.read_text()
                    raise RuntimeError(f"the store did not become ready:\n{log}") from error
                time.sleep(0.2)

    def create_s3_bucket(self, port: int) -> Environment:
        """Waits until the bucket accepts an object."""
        endpoint = f"http://{self.host}:{port}"
        config = Config(
            retries={"total_max_attempts": 1},
            proxies={},
            request_checksum_calculation="when_required",
        )
        session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name=REGION)
        client = session.client("s3", endpoint_url=endpoint, config=config)
        self.callback(client.close)

        def store_object() -> None:
            if not client.list_buckets()["Buckets"]:
                client.create_bucket(Bucket=BUCKET)
            client.put_object(Bucket=BUCKET, Key="ready", Body=os.urandom(1 << 20))

        self.repeat_until_ready(store_object, [BotoCoreError, ClientError])
        keys = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        return {"AWS_ENDPOINT_URL": endpoint, **keys}


@contextmanager
def run_seaweedfs(directory: Path) -> Iterator[Environment]:
    """Runs a master, a volume server, a filer and the S3 gateway, in one process."""
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with _ServerGroup(directory) as servers:
        options = [f"-ip={servers.host}", "-dir=.", "-master.telemetry=false"]
        options += ["-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0"]
        options += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        options += ["-s3", "-s3.config=s3.json", "-s3.port=8333", "-s3.port.iceberg=0"]
        servers.start_program(get_tool_path("weed"), "server", *options)
        yield servers.create_s3_bucket(8333)


@contextmanager
def run_ceph(directory: Path) -> Iterator[Environment]:
    """Runs one monitor, one OSD that keeps its objects in memory, and the gateway."""
    with _ServerGroup(directory) as servers:
        settings = f"""[global]
            fsid = {uuid.uuid4()}
            mon_host = [v2:{servers.host}:3300]
            public_addr = {servers.host}
            auth_cluster_required = none
            auth_service_required = none
            auth_client_required = none
            ms_mon_client_mode = crc
            run_dir = {directory}
            admin_socket =
            log_file =
            mon_cluster_log_file =
            crash_dir = {directory}
            mon_data = {directory}/mon
            mon_data_avail_crit = 0
            osd_data = {directory}/osd
            osd_objectstore = memstore
            osd_crush_chooseleaf_type = 0
            osd_pool_default_size = 1
            osd_pool_default_pg_num = 1
            osd_pool_default_pgp_num = 1
            rgw_data = {directory}
            rgw_frontends = beast endpoint={servers.host}:7480 tcp_nodelay=1
            rgw_thread_pool_size = 32
            """
        lines = (line.strip() for line in settings.splitlines())
        (directory / "ceph.conf").write_text("\n".join(lines))
        config = f"--conf={directory / 'ceph.conf'}"
        servers.run_program("ceph-mon", config, "--id=a", "--mkfs")
        servers.start_program("ceph-mon", config, "--id=a", "-f")
        (directory / "osd").mkdir()
        osd_uuid = str(uuid.uuid4())
        servers.run_program("/usr/bin/python3", "/usr/bin/ceph", config, "osd", "new", osd_uuid)
        servers.run_program("ceph-osd", config, "--id=0", "--mkfs", f"--osd-uuid={osd_uuid}")
        servers.start_program("ceph-osd", config, "--id=0", "-f")
        keys = [f"--access-key={ACCESS_KEY}", f"--secret-key={SECRET_KEY}"]
        user = ["--uid=test", "--display-name=test", *keys]
        servers.run_program("radosgw-admin", config, "user", "create", *user)
        servers.start_program("radosgw", config, "-f")
        yield servers.create_s3_bucket(7480)


@contextmanager
def run_azurite(directory: Path) -> Iterator[Environment]:
    """Runs Azurite's blob service."""
    with _ServerGroup(directory) as servers:
        options = [f"--blobHost={servers.host}", "--blobPort=10000", "--inMemoryPersistence"]
        options += ["--disableTelemetry", "--skipApiVersionCheck", "--silent"]
        accounts = f"{_AZURE_ACCOUNT}:{_AZURE_KEY}"
        servers.start_program(get_tool_path("azurite-blob"), *options, AZURITE_ACCOUNTS=accounts)
        endpoint = f"http://{servers.host}:10000/{_AZURE_ACCOUNT}"
        servers.repeat_until_ready(lambda: _create_container(endpoint), [OSError])
        fields = f"AccountName={_AZURE_ACCOUNT};AccountKey={_AZURE_KEY};BlobEndpoint={endpoint};"
        yield {"AZURE_STORAGE_CONNECTION_STRING": fields}


def _create_container(endpoint: str) -> None:
    """Sends Create Container, with a Shared Key signature."""
    headers = {"x-ms-date": formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
    # The signature has a line for each of 11 standard headers, all of which are absent.
    lines = ["PUT", *[""] * 11, *(f"{name}:{value}" for name, value in headers.items())]
    lines += [f"/{_AZURE_ACCOUNT}/{_AZURE_ACCOUNT}/{BUCKET}", "restype:container"]
    signature = hmac.digest(SECRET_KEY.encode(), "\n".join(lines).encode(), "sha256")
    headers["Authorization"] = f"SharedKey {_AZURE_ACCOUNT}:{base64.b64encode(signature).decode()}"
    request = Request(f"{endpoint}/{BUCKET}?restype=container", headers=headers, method="PUT")
    HTTP_OPENER.open(request, timeout=_START_TIMEOUT_SECONDS).close()
