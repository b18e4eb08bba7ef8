"""TLS, and the proxy variables."""

import base64
import os
import select
import socket
import socketserver
import ssl
import subprocess
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

from e2e.commands import export_files, import_generated_file, run_expecting_error
from testkit.store_processes import generate_loopback_host

# A process of another test can still connect to a port that 127.0.0.1 has reassigned.
SERVER_HOST = generate_loopback_host()
PROXY_AUTHORIZATION = b"basic " + base64.b64encode(b"user:password").lower()


def relay_bytes(client, address, first_bytes=b""):
    with socket.create_connection(address) as server, suppress(OSError):
        server.sendall(first_bytes)
        while True:
            for source in select.select([client, server], [], [])[0]:
                if not (data := source.recv(1 << 16)):
                    return
                (server if source is client else client).sendall(data)


@pytest.fixture
def start_server(cleanup):
    """Runs `handle_connection` for each connection to the returned (host, port)."""

    def start(handle_connection):
        server = socketserver.ThreadingTCPServer(
            (SERVER_HOST, 0), lambda client, *_: handle_connection(client), bind_and_activate=False
        )
        server.daemon_threads, server.request_queue_size = True, 128
        server.server_bind()
        server.server_activate()
        cleanup.enter_context(server)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cleanup.callback(server.shutdown)
        return server.server_address

    return start


def create_certificate(path):
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store"]
    command += ["-addext", f"subjectAltName=IP:{SERVER_HOST}"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    command += ["-keyout", path.with_suffix(".key"), "-out", path]
    subprocess.run(command, check=True, capture_output=True)
    return path


@pytest.fixture
def store_address(store, monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    endpoint = urlsplit(store.get_endpoint())
    return endpoint.hostname, endpoint.port


@pytest.fixture
def tls_address(store_address, start_server, monkeypatch, tmp_path):
    """Makes a TLS server in front of the store the endpoint, and trusts its certificate."""
    certificate = create_certificate(tmp_path / "store.pem")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, certificate.with_suffix(".key"))

    def handle_connection(client):
        with suppress(OSError), context.wrap_socket(client, server_side=True) as decrypted:
            relay_bytes(decrypted, store_address)

    host, port = start_server(handle_connection)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://{host}:{port}")
    monkeypatch.setenv("SSL_CERT_FILE", str(certificate))
    return host, port


def check_round_trip(url, directory):
    content = import_generated_file(url, directory, 40)
    assert export_files(url, directory / "export") == {"x.duckdb": content}


def test_https_endpoint_needs_a_trusted_certificate(tls_address, url, monkeypatch, tmp_path):
    check_round_trip(url, tmp_path)
    monkeypatch.setenv("SSL_CERT_FILE", str(create_certificate(tmp_path / "other.pem")))
    assert "certificate" in run_expecting_error("status", url)


def test_ca_bundle_replaces_the_systems_certificates(tls_address, url, monkeypatch, tmp_path):
    other_certificate = str(create_certificate(tmp_path / "other.pem"))
    monkeypatch.setenv("AWS_CA_BUNDLE", other_certificate)
    assert "certificate" in run_expecting_error("status", url)
    monkeypatch.setenv("AWS_CA_BUNDLE", os.devnull)
    assert "invalid AWS_CA_BUNDLE" in run_expecting_error("status", url)
    monkeypatch.setenv("AWS_CA_BUNDLE", os.environ["SSL_CERT_FILE"])
    monkeypatch.setenv("SSL_CERT_FILE", other_certificate)
    check_round_trip(url, tmp_path)


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_requests_pass_through_the_proxy(request, start_server, url, monkeypatch, tmp_path, scheme):
    host, port = request.getfixturevalue("tls_address" if scheme == "https" else "store_address")
    request_heads = []

    def handle_connection(client):
        head = client.recv(1 << 16)
        request_heads.append(head.lower())
        if head.startswith(b"CONNECT"):
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            head = b""
        relay_bytes(client, (host, port), head)

    proxy_url = f"http://user:password@{SERVER_HOST}:{start_server(handle_connection)[1]}"
    monkeypatch.setenv(f"{scheme.upper()}_PROXY", proxy_url)
    check_round_trip(url, tmp_path)
    target = f"connect {host}:{port} " if scheme == "https" else f" http://{host}:{port}/"
    assert any(request_heads)
    for head in filter(None, request_heads):
        assert target.encode() in head and PROXY_AUTHORIZATION in head
