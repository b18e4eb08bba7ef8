"""Depots: further writer connections, whose transactions overlap the ingest and each other.

Each depot has a schema and a sequence of commit numbers of its own. Its commit 0 is the ingest's.
Commit `n` inserts a batch of parcels, a quarter of them with a NULL label. In a depot that revises,
it also swaps NULL and other labels in batch `n - 1`, deletes a quarter of batch `n - 2`, and
replaces a column and a view.

The tables have no `CREATE INDEX` index, with which DuckDB 2.0.1 replays such updates incorrectly.
"""

from dataclasses import dataclass
from typing import Any

from duckdb import DuckDBPyConnection

from zinfandel.ingest import quote_string
from zinfandel.workload import Workload

# By `parcel_id` modulo their length.
_INSERTED_LABELS = (None, "fragile", "", "gekühlt, mit einem langen Etikett")
_REVISED_LABELS = ("found", None, *_INSERTED_LABELS[2:])
_DELETED_REMAINDER = 3
_LABEL_COUNT = len(_INSERTED_LABELS)

# DuckDB commits a large batch by a checkpoint, with no WAL write, if its estimated size exceeds
# both `auto_checkpoint_skip_wal_threshold` and what remains of `checkpoint_threshold`.
_SMALL_BATCH_SIZE = 8
_LARGE_BATCH_SIZE = 20_000


@dataclass(frozen=True)
class Depot:
    """One connection's transactions. Each is idle for `open_seconds` before its COMMIT."""

    index: int
    batch_size: int
    is_revising: bool
    open_seconds: float
    pause_seconds: float

    @property
    def schema(self) -> str:
        """The name of the depot's schema."""
        return f"depot_{self.index}"

    def build_schema_statements(self, writer_name: str) -> str:
        """Return the statements of commit 0."""
        return f"""
            CREATE SCHEMA {self.schema};
            CREATE TABLE {self.schema}.commits (
                commit_number BIGINT PRIMARY KEY, writer_name VARCHAR NOT NULL);
            CREATE TABLE {self.schema}.parcels (parcel_id BIGINT PRIMARY KEY, label VARCHAR);
            CREATE TABLE {self.schema}.route AS SELECT 0 AS route_id, 'stop 0' AS stop_0;
            CREATE VIEW {self.schema}.stop AS SELECT 0, stop_0 FROM route;
            INSERT INTO {self.schema}.commits VALUES (0, {quote_string(writer_name)})"""

    def build_commit_statements(self, number: int, writer_name: str) -> str:
        """Return the statements of commit `number`."""
        batch = self._get_batch(number)
        statements = f"""
            INSERT INTO {self.schema}.parcels
            SELECT parcel_id, {_build_label_expression(_INSERTED_LABELS)}
            FROM range({batch.start}, {batch.stop}) AS numbers(parcel_id);
            INSERT INTO {self.schema}.commits VALUES ({number}, {quote_string(writer_name)});"""
        if self.is_revising:
            statements += f"""
                UPDATE {self.schema}.parcels SET label = {_build_label_expression(_REVISED_LABELS)}
                WHERE {self._build_batch_filter(number - 1)};
                DELETE FROM {self.schema}.parcels WHERE {self._build_batch_filter(number - 2)}
                    AND parcel_id % {_LABEL_COUNT} = {_DELETED_REMAINDER};
                ALTER TABLE {self.schema}.route ADD stop_{number} VARCHAR DEFAULT 'stop {number}';
                ALTER TABLE {self.schema}.route DROP stop_{number - 1};
                CREATE OR REPLACE VIEW {self.schema}.stop AS
                    SELECT {number}, stop_{number} FROM route;"""
        return statements

    def read_state(self, connection: DuckDBPyConnection) -> dict[str, Any]:
        """Return the newest `commit_number`, its `writer_name`, and the depot's `rows`."""
        [(number, writer_name, commit_count)] = connection.execute(f"""
            SELECT max(commit_number), arg_max(writer_name, commit_number), count(*)
            FROM {self.schema}.commits""").fetchall()
        rows = connection.execute(f"FROM {self.schema}.stop").fetchall()
        rows += connection.execute(f"""
            SELECT label, count(*), sum(parcel_id) FROM {self.schema}.parcels
            GROUP BY label ORDER BY label NULLS FIRST""").fetchall()
        return {
            "commit_number": number,
            "writer_name": writer_name,
            "rows": [[commit_count], *map(list, rows)],
        }

    def compute_expected_rows(self, commit_number: int) -> list[list[Any]]:
        """Return the `rows` of `read_state` after `commit_number`, computed without DuckDB."""
        totals: dict[str | None, tuple[int, int]] = {}
        for number in range(1, commit_number + 1):
            revision_count = commit_number - number if self.is_revising else 0
            for remainder, label in enumerate(
                _REVISED_LABELS if revision_count else _INSERTED_LABELS
            ):
                if revision_count < 2 or remainder != _DELETED_REMAINDER:
                    ids = self._get_batch(number)[remainder::_LABEL_COUNT]
                    count, id_sum = totals.get(label, (0, 0))
                    totals[label] = count + len(ids), id_sum + len(ids) * (ids[0] + ids[-1]) // 2
        stop = commit_number if self.is_revising else 0
        labels = sorted(totals, key=lambda label: (label is not None, label))
        return [
            [commit_number + 1],
            [stop, f"stop {stop}"],
            *([label, *totals[label]] for label in labels),
        ]

    def _get_batch(self, number: int) -> range:
        return range(number * self.batch_size, (number + 1) * self.batch_size)

    def _build_batch_filter(self, number: int) -> str:
        batch = self._get_batch(number)
        return f"parcel_id >= {batch.start} AND parcel_id < {batch.stop}"


# A transaction that only inserts does not block another one's checkpoint, so the first two depots
# overlap a WAL sync with a commit that skips the WAL. No transaction can begin during a sync, so
# the second depot's stays open for a while.
_DEPOT_KINDS = (
    (_SMALL_BATCH_SIZE, False, 0.0, 0.01),
    (_LARGE_BATCH_SIZE, False, 1.5, 0.1),
    (_SMALL_BATCH_SIZE, True, 0.0, 0.7),
    (_LARGE_BATCH_SIZE, True, 0.0, 2.5),
)


def list_depots(workload: Workload) -> list[Depot]:
    """Return the depots of `workload`. Four of them include every kind."""
    return [
        Depot(index, *_DEPOT_KINDS[index % len(_DEPOT_KINDS)])
        for index in range(workload.depot_count)
    ]


def read_depot_fields(connection: DuckDBPyConnection, workload: Workload) -> dict[str, Any]:
    """Return the `depots` field of a history record, or no field if `workload` has no depots."""
    states = [depot.read_state(connection) for depot in list_depots(workload)]
    return {"depots": states} if states else {}


def _build_label_expression(labels: tuple[str | None, ...]) -> str:
    literals = ", ".join("NULL" if label is None else quote_string(label) for label in labels)
    return f"[{literals}][1 + parcel_id % {_LABEL_COUNT}]"
