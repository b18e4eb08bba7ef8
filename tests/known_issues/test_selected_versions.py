"""A version number selects files that it does not name, or that are being deleted."""

import re

from e2e.commands import export_files, generate_database_bytes, get_status, run_successfully
from e2e.test_full_store import QUOTA_ERROR, full_url, quota  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


def import_version(url, directory, seed):
    (path := directory / "x.duckdb").write_bytes(generate_database_bytes(1, seed))
    run_successfully("import", path, url, "--replace")
    return get_status(url)["version"]


def test_moved_replica_reads_no_version_of_its_previous_source(regions, store, tmp_path):
    url = regions.urls["east"]
    version = import_version(url, tmp_path, seed=0)
    follower = regions.start_follower()
    follower.wait_for_version(version)
    follower.stop()
    # Unlike `pailfs delete`, this makes the next volume use the same numbers.
    for key in store.list_objects():
        store.delete_object(key)
    assert import_version(url, tmp_path, seed=1) == version
    expected_files = export_files(url, tmp_path / "source")
    for seed in range(2, 8):
        newest_version = import_version(url, tmp_path, seed)
    message = regions.start_follower("--replace", "--fence-writer").wait_for_failure()
    options = re.search(r"--replace --discard-version \d+", message)[0].split()
    regions.start_follower(*options, "--fence-writer").wait_for_version(newest_version)

    regions.run_command("export", tmp_path / "replica", f"--at-version={version}")
    content = (tmp_path / "replica/x.duckdb").read_bytes()
    report_symptom_if(content == generate_database_bytes(1, 0), "it has the previous source's file")
    assert content == expected_files["x.duckdb"]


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
