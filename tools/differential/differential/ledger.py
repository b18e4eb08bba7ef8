"""Concurrent transactions whose changes commute, so their result does not depend on their order.

Each adds amounts to a few rows, by one of several kinds of statement. The model is the sum of the
amounts of the transactions that have committed.
"""

from collections import Counter
from dataclasses import dataclass, field
from random import Random

from differential.oracle import Answers
from differential.tables import UNMIRRORED_SCHEMA

_LEDGER, _POSTINGS, _BATCHES, _POSTING_NUMBERS = (
    f"{UNMIRRORED_SCHEMA}.{name}" for name in ("ledger", "postings", "batches", "posting_numbers")
)
# Each column's type, its initial value, its value after `{}` is added, and its value as a number.
# DuckDB updates a list by a delete and an insert, and the others in place.
_COLUMNS = {
    "total": ("BIGINT", "NULL", "ifnull(ledger.total, 0) + {}", "ifnull(total, 0)"),
    "entries": ("BIGINT[]", "[0]", "list_append(ledger.entries, {})", "list_sum(entries)"),
    "fields": ("STRUCT(a BIGINT)", "{'a': 0}", "{{'a': ledger.fields.a + {}}}", "fields.a"),
    "digits": ("VARCHAR", "'0'", "(ledger.digits::BIGINT + {})::VARCHAR", "digits::BIGINT"),
}
_KEYS = ("", "", "id", "code", "region, id")
_CHANGED_ROW_COUNT = 4
_BATCH_COUNT = 6
_LOAD_ROW_COUNTS = (1, 3_000, 130_000)


@dataclass
class Transaction:
    """`statements`, and their effect if they commit. `amounts` is by row id and column name."""

    statements: list[str]
    amounts: Counter[tuple[int, str]] = field(default_factory=Counter)
    loaded_row_count: int = 0
    posting_count: int = 0
    is_schema_change: bool = False


