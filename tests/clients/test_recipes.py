"""Each recipe of docs/sql.md opens a volume by its path, and follows the writer."""

import json
import os
import re
import shlex
import subprocess
import sysconfig
from pathlib import Path

import pytest

from e2e.commands import run_program
from e2e.conftest import cleanup, open_reader, open_writer, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401
from e2e.support import count_rows, wait_until
from testkit.mount import REPOSITORY_ROOT

URL = "s3://bucket/shipments"
CLIENT_PROGRAMS = REPOSITORY_ROOT / ".tools/clients/bin"
PYTHON_LOOP = """
import sys
for _ in sys.stdin:
    print(count_shipments(), flush=True)
"""
NODE_LOOP = """
import { createInterface } from "node:readline";
for await (const _ of createInterface({ input: process.stdin })) {
  console.log(`${await countShipments()}`);
}
"""
# The pool is first-in, first-out, so consecutive requests then use different connections.
FILL_POOL = """
with engine.connect(), engine.connect(), engine.connect():
    pass
assert engine.pool.checkedin() == 3
"""


def read_recipe(heading, page="sql.md"):
    """Returns the first code block below `heading`."""
    text = (REPOSITORY_ROOT / "docs" / page).read_text()
    return re.search(rf"^#+ {re.escape(heading)}\n.*?```\w+\n(.*?)```", text, re.S | re.M)[1]


@pytest.fixture(autouse=True)
def install_extension(store, tmp_path, monkeypatch):  # noqa: F811
    store.s3.create_bucket(Bucket="bucket")
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("DO_NOT_TRACK", "1")
    monkeypatch.chdir(tmp_path)
    run_program("bash", "-c", read_recipe("Install the extension"))


@pytest.fixture
def check_client_advances(open_writer, cleanup):  # noqa: F811
    """Runs a client that prints the row count for each `request`, while the writer commits."""

    def check_command(command, request="\n"):
        writer = open_writer(URL)
        writer.execute("CREATE TABLE shipments AS SELECT 1 AS id")
        client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanup.enter_context(client)
        cleanup.callback(client.kill)
        row_counts = []

        def request_row_count():
            client.stdin.write(request)
            client.stdin.flush()
            row_counts.append(int(client.stdout.readline()))
            return row_counts[-1]

        assert request_row_count() == 1
        for expected_count, suffix in enumerate(["", "CHECKPOINT", ""], start=2):
            writer.execute(f"INSERT INTO shipments VALUES ({expected_count}); {suffix}")
            wait_until(lambda count=expected_count: request_row_count() == count)
            assert [request_row_count() for _ in range(3)] == [expected_count] * 3
        assert row_counts == sorted(row_counts)
        client.stdin.close()
        assert client.wait(60) == 0

    return check_command


@pytest.mark.parametrize("heading", ["SQLAlchemy", "Ibis", "ADBC"])
def test_python_client_advances(check_client_advances, heading):
    source = read_recipe(heading) + (FILL_POOL if heading == "SQLAlchemy" else "") + PYTHON_LOOP
    check_client_advances([CLIENT_PROGRAMS / "python", "-c", source])


@pytest.mark.requires("node", "duckdb-node")
def test_node_client_advances(check_client_advances, tmp_path):
    (tmp_path / "node_modules").symlink_to(REPOSITORY_ROOT / "examples/node/node_modules")
    (tmp_path / "client.mjs").write_text(read_recipe("Node.js") + NODE_LOOP)
    check_client_advances(["node", "client.mjs"])


@pytest.mark.static
def test_cli_advances(check_client_advances):
    program, *arguments = shlex.split(read_recipe("The CLI"))
    command = [Path(sysconfig.get_path("scripts"), program), "-csv", "-noheader", "-bail"]
    check_client_advances([*command, *arguments], "SELECT count(*) FROM shipments;\n")


def test_reader_follows_dbt(open_reader, tmp_path):  # noqa: F811
    project = {"name": "shipments", "profile": "shipments"}
    (tmp_path / "dbt_project.yml").write_text(json.dumps(project))
    (tmp_path / "profiles.yml").write_text(read_recipe("dbt"))
    (tmp_path / "models").mkdir()
    (tmp_path / "models/shipments.sql").write_text("""
        {{ config(materialized='incremental', unique_key='id') }}
        SELECT range AS id FROM range({{ var('row_count') }})
    """)
    (tmp_path / "models/totals.sql").write_text("""
        {{ config(materialized='table') }}
        SELECT sum(id) AS total FROM {{ ref('shipments') }}
    """)

    def run_dbt(row_count):
        environment = os.environ | {"DBT_SEND_ANONYMOUS_USAGE_STATS": "false"}
        variables = json.dumps({"row_count": row_count})
        run_program(CLIENT_PROGRAMS / "dbt", "run", "--vars", variables, env=environment)

    run_dbt(10)
    reader = open_reader(URL)
    assert reader.execute("FROM totals").fetchall() == [(45,)]
    run_dbt(100)
    wait_until(lambda: reader.execute("FROM totals").fetchall() == [(4950,)])
    assert count_rows(reader, "shipments") == 100


def test_reader_follows_dlt(open_reader):  # noqa: F811
    environment = os.environ | {"RUNTIME__DLTHUB_TELEMETRY": "false", "DLT_DATA_DIR": "dlt-data"}
    # The second load adds a column, and replaces a row.
    for rows in ([{"id": 1}, {"id": 2}], [{"id": 2, "weight": 1.5}, {"id": 3, "weight": 4.0}]):
        source = f"{read_recipe('dlt')}\nload_shipments({rows})"
        run_program(CLIENT_PROGRAMS / "python", "-c", source, env=environment)
    rows = open_reader(URL).execute("SELECT id, weight FROM raw.shipments ORDER BY id").fetchall()
    assert rows == [(1, None), (2, 1.5), (3, 4.0)]
