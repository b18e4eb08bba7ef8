"""Steps that a local file gets wrong too. A model in Python predicts their results."""

from itertools import chain
from random import Random

from differential.concurrent_steps import run_sessions
from differential.connections import CONNECTION_COUNT
from differential.executor import Executor
from differential.ledger import Ledger, compute_ledger_answers
from differential.oracle import Answers, DifferenceError
from differential.refusals import is_conflict
from differential.tables import UNMIRRORED_SCHEMA

_VALUE_TABLE = f"{UNMIRRORED_SCHEMA}.modelled_values"
_ACCOUNT_TABLE = f"{UNMIRRORED_SCHEMA}.accounts"
_PAYOUT_TABLE = f"{UNMIRRORED_SCHEMA}.payouts"
# Each column's type, and values that print as they are written here. Some of them compare equal.
_COLUMNS = {
    "amount": ("INTEGER", ["595", "7"]),
    "term": ("INTERVAL", ["1 month", "30 days"]),
    "weight": ("DOUBLE", ["0.0", "-0.0"]),
    "fields": ("STRUCT(a INTEGER)", ["{'a': 3}", "{'a': NULL}"]),
    "payload": ("VARIANT", ["1", "2"]),
    "valid_to": ("DATE", ["infinity"]),
}
# More than a row group of the default size.
_BULK_ROW_COUNTS = (130_000, 200_000)
_TRANSACTION_COUNT = 6
_ACCOUNT_COUNT = 2
_CHANGES_PER_SESSION = 30

_Row = dict[str, str | None]


def _check_answers(executor: Executor, answers: Answers) -> None:
    """Compare the writer with the model's `answers`, and the readers with both."""
    if difference := executor.writer.call_method("find_difference", answers):
        raise DifferenceError(f"the writer differs from the model: {difference}")
    executor.check_commit(is_single_commit=False, modelled_answers=answers)


class _ValueModel:
    """The rows of `_VALUE_TABLE`. The first row of each insert has an id, and can be updated."""

    def __init__(self, generator: Random) -> None:
        self._generator = generator
        self._first_rows: list[_Row] = []
        self._repeated_rows: list[tuple[_Row, int]] = []

    def draw_insert(self, row_count: int) -> str:
        row = {name: self._draw_value(name) for name in _COLUMNS}
        self._first_rows.append(row.copy())
        self._repeated_rows.append((row, row_count - 1))
        values = ", ".join(_format_value(name, value) for name, value in row.items())
        return f"""INSERT INTO {_VALUE_TABLE}
            SELECT if(rowid = 0, {len(self._first_rows) - 1}, NULL), {values}
            FROM {UNMIRRORED_SCHEMA}.numbered_rows WHERE rowid < {row_count}"""

    def draw_update(self) -> str:
        row_id = self._generator.randrange(len(self._first_rows))
        row = {name: self._draw_value(name) for name in self._generator.sample(list(_COLUMNS), 2)}
        self._first_rows[row_id] |= row
        assignments = ", ".join(f"{name} = {_format_value(name, row[name])}" for name in row)
        return f"UPDATE {_VALUE_TABLE} SET {assignments} WHERE id = {row_id}"

    def compute_answers(self) -> Answers:
        counted_rows = [*self._repeated_rows, *((row, 1) for row in self._first_rows)]
        texts = ", ".join(f"{name}::VARCHAR" for name in _COLUMNS)
        answers: Answers = {
            f"SELECT list([{texts}] ORDER BY id) FILTER (id >= 0) FROM {_VALUE_TABLE}": [
                ([list(row.values()) for row in self._first_rows],)
            ]
        }
        for value in _COLUMNS["payload"][1]:
            row_count = sum(count for row, count in counted_rows if row["payload"] == value)
            query = f"SELECT count(*) FROM {_VALUE_TABLE} WHERE payload::INTEGER = {value}"
            answers[query] = [(row_count,)]
        dates = (row["valid_to"] for row, count in counted_rows if count)
        minimum = min(filter(None, dates), default=None)
        return answers | {f"SELECT min(valid_to)::VARCHAR FROM {_VALUE_TABLE}": [(minimum,)]}

    def _draw_value(self, name: str) -> str | None:
        return self._generator.choice([*_COLUMNS[name][1], None])


