"""A malformed reply of the store fails only its own request."""

from e2e.support import wait_until
from extension.attachments import attach_volume, fetch_row
from testkit.aws_mocks import MockServer, forward_request

DELETE_REPLY = b"""<DeleteResult><Error><Key>unrequested</Key><Code>InternalError</Code>
    <Message>text</Message></Error></DeleteResult>"""


def test_writer_outlives_a_delete_reply_for_another_key(store, url, cleanup, monkeypatch, tmp_path):
    changed_replies = []

    def handle_request(request):
        status, headers, content = forward_request(request, store.get_endpoint())
        if "?delete" in request.path and b"/logs/" in request.body:
            changed_replies.append(content)
            content = DELETE_REPLY
        return status, headers, content

    proxy = cleanup.enter_context(MockServer(handle_request))
    monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    options = {"writer": True, "mount_options": ["--maintenance-interval=1s"]}
    writer = cleanup.enter_context(attach_volume(url, tmp_path / "cache", **options))
    for seed in range(3):
        rows = f"SELECT hash(range, {seed}) FROM range(400000)"
        writer.execute(f"CREATE OR REPLACE TABLE items AS {rows}; CHECKPOINT")
    wait_until(lambda: len(changed_replies) > 1)
    assert fetch_row(writer, "INSERT INTO items VALUES (1)") == (1,)
