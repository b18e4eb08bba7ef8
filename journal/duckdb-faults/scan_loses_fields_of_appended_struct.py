# DuckDB 2.0.1: a scan returns NULL fields for a struct that follows checkpointed NULL structs.
#
# It needs an index and a storage format before 2.0, and lasts until the next checkpoint.
#
# Expected: (2500, {'a': 12})
# Actual:   (2500, {'a': None})
#
# Workaround: extension/cpp/replay/append_mode.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.execute(f"""
        ATTACH '{directory}/x.duckdb' AS db (STORAGE_VERSION 'v1.5.0');
        CREATE TABLE db.items (id BIGINT PRIMARY KEY, nested STRUCT(a INTEGER));
        INSERT INTO db.items SELECT range, NULL FROM range(2500);
        CHECKPOINT db;
        INSERT INTO db.items VALUES (2500, {{'a': 12}});
    """)
    print("expected:", (2500, {"a": 12}))
    print("actual:  ", connection.execute("FROM db.items").fetchall()[-1])
    connection.close()
