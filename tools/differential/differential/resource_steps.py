"""Modelled steps that leave results unread, or that run with little memory."""

import os
from random import Random

from differential.connections import Refusal
from differential.executor import Executor
from differential.modelled_steps import run_statements
from differential.oracle import Answers, DifferenceError, find_difference
from differential.routes import READER_ALIAS, wait_for_version
from differential.tables import UNMIRRORED_SCHEMA
from testkit.store_control import StoreControl

_TABLE = f"{UNMIRRORED_SCHEMA}.resource_rows"
_COPY_TABLE = f"{UNMIRRORED_SCHEMA}.copied_rows"
_SEQUENCE = f"{UNMIRRORED_SCHEMA}.fetched_ids"
# More than a row group of the default size.
_BULK_ROW_COUNT = 130_000
_INDEXED_BATCH_COUNT = 45
_CURSOR_COUNT = 8
_UNREAD_RESULT_COUNT = 60
# The COMMIT resumes after this time, because the allocations can wait for it.
_ALLOCATION_SECONDS = 10


def fetch_first_rows_on_writer(executor: Executor, generator: Random) -> None:
    """Check that a row or a sequence value is saved once `fetchone()` has returned it."""
    run_statements(
        executor,
        [
            f"CREATE OR REPLACE TABLE {_TABLE} (id BIGINT)",
            f"CREATE OR REPLACE SEQUENCE {_SEQUENCE}",
        ],
    )
    next_id = f"SELECT nextval('{_SEQUENCE}')"
    insert = f"INSERT INTO {_TABLE} {next_id} RETURNING id"
    statements = [next_id, insert, f"WITH inserted AS ({insert}) FROM inserted"]
    last_id, inserted_rows = 0, []
    for statement in generator.sample(statements * 2, 2 * len(statements)):
        executor.log.write(f"/* fetchone() */ {statement};\n")
        row = executor.writer.call_method("fetch_first_row", statement)
        if row[0] <= last_id:
            raise DifferenceError(f"{_SEQUENCE} returned {last_id}, and on a new writer {row[0]}")
        last_id = row[0]
        inserted_rows += [] if statement == next_id else [row]
        executor.kill_writer()
        answers = {f"FROM {_TABLE} ORDER BY id": inserted_rows.copy()}
        executor.start_successor(answers, is_single_commit=False)
    executor.check_commit()


def fetch_first_rows_on_reader(executor: Executor, generator: Random) -> None:
    """Leave a reader's results unread while checkpoints replace the versions that they use."""
    row_count, stride = 4 * _BULK_ROW_COUNT, generator.randrange(40_000, 60_000)
    rows = f"SELECT range AS id, md5(range::VARCHAR) AS name FROM range({row_count})"
    run_statements(executor, [f"CREATE OR REPLACE TABLE {_TABLE} AS {rows}", "FORCE CHECKPOINT"])
    queries = [
        f"""WITH RECURSIVE chain AS (SELECT 0::BIGINT AS id, '' AS name
            UNION SELECT item.* FROM {_TABLE} AS item, chain WHERE item.id = chain.id + {stride})
            SELECT count(name) FROM chain""",
        f"SELECT count(name) OVER () FROM {_TABLE} WHERE id % {stride} = 0",
    ]
    change = f"CREATE OR REPLACE TABLE {_COPY_TABLE} AS FROM range(100); FORCE CHECKPOINT"
    with executor.route.attach_reader({}) as instance:
        cursors = [instance.cursor().execute(f"USE {READER_ALIAS}") for _ in range(_CURSOR_COUNT)]
        for index in range(_UNREAD_RESULT_COUNT):
            [query] = generator.choices(queries, weights=[4, 1])
            executor.log.write(f"/* fetchone() on a reader */ {' '.join(query.split())};\n")
            row = cursors[index % _CURSOR_COUNT].execute(query).fetchone()
            if row != (len(range(0, row_count, stride)),):
                raise DifferenceError(f"a reader differs from the model: {query} gave {row}")
            wait_for_version(instance, _execute_unprobed(executor, change))
    run_statements(executor, [f"DROP TABLE {_TABLE}"])


