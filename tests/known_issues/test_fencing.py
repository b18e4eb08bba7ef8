"""Open bugs of a process's record of its own writers."""

from contextlib import suppress

import duckdb

from e2e.commands import get_status
from e2e.support import read_bucket
from extension.attachments import attach_volume
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.store import Store

pytestmark = KNOWN_ISSUE


def test_fenced_process_fences_no_successor_after_20_takeovers_of_a_copy(
    store, url, start_python, monkeypatch, cleanup, tmp_path
):
    def attach_writer(target_store, **options):
        (tmp_path / "config").write_text(f"[default]\nendpoint_url = {target_store.get_endpoint()}")
        with monkeypatch.context() as patch:
            patch.delenv("AWS_ENDPOINT_URL")
            patch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
            name = "original" if target_store is store else "copy"
            return attach_volume(url, tmp_path / name, writer=True, **options)

    store.set_network(latency_ms=(0, 0))
    other_store = cleanup.enter_context(Store(latency_ms=(0, 0)))
    attach_writer(store).execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach_writer(store):
        for key, body in read_bucket(store).items():
            other_store.put_object(key, body)
        successor = start_python("""
            writer = pailfs.open_writer(url)
            print("open")
            input()
        """)
        assert successor.read_line() == "open"
    for copy_writer in [attach_writer(other_store, takeover=True) for _ in range(20)]:
        copy_writer.close()
    epoch = get_status(url)["epoch"]
    with suppress(duckdb.IOException):
        attach_writer(store).close()
    report_symptom_if(get_status(url)["epoch"] != epoch, "the successor is fenced")
