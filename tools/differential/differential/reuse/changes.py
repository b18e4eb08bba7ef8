"""The schema of a reuse history, and its random changes.

Each `DOUBLE` is a multiple of 0.25, so that a sum does not depend on the order of its terms.
"""

from collections.abc import Callable
from random import Random

# A plan template needs a column with more than 256 values.
TENANT_COUNT = 2_000
START_TIME = "TIMESTAMP '2026-03-27 00:00:00'"
# The rows of the first load cover this time, which includes a change to daylight saving time.
INITIAL_SECONDS = 4 * 86_400
_VIEW_FILTERS = ("amount >= 0", "amount < 500", "status <> 'open'", "tenant % 2 = 0")
_MACRO_BODIES = ("x + 1", "x * 2", "x // 10", "least(x, 100)")


def build_tenant_name(tenant: str) -> str:
    """Return the expression for the `VARCHAR` key of `tenant`. Long names share a prefix."""
    prefix = f"['t', 'T', 'tenant-with-a-long-name-'][{tenant} % 3 + 1]"
    return f"({prefix} || ({tenant} // 3)::VARCHAR)"


def build_tenant_uuid(tenant: str) -> str:
    """Return the expression for the `UUID` key of `tenant`."""
    return f"md5(({tenant})::VARCHAR)::UUID"


