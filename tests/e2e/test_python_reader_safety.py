"""A Python reader reports that it is behind, and a named snapshot keeps its version."""

import logging
import os

import pyarrow
import pytest

import pailfs
from e2e.commands import run_successfully
from e2e.daemons import create_unique_url, kill_daemons  # noqa: F401
from e2e.support import count_rows, get_extension_status, wait_until


@pytest.mark.parametrize("status", [403, 500], ids=["denied", "outage"])
def test_reader_without_the_store_warns_and_only_a_refusal_ends_its_answers(
    store, url, writer, open_reader, caplog, status
):
    reader = open_reader(mount_options=["--lease-duration=20s"])

    def find_error():
        try:
            assert count_rows(reader) == 1
        except pailfs.StaleSnapshotError as error:
            return error

    def has_warning():
        return any(
            (name, level) == ("pailfs", logging.WARNING) and url in message
            for name, level, message in caplog.record_tuples
        )

    with store.add_rule("error", client="reader", status=status) as rule:
        rule.wait_until_triggered(3)
        writer.execute("INSERT INTO items VALUES (1)")
        assert find_error() is None
        if status == 403:
            first_error = str(wait_until(find_error))
            assert "lease" in first_error or "access denied" in first_error
            wait_until(lambda: "lease" in str(find_error()))
        else:
            wait_until(
                lambda: get_extension_status(reader)["daemon"]["lease_remaining_seconds"] == 0
            )
            assert find_error() is None
            with pytest.raises(pailfs.StaleSnapshotError, match="above max_staleness=20"):
                count_rows(reader, max_staleness=20)
        assert has_warning()
    assert count_rows(reader, min_version=writer.version) == 2


def move_snapshot_name(url, writer):
    writer.execute("INSERT INTO items VALUES (1)")
    run_successfully("snapshot", "delete", url, "monday")
    run_successfully("snapshot", "create", url, "monday")


def test_named_snapshot_keeps_its_version_in_a_forked_child(url, writer, start_python):
    run_successfully("snapshot", "create", url, "monday")
    process = start_python("""
        reader = pailfs.open_reader(url, snapshot="monday")
        print(reader.cursor().version, count_rows(reader))
        input()
        if os.fork() == 0:
            print(reader.cursor().version, count_rows(reader))
            os._exit(0)
        os.wait()
    """)
    expected = process.read_line()
    move_snapshot_name(url, writer)
    process.send_line()
    assert process.read_line() == expected


def test_named_snapshot_keeps_its_version_after_a_daemon_failure(url, writer, open_reader):
    writer.execute("""
        CREATE TABLE large AS
            SELECT hash(range) AS first, hash(-range) AS second FROM range(500_000);
        CHECKPOINT""")
    run_successfully("snapshot", "create", url, "monday")
    reader = open_reader(snapshot="monday")
    version = reader.cursor().version

    def check_column(name):
        """Reads a column that is not in the reader's memory, and so needs a daemon."""
        query = f"SELECT bit_xor({name}) FROM large"
        cursor = reader.execute(query)
        assert (cursor.version, cursor.fetchall()) == (version, writer.execute(query).fetchall())
        assert count_rows(reader) == 1

    kill_daemons(url, "reader")
    check_column("first")
    move_snapshot_name(url, writer)
    kill_daemons(url, "reader")
    try:
        check_column("second")
    except pailfs.MountError as error:
        assert "monday" in str(error)


@pytest.mark.parametrize(
    ("first_statement", "expected_call_count"),
    [("SET VARIABLE a = 1", 2), ("INSERT INTO memory.audit VALUES (1)", 1)],
)
def test_execute_repeats_no_statement_that_has_committed(
    writer, open_reader, monkeypatch, first_statement, expected_call_count
):
    reader = open_reader(prepare_instance=lambda root: root.execute("CREATE TABLE audit (id INT)"))
    call_from, queries = pailfs.Cursor._call_from, []

    def fail_after_execution(cursor, caller, name, *arguments, **keywords):
        result = call_from(cursor, caller, name, *arguments, **keywords)
        if name == "execute":
            queries.append(arguments[0])
            raise pailfs.MountError("the daemon has exited")
        return result

    monkeypatch.setattr(pailfs.Cursor, "_call_from", fail_after_execution)
    with pytest.raises(pailfs.MountError, match="the daemon has exited"):
        reader.execute(f"{first_statement}; FROM items")
    assert len(queries) == expected_call_count


@pytest.mark.parametrize(
    ("query", "is_repeated"),
    [
        ("SELECT count(*) FROM items, range($count)", True),
        ("SET VARIABLE n = 2; SELECT count(*) FROM items, range(getvariable('n'))", True),
        ("SELECT count(*) FROM items, keys", False),
        ("SET VARIABLE n = (SELECT count(*) FROM keys); SELECT getvariable('n') FROM items", False),
        ("SELECT count(*) FROM items, read_csv($pipe, columns={id: 'INT'}, auto_detect=0)", False),
        (
            "SET explain_output = 'optimized_only';"
            "SELECT count(*) FROM items, read_csv($pipe, columns={id: 'INT'}, auto_detect=0)",
            False,
        ),
        (
            "SELECT len([*COLUMNS(*)]) FROM ("
            "PIVOT (SELECT 1 AS id FROM items) ON id IN (FROM keys UNION SELECT 1) USING count(*))",
            False,
        ),
    ],
    ids=["range", "variable", "arrow", "arrow_variable", "pipe", "logical_plan", "pivot"],
)
def test_execute_repeats_no_query_that_has_consumed_its_input(
    writer, open_reader, monkeypatch, cleanup, query, is_repeated
):
    class ArrowStream:
        __arrow_c_stream__ = pyarrow.table({"id": [1, 2]}).to_reader().__arrow_c_stream__

    reader, keys = open_reader(), ArrowStream()  # noqa: F841
    read_end, write_end = os.pipe()
    cleanup.callback(os.close, read_end)
    os.write(write_end, b"1\n2\n")
    os.close(write_end)
    values = {"count": 2, "pipe": f"/dev/fd/{read_end}"}
    parameters = {name: value for name, value in values.items() if f"${name}" in query}
    call_from, first_results = pailfs.Cursor._call_from, []

    def fail_first_execution(cursor, caller, name, *arguments, **keywords):
        result = call_from(cursor, caller, name, *arguments, **keywords)
        if name == "execute" and not first_results:
            first_results.append(result.fetchall())
            raise pailfs.MountError("the daemon has exited")
        return result

    monkeypatch.setattr(pailfs.Cursor, "_call_from", fail_first_execution)
    if is_repeated:
        assert reader.execute(query, parameters).fetchall() == [(2,)]
    else:
        with pytest.raises(pailfs.MountError, match="the daemon has exited"):
            reader.execute(query, parameters)
    assert first_results == [[(2,)]]
