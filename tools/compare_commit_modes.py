#!/usr/bin/python3
"""Starts a local cluster, measures its writes, and prints one line of figures for each workload.

Run it alternately with and without --overlapped. Requires root and FUSE.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

WRITE_LENGTH = 13312
BENCH_WORKLOADS = {
    "writers_1": "append --writers 1 --clients 1",
    "writers_64": "append --writers 64",
    "shared_file_64": "append --writers 64 --shared-file",
    "night_2000": "night --rate 2000 --clients 40",
}


def measure_bench(binary: str, directory: Path, arguments: str, seconds: int) -> str:
    report = json.loads(subprocess.check_output([
        binary, "bench", *arguments.split(), "--config", str(directory / "cluster.toml"),
        "--duration", str(seconds), "--warmup", "0.5", "--quiet", "--json"]))
    (summary,) = report["summary"].values()
    writes = summary["operations"]["write"]
    latency = writes["latency"]
    return (f"{latency['count'] / summary['duration_seconds']:.0f}/s p50_us={latency['p50_us']:.0f}"
            f" p99_us={latency['p99_us']:.0f} server_us={summary['server_cpu_us_per_write']:.0f}"
            f" client_us={summary['client_cpu_us_per_write']:.0f} errors={writes['errors']}")


def measure_read_after_write(directory: Path, seconds: int) -> str:
    """Appends on one mount, and reads each record at once on another."""
    write_times, read_times = [], []
    with open(directory / "mnt0/log", "ab", buffering=0) as writer, \
            open(directory / "mnt1/log", "rb", buffering=0) as reader:
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            record = os.urandom(WRITE_LENGTH)
            start_time = time.monotonic()
            writer.write(record)
            acknowledgement_time = time.monotonic()
            actual_record = reader.read(WRITE_LENGTH)
            read_times.append(time.monotonic() - acknowledgement_time)
            write_times.append(acknowledgement_time - start_time)
            if actual_record != record:
                raise SystemExit(f"the read of record {len(read_times)} differs from the write")
    return (f"write_p50_us={statistics.median(write_times) * 1e6:.0f}"
            f" read_p50_us={statistics.median(read_times) * 1e6:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--overlapped", action="store_true")
    parser.add_argument("--seconds", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="compare-commit-modes-") as parent_directory:
        directory = Path(parent_directory) / "cluster"
        setting = f"client.use_overlapped_commit={str(arguments.overlapped).lower()}"
        try:
            subprocess.check_output([arguments.binary, "cluster", "up", str(directory),
                                     "--mounts", "2", "--set", setting])
            for name, workload in BENCH_WORKLOADS.items():
                print(name, measure_bench(arguments.binary, directory, workload, arguments.seconds))
            print("read_after_write", measure_read_after_write(directory, arguments.seconds))
        finally:
            subprocess.check_output([arguments.binary, "cluster", "down", str(directory)])


if __name__ == "__main__":
    main()
