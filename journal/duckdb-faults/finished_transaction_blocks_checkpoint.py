# DuckDB 2.0.1: a transaction that has ended keeps another from committing by a checkpoint.
#
# A committed UPDATE keeps its key of the checkpoint lock until all older transactions end. So
# the commit of an older one skips its automatic checkpoint, although no other transaction is open.
#
# Expected: 0 bytes
# Actual:   about 80 KiB of WAL
#
# Workaround: extension/cpp/writer/running_transactions.hpp
# Workaround: extension/cpp/writer/checkpoint_group.hpp
# Workaround: extension/cpp/writer/shared_checkpoints.hpp

import tempfile
from typing import Any

import duckdb


def measure_wal(other_statement: str) -> Any:
    config: dict[str, Any] = {
        "autoinstall_known_extensions": False,
        "checkpoint_threshold": "16KiB",
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(f"{directory}/x.duckdb", config=config) as connection,
    ):
        connection.execute("CREATE TABLE items (id BIGINT); CREATE TABLE state AS SELECT 0 AS n")
        connection.execute("BEGIN; INSERT INTO items FROM range(10000)").fetchall()
        connection.cursor().execute(other_statement).fetchall()
        connection.execute("COMMIT")
        return connection.execute("SELECT wal_size FROM pragma_database_size()").fetchall()[0][0]


print("expected:", measure_wal("INSERT INTO state VALUES (1)"))
print("actual:  ", measure_wal("UPDATE state SET n = 1"))
