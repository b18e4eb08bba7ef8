"""The dbt recipes of docs/branches.md run beside a live writer, and do not fence it."""

import json
import os

import pytest

import pailfs
from clients.test_recipes import CLIENT_PROGRAMS, URL, install_extension, read_recipe  # noqa: F401
from e2e.commands import run_program
from e2e.conftest import cleanup, open_reader, open_writer, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401
from e2e.support import count_rows


@pytest.fixture
def ingest(open_writer):  # noqa: F811
    writer = open_writer(URL)
    writer.execute("CREATE TABLE shipments AS SELECT range AS id FROM range(10)")
    yield writer
    writer.execute("INSERT INTO shipments VALUES (-1)")
    assert writer.execute("SHOW TABLES").fetchall() == [("shipments",)]


def create_project(directory, heading, source_fields):
    """Creates the model `totals`, with a test that it sums the ten rows of `ingest`."""
    source = {"name": "raw", "schema": "main", "tables": [{"name": "shipments"}]} | source_fields
    files = {
        "dbt_project.yml": json.dumps({"name": "shipments", "profile": "shipments"}),
        "profiles.yml": read_recipe(heading, "branches.md"),
        "models/sources.yml": json.dumps({"version": 2, "sources": [source]}),
        "models/totals.sql": "{{ config(materialized='table') }} "
        "SELECT sum(id) AS total FROM {{ source('raw', 'shipments') }}",
        "tests/total.sql": "SELECT * FROM {{ ref('totals') }} WHERE total IS DISTINCT FROM 45",
    }
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text)


def run_shell(script, **variables):
    variables["PATH"] = f"{os.environ['PATH']}{os.pathsep}{CLIENT_PROGRAMS}"
    environment = os.environ | {"DBT_SEND_ANONYMOUS_USAGE_STATS": "false"} | variables
    return run_program("bash", "-euc", script, env=environment)


def test_pull_request_builds_on_a_branch(ingest, tmp_path):
    create_project(tmp_path, "A branch for each pull request", {})
    script = read_recipe("The job of a pull request", "branches.md")
    assert "PASS=2" in run_shell(script, PULL_REQUEST_NUMBER="17")
    assert pailfs.list_branches(URL) == []


def test_models_build_beside_live_ingest(ingest, open_reader, tmp_path):  # noqa: F811
    create_project(tmp_path, "Models beside live ingest", {"database": "live"})
    assert "PASS=2" in run_shell("dbt build")
    assert count_rows(open_reader("s3://bucket/marts"), "totals") == 1
