#!/usr/bin/env python3
"""Plot goodput and p99 against offered load as SVG, with one point per `quorumfs bench` report.

A point is the first phase of an open-loop run whose processes all had the same --rate.
"""

import argparse
import json
import math
import sys
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

from svg_drawing import (COLORS, LEFT, RIGHT, draw_grid_line, draw_line, draw_marker, draw_text,
                         format_document)

GOODPUT_TOP, GOODPUT_BOTTOM, LATENCY_TOP, LATENCY_BOTTOM, HEIGHT = 30, 260, 300, 460, 500
MAX_TICK_INTERVAL_COUNT = 6


class LoadPoint(NamedTuple):
    offered_rate: float
    goodput: float
    # None if no write was acknowledged.
    p99_ms: float | None
    has_failures: bool


class Axis:
    """A linear scale from 0 to a round value of at least `max_value`."""

    def __init__(self, max_value: float, begin_coordinate: int, end_coordinate: int) -> None:
        max_value = max(max_value, MAX_TICK_INTERVAL_COUNT)
        min_step = max_value / MAX_TICK_INTERVAL_COUNT
        magnitude = 10 ** math.floor(math.log10(min_step))
        step = magnitude * min(factor for factor in (1, 2, 5, 10) if magnitude * factor >= min_step)
        self.ticks = range(0, math.ceil(max_value) + step, step)
        self._begin_coordinate = begin_coordinate
        self._length = end_coordinate - begin_coordinate

    def get_coordinate(self, value: float) -> float:
        return self._begin_coordinate + self._length * value / self.ticks[-1]


def read_point(report_path: str) -> LoadPoint:
    try:
        report = json.loads(Path(report_path).read_text())
        summary = report["summary"][report["phases"][0]["name"]]
        latency = summary["operations"]["write"]["latency"]
        return LoadPoint(
            offered_rate=float(report["parameters"]["rate"]) * report["process_count"],
            goodput=latency["count"] / summary["duration_seconds"],
            p99_ms=latency["p99_us"] / 1000 if latency["count"] else None,
            # The load itself causes file_gone, by deleting files.
            has_failures=any(set(operation["errors"]) - {"file_gone"}
                             for operation in summary["operations"].values()))
    except (OSError, ValueError, LookupError, TypeError) as error:
        sys.exit(f"{report_path}: expected the JSON report of an open-loop scenario: {error!r}")


def draw_plot(series: dict[str, list[LoadPoint]]) -> list[str]:
    all_points = [point for points in series.values() for point in points]
    load_axis = Axis(max(point.offered_rate for point in all_points), LEFT, RIGHT - 15)
    goodput_axis = Axis(max(point.goodput for point in all_points), GOODPUT_BOTTOM, GOODPUT_TOP)
    latency_axis = Axis(max(point.p99_ms or 0 for point in all_points), LATENCY_BOTTOM, LATENCY_TOP)
    shapes = [draw_grid_line(axis.get_coordinate(tick), f"{tick:,}")
              for axis in (goodput_axis, latency_axis) for tick in axis.ticks]
    shapes += [draw_text(load_axis.get_coordinate(tick), LATENCY_BOTTOM + 16, f"{tick:,}", "middle")
               for tick in load_axis.ticks]
    shapes += [draw_text(LEFT, GOODPUT_TOP - 10, "Acknowledged writes/s", "start"),
               draw_text(RIGHT, GOODPUT_TOP - 10, "Unfilled markers: runs with failed operations"),
               draw_text(LEFT, LATENCY_TOP - 10, "p99 of acknowledged writes, ms", "start"),
               draw_text((LEFT + RIGHT) / 2, LATENCY_BOTTOM + 34, "Offered writes/s", "middle")]
    for index, ((label, points), color) in enumerate(zip(series.items(), cycle(COLORS))):
        shapes.append(draw_text(LEFT + 8, GOODPUT_TOP + 16 * (index + 1), label, "start", color))
        curves: dict[Axis, list[float | None]] = {
            goodput_axis: [point.goodput for point in points],
            latency_axis: [point.p99_ms for point in points]}
        for axis, values in curves.items():
            markers = [(load_axis.get_coordinate(point.offered_rate), axis.get_coordinate(value),
                        not point.has_failures)
                       for point, value in zip(points, values) if value is not None]
            shapes.append(draw_line([(x, y) for x, y, _ in markers], color))
            shapes += [draw_marker(x, y, color, is_filled) for x, y, is_filled in markers]
    return shapes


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
    print(format_document(draw_plot(series), HEIGHT))


if __name__ == "__main__":
    main()
