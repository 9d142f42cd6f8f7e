"""The output format of the plot tools."""

import io

import matplotlib  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]


def create_figure() -> Figure:
    """Return a figure with a large and a small plot that share their x axis."""
    figure = Figure(figsize=(9.6, 5), layout="constrained")
    for axes in figure.subplots(2, sharex=True, height_ratios=[2, 1]):
        axes.grid(axis="y", color="#ddd")
    return figure


def format_svg(figure: Figure) -> str:
    output = io.StringIO()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "quorumfs"}):
        figure.savefig(output, format="svg", metadata={"Date": None})
    return output.getvalue()
