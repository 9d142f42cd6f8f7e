#!/usr/bin/python3
"""Runs slow_node_benchmark with several seeds, and prints one row per fault.

Arguments after "--" go to the benchmark. Latencies are medians over the seeds, in milliseconds.
Ratios compare each run with the healthy run of its seed, and are those of the worst seed.
"""

import argparse
import concurrent.futures
import os
import pathlib
import statistics
import subprocess
import sys

NODE_FAULTS = (
    "net:3 net:10 net:40 net:200 net:2000 inbound:10 inbound:200 client_net:10 client_net:40 "
    "client_net:500 disk:10 disk:500 pause:100 pause:2000 starve:20 cpu:0.2 queue:20"
).split()
DEFAULT_FAULTS = [
    *(f"{fault}:leader" for fault in NODE_FAULTS),
    *(f"{fault}:two" for fault in "net:10 net:200 net:2000 disk:500 pause:2000 starve:20".split()),
    "net:200:follower",
    "net:200:storage",
    "disk:500:storage",
    "net:200:three",
    "net:500:percent",
    *(f"{fault}:all" for fault in "net:20 disk:20 net_jitter:5 pause_jitter:8".split()),
    "cpu:0.05:all",
    "cpu:0.2:all",
]
DEFAULT_PROGRAM = pathlib.Path(__file__).parent.parent / "build/release/slow_node_benchmark"

# The measurements of one seed, by fault and key.
SeedResult = dict[str, dict[str, float]]


def run_benchmark(command: list[str]) -> SeedResult:
    result = {}
    for line in subprocess.check_output(command, text=True).splitlines():
        fields = dict(field.split("=") for field in line.split())
        fault = fields.pop("fault")
        result[fault] = {key: float(value) for key, value in fields.items()}
    return result


def format_row(fault: str, results: list[SeedResult]) -> str:
    def get_values(key: str) -> list[float]:
        return [result[fault][key] for result in results]

    cells = [f"{statistics.median(get_values(key)):.1f}" for key in ("p50", "p99", "p999")]
    for key in "p99", "p999":
        cells.append(f"{max(result[fault][key] / result['none'][key] for result in results):.2f}")
    cells += [f"{max(get_values(key)):.0f}" for key in ("max", "takeover")]
    cells += [f"{sum(get_values(key)):.0f}" for key in ("elections", "errors", "unknown")]
    for key in "batches", "routing_requests", "segments":
        cells.append(f"{statistics.median(get_values(key)):.0f}")
    return f"| {fault:22} | " + " | ".join(f"{cell:>5}" for cell in cells) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", default=DEFAULT_FAULTS)
    parser.add_argument("--program", default=str(DEFAULT_PROGRAM))
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=4)
    separator_index = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator_index])
    benchmark_options = sys.argv[separator_index:][1:]
    commands = [
        [arguments.program, f"--seed={seed}", *benchmark_options, "none", *arguments.faults]
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    ]
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(run_benchmark, commands))
    print(
        "| Fault | p50 | p99 | p99.9 | p99 ratio | p99.9 ratio | Slowest write | Slowest takeover "
        "| Elections | Errors | Unknown | Raft batches/s | Routing requests | New segments |\n"
        + "|---" * 14 + "|"
    )
    for fault in results[0]:
        print(format_row(fault, results))


if __name__ == "__main__":
    main()
