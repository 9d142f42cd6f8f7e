"""Markdown for the summaries and the verdicts."""

import math
from collections import Counter
from typing import Iterable, Sequence

MAX_LISTED_COUNT = 8


def format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    lines = ["| " + " | ".join(row) + " |" for row in rows]
    return ["", lines[0], "|---" * len(rows[0]) + "|", *lines[1:], ""]


def format_list(items: Iterable[str]) -> str:
    texts = list(items)
    suffix = f" and {len(texts) - MAX_LISTED_COUNT} more" if len(texts) > MAX_LISTED_COUNT else ""
    return (", ".join(texts[:MAX_LISTED_COUNT]) or "none") + suffix


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.most_common()) or "0"


def format_quantiles(values: list[float]) -> str:
    """Return the least values that half, 90% and all of `values` do not exceed."""
    values = sorted(values)
    return ", ".join(f"{values[math.ceil(fraction * len(values)) - 1]:.0f}"
                     for fraction in (0.5, 0.9, 1) if values) or "-"