class Changes:
    """Draws statements that leave the same rows in every database that has run all earlier ones."""

    def __init__(self, generator: Random, row_group_size: int) -> None:
        self._generator = generator
        self._row_group_size = row_group_size
        self._initial_row_count = max(row_group_size * 9 // 2, 40_000)
        self._next_id = 0
        self._kinds: dict[Callable[[], str], int] = {
            self._build_append: 8,
            self._build_late_append: 3,
            self._build_update: 10,
            self._build_delete: 5,
            self._build_upsert: 3,
            self._build_dimension_change: 4,
            self._build_definition_change: 4,
            self._build_column_change: 2,
            self._build_table_replacement: 1,
            self._build_bulk_load: 1,
            self._build_transaction: 3,
        }

    def build_schema(self) -> list[str]:
        """Return the statements that create and load every object."""
        primary_key = self._generator.choice(["", "PRIMARY KEY"])
        return [
            f"""CREATE TABLE events (
                id BIGINT {primary_key}, tenant INTEGER, tenant_name VARCHAR, tenant_uuid UUID,
                created_at TIMESTAMP, status VARCHAR, amount INTEGER, quantity INTEGER,
                price DECIMAL(12, 2), weight DOUBLE)""",
            self._build_insert(self._initial_row_count),
            f"""CREATE TABLE tenants AS SELECT range::INTEGER AS tenant, 'region' || range % 5
                AS region, range % 3 AS tier FROM range({TENANT_COUNT})""",
            "CREATE TABLE limits AS SELECT 1 AS tenant, 500 AS amount",
            "CREATE TABLE rollup (tenant INT, day DATE, total BIGINT, PRIMARY KEY (tenant, day))",
            self._build_upsert(),
            "CREATE SCHEMA archive",
            "CREATE TABLE archive.events AS FROM events WHERE id % 7 = 0",
            self._build_view(),
            self._build_macro(),
            self._build_table_macro(),
        ]

    def draw_change(self) -> str:
        """Return a script that changes rows or definitions."""
        [build_change] = self._generator.choices(list(self._kinds), list(self._kinds.values()))
        return build_change()

    def _build_insert(self, row_count: int, delay_seconds: int = 0) -> str:
        first_id, self._next_id = self._next_id, self._next_id + row_count
        seconds = f"id * {INITIAL_SECONDS} // {self._initial_row_count} - {delay_seconds}"
        tenant = f"(pow({TENANT_COUNT}, hash(id) % 1000 / 1000) - 1)::INTEGER"
        return f"""INSERT INTO events BY NAME
            SELECT id, tenant, {build_tenant_name("tenant")} AS tenant_name,
                {build_tenant_uuid("tenant")} AS tenant_uuid,
                {START_TIME} + to_seconds({seconds}) AS created_at,
                ['open', 'paid', 'Paid', 'void', NULL][id * 7 % 5 + 1] AS status,
                nullif(id * 31 % 1000, 13) AS amount, id * 17 % 50 AS quantity,
                id * 13 % 10000 * 0.01 AS price, id * 11 % 400 / 4 - 20 AS weight
            FROM (SELECT range AS id, nullif({tenant}, 9) AS tenant
                FROM range({first_id}, {self._next_id}))"""

    def _build_append(self) -> str:
        return self._build_insert(self._generator.choice([1, 1, 5, 300, 3_000]))

    def _build_late_append(self) -> str:
        delay_seconds = self._generator.randrange(INITIAL_SECONDS)
        return self._build_insert(self._generator.choice([1, 50]), delay_seconds)

    def _build_bulk_load(self) -> str:
        return self._build_insert(self._row_group_size + self._generator.randrange(3_000))

    def _draw_rows(self) -> str:
        """Return a condition for a few old or new rows, or for a row group."""
        generator = self._generator
        row_id, tenant = generator.randrange(self._next_id), generator.randrange(6)
        return generator.choice(
            [
                f"id = {row_id}",
                f"id BETWEEN {row_id} AND {row_id + 30}",
                f"id BETWEEN {row_id} AND {row_id + 2_000} AND tenant = {tenant}",
                f"id % 5000 = {row_id % 5000}",
                f"id >= {self._next_id - generator.choice([1, 20])}",
                f"id < {generator.randrange(50)}",
                f"id // 2048 = {row_id // 2048}",
            ]
        )

    def _build_update(self) -> str:
        generator = self._generator
        tenant = str(generator.randrange(6))
        assignment = generator.choice(
            [
                "amount = amount + 1",
                f"amount = {generator.choice(['NULL', '-5000', '90000', '7'])}",
                "quantity = quantity + 1, price = price + 0.01",
                "weight = -weight",
                f"status = {generator.choice(['NULL', *map(repr, ['paid', 'OPEN', 'new'])])}",
                f"tenant = {generator.choice([tenant, 'NULL'])}",
                f"tenant_name = {build_tenant_name(tenant)}",
                f"tenant_uuid = {build_tenant_uuid(tenant)}",
                f"created_at = created_at + INTERVAL ({generator.randint(-72, 72)}) HOUR",
                f"tenant = {tenant}, created_at = created_at - INTERVAL 1 DAY",
            ]
        )
        return f"UPDATE events SET {assignment} WHERE {self._draw_rows()}"

    def _build_delete(self) -> str:
        extreme = self._generator.choice(["min", "max"])
        column = self._generator.choice(["amount", "created_at"])
        is_extreme = f"{column} = (SELECT {extreme}({column}) FROM events)"
        condition = is_extreme if self._generator.random() < 0.3 else self._draw_rows()
        return f"DELETE FROM events WHERE {condition}"

    def _build_upsert(self) -> str:
        return f"""INSERT INTO rollup
            SELECT tenant, created_at::DATE, coalesce(sum(amount), 0) FROM events
            WHERE tenant IS NOT NULL AND ({self._draw_rows()}) GROUP BY ALL
            ON CONFLICT DO UPDATE SET total = total + excluded.total"""

    def _build_dimension_change(self) -> str:
        tenant = self._generator.randrange(6)
        return self._generator.choice(
            [
                f"UPDATE tenants SET region = 'region{tenant}' WHERE tenant % 6 = {5 - tenant}",
                f"UPDATE tenants SET tier = tier + 1 WHERE tenant = {tenant}",
                f"DELETE FROM tenants WHERE tenant = {tenant}",
                f"INSERT INTO tenants VALUES ({tenant}, 'region9', 0)",
                f"UPDATE limits SET tenant = {tenant}",
                f"UPDATE limits SET amount = {self._generator.randrange(1000)}",
                f"DELETE FROM archive.events WHERE {self._draw_rows()}",
                "TRUNCATE rollup",
            ]
        )

    def _build_view(self) -> str:
        condition = self._generator.choice(_VIEW_FILTERS)
        return f"CREATE OR REPLACE VIEW visible_events AS FROM events WHERE {condition}"

    def _build_macro(self) -> str:
        return f"CREATE OR REPLACE MACRO adjust(x) AS {self._generator.choice(_MACRO_BODIES)}"

    def _build_table_macro(self) -> str:
        condition = f"tenant = key AND {self._generator.choice(_VIEW_FILTERS)}"
        return f"CREATE OR REPLACE MACRO events_of(key) AS TABLE FROM events WHERE {condition}"

    def _build_definition_change(self) -> str:
        return self._generator.choice(
            [
                self._build_view(),
                self._build_macro(),
                self._build_table_macro(),
                "CREATE OR REPLACE MACRO abs(x) AS x + 1",
                "CREATE OR REPLACE MACRO abs(x) AS x; DROP MACRO abs",
            ]
        )

    def _build_column_change(self) -> str:
        alter = "ALTER TABLE events"
        number = self._generator.randrange(100)
        return self._generator.choice(
            [
                f"""BEGIN; {alter} RENAME amount TO swapped; {alter} RENAME quantity TO amount;
                    {alter} RENAME swapped TO quantity; COMMIT""",
                f"{alter} DROP weight; {alter} ADD weight DOUBLE DEFAULT {number}",
                f"{alter} ALTER price TYPE DECIMAL(18, {2 + number % 3})",
                "ALTER TABLE tenants ALTER tier TYPE BIGINT USING tier + 1",
            ]
        )

    def _build_table_replacement(self) -> str:
        number = self._generator.randrange(7)
        return self._generator.choice(
            [
                f"CREATE OR REPLACE TABLE archive.events AS FROM events WHERE id % 7 = {number}",
                f"CREATE OR REPLACE TABLE limits AS SELECT {number} AS tenant, 300 AS amount",
                f"""BEGIN; CREATE TABLE staged AS SELECT * REPLACE ('region{number}' AS region)
                    FROM tenants; DROP TABLE tenants; ALTER TABLE staged RENAME TO tenants;
                    COMMIT""",
            ]
        )

    def _build_transaction(self) -> str:
        statements = [self._build_append(), self._build_update(), self._build_delete()]
        self._generator.shuffle(statements)
        ending = self._generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])
        return "; ".join(["BEGIN", *statements, ending])