def _format_value(name: str, value: str | None) -> str:
    column_type = _COLUMNS[name][0]
    literal = "NULL" if value is None else value if column_type == "VARIANT" else f"$${value}$$"
    return f"{literal}::{column_type}"


def run_bulk_transactions(executor: Executor, generator: Random) -> None:
    """Run transactions that mix bulk loads with inserts and updates, between checkpoints."""
    columns = ", ".join(f"{name} {column_type}" for name, (column_type, _) in _COLUMNS.items())
    statements = [f"CREATE OR REPLACE TABLE {_VALUE_TABLE} (id INTEGER, {columns})"]
    model = _ValueModel(generator)
    for _ in range(_TRANSACTION_COUNT):
        statements += ["BEGIN", model.draw_insert(generator.choice([1, *_BULK_ROW_COUNTS]))]
        for _ in range(generator.randrange(8)):
            is_insert = generator.random() < 0.3
            statements.append(model.draw_insert(1) if is_insert else model.draw_update())
        statements.append(generator.choice(["COMMIT", "COMMIT; FORCE CHECKPOINT"]))
        run_statements(executor, statements)
        _check_answers(executor, model.compute_answers())
        statements = []


def run_overlapping_changes(executor: Executor, generator: Random) -> None:
    """Deposit into accounts while other threads empty or move them. No deposit may be lost."""
    run_statements(
        executor,
        [
            f"CREATE OR REPLACE TABLE {_PAYOUT_TABLE} (balance BIGINT)",
            f"CREATE OR REPLACE TABLE {_ACCOUNT_TABLE} (id BIGINT PRIMARY KEY, balance BIGINT)",
        ],
    )
    sessions = [
        [_draw_account_change(generator) for _ in range(_CHANGES_PER_SESSION)]
        for _ in range(CONNECTION_COUNT)
    ]
    refusals = run_sessions(executor, [[change for change, _ in session] for session in sessions])
    total = sum(
        deposit
        for session, session_refusals in zip(sessions, refusals, strict=True)
        for (_, deposit), refusal in zip(session, session_refusals, strict=True)
        if not refusal
    )
    if total == 0:
        raise DifferenceError("no deposit has committed")
    balances = f"SELECT balance FROM {_ACCOUNT_TABLE} UNION ALL FROM {_PAYOUT_TABLE}"
    _check_answers(executor, {f"SELECT sum(balance) FROM ({balances})": [(total,)]})


def _draw_account_change(generator: Random) -> tuple[list[str], int]:
    """Return a transaction, and the amount that it adds to the total."""
    account_id = generator.randrange(_ACCOUNT_COUNT)
    if generator.random() < 0.5:
        amount = generator.randrange(1, 10**6)
        deposit = f"""INSERT INTO {_ACCOUNT_TABLE} VALUES ({account_id}, {amount})
            ON CONFLICT DO UPDATE SET balance = ifnull(balance, 0) + {amount}"""
        return [deposit], amount
    condition = f"WHERE id = {account_id}"
    payout = f"INSERT INTO {_PAYOUT_TABLE} SELECT balance FROM {_ACCOUNT_TABLE} {condition}"
    deletion = f"DELETE FROM {_ACCOUNT_TABLE} {condition}"
    removal = generator.choice(
        [
            [f"UPDATE {_ACCOUNT_TABLE} SET balance = NULL {condition}"],
            [deletion],
            [deletion, f"INSERT INTO {_ACCOUNT_TABLE} VALUES ({account_id}, 0)"],
        ]
    )
    return ["BEGIN", payout, *removal, "COMMIT"], 0


