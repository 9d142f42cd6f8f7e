#!/usr/bin/python3
"""Measures the latency of writes beside 1,000 closed-loop readers of one file; prints a table.

A SYSTEM is NAME=BINARY[,ARGUMENT...] as in compare_peers.py. The readers use the writers' cluster,
and then a second cluster on the same machine, which shows the share of contention for cores. Cells
are `median (minimum-maximum)`.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from compare_peers import Metrics, SampleTable, print_samples, run_command, start_cluster

# The readers connect during this time, and the writers prepare their files.
START_SECONDS = 8


def make_bench_command(binary: str, directory: Path, arguments: str) -> list[str]:
    return [binary, "bench", *arguments.split(), f"--config={directory}/cluster.toml", "--quiet",
            "--json", "--no-metrics"]


def measure_writes(binary: str, directory: Path, seconds: int, start_time: float = 0) -> Metrics:
    report = json.loads(run_command(*make_bench_command(
        binary, directory,
        f"night --rate 1000 --threads 2 --warmup 1 --duration {seconds} --start-at {start_time}")))
    (summary,) = report["summary"].values()
    latency = summary["operations"]["write"]["latency"]
    return {"write p50 ms": latency["p50_us"] / 1000, "write p99 ms": latency["p99_us"] / 1000}


def measure_beside_readers(binary: str, writer_directory: Path, reader_directory: Path,
                           seconds: int) -> Metrics:
    command = make_bench_command(
        binary, reader_directory,
        f"read --files 1 --clients 1000 --readers 1000 --threads 4 --duration "
        f"{START_SECONDS + seconds}")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as readers:
        metrics = measure_writes(binary, writer_directory, seconds, time.time() + START_SECONDS)
        summary = json.loads(readers.communicate()[0])["summary"]["hot"]
    read_count = summary["operations"]["read"]["latency"]["count"]
    return metrics | {"reads/s": read_count / summary["duration_seconds"]}


def measure_system(system: str, seconds: int) -> dict[str, Metrics]:
    with contextlib.ExitStack() as stack:
        parent_directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hot-")))
        first, second = parent_directory / "first", parent_directory / "second"
        for directory in (first, second):
            binary = stack.enter_context(start_cluster(system, Path(), directory, "--mounts=0"))
        cases = {"alone": measure_writes(binary, first, seconds),
                 "same cluster": measure_beside_readers(binary, first, first, seconds),
                 "second cluster": measure_beside_readers(binary, first, second, seconds)}
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", metavar="SYSTEM")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    arguments = parser.parse_args()

    values: SampleTable = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.rounds):
        for system in arguments.systems:
            for case, metrics in measure_system(system, arguments.seconds).items():
                for metric, value in metrics.items():
                    values[f"{case}: {metric}"][system.partition("=")[0]].append(value)
    print_samples("readers", [system.partition("=")[0] for system in arguments.systems], values)


if __name__ == "__main__":
    main()
