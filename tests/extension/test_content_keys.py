"""The keys of stored columns, which equality indexes, partial aggregates and shared buffers use."""

from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    pause_daemon,
    wait_for_writer,
)

CREATE_ITEMS = """CREATE TABLE items AS SELECT range AS id, range % 200 AS tenant,
    hash(range) % 1000 AS amount FROM range(50000); CHECKPOINT"""
SUM_TENANTS = "SELECT sum(amount) FROM items WHERE tenant {} 7"


def repeat_queries(reader, writer):
    wait_for_writer(reader, writer)
    for query in [SUM_TENANTS.format("="), SUM_TENANTS.format("<>")] * 5:
        assert fetch_row(reader, query) == fetch_row(writer, query)


def test_query_on_loaded_blocks_needs_no_daemon_after_a_checkpoint(attach):
    writer = attach("writer", clause="(WRITER, ROW_GROUP_SIZE 8192)").execute(CREATE_ITEMS)
    reader = attach("reader")
    repeat_queries(reader, writer)
    writer.execute("UPDATE items SET tenant = 7 WHERE id % 1000 = 0; CHECKPOINT")
    wait_for_writer(reader, writer)
    reader.execute("BEGIN; SET max_execution_time = 30000")
    reader.execute("SELECT median(amount) FROM items WHERE tenant < 7").fetchall()
    with pause_daemon(reader.cursor()):
        for query in [SUM_TENANTS.format("="), SUM_TENANTS.format("<>")]:
            assert fetch_row(reader, query) == fetch_row(writer, query)


def test_encrypted_database_has_no_keys(attach):
    config, key = {"force_mbedtls_unsafe": True}, "ENCRYPTION_KEY 'key'"
    writer = attach("writer", config=config, clause=f"(WRITER, ROW_GROUP_SIZE 8192, {key})")
    writer.execute(CREATE_ITEMS)
    reader = attach("reader", config=config, clause=f"({key})")
    for _ in range(2):
        repeat_queries(reader, writer)
        writer.execute("UPDATE items SET amount = amount + 1 WHERE id = 7; CHECKPOINT")
    counters = get_status(reader)["reuse"]
    assert [counters[lever]["hit_count"] for lever in ["equality", "buffers"]] == [0, 0]
