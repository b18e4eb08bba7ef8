"""Applies the checker to the two branches of a history with a restore."""

from promises.checks import find_violations
from promises.timeline import FRESHNESS_SECONDS
from zinfandel.history import select_successes

OLD_WRITERS = ("first", "second")
NEW_WRITERS = ("successor", "final-writer")


def check_branches(records, restore, restored_commit):
    """Every reader must have advanced past `restored_commit` before `restore` started."""

    def is_discarded(record):
        author = record.get("writer_name", record["process"])
        return author in OLD_WRITERS and record.get("commit_number", -1) > restored_commit

    def is_restored(record):
        if record["process"] in NEW_WRITERS:
            return True
        is_late_read = "writer_name" in record and record["ended_at"] > restore["started_at"]
        return is_late_read and record["process"] != "named" and not is_discarded(record)

    # The reader of the named snapshot is in both branches.
    assert find_violations(record for record in records if not is_restored(record)) == {}
    assert find_violations(record for record in records if not is_discarded(record)) == {}

    queries = select_successes(records, "query")
    for restored in filter(is_restored, queries):
        assert restored["commit_number"] >= restored_commit, restored
    for discarded in filter(is_discarded, queries):
        assert discarded["started_at"] <= restore["ended_at"] + FRESHNESS_SECONDS, discarded
        for restored in filter(is_restored, queries):
            if restored["process"] == discarded["process"]:
                assert discarded["started_at"] <= restored["ended_at"], (restored, discarded)
