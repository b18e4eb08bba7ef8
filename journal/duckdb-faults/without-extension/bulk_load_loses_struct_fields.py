# DuckDB 2.0.1: a struct that follows a bulk load in its transaction is read with NULL fields.
#
# Expected: ({'amount': 4},)
# Actual:   ({'amount': None},)

import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    connection.execute(f"""
        ATTACH '{directory}/x.duckdb'; USE x;
        CREATE TABLE staging AS SELECT range AS id, if(range < 100_000, {{'amount': 2}}, NULL)
        FROM range(140_000); CREATE TABLE items (id BIGINT, refund STRUCT(amount INT)); CHECKPOINT;
        BEGIN; INSERT INTO items FROM staging; INSERT INTO items VALUES (-1, {{'amount': 4}})""")
    print("expected:", ({"amount": 4},))
    print("actual:  ", connection.execute("SELECT arg_min(refund, id) FROM items").fetchone())
