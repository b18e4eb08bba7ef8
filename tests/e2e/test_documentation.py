"""The Python and shell blocks of README.md and docs/ run without an error.

The blocks of one page run in order, each in a new process. A page starts with an empty bucket
named `bucket`, in a directory that has `shipments.duckdb` and `examples/`. `/mnt/` and `/tmp/` are
replaced by temporary directories, and mounts are unmounted after each block.

A block that cannot run here is directly preceded by the line `<!-- not run: REASON -->`.
"""

import re
import sys

import pytest
from markdown_it import MarkdownIt

from e2e.commands import create_database, run_program, run_successfully
from e2e.support import is_mounted
from testkit.mount import REPOSITORY_ROOT

SHELL = ["bash", "-euo", "pipefail", "-c"]
INTERPRETERS = {"python": [sys.executable, "-c"], "sh": SHELL, "bash": SHELL, "shell": SHELL}
MARKER = re.compile(r"<!-- not run: \S.* -->")


def find_runnable_blocks(text):
    """Returns the language and the source of each block that has no marker."""
    tokens = MarkdownIt().parse(text)
    return [
        (token.info, token.content)
        for previous, token in zip([None, *tokens], tokens, strict=False)
        if token.type == "fence"
        and token.info in INTERPRETERS
        and not (previous and MARKER.fullmatch(previous.content.strip()))
    ]


PAGES = {
    path.name: blocks
    for path in [REPOSITORY_ROOT / "README.md", *sorted(REPOSITORY_ROOT.glob("docs/*.md"))]
    if (blocks := find_runnable_blocks(path.read_text()))
}


def test_marker_excludes_only_the_next_block():
    text = "<!-- not run: reason -->\n```sh\na\n```\n```sh\nb\n```\n```json\nc\n```\n"
    assert find_runnable_blocks(text) == [("sh", "b\n")]
    assert {"README.md", "python.md", "sql.md", "backup.md", "mount.md"} <= PAGES.keys()


def run_examples(store, directory, page, interpreters, run_command):
    store.s3.create_bucket(Bucket="bucket")
    statement = "CREATE TABLE shipments AS SELECT 'Lyon' AS destination, 1.5::DOUBLE AS weight"
    create_database(directory / "shipments.duckdb", statement)
    (directory / "examples").symlink_to(REPOSITORY_ROOT / "examples")
    for language, source in PAGES[page]:
        print(f"This block must succeed, or follow `<!-- not run: REASON -->`:\n{source}")
        try:
            source = re.sub("/(mnt|tmp)/", lambda match: f"{directory}{match[0]}", source)
            run_command(*interpreters[language], source, cwd=directory)
        finally:
            for mountpoint in filter(is_mounted, list(directory.glob("mnt/*"))):
                run_successfully("unmount", mountpoint)


@pytest.mark.parametrize("page", PAGES)
def test_page_examples_run(store, monkeypatch, tmp_path, page):
    monkeypatch.setenv("PAILFS_PYTHON", sys.executable)
    run_examples(store, tmp_path, page, INTERPRETERS, run_program)
