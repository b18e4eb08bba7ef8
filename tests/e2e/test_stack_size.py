"""The commands run on the main thread, whose stack `ulimit -s` limits."""

from e2e.commands import run_program
from e2e.support import count_rows
from testkit.mount import get_pailfs_binary


def test_commands_need_less_than_one_mebibyte(store, url, writer, open_reader, tmp_path):
    """An unoptimized build needs several times as much, and has the default of 8 MiB."""
    copy_url, branch_url, imported_url = map(store.get_url, ("copy", "branch", "imported"))
    commands = [
        ("export", url, tmp_path / "x.duckdb"),
        ("import", tmp_path / "x.duckdb", imported_url),
        ("snapshot", "create", url, "first"),
        ("copy", url, copy_url),
        ("branch", "create", copy_url, branch_url),
        ("restore", url, "first", "--fence-writer"),
        ("verify", url),
        ("repair", copy_url),
        ("gc", url),
    ]
    for arguments in commands:
        run_program("prlimit", f"--stack={1 << 20}", get_pailfs_binary(), *arguments)
    assert [count_rows(open_reader(target)) for target in (imported_url, branch_url)] == [1, 1]
