"""The emulator's directory buckets, which have the rules of S3 Express One Zone."""

import hashlib

import pytest
from botocore.exceptions import ClientError

import pailfs
from e2e.commands import export_files, import_generated_file, run_expecting_error, run_successfully
from e2e.support import count_rows, find_mount_processes, wait_until
from testkit.store import Store


@pytest.fixture
def store(isolate_environment, monkeypatch, tmp_path):
    with Store(kind="express", latency_ms=(2, 10)) as store:
        for name, value in store.get_environment().items():
            monkeypatch.setenv(name, value)
        yield store
        wait_until(lambda: not find_mount_processes(tmp_path))


def test_emulator_applies_the_rules_to_the_sessions_of_boto3(store):
    keys = [f"directory/{index:02}" for index in range(20)]
    etags = {store.s3.put_object(Bucket=store.bucket, Key=key, Body=b"")["ETag"] for key in keys}
    assert f'"{hashlib.md5(b"").hexdigest()}"' not in etags
    pages = store.s3.get_paginator("list_objects_v2").paginate(
        Bucket=store.bucket, Prefix="directory/", PaginationConfig={"PageSize": 7}
    )
    listed_keys = [entry["Key"] for page in pages for entry in page["Contents"]]
    assert listed_keys != keys
    assert sorted(listed_keys) == keys
    for arguments in ({"Prefix": "directory"}, {"StartAfter": "directory/00"}):
        with pytest.raises(ClientError, match=r"InvalidRequest|NotImplemented"):
            store.s3.list_objects_v2(Bucket=store.bucket, **arguments)


def test_commands_that_list_a_part_of_a_name_or_delete(store, tmp_path):
    url = store.get_url("día 1/a+b")
    content = import_generated_file(url, tmp_path, 2)
    run_successfully("gc", url)
    run_successfully("export", url, tmp_path / "newest.duckdb", "--at", "0s")
    assert export_files(url, tmp_path / "exported") == {"x.duckdb": content}
    run_successfully("delete", url, "--yes")
    assert not store.list_objects("día 1/a+b/logs/")
    assert store.count_requests(operation="ListObjects", status=400) == 0


def test_writer_replaces_an_expired_session(store):
    with pailfs.open_writer(store.get_url()) as writer:
        writer.execute("CREATE TABLE items AS SELECT 0 AS id")
        store.set_clock_offset(301)
        writer.execute("INSERT INTO items VALUES (1)")
    assert store.count_requests(status=400) > 0
    with pailfs.open_reader(store.get_url()) as reader:
        assert count_rows(reader) == 2


@pytest.mark.parametrize(
    ("status", "message"), [(403, "access denied"), (404, "does not support CreateSession")]
)
def test_refused_session_is_not_taken_for_a_missing_volume(store, status, message):
    store.add_rule("error", operation="CreateSession", status=status)
    assert message in run_expecting_error("status", store.get_url())
