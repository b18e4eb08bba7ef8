"""A wide table with a random primary key, a narrow table that it refers to, and their oracle.

Row `n` of each table is a function of `n`, and a commit appends to `orders`.
"""

from dataclasses import dataclass

_NUMBER_COLUMN_COUNT = 26
_TEXT_COLUMN_COUNT = 4
_ORDERS_PER_CUSTOMER = 10
_JOIN_KEY_COUNT = 3
# One key in this many selects a join, and the others a lookup.
_JOIN_INTERVAL = 5
# Both are prime, so a multiplication permutes the row numbers.
_MODULUS = 2**31 - 1
_KEY_MODULUS = 2**61 - 1
_KEY_MULTIPLIER = 1_425_089_352_415_399_810
_MULTIPLIER = 742_938_285


def _compute_key(number: int) -> int:
    return (number + 1) * _KEY_MULTIPLIER % _KEY_MODULUS


def _build_key(number: str) -> str:
    return f"(({number} + 1)::HUGEINT * {_KEY_MULTIPLIER} % {_KEY_MODULUS})::BIGINT"


def _compute_value(number: int, column_index: int) -> int:
    base = (number * _MULTIPLIER + column_index) % _MODULUS
    return base * base % _MODULUS * (base + column_index) % _MODULUS


def _build_value(column_index: int) -> str:
    base = f"((n * {_MULTIPLIER} + {column_index}) % {_MODULUS})"
    return f"({base} * {base} % {_MODULUS} * ({base} + {column_index}) % {_MODULUS})"


@dataclass(frozen=True)
class WideSchema:
    """`row_count` is the initial size of `orders`. It has the interface of `Schema`."""

    row_count: int
    batch_size: int = 10

    @property
    def customer_count(self) -> int:
        """The row count of `customers`, which never changes."""
        return max(self.row_count // _ORDERS_PER_CUSTOMER, 1)

    def build_commit(self, commit_number: int) -> str:
        """Return the transaction `commit_number`, which starts at 1."""
        stop = self.row_count + commit_number * self.batch_size
        orders = self._build_orders(f"range({stop - self.batch_size}, {stop})")
        commit = f"INSERT INTO commits VALUES ({commit_number})"
        return f"BEGIN; INSERT INTO orders {orders}; {commit}; COMMIT"

    def build_query(self, key: int, commit_number: int) -> str:
        """Return a lookup of the order that is `key` rows old, or a join from a few such orders."""
        order_ids = [_compute_key(number) for number in self._select_orders(key, commit_number)]
        if not self._is_join(key):
            return f"SELECT * FROM orders WHERE order_id = {order_ids[0]}"
        # With the keys in an IN list, DuckDB scans both tables.
        values = ", ".join(f"({order_id})" for order_id in order_ids)
        return f"""
            SELECT count(*), sum(number_0), sum(number_1), sum(credit_limit)
            FROM (VALUES {values}) AS keys(order_id)
            JOIN orders USING (order_id) JOIN customers USING (customer_id)"""

    def compute_answer(self, key: int, commit_number: int) -> list[int | str]:
        """Return the expected row of `build_query`, without DuckDB."""
        numbers = self._select_orders(key, commit_number)
        customers = [number // _ORDERS_PER_CUSTOMER % self.customer_count for number in numbers]
        if self._is_join(key):
            sums = [sum(_compute_value(number, index) for number in numbers) for index in (0, 1)]
            return [len(numbers), *sums, sum(_compute_value(number, 0) for number in customers)]
        [number], [customer] = numbers, customers
        values = [_compute_value(number, index) for index in range(_NUMBER_COLUMN_COUNT)]
        texts = [f"item {value:x}" for value in values[:_TEXT_COLUMN_COUNT]]
        return [_compute_key(number), _compute_key(customer), number, *values, *texts]

    def list_load_statements(self) -> list[str]:
        """Return the statements that create the content at commit 0."""
        columns = [f"number_{index} INTEGER" for index in range(_NUMBER_COLUMN_COUNT)]
        columns += [f"text_{index} VARCHAR" for index in range(_TEXT_COLUMN_COUNT)]
        return [
            "CREATE TABLE commits AS SELECT 0::BIGINT AS commit_number",
            "CREATE TABLE customers (customer_id BIGINT PRIMARY KEY, credit_limit INTEGER)",
            f"""INSERT INTO customers SELECT {_build_key("n")}, {_build_value(0)}
                FROM range({self.customer_count}) AS numbers(n)""",
            f"""CREATE TABLE orders (order_id BIGINT PRIMARY KEY, customer_id BIGINT,
                sequence_number BIGINT, {", ".join(columns)})""",
            # DuckDB scans a table in parallel, but `range()` on one thread.
            f"CREATE TEMP TABLE row_numbers AS FROM range({self.row_count})",
            f"INSERT INTO orders {self._build_orders('row_numbers')}",
        ]

    def _build_orders(self, numbers: str) -> str:
        customer = f"n // {_ORDERS_PER_CUSTOMER} % {self.customer_count}"
        values = [_build_value(index) for index in range(_NUMBER_COLUMN_COUNT)]
        texts = [f"format('item {{:x}}', {value})" for value in values[:_TEXT_COLUMN_COUNT]]
        columns = [_build_key("n"), _build_key(customer), "n", *values, *texts]
        return f"SELECT {', '.join(columns)} FROM {numbers} AS numbers(n)"

    def _is_join(self, key: int) -> bool:
        return key % _JOIN_INTERVAL == _JOIN_INTERVAL - 1

    def _select_orders(self, key: int, commit_number: int) -> list[int]:
        """A join also reads orders of a half and a third of the age `key`."""
        last_number = self.row_count + commit_number * self.batch_size - 1
        divisors = range(1, 1 + (_JOIN_KEY_COUNT if self._is_join(key) else 1))
        return sorted({last_number - key // divisor for divisor in divisors})
