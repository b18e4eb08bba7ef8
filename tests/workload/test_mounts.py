"""The workload in plain SQL, on real mounts."""

from testkit.mount import Mount
from testkit.store import Store
from zinfandel.checker import find_wrong_answers
from zinfandel.dashboards import DASHBOARDS
from zinfandel.process import ProcessGroup
from zinfandel.workload import DATABASE_FILE_NAME


def test_reader_follows_a_writer_across_checkpoints(tmp_path):
    with Store(latency_ms=(0, 5)) as store:
        url, environment = store.get_url(), store.get_environment()
        with (
            Mount(url, tmp_path / "writer", writer=True, environment=environment) as writer_mount,
            Mount(url, tmp_path / "reader", environment=environment) as reader_mount,
            ProcessGroup(tmp_path) as group,
        ):
            write = ["write", writer_mount.latest / DATABASE_FILE_NAME, "--set=threads=2"]
            group.start_process("ingest", [*write, "--commit-interval=0.3", "--checkpoint-every=4"])
            read = ["read", reader_mount.latest / DATABASE_FILE_NAME, "--set=threads=2"]
            read += ["--open-timeout=60", "--rate=10", "--mix", ",".join(DASHBOARDS)]
            reader = group.start_process("dashboard", read)
            opened = reader.wait_for_record("open")
            last_commit = opened["commit_number"] + 12
            reader.wait_for_record("query", lambda query: query["commit_number"] >= last_commit)
    records = group.read_records()
    assert opened["mount_pid"] == reader_mount.process.pid
    assert [item for item in records if item.get("error") and item["type"] != "open"] == []
    assert find_wrong_answers(records) == []
