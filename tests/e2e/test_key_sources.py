"""A daemon serves only processes that would reload their keys from where it does."""

import json
import re
import shlex
import sys

import duckdb
import pytest

from e2e.commands import run_expecting_error
from e2e.support import count_rows, get_daemon_pid, wait_until
from e2e.test_credentials import aws  # noqa: F401
from extension.attachments import attach_volume, wait_for_writer
from testkit.aws_home import configure_process, configure_web_identity
from testkit.aws_mocks import IDENTITY_TOKEN, MockServer, build_s3_error
from testkit.store_processes import ACCESS_KEY, SECRET_KEY

# MinIO accepts only the session tokens that it issued.
pytestmark = pytest.mark.emulator_only


@pytest.fixture
def attach_reader(url, cleanup, tmp_path):
    return lambda **options: cleanup.enter_context(attach_volume(url, tmp_path / "c", **options))


def write_profiles(path, **client_by_profile):
    path.with_suffix(".new").write_text(
        "".join(
            f"[{profile}]\naws_access_key_id = {ACCESS_KEY}-{client}\n"
            f"aws_secret_access_key = {SECRET_KEY}\n"
            for profile, client in client_by_profile.items()
        )
    )
    path.with_suffix(".new").rename(path)


@pytest.mark.parametrize("first_source", ["variables", "another file", "another profile"])
def test_reader_follows_the_rotation_of_its_own_keys(
    store, writer, attach_reader, monkeypatch, tmp_path, first_source
):
    for name in ("service", "job"):
        write_profiles(tmp_path / name, default="old", job="old")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.endpoint)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "service"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    variable = {
        "variables": ("AWS_ACCESS_KEY_ID", f"{ACCESS_KEY}-old"),
        "another file": ("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "job")),
        "another profile": ("AWS_PROFILE", "job"),
    }[first_source]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(*variable)
        attach_reader()
    service = attach_reader()
    # A file that is replaced remains the same source.
    write_profiles(tmp_path / "service", default="old", job="old")
    assert get_daemon_pid(attach_reader()) == get_daemon_pid(service)
    write_profiles(tmp_path / "service", default="new", job="old")
    store.add_rule("error", client="old", status=403)
    writer.execute("INSERT INTO items VALUES (1)")
    service.execute("SELECT pailfs_wait_for_version('db', ?)", [writer.version])
    assert count_rows(service) == 2


def test_another_token_file_has_its_own_daemon(writer, aws, attach_reader):  # noqa: F811
    configure_web_identity(aws)
    first_pid = get_daemon_pid(attach_reader())
    aws.set_variables(AWS_WEB_IDENTITY_TOKEN_FILE=aws.write_file("other", IDENTITY_TOKEN))
    assert get_daemon_pid(attach_reader()) != first_pid


def test_credential_process_in_another_directory_has_its_own_daemon(writer, aws, attach_reader):  # noqa: F811
    configure_process(aws)
    first_pid = get_daemon_pid(attach_reader())
    aws.monkeypatch.chdir(aws.home)
    assert get_daemon_pid(attach_reader()) != first_pid


def test_equal_permanent_keys_of_a_process_share_a_daemon(
    writer, attach_reader, monkeypatch, tmp_path
):
    keys = json.dumps({"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY})
    (tmp_path / "config").write_text(f"[default]\ncredential_process = echo '{keys}'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    first_pid = get_daemon_pid(attach_reader())
    monkeypatch.setenv("WORKER_INDEX", "2")
    assert get_daemon_pid(attach_reader()) == first_pid


def test_principals_of_one_credential_process_use_their_own_keys(
    store, url, attach_reader, cleanup, monkeypatch, tmp_path
):
    writer = cleanup.enter_context(attach_volume(url, tmp_path / "writer", writer=True))
    writer.execute("CREATE TABLE items AS SELECT 0 AS id")
    keys = {"Version": 1, "AccessKeyId": f"{ACCESS_KEY}-$PRINCIPAL", "SecretAccessKey": SECRET_KEY}
    output = json.dumps(keys | {"Expiration": "2099-01-01T00:00:00Z"})
    (tmp_path / "keys.py").write_text(f"import os; print(os.path.expandvars({output!r}))")
    command = shlex.join([sys.executable, str(tmp_path / "keys.py")])
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.endpoint)
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    readers = {}
    for principal in ("allowed", "denied"):
        monkeypatch.setenv("PRINCIPAL", principal)
        readers[principal] = attach_reader()
    store.add_rule("error", client="denied", method="GET", status=403).wait_until_triggered(2)
    writer.execute("INSERT INTO items VALUES (1)")
    wait_for_writer(readers["allowed"], writer)
    with pytest.raises(duckdb.Error, match="stale snapshot"):
        wait_for_writer(readers["denied"], writer)


@pytest.mark.parametrize(
    "fields",
    [
        "BlobEndpoint={endpoint}?{token}",
        "BlobEndpoint={endpoint};SharedAccessSignature={token}",
        "AccountName=account;BlobEndpoint={endpoint}?{token}",
    ],
)
def test_azure_token_is_sent_and_never_quoted(monkeypatch, fields):
    def handle_request(_):
        # The command ends at the first reply, which can be that of a listing.
        wait_until(lambda: any("/db/manifest" in request.path for request in server.requests))
        return build_s3_error(404, "BlobNotFound")

    with MockServer(handle_request) as server:
        fields = fields.format(endpoint=f"{server.endpoint}/account", token="sv=1&sig=secret-4711")
        monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", fields)
        assert "does not exist" in run_expecting_error("status", "az://container/db")
        paths = [request.path for request in server.requests]
        assert "/account/container/db/manifest?sv=1&sig=secret-4711" in paths
        pattern = r"/account/container(/db/[\w/-]+\?|\?restype=.*&)sv=1&sig=secret-4711"
        assert {bool(re.fullmatch(pattern, path)) for path in paths} == {True}
    for text in (fields, fields.replace("/account?", "/account#")):
        text = text.replace(server.endpoint, "http://127.0.0.1:0")
        monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", text)
        assert "4711" not in run_expecting_error("status", "az://container/db")


@pytest.mark.parametrize(
    ("fields", "variables", "expected"),
    [
        (";SharedAccessSignature=sig=field", {}, "sig=field"),
        (";SharedAccessSignature=sig=field", {"AZURE_STORAGE_KEY": "a2V5"}, "sig=field"),
        ("?sig=field", {"AZURE_STORAGE_SAS_TOKEN": "sig=variable"}, "sig=field"),
        (";AccountKey=a2V5", {"AZURE_STORAGE_TOKEN": "variable"}, "SharedKey"),
        ("", {"AZURE_STORAGE_SAS_TOKEN": "sig=variable"}, "sig=variable"),
        ("", {"AZURE_STORAGE_SAS_TOKEN": ""}, "Bearer identity"),
        ("?sig=field", {"AZURE_CREDENTIAL_TYPE": "client_secret"}, "Bearer identity"),
    ],
)
def test_azure_storage_credential_precedes_an_identity(monkeypatch, fields, variables, expected):
    token = json.dumps({"access_token": "identity", "token_type": "Bearer", "expires_in": 3600})
    with (
        MockServer(lambda _: (200, {}, token)) as token_service,
        MockServer(lambda _: build_s3_error(404, "BlobNotFound")) as server,
    ):
        fields = f"AccountName=account;BlobEndpoint={server.endpoint}/account{fields}"
        monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", fields)
        monkeypatch.setenv("AZURE_AUTHORITY_HOST", token_service.endpoint)
        identity = dict.fromkeys(["AZURE_TENANT_ID", "AZURE_CLIENT_ID", "AZURE_CLIENT_SECRET"], "x")
        for name, value in (identity | variables).items():
            monkeypatch.setenv(name, value)
        assert "does not exist" in run_expecting_error("status", "az://container/db")
    request = server.requests[0]
    assert expected in request.headers.get("authorization", request.path)
