"""The manual stays short, and every relative link of a Markdown file has a target."""

import re
import subprocess

from testkit.mount import REPOSITORY_ROOT

MAX_USER_MANUAL_WORD_COUNT = 14_100
MAX_KNOWN_ISSUES_SUMMARY_WORD_COUNT = 500
MAX_INTERNALS_WORD_COUNT = 4_400


def list_pages(*patterns):
    output = subprocess.check_output(["git", "ls-files", *patterns], cwd=REPOSITORY_ROOT, text=True)
    return [REPOSITORY_ROOT / name for name in output.splitlines()]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def count_words(pages):
    return sum(len(page.read_text().split()) for page in pages)


def test_user_manual_is_within_its_word_limit():
    # The limit must never be a reason to omit a known issue.
    pages = list_pages("README.md", "docs/*.md", ":!docs/known-issues*.md", ":!docs/internals")
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    known_issues = readme.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    assert len(known_issues.split()) < MAX_KNOWN_ISSUES_SUMMARY_WORD_COUNT
    assert 0 < count_words(pages) - len(known_issues.split()) < MAX_USER_MANUAL_WORD_COUNT


def test_internals_are_within_their_word_limit():
    assert 0 < count_words(list_pages("docs/internals/*.md")) < MAX_INTERNALS_WORD_COUNT


def test_relative_links_have_targets():
    broken_links = []
    for page in list_pages("*.md"):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(REPOSITORY_ROOT)}: {path}#{anchor}")
    assert broken_links == []
