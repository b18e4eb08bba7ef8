"""A volume of each format version opens, with every byte intact."""

import json

import duckdb
import pytest

from e2e.commands import list_names, run_successfully, select_newest_point
from golden.generate import compute_digests
from golden.upload import upload_golden_volume


@pytest.fixture(params=["format-1", "format-2", "format-3", "release-c98c3b9c"])
def expected_digests(request, store):
    return upload_golden_volume(store, request.param)


def test_reader_returns_every_byte(expected_digests, start_mount, url):
    assert compute_digests(start_mount("latest").latest) == expected_digests["latest"]
    named = start_mount("named", options=["--snapshot=first"])
    assert compute_digests(named.latest) == expected_digests["first"]
    snapshots = json.loads(run_successfully("snapshot", "list", url, "--json"))
    assert [snapshot["name"] for snapshot in snapshots] == ["first"]
    run_successfully("verify", url)


def test_maintenance_keeps_every_byte(expected_digests, start_mount, url):
    start_mount("writer", writer=True).unmount()
    run_successfully("gc", url)
    assert compute_digests(start_mount("latest").latest) == expected_digests["latest"]
    named = start_mount("named", options=["--snapshot=first"])
    assert compute_digests(named.latest) == expected_digests["first"]


def test_upgrade_keeps_every_byte(expected_digests, start_mount, url):
    # A new epoch ends the lease of the volume's last writer.
    start_mount("writer", writer=True)
    run_successfully("upgrade", url)
    assert compute_digests(start_mount("latest").latest) == expected_digests["latest"]
    named = start_mount("named", options=["--snapshot=first"])
    assert compute_digests(named.latest) == expected_digests["first"]


def test_history_and_settings_of_format_2(store, url, tmp_path):
    expected_digests = upload_golden_volume(store, "format-2")
    settings = json.loads(run_successfully("retention", url, "--json"))
    assert settings == {
        "retention_seconds": 86400,
        "min_age_seconds": 3600,
        "commit_window_seconds": 0,
    }
    run_successfully("export", url, tmp_path / "point", select_newest_point(url), "--keep-wal")
    assert compute_digests(tmp_path / "point") == expected_digests["restore_point"]


def test_branch_of_c98c3b9c_keeps_every_byte(store, start_mount, url, tmp_path):
    expected_digests = upload_golden_volume(store, "release-c98c3b9c")["branch"]
    start_mount("writer", writer=True).unmount()
    run_successfully("gc", url)
    branch_url = store.get_url("branch")
    run_successfully("verify", branch_url)
    run_successfully("export", branch_url, tmp_path / "out", "--keep-wal")
    assert compute_digests(tmp_path / "out") == expected_digests


@pytest.mark.parametrize("name", ["format-3", "release-c98c3b9c"])
def test_commit_journal_of_format_3(store, url, tmp_path, name):
    expected_commits = upload_golden_volume(store, name)["commits"]
    assert len(expected_commits) == 2 and store.list_objects("volume/commits/")
    listed_commits = json.loads(run_successfully("history", url, "--commits", "--json"))
    for commit in expected_commits:
        expected_digests = commit.pop("digests")
        assert commit in listed_commits
        for option in [f"--at-version={commit['version']}", f"--at={commit['time']}"]:
            run_successfully("export", url, tmp_path / option, option, "--keep-wal")
            assert compute_digests(tmp_path / option) == expected_digests


def test_export_has_the_commits_of_the_wal(expected_digests, url, tmp_path):
    run_successfully("export", url, tmp_path / "out")
    assert expected_digests["latest"].keys() - list_names(tmp_path / "out") == {"golden.duckdb.wal"}
    with duckdb.connect(tmp_path / "out/golden.duckdb") as backup:
        assert backup.execute("SELECT count(*), sum(id) FROM items").fetchall() == [(1100, 604450)]


def test_writer_continues_the_database(expected_digests, open_writer):
    writer = open_writer()
    writer.execute("INSERT INTO items VALUES (1100, 'new')")
    assert writer.execute("SELECT count(*), sum(id) FROM items").fetchall() == [(1101, 605550)]
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("INSERT INTO items VALUES (1050, 'duplicate of a row in the WAL')")
