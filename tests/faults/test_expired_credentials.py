"""Keys in a credentials file expire during ingest. A loopback proxy checks their session token."""

import time

import pytest

from testkit.aws_mocks import MockServer, TokenService

EXPIRED_SECONDS = 6


# MinIO accepts only the session tokens that it issued.
@pytest.mark.parametrize("cluster", ["emulator"], indirect=True)
def test_expired_credentials_are_an_outage_until_the_file_is_replaced(cluster):
    tokens = TokenService(cluster.store.get_endpoint(), lifetime_seconds=3600)
    proxy = cluster.cleanup.enter_context(MockServer(tokens.handle_store_request))
    path = cluster.directory / "credentials"

    def write_credentials():
        fields = tokens.issue_credentials()
        path.with_suffix(".new").write_text(
            f"[default]\naws_access_key_id = {fields['AccessKeyId']}\n"
            f"aws_secret_access_key = {fields['SecretAccessKey']}\n"
            f"aws_session_token = {fields['SessionToken']}\n"
        )
        path.with_suffix(".new").rename(path)

    write_credentials()
    environment = {
        "AWS_ACCESS_KEY_ID": "",
        "AWS_SECRET_ACCESS_KEY": "",
        "AWS_SHARED_CREDENTIALS_FILE": str(path),
        "AWS_ENDPOINT_URL": proxy.endpoint,
    }
    mount = cluster.start_mount("ingest", writer=True, environment=environment)
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2", mount=mount)
    reader = cluster.start_reader("api", environment=environment)
    with cluster.record_fault("unreachable", "api"):
        tokens.expiry_by_token.clear()
        time.sleep(EXPIRED_SECONDS)
        write_credentials()
        cluster.wait_for_progress(ingest, [reader])
    cluster.wait_for_progress(ingest, [reader])
    assert tokens.refused_count > 0
    assert len(tokens.accepted_tokens) == 2
    cluster.check_promises()
