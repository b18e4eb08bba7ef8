# DuckDB 2.0.1: a commit by checkpoint stores a struct behind checkpointed NULLs without its fields.
#
# The first table's struct is inserted by that commit. In the second table, the commit deletes the
# earlier structs.
#
# Expected: [{'amount': 4}, {'amount': 4}]
# Actual:   [{'amount': None}, {'amount': None}]

import tempfile

import duckdb

ADD_NOTE = "ALTER TABLE items ADD COLUMN note TEXT"
LOAD_ROWS = "INSERT INTO items (id) FROM range(200_000, 330_000)"
INSERT_STRUCT = "INSERT INTO items (id, refund) VALUES (-1, {'amount': 4})"
INSERT_EARLIER_STRUCTS = "INSERT INTO items (id, refund) SELECT -2, row(0) FROM range(2048)"
DELETE_STRUCTS = "DELETE FROM items WHERE id IN (3, -2)"

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    values: list[object] = []
    for name, earlier_statements, last_statement in [
        ("inserted", f"{LOAD_ROWS}; {ADD_NOTE}", INSERT_STRUCT),
        (
            "deleted",
            f"{ADD_NOTE}; {INSERT_EARLIER_STRUCTS}; {INSERT_STRUCT}; {LOAD_ROWS}",
            DELETE_STRUCTS,
        ),
    ]:
        attach = f"ATTACH '{directory}/{name}.duckdb' AS x; USE x"
        connection.execute(f"""
            {attach}; RESET checkpoint_threshold;
            CREATE TABLE items (id INT, refund STRUCT(amount INT));
            INSERT INTO items (id) FROM range(5000); CHECKPOINT; {earlier_statements};
            SET checkpoint_threshold = '0B'; SET auto_checkpoint_skip_wal_threshold = 0;
            {last_statement}; USE memory; DETACH x; {attach}""")
        values += connection.execute("SELECT refund FROM items WHERE id + 0 = -1").fetchall()[0]
        connection.execute("USE memory; DETACH x")
    print("expected:", [{"amount": 4}] * 2)
    print("actual:  ", values)
