"""A stored version whose WAL has an ALTER opens, unless a replay could compute other values."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully

CREATE_TABLE = """CREATE TABLE {} AS SELECT range AS n, ' a' || range AS s, '[1]' AS j,
    '2024-01-0' || (range + 1) AS d, to_timestamp(range) AS t FROM range(9)"""
REPRODUCIBLE_CHANGES = [
    "ADD COLUMN tags JSON DEFAULT '{}'::JSON",
    "ADD COLUMN tags INT[] DEFAULT [1, 2]",
    "ALTER j TYPE JSON",
    "ALTER s TYPE TEXT USING upper(trim(s))",
    "ALTER s TYPE TEXT USING coalesce(substring(s, 2), 'none')",
    "ALTER n TYPE BOOLEAN USING n > 5 AND s IS NOT NULL",
    "ALTER n TYPE TEXT USING CASE WHEN n BETWEEN 1 AND 3 THEN 'low' ELSE 'high' END",
    "ALTER d TYPE TIMESTAMP USING strptime(d, '%Y-%m-%d')",
]
SESSION_DEPENDENT_CHANGES = [
    "ALTER s TYPE BOOLEAN USING s = ' A1'",
    "ALTER t TYPE TEXT USING t.concat('')",
    "ALTER n TYPE DOUBLE USING n / 2",
    "ALTER n TYPE BOOLEAN USING n > random()",
    "ALTER d TYPE TIMESTAMP USING strptime(d || '+01', '%Y-%m-%d%z')",
]


def import_altered_tables(url, path, changes):
    """Imports a database whose WAL applies each of `changes` to a table. Returns the statements."""
    statements = [CREATE_TABLE.format(f"t{index}") for index in range(len(changes))]
    statements.append("CHECKPOINT")
    statements += [f"ALTER TABLE t{index} {change}" for index, change in enumerate(changes)]
    create_database(path, script := ";".join(statements))
    assert "imported 2 files" in run_successfully("import", path, url)
    return script


def test_reproducible_alters_are_replayed(url, open_reader, tmp_path):
    script = import_altered_tables(url, tmp_path / "x.duckdb", REPRODUCIBLE_CHANGES)
    reader = open_reader()
    with duckdb.connect().execute(script) as expected:
        for query in (f"FROM t{index}" for index in range(len(REPRODUCIBLE_CHANGES))):
            assert reader.execute(query).fetchall() == expected.execute(query).fetchall()


@pytest.mark.parametrize("change", SESSION_DEPENDENT_CHANGES)
def test_alter_that_depends_on_the_session_is_refused(url, open_reader, tmp_path, change):
    import_altered_tables(url, tmp_path / "x.duckdb", [change])
    with pytest.raises(duckdb.Error, match="without its values"):
        open_reader().execute("FROM t0")
