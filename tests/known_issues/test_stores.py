"""Open bugs that depend on the kind of store, or on the source of its credentials."""

import json

import pytest

from e2e.test_secrets import S3_NAMES, connection, secret_directory, store_secret  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error, report_symptom_if
from testkit.aws_mocks import MockServer, TokenService
from testkit.store import Store

# ruff: noqa: F811
pytestmark = KNOWN_ISSUE


def test_expired_keys_of_a_credential_chain_secret_are_renewed(
    store, url, connection, store_secret, monkeypatch, tmp_path
):
    """The secret gets the provider, a session token, and a parameter without effect as endpoint."""
    monkeypatch.setitem(S3_NAMES, "config", "credential_chain")
    monkeypatch.setitem(S3_NAMES, "bearer_token", "session_token")
    monkeypatch.setitem(S3_NAMES, "http_proxy", "url_style")
    store_secret(url, "BEARER_TOKEN 'expired',")
    tokens = TokenService(store.get_endpoint(), lifetime_seconds=3600)
    (tmp_path / "keys").write_text(json.dumps({"Version": 1, **tokens.issue_credentials()}))
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {tmp_path}/keys\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    with MockServer(tokens.handle_store_request) as proxy, report_matching_error("ExpiredToken"):
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db; DETACH db")


@pytest.mark.requires("minio")
def test_commits_accumulate_no_versions_of_one_key_on_minio(cleanup, open_writer, monkeypatch):
    """MinIO rewrites all versions of a key at each PUT, so their number sets a commit's cost."""
    commit_count = 20
    minio = cleanup.enter_context(Store(kind="minio", latency_ms=(0, 0)))
    minio.s3.put_bucket_versioning(
        Bucket=minio.bucket, VersioningConfiguration={"Status": "Enabled"}
    )
    monkeypatch.setenv("AWS_ENDPOINT_URL", minio.get_endpoint())
    writer = open_writer(minio.get_url())
    for index in range(commit_count):
        writer.execute(f"CREATE TABLE items_{index} (id INT)")
    listing = minio.s3.list_object_versions(Bucket=minio.bucket, Prefix="volume/manifest")
    version_count = len(listing["Versions"])
    report_symptom_if(version_count >= commit_count, f"the manifest has {version_count} versions")
