"""Every credential provider, against loopback mocks: loading, refreshing and error messages."""

import hashlib
import json
import shlex
import sys
import time

import pytest

from e2e.aws_mocks import IDENTITY_TOKEN, MockServer, TokenService, format_time
from e2e.support import wait_until, write_file
from testkit.mount import Mount, run_pailfs
from testkit.store_processes import ACCESS_KEY, SECRET_KEY

ROLE_ARN = "arn:aws:iam::123456789012:role/pailfs"
STATIC_KEYS = f"aws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"


@pytest.fixture(autouse=True, scope="module")
def select_emulator():
    """MinIO accepts only the session tokens that it issued."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PAILFS_TEST_STORE", "emulator")
        yield


class AwsEnvironment:
    """A home directory without keys, in which every AWS service is a loopback mock."""

    def __init__(self, store, cleanup, monkeypatch, home):
        self.home, self.monkeypatch, self.url = home, monkeypatch, store.get_url()
        self.cleanup = cleanup
        self.tokens = TokenService(store.get_endpoint(), lifetime_seconds=3600)
        self.provider = cleanup.enter_context(MockServer(self.tokens.handle_provider_request))
        self.proxy = cleanup.enter_context(MockServer(self.tokens.handle_store_request))
        for service in ("STS", "SSO", "SSO_OIDC"):
            monkeypatch.setenv(f"AWS_ENDPOINT_URL_{service}", self.provider.endpoint)
        self.set_variables(
            HOME=home,
            PAILFS_LOG="trace",
            # A request that ignores its endpoint override ends at a closed loopback port.
            HTTPS_PROXY="http://127.0.0.1:0",
            AWS_ENDPOINT_URL=self.proxy.endpoint,
            AWS_EC2_METADATA_SERVICE_ENDPOINT=self.provider.endpoint,
        )
        for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "CONFIG_FILE"):
            monkeypatch.delenv(f"AWS_{name}")
        monkeypatch.delenv("AWS_SHARED_CREDENTIALS_FILE")

    def set_variables(self, **variables):
        for name, value in variables.items():
            self.monkeypatch.setenv(name, str(value))

    def write_file(self, name, text):
        path = self.home / ".aws" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def start_writer(self):
        return self.cleanup.enter_context(Mount(self.url, self.home / "writer", writer=True))

    def expect_error(self, expected_text):
        result = run_pailfs("status", self.url)
        assert result.returncode != 0
        assert expected_text in result.stderr
        self.assert_no_secret(result.stdout + result.stderr)
        return result.stderr

    def assert_no_secret(self, text):
        for secret in (SECRET_KEY, IDENTITY_TOKEN, "password-9c1", *self.tokens.expiry_by_token):
            assert secret not in text


@pytest.fixture
def aws(store, cleanup, monkeypatch, tmp_path):
    return AwsEnvironment(store, cleanup, monkeypatch, tmp_path)


def configure_assumed_role(aws, source_key="source-key"):
    aws.write_file("config", f"[default]\nrole_arn = {ROLE_ARN}\nsource_profile = source\n")
    keys = f"aws_access_key_id = {source_key}\naws_secret_access_key = password-9c1\n"
    aws.write_file("credentials", f"[source]\n{keys}")


def configure_web_identity(aws):
    token_path = aws.write_file("web-identity", IDENTITY_TOKEN)
    aws.set_variables(AWS_WEB_IDENTITY_TOKEN_FILE=token_path, AWS_ROLE_ARN=ROLE_ARN)


def configure_sso(aws, lifetime_seconds=3600):
    aws.write_file(
        "config",
        "[default]\nsso_session = team\nsso_account_id = 123456789012\nsso_role_name = pailfs\n"
        f"[sso-session team]\nsso_region = us-east-1\nsso_start_url = {aws.provider.endpoint}\n",
    )
    expiry = format_time(time.time() + lifetime_seconds)
    token = json.dumps({"accessToken": IDENTITY_TOKEN, "expiresAt": expiry})
    aws.write_file(f"sso/cache/{hashlib.sha1(b'team').hexdigest()}.json", token)


def configure_process(aws):
    script_path = aws.write_file(
        "process.py",
        f"""import http.client
