"""The schema, and the SQL that generates each commit inside DuckDB."""

import dataclasses
import json

from duckdb import DuckDBPyConnection

from zinfandel import workload as constants
from zinfandel.workload import DELAY_LAG_COMMITS, DELAY_STRIDE, Workload

_SCHEMA = """
CREATE TABLE workload (parameters VARCHAR NOT NULL);
CREATE TABLE commits (
    commit_number BIGINT PRIMARY KEY,
    writer_name VARCHAR NOT NULL
);
CREATE TABLE customers (
    customer_id INTEGER PRIMARY KEY,
    name VARCHAR NOT NULL,
    region VARCHAR NOT NULL,
    tier INTEGER NOT NULL
);
CREATE TABLE shipments (
    shipment_id {key_type} PRIMARY KEY,
    sequence_number BIGINT NOT NULL,
    customer_id INTEGER NOT NULL REFERENCES customers (customer_id),
    created_at TIMESTAMP NOT NULL,
    weight_grams INTEGER NOT NULL CHECK (weight_grams > 0),
    price_cents INTEGER NOT NULL,
    status VARCHAR NOT NULL,
    document UBIGINT[]
);
CREATE INDEX shipments_by_created_at ON shipments (created_at);
CREATE TABLE events (
    event_id BIGINT PRIMARY KEY,
    shipment_id {key_type} NOT NULL REFERENCES shipments (shipment_id),
    commit_number BIGINT NOT NULL,
    kind VARCHAR NOT NULL
);
CREATE VIEW latest_commit AS
    SELECT max(commit_number) AS commit_number, arg_max(writer_name, commit_number) AS writer_name
    FROM commits;
CREATE VIEW shipment_details AS
    SELECT shipments.*, name AS customer_name, region, tier
    FROM shipments JOIN customers USING (customer_id);
"""

# From this row count on, sequence numbers come from a table. DuckDB scans a table in parallel,
# but `range()` on one thread.
_PARALLEL_GENERATION_ROW_COUNT = 250_000


def create_schema(connection: DuckDBPyConnection, workload: Workload, writer_name: str) -> None:
    """Execute the statements of commit 0. The caller owns the transaction."""
    connection.execute(_SCHEMA.format(key_type="UUID" if workload.key_type == "uuid" else "BIGINT"))
    parameters = json.dumps(dataclasses.asdict(workload))
    connection.execute(f"INSERT INTO workload VALUES ({quote_string(parameters)})")
    connection.execute(f"""
        INSERT INTO customers
        SELECT n, 'Customer ' || n, {list(constants.REGIONS)}[1 + n % {len(constants.REGIONS)}],
               1 + n % {constants.TIER_COUNT}
        FROM range({workload.customer_count}) AS numbers(n)""")
    connection.execute(f"INSERT INTO commits VALUES (0, {quote_string(writer_name)})")


def has_schema(connection: DuckDBPyConnection) -> bool:
    """Return whether the database holds commit 0."""
    return ("workload",) in connection.execute("SHOW TABLES").fetchall()


def read_workload(connection: DuckDBPyConnection) -> Workload:
    """Return the parameters that the database was created with."""
    [(parameters,)] = connection.execute("SELECT parameters FROM workload").fetchall()
    return Workload(**json.loads(parameters))


def read_latest_commit(connection: DuckDBPyConnection) -> tuple[int, str]:
    """Return the number of the newest visible commit, and the name of its writer."""
    [(commit_number, writer_name)] = connection.execute("FROM latest_commit").fetchall()
    return commit_number, writer_name


def build_commit_statements(
    workload: Workload, first_commit: int, last_commit: int, writer_name: str
) -> list[str]:
    """Return the statements that apply commits `first_commit` to `last_commit`, inclusive.

    The result is the same whether commits are applied one at a time or as a range.
    """
    start = workload.count_shipments(first_commit - 1)
    stop = workload.count_shipments(last_commit)
    delay_start = workload.get_delay_limit(first_commit - 1)
    delay_stop = workload.get_delay_limit(last_commit)
    numbers = f"range({start}, {stop})"
    if stop - start < _PARALLEL_GENERATION_ROW_COUNT:
        insert_statements = [_build_shipment_insert(workload, numbers, delay_stop)]
    else:
        insert_statements = [
            f"CREATE TEMPORARY TABLE sequence_numbers AS FROM {numbers}",
            _build_shipment_insert(workload, "sequence_numbers", delay_stop),
            "DROP TABLE sequence_numbers",
        ]
    return [
        f"""UPDATE shipments SET status = 'delayed'
            WHERE sequence_number >= {delay_start} AND sequence_number < {delay_stop}
              AND sequence_number % {DELAY_STRIDE} = 0""",
        *insert_statements,
        f"""INSERT INTO events
            SELECT n // {DELAY_STRIDE}, {build_key_expression(workload, "n")},
                   n // {workload.batch_size} + {1 + DELAY_LAG_COMMITS}, 'delayed'
            FROM range({delay_start}, {delay_stop}, {DELAY_STRIDE}) AS numbers(n)""",
        f"""INSERT INTO commits
            SELECT range, {quote_string(writer_name)}
            FROM range({first_commit}, {last_commit + 1})""",
    ]


def build_key_expression(workload: Workload, sequence_number: int | str) -> str:
    """Return the SQL for the primary key of `sequence_number`, a value or a column name."""
    if workload.key_type == "uuid":
        return f"md5('{workload.seed}:' || {sequence_number})::UUID"
    return str(sequence_number)


def build_timestamp_expression(sequence_number: int | str) -> str:
    """Return the SQL for `created_at` of `sequence_number`, a value or a column name."""
    return f"epoch_ms({constants.START_EPOCH_MILLISECONDS} + {sequence_number})"


def quote_string(text: str) -> str:
    """Return `text` as an SQL string literal."""
    return "'" + text.replace("'", "''") + "'"


def _build_shipment_insert(workload: Workload, numbers: str, delay_limit: int) -> str:
    customer_hash = f"{_build_hash_expression(workload, constants.CUSTOMER_MULTIPLIER)} % 65536"
    weight_hash = _build_hash_expression(workload, constants.WEIGHT_MULTIPLIER)
    price_hash = _build_hash_expression(workload, constants.PRICE_MULTIPLIER)
    document = "NULL"
    if workload.document_bytes:
        row_hash = f"('0x' || md5('{workload.seed}:' || range)[:16])::UBIGINT"
        masks = f"{workload.list_document_masks()}::UBIGINT[]"
        document = f"list_transform({masks}, lambda mask: xor(mask, row_hash))"
        numbers = f"(SELECT range, {row_hash} AS row_hash FROM {numbers})"
    return f"""
        INSERT INTO shipments
        SELECT {build_key_expression(workload, "n")}, n,
               (({customer_hash}) * ({customer_hash}) * {workload.customer_count}) >> 32,
               {build_timestamp_expression("n")},
               1 + {weight_hash} % {constants.MAX_WEIGHT_GRAMS},
               1 + {price_hash} % {constants.MAX_PRICE_CENTS},
               if(n % {DELAY_STRIDE} = 0 AND n < {delay_limit}, 'delayed', 'on_time'),
               {document}
        FROM {numbers} AS numbers(n)"""


def _build_hash_expression(workload: Workload, multiplier: int) -> str:
    """Return a cubic polynomial of `n` modulo a prime. No intermediate value exceeds 2**62."""
    modulus = constants.HASH_MODULUS
    base = f"((n % {constants.ATTRIBUTE_PERIOD} * {multiplier} + {workload.seed}) % {modulus})"
    return f"({base} * {base} % {modulus} * {base} % {modulus})"
