"""The manual refers only to pages, headings and tests that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_links(path):
    return re.findall(r"\]\((?!https?:)([^)#\s]*)(?:#([^)\s]*))?\)", read_prose(path))


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_lead_to_existing_pages_and_headings():
    broken_links = []
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "journal/README.md"]:
        for name, anchor in list_links(page):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(ROOT)}: {name}#{anchor}")
    assert not broken_links, "\n".join(broken_links)


def test_known_issues_name_existing_tests():
    sources = "".join(path.read_text() for suffix in ("py", "cpp")
                      for path in ROOT.glob(f"tests/**/*.{suffix}"))
    lines = re.findall(r"^- Tests?: .*", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    names = re.findall(r"`(\w+)`", "".join(lines))
    assert names
    assert set(names) - set(re.findall(r"\w+", sources)) == set()


def test_journal_index_lists_every_entry():
    """After adding an entry, run tools/index_journal.py."""
    journal = ROOT / "journal"
    entries = {str(path.relative_to(journal)) for path in journal.glob("**/*.md")} - {"README.md"}
    assert entries == {name for name, _ in list_links(journal / "README.md")}


def test_manual_index_lists_every_page():
    manual = ROOT / "docs"
    pages = {str(path.relative_to(manual)) for path in manual.glob("**/*.md")} - {"README.md"}
    assert pages == {name for name, _ in list_links(manual / "README.md")}


def test_readme_lists_every_known_issue():
    issue_ids = re.findall(r"^### (.*)", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    readme = (ROOT / "README.md").read_text()
    assert re.findall(r"^- \[(.*)\]\(docs/known-issues.md#", readme, re.MULTILINE) == issue_ids
