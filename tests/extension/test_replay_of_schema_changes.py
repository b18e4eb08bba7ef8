"""Schema changes reach readers and the next writer with the original writer's values.

Every statement here must succeed. `test_commits_by_checkpoint.py` has the one refusal.
"""

import pytest

SCHEMA = """
    CREATE SEQUENCE numbers;
    CREATE TABLE items AS
        SELECT id, if(id % 2 = 0, 'a', 'B') AS label,
            TIMESTAMP '2024-01-01 03:00:00' AS local_time,
            TIMESTAMPTZ '2024-01-01 03:00:00+00' AS instant
        FROM range(10) AS ids(id);
    CREATE TABLE events (id INTEGER);
    CREATE SEQUENCE owned_ids;
    CREATE TABLE sequence_owner (id BIGINT DEFAULT nextval('owned_ids'));
    ALTER SEQUENCE owned_ids OWNED BY sequence_owner;
"""
CHICAGO = "SET TimeZone = 'America/Chicago'"
MOOD = "CREATE TYPE mood AS ENUM ('a', 'B')"


def add_column(definition):
    return f"ALTER TABLE items ADD COLUMN IF NOT EXISTS added {definition}"


def convert_label(expression):
    return f"ALTER TABLE items ALTER label TYPE VARCHAR USING ({expression})::VARCHAR"


# The last statement is the schema change. Earlier ones prepare the session.
COMMON_CHANGES = {
    "add_uuid": [add_column("UUID DEFAULT uuid()")],
    "add_current_timestamp": [add_column("TIMESTAMPTZ DEFAULT current_timestamp")],
    "convert_using_uuid": ["ALTER TABLE items ALTER label TYPE UUID USING uuid()"],
    "convert_to_timestamptz": [CHICAGO, "ALTER TABLE items ALTER local_time TYPE TIMESTAMPTZ"],
    "convert_to_date": ["ALTER TABLE items ALTER instant TYPE DATE"],
    "drop_sequence_owner": ["DROP TABLE sequence_owner"],
}
# These depend on how names are resolved, or on the type of a value.
BINDING_CHANGES = {
    "convert_using_enum_cast": [MOOD, "ALTER TABLE items ALTER label TYPE mood USING label::mood"],
    "convert_using_qualified_cast": [
        "CREATE SCHEMA types; CREATE TYPE types.mood AS ENUM ('a', 'B')",
        "SET search_path = 'main,types'",
        "ALTER TABLE items ALTER label TYPE mood USING label::mood",
    ],
    "alter_beside_generated_cast": [
        MOOD,
        "CREATE TABLE moods (label VARCHAR, feeling mood AS (label::mood), id INTEGER)",
        "ALTER TABLE moods ALTER id TYPE BIGINT",
    ],
    "alter_beside_checked_cast": [
        MOOD,
        "CREATE TABLE moods (label VARCHAR CHECK (label::mood IS NOT NULL), id INTEGER)",
        "ALTER TABLE moods DROP id",
    ],
    "convert_variant_in_time_zone": [
        "CREATE TABLE variants AS SELECT instant::VARIANT AS value FROM items",
        CHICAGO,
        "ALTER TABLE variants ALTER value TYPE DATE",
    ],
    "convert_using_field_named_as_column": [
        "CREATE TABLE fields AS SELECT id, label, {'id': instant} AS nested FROM items",
        CHICAGO,
        "ALTER TABLE fields ALTER label TYPE VARCHAR USING nested.id::VARCHAR",
    ],
}
OTHER_CHANGES = {
    "add_now": [add_column("TIMESTAMPTZ DEFAULT now()")],
    "add_random": [add_column("DOUBLE DEFAULT random()")],
    "add_random_unconditionally": ["ALTER TABLE items ADD COLUMN added DOUBLE DEFAULT random()"],
    "add_nextval": [add_column("BIGINT DEFAULT nextval('numbers')")],
    "add_timestamptz_literal": [CHICAGO, add_column("TIMESTAMPTZ DEFAULT '2024-01-01 03:00:00'")],
    "add_current_setting": [CHICAGO, add_column("VARCHAR DEFAULT current_setting('TimeZone')")],
    "add_struct_field": [
        "ALTER TABLE items ADD COLUMN nested STRUCT(first INTEGER)",
        "UPDATE items SET nested = {'first': 1}",
        CHICAGO,
        "ALTER TABLE items ADD COLUMN nested.second TIMESTAMPTZ "
        "DEFAULT '2024-01-01 03:00:00'::TIMESTAMPTZ",
    ],
    "convert_using_now": [convert_label("now()")],
    "convert_using_nextval": [convert_label("nextval('numbers')")],
    "convert_using_transaction_id": [convert_label("txid_current()")],
    "convert_using_variable": ["SET VARIABLE name = 'x'", convert_label("getvariable('name')")],
    "convert_using_temporary_macro": [
        "CREATE TEMPORARY MACRO add_suffix(text) AS text || '!'",
        convert_label("add_suffix(label)"),
    ],
    "convert_using_collation": ["SET default_collation = 'nocase'", convert_label("label < 'b'")],
    "convert_using_icu_collation": [convert_label("label COLLATE de < 'b'")],
    "convert_using_integer_division": ["SET integer_division = true", convert_label("id / 3")],
    "convert_using_null_order": [
        "SET default_null_order = 'NULLS_FIRST'",
        convert_label("list_sort([id, NULL])"),
    ],
    "convert_using_calendar": ["SET Calendar = 'japanese'", convert_label("year(instant)")],
    "convert_to_text_in_time_zone": [CHICAGO, "ALTER TABLE items ALTER instant TYPE VARCHAR"],
    "convert_to_date_in_time_zone": [CHICAGO, "ALTER TABLE items ALTER instant TYPE DATE"],
    "drop_sequence_owner_cascade": ["DROP TABLE sequence_owner CASCADE"],
    "replace_sequence_owner": ["CREATE OR REPLACE TABLE sequence_owner AS SELECT 1 AS id"],
}
INSERT = "INSERT INTO items (id) VALUES (100)"
# For each: the steps before the schema change, and those after it.
CONTEXTS = {
    "open_read_transaction": ([("other", "BEGIN; SELECT count(*) FROM events")], [INSERT]),
    "open_write_transaction": (
        [("other", "BEGIN; INSERT INTO events VALUES (1)")],
        [("other", "COMMIT"), INSERT],
    ),
    "transaction_with_row_changes": (
        ["BEGIN", "INSERT INTO events VALUES (1)", "INSERT INTO items (id) VALUES (50)"],
        [INSERT, "INSERT INTO events VALUES (2)", "COMMIT"],
    ),
    "rollback": (["BEGIN"], ["ROLLBACK", INSERT]),
}


