"""`python -m promises HISTORY...`: exits 0 without violations, 1 with some, 2 on bad input."""

import argparse
import sys
from pathlib import Path

from promises.checks import LEASE_SECONDS, find_violations
from zinfandel.history import read_histories, select_successes


def main() -> int:
    """Print each violation and the totals, and return the exit status."""
    parser = argparse.ArgumentParser(prog="python -m promises", description=__doc__)
    add = parser.add_argument
    add("histories", metavar="HISTORY", type=Path, nargs="+", help="every history of one volume")
    add("--lease-seconds", type=float, default=LEASE_SECONDS, help="default: %(default)s")
    arguments = parser.parse_args()
    try:
        records = read_histories(arguments.histories)
        violations = find_violations(records, arguments.lease_seconds)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot check the histories: {type(error).__name__}: {error}")
    commit_count = len(select_successes(records, "commit"))
    answer_count = len(select_successes(records, "query"))
    if not commit_count or not answer_count:
        parser.error(f"expected commits and answers, got {commit_count=} and {answer_count=}")
    lines = [f"{name}: {message}" for name, messages in violations.items() for message in messages]
    print(
        *lines, f"{commit_count} commits, {answer_count} answers, {len(lines)} violations", sep="\n"
    )
    return 1 if lines else 0


if __name__ == "__main__":
    sys.exit(main())
