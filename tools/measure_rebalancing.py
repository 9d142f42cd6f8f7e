#!/usr/bin/env python3
"""Compare write latency after 6 nodes join 18, with and without rebalancing. Needs 6 GB of disk."""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NODE_CAPACITY_BYTES = 400_000_000
# Fills 18 nodes to 70%.
FILE_COUNT = 800
FILE_BYTES = 4 << 20


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def write_random_file(path: Path) -> None:
    path.write_bytes(os.urandom(FILE_BYTES))


def measure_run(binary: Path, settings: list[str], is_rebalancing: bool) -> float:
    """Print the figures of one run on a new cluster, and return its write p99 in milliseconds."""
    with contextlib.ExitStack() as stack:
        cluster = Path(stack.enter_context(tempfile.TemporaryDirectory()), "cluster")
        config = f"--config={cluster}/cluster.toml"
        stack.callback(run_command, binary, "cluster", "down", cluster)
        run_command(binary, "cluster", "up", cluster, "--nodes", 18, "--mounts", 1,
                    "--set", f"storage.capacity_bytes={NODE_CAPACITY_BYTES}",
                    "--set", f"experiment.relocation={json.dumps(is_rebalancing)}",
                    *(f"--set={setting}" for setting in settings))
        paths = [cluster / "mnt0" / str(index) for index in range(FILE_COUNT)]
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(write_random_file, paths))
        # Seals the segments, so that they can move.
        run_command(binary, "gc", "run", config)
        run_command(binary, "cluster", "up", cluster, "--nodes", 24)
        report = json.loads(run_command(
            binary, "bench", "night", config, "--rate", 500, "--warmup", 5, "--duration", 10,
            "--metric", "rebalanced_bytes", "--keep", "--quiet", "--json"))
    (summary,) = report["summary"].values()
    writes = summary["operations"]["write"]
    p50_ms, p99_ms = (float(writes["latency"][key]) / 1000 for key in ("p50_us", "p99_us"))
    metrics = {name: value for name, value in summary["cluster"].items() if "rebalanced" in name}
    print(f"{is_rebalancing=} {p50_ms=} {p99_ms=} errors={writes['errors']} {metrics}", flush=True)
    return p99_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).resolve().parents[1] / "build/release/quorumfs")
    parser.add_argument("--pairs", type=int, default=5)
    parser.add_argument("--set", action="append", default=[], help="passed to `cluster up`")
    arguments = parser.parse_args()
    latencies: dict[bool, list[float]] = {False: [], True: []}
    for is_rebalancing in [False, True] * arguments.pairs:
        latencies[is_rebalancing].append(
            measure_run(arguments.binary, arguments.set, is_rebalancing))
    ratio = statistics.median(latencies[True]) / statistics.median(latencies[False])
    print(f"ratio of the median p99: {ratio:.2f}")


if __name__ == "__main__":
    main()
