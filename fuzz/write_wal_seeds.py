"""Usage: write_wal_seeds.py OUTPUT_DIRECTORY. Writes stock DuckDB's WALs as inputs of `wal.rs`."""

import sys
import tempfile
from pathlib import Path

import duckdb

ENTRY_SEPARATOR = b"\xf5ENTRY"
ENTRY_PREFIX_BYTES = 16
SCHEMA = """
    CREATE TABLE t (id INT, d DOUBLE, i INTERVAL, s STRUCT(a INT), l TEXT[], e ENUM('a'),
        n DECIMAL);
    INSERT INTO t VALUES (1, 1, '1 day', {a: 1}, ['x'], 'a', 1), (2, 2, NULL, NULL, NULL, NULL, 2);
    CREATE SEQUENCE q; CREATE MACRO m(x) AS x; CREATE TABLE u (x INT); CREATE INDEX j ON u (m(x));
"""
STATEMENTS = [
    "INSERT INTO t FROM t; DELETE FROM t WHERE id = 1; SELECT nextval('q')",
    "UPDATE t SET d = 0, i = '1 month'; UPDATE t SET n = NULL; UPDATE t SET n = 1, s = {a: 2}",
    "UPDATE t SET l = ['y']; UPDATE t SET id = 3",
    "ALTER TABLE t ADD c INT DEFAULT 1; ALTER TABLE t RENAME c TO b; ALTER TABLE t DROP b",
    "ALTER TABLE t ALTER d TYPE INT; ALTER TABLE t ALTER id SET NOT NULL",
    "ALTER TABLE t RENAME TO v; INSERT INTO v (id) VALUES (5)",
    "ALTER TABLE t ADD PRIMARY KEY (id); COMMENT ON TABLE t IS 'c'; COMMENT ON COLUMN t.d IS 'c'",
    "BEGIN; DROP SEQUENCE q; DROP TABLE t; CREATE VIEW w AS SELECT 1; COMMIT",
    "BEGIN; DROP INDEX j; CREATE OR REPLACE MACRO m(x) AS x + 1; COMMIT",
]


def generate_wal(statements: str, storage_version: str) -> bytes:
    """Return the WAL of `statements`, which follow a checkpoint of `SCHEMA`."""
    with tempfile.TemporaryDirectory() as directory, duckdb.connect() as connection:
        connection.execute("SET autoinstall_known_extensions = false")
        connection.execute(f"ATTACH '{directory}/x.duckdb' (STORAGE_VERSION '{storage_version}')")
        connection.execute(f"USE x; {SCHEMA}; CHECKPOINT; {statements}")
        return Path(directory, "x.duckdb.wal").read_bytes()


def encode_input(wal: bytes) -> bytes:
    """Return the entries of `wal`, each without its prefix and with `ENTRY_SEPARATOR`."""
    # The header's integers can contain one byte 0xff, but not two in sequence.
    offset, entries = wal.index(b"\xff\xff") + 2, []
    while offset < len(wal):
        start = offset + ENTRY_PREFIX_BYTES
        offset = start + int.from_bytes(wal[offset : offset + 8], "little")
        entries.append(wal[start:offset] + ENTRY_SEPARATOR)
    return b"".join(entries)


if __name__ == "__main__":
    for version in ("v1.0.0", "latest"):
        for index, sql in enumerate(STATEMENTS):
            seed = encode_input(generate_wal(sql, version))
            Path(sys.argv[1], f"sample-{version}-{index}").write_bytes(seed)
