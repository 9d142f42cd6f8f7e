#!/usr/bin/python3
"""Runs `quorumfs bench soak` on a local cluster that it starts in DIRECTORY, then leaves it idle.

Prints the peaks of the sums over all nodes for each 3 minutes of the soak, and then the raw usage
of each idle minute relative to the files that the soak left. Other options go to the benchmark.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Any

# Column heading, sampled metric, divisor.
COLUMNS = [("raw MB", "storage_used_bytes", 1e6),
           ("metadata MB", "metadata_disk_bytes", 1e6),
           ("resident MB", "server_resident_memory_bytes", 1e6),
           ("block cache MB", "server_block_cache_bytes", 1e6),
           ("memtables MB", "server_memtable_bytes", 1e6),
           ("open files", "server_open_fds", 1)]
PERIOD_SECONDS = 180


def print_soak_report(report: dict[str, Any], duration_seconds: int) -> None:
    print("minute", *(heading for heading, _, _ in COLUMNS), sep=" | ")
    for start_second in range(0, duration_seconds, PERIOD_SECONDS):
        samples = [sample["values"] for sample in report["cluster_samples"]
                   if 0 <= sample["second"] - start_second < PERIOD_SECONDS]
        print((start_second + PERIOD_SECONDS) // 60,
              *(round(max(values[name] for values in samples) / divisor)
                for _, name, divisor in COLUMNS), sep=" | ")
    summary = report["summary"]["night"]
    writes = summary["operations"]["write"]
    rewritten_bytes = summary["cluster"].get("compaction_written_bytes_total", 0)
    print(f"written: {writes['bytes'] / 1e6:.0f} MB; rewritten per byte written: "
          f"{rewritten_bytes / writes['bytes']:.3f}; write errors: {writes['errors']}")
    print(f"counters: {report['counters']}\nverification: {report['verification']}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", metavar="DIRECTORY", type=Path)
    parser.add_argument("--binary", default="build/release/quorumfs")
    parser.add_argument("--duration", type=int, default=1800, help="seconds of the soak")
    parser.add_argument("--idle-minutes", type=int, default=10)
    arguments, bench_arguments = parser.parse_known_args()
    config_option = f"--config={arguments.directory / 'cluster.toml'}"

    def run_quorumfs(*command: object) -> bytes:
        return subprocess.check_output([arguments.binary, *map(str, command)])

    run_quorumfs("cluster", "up", arguments.directory, "--mounts=0")
    try:
        report = json.loads(run_quorumfs(
            "bench", "soak", config_option, "--json", "--quiet", "--keep", "--metric=process_",
            f"--duration={arguments.duration}", *bench_arguments))
        print_soak_report(report, arguments.duration)
        # This fails if there is a problem.
        live_bytes = json.loads(run_quorumfs("fsck", config_option, "--json"))["extent_bytes"]
        for minute in range(1, arguments.idle_minutes + 1):
            time.sleep(60)
            status = json.loads(run_quorumfs("status", config_option, "--json"))
            raw_bytes = sum(node["used_bytes"] for node in status["nodes"])
            print(f"idle minute {minute}: raw usage is {raw_bytes / live_bytes:.2f} times the "
                  f"{live_bytes / 1e6:.0f} MB of files", flush=True)
    finally:
        run_quorumfs("cluster", "down", arguments.directory)


if __name__ == "__main__":
    main()
