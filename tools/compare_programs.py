#!/usr/bin/python3
"""Times real programs on several file systems alternately, and verifies every result.

A SYSTEM is NAME=WRITER,READER[,CONFIG], where WRITER and READER are the roots of two mounts of one
file system. With CONFIG, the client configuration of a quorumfs cluster, frames and textures are in
write-once trees, and programs are published. Ratios are medians over those of the first system.
"""

import argparse
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from compare_peers import SampleTable, print_samples
from programs import image_jobs, startup_jobs, tree_jobs
from programs.workspace import VerificationError, Workspace, run_program

JOB_GROUPS = {
    "renders": image_jobs.run_render_jobs,
    "frames": image_jobs.run_frame_jobs,
    "textures": image_jobs.run_texture_jobs,
    "python": startup_jobs.run_python_jobs,
    "libraries": startup_jobs.run_library_jobs,
    "copies": tree_jobs.run_copy_jobs,
    "log": tree_jobs.run_log_jobs,
    "scratch": tree_jobs.run_scratch_jobs,
}


@dataclass(frozen=True)
class System:
    name: str
    writer: Path
    reader: Path
    config_path: Path | None = None


def parse_system(text: str) -> System:
    name, _, paths = text.partition("=")
    if paths.count(",") not in (1, 2):
        raise argparse.ArgumentTypeError(f"expected NAME=WRITER,READER[,CONFIG], got {text!r}")
    return System(name, *(Path(path).absolute() for path in paths.split(",")))


def run_group(group: str, system: System, input_directory: Path,
              arguments: argparse.Namespace) -> dict[str, float]:
    """Return the seconds by job name. After a failure, the group's files are kept."""
    writer = Path(tempfile.mkdtemp(prefix="programs-", dir=system.writer))
    space = Workspace(writer, system.reader / writer.name, input_directory, arguments.scale,
                      system.config_path, arguments.quorumfs)
    JOB_GROUPS[group](space)
    space.unpublish_trees()
    run_program("rm", "-rf", writer)
    return space.seconds


def compute_ratios(names: list[str], seconds: SampleTable) -> SampleTable:
    """Return each job's median over that of names[0], their geometric mean and their maximum."""
    ratios = {job: {name: [statistics.median(samples[name]) / statistics.median(samples[names[0]])]
                    for name in names} for job, samples in seconds.items()}
    columns = {name: [row[name][0] for row in ratios.values()] for name in names}
    ratios["Geometric mean"] = {name: [statistics.geometric_mean(columns[name])] for name in names}
    ratios["Worst job"] = {name: [max(columns[name])] for name in names}
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", metavar="SYSTEM", type=parse_system)
    parser.add_argument("--groups", nargs="+", choices=JOB_GROUPS, default=list(JOB_GROUPS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="factor for the numbers of files")
    parser.add_argument("--quorumfs", type=Path, metavar="BINARY", default="build/release/quorumfs")
    arguments = parser.parse_args()
    names = [system.name for system in arguments.systems]
    if arguments.rounds < 1 or len(set(names)) < len(names):
        parser.error("--rounds must be at least 1, and each system needs its own NAME")

    seconds: SampleTable = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory(prefix="compare-programs-") as input_directory:
        for group in arguments.groups * arguments.rounds:
            for system in arguments.systems:
                try:
                    job_seconds = run_group(group, system, Path(input_directory), arguments)
                except (OSError, subprocess.CalledProcessError, VerificationError) as error:
                    sys.exit(f"the group {group} failed on {system.name}: {error}")
                for job, value in job_seconds.items():
                    seconds[job][system.name].append(value)
                    print(f"{system.name}: {job}: {value:.3f} s", file=sys.stderr)
    print_samples("Seconds", names, seconds)
    if len(names) > 1:
        print()
        print_samples(f"Time over {names[0]}", names[1:], compute_ratios(names, seconds))


if __name__ == "__main__":
    main()
