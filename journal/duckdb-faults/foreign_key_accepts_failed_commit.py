# DuckDB 2.0.1: a foreign key accepts a parent row whose commit then fails, which leaves an orphan.
#
# A commit adds its keys to the indexes first, and can still fail. A check reads those indexes
# without a snapshot, and is not repeated at the commit of the child.
#
# Expected: True, every child has a parent
# Actual:   False
#
# Workaround: extension/cpp/writer/foreign_key_checks.hpp

import contextlib
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {
    "autoinstall_known_extensions": False,
    "checkpoint_threshold": "1TB",
    "threads": 2,
}
MAX_ATTEMPT_COUNT = 50

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(Path(directory, "x.duckdb"), config=CONFIG) as connection,
    ThreadPoolExecutor(1) as executor,
):
    connection.execute("""
        CREATE TABLE parents (id INTEGER PRIMARY KEY, text VARCHAR);
        CREATE TABLE children (id INTEGER REFERENCES parents (id));
        CREATE TABLE events AS SELECT 0 AS id""")
    parent, other, child = (connection.cursor() for _ in range(3))
    # This makes each commit of `parent` fail, after its long write of the WAL.
    other.execute("BEGIN; COMMENT ON TABLE events IS 'text'")
    has_orphan = False
    for _ in range(MAX_ATTEMPT_COUNT):
        parent.execute("""
            BEGIN; DELETE FROM events;
            INSERT INTO parents SELECT range, repeat('a', 1_000) FROM range(50_000)""")
        commit = executor.submit(parent.execute, "COMMIT")
        while not commit.done() and not has_orphan:
            with contextlib.suppress(duckdb.ConstraintException):
                child.execute("INSERT INTO children VALUES (0)").fetchall()
                has_orphan = True
        assert commit.exception()
        if has_orphan:
            break
    print("expected:", True)
    print(
        "actual:  ", not connection.execute("FROM children ANTI JOIN parents USING (id)").fetchall()
    )
