# DuckDB 2.0.1: an ATTACH whose WAL replay fails in a commit invalidates every other database too.
#
# The replay of a DELETE reads an index block. A wrong checksum stands for any read error.
#
# Expected: [(1,)]
# Actual:   FATAL Error: Failed: database has been invalidated because of a previous fatal error.
#
# Workaround: extension/cpp/replay/replay_isolation.hpp

import contextlib
import shutil
import tempfile
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
HEADER_BYTES, BLOCK_BYTES = 3 * 4096, 262144


def query_after_attach(path: Path) -> object:
    with duckdb.connect(config=CONFIG) as instance:
        with contextlib.suppress(duckdb.Error):
            instance.execute(f"ATTACH '{path}' AS db (READ_ONLY)")
        try:
            return instance.execute("SELECT 1").fetchall()
        except duckdb.Error as error:
            return str(error).splitlines()[0]


with tempfile.TemporaryDirectory() as directory:
    original, copy = Path(directory, "original"), Path(directory, "copy")
    original.mkdir()
    writer = duckdb.connect(original / "x.duckdb", config=CONFIG)
    writer.execute("""
        CREATE TABLE items (id BIGINT PRIMARY KEY);
        INSERT INTO items FROM range(1000);
        CHECKPOINT;
        DELETE FROM items WHERE id = 7;
    """)
    shutil.copytree(original, copy)  # The files that a crash leaves.
    content = (copy / "x.duckdb").read_bytes()
    outcomes = set()
    for offset in range(HEADER_BYTES, len(content), BLOCK_BYTES):
        (copy / "x.duckdb").write_bytes(content[:offset] + bytes(8) + content[offset + 8 :])
        outcomes.add(str(query_after_attach(copy / "x.duckdb")))
    print("expected:", ["[(1,)]"])
    print("actual:  ", sorted(outcomes))
    writer.close()