COMMENTS = "SELECT table_name, column_name, comment FROM duckdb_columns() WHERE comment NOT NULL"
TEMPORARY_MACRO = "CREATE TEMPORARY MACRO keep(x) AS x"
# Changes that compute no value, and whose replay binds the table's other expressions again.
REBINDING_CHANGES = {
    "comment_on_new_view_column": [
        "CREATE VIEW all_events AS FROM events; ALTER TABLE events ADD COLUMN note VARCHAR",
        "FROM all_events; COMMENT ON COLUMN all_events.note IS 'text'",
    ],
    "comment_beside_macro_of_other_schema": [
        "CREATE SCHEMA rules; CREATE MACRO rules.is_small(x) AS x < 9",
        "SET search_path = 'main,rules'; CREATE TABLE checked (id INTEGER CHECK (is_small(id)))",
        "COMMENT ON COLUMN checked.id IS 'text'",
    ],
    "comment_beside_temporary_macro": [
        f"{TEMPORARY_MACRO}; CREATE TABLE checked (id INTEGER CHECK (keep(id) > 0))",
        "COMMENT ON COLUMN checked.id IS 'text'",
    ],
    "rename_field_beside_temporary_macro": [
        f"{TEMPORARY_MACRO}; CREATE TABLE nested (id INT DEFAULT keep(1), value STRUCT(a INT))",
        "INSERT INTO nested (value) VALUES ({'a': 2}); ALTER TABLE nested RENAME value.a TO b",
    ],
    "rename_table_beside_temporary_macro": [
        f"{TEMPORARY_MACRO}; CREATE TABLE checked (id INTEGER CHECK (keep(id) > 0))",
        "ALTER TABLE checked RENAME TO renamed",
    ],
}
CHANGES = COMMON_CHANGES | BINDING_CHANGES | OTHER_CHANGES | REBINDING_CHANGES


@pytest.fixture
def interface():
    """The Python package has no part in these cases."""
    return "sql"


