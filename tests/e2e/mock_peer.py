"""A peer on loopback whose replies a test chooses, and which can send raw requests to a daemon."""

import hashlib
import json
import socket
import ssl
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CHUNK_PATH_PREFIX = "/v1/chunks/"


class PeerServer(ThreadingHTTPServer):
    # The default of 5 drops concurrent connections, whose retransmission takes 1 s.
    request_queue_size = 1024


class MockPeer:
    """Answers probes, and calls `send_chunk(handler)` for each chunk request."""

    def __init__(self, directory, send_chunk):
        directory.mkdir()
        self.files = (directory / "certificate.pem", directory / "key.pem")
        command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=mock"]
        command += ["-out", self.files[0], "-keyout", self.files[1]]
        subprocess.run(command, check=True, capture_output=True)
        certificate = ssl.PEM_cert_to_DER_cert(self.files[0].read_text())
        self.fingerprint = hashlib.sha256(certificate).hexdigest()
        self.chunk_paths = []
        self.probe_count = 0
        self.volume_tags = set()
        self.noticed_versions = []
        self.server = PeerServer(("127.0.0.1", 0), self._define_handler(send_chunk))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*self.files)
        self.server.socket = context.wrap_socket(
            self.server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=self.server.serve_forever, args=(0.02,), daemon=True).start()

    def _define_handler(self, send_chunk):
        peer = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self):
                with suppress(OSError):
                    super().handle()

            def do_GET(self):
                peer.volume_tags.add(self.headers["pailfs-volume"])
                if self.path.startswith(CHUNK_PATH_PREFIX):
                    peer.chunk_paths.append(self.path)
                    send_chunk(self)
                else:
                    peer.probe_count += 1
                    if version := self.path.partition("?version=")[2]:
                        peer.noticed_versions.append(int(version, 16))
                    send_reply(self, 200, b"")

            def log_message(self, *arguments):
                pass

        return Handler

    def write_record(self, store, prefix="volume/peers/default", fingerprint=None):
        """Makes the mock a member of the group whose records are under `prefix`."""
        record = {
            "address": f"127.0.0.1:{self.server.server_port}",
            "is_owner": True,
            "lifetime_seconds": 900,
        }
        store.put_object(f"{prefix}/{fingerprint or self.fingerprint}", json.dumps(record).encode())

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.server.shutdown()
        self.server.server_close()


def send_reply(handler, status_code, body, content_length=None):
    handler.send_response(status_code)
    handler.send_header("Content-Length", str(content_length or len(body)))
    handler.end_headers()
    handler.wfile.write(body)


def exchange_bytes(address, request, certificate_files=None, uses_tls=True):
    """Sends `request`, and returns all that arrives until the daemon closes the connection."""
    host, port = address.split(":")
    assert host == "127.0.0.1"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate_files:
        context.load_cert_chain(*certificate_files)
    reply = b""
    with (
        socket.create_connection((host, int(port)), timeout=30) as plain,
        suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(plain) if uses_tls else plain as connection,
    ):
        connection.sendall(request)
        while data := connection.recv(1 << 20):
            reply += data
    return reply
