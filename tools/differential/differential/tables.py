"""The names that statements use, and the tables that exist."""

from dataclasses import dataclass
from random import Random

from duckdb import DuckDBPyConnection

SCHEMA_NAMES = ("schema_0", "schema_1")
TABLE_NAMES = (
    "main.table_0",
    "main.table_1",
    "schema_0.table_2",
    "schema_0.table_0",
    "schema_1.table_3",
)
# Each series for zone maps replaces this table.
ZONE_TABLE_NAME = "main.table_4"
# The local file lacks this schema, and no random statement changes its types, macros or sequences.
UNMIRRORED_SCHEMA = "unmirrored"
UNMIRRORED_TABLE_NAMES = (f"{UNMIRRORED_SCHEMA}.table_0", f"{UNMIRRORED_SCHEMA}.table_1")
# Each schema has another definition of this macro.
KEY_MACRO_NAME = "get_key"
# These two exist in every schema except `main`.
SCHEMA_MACRO_NAME = "get_schema_key"
SCHEMA_TYPE_NAME = "schema_type"
TEMPORARY_MACRO_NAME = "get_temporary_key"
VIEW_NAMES = ("view_0", "view_1")
MACRO_NAMES = ("macro_0", "macro_1")
TABLE_MACRO_NAME = "table_macro"
SEQUENCE_NAMES = ("sequence_0", "sequence_1")
GENERATED_COLUMN = "doubled_id"
# Most values of `id` are below this, so that statements and lookups often meet the same rows.
ID_LIMIT = 3000


@dataclass(frozen=True)
class Table:
    """Every table has the column `id`. `column_types` has the other writable columns."""

    name: str
    column_types: dict[str, str]
    row_count: int
    max_id: int

    @property
    def schema(self) -> str:
        """The name of the table's schema."""
        return self.name.partition(".")[0]

    @property
    def is_mirrored(self) -> bool:
        """Whether the local file has the table too."""
        return self.schema != UNMIRRORED_SCHEMA

    def draw_column(self, generator: Random, *preferred_types: str) -> tuple[str, str]:
        """Return the name and type of a column, of one of `preferred_types` if there is one."""
        columns = list(self.column_types.items()) or [("missing", "INTEGER")]
        return generator.choice([item for item in columns if item[1] in preferred_types] or columns)


def read_tables(connection: DuckDBPyConnection) -> list[Table]:
    """Return the tables that `connection` sees."""
    rows = connection.execute(f"""
        SELECT schema_name || '.' || table_name,
               list((column_name, data_type) ORDER BY column_index)
                   FILTER (column_name NOT IN ('id', '{GENERATED_COLUMN}'))
        FROM duckdb_columns()
        WHERE database_name = current_database() AND starts_with(table_name, 'table_')
        GROUP BY ALL ORDER BY 1""").fetchall()
    return [
        Table(
            name,
            dict(columns or []),
            *connection.execute(f"SELECT count(*), ifnull(max(id), 0) FROM {name}").fetchall()[0],
        )
        for name, columns in rows
    ]
