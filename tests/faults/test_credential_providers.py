"""Every credential provider is refreshed while its mount serves the workload. All are mocks."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.metrics_client import METRICS_OPTIONS, get_health_state
from e2e.support import wait_until
from testkit.aws_home import PROVIDER_CONFIGURATORS, AwsHome, configure_container

LIFETIME_SECONDS = 16
# The documented 15 s, and time for the next write and its retries.
REPORT_TIMEOUT_SECONDS = 25


def start_mount_with_provider(cluster, name, configure, lifetime_seconds, **mount_arguments):
    aws = AwsHome(cluster.directory / name, cluster.store.get_endpoint(name), cluster.cleanup)
    aws.tokens.lifetime_seconds = lifetime_seconds
    aws.set_variables(
        AWS_ACCESS_KEY_ID="",
        AWS_SECRET_ACCESS_KEY="",
        AWS_CONFIG_FILE=aws.home / ".aws/config",
        AWS_SHARED_CREDENTIALS_FILE=aws.home / ".aws/credentials",
    )
    configure(aws)
    return aws, cluster.start_mount(
        name, *METRICS_OPTIONS, environment=aws.variables, **mount_arguments
    )


def check_refused_writes_are_reported(cluster, ingest, readers):
    """The writer's role loses its write access for a time, and its commit waits."""
    with cluster.store.add_rule("error", client="ingest", method="PUT", status=403):
        wait_until(
            lambda: get_health_state(ingest.mount) == (503, "unreachable"), REPORT_TIMEOUT_SECONDS
        )
    cluster.wait_for_progress(ingest, readers, commit_count=1)
    assert get_health_state(ingest.mount) == (200, "ok")


# MinIO accepts only the session tokens that it issued.
@pytest.mark.parametrize("cluster", ["emulator"], indirect=True)
def test_no_request_has_expired_credentials_and_no_log_has_a_secret(cluster):
    """Each provider serves a reader. The writer's provider is down at its first refresh."""
    writer_aws, writer_mount = start_mount_with_provider(
        cluster, "ingest", configure_container, 2 * LIFETIME_SECONDS, writer=True
    )
    writer_aws.tokens.is_available = False
    initial_request_count = len(writer_aws.provider.requests)
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3", mount=writer_mount)

    def start_reader(configure):
        name = configure.__name__.removeprefix("configure_")
        aws, mount = start_mount_with_provider(cluster, name, configure, LIFETIME_SECONDS)
        return aws, mount, cluster.start_reader(name, "--rate=1", mount=mount)

    with ThreadPoolExecutor(len(PROVIDER_CONFIGURATORS)) as pool:
        homes, mounts, readers = zip(*pool.map(start_reader, PROVIDER_CONFIGURATORS), strict=True)
    wait_until(lambda: len(writer_aws.provider.requests) > initial_request_count)
    cluster.wait_for_progress(ingest)
    writer_aws.tokens.is_available = True
    last_expiry = max(min(aws.tokens.expiry_by_token.values()) for aws in homes)
    time.sleep(max(last_expiry - time.time(), 0))
    cluster.wait_for_progress(ingest, readers)
    wait_until(lambda: len(writer_aws.tokens.accepted_tokens) > 1)

    for aws, mount in zip((*homes, writer_aws), (*mounts, writer_mount), strict=True):
        assert aws.tokens.refused_count == 0, mount.mountpoint.name
        assert len(aws.tokens.accepted_tokens) > 1, mount.mountpoint.name
        assert aws.find_secrets(mount.read_log() + json.dumps(mount.get_status())) == []
    check_refused_writes_are_reported(cluster, ingest, readers)
    cluster.check_promises()