def follow_indexed_loads(executor: Executor, generator: Random) -> None:
    """Check that a reader with little memory follows bulk loads into an indexed table."""
    run_statements(executor, [f"CREATE OR REPLACE TABLE {_TABLE} (id BIGINT PRIMARY KEY)"])
    stride = generator.randrange(50, 100)
    with executor.route.attach_reader({"memory_limit": "256MB"}) as instance:
        _execute_unprobed(executor, "RESET checkpoint_threshold")
        for index in range(_INDEXED_BATCH_COUNT):
            start, end = index * _BULK_ROW_COUNT, (index + 1) * _BULK_ROW_COUNT
            load = f"INSERT INTO {_TABLE} SELECT range * {stride} FROM range({start}, {end})"
            wait_for_version(instance, _execute_unprobed(executor, load))
            answers: Answers = {f"SELECT count(*) FROM {_TABLE}": [(end,)]}
            if difference := find_difference(answers, lambda sql: instance.execute(sql).fetchall()):
                raise DifferenceError(f"a reader differs from the model: {difference}")
    run_statements(executor, [f"DROP TABLE {_TABLE}", "FORCE CHECKPOINT"])


def commit_without_memory(executor: Executor, generator: Random) -> None:
    """Exhaust the memory while a COMMIT waits. It is whole or absent, and its result says which."""
    rows = f"SELECT range AS id, 0 AS amount FROM range({_BULK_ROW_COUNT})"
    run_statements(
        executor,
        [
            f"CREATE OR REPLACE TABLE {_TABLE} AS {rows}",
            f"CREATE OR REPLACE TABLE {_COPY_TABLE} (id BIGINT)",
            "FORCE CHECKPOINT",
        ],
    )
    amount, call_writer = generator.randrange(1, 100), executor.writer.call_method
    _execute_unprobed(
        executor,
        f"""SET threads = 1; SET memory_limit = '64MB'; SET max_temp_directory_size = '32MB';
        BEGIN; UPDATE {_TABLE} SET amount = {amount};
        INSERT INTO {_COPY_TABLE} SELECT id FROM {_TABLE}""",
    )
    executor.log.write("/* connection 0, while another one exhausts the memory */ COMMIT;\n")
    manifest_key = f"{executor.route.url.rpartition('/')[2]}/manifest"
    store = StoreControl(os.environ["AWS_ENDPOINT_URL"])
    with store.add_rule("pause", method="PUT", key_contains=manifest_key) as rule:
        call_writer("execute_statement", 0, "COMMIT", 0)
        rule.wait_until_triggered()
        call_writer("exhaust_memory", 1, _ALLOCATION_SECONDS)
    outcome = call_writer("wait_for_statement", 0)
    executor.log.write(f"-- outcome: {outcome}\n")
    call_writer("close_connection", 1)
    # A writer that has not ended would now save the remains of a failed commit.
    call_writer("close_database", f"INSERT INTO {_TABLE} VALUES (-1, 0)")
    executor.kill_writer()
    row_count = 0 if isinstance(outcome, Refusal) else _BULK_ROW_COUNT
    query = f"SELECT sum(amount), (SELECT count(*) FROM {_COPY_TABLE}) FROM {_TABLE}"
    executor.start_successor({query: [(amount * row_count, row_count)]}, is_single_commit=False)
    executor.check_commit()


def _execute_unprobed(executor: Executor, statement: str) -> int:
    """Run `statement` without probes, and return the version. The next record covers it."""
    executor.log.write(f"/* connection 0 */ {' '.join(statement.split())};\n")
    outcome = executor.writer.call_method("execute_statement", 0, statement)
    if isinstance(outcome, Refusal):
        raise DifferenceError(f"the writer refused a modelled statement: {outcome.message}")
    return int(executor.writer.call_method("read_version"))


RESOURCE_STEPS = {
    "unread_writer_results": fetch_first_rows_on_writer,
    "unread_reader_results": fetch_first_rows_on_reader,
    "indexed_loads": follow_indexed_loads,
    "commit_without_memory": commit_without_memory,
}
