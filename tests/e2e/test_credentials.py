"""Every credential provider, against loopback mocks: loading, refreshing and error messages."""

import hashlib
import json
import time

import pytest

from e2e.support import wait_until, write_file
from testkit.aws_home import (
    PROVIDER_CONFIGURATORS,
    ROLE_ARN,
    SOURCE_SECRET_KEY,
    AwsHome,
    configure_assumed_role,
    configure_container,
    configure_instance_role,
    configure_sso,
    configure_web_identity,
)
from testkit.aws_mocks import IDENTITY_TOKEN, MockServer
from testkit.mount import Mount, run_pailfs
from testkit.store_processes import ACCESS_KEY, SECRET_KEY

STATIC_KEYS = f"aws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"

# MinIO accepts only the session tokens that it issued.
pytestmark = pytest.mark.emulator_only


class AwsEnvironment(AwsHome):
    """An `AwsHome` whose variables are set in this process."""

    def __init__(self, store, cleanup, monkeypatch, home):
        self.monkeypatch, self.url, self.cleanup = monkeypatch, store.get_url(), cleanup
        super().__init__(home, store.get_endpoint(), cleanup)
        for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY", "CONFIG_FILE"):
            monkeypatch.delenv(f"AWS_{name}")
        monkeypatch.delenv("AWS_SHARED_CREDENTIALS_FILE")

    def set_variables(self, **variables):
        for name, value in variables.items():
            self.monkeypatch.setenv(name, str(value))

    def start_writer(self):
        return self.cleanup.enter_context(Mount(self.url, self.home / "writer", writer=True))

    def expect_error(self, expected_text):
        result = run_pailfs("status", self.url)
        assert result.returncode != 0
        assert expected_text in result.stderr
        self.assert_no_secret(result.stdout + result.stderr)
        return result.stderr

    def assert_no_secret(self, text):
        assert self.find_secrets(text) == []


@pytest.fixture
def aws(store, cleanup, monkeypatch, tmp_path):
    return AwsEnvironment(store, cleanup, monkeypatch, tmp_path)


@pytest.mark.parametrize("configure", PROVIDER_CONFIGURATORS)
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


@pytest.mark.parametrize("source", ["source_profile", "web_identity", "sso", "instance_role"])
def test_exclusive_profile_sends_nothing_to_the_endpoints_of_the_variables(aws, cleanup, source):
    role = f"[default]\nrole_arn = {ROLE_ARN}\n"
    if source == "source_profile":
        configure_assumed_role(aws)
    elif source == "web_identity":
        token_path = aws.write_file("token", IDENTITY_TOKEN)
        aws.write_file("config", f"{role}web_identity_token_file = {token_path}\n")
    elif source == "sso":
        configure_sso(aws)
    else:
        configure_instance_role(aws)
        aws.write_file("config", f"{role}credential_source = Ec2InstanceMetadata\n")
    settings = f"[default]\nendpoint_url = {aws.provider.endpoint}\nservices = local\n"
    services = f"[services local]\ns3 =\n  endpoint_url = {aws.proxy.endpoint}\n"
    config = (aws.home / ".aws/config").read_text()
    aws.write_file("config", config.replace("[default]\n", settings) + services)
    other_store = cleanup.enter_context(MockServer(lambda request: (400, {}, "")))
    names = [f"AWS_ENDPOINT_URL{suffix}" for suffix in ["", "_STS", "_SSO", "_SSO_OIDC"]]
    aws.set_variables(PAILFS_PROFILE="default", **dict.fromkeys(names, other_store.endpoint))
    if source == "instance_role":
        # The mock lets only `source-key` assume the role.
        aws.expect_error("Not authorized")
    else:
        aws.start_writer()
    assert other_store.requests == []


def test_exclusive_profile_without_keys_uses_no_other_provider(aws):
    configure_container(aws)
    configure_instance_role(aws)
    aws.write_file("config", f"[default]\nendpoint_url = {aws.proxy.endpoint}\n")
    aws.set_variables(PAILFS_PROFILE="default", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b")
    aws.expect_error("missing credentials")
    assert aws.provider.requests == aws.proxy.requests == []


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


def test_profile_from_aws_login(aws):
    session = "arn:aws:iam::123456789012:user/pailfs"
    aws.write_file("config", f"[default]\nlogin_session = {session}\n")
    fields = aws.tokens.issue_credentials()
    keys = {name[0].lower() + name[1:]: value for name, value in fields.items()}
    keys |= {"accountId": "123456789012", "expiresAt": keys.pop("expiration")}
    token = {"accessToken": keys, "refreshToken": "unused", "clientId": "id", "dpopKey": "unused"}
    file_name = hashlib.sha256(session.encode()).hexdigest()
    aws.write_file(f"login/cache/{file_name}.json", json.dumps(token))
    write_file(aws.start_writer().latest / "file", b"content")
    assert aws.tokens.accepted_tokens == {fields["SessionToken"]}


def test_no_credentials(aws):
    aws.expect_error("missing credentials: set AWS_ACCESS_KEY_ID")
    assert aws.provider.requests == aws.proxy.requests == []


def test_unknown_profile(aws):
    aws.write_file("credentials", f"[default]\n{STATIC_KEYS}")
    aws.set_variables(AWS_PROFILE="misspelled")
    aws.expect_error("misspelled")


def test_unknown_profile_without_configuration_files(aws):
    aws.set_variables(AWS_PROFILE="misspelled")
    aws.expect_error('invalid AWS_PROFILE "misspelled"')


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
        AWS_SESSION_TOKEN=f"{SOURCE_SECRET_KEY}\nrest",
    )
    aws.expect_error("invalid credentials")


@pytest.mark.parametrize(
    "endpoint",
    [
        f"http://user:{SOURCE_SECRET_KEY}@127.0.0.1:0",
        f"user:{SOURCE_SECRET_KEY}@127.0.0.1:0",
        "127.0.0.1:0",
    ],
)
def test_invalid_endpoint(aws, endpoint):
    aws.set_variables(AWS_ENDPOINT_URL=endpoint)
    aws.expect_error("invalid AWS_ENDPOINT_URL")


def test_password_in_a_provider_endpoint_is_not_quoted(aws):
    configure_web_identity(aws)
    aws.set_variables(AWS_ENDPOINT_URL_STS=f"http://user:{SOURCE_SECRET_KEY}@127.0.0.1:0")
    aws.expect_error("cannot load the credentials")
