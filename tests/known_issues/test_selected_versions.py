"""A version number selects files that are being deleted."""

from e2e.commands import run_successfully
from e2e.test_full_store import QUOTA_ERROR, full_url, quota  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


def test_retention_in_a_nearly_full_store_deletes_no_commit_that_readers_can_open(
    store,
    full_url,  # noqa: F811
    quota,  # noqa: F811
):
    """The store accepts leases, and has no space for the history summary until logs are deleted."""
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