class Ledger:
    """Draws the definition of the tables, and transactions on them."""

    def __init__(self, generator: Random) -> None:
        self._generator = generator
        self._key = generator.choice(_KEYS)
        self._next_id = 0

    def build_setup_statements(self) -> list[str]:
        """Return the statements that replace the tables."""
        columns = ["id BIGINT", "code UUID", "region VARCHAR COLLATE NOCASE"]
        columns += [f"{name} {definition[0]}" for name, definition in _COLUMNS.items()]
        columns += [f"PRIMARY KEY ({self._key})"] if self._key else []
        return [
            f"CREATE OR REPLACE TABLE {_LEDGER} ({', '.join(columns)})",
            self._build_load(_CHANGED_ROW_COUNT),
            f"DROP TABLE IF EXISTS {_POSTINGS}",
            f"CREATE OR REPLACE TABLE {_BATCHES} (id BIGINT PRIMARY KEY)",
            f"CREATE SEQUENCE IF NOT EXISTS {_POSTING_NUMBERS}",
            f"""CREATE TABLE {_POSTINGS} (batch_id BIGINT REFERENCES {_BATCHES} (id),
                number BIGINT DEFAULT nextval('{_POSTING_NUMBERS}'))""",
        ]

    def draw_transaction(self) -> Transaction:
        """Return a schema change, a bulk load, or a transaction that changes rows."""
        generator = self._generator
        if generator.random() < 0.2:
            return Transaction(self._draw_schema_change(), is_schema_change=True)
        transaction = Transaction(["BEGIN"])
        if generator.random() < 0.1:
            transaction.loaded_row_count = generator.choice(_LOAD_ROW_COUNTS)
            transaction.statements.append(self._build_load(transaction.loaded_row_count))
        for _ in range(generator.randint(1, 2)):
            row_id, name = generator.randrange(_CHANGED_ROW_COUNT), generator.choice(list(_COLUMNS))
            amount = generator.randrange(1, 10**6)
            transaction.amounts[row_id, name] += amount
            transaction.statements += self._draw_addition(row_id, name, amount)
        batch_id = generator.randrange(_BATCH_COUNT)
        transaction.statements.append(f"INSERT OR IGNORE INTO {_BATCHES} VALUES ({batch_id})")
        if generator.random() < 0.2:
            transaction.posting_count = 1
            transaction.statements.append(f"INSERT INTO {_POSTINGS} VALUES ({batch_id}, DEFAULT)")
        elif generator.random() < 0.3:
            unused = f"id NOT IN (SELECT batch_id FROM {_POSTINGS})"
            transaction.statements.append(f"DELETE FROM {_BATCHES} WHERE {unused}")
        if generator.random() < 0.1:
            return Transaction([*transaction.statements, "ROLLBACK"])
        transaction.statements.append("COMMIT")
        return transaction

    def _build_load(self, row_count: int) -> str:
        start, self._next_id = self._next_id, self._next_id + row_count
        values = ", ".join(definition[1] for definition in _COLUMNS.values())
        return f"""INSERT INTO {_LEDGER} (id, code, region, {", ".join(_COLUMNS)})
            SELECT range, md5(range::VARCHAR)::UUID, 'region ' || range % 2, {values}
            FROM range({start}, {self._next_id})"""

    def _draw_addition(self, row_id: int, name: str, amount: int) -> list[str]:
        value = _COLUMNS[name][2].format(amount)
        row = f"{_LEDGER} WHERE id = {row_id}"
        update = f"UPDATE {_LEDGER} SET {name} = {value}"
        source = f"(VALUES ({row_id})) AS source (id)"
        changed_row = f"SELECT * REPLACE ({value} AS {name}) FROM {row}"
        choices = [
            [f"{update} WHERE id = {row_id}"],
            [f"{update} WHERE id = {row_id} RETURNING *"],
            [f"{update} FROM {source} WHERE ledger.id = source.id"],
            [
                f"MERGE INTO {_LEDGER} USING {source} ON ledger.id = source.id "
                f"WHEN MATCHED THEN UPDATE SET {name} = {value}"
            ],
            [
                f"CREATE OR REPLACE TEMPORARY TABLE changed_row AS {changed_row}",
                f"DELETE FROM {row}",
                f"INSERT INTO {_LEDGER} FROM changed_row",
            ],
        ]
        if self._key:
            choices += [
                [f"INSERT OR REPLACE INTO {_LEDGER} {changed_row}"],
                [f"INSERT INTO {_LEDGER} FROM {row} ON CONFLICT DO UPDATE SET {name} = {value}"],
            ]
        return self._generator.choice(choices)

    def _draw_schema_change(self) -> list[str]:
        generator, alter = self._generator, f"ALTER TABLE {_LEDGER}"
        choices = [
            [f"{alter} ADD COLUMN IF NOT EXISTS added DOUBLE DEFAULT random()"],
            [f"{alter} DROP COLUMN IF EXISTS added"],
            [f"{alter} ALTER total TYPE {generator.choice(['BIGINT', 'HUGEINT'])}"],
            [f"{alter} RENAME TO renamed", "ALTER TABLE renamed RENAME TO ledger"],
            [f"CREATE INDEX IF NOT EXISTS ledger_digits ON {_LEDGER} (digits)"],
            ["DROP INDEX IF EXISTS ledger_digits"],
            [f"COMMENT ON COLUMN {_LEDGER}.total IS 'sum'"],
            [f"VACUUM ANALYZE {_LEDGER}"],
        ]
        if not self._key:
            choices.append([f"CREATE OR REPLACE TABLE {_LEDGER} AS FROM {_LEDGER}"])
        if generator.random() < 0.2:
            return ["FORCE CHECKPOINT"]
        ending = generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
        return ["BEGIN", *generator.choice(choices), ending]


def compute_ledger_answers(committed: list[Transaction]) -> Answers:
    """Return the answers after exactly the transactions `committed`."""
    amounts = sum((item.amounts for item in committed), Counter[tuple[int, str]]())
    numbers = ", ".join(definition[3] for definition in _COLUMNS.values())
    answers: Answers = {}
    for row_id in range(_CHANGED_ROW_COUNT):
        row = tuple(amounts[row_id, name] for name in _COLUMNS)
        answers[f"SELECT {numbers} FROM {_LEDGER} WHERE id = {row_id}"] = [row]
        if digits := amounts[row_id, "digits"]:
            answers[f"SELECT count_if(id = {row_id}) FROM {_LEDGER} WHERE digits = '{digits}'"] = [
                (1,)
            ]
    row_count = _CHANGED_ROW_COUNT + sum(item.loaded_row_count for item in committed)
    posting_count = sum(item.posting_count for item in committed)
    postings = f"{_POSTINGS} LEFT JOIN {_BATCHES} ON batch_id = id"
    return answers | {
        f"SELECT count(*), count(DISTINCT id) FROM {_LEDGER}": [(row_count,) * 2],
        f"SELECT count(*), count(id), count(DISTINCT number) FROM {postings}": [
            (posting_count,) * 3
        ],
    }