@pytest.mark.parametrize("change", CHANGES)
def test_schema_change(start_oracle, change):
    oracle = start_oracle(SCHEMA, [COMMENTS])
    oracle.run_steps([*CHANGES[change], INSERT])
    oracle.check_takeover()


@pytest.mark.parametrize(
    ("change", "context"),
    [
        (change, context)
        # convert_to_date is of the same kind as convert_to_timestamptz.
        for change in sorted(COMMON_CHANGES.keys() - {"convert_to_date"})
        for context in CONTEXTS
        # The next tests have these.
        if not (change.startswith(("convert_", "drop_")) and context.startswith("open_"))
    ],
)
def test_schema_change_with_other_statements(start_oracle, change, context):
    earlier_steps, later_steps = CONTEXTS[context]
    oracle = start_oracle(SCHEMA)
    oracle.run_steps([*earlier_steps, *COMMON_CHANGES[change], *later_steps])
    oracle.check_takeover()


@pytest.mark.parametrize("context", ["open_read_transaction", "open_write_transaction"])
@pytest.mark.parametrize("change", ["convert_to_timestamptz", "convert_using_uuid"])
def test_conversion_waits_for_an_open_transaction(start_oracle, change, context):
    """Its checkpoint frees the blocks of a column that the transaction can still read."""
    *preparation, conversion = COMMON_CHANGES[change]
    oracle = start_oracle(SCHEMA)
    oracle.run_steps([*CONTEXTS[context][0], *preparation])
    oracle.writer.start_blocked_statement(conversion, "main")
    oracle.writer.run_statement("FROM items; COMMIT", "other")
    oracle.writer.finish_statement()
    oracle.run_steps([INSERT])
    oracle.check_takeover()


@pytest.mark.parametrize("context", ["open_read_transaction", "open_write_transaction"])
def test_drop_waits_for_an_open_transaction(start_oracle, context):
    """Its checkpoint frees the blocks of a table that the transaction can still read."""
    oracle = start_oracle(SCHEMA)
    oracle.run_steps(CONTEXTS[context][0])
    oracle.writer.start_blocked_statement("DROP TABLE sequence_owner", "main")
    oracle.writer.run_statement("FROM sequence_owner; COMMIT", "other")
    oracle.writer.finish_statement()
    oracle.run_steps([INSERT])
    assert 'FROM "sequence_owner"' not in oracle.expected
    assert oracle.expected["sequences"] == [["numbers"]]
    oracle.check_takeover()


@pytest.mark.parametrize(
    "steps",
    [
        ["DELETE FROM items WHERE id = 3", "ALTER TABLE items ADD PRIMARY KEY (id)"],
        ["CREATE UNIQUE INDEX items_id ON items (id)", "UPDATE items SET id = 30 WHERE id = 3"],
    ],
    ids=["delete_then_add_key", "create_index_then_update"],
)
def test_new_unique_index_has_no_deleted_key(start_oracle, steps):
    oracle = start_oracle(SCHEMA)
    oracle.run_steps(["BEGIN", *steps, "COMMIT"])
    connection = oracle.check_takeover().connect()
    connection.execute("INSERT INTO items (id, label) VALUES (3, 'new')")
    assert connection.execute("SELECT label FROM items WHERE id = 3").fetchall() == [("new",)]


@pytest.mark.parametrize("context", ["open_read_transaction", "transaction_with_row_changes"])
def test_deterministic_schema_changes_are_never_refused(start_oracle, context):
    earlier_steps, later_steps = CONTEXTS[context]
    steps = [
        "CREATE TABLE copy AS SELECT id, uuid() AS key, now() AS created_at FROM items",
        "CREATE INDEX copy_id ON copy (id)",
        "CREATE VIEW even_items AS SELECT id FROM items WHERE id % 2 = 0",
        add_column("INTEGER DEFAULT 7"),
    ]
    oracle = start_oracle(SCHEMA)
    oracle.run_steps([*earlier_steps, *steps, *later_steps])
    oracle.check_takeover()


def test_next_writer_does_not_repeat_the_sequence_values_of_a_schema_change(start_oracle):
    oracle = start_oracle(SCHEMA)
    oracle.run_steps(["ALTER TABLE items ADD COLUMN added BIGINT DEFAULT nextval('numbers')"])
    connection = oracle.check_takeover().connect()
    query = "SELECT nextval('numbers') > (SELECT max(added) FROM items)"
    assert connection.execute(query).fetchall() == [(True,)]
