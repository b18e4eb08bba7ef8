"""A credential that is visible to other processes, and one that is not renewed."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from e2e.support import wait_until
from e2e.test_secrets import (  # noqa: F401
    S3_NAMES,
    connection,
    secret_directory,
    store_secret,
    tokens,
)
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error, report_symptom_if
from testkit.aws_mocks import MockServer
from testkit.mount import get_pailfs_binary

pytestmark = KNOWN_ISSUE


def test_credential_in_a_url_is_not_in_the_process_listing(url, cleanup):
    """The command stays alive, because the pipe for its refusal is full."""
    read_end, write_end = os.pipe()
    with os.fdopen(read_end, "rb") as errors:
        with os.fdopen(write_end, "wb", buffering=0) as full_pipe:
            full_pipe.write(bytes(fcntl.fcntl(full_pipe, fcntl.F_GETPIPE_SZ)))
            command = [get_pailfs_binary(), "status", f"{url}?s3_secret_access_key=VALUE"]
            process = cleanup.enter_context(subprocess.Popen(command, stderr=full_pipe))
        listing_path = Path(f"/proc/{process.pid}/cmdline")
        wait_until(lambda: url in listing_path.read_text())
        listing = listing_path.read_text()
        assert b"credential" in errors.read()
    report_symptom_if("VALUE" in listing, f"the process listing has {listing!r}")


@pytest.mark.emulator_only
def test_expired_keys_of_a_credential_chain_secret_with_an_endpoint_are_renewed(
    url,
    connection,  # noqa: F811
    tokens,  # noqa: F811
    store_secret,  # noqa: F811
    secret_directory,  # noqa: F811
    monkeypatch,
):
    [provider_token] = tokens.expiry_by_token
    tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    with MockServer(tokens.handle_store_request) as proxy, connection:
        monkeypatch.setitem(S3_NAMES, "http_proxy", "endpoint")
        (secret_directory / "production.duckdb_secret").unlink()
        store_secret(url, "BEARER_TOKEN 'initial',", proxy.endpoint)
        connection.execute(
            f"ATTACH 'pailfs:{url}?writer' AS db (mount_options '--sync-timeout=10s')"
        )
        connection.execute("CREATE TABLE db.items (id INT)")
        del tokens.expiry_by_token["initial"]
        with report_matching_error("(?i)expired"):
            connection.execute("INSERT INTO db.items VALUES (1)")
