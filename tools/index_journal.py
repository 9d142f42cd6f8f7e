#!/usr/bin/python3
"""Writes journal/README.md from the titles of the journal's entries."""

from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parents[1] / "journal"
SECTIONS = {
    "decisions": "The options for a design, their measurements, and the choice.",
    "experiments": "Measurements and prototypes, including those that failed.",
    "reviews": "Model-labelled reviews of designs and tests.",
    "bugs": "The cause of each fault, its fix, and the rejected fixes.",
}
INTRODUCTION = """# Journal

An entry describes the code at the time of its writing. The manual in `docs/` describes the present.
`tools/index_journal.py` writes this page.
"""


def format_section(name: str) -> str:
    lines = [f"\n## {name.capitalize()}\n\n{SECTIONS[name]}\n"]
    for path in sorted((JOURNAL_DIRECTORY / name).glob("*.md")):
        title = path.read_text().partition("\n")[0].removeprefix("# ").removeprefix("Bug: ")
        lines.append(f"- [{title}]({name}/{path.name})")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    index_text = INTRODUCTION + "".join(map(format_section, SECTIONS))
    (JOURNAL_DIRECTORY / "README.md").write_text(index_text)
