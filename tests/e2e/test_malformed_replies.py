"""A malformed reply of the store fails only its own request."""

import http.client
import http.server
import threading
from urllib.parse import urlsplit

from e2e.support import wait_until
from extension.attachments import attach_volume, fetch_row

DELETE_REPLY = b"""<DeleteResult><Error><Key>unrequested</Key><Code>InternalError</Code>
    <Message>text</Message></Error></DeleteResult>"""


def test_writer_outlives_a_delete_reply_for_another_key(store, url, cleanup, monkeypatch, tmp_path):
    endpoint, changed_replies = urlsplit(store.get_endpoint()), []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = http.client.HTTPConnection(endpoint.netloc)
            upstream.request(self.command, self.path, body, dict(self.headers))
            reply = upstream.getresponse()
            content = reply.read()
            if "?delete" in self.path and b"/logs/" in body:
                changed_replies.append(content)
                content = DELETE_REPLY
            self.send_response_only(reply.status)
            headers = {name.lower(): value for name, value in reply.headers.items()}
            headers.pop("transfer-encoding", None)
            headers |= {"connection": "close", "content-length": len(content)}
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

    monkeypatch.setattr(http.server.ThreadingHTTPServer, "request_queue_size", 128)
    server = cleanup.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cleanup.callback(server.shutdown)
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    options = {"writer": True, "mount_options": ["--maintenance-interval=1s"]}
    writer = cleanup.enter_context(attach_volume(url, tmp_path / "cache", **options))
    for seed in range(3):
        rows = f"SELECT hash(range, {seed}) FROM range(400000)"
        writer.execute(f"CREATE OR REPLACE TABLE items AS {rows}; CHECKPOINT")
    wait_until(lambda: len(changed_replies) > 1)
    assert fetch_row(writer, "INSERT INTO items VALUES (1)") == (1,)
