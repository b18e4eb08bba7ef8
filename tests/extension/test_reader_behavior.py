"""A reader's cursors, settings and threads, across snapshots."""

import signal

import pytest

from e2e.support import count_rows


def test_held_snapshots_add_no_thread_pools(interface, writer, start_python, tmp_path):
    process = start_python(f"""
        from extension.clients import open_client
        with open_client({interface!r}, url, {str(tmp_path / "reader")!r}) as reader:
            results = []
            for line in sys.stdin:
                if not line.strip():
                    break
                connection = reader.connect(int(line))
                results.append(connection.execute("BEGIN").execute("SELECT count(*) FROM items"))
                print(len(os.listdir("/proc/self/task")))
            print([result.fetchall()[0][0] for result in results])
    """)
    thread_counts = []
    for index in range(1, 11):
        writer.execute("INSERT INTO items VALUES (?)", [index])
        process.stdin.write(b"%d\n" % writer.version)
        thread_counts.append(int(process.read_line()))
    process.send_line()
    assert process.read_line() == str(list(range(2, 12)))
    assert thread_counts[-1] - thread_counts[0] < 9, "a held snapshot must not need a thread"


def test_cursor_of_the_underlying_connection_sees_the_tables(writer, open_reader):
    with open_reader().cursor() as cursor:
        assert count_rows(cursor.duckdb_connection.cursor()) == 1


def test_global_setting_outlasts_commits_and_checkpoints(writer, open_client):
    reader = open_client("reader")
    reader.connect().execute("SET GLOBAL default_order = 'DESC'")
    for index, statement in enumerate(["SELECT 1", "CHECKPOINT"], start=1):
        writer.execute("INSERT INTO items VALUES (?)", [index]).execute(statement)
        rows = reader.connect(writer.version).execute("FROM items ORDER BY id").fetchall()
        assert rows == [(value,) for value in range(index, -1, -1)]


def test_close_during_a_query_releases_the_instance(writer, start_python):
    process = start_python("""
        import duckdb, threading
        from contextlib import suppress

        def count_threads():
            return len(os.listdir("/proc/self/task"))

        def run_queries():
            try:
                cursors.append(cursor := reader.cursor())
                while True:
                    query = "SELECT sum(hash(id + range)) FROM items, range(20_000_000)"
                    cursor.execute(query).fetchall()
                    has_result.set()
            except duckdb.Error as error:
                errors.append(error)

        # The first reader starts the threads that exist once in a process.
        with pailfs.open_reader(url) as reader:
            reader.execute("FROM items").fetchnumpy()
        initial_count = count_threads()
        # The application still refers to these after the close.
        cursors, errors = [], []
        for _ in range(5):
            reader, has_result = pailfs.open_reader(url), threading.Event()
            threads = [threading.Thread(target=run_queries, daemon=True) for _ in range(2)]
            for thread in threads:
                thread.start()
            has_result.wait()
            time.sleep(0.02)
            with suppress(duckdb.Error):
                reader.close()
            for thread in threads:
                thread.join(20)
                if thread.is_alive():
                    print("a cursor still runs queries after close")
            reader.close()
            wait_until(lambda: count_threads() <= initial_count, timeout=20)
        print("released")
    """)
    assert process.read_line() == "released"


@pytest.mark.parametrize(
    ("is_writer", "statement"),
    [(False, "SELECT sum(value) FROM large"), (True, "INSERT INTO items VALUES (1)")],
    ids=["read", "commit"],
)
def test_interrupt_ends_a_statement_that_an_outage_blocks(
    interface, store, writer, start_python, monkeypatch, tmp_path, is_writer, statement
):
    writer.execute(
        "CREATE TABLE large AS SELECT hash(range) AS value FROM range(5_000_000)"
    ).close()
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("blocked"))
    process = start_python(f"""
        import signal
        from extension.clients import open_client
        signal.signal(signal.SIGINT, signal.default_int_handler)
        cache_directory = {str(tmp_path / "blocked")!r}
        with open_client({interface!r}, url, cache_directory, is_writer={is_writer}) as client:
            connection = client.connect()
            print(count_rows(connection))
            input()
            try:
                try:
                    connection.execute({statement!r}).fetchall()
                    print("completed")
                except Exception:
                    # Python raises a pending KeyboardInterrupt only after DuckDB's own error.
                    time.sleep(0.1)
                    raise
            except BaseException as error:
                print("failed", type(error).__name__, repr(str(error)))
            input()
    """)
    assert process.read_line() == "1"
    filters = (
        {"method": "PUT", "key_contains": "manifest"} if is_writer else {"key_contains": "logs/"}
    )
    with store.add_rule("black_hole", client="blocked", **filters) as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
        # Without the signal, the statement would wait for the store for 5 minutes.
        result = process.read_line(timeout=30)
    assert result.startswith("failed") and "interrupt" in result.lower()
