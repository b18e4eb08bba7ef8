"""The manual stays short, and every relative link of a Markdown file has a target."""

import re
import subprocess

from testkit.mount import REPOSITORY_ROOT

MAX_MANUAL_WORD_COUNT = 18_500


def list_pages(*patterns):
    output = subprocess.check_output(["git", "ls-files", *patterns], cwd=REPOSITORY_ROOT, text=True)
    return [REPOSITORY_ROOT / name for name in output.splitlines()]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_manual_is_within_its_word_limit():
    pages = list_pages("README.md", "docs/*.md")
    # The limit must never be a reason to omit a known issue.
    texts = [page.read_text() for page in pages if page.name != "known-issues.md"]
    assert 0 < sum(len(text.split()) for text in texts) < MAX_MANUAL_WORD_COUNT


def test_relative_links_have_targets():
    broken_links = []
    for page in list_pages("*.md"):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(REPOSITORY_ROOT)}: {path}#{anchor}")
    assert broken_links == []