connection = http.client.HTTPConnection("127.0.0.1", {aws.provider.server_port})
connection.request("GET", "/process", headers={{"authorization": "{IDENTITY_TOKEN}"}})
print(connection.getresponse().read().decode())""",
    )
    command = shlex.join([sys.executable, str(script_path)])
    aws.write_file("config", f"[default]\ncredential_process = {command}\n")


def configure_container(aws):
    aws.set_variables(
        AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{aws.provider.endpoint}/container",
        AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=aws.write_file("container", IDENTITY_TOKEN),
    )


def configure_instance_role(aws):
    """Enables the provider. AWS_EC2_METADATA_SERVICE_ENDPOINT is the loopback mock."""
    aws.set_variables(AWS_EC2_METADATA_DISABLED="false")


@pytest.mark.parametrize(
    "configure",
    [
        configure_assumed_role,
        configure_web_identity,
        configure_sso,
        configure_process,
        configure_container,
        configure_instance_role,
    ],
)
def test_provider_is_refreshed_before_expiry(aws, configure):
    configure(aws)
    aws.tokens.lifetime_seconds = 16
    mount = aws.start_writer()
    first_expiry = min(aws.tokens.expiry_by_token.values())
    while time.time() < first_expiry + 1:
        write_file(mount.latest / "file", b"content")
        time.sleep(0.1)
    assert aws.tokens.refused_count == 0
    assert 2 <= len(aws.tokens.accepted_tokens) <= len(aws.tokens.expiry_by_token) <= 4
    aws.assert_no_secret(mount.read_log() + json.dumps(mount.get_status()))


def test_sync_waits_through_a_provider_outage(aws):
    configure_container(aws)
    aws.tokens.lifetime_seconds = 6
    mount = aws.start_writer()
    aws.tokens.is_available = False
    wait_until(lambda: aws.tokens.refused_count and "cannot refresh" in mount.read_log())
    aws.tokens.is_available = True
    write_file(mount.latest / "file", b"content")
    assert mount.get_status()["state"] == "ok"
    aws.assert_no_secret(mount.read_log())


def test_rotated_credentials_file_is_read_again(aws):
    def rotate_token():
        aws.tokens.expiry_by_token.clear()
        token = aws.tokens.issue_credentials()["SessionToken"]
        aws.write_file("credentials", f"[default]\n{STATIC_KEYS}aws_session_token = {token}\n")

    rotate_token()
    mount = aws.start_writer()
    rotate_token()
    write_file(mount.latest / "file", b"content")
    assert len(aws.tokens.accepted_tokens) == 2


def test_named_profile_sets_keys_region_and_endpoint(aws, monkeypatch):
    token = aws.tokens.issue_credentials()["SessionToken"]
    # The closed port keeps the traffic on loopback if the profile's `services` is ignored.
    aws.write_file(
        "config",
        "[profile team]\nregion = eu-west-2\nendpoint_url = http://127.0.0.1:0\nservices = local\n"
        f"[services local]\ns3 =\n  endpoint_url = {aws.proxy.endpoint}\n",
    )
    aws.write_file("credentials", f"[team]\n{STATIC_KEYS}aws_session_token = {token}\n")
    aws.set_variables(AWS_PROFILE="team")
    monkeypatch.delenv("AWS_REGION")
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    aws.start_writer()
    assert "/eu-west-2/s3/" in aws.proxy.requests[0].headers["authorization"]


def test_static_keys_without_a_region_contact_no_provider(aws, monkeypatch):
    configure_instance_role(aws)
    monkeypatch.delenv("AWS_REGION")
    aws.set_variables(
        AWS_ACCESS_KEY_ID=ACCESS_KEY,
        AWS_SECRET_ACCESS_KEY=SECRET_KEY,
        AWS_SESSION_TOKEN=aws.tokens.issue_credentials()["SessionToken"],
    )
    aws.start_writer()
    assert aws.provider.requests == []


def test_no_credentials(aws):
    aws.expect_error("missing credentials: set AWS_ACCESS_KEY_ID")
    assert aws.provider.requests == aws.proxy.requests == []


def test_unknown_profile(aws):
    aws.write_file("credentials", f"[default]\n{STATIC_KEYS}")
    aws.set_variables(AWS_PROFILE="misspelled")
    aws.expect_error("misspelled")


def test_malformed_profile(aws):
    aws.write_file("credentials", f"[default]\naws_secret_access_key {SECRET_KEY}\n")
    aws.expect_error("credentials on line 2")


def test_refused_role(aws):
    configure_assumed_role(aws, source_key="other-key")
    aws.expect_error("AccessDenied")


def test_expired_sso_session(aws):
    configure_sso(aws, lifetime_seconds=-3600)
    aws.expect_error("expired")


def test_malformed_provider_reply_is_not_quoted(aws):
    configure_web_identity(aws)
    aws.provider.handle = lambda _: (200, {}, f"<SecretAccessKey>{SECRET_KEY}</SecretAccessKey>")
    aws.expect_error("cannot load the credentials")


def test_session_token_with_a_line_break(aws):
    aws.set_variables(
        AWS_ACCESS_KEY_ID=ACCESS_KEY,
        AWS_SECRET_ACCESS_KEY=SECRET_KEY,
        AWS_SESSION_TOKEN="password-9c1\nrest",
    )
    aws.expect_error("invalid credentials")


@pytest.mark.parametrize(
    "endpoint",
    ["http://user:password-9c1@127.0.0.1:0", "user:password-9c1@127.0.0.1:0", "127.0.0.1:0"],
)
def test_invalid_endpoint(aws, endpoint):
    aws.set_variables(AWS_ENDPOINT_URL=endpoint)
    aws.expect_error("invalid AWS_ENDPOINT_URL")


def test_password_in_a_provider_endpoint_is_not_quoted(aws):
    configure_web_identity(aws)
    aws.set_variables(AWS_ENDPOINT_URL_STS="http://user:password-9c1@127.0.0.1:0")
    aws.expect_error("cannot load the credentials")
