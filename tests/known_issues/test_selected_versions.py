"""Deleting versions in a full store."""

import random
from contextlib import suppress

import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until, write_file
from e2e.test_full_store import QUOTA_ERROR, full_url, quota  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


@pytest.fixture
def url(store):
    """The tests name this volume's keys."""
    return store.get_url("volume")


def test_retention_in_a_nearly_full_store_deletes_no_commit_that_readers_can_open(
    store,
    full_url,  # noqa: F811
    quota,  # noqa: F811
):
    """The store accepts leases, but refuses each history summary until logs are deleted."""
    handle_request, quota.max_bytes = quota.handle, float("inf")
    log_keys = set(store.list_objects("volume/logs/"))
    commits = run_successfully("history", full_url, "--commits", "--json")
    commits_at_delete = []

    def refuse_large_objects(request):
        if (
            request.method in ("POST", "DELETE")
            and b"/logs/" in request.body + request.path.encode()
        ):
            commits_at_delete.append(run_pailfs("history", full_url, "--commits", "--json").stdout)
        is_large = request.method == "PUT" and request.path.endswith(("-summary", "manifest"))
        is_refused = is_large and log_keys <= set(store.list_objects("volume/logs/"))
        return QUOTA_ERROR if is_refused else handle_request(request)

    quota.handle = refuse_large_objects
    run_pailfs("retention", full_url, "0s")
    report_symptom_if(commits in commits_at_delete, "the window lists the commits that are deleted")


def test_snapshot_is_deleted_in_a_full_store(full_url, quota):  # noqa: F811
    """A delete is the PUT of a tombstone, since a late DELETE could remove the next snapshot."""
    quota.max_bytes = float("inf")
    run_successfully("snapshot", "create", full_url, "name")
    quota.max_bytes = 0
    result = run_pailfs("snapshot", "delete", full_url, "name")
    report_symptom_if("quota is exhausted" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_uploads_of_a_killed_writer_are_collected_in_a_full_store(
    store,
    url,
    quota,  # noqa: F811
    start_mount,
):
    """Only a takeover shows that no manifest will name them, and that needs a PUT."""
    writer = start_mount("writer", writer=True)
    with (writer.latest / "x.bin").open("wb", buffering=0) as stream:
        with store.add_rule("error", client="writer", method="PUT", key_contains="manifest"):
            stream.write(random.Random(0).randbytes(32 << 20))
            wait_until(lambda: store.get_usage().stored_bytes > 4 << 20)
            writer.kill()
        with suppress(OSError):
            stream.close()
    quota.max_bytes = 1 << 20
    run_successfully("gc", url)
    report_symptom_if(store.get_usage().stored_bytes > quota.max_bytes, "the uploads remain")


@pytest.mark.without_history
def test_overwritten_data_is_collected_in_a_full_store_before_its_retirement(
    store,
    url,
    quota,  # noqa: F811
    start_mount,
):
    """Only the manifest of a round of maintenance shows that no commit will refer to it again."""
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=24h"])
    for seed in range(4):
        write_file(writer.latest / "x.bin", random.Random(seed).randbytes(2 << 20))
    writer.kill()
    for key in store.list_objects("volume/leases/"):
        store.delete_object(key)
    quota.max_bytes = 3 << 20
    run_successfully("gc", url)
    report_symptom_if(store.get_usage().stored_bytes > quota.max_bytes, "the old data remains")
