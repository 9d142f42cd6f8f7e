#!/usr/bin/python3
"""Runs `quorumfs bench stragglers` for several cases on one local cluster, one line per case.

A case is SLOW_PERCENT:DEFENCES[:dead], such as 1:all, 5:quorum,hedging or 1:all:dead. `dead` kills
one node before the case. Latencies are in milliseconds, as healthy>slow. Other options go to the
benchmark.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

ALL_DEFENCES = "quorum,avoidance,hedging"
COUNTERS = {
    "hedges": "client_hedged_writes_total",
    "wins": "client_hedged_write_wins_total",
    "marks": "client_slow_nodes_total",
    "segments": "client_segments_opened_total",
}


def format_case(case: str, report: dict[str, Any]) -> str:
    phases = [report["summary"][name] for name in ("healthy", "slow")]

    def format_latency(operation: str, key: str) -> str:
        return ">".join(
            f"{phase['operations'][operation]['latency'][key] / 1000:.1f}" for phase in phases)

    error_count = sum(
        count for phase in phases
        for name, count in phase["operations"]["write"]["errors"].items() if name != "file_gone")
    election_count = sum(phase["cluster"].get("raft_leaderships_total", 0) for phase in phases)
    counters = " ".join(
        f"{label}={report['counters'].get(name, 0)}" for label, name in COUNTERS.items())
    return (f"{case} p50={format_latency('write', 'p50_us')} "
            f"p99={format_latency('write', 'p99_us')} p99.9={format_latency('write', 'p999_us')} "
            f"read_p99={format_latency('read', 'p99_us')} errors={error_count} "
            f"elections={election_count:.0f} {counters}")


def run_case(binary: str, directory: Path, case: str, bench_arguments: list[str]) -> str:
    slow_percent, defences, *flags = case.split(":")
    if flags == ["dead"]:
        os.kill(int((directory / "run/node.0.pid").read_text()), signal.SIGKILL)
    output = subprocess.check_output([
        binary, "bench", "stragglers", "--config", str(directory / "cluster.toml"), "--json",
        "--quiet", "--metric", "raft_leaderships_total", "--slow-percent", slow_percent,
        "--defences", ALL_DEFENCES if defences == "all" else defences, *bench_arguments])
    return format_case(case, json.loads(output))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="build/release/quorumfs")
    parser.add_argument("--nodes", default="100")
    parser.add_argument("--partitions", default="16")
    parser.add_argument("--directory", default="/var/tmp", help="parent of the cluster's directory")
    parser.add_argument("--cases", nargs="+", default=["1:all", "5:all", "1:all:dead"])
    arguments, bench_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        try:
            subprocess.run(
                [arguments.binary, "cluster", "up", directory, "--mounts", "0",
                 "--nodes", arguments.nodes, "--partitions", arguments.partitions],
                check=True, stdout=subprocess.DEVNULL)
            for case in arguments.cases:
                print(run_case(arguments.binary, Path(directory), case, bench_arguments),
                      flush=True)
        finally:
            subprocess.run([arguments.binary, "cluster", "down", directory], check=True,
                           stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
