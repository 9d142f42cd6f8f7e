#!/usr/bin/env python3
"""Compare the last run of run_fleet.py with the targets, and write report.md and its plots."""

import argparse
from pathlib import Path

from fleet.results import StepResult, load_run
from fleet.summary import format_summary
from fleet.targets import format_targets
from plot_latency import format_plot


def write_report(run: list[StepResult], output_directory: Path,
                 baseline_run: list[StepResult] | None = None) -> None:
    sections = [format_targets(run, baseline_run)]
    for index, result in enumerate(run):
        sections.append(format_summary(result))
        if "load" in result.reports:
            plot_name = f"{result.step}-{index}.svg"
            (output_directory / plot_name).write_text(format_plot(result.reports["load"]))
            sections.append(f"![Write latency and rate of the {result.step}]({plot_name})\n")
    (output_directory / "report.md").write_text("\n".join(sections))
    print(sections[0], flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="the coordinator's --output")
    parser.add_argument("--baseline", type=Path,
                        help="the output directory of a smaller run, to compare the rates per node")
    arguments = parser.parse_args()

    def load_results(directory: Path) -> list[StepResult]:
        return load_run(directory) or parser.error(f"{directory} has no result of run_fleet.py")

    write_report(load_results(arguments.output_directory), arguments.output_directory,
                 arguments.baseline and load_results(arguments.baseline))


if __name__ == "__main__":
    main()
