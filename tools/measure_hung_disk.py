#!/usr/bin/env python3
"""Compare p99 on 11 disks of a node with and without a frozen twelfth. Needs root."""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release"
SETTLING_SECONDS = 3


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


@contextlib.contextmanager
def run_node(binary: Path, cluster: Path, frozen_disk: Path) -> Iterator[str]:
    """Run one node of a local cluster, with frozen_disk on a loop device. Yield its address."""
    run_command(binary, "cluster", "up", cluster, "--nodes", 14, "--mounts", 0, "--disks", 12,
                "--set", f"storage.capacity_bytes={512 << 20}")
    run_command(binary, "cluster", "down", cluster)
    image = cluster / "disk.image"
    run_command("/usr/sbin/mkfs.ext4", "-q", "-d", frozen_disk, image, "1g")
    config_path = cluster / "config/node.0.toml"
    with contextlib.ExitStack() as stack:
        run_command("mount", "-o", "loop", image, frozen_disk)
        stack.callback(run_command, "umount", frozen_disk)
        node = stack.enter_context(subprocess.Popen([binary, "node", "--config", config_path]))
        stack.callback(node.terminate)
        time.sleep(SETTLING_SECONDS)
        yield tomllib.loads(config_path.read_text())["listen_address"]


def measure_run(command: list[object], frozen_disk: Path | None) -> dict[str, dict[str, float]]:
    run_command(*command, "--prepare")
    with contextlib.ExitStack() as stack:
        stack.callback(time.sleep, SETTLING_SECONDS)
        if frozen_disk:
            run_command("fsfreeze", "--freeze", frozen_disk)
            stack.callback(run_command, "fsfreeze", "--unfreeze", frozen_disk)
        output = run_command(*command)
    return dict(json.loads(output))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "quorumfs")
    parser.add_argument("--pairs", type=int, default=5, help="pairs of alternating runs")
    arguments = parser.parse_args()
    reports = []
    with tempfile.TemporaryDirectory() as directory:
        cluster = Path(directory) / "cluster"
        disk = cluster / "node.0/disk.5"
        with run_node(arguments.binary, cluster, disk) as address:
            for run_number in range(1, 2 * arguments.pairs + 1):
                is_frozen = run_number % 2 == 0
                command = [
                    BUILD_DIRECTORY / "hung_disk_benchmark", "--address", address,
                    "--key-file", cluster / "node.key", "--excluded-directory", disk,
                    "--run-number", run_number,
                ]
                reports.append(measure_run(command, disk if is_frozen else None))
                print("frozen " if is_frozen else "working", reports[-1], flush=True)
    for operation in ("write", "read"):
        latencies = [report[operation]["p99_ms"] for report in reports]
        ratios = [frozen / working for working, frozen in zip(latencies[::2], latencies[1::2])]
        print(f"{operation} p99, frozen / working: median {statistics.median(ratios):.2f}, "
              f"range {min(ratios):.2f} to {max(ratios):.2f}")


if __name__ == "__main__":
    main()
