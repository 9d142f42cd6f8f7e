#!/usr/bin/env python3
"""Plot goodput and p99 against offered load as SVG, with one point per `quorumfs bench` report.

A point is the first phase of an open-loop run whose processes all had the same --rate.
"""

import argparse
import json
import math
import sys
from pathlib import Path
from typing import Any, NamedTuple

from svg_output import create_figure, format_svg


class LoadPoint(NamedTuple):
    offered_rate: float
    goodput: float
    # NaN if no write was acknowledged.
    p99_ms: float
    has_failures: bool


def read_point(report_path: str) -> LoadPoint:
    try:
        report = json.loads(Path(report_path).read_text())
        summary = report["summary"][report["phases"][0]["name"]]
        latency = summary["operations"]["write"]["latency"]
        return LoadPoint(
            offered_rate=float(report["parameters"]["rate"]) * report["process_count"],
            goodput=latency["count"] / summary["duration_seconds"],
            p99_ms=latency["p99_us"] / 1000 if latency["count"] else math.nan,
            # The load itself causes file_gone, by deleting files.
            has_failures=any(set(operation["errors"]) - {"file_gone"}
                             for operation in summary["operations"].values()))
    except (OSError, ValueError, LookupError, TypeError) as error:
        sys.exit(f"{report_path}: expected the JSON report of an open-loop scenario: {error!r}")


def draw_plot(series: dict[str, list[LoadPoint]]) -> Any:
    figure = create_figure()
    goodput_axes, latency_axes = figure.axes
    for index, (label, points) in enumerate(series.items()):
        color = f"C{index}"
        rates = [point.offered_rate for point in points]
        for axes, values in [(goodput_axes, [point.goodput for point in points]),
                             (latency_axes, [point.p99_ms for point in points])]:
            axes.plot(rates, values, color=color, label=label)
            axes.scatter(rates, values, edgecolors=color, zorder=3,
                         facecolors=["white" if point.has_failures else color for point in points])
    goodput_axes.set(ylim=(0, None), ylabel="Acknowledged writes/s",
                     title="Unfilled markers: runs with failed operations")
    goodput_axes.legend()
    latency_axes.set(xlim=(0, None), ylim=(0, None), xlabel="Offered writes/s", ylabel="p99, ms")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--series", action="append", nargs="+", required=True,
                        metavar=("LABEL", "REPORT"),
                        help="one curve; reports are from bench --report or bench merge --json")
    series: dict[str, list[LoadPoint]] = {}
    for label, *report_paths in parser.parse_args().series:
        if not report_paths or label in series:
            parser.error(f"--series {label}: expected a unique label and at least one report")
        series[label] = sorted(map(read_point, report_paths), key=lambda point: point.offered_rate)
    print(format_svg(draw_plot(series)))


if __name__ == "__main__":
    main()
