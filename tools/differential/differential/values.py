"""Column types, and random expressions of each type."""

from random import Random

TYPE_NAMES = ("type_0", "type_1")
ENUM_DEFINITION = "ENUM('red', 'green', 'blue')"
STRUCT_TYPE = "STRUCT(a INTEGER, b VARCHAR)"
TIME_ZONES = ("UTC", "America/Chicago", "Asia/Kolkata", "Pacific/Auckland")

# The keys are spelled as in `duckdb_columns()`. `{n}` is a non-negative integer expression.
_TEMPLATES = {
    "BOOLEAN": ["{n} % 3 = 0"],
    "INTEGER": ["{n} % 1000", "{n} % 7"],
    "BIGINT": ["{n} * 1000003", "{n}"],
    "HUGEINT": ["{n}::HUGEINT << 70"],
    "DOUBLE": ["{n} / 7"],
    "DECIMAL(18,2)": ["{n} % 100000 / 4"],
    "VARCHAR": [
        "'text' || {n} % 10",
        "'text' || {n} % 3",
        "md5({n}::VARCHAR)",
        "repeat('é', {n} % 4)",
        "repeat('long' || {n} % 5, if({n} % 97 = 0, 2000, 1))",
    ],
    "BLOB": ["encode('bytes' || {n} % 50)"],
    "UUID": ["md5({n}::VARCHAR)::UUID"],
    "DATE": ["DATE '2026-01-01' + ({n} % 400)::INTEGER"],
    "TIMESTAMP": ["TIMESTAMP '2026-01-01' + to_hours({n} % 9000)"],
    "TIMESTAMP WITH TIME ZONE": ["TIMESTAMPTZ '2026-01-01 00:00:00' + to_hours({n} % 9000)"],
    "TIME": ["TIME '00:00:00' + to_minutes({n} % 1000)"],
    "BIT": ["({n} % 200)::INTEGER"],
    "BIGNUM": ["{n}::HUGEINT << 70"],
    "VARIANT": ["{n} % 50", "'text' || {n} % 4", "{{'a': {n} % 3, 'b': [{n} % 2]}}"],
    "INTERVAL": ["to_minutes({n} % 5000)"],
    "JSON": ["json_object('key', {n} % 20)"],
    "INTEGER[]": ["range({n} % 4)", "[{n} % 9, NULL]"],
    "VARCHAR[]": ["['item' || {n} % 5, NULL, '']"],
    "INTEGER[2]": ["[{n} % 11, nullif({n} % 3, 0)]"],
    STRUCT_TYPE: ["{{'a': {n} % 13, 'b': nullif('b' || {n} % 3, 'b0')}}"],
    "STRUCT(a INTEGER[])[]": ["[{{'a': range({n} % 3)}}, NULL]"],
    "MAP(VARCHAR, INTEGER)": ["MAP {{'key' || {n} % 3: nullif({n} % 5, 0)}}"],
    "UNION(a INTEGER, b VARCHAR)": ["union_value(b := 'b' || {n} % 4)", "({n} % 9)::INTEGER"],
    ENUM_DEFINITION: ["['red', 'green', 'blue'][1 + {n} % 3]"],
}
# Only the steps `special_column` and `special_table` create columns of these types.
_SPECIAL_TEMPLATES = {
    "FLOAT": ["['nan', 'inf', '-inf', '-0.0', '1.5'][1 + {n} % 5]"],
    "UHUGEINT": ["{n}::UHUGEINT << 90"],
    "TIMESTAMP_NS": ["make_timestamp_ns({n} * 999)", "['infinity', '-infinity'][1 + {n} % 2]"],
    "TIME WITH TIME ZONE": ["'12:00:00+0' || {n} % 9"],
    "GEOMETRY": ["'POINT (' || {n} % 90 || ' 1)'", "'MULTIPOINT (1 ' || {n} % 7 || ', 3 4)'"],
}
SPECIAL_TYPES = (*_SPECIAL_TEMPLATES, "VARCHAR COLLATE NOCASE", "VARCHAR COLLATE NOACCENT")
# Each of these has another value in another process, at another time or in another time zone.
_UNREPEATABLE_EXPRESSIONS = {
    "UUID": ["uuid()", "uuidv7()"],
    "DOUBLE": ["random()"],
    "INTEGER": ["(random() * 2e9)::INTEGER", "hour(TIMESTAMPTZ '2026-06-01 00:00:00+00')"],
    "VARCHAR": ["uuid()::VARCHAR", "current_setting('TimeZone')", "now()::VARCHAR"],
    "DATE": ["current_date", "TIMESTAMPTZ '2026-06-01 02:00:00+00'::DATE"],
    "TIMESTAMP": ["current_timestamp", "current_localtimestamp()"],
    "TIMESTAMP WITH TIME ZONE": ["current_timestamp", "'2026-06-01 12:00:00'"],
}
SORTABLE_TYPES = ("INTEGER", "BIGINT", "VARCHAR", "DATE", "TIMESTAMP")
TEMPORAL_TYPES = ("DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")
UNREPEATABLE_TYPES = tuple(_UNREPEATABLE_EXPRESSIONS)
_FREQUENT_TYPES = (*["VARCHAR"] * 10, *["INTEGER"] * 3, *[STRUCT_TYPE] * 5, *TYPE_NAMES)
_COLUMN_TYPES = (*_TEMPLATES, *TYPE_NAMES, *TEMPORAL_TYPES, *_FREQUENT_TYPES)


def draw_type(generator: Random) -> str:
    """Return a column type, which may be a user-defined one that does not exist."""
    return generator.choice(_COLUMN_TYPES)


def draw_value(generator: Random, column_type: str, number: int | str) -> str:
    """Return a non-NULL expression of `column_type`. `number` is an integer or its expression."""
    column_type = column_type.partition(" COLLATE ")[0]
    column_type = ENUM_DEFINITION if column_type in TYPE_NAMES else column_type
    template = generator.choice((_TEMPLATES | _SPECIAL_TEMPLATES).get(column_type, ["NULL"]))
    return f"({template.format(n=f'({number})::BIGINT')})::{column_type}"


def draw_nullable_value(generator: Random, column_type: str, number: int | str) -> str:
    """Like `draw_value`, with an offset added to `number`, and NULL for some or all numbers."""
    number = f"{number} + {generator.randrange(100)}"
    value = draw_value(generator, column_type, number)
    null_period = generator.choice([None, None, 1, 2, 5, 5, 50])
    return f"CASE WHEN ({number}) % {null_period} > 0 THEN {value} END" if null_period else value


def draw_outlier(generator: Random, column: str, column_type: str, table_name: str) -> str:
    """Return a value outside the range of `column`, whose type is one of `SORTABLE_TYPES`."""
    distance = generator.randint(1, 1000)
    aggregate, operator = generator.choice([("min", "-"), ("max", "+")])
    if column_type == "VARCHAR":
        # The statistics of a string cover only its first bytes.
        value = f"chr(greatest(unicode(max({column})), 256) + {distance % 20 + 1})"
    elif column_type == "TIMESTAMP":
        value = f"{aggregate}({column}) {operator} to_hours({distance})"
    else:
        value = f"{aggregate}({column}) {operator} {distance}"
    return f"(SELECT {value} FROM {table_name})"


def draw_unrepeatable_value(generator: Random, column_type: str) -> str:
    """Return a volatile or time-zone-dependent expression, or NULL if `column_type` has none."""
    return generator.choice(_UNREPEATABLE_EXPRESSIONS.get(column_type, ["NULL"]))
