"""The dashboard's peer: a Zinfandel writer on a local file that publishes a copy after each commit.

DuckDB's file lock keeps readers out of the writer's own file, so they attach
`replica/latest/zinfandel.duckdb`. A copy is complete, and in the page cache, before `latest` points
to it. Readers therefore pay only for reopening the database, and nothing for replication.
"""

import shutil
import sys
from pathlib import Path

from zinfandel.cli import main
from zinfandel.writer import Writer

_RETAINED_COPY_COUNT = 4


def get_replica_path(database_path: Path) -> Path:
    """Return the path that readers attach."""
    return database_path.parent / "replica" / "latest" / database_path.name


def publish_copy(database_path: Path, commit_number: int, *, is_checkpointed: bool) -> None:
    """Publish the database and its WAL. Between checkpoints, copies share the database file."""
    latest = get_replica_path(database_path).parent
    directory = latest.with_name(f"{commit_number:012}")
    directory.mkdir(parents=True)
    if is_checkpointed:
        shutil.copy(database_path, directory)
    else:
        (directory / database_path.name).hardlink_to(latest / database_path.name)
        shutil.copy(f"{database_path}.wal", directory)
    link = latest.with_name("next")
    link.symlink_to(directory.name)
    link.replace(latest)
    for old_directory in sorted(latest.parent.glob("[0-9]*"))[:-_RETAINED_COPY_COUNT]:
        shutil.rmtree(old_directory)


def _publish_commit(writer: Writer) -> None:
    is_checkpointed = writer.get_wal_size() == 0
    publish_copy(writer.database_path, writer.commit_number, is_checkpointed=is_checkpointed)


if __name__ == "__main__":
    sys.exit(main(_publish_commit))
