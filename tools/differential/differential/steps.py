"""The kinds of step with their weights, and the series of steps that act on one table."""

from collections.abc import Collection, Sequence
from random import Random

from differential.data_statements import DATA_STATEMENTS
from differential.modelled_steps import MODELLED_STEPS
from differential.object_statements import OBJECT_STATEMENTS
from differential.resource_steps import RESOURCE_STEPS
from differential.schema_statements import SCHEMA_STATEMENTS

STATEMENTS = DATA_STATEMENTS | SCHEMA_STATEMENTS | OBJECT_STATEMENTS
STEPS_WITH_MODEL = MODELLED_STEPS | RESOURCE_STEPS
_STEP_WEIGHTS = {kind: weight for kind, (weight, _) in STATEMENTS.items()} | {
    "create_table": 4,
    "begin": 6,
    "commit": 14,
    "rollback": 3,
    "series": 10,
    "checkpoint": 5,
    "checkpoint_threshold": 0.7,
    "slow_checkpoint": 3,
    "concurrent": 3,
    "ledger": 2,
    "sequence_owner": 0.5,
    "alias": 0.5,
    "low_memory": 0.5,
    "takeover": 2,
    "snapshot": 0.7,
    "restore": 0.7,
    # These occur only in a series.
    "restore_newest": 0,
    "new_writer": 0,
    "check_idle_reader": 0,
    "update_beside_new_reader": 0,
    "interrupt_reads": 0,
}

_ROW_CHANGES = "insert upsert update null_update key_update delete"
_COLUMN_CHANGES = "add_column drop_column alter_field retype_column"
_TABLE_CHANGES = f"{_COLUMN_CHANGES} alter_column add_key index comment rename_table"
_ANY_CHANGE = f"{_ROW_CHANGES} {_TABLE_CHANGES}"
# Independent steps rarely meet on one table between two checkpoints. Each item has the kinds from
# which one step is drawn. After "other:", the step runs on a second connection.
_SERIES = (
    ("checkpoint", _COLUMN_CHANGES, "insert", "fill_nulls"),
    ("null_insert", "checkpoint", _COLUMN_CHANGES, "append", "null_update"),
    ("begin", "delete key_update", "add_key unique_index", "commit", "takeover", "fill_ids"),
    ("begin", "unique_index", "delete key_update", "commit", "takeover", "fill_ids"),
    ("index", "checkpoint", _ROW_CHANGES, _ROW_CHANGES),
    ("begin", _ANY_CHANGE, _ANY_CHANGE, _ANY_CHANGE, "commit"),
    ("begin", _TABLE_CHANGES, f"other: {_ANY_CHANGE}", "commit rollback"),
    ("append", "append", "delete", "append", "update", "checkpoint", "append"),
)
# With row groups of 2,048 rows, readers then have zone maps, which the changes must widen.
ZONE_SERIES = ("long_append", "checkpoint", "update", "null_update", "append", "update", "delete")
# The same row groups change in each checkpoint, so later ones reuse their metadata pointers.
_REWRITE = ("first_row_update", "checkpoint")
# Each of these starts with a new, checkpointed table that has zones. An update ends the exact
# statistics of a zone, and would hide a fault after a delete, so each change follows a checkpoint.
ZONE_TABLE_SERIES = {
    "zone_updates": ("outlier_update", "outlier_update", "null_update", "checkpoint", "update"),
    "zone_deletes": ("extreme_delete", "checkpoint", "dense_delete", "checkpoint", "delete"),
    "zone_appends": ("unique_index", "checkpoint", "append", "insert", "checkpoint", "append"),
    "zone_alters": ("drop_first_column", "outlier_update", "checkpoint", _COLUMN_CHANGES),
    "zone_new_readers": ("update_beside_new_reader", "checkpoint", "interrupt_reads"),
    "zone_skipped_checkpoints": (
        *(*_REWRITE, "check_idle_reader"),
        *(*_REWRITE * 2, "check_idle_reader"),
        *(*_REWRITE * 3, "check_idle_reader"),
    ),
    # The idle reader finds the next checkpoint number, and the same pointers, in another history.
    "zone_restore": (
        *("snapshot", "new_writer", *_REWRITE, "check_idle_reader", "append"),
        *("restore_newest", *_REWRITE, "append", "checkpoint", "check_idle_reader"),
    ),
}
# These are slow, or slow every probe, so they run only if they are preferred.
_OPTIONAL_STEP_WEIGHTS = {"zone_series": 2} | dict.fromkeys(
    [*ZONE_TABLE_SERIES, *(kind for kind in STEPS_WITH_MODEL if kind not in _STEP_WEIGHTS)], 0.5
)
_PREFERENCE_FACTOR = 20
OFFSET_PROBES = "offset_probes"
EXCLUDABLE_STEPS = (*_STEP_WEIGHTS, *_OPTIONAL_STEP_WEIGHTS, OFFSET_PROBES)


def select_weights(
    excluded_steps: Collection[str], preferred_steps: Collection[str], is_repeatable: bool
) -> dict[str, float]:
    """Return the weight of each kind of step. A repeatable history has no volatile values."""
    optional = {k: weight for k, weight in _OPTIONAL_STEP_WEIGHTS.items() if k in preferred_steps}
    return {
        kind: weight * (_PREFERENCE_FACTOR if kind in preferred_steps else 1)
        for kind, weight in (_STEP_WEIGHTS | optional).items()
        if kind not in excluded_steps and not (is_repeatable and "unrepeatable" in kind)
    }


def draw_series(
    generator: Random, allowed_kinds: Collection[str], series: Sequence[str] | None
) -> list[tuple[str, int]]:
    """Return the kind of each step, and the offset of its connection's index.

    Without `series`, one is drawn.
    """
    steps = [
        (generator.choice(item.removeprefix("other:").split()), int(item.startswith("other:")))
        for item in series or generator.choice(_SERIES)
    ]
    return [(kind, offset) for kind, offset in steps if kind in allowed_kinds]
