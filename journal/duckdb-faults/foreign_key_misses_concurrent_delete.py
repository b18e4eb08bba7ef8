# DuckDB 2.0.1: an INSERT of a child row and an overlapping DELETE of its parent both commit.
#
# Each statement checks the other table's index, which lacks the changes of open transactions.
# Neither check is repeated at the commit, so the child is left without a parent.
#
# Expected: [], no child without a parent
# Actual:   [(1,)]
#
# Workaround: extension/cpp/writer/foreign_key_checks.hpp

import contextlib
import tempfile
from pathlib import Path

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(
        Path(directory, "x.duckdb"), config={"autoinstall_known_extensions": False}
    ) as connection,
):
    connection.execute("""
        CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (id INTEGER REFERENCES parents (id))""")
    child = connection.cursor().execute("BEGIN; INSERT INTO children VALUES (1)")
    with contextlib.suppress(duckdb.ConstraintException, duckdb.TransactionException):
        connection.execute("DELETE FROM parents").fetchall()
        child.execute("COMMIT")
    print("expected:", [])
    print("actual:  ", connection.execute("FROM children ANTI JOIN parents USING (id)").fetchall())
