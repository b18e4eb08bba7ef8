"""DuckDB's CLI destroys its shell, to which its log prints, before a reader's thread has ended."""

import subprocess
import sysconfig
from pathlib import Path

import pytest

from clients.test_recipes import install_extension  # noqa: F401
from e2e.conftest import cleanup, open_writer, store, url  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401
from extension.attachments import CREATE_KEYS
from extension.test_fault_replays import block_replay

TIMEOUT_SECONDS = 60


@pytest.mark.static
def test_cli_exits_normally_during_an_advance(
    store,  # noqa: F811
    url,  # noqa: F811
    open_writer,  # noqa: F811
    cleanup,  # noqa: F811
    monkeypatch,
    tmp_path,
):
    writer = open_writer().execute(CREATE_KEYS)
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cli-cache"))
    program = Path(sysconfig.get_path("scripts"), "duckdb")
    command = [program, "-csv", "-noheader", "-unsigned", f"pailfs:{url}"]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cleanup.enter_context(client)
    cleanup.callback(client.kill)
    print("SELECT count(*) FROM commits;", file=client.stdin, flush=True)
    assert client.stdout.readline() == "1\n"
    with block_replay(store, writer):
        # The daemon's own reads can trigger the rule before the advance has begun.
        wait = f"SELECT pailfs_wait_for_version(current_database(), {writer.version});"
        print(f"SET max_execution_time = 2000;\n{wait}\nSELECT 0;", file=client.stdin, flush=True)
        assert client.stdout.readline() == "0\n"
        client.stdin.close()
        # 1 reports the failed statement.
        assert client.wait(TIMEOUT_SECONDS) == 1
