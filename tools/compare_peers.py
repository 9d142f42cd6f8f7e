#!/usr/bin/python3
"""Measures durable writes on quorumfs builds and on peer systems alternately, and prints a table.

PEERS_DIRECTORY holds ceph.sh, gluster.sh, measure.py, pipeline_jobs.py and shard_roofline.cpp. A
SYSTEM is `ceph`, `gluster`, `bare` (the shard round alone) or NAME=BINARY[,ARGUMENT...], where each
ARGUMENT goes to `cluster up`, as in plain=build/release/quorumfs,--set=encrypt=false. Each round
starts every system afresh. Cells are `median (minimum-maximum)`. Requires root, fio and g++.
"""

import argparse
import contextlib
import errno
import json
import os
import runpy
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

Metrics = dict[str, float]
# The samples by row name and system name.
SampleTable = dict[str, dict[str, list[float]]]


@dataclass(frozen=True)
class Workload:
    """The arguments are those of measure.py, `quorumfs bench` and shard_roofline.

    The mount arguments "frame" select the first job of pipeline_jobs.py.
    """
    reported_metrics: str
    mount_arguments: str = ""
    library_arguments: str = ""
    bare_arguments: str = ""
    is_buffered: bool = False


WORKLOADS = {
    "append_1": Workload("p50_ms p99_ms", "append", bare_arguments="1 1 13312"),
    "pause_1": Workload("p99_ms", "append --straggler cycle"),
    "append_64": Workload("writes/s cpu_us", "append --writers 64", bare_arguments="8 8 13312"),
    "append_256": Workload("writes/s", "append --writers 256", bare_arguments="8 32 13312"),
    "pause_64": Workload("writes/s p99_ms", "append --writers 64 --straggler cycle"),
    "create_64": Workload("writes/s", "create --writers 64"),
    "library_1": Workload("p50_ms", "", "append --writers 1 --clients 1", "1 1 13312"),
    "library_64": Workload("writes/s cpu_us", "", "append --writers 64", "8 8 13312"),
    "library_512": Workload("writes/s cpu_us", "", "append --writers 512", "8 64 13312"),
    "one_directory": Workload("writes/s", "", "append --writers 512 --directories 1"),
    "create_spread": Workload("writes/s", "", "append --writers 512 --create"),
    "create_one_directory": Workload("writes/s", "", "append --writers 512 --create "
                                     "--directories 1"),
    "one_log": Workload("writes/s p99_ms", "", "append --writers 1000 --clients 100 "
                        "--shared-file --size 500"),
    "size_100": Workload("writes/s", "", "append --writers 512 --size 100", "8 64 100"),
    "size_4k": Workload("writes/s", "", "append --writers 512 --size 4096", "8 64 4096"),
    "size_64k": Workload("writes/s", "", "append --writers 512 --size 65536", "8 64 65536"),
    "size_1m": Workload("MB/s", "", "append --writers 32 --size 1048576", "8 4 1048576"),
    "sequential_1": Workload("MB/s", "sequential", bare_arguments="1 1 1048576"),
    "sequential_8": Workload("MB/s", "sequential --writers 8", bare_arguments="8 4 1048576"),
    "frame": Workload("seconds", "frame"),
    "buffered_1": Workload("MB/s", "sequential", is_buffered=True),
    "buffered_8": Workload("MB/s", "sequential --writers 8", is_buffered=True),
    "buffered_frame": Workload("seconds", "frame", is_buffered=True),
    **{f"night_{rate}k": Workload("writes/s MB/s max_ms", "", f"night --rate {rate * 1000} "
                                  "--clients 16 --threads 16") for rate in (20, 40, 80)},
}


