"""Open bugs that depend on the kind of store."""

import pytest

from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.store import Store

pytestmark = KNOWN_ISSUE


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
