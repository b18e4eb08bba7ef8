"""Cases in which one statement could leave a wrong entry in the cache, for later ones to use."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import TextIO

from duckdb import DuckDBPyConnection

from differential.oracle import DifferenceError
from differential.reuse.clients import Client
from differential.reuse.queries import Panel, Query
from differential.routes import READER_ALIAS

# Enough executions for a plan template, or for partial aggregates.
_REPEAT_COUNT = 8
_SHAPE_COUNT = 12
# Each has two values, and an expression whose result depends on the setting.
_GLOBAL_SETTINGS = (
    ("TimeZone", ("Asia/Tokyo", "UTC"), "day(timezone('UTC', created_at))"),
    ("default_order", ("desc", "asc"), "list_sort([quantity, 25])[1]"),
    ("default_null_order", ("nulls_first", "nulls_last"), "list_sort([quantity, NULL])[1]"),
    ("integer_division", ("true", "false"), "quantity / 8"),
)
_EXCHANGE_ALIASES = f"""ALTER DATABASE {READER_ALIAS} SET ALIAS TO spare;
    ALTER DATABASE other SET ALIAS TO {READER_ALIAS}; ALTER DATABASE spare SET ALIAS TO other"""


class Interference:
    """Runs its cases in turn."""

    def __init__(self, generator: Random, log: TextIO) -> None:
        self._generator = generator
        self._log = log
        cases = [
            self._check_stopped_scans,
            self._check_global_setting,
            self._check_exchanged_aliases,
            self._check_attached_qualifier,
        ]
        self._cases = itertools.cycle(generator.sample(cases, len(cases)))

    def check_next_case(
        self, instance: DuckDBPyConnection, reference: DuckDBPyConnection, panels: list[Panel]
    ) -> int:
        """Return the number of checked answers. `instance` is unusable afterwards."""
        self._instance, self._reference, self._panels = instance, reference, panels
        self._client = Client("interfering", instance, reference, self._log)
        check_case = next(self._cases)
        self._log.write(f"-- {check_case.__name__}\n")
        return check_case()

    def _check_queries(self, queries: list[Query]) -> int:
        return sum(self._client.check_query(query, self._generator) for query in queries)

    def _check_stopped_scans(self) -> int:
        """A LIMIT stops the scan at the first groups that exceed a small cache."""
        generator = self._generator
        self._instance.execute(f"SET threads = {generator.choice([1, 2])}")
        [(row_count,)] = self._reference.execute("SELECT max(id) FROM events").fetchall()
        answer_count = 0
        for kilobytes in (200, 600, 2_000):
            self._instance.execute(f"SET pailfs_reuse_memory = '{kilobytes}KB'")
            first_id = row_count - generator.randrange(5_000, 16_000)
            query = f"SELECT if(id < {first_id}, NULL, sha256(id::VARCHAR)) FROM events GROUP BY 1"
            expected_rows = set(self._reference.execute(query).fetchall())
            for limit in (10, 10, generator.randrange(1, 100), None, None):
                text = f"{query} LIMIT {limit}" if limit else query
                rows = self._instance.execute(text).fetchall()
                expected_count = min(limit or len(expected_rows), len(expected_rows))
                if len(rows) != expected_count or len(set(rows) & expected_rows) != len(rows):
                    raise DifferenceError(f"{text} returned {len(rows)} of {expected_count} rows")
                answer_count += 1
        query = """SELECT count(*), sum(amount) FROM events
            WHERE tenant IN (SELECT tenant FROM tenants WHERE region LIKE '%{}')"""
        return answer_count + self._check_queries([Query(query.format(end), ()) for end in "xx1x1"])

    def _check_global_setting(self) -> int:
        """The answers during the changes can be those of either value, so only later ones count."""
        name, values, expression = self._generator.choice(_GLOBAL_SETTINGS)
        statements = [f"SET GLOBAL {name} = '{value}'" for value in values]
        texts = [
            f"SELECT {expression} AS {'v' * count}, sum(amount + {count}) FROM events {condition}"
            " GROUP BY 1 ORDER BY 1"
            for count in range(1, _SHAPE_COUNT)
            for condition in ("", "WHERE id = 1000")
        ]
        queries = [Query(text, ()) for text in texts]
        queries += [panel.draw_query(self._generator) for panel in self._panels[:2]]
        is_finished = threading.Event()

        def change_setting_repeatedly(connection: DuckDBPyConnection) -> None:
            while not is_finished.is_set():
                connection.execute("; ".join(statements * 10))

        with ThreadPoolExecutor() as executor:
            changes = executor.submit(change_setting_repeatedly, self._instance.cursor())
            try:
                for query in queries:
                    for _ in range(_REPEAT_COUNT):
                        self._instance.execute(query.text, query.parameters).fetchall()
            finally:
                is_finished.set()
            changes.result()
        answer_count = 0
        for statement in statements:
            self._instance.execute(statement)
            self._reference.execute(statement.replace("GLOBAL", "SESSION"))
            answer_count += self._check_queries(queries)
        return answer_count

    def _check_exchanged_aliases(self) -> int:
        """An open transaction keeps the reader under its old alias. Others see the new one."""
        self._instance.execute("""USE memory; ATTACH ':memory:' AS other;
            CREATE TABLE other.events AS SELECT -1 AS id;
            CREATE VIEW other.visible_events AS FROM other.events""")
        texts = [f"SELECT min(id) FROM {{}}.{name}" for name in ("events", "visible_events")]
        texts = [f"{text} WHERE id < 5000" for text in texts]
        reader_rows = [self._reference.execute(text.format("main")).fetchall() for text in texts]

        def check_alias(connection: DuckDBPyConnection, alias: str, is_reader: bool) -> None:
            for text, rows in list(zip(texts, reader_rows, strict=True)) * _REPEAT_COUNT:
                answer = connection.execute(text.format(alias)).fetchall()
                if answer != (rows if is_reader else [(-1,)]):
                    raise DifferenceError(f"{text.format(alias)} read the other database: {answer}")

        transaction = self._instance.cursor().execute("USE memory; BEGIN")
        transaction.execute(texts[0].format(READER_ALIAS)).fetchall()
        for reader_alias, local_alias in itertools.permutations(["other", READER_ALIAS]):
            self._instance.execute(_EXCHANGE_ALIASES)
            if reader_alias == "other":
                check_alias(self._instance, reader_alias, True)
            check_alias(transaction, READER_ALIAS, True)
            check_alias(self._instance, local_alias, False)
        return 5 * len(texts) * _REPEAT_COUNT

    def _check_attached_qualifier(self) -> int:
        query = Query("SELECT region.upper() FROM tenants WHERE tenant = 100", ())
        answer_count = self._check_queries([query] * _REPEAT_COUNT)
        for statement in (
            "ATTACH ':memory:' AS region; CREATE MACRO region.upper() AS 'macro'",
            "DETACH region",
        ):
            self._instance.execute(statement)
            self._reference.execute(statement)
            answer_count += self._check_queries([query] * _REPEAT_COUNT)
        return answer_count
