#!/usr/bin/env python3
"""Measures the gains and costs of write leases on one machine, with and without them in turn."""

import argparse
import collections
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

# The arguments of `quorumfs bench`, and the figures as operation and statistic.
BENCHMARKS = {
    "night": ("night --rate 800 --duration 4 --warmup 2", "write:p50_us write:p99_us"),
    "one_writer": ("append --writers 1 --clients 1 --duration 1 --mount {mount}", "write:p50_us"),
    "64_writers": ("append --writers 64 --duration 2 --mount {mount}", "write:rate"),
    "large": ("append --writers 8 --size 4194304 --duration 1", "write:rate"),
    "new_files": ("append --create --duration 2", "write:rate"),
    "empty_files": ("namespace --files 10000", "create:rate"),
    "shared_log": ("append --shared-file --writers 8 --duration 3", "write:rate"),
    "tailed": (
        "night --rate 800 --tail-fraction 1 --duration 4 --warmup 2",
        "write:p50_us write:p99_us whole_file:p50_us tail:p50_us tail:p99_us",
    ),
    "cleanup": (
        "cleanup --files 10000 --writers 400 --duration 4 --write-interval 1",
        "delete:p50_us delete:p99_us write:p99_us",
    ),
}
LISTED_FILE_COUNT = 200
SMALL_FILE_COUNT = 300
Figures = Iterator[tuple[str, float]]


def run_benchmark(binary: Path, directory: Path, name: str) -> Figures:
    arguments, figures = BENCHMARKS[name]
    report = json.loads(subprocess.check_output([
        binary, "bench", *arguments.format(mount=directory / "mnt0").split(),
        "--config", directory / "cluster.toml", "--quiet", "--json",
    ]))
    # The first phase of `cleanup` is a baseline.
    phases = [report["summary"][name]] if name == "cleanup" else report["summary"].values()
    for figure in figures.split():
        operation, statistic = figure.split(":")
        phase = next(phase for phase in phases if operation in phase["operations"])
        latency = phase["operations"][operation]["latency"]
        rate = latency["count"] / phase["duration_seconds"]
        yield figure, rate if statistic == "rate" else latency[statistic]


def measure_milliseconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return 1000 * (time.monotonic() - start_time)


def measure_listing(directory: Path) -> Figures:
    """Runs `ls -l` on one mount, on files that another has open and has just written."""
    (directory / "mnt0/listed").mkdir()
    files = [open(directory / f"mnt0/listed/{i}", "ab", 0) for i in range(LISTED_FILE_COUNT)]
    for figure in ("first_ms", "second_ms"):
        for file in files:
            file.write(os.urandom(100))
        yield figure, measure_milliseconds(
            lambda: subprocess.check_output(["ls", "-l", directory / "mnt1/listed"])
        )
    for file in files:
        file.close()


def measure_whole_files(directory: Path) -> Figures:
    def write_file(write_count: int) -> None:
        path = directory / "mnt0" / os.urandom(8).hex()
        with open(path, "wb", 0) as file:
            for _ in range(write_count):
                file.write(os.urandom(8192))
        path.rename(path.with_suffix(".exr"))

    yield "frame_ms", measure_milliseconds(lambda: write_file(2048))
    yield "small_us", 1000 * statistics.mean(
        measure_milliseconds(lambda: write_file(1)) for _ in range(SMALL_FILE_COUNT)
    )


MOUNT_WORKLOADS = {"ls": measure_listing, "whole_files": measure_whole_files}


def run_workloads(binary: Path, names: list[str], uses_leases: bool) -> Figures:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as parent_directory:
        directory = Path(parent_directory) / "cluster"
        setting = f"client.use_write_leases={json.dumps(uses_leases)}"
        try:
            subprocess.check_output(
                [binary, "cluster", "up", directory, "--mounts", "2", "--set", setting]
            )
            for name in names:
                if name in MOUNT_WORKLOADS:
                    figures = MOUNT_WORKLOADS[name](directory)
                else:
                    figures = run_benchmark(binary, directory, name)
                yield from ((f"{name} {figure}", value) for figure, value in figures)
        finally:
            subprocess.check_output([binary, "cluster", "down", directory])


def main() -> None:
    names = [*MOUNT_WORKLOADS, *BENCHMARKS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/quorumfs"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workloads", nargs="+", choices=names, default=names)
    arguments = parser.parse_args()
    values: dict[str, dict[bool, list[int]]] = collections.defaultdict(dict)
    for uses_leases in (False, True) * arguments.rounds:
        for figure, value in run_workloads(arguments.binary, arguments.workloads, uses_leases):
            values[figure].setdefault(uses_leases, []).append(round(value))
    for figure, runs in values.items():
        print(f"{figure}: off {runs[False]} on {runs[True]}")


if __name__ == "__main__":
    main()
