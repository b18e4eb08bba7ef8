"""`import` and `verify` compare a database's size with its header."""

import json
import os

import pytest

from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    create_database,
    run_expecting_error,
    run_successfully,
)
from e2e.support import write_file
from testkit.mount import run_pailfs

CREATE_TABLE = "CREATE OR REPLACE TABLE items AS SELECT hash(range) FROM range({}); CHECKPOINT;"
TRUNCATIONS = {
    "half": lambda size: size // 2,
    "last_block": lambda size: size - CHUNK_BYTES,
    "last_byte": lambda size: size - 1,
    "all_blocks": lambda _: HEADER_BYTES,
}


def read_block_count(path):
    content = path.read_bytes()
    headers = [content[offset:][:48] for offset in (4096, 8192)]
    newest = max(headers, key=lambda header: int.from_bytes(header[8:16], "little"))
    return int.from_bytes(newest[32:40], "little")


@pytest.mark.parametrize(
    ("truncation", "attach_options"),
    [*((name, "READ_WRITE") for name in TRUNCATIONS), ("half", "ENCRYPTION_KEY 'key'")],
)
def test_truncated_database_is_neither_imported_nor_intact(
    store, url, start_mount, tmp_path, truncation, attach_options
):
    path = tmp_path / "local/x.duckdb"
    create_database(path, CREATE_TABLE.format(1_000_000), attach_options)
    os.truncate(path, TRUNCATIONS[truncation](path.stat().st_size))
    assert "is truncated" in run_expecting_error("import", path, url)
    assert not store.list_objects()

    write_file(start_mount("writer", writer=True).latest / path.name, path.read_bytes())
    result = run_pailfs("verify", url)
    assert result.returncode == 1 and "is truncated" in result.stdout
    assert "intact" not in result.stdout
    report = json.loads(run_pailfs("verify", url, "--json").stdout)
    assert report["truncated_files"] == [path.name]


def test_database_without_its_last_free_blocks_is_imported_and_intact(url, tmp_path):
    path = tmp_path / "local/x.duckdb"
    for row_count in (1_000_000, 1, 1, 1):
        create_database(path, CREATE_TABLE.format(row_count))
        if path.stat().st_size < HEADER_BYTES + read_block_count(path) * CHUNK_BYTES:
            break
    else:
        pytest.fail("no checkpoint has removed free blocks")
    run_successfully("import", path, url)
    assert "is intact" in run_successfully("verify", url)
