#!/usr/bin/python3
"""Measures snapshots, diffs and mirrors of one large volume on a local cluster; prints a table.

Each cell is the duration of one command in seconds, as `median (minimum-maximum)`.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from compare_peers import SampleTable, print_samples, run_command, start_cluster

CHANGE_COUNT = 100


def change_files(paths: list[Path]) -> None:
    for index, path in enumerate(paths):
        new_path = path.with_name(f"{path.name}.new")
        if index % 4 == 0:
            path.rename(new_path)
        elif index % 4 == 1:
            path.unlink()
        else:
            (path if index % 4 == 2 else new_path).write_bytes(os.urandom(13_000))


def measure_commands(arguments: argparse.Namespace, mount: Path, tree: Path) -> SampleTable:
    samples: SampleTable = defaultdict(lambda: defaultdict(list))

    def time_command(label: str, *command: object) -> None:
        start_time = time.monotonic()
        run_command(arguments.binary, *command)
        samples[label]["seconds"].append(time.monotonic() - start_time)
        print(label, samples[label]["seconds"][-1], file=sys.stderr)

    paths = [f"shot{index // arguments.files_per_directory}/frame{index:07}.exr"
             for index in range(arguments.files)]
    for path in paths:
        (tree / path).parent.mkdir(parents=True, exist_ok=True)
        (tree / path).touch()
    run_command(arguments.binary, "volume", "create", "show")
    time_command("put -r", "put", "-r", "--quiet", f"{tree}/.", "show")
    shutil.rmtree(tree)
    tree.mkdir()
    mirror = ["mirror", "show", "--name=copy", f"--to-directory={tree}", "--quiet"]
    time_command("first mirror", *mirror)
    random.Random(1).shuffle(paths)
    for index in range(arguments.rounds):
        time_command("snapshot create", "snapshot", "create", "show", f"old{index}")
        change_files([mount / "show" / paths.pop() for _ in range(CHANGE_COUNT)])
        time_command("snapshot create", "snapshot", "create", "show", f"new{index}")
        time_command("snapshot diff", "snapshot", "diff", "show", f"old{index}", f"new{index}")
        time_command("mirror", *mirror)
        time_command("volume usage", "volume", "usage", "show")
    time_command("fsck", "fsck")
    with subprocess.Popen(
            [arguments.binary, "bench", "night", f"--rate={arguments.rate}", "--root=show/night",
             f"--duration={2 * arguments.rounds + 5}", "--keep", "--quiet"], stdout=sys.stderr):
        time.sleep(3)
        for index in range(arguments.rounds):
            time_command("snapshot create under load", "snapshot", "create", "show", index)
            time_command("volume usage under load", "volume", "usage", "show")
            time_command("stat under load", "stat", "show")
            time.sleep(1)
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/quorumfs")
    parser.add_argument("--files", type=int, default=1_000_000, help="empty files in the volume")
    parser.add_argument("--files-per-directory", type=int, default=1000)
    parser.add_argument("--rate", type=int, default=2000, help="writes per second of the load")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--mirror-parent", default="/dev/shm", help="directory for the mirror")
    arguments = parser.parse_args()
    with (tempfile.TemporaryDirectory(prefix="snapshots-") as cluster_parent,
          tempfile.TemporaryDirectory(dir=arguments.mirror_parent) as tree_parent):
        directory = Path(cluster_parent, "cluster")
        os.environ["QUORUMFS_CONFIG"] = str(directory / "cluster.toml")
        with start_cluster(f"quorumfs={arguments.binary}", Path(), directory, "--nodes=14",
                           "--mounts=1"):
            samples = measure_commands(arguments, directory / "mnt0", Path(tree_parent, "tree"))
    print_samples("command", ["seconds"], samples)


if __name__ == "__main__":
    main()
