"""Neither SQL nor another database of the volume can overwrite a database's files."""

import re

import duckdb
import pytest

from e2e.support import write_file
from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension

KEY_OPTION = "ENCRYPTION_KEY 'key'"


def test_sql_cannot_use_the_internal_path(url, attach, cleanup):
    config = BASE_CONFIG | {"force_mbedtls_unsafe": True}
    writer = cleanup.enter_context(connect_with_extension(config))
    writer.execute(f"""
        CALL enable_logging(level = 'warning');
        ATTACH 'pailfs:{url}?writer=true' AS db ({KEY_OPTION}, IO_MODE 'MMAP');
        CREATE TABLE db.t AS FROM range(9); CHECKPOINT db; INSERT INTO db.t VALUES (9);
        SET enable_external_access = false
    """)
    messages = str(writer.execute("SELECT message FROM duckdb_logs").fetchall())
    # The later paths are those of the replicas that verify a checkpoint.
    path = re.findall(r"pailfs-file://databases/\d+", messages)[0]
    for statement in [
        f"COPY (SELECT 1) TO '{path}' (FORMAT csv, USE_TMP_FILE false)",
        f"COPY (SELECT 1) TO '{path}.wal' (FORMAT parquet, USE_TMP_FILE false)",
        f"COPY (SELECT 1) TO '{path}.wal.checkpoint' (FORMAT csv)",
        f"ATTACH '{path}' AS other (TYPE duckdb, {KEY_OPTION})",
        f"ATTACH '{path}' AS other (TYPE pailfs_replica, {KEY_OPTION})",
        f"SET log_query_path = '{path}.wal'",
    ]:
        with pytest.raises(duckdb.PermissionException):
            writer.execute(statement)
    assert fetch_row(attach("reader", clause=f"({KEY_OPTION})"), "SELECT count(*) FROM t") == (10,)


def test_new_database_cannot_have_the_name_of_a_wal(writer, open_writer):
    for name in ("orders.wal", "orders.wal.checkpoint", "orders.wal.recovery"):
        with pytest.raises(duckdb.Error, match="the name of a WAL of 'orders'"):
            open_writer(database=name)
    writer.execute("INSERT INTO items VALUES (1)")


def test_existing_database_with_the_name_of_a_wal_is_kept(start_mount, open_writer, tmp_path):
    with duckdb.connect(tmp_path / "local.duckdb") as connection:
        connection.execute("CREATE TABLE t AS SELECT 7")
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "orders.wal", (tmp_path / "local.duckdb").read_bytes())
    mount.unmount()
    with pytest.raises(duckdb.Error, match="is a database, but has the name of a WAL"):
        open_writer(database="orders")
    assert fetch_row(open_writer(database="orders.wal"), "FROM t") == (7,)
