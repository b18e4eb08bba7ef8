"""Stock DuckDB under load on mounts without `--accept-duckdb-faults`."""

import signal

WITHOUT_WAL = ("--set=checkpoint_threshold=0B", "--set=auto_checkpoint_skip_wal_threshold=0")


def list_errors(process):
    return [record["error"] for record in process.read_records() if record.get("error")]


def test_takeover_and_killed_mount_lose_no_commit(cluster):
    def start_writer(name, *arguments):
        mount = cluster.start_mount(name, writer=True, accepts_duckdb_faults=False)
        return cluster.start_writer(name, "--commit-interval=0.3", *arguments, mount=mount)

    def expect_sigkill(ingest):
        assert ingest.process.process.wait(120) == -signal.SIGKILL
        assert list_errors(ingest.process) == []

    first = start_writer("first", "--commits=1")
    first.process.wait_for_success()
    mount = cluster.start_mount("sql", accepts_duckdb_faults=False)
    stock_reader = cluster.start_reader("sql", "--rate=1", mount=mount)
    api_reader = cluster.start_reader("api")

    # The workload updates a string after an insert, so the reader's mount applies its WALs.
    fenced = cluster.start_writer("fenced", mount=first.mount)
    cluster.wait_for_progress(fenced, [stock_reader, api_reader])
    killed = start_writer("killed")
    expect_sigkill(fenced)
    assert fenced.mount.get_status()["state"] == "fenced"
    cluster.wait_for_progress(killed)

    with cluster.store.add_rule("pause", client="killed", method="PUT") as rule:
        rule.wait_until_triggered()
        killed.mount.kill()
        expect_sigkill(killed)
        successor = start_writer("successor", *WITHOUT_WAL)
    cluster.wait_for_progress(successor, [stock_reader, api_reader])

    cluster.wait_for_progress(successor, [stock_reader, api_reader])
    assert list_errors(stock_reader) == []
    cluster.check_promises()
