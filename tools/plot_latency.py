#!/usr/bin/env python3
"""Plot the write latency and rate of a `quorumfs bench` JSON report, second by second, as SVG."""

import argparse
import json
from pathlib import Path
from typing import Any

from svg_output import create_figure, format_svg

SERIES = [("p50_us", "p50"), ("p99_us", "p99"), ("p999_us", "p99.9"), ("max_us", "max")]


def format_plot(report: dict[str, Any]) -> str:
    latencies = {second: interval["operations"]["write"]["latency"]
                 for second, interval in enumerate(report["intervals"])
                 if "write" in interval["operations"]}
    figure = create_figure()
    latency_axes, rate_axes = figure.axes
    for key, label in SERIES:
        latency_axes.plot(list(latencies), [latency[key] / 1000 for latency in latencies.values()],
                          label=label)
    latency_axes.set(yscale="log", ylim=(1, 2500), ylabel="Write latency, ms")
    figure.legend(loc="upper right", ncols=len(SERIES))
    latency_axes.set_title(" ", pad=14)
    rate_axes.plot(list(latencies), [latency["count"] for latency in latencies.values()], "#333")
    rate_axes.set(ylim=(0, None), xlabel="Seconds", ylabel="Writes/s")
    for phase in report["phases"]:
        for axes in figure.axes:
            axes.axvline(phase["begin_second"], color="#bbb")
        latency_axes.annotate(phase["name"], (phase["begin_second"], 1500), xytext=(3, 0),
                              textcoords="offset points")
    return format_svg(figure)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from bench --report or bench merge --json")
    print(format_plot(json.loads(parser.parse_args().report.read_text())))


if __name__ == "__main__":
    main()
