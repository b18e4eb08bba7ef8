"""Readers that select, trust or report the wrong version."""

import pailfs
from e2e.support import count_rows
from e2e.test_dormancy import OPTIONS, wait_until_dormant
from e2e.test_local_faults import FAULT_LIBRARIES, preload_fault  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if

# ruff: noqa: F811
pytestmark = KNOWN_ISSUE

# To a process, a pause of two hours that its monotonic clocks omit is a step of its wall clock.
STEPPED_CLOCK_SOURCE = """#include <time.h>
    int clock_gettime(clockid_t id, struct timespec *time) {
        int original_errno = errno;
        int has_step = id == CLOCK_REALTIME && access(getenv("FAULT_MARKER"), F_OK) == 0;
        errno = original_errno;
        int result = syscall(SYS_clock_gettime, id, time);
        if (has_step) time->tv_sec += 2 * 60 * 60;
        return result; }"""


def test_max_staleness_includes_a_pause_that_the_monotonic_clock_omits(
    store, writer, start_python, preload_fault, monkeypatch, tmp_path
):
    monkeypatch.setitem(FAULT_LIBRARIES, "stepped_clock", STEPPED_CLOCK_SOURCE)
    marker = preload_fault("stepped_clock")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    client = start_python(f"""
        reader = pailfs.open_reader(url, cache_directory="{tmp_path}/reader", idle_timeout=3600)
        print(count_rows(reader))
        input()
        try:
            reader.execute("FROM items", max_staleness=3600).fetchall()
            print("answered")
        except pailfs.StaleSnapshotError:
            print("refused")
    """)
    assert client.read_line() == "1"
    store.add_rule("reset", client="reader").wait_until_triggered()
    marker.touch()
    client.send_line()
    check_result(client.read_line(), expected="refused", symptom="answered")


def test_sharing_key_selects_one_version_on_two_daemons(writer, attach):
    first_reader = attach("first", at="now", sharing_key="job")
    writer.execute("INSERT INTO items VALUES (1)")
    second_reader = attach("second", at="now", sharing_key="job")
    assert count_rows(first_reader) == 1
    check_result(count_rows(second_reader), expected=1, symptom=2)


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
