"""Readers that select, trust or report the wrong version."""

import pailfs
from e2e.test_dormancy import OPTIONS, wait_until_dormant
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = KNOWN_ISSUE


def test_wait_for_change_does_not_repeat_a_commit_by_checkpoint(url, writer, open_reader):
    """The reader is dormant, so it advances past the commit and the next version in one step."""
    writer.execute("CHECKPOINT")
    reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS)
    wait_until_dormant(url, "reader")
    previous_version = writer.version
    writer.execute("ALTER TABLE items ALTER id SET DEFAULT 1")
    writer.close()
    # One version without a commit follows a checkpoint. `writer.version` can already include it.
    last_version = pailfs.status(url)["version"] - 1
    assert last_version > previous_version
    reader.cursor(min_version=last_version + 1).close()
    change = reader.wait_for_change(last_version, timeout=1)
    report_symptom_if(change is not None, f"no commit follows {last_version=}, but got {change}")
