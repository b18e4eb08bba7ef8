"""DuckDB's CLI destroys its shell, to which its log prints, before a reader's thread has ended."""

import subprocess
import sysconfig
from pathlib import Path

import pytest

from clients.test_recipes import URL, install_extension  # noqa: F401
from e2e.conftest import cleanup, open_writer, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401

TIMEOUT_SECONDS = 60


@pytest.mark.static
def test_cli_exits_normally_during_an_advance(store, open_writer, cleanup, monkeypatch, tmp_path):  # noqa: F811
    writer = open_writer(URL).execute("CREATE TABLE items (id INT)")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("cli"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cli-cache"))
    program = Path(sysconfig.get_path("scripts"), "duckdb")
    command = [program, "-csv", "-noheader", "-unsigned", f"pailfs:{URL}"]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cleanup.enter_context(client)
    cleanup.callback(client.kill)
    print("SELECT count(*) FROM items;", file=client.stdin, flush=True)
    assert client.stdout.readline() == "0\n"
    with store.add_rule("pause", client="cli", method="GET", key_contains="logs/") as rule:
        writer.execute("CREATE TABLE hashes AS SELECT hash(range) FROM range(1e6::INT); CHECKPOINT")
        rule.wait_until_triggered()
        # The daemon's own reads can trigger the rule before the advance has begun.
        wait = f"SELECT pailfs_wait_for_version(current_database(), {writer.version});"
        print(f"SET max_execution_time = 2000;\n{wait}\nSELECT 1;", file=client.stdin, flush=True)
        assert client.stdout.readline() == "1\n"
        client.stdin.close()
        # 1 reports the failed statement.
        assert client.wait(TIMEOUT_SECONDS) == 1