def read_beside_vacuum(executor: Executor, generator: Random) -> None:
    """Check that a transaction keeps its rows and row ids while another connection checkpoints."""
    table = f"{UNMIRRORED_SCHEMA}.sparse_rows"
    period = generator.randrange(3, 10)
    row_count = 2 * max(_BULK_ROW_COUNTS)
    run_statements(
        executor,
        [
            "SET checkpoint_threshold = '1GB'",
            f"CREATE OR REPLACE TABLE {table} AS SELECT range AS id FROM range({row_count})",
            "FORCE CHECKPOINT",
            f"DELETE FROM {table} WHERE id % {period} > 0",
        ],
    )
    executor.begin_transaction(1)
    query = f"SELECT count(*) FROM {table} WHERE rowid = id"
    for connection, statement in [(1, query), (0, "CHECKPOINT"), (1, query)]:
        # `Executor` would roll the transaction back if the checkpoint is slow.
        executor.log.write(f"/* connection {connection} */ {statement};\n")
        outcome = executor.writer.call_method("execute_statement", connection, statement)
        if statement == query and outcome != [(len(range(0, row_count, period)),)]:
            raise DifferenceError(f"a transaction's row ids have changed: {query} gave {outcome}")
    executor.end_transaction(1, "COMMIT")


def run_ledger_transactions(executor: Executor, generator: Random) -> None:
    """Run every kind of change on a few rows, on several threads and beside schema changes."""
    ledger = Ledger(generator)
    run_statements(executor, ledger.build_setup_statements())
    sessions = [
        [ledger.draw_transaction() for _ in range(_CHANGES_PER_SESSION)]
        for _ in range(CONNECTION_COUNT)
    ]
    refusals = run_sessions(executor, [[item.statements for item in items] for items in sessions])
    outcomes = list(zip(chain(*sessions), chain(*refusals), strict=True))
    committed = [transaction for transaction, refusal in outcomes if not refusal]
    _check_answers(executor, compute_ledger_answers(committed))
    if not any(transaction.amounts for transaction in committed):
        raise DifferenceError("no change of the ledger has committed")
    for transaction, refusal in outcomes:
        if refusal and not (transaction.is_schema_change or is_conflict(refusal)):
            raise DifferenceError(f"{refusal.message} is no conflict: {transaction.statements}")


def update_from_several_matches(executor: Executor, generator: Random) -> None:
    """Check that a row gets all its columns from one of its matches."""
    table = f"{UNMIRRORED_SCHEMA}.matched_rows"
    row_count = generator.randrange(100, 1_000)
    nullable = "if(a % 7 = 0, NULL, a)"
    matches = f"""(SELECT range % {row_count} AS id, range AS a, {nullable} AS b
        FROM range({2 * max(_BULK_ROW_COUNTS)})) AS source"""
    condition, assignments = "matched_rows.id = source.id", "a = source.a, b = source.b"
    rows = f"SELECT range AS id, 0 AS a, 0 AS b FROM range({row_count})"
    for change in (
        f"UPDATE {table} SET {assignments} FROM {matches} WHERE {condition}",
        f"MERGE INTO {table} USING {matches} ON {condition} "
        f"WHEN MATCHED THEN UPDATE SET {assignments}",
    ):
        run_statements(executor, [f"CREATE OR REPLACE TABLE {table} AS {rows}", change])
        query = f"SELECT count_if(b IS NOT DISTINCT FROM {nullable}) FROM {table}"
        _check_answers(executor, {query: [(row_count,)]})


def run_statements(executor: Executor, statements: list[str]) -> None:
    """Run `statements` on one connection. None may be refused."""
    [[refusal]] = run_sessions(executor, [[statements]])
    if refusal:
        raise DifferenceError(f"the writer refused a modelled statement: {refusal.message}")


MODELLED_STEPS = {
    "bulk_transactions": run_bulk_transactions,
    "overlapping_changes": run_overlapping_changes,
    "read_beside_vacuum": read_beside_vacuum,
    "ledger": run_ledger_transactions,
    "several_matches": update_from_several_matches,
}
