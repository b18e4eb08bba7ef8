"""Loopback mocks of the AWS credential services, and a proxy in front of the store."""

import json
import secrets
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import TCPServer
from typing import Any
from urllib.parse import parse_qs, urlsplit

from testkit.store_processes import ACCESS_KEY, SECRET_KEY, generate_loopback_host

# The token that a client must present to obtain credentials.
IDENTITY_TOKEN = "identity-token-7f3a"


@dataclass
class Request:
    """One HTTP request. The header names are in lower case."""

    method: str
    path: str
    headers: dict[str, str]
    body: bytes


# The status, the headers and the body.
Reply = tuple[int, Mapping[str, object], str | bytes]


class MockServer(ThreadingHTTPServer):
    """Answers each request with `handle(request)`, and keeps it in `requests`."""

    request_queue_size = 1024

    def __init__(self, handle: Callable[[Request], Reply]) -> None:
        self.host = generate_loopback_host()
        super().__init__((self.host, 0), _MockHandler)
        self.handle = handle
        self.requests: list[Request] = []
        self.endpoint = f"http://{self.host}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def server_bind(self) -> None:
        """Omits the reverse DNS query of `HTTPServer.server_bind`."""
        TCPServer.server_bind(self)

    def __exit__(self, *exception_info: Any) -> None:
        self.shutdown()
        super().__exit__(*exception_info)


class _MockHandler(BaseHTTPRequestHandler):
    server: MockServer
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        headers = {name.lower(): value for name, value in self.headers.items()}
        request = Request(self.command, self.path, headers, body)
        self.server.requests.append(request)
        status, reply_headers, content = self.server.handle(request)
        body = content.encode() if isinstance(content, str) else content
        with suppress(ConnectionError):
            self.send_response_only(status)
            for name, value in {**reply_headers, "content-length": len(body)}.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = answer_request


def forward_request(request: Request, endpoint: str) -> Reply:
    """Sends `request` unchanged, so that the store at `endpoint` verifies its signature."""
    connection = HTTPConnection(urlsplit(endpoint).netloc)
    try:
        connection.request(request.method, request.path, request.body, request.headers)
        reply = connection.getresponse()
        headers = {name.lower(): value for name, value in reply.getheaders()}
        headers.pop("transfer-encoding", None)
        return reply.status, headers, reply.read()
    finally:
        connection.close()


def build_s3_error(
    status: int, code: str, detail: str = "", headers: Mapping[str, str] | None = None
) -> Reply:
    """Returns an error reply in S3's XML format. `detail` is further XML."""
    return status, headers or {}, f"<Error><Code>{code}</Code>{detail}</Error>"


def format_time(seconds: float) -> str:
    """Formats a Unix time as the credential services do."""
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class TokenService:
    """Issues session tokens as STS, SSO, the container agent and the instance metadata do."""

    def __init__(self, store_endpoint: str, lifetime_seconds: float) -> None:
        self.store_endpoint = store_endpoint
        self.lifetime_seconds = lifetime_seconds
        self.is_available = True
        self.expiry_by_token: dict[str, int] = {}
        self.accepted_tokens: set[str] = set()
        self.refused_count = 0

    def handle_store_request(self, request: Request) -> Reply:
        """Forwards `request` to the store if its session token is valid."""
        token = request.headers.get("x-amz-security-token", "")
        if time.time() >= self.expiry_by_token.get(token, 0):
            self.refused_count += 1
            # S3 echoes the token in this reply.
            return build_s3_error(400, "ExpiredToken", f"<Token-0>{token}</Token-0>")
        self.accepted_tokens.add(token)
        return forward_request(request, self.store_endpoint)

    def issue_credentials(self) -> dict[str, str]:
        """Returns the store's keys with a new session token."""
        token, expiry = secrets.token_hex(), int(time.time() + self.lifetime_seconds)
        self.expiry_by_token[token] = expiry
        return {
            "AccessKeyId": ACCESS_KEY,
            "SecretAccessKey": SECRET_KEY,
            "SessionToken": token,
            "Expiration": format_time(expiry),
        }

    def handle_provider_request(self, request: Request) -> Reply:
        """Answers as the credential service that the path of `request` belongs to."""
        path, headers = urlsplit(request.path).path, request.headers
        if not self.is_available:
            return 500, {}, ""
        if path == "/":
            return self._handle_sts_request(request)
        if path == "/latest/api/token":
            return 200, {"x-aws-ec2-metadata-token-ttl-seconds": 21600}, IDENTITY_TOKEN
        if IDENTITY_TOKEN not in headers.values():
            return 401, {}, ""
        if path.endswith("/security-credentials/"):
            return 200, {}, "instance-role"
        fields = self.issue_credentials()
        if path == "/federation/credentials":
            role: dict[str, object] = {
                name[0].lower() + name[1:]: value for name, value in fields.items()
            }
            role["expiration"] = self.expiry_by_token[fields["SessionToken"]] * 1000
            return 200, {}, json.dumps({"roleCredentials": role})
        if path == "/process":
            return 200, {}, json.dumps({"Version": 1, **fields})
        fields["Token"] = fields.pop("SessionToken")
        return 200, {}, json.dumps({"Code": "Success", **fields})

    def _handle_sts_request(self, request: Request) -> Reply:
        form = parse_qs(request.body.decode())
        is_signed = "Credential=source-key/" in request.headers.get("authorization", "")
        if not is_signed and form.get("WebIdentityToken") != [IDENTITY_TOKEN]:
            error = "<Error><Code>AccessDenied</Code><Message>Not authorized</Message></Error>"
            return 403, {}, f"<ErrorResponse>{error}</ErrorResponse>"
        action = form["Action"][0]
        fields = "".join(f"<{k}>{v}</{k}>" for k, v in self.issue_credentials().items())
        result = f"<{action}Result><Credentials>{fields}</Credentials></{action}Result>"
        return 200, {}, f"<{action}Response>{result}</{action}Response>"
