"""A daemon's health, status and metrics describe what the queries of its readers get."""

import json
from contextlib import closing
from http.client import HTTPConnection

from e2e.support import count_rows, wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    get_status,
    wait_for_writer,
)
from testkit.ports import reserve_port


def fetch_page(port, path):
    with closing(HTTPConnection("127.0.0.1", port, timeout=10)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_health_fails_while_a_reader_cannot_advance(attach):
    port = reserve_port()
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")
    reader = attach("reader", mount_options=f"--metrics-address={port}")
    transaction = reader.cursor().execute("USE db; BEGIN; FROM items")

    def get_report():
        return next(iter(get_status(transaction)["daemon"]["readers"].values()), {})

    wait_until(lambda: (get_report().get("oldest_transaction_seconds") or 0) > 0)
    assert fetch_page(port, "/health")[0] == 200
    assert get_report()["error"] is None

    # No replica can be opened in this much memory.
    writer.execute("CREATE TABLE texts AS SELECT repeat('x', 2_000_000) AS text")
    wait_for_writer(reader, writer)
    reader.execute("SET memory_limit = '1MB'")
    writer.execute("INSERT INTO texts SELECT repeat('y', 2_000_000); INSERT INTO items VALUES (1)")
    wait_until(lambda: fetch_page(port, "/health")[0] == 503)
    health = json.loads(fetch_page(port, "/health")[1])
    [(session, report)] = health["readers"].items()
    assert "Out of Memory" in health["error"]
    assert report["failure_count"] >= 2
    assert health["last_commit_age_seconds"] > 0
    lines = fetch_page(port, "/metrics")[1].splitlines()
    assert {line.partition("{")[0] for line in lines if f'session="{session}"' in line} == {
        "pailfs_reader_staleness_seconds",
        "pailfs_reader_failed_advances",
        "pailfs_reader_replicas",
        "pailfs_reader_revoked_replicas",
        "pailfs_reader_oldest_transaction_seconds",
    }

    reader.execute("SET memory_limit = '1GB'")
    wait_until(lambda: fetch_page(port, "/health")[0] == 200)
    assert count_rows(reader) == 2