def run_command(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


def measure_frame(peers_directory: Path, mount_point: Path) -> Metrics:
    write_file = runpy.run_path(str(peers_directory / "pipeline_jobs.py"))["write_file"]
    path, data = Path(tempfile.mkdtemp(dir=mount_point), "frame"), os.urandom(16 << 20)
    start_time = time.monotonic()
    write_file(path, data, 8191)
    return {"seconds": time.monotonic() - start_time}


def set_buffering(mount_point: Path, is_buffered: bool) -> bool:
    """Returns False if the file system has no such attribute."""
    try:
        os.setxattr(mount_point, "quorumfs.buffered", b"1" if is_buffered else b"0")
    except OSError as error:
        if error.errno != errno.EOPNOTSUPP:
            raise
        return False
    return True


def measure_mount(peers_directory: Path, directory: Path, seconds: int,
                  workload: Workload) -> Metrics:
    if not workload.mount_arguments:
        return {}
    if workload.mount_arguments == "frame":
        return measure_frame(peers_directory, directory / "mnt0")
    result = json.loads(run_command(sys.executable, peers_directory / "measure.py", directory,
                                    *workload.mount_arguments.split(), "--seconds", seconds))
    if "mb_per_second" in result:
        return {"MB/s": result["mb_per_second"]}
    return {"writes/s": result["ops_per_second"], "p50_ms": result["p50_ms"],
            "p99_ms": result["p99_ms"], "errors": result.get("error_count", 0),
            "cpu_us": result["server_cpu_seconds_per_1000"] * 1000,
            "client_cpu_us": result["client_cpu_seconds_per_1000"] * 1000}


def measure_library(binary: str, directory: Path, seconds: int, workload: Workload) -> Metrics:
    report = json.loads(run_command(
        binary, "bench", *workload.library_arguments.split(), "--config",
        directory / "cluster.toml", "--duration", seconds, "--warmup", 0.5, "--quiet", "--json"))
    (summary,) = report["summary"].values()
    writes = summary["operations"]["write"]
    return {"writes/s": writes["latency"]["count"] / summary["duration_seconds"],
            "MB/s": writes["bytes"] / summary["duration_seconds"] / 1e6,
            "p50_ms": writes["latency"]["p50_us"] / 1000,
            "p99_ms": writes["latency"]["p99_us"] / 1000,
            "errors": sum(count for name, count in writes["errors"].items() if name != "file_gone"),
            "max_ms": max(writes[key]["max_us"] for key in ("latency", "error_latency")) / 1000,
            "cpu_us": summary["server_cpu_us_per_write"],
            "client_cpu_us": summary["client_cpu_us_per_write"]}


def measure_bare_round(binary: Path, workload: Workload) -> Metrics:
    if not workload.bare_arguments:
        return {}
    output = run_command(binary, binary.parent, *workload.bare_arguments.split())
    result = {key: float(value) for key, value in (field.split("=") for field in output.split())}
    return {"writes/s": result["writes/s"], "MB/s": result["MB/s"],
            "p50_ms": result["p50_us"] / 1000, "p99_ms": result["p99_us"] / 1000,
            "cpu_us": result["server_cpu_us/write"]}


@contextlib.contextmanager
def start_cluster(system: str, peers_directory: Path, directory: Path,
                  *extra_up_arguments: str) -> Iterator[str]:
    """Yields the path of the quorumfs binary, or "" for a peer, which ignores the arguments."""
    binary, *up_arguments = system.partition("=")[2].split(",")
    control_command = [binary, "cluster"] if binary else [f"{peers_directory}/{system}.sh"]
    try:
        run_command(*control_command, "up", directory, *up_arguments,
                    *(extra_up_arguments if binary else ()))
        yield binary
    finally:
        run_command(*control_command, "down", directory)


@contextlib.contextmanager
def start_system(system: str, peers_directory: Path,
                 seconds: int) -> Iterator[Callable[[Workload], Metrics]]:
    """Yields a function that measures a workload. It returns {} if the system cannot run it."""
    with tempfile.TemporaryDirectory(prefix="compare-peers-") as parent_directory:
        directory = Path(parent_directory) / "cluster"
        if system == "bare":
            bare_binary = Path(parent_directory) / "shard_roofline"
            run_command("g++", "-O2", "-std=c++20", "-pthread", "-o", bare_binary,
                        peers_directory / "shard_roofline.cpp", "-lisal")
            yield lambda workload: measure_bare_round(bare_binary, workload)
            return

        def measure_workload(workload: Workload) -> Metrics:
            if binary and workload.library_arguments:
                return measure_library(binary, directory, seconds, workload)
            if workload.is_buffered and not (binary and set_buffering(directory / "mnt0", True)):
                return {}
            metrics = measure_mount(peers_directory, directory, seconds, workload)
            if workload.is_buffered:
                set_buffering(directory / "mnt0", False)
            return metrics

        with start_cluster(system, peers_directory, directory) as binary:
            yield measure_workload


def format_cell(values: list[float]) -> str:
    if not values:
        return ""
    median, minimum, maximum = (f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
                                for value in (statistics.median(values), min(values), max(values)))
    return f"{median} ({minimum}-{maximum})" if len(values) > 1 else median


def print_samples(heading: str, systems: list[str], rows: SampleTable) -> None:
    """Prints a Markdown table with one column per system; `heading` is that of the row names."""
    print("|".join(["", heading, *systems, ""]), "|---" * (len(systems) + 1) + "|", sep="\n")
    for name, samples in rows.items():
        print("|".join(["", name, *(format_cell(samples[system]) for system in systems), ""]))


def print_table(results_path: Path, workload_names: list[str], extra_metrics: list[str]) -> None:
    results = [json.loads(line) for line in results_path.read_text().splitlines()]
    values = defaultdict(list)
    for result in results:
        for metric, value in result["metrics"].items():
            values[result["workload"], metric, result["system"]].append(value)
    systems = list(dict.fromkeys(result["system"] for result in results))
    rows: SampleTable = {}
    for name in workload_names:
        metrics = WORKLOADS[name].reported_metrics.split() + extra_metrics
        if any(any(values[name, "errors", system]) for system in systems):
            metrics.append("errors")
        for metric in metrics:
            rows[f"{name} {metric}"] = {system: values[name, metric, system] for system in systems}
    print_samples("workload", systems, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers_directory", type=Path)
    parser.add_argument("systems", nargs="+", metavar="SYSTEM")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--metrics", nargs="+", default=[], help="also report these for each row",
                        choices=["writes/s", "p50_ms", "p99_ms", "cpu_us", "client_cpu_us"])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--results", type=Path, required=True,
                        help="file of JSON lines to append to; the table covers all of its lines")
    arguments = parser.parse_args()

    with arguments.results.open("a") as results_file:
        for system in arguments.systems * arguments.rounds:
            with start_system(system, arguments.peers_directory, arguments.seconds) as measure:
                for name in arguments.workloads:
                    result = {"system": system.partition("=")[0], "workload": name,
                              "metrics": measure(WORKLOADS[name])}
                    print(json.dumps(result), file=results_file, flush=True)
    print_table(arguments.results, arguments.workloads, arguments.metrics)


if __name__ == "__main__":
    main()
