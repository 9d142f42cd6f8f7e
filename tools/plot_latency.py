#!/usr/bin/env python3
"""Plot the write latency and rate of a `quorumfs bench` JSON report, second by second, as SVG."""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from svg_drawing import COLORS, LEFT, RIGHT, draw_grid_line, draw_line, draw_text, format_document

LATENCY_TOP, LATENCY_BOTTOM, RATE_TOP, RATE_BOTTOM, HEIGHT = 45, 285, 315, 395, 420
MAX_LATENCY_MS = 2500
SERIES = [("p50_us", "p50"), ("p99_us", "p99"), ("p999_us", "p99.9"), ("max_us", "max")]


def get_latency_y(milliseconds: float) -> float:
    fraction = math.log(max(milliseconds, 1)) / math.log(MAX_LATENCY_MS)
    return LATENCY_BOTTOM - (LATENCY_BOTTOM - LATENCY_TOP) * min(fraction, 1)


def format_plot(report: dict[str, Any]) -> str:
    latencies = {second: interval["operations"]["write"]["latency"]
                 for second, interval in enumerate(report["intervals"])
                 if "write" in interval["operations"]}
    last_second = max([1, *latencies])
    max_rate = max([1, *(latency["count"] for latency in latencies.values())])

    def get_x(second: float) -> float:
        return LEFT + (RIGHT - LEFT) * second / last_second

    def get_rate_y(rate: float) -> float:
        return RATE_BOTTOM - (RATE_BOTTOM - RATE_TOP) * rate / int(max_rate)

    ticks = [(get_latency_y(value), f"{value} ms") for value in (1, 10, 100, 1000, 2000)]
    ticks += [(get_rate_y(rate), f"{rate:,}/s") for rate in (0, max_rate // 2, max_rate)]
    shapes = [draw_grid_line(y, label) for y, label in ticks]
    for phase in report["phases"]:
        x = get_x(phase["begin_second"])
        shapes.append(draw_line([(x, 24), (x, RATE_BOTTOM)], "#bbb"))
        shapes.append(draw_text(x + 3, 36, phase["name"], "start"))
        shapes.append(draw_text(x, RATE_BOTTOM + 16, f"{phase['begin_second']} s", "middle"))
    for index, ((key, label), color) in enumerate(zip(SERIES, COLORS)):
        shapes.append(draw_line([(get_x(second), get_latency_y(latency[key] / 1000))
                                 for second, latency in latencies.items()], color))
        shapes.append(draw_text(LEFT + 50 * index, 14, label, "start", color))
    shapes.append(draw_line([(get_x(second), get_rate_y(latency["count"]))
                             for second, latency in latencies.items()], "#333"))
    return format_document(shapes, HEIGHT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from bench --report or bench merge --json")
    print(format_plot(json.loads(parser.parse_args().report.read_text())))


if __name__ == "__main__":
    main()
