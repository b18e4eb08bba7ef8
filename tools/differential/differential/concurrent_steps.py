"""Steps on `UNMIRRORED_SCHEMA`, whose outcome depends on timing, on an alias or on a reopen."""

from random import Random

from differential.connections import CONNECTION_COUNT, Refusal
from differential.data_statements import DATA_STATEMENTS
from differential.executor import Executor
from differential.oracle import DifferenceError
from differential.refusals import is_possible_locally
from differential.schema_statements import SCHEMA_STATEMENTS, build_table_creation
from differential.tables import UNMIRRORED_SCHEMA, UNMIRRORED_TABLE_NAMES, Table

_SEQUENCE = f"{UNMIRRORED_SCHEMA}.row_numbers"
_NUMBERED_TABLE = f"{UNMIRRORED_SCHEMA}.numbered_rows"
_COMMIT_TABLE = f"{UNMIRRORED_SCHEMA}.commits"
SETUP_STATEMENTS = f"""
    CREATE SEQUENCE {_SEQUENCE};
    CREATE TABLE {_NUMBERED_TABLE} AS SELECT 0::BIGINT AS number, 0 AS flag
        FROM range(2000000);
    CREATE TABLE {_COMMIT_TABLE} (id BIGINT PRIMARY KEY)"""
_TRANSACTION_COUNT = 4
_BUILDERS = [
    *(DATA_STATEMENTS[kind][1] for kind in ("insert", "upsert", "null_update", "delete") * 2),
    *(
        SCHEMA_STATEMENTS[kind][1]
        for kind in ("add_column", "alter_column", "retype_column", "index", "comment")
    ),
]


def run_concurrent_transactions(executor: Executor, generator: Random) -> None:
    """Run transactions that mix DDL with DML on several threads. Exactly the commits are saved."""
    existing_names = {table.name for table in executor.tables}
    for name in UNMIRRORED_TABLE_NAMES:
        if name not in existing_names or generator.random() < 0.3:
            statements = build_table_creation(generator, name, may_reference=False)
            run_sessions(executor, [[["BEGIN", *statements, "COMMIT"]]])
    tables = [table for table in executor.tables if not table.is_mirrored]
    if not tables:
        return
    sessions = [
        {
            (commit_id := generator.getrandbits(60)): _draw_transaction(
                generator, tables, commit_id
            )
            for _ in range(_TRANSACTION_COUNT)
        }
        for _ in range(CONNECTION_COUNT)
    ]
    refusals = run_sessions(executor, [list(session.values()) for session in sessions])
    answers = {
        f"SELECT count(*) FROM {_COMMIT_TABLE} WHERE id = {commit_id}": [
            (int(not refusal and statements[-1] == "COMMIT"),)
        ]
        for session, session_refusals in zip(sessions, refusals, strict=True)
        for (commit_id, statements), refusal in zip(session.items(), session_refusals, strict=True)
    }
    if difference := executor.writer.call_method("find_difference", answers):
        raise DifferenceError(f"a transaction's outcome differs from its result: {difference}")


def _draw_transaction(generator: Random, tables: list[Table], commit_id: int) -> list[str]:
    table = generator.choice(tables)
    statements = [f"INSERT INTO {_COMMIT_TABLE} VALUES ({commit_id})"]
    for _ in range(generator.randint(1, 3)):
        statements.append(generator.choice(_BUILDERS)(generator, table))
    ending = generator.choice(["COMMIT"] * 5 + ["ROLLBACK"])
    if generator.random() < 0.2:
        statements.append(f"ALTER TABLE {table.name} RENAME TO renamed")
        if ending == "COMMIT":
            statements.append(f"ALTER TABLE renamed RENAME TO {table.name.partition('.')[2]}")
    return ["BEGIN", *statements, ending]


def run_sessions(executor: Executor, sessions: list[list[list[str]]]) -> list[list[Refusal | None]]:
    """Run each session on a thread of its own, and return the refusal of each transaction."""
    for index, transactions in enumerate(sessions):
        for statements in transactions:
            executor.log.write(f"/* thread {index} */ {' '.join('; '.join(statements).split())};\n")
    refusals: list[list[Refusal | None]] = executor.writer.call_method("run_transactions", sessions)
    for index, session_refusals in enumerate(refusals):
        executor.log.write(f"-- refusals of thread {index}: {session_refusals}\n")
        for refusal in filter(None, session_refusals):
            if not is_possible_locally(refusal):
                raise DifferenceError(f"thread {index} was refused: {refusal.message}")
    executor.check_commit(is_single_commit=False)
    return refusals


def alter_table_with_alias(executor: Executor, generator: Random) -> None:
    """Change a table whose default has the writer's alias, which the readers do not share."""
    [(alias,)] = executor.execute_statement(0, "SELECT current_database()") or []
    name = f"{UNMIRRORED_SCHEMA}.aliased"
    columns = f"id BIGINT DEFAULT nextval('{alias}.{_SEQUENCE}'), fields STRUCT(a INT, b INT)"
    change = generator.choice(
        [
            f"ALTER TABLE {name} ADD COLUMN fields.c INTEGER",
            f"ALTER TABLE {name} DROP COLUMN fields.b",
            f"ALTER TABLE {name} ADD COLUMN added INTEGER",
            f"COMMENT ON COLUMN {name}.id IS 'key'",
        ]
    )
    for statement in (
        f"CREATE OR REPLACE TABLE {name} ({columns})",
        f"INSERT INTO {name} (fields) VALUES ((1, 2))",
        change,
    ):
        executor.execute_statement(0, statement, is_mirrored=False)


def drop_sequence_owner(executor: Executor, generator: Random) -> None:
    """Drop a table that owns a sequence. DuckDB forgets the owner when it opens a file again."""
    table = f"{UNMIRRORED_SCHEMA}.owner"
    sequence = f"{UNMIRRORED_SCHEMA}.owned_{generator.getrandbits(32)}"
    for statement in (
        f"CREATE SEQUENCE {sequence}",
        f"CREATE TABLE {table} (id BIGINT DEFAULT nextval('{sequence}'))",
        f"ALTER SEQUENCE {sequence} OWNED BY {table}",
        f"INSERT INTO {table} DEFAULT VALUES",
        f"DROP TABLE {table}",
    ):
        executor.execute_statement(0, statement, is_mirrored=False)


def number_rows_with_little_memory(executor: Executor) -> None:
    """Use a sequence in a transaction whose undo buffer is evicted, while another one is open."""
    executor.begin_transaction(1)
    # DuckDB never evicts the first undo block, so another update precedes that of the sequence.
    statements = f"""
        SET checkpoint_threshold = '1GB'; SET threads = 1; SET memory_limit = '16MB';
        BEGIN; UPDATE {_NUMBERED_TABLE} SET flag = flag + 1;
        UPDATE {_NUMBERED_TABLE} SET number = nextval('{_SEQUENCE}'); COMMIT;
        RESET memory_limit"""
    executor.execute_statement(0, statements, is_mirrored=False)


def check_row_numbers(executor: Executor) -> None:
    """Check that a new writer's sequence repeats no value that was committed."""
    query = f"SELECT nextval('{_SEQUENCE}') > (SELECT max(number) FROM {_NUMBERED_TABLE})"
    if executor.execute_statement(0, query, is_mirrored=False) != [(True,)]:
        raise DifferenceError(f"{_SEQUENCE} repeats a committed value on a new writer")
