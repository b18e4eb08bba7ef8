"""DuckDB's CLI discards an interrupted statement's error, but shows a commit's outcome."""

import os
import pty
import select
import signal
import subprocess
import sysconfig
from pathlib import Path

import pytest

from clients.test_recipes import URL, install_extension  # noqa: F401
from e2e.conftest import cleanup, open_writer, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401

TIMEOUT_SECONDS = 60


@pytest.mark.static
def test_cli_shows_the_outcome_of_an_interrupted_commit(store, open_writer, cleanup):  # noqa: F811
    def wait_for_output(expected_text):
        output = b""
        while expected_text not in output:
            assert select.select([controller], [], [], TIMEOUT_SECONDS)[0], output
            output += os.read(controller, 65536)

    open_writer(URL).execute("CREATE TABLE items (id INT)").close()
    controller, terminal = pty.openpty()
    for descriptor in (controller, terminal):
        cleanup.callback(os.close, descriptor)
    client = subprocess.Popen(
        [Path(sysconfig.get_path("scripts"), "duckdb"), "-unsigned", f"pailfs:{URL}?writer=true"],
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
        env=os.environ | {"TERM": "dumb"},
        # The program is a launcher, and the CLI its child.
        start_new_session=True,
    )
    cleanup.enter_context(client)
    cleanup.callback(os.killpg, client.pid, signal.SIGKILL)
    wait_for_output(b" D ")
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        os.write(controller, b"INSERT INTO items VALUES (1);\r")
        rule.wait_until_triggered()
        os.killpg(client.pid, signal.SIGINT)
        wait_for_output(b"the outcome of the commit is unknown")
