"""`gs://` on the emulator's Google Cloud Storage mode. Every token service is a loopback mock."""

import base64
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

import pailfs
from e2e.commands import export_files, import_generated_file, run_expecting_error, run_successfully
from e2e.support import count_rows, find_mount_processes, get_daemon_pid, wait_until
from extension.attachments import attach_volume
from testkit.aws_mocks import MockServer, build_s3_error
from testkit.store import Store
from testkit.store_processes import SECRET_KEY

CREATE_ITEMS = "CREATE TABLE items AS SELECT 0 AS id"


@pytest.fixture
def store(isolate_environment, monkeypatch, tmp_path):
    with Store(kind="gcs", latency_ms=(2, 10)) as store:
        for name, value in store.get_environment().items():
            monkeypatch.setenv(name, value)
        yield store
        wait_until(lambda: not find_mount_processes(tmp_path))


def test_commands_and_branches(store, tmp_path):
    url, branch_url = store.get_url("día 1/a+b"), store.get_url("branch")
    copy_url = (tmp_path / "copy").as_uri()
    content = import_generated_file(url, tmp_path, 2)
    run_successfully("branch", "create", url, branch_url)
    run_successfully("copy", branch_url, copy_url)
    assert export_files(copy_url, tmp_path / "exported") == {"x.duckdb": content}
    probe_key = f"branch/probes/{0:016x}"
    store.put_object(probe_key, b"abandoned")
    run_successfully("delete", branch_url, "--yes")
    assert store.list_objects(probe_key) == {}


def test_commit_whose_reply_is_lost_is_applied_once_and_a_takeover_fences(store):
    url = store.get_url()
    with pailfs.open_writer(url) as old_writer:
        old_writer.execute(CREATE_ITEMS)
        rule = store.add_rule("apply_then_drop", method="PUT", key_contains="/manifest", count=1)
        old_writer.execute("INSERT INTO items VALUES (1)")
        rule.wait_until_triggered()
        # This commit's condition is the generation that a GET has returned.
        old_writer.execute("INSERT INTO items VALUES (2)")
        with pailfs.open_writer(url) as new_writer:
            with pytest.raises(pailfs.FencedError):
                old_writer.execute("INSERT INTO items VALUES (3)")
            assert new_writer.execute("FROM items ORDER BY id").fetchall() == [(0,), (1,), (2,)]


def test_new_generation_of_the_same_manifest_ends_the_writer(store):
    """The writer cannot tell a rewrite from a manifest that is put back after a takeover."""
    url, key = store.get_url(), "volume/manifest"
    with pailfs.open_writer(url) as writer, ThreadPoolExecutor() as pool:
        writer.execute(CREATE_ITEMS)
        with store.add_rule("pause", method="PUT", key_contains=key) as rule:
            commit = pool.submit(writer.execute, "INSERT INTO items VALUES (1)")
            rule.wait_until_triggered()
            store.put_object(key, store.get_object(key))
        with pytest.raises(duckdb.Error, match="overwritten"):
            commit.result()
    with pailfs.open_writer(url) as writer:
        assert count_rows(writer) == 1


def test_only_readers_with_one_token_source_share_a_daemon(store, monkeypatch, tmp_path):
    url, reply = store.get_url(), json.dumps({"access_token": SECRET_KEY, "expires_in": 3600})
    with attach_volume(url, tmp_path / "writer", writer=True) as writer:
        writer.execute(CREATE_ITEMS)
    monkeypatch.delenv("CLOUDSDK_AUTH_ACCESS_TOKEN")
    with MockServer(lambda _: (200, {}, reply)) as server:
        monkeypatch.setenv("GCE_METADATA_HOST", server.endpoint.removeprefix("http://"))
        login = {"type": "authorized_user", "token_uri": f"{server.endpoint}/token"}
        login |= dict.fromkeys(["client_id", "client_secret", "refresh_token"], "user")
        with attach_volume(url, tmp_path / "cache") as first:
            assert server.requests[0].headers["metadata-flavor"] == "Google"
            with attach_volume(url, tmp_path / "cache") as second:
                assert get_daemon_pid(second) == get_daemon_pid(first)
            (tmp_path / "application_default_credentials.json").write_text(json.dumps(login))
            monkeypatch.setenv("CLOUDSDK_CONFIG", str(tmp_path))
            with attach_volume(url, tmp_path / "cache") as third:
                assert get_daemon_pid(third) != get_daemon_pid(first)
                assert count_rows(third) == 1
        assert "/token" in [request.path for request in server.requests]


def decode_segment(segment):
    return base64.urlsafe_b64decode(segment + "==")


@pytest.mark.requires("openssl")
def test_service_account_key_signs_the_token(monkeypatch, tmp_path):
    key_path, signature_path = tmp_path / "key.pem", tmp_path / "signature"
    subprocess.run(["openssl", "genpkey", "-quiet", "-algorithm=RSA", "-out", key_path], check=True)
    account = {"type": "service_account", "client_email": "a@b.invalid", "private_key_id": "k"}
    (tmp_path / "key.json").write_text(json.dumps(account | {"private_key": key_path.read_text()}))
    monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(tmp_path / "key.json"))
    with MockServer(lambda _: build_s3_error(401, "AuthenticationRequired")) as server:
        monkeypatch.setenv("STORAGE_EMULATOR_HOST", server.endpoint)
        error = run_expecting_error("status", "gs://bucket/volume")
    token = server.requests[0].headers["authorization"].removeprefix("Bearer ")
    message, signature = token.rsplit(".", 1)
    assert "access denied" in error
    assert signature not in error
    header, claims = (json.loads(decode_segment(segment)) for segment in message.split("."))
    assert (header["kid"], claims["iss"]) == ("k", "a@b.invalid")
    signature_path.write_bytes(decode_segment(signature))
    command = ["openssl", "dgst", "-sha256", "-prverify", key_path, "-signature", signature_path]
    subprocess.run(command, input=message.encode(), check=True)


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("NO_GCE_CHECK", "true", "missing credentials"),
        ("GCE_METADATA_HOST", "127.0.0.1:0", "missing credentials"),
        ("GOOGLE_APPLICATION_CREDENTIALS", "/missing.json", "cannot read /missing.json"),
        ("GOOGLE_APPLICATION_CREDENTIALS", '{"private_key": "secret-4711"}', "not its content"),
        pytest.param(
            "GOOGLE_APPLICATION_CREDENTIALS", "secret-4711" * 300, "not its content", id="base64"
        ),
        ("CLOUDSDK_AUTH_ACCESS_TOKEN", "Bearer secret-4711", "contains whitespace"),
        ("GOOGLE_BASE_URL", "http://a:secret-4711@127.0.0.1:0", "invalid GOOGLE_BASE_URL"),
    ],
)
def test_wrong_setting_is_named_and_no_secret_is_quoted(monkeypatch, name, value, message):
    monkeypatch.setenv(name, value)
    error = run_expecting_error("status", "gs://bucket/volume")
    assert message in error
    assert "secret-4711" not in error
