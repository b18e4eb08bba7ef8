"""Opens that fence a live writer, although they should fail."""

from contextlib import suppress

import duckdb

from extension.attachments import attach_volume
from known_issues.symptoms import KNOWN_ISSUE, check_result
from testkit.store import Store

pytestmark = KNOWN_ISSUE


def test_fenced_process_fences_no_successor_after_it_opens_a_copy_in_another_store(
    store, url, attach, start_python, monkeypatch, tmp_path
):
    """The copy has the source's URL and writer id, so its fence hides that writer's record."""
    attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach("writer", writer=True), Store(latency_ms=(0, 0)) as other_store:
        for key in store.list_objects():
            other_store.put_object(key, store.get_object(key))
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", other_store.get_endpoint("writer"))
            attach_volume(url, tmp_path / "copy", writer=True).close()
        successor = start_python("""
            writer = pailfs.open_writer(url)
            print("open")
            input()
            try:
                writer.execute("INSERT INTO items VALUES (1)")
                print("committed")
            except pailfs.FencedError:
                print("fenced")
        """)
        assert successor.read_line() == "open"
    # The client `other` has another endpoint for the same store.
    with suppress(duckdb.Error):
        attach("other", writer=True)
    successor.send_line()
    check_result(successor.read_line(), expected="committed", symptom="fenced")
