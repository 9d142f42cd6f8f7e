#!/usr/bin/python3
"""Print a table of the results of tools/run_soak.py, and plot them in RESULTS/soak.svg."""

import argparse
import json
import statistics
import subprocess
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore[import]
from svg_output import format_svg

# Pairs of a minute since the start of the load and a value.
Series = list[tuple[float, float]]
# Heading, section of a sample, key, divisor.
SAMPLED_QUANTITIES = [("Memory of 9 nodes, MB", "nodes", "resident_bytes", 1e6),
                      ("Descriptors of 9 nodes", "nodes", "descriptor_count", 1),
                      ("Memory of the mount, MB", "mount", "resident_bytes", 1e6),
                      ("Descriptors of the mount", "mount", "descriptor_count", 1),
                      ("Raw usage, MB", "capacity", "used_bytes", 1e6),
                      ("Backfill debt, MB", "backfill", "debt_bytes", 1e6),
                      ("Oldest backfill, s", "backfill", "oldest_debt_age_seconds", 1)]


def compute_minute_p99(binary: str, report_path: Path, minute_count: int) -> Series:
    # The exit status is 1 if the report has a verification failure.
    summary = json.loads(subprocess.run(
        [binary, "bench", "merge", "--json", report_path,
         *(f"--phase={minute}:{60 * minute}:{60 * minute + 60}" for minute in range(minute_count))],
        stdout=subprocess.PIPE).stdout)["summary"]
    return [(minute, summary[str(minute)]["operations"]["write"]["latency"]["p99_us"] / 1000)
            for minute in range(minute_count)]


def print_table(quantities: dict[str, Series], minute_count: int, column_minutes: int) -> None:
    start_minutes = range(0, minute_count, column_minutes)
    print("Median (maximum) from minute", *start_minutes, sep=" | ")
    for heading, series in quantities.items():
        columns = [[value for minute, value in series if 0 <= minute - start < column_minutes]
                   for start in start_minutes]
        print(heading, *(f"{statistics.median(values):,.0f} ({max(values):,.0f})"
                         for values in columns), sep=" | ")


def format_plot(quantities: dict[str, Series]) -> str:
    figure = Figure(figsize=(9.6, 7), layout="constrained")
    for axes, (heading, series) in zip(figure.subplots(4, 2, sharex=True).flat, quantities.items()):
        axes.plot(*zip(*series), linewidth=1)
        axes.set(title=heading, ylim=(0, None))
    figure.supxlabel("Minutes")
    return format_svg(figure)


def print_outcomes(name: str, report: dict[str, Any]) -> None:
    print(f"{name}: verification {report['verification']}")
    for phase, summary in report["summary"].items():
        for operation, values in summary["operations"].items():
            latency = {key: value for key, value in values["latency"].items() if key != "buckets"}
            if phase == "night" or values["errors"].keys() - {"file_gone"}:
                print(f"  {phase} {operation}: {latency}, errors {values['errors']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", metavar="RESULTS", type=Path)
    parser.add_argument("--binary", default="build/release/quorumfs")
    parser.add_argument("--column-minutes", type=int, default=30)
    arguments = parser.parse_args()
    results = arguments.results
    reports = {path.stem: json.loads(path.read_text()) for path in sorted(results.glob("*.json"))}
    events = map(json.loads, (results / "events.jsonl").read_text().splitlines())
    samples = [event for event in events if event["kind"] == "sample"]
    start_time = reports["library"]["start_time"]
    minute_count = int(reports["library"]["summary"]["night"]["duration_seconds"]) // 60
    quantities = {
        heading: [((sample["time"] - start_time) / 60, sample[section][key] / divisor)
                  for sample in samples] for heading, section, key, divisor in SAMPLED_QUANTITIES}
    quantities["Write p99 of each minute, ms"] = compute_minute_p99(
        arguments.binary, results / "library.json", minute_count)
    for name, report in reports.items():
        print_outcomes(name, report)
    print_table(quantities, minute_count, arguments.column_minutes)
    (results / "soak.svg").write_text(format_plot(quantities))


if __name__ == "__main__":
    main()
