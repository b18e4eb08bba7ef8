"""Configures each credential provider of the AWS SDK, with loopback mocks as its services."""

import hashlib
import json
import shlex
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from testkit.aws_mocks import IDENTITY_TOKEN, MockServer, TokenService, format_time
from testkit.store_processes import SECRET_KEY

ROLE_ARN = "arn:aws:iam::123456789012:role/pailfs"
SOURCE_SECRET_KEY = "password-9c1"


class AwsHome:
    """A home directory without keys, in which every AWS service is a loopback mock.

    A process uses it with `variables`, and without static keys or other profile files.
    """

    def __init__(self, home: Path, store_endpoint: str, cleanup: ExitStack) -> None:
        self.home = home
        self.tokens = TokenService(store_endpoint, lifetime_seconds=3600)
        self.provider = cleanup.enter_context(MockServer(self.tokens.handle_provider_request))
        self.proxy = cleanup.enter_context(MockServer(self.tokens.handle_store_request))
        self.variables: dict[str, str] = {}
        self.set_variables(
            HOME=home,
            PAILFS_LOG="trace",
            # A request that ignores its endpoint override ends at a closed loopback port.
            HTTPS_PROXY="http://127.0.0.1:0",
            AWS_ENDPOINT_URL=self.proxy.endpoint,
            AWS_ENDPOINT_URL_STS=self.provider.endpoint,
            AWS_ENDPOINT_URL_SSO=self.provider.endpoint,
            AWS_ENDPOINT_URL_SSO_OIDC=self.provider.endpoint,
            AWS_EC2_METADATA_SERVICE_ENDPOINT=self.provider.endpoint,
        )

    def set_variables(self, **variables: object) -> None:
        """Adds to `variables`."""
        self.variables |= {name: str(value) for name, value in variables.items()}

    def write_file(self, name: str, text: str) -> Path:
        """Writes `~/.aws/NAME`, and returns its path."""
        path = self.home / ".aws" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def find_secrets(self, text: str) -> list[str]:
        """Returns the secret keys and tokens that occur in `text`."""
        secrets = (SECRET_KEY, IDENTITY_TOKEN, SOURCE_SECRET_KEY, *self.tokens.expiry_by_token)
        return [secret for secret in secrets if secret in text]


def configure_assumed_role(aws: AwsHome, source_key: str = "source-key") -> None:
    """Writes a profile with `role_arn`. The mock refuses any other `source_key`."""
    aws.write_file("config", f"[default]\nrole_arn = {ROLE_ARN}\nsource_profile = source\n")
    keys = f"aws_access_key_id = {source_key}\naws_secret_access_key = {SOURCE_SECRET_KEY}\n"
    aws.write_file("credentials", f"[source]\n{keys}")


def configure_web_identity(aws: AwsHome) -> None:
    """Sets the variables that EKS sets."""
    token_path = aws.write_file("web-identity", IDENTITY_TOKEN)
    aws.set_variables(AWS_WEB_IDENTITY_TOKEN_FILE=token_path, AWS_ROLE_ARN=ROLE_ARN)


def configure_sso(aws: AwsHome, lifetime_seconds: float = 3600) -> None:
    """Writes a profile with `sso_session`, and a login that expires after `lifetime_seconds`."""
    aws.write_file(
        "config",
        "[default]\nsso_session = team\nsso_account_id = 123456789012\nsso_role_name = pailfs\n"
        f"[sso-session team]\nsso_region = us-east-1\nsso_start_url = {aws.provider.endpoint}\n",
    )
    expiry = format_time(time.time() + lifetime_seconds)
    token = json.dumps({"accessToken": IDENTITY_TOKEN, "expiresAt": expiry})
    aws.write_file(f"sso/cache/{hashlib.sha1(b'team').hexdigest()}.json", token)


def configure_process(aws: AwsHome) -> None:
    """Writes a profile with a `credential_process` that asks the mock."""
    script_path = aws.write_file(
        "process.py",
        f"""import http.client
connection = http.client.HTTPConnection(*{aws.provider.server_address!r})
connection.request("GET", "/process", headers={{"authorization": "{IDENTITY_TOKEN}"}})
print(connection.getresponse().read().decode())""",
    )
    command = shlex.join([sys.executable, str(script_path)])
    aws.write_file("config", f"[default]\ncredential_process = {command}\n")


def configure_container(aws: AwsHome) -> None:
    """Sets the variables that EKS Pod Identity sets."""
    aws.set_variables(
        AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{aws.provider.endpoint}/container",
        AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=aws.write_file("container", IDENTITY_TOKEN),
    )


def configure_instance_role(aws: AwsHome) -> None:
    """Enables the provider. AWS_EC2_METADATA_SERVICE_ENDPOINT is the loopback mock."""
    aws.set_variables(AWS_EC2_METADATA_DISABLED="false")


PROVIDER_CONFIGURATORS: tuple[Callable[[AwsHome], None], ...] = (
    configure_assumed_role,
    configure_web_identity,
    configure_sso,
    configure_process,
    configure_container,
    configure_instance_role,
)
