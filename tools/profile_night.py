#!/usr/bin/python3
"""Measures where the night's time goes on the CPUs of this process. Prints a JSON line per phase.

The default sizes follow the number of CPUs; 32 get a tenth of the studio's nodes and clients.
journal/experiments/where-the-time-goes.md explains the fields. The split of CPU time needs perf.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from compare_peers import run_command, start_cluster
from night_profile.accounting import CPUS, Accounting
from night_profile.floors import measure_floors
from night_profile.measured_cluster import MeasuredCluster, Row

STEPS = ("floors", "memory_ramp", "ramp", "night", "no_spare_nodes", "floor_program", "more_nodes")
# Multiples of --rate.
RAMP_FACTORS = {"ramp": (0.25, 0.5, 1, 1.5, 2, 3, 4.5), "memory_ramp": (0.25, 1, 2, 3, 4.5, 7)}
PARTITIONS_PER_600_NODES = 80
FLOOR_PORT = 19_000
FLOOR_WARMUP_SECONDS = 3
Rows = Iterator[tuple[str, Row]]


class NightProfile:
    """Each of STEPS has a method `measure_STEP`, which yields a name and a row per phase."""

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        # It is removed last, because discards take minutes and would disturb the next step.
        self.directory = directory
        self.night_rate: float = options.rate

    @contextlib.contextmanager
    def start_cluster(self, parent_directory: Path, node_count: int) -> Iterator[MeasuredCluster]:
        directory = Path(tempfile.mkdtemp(dir=parent_directory))
        partition_count = max(2, node_count * PARTITIONS_PER_600_NODES // 600)
        with start_cluster(f"={self.options.binary}", Path(), directory, "--mounts=0",
                           f"--nodes={node_count}", f"--partitions={partition_count}") as binary:
            yield MeasuredCluster(binary, directory)

    def format_load(self, rate: float, client_scale: int = 1) -> str:
        count = self.options.generators
        return f"--rate={rate / count} --clients={client_scale * self.options.clients // count}"

    def run_night(self, cluster: MeasuredCluster, rate: float, seconds: int,
                  client_scale: int = 1, fault_arguments: str = "") -> Row:
        line = f"night {self.format_load(rate, client_scale)} --duration={seconds} --root=/night"
        return {"offered_rate": rate, "offered_seconds": seconds} | cluster.run_generators(
            [line] * self.options.generators, "night", fault_arguments)

    def run_ramp(self, name: str, parent_directory: Path) -> Rows:
        """Raise the rate until more than 1% of the writes are refused."""
        with self.start_cluster(parent_directory, self.options.nodes) as cluster:
            for factor in RAMP_FACTORS[name]:
                row = self.run_night(cluster, factor * self.options.rate, self.options.seconds)
                yield name, row
                writes = row["operations"]["write"]
                if sum(count for error, count in writes["errors"].items()
                       if error != "file_gone") > writes["count"] / 100:
                    break
            yield "verify", cluster.verify_files(self.options.generators, len(CPUS))

    def measure_floors(self) -> Rows:
        yield "floors", measure_floors(self.directory, self.options.seconds / 4)

    def measure_memory_ramp(self) -> Rows:
        with tempfile.TemporaryDirectory(dir=self.options.memory_directory) as directory:
            yield from self.run_ramp("memory_ramp", Path(directory))

    def measure_ramp(self) -> Rows:
        """Also limit the later steps to three quarters of the highest acknowledged rate."""
        rates = []
        for name, row in self.run_ramp("ramp", self.directory):
            if name == "ramp":
                rates.append(row["operations"]["write"]["count"] / row["finish_seconds"][0])
            yield name, row
        self.night_rate = min(self.night_rate, round(0.75 * max(rates)))

    def measure_night(self) -> Rows:
        options, seconds = self.options, 2 * self.options.seconds
        with self.start_cluster(self.directory, options.nodes) as cluster:
            yield "healthy", self.run_night(cluster, self.night_rate, seconds)
            yield "slow_nodes", self.run_night(
                cluster, self.night_rate, seconds, fault_arguments="night --rate=0.01 --clients=1 "
                f"--directories=1 --duration={seconds} --slow-percent=1 --slow-period=2")
            yield "backfill", cluster.wait_for_backfill()
            file_count = options.files // options.generators
            line = (f"cleanup {self.format_load(self.night_rate)} --duration=1 --directories=4 "
                    f"--files={file_count} --writers={file_count // 25} --writer-clients=2 "
                    "--write-interval=1 --retry-interval=0.1")
            yield "cleanup", cluster.run_generators([line] * options.generators, "cleanup")
            line = (f"append --create --size=4096 --root=/one --directories=1 --writers=64 "
                    f"--duration={options.seconds}")
            yield "one_directory", cluster.run_generators([line] * options.generators, "append")
            yield "verify", cluster.verify_files(len(cluster.manifest_paths), len(CPUS))
            yield "job_start", cluster.start_jobs(options.mounts)
            yield "more_clients", self.run_night(cluster, self.night_rate, options.seconds, 10)
            yield "verify", cluster.verify_files(options.generators, len(CPUS))

    def measure_no_spare_nodes(self) -> Rows:
        """Clients cannot avoid the paused nodes, so every write leaves two shards to backfill."""
        with self.start_cluster(self.directory, 14) as cluster:
            with cluster.pause_nodes(2):
                yield "two_paused", self.run_night(cluster, self.night_rate, self.options.seconds)
            yield "large_backfill", cluster.wait_for_backfill()
            yield "verify", cluster.verify_files(self.options.generators, len(CPUS))

    def measure_more_nodes(self) -> Rows:
        with self.start_cluster(self.directory, 5 * self.options.nodes) as cluster:
            yield "more_nodes", self.run_night(cluster, self.night_rate, self.options.seconds)
            yield "verify", cluster.verify_files(self.options.generators, len(CPUS))

    def measure_floor_program(self) -> Rows:
        options = self.options
        addresses = [f"127.0.0.1:{FLOOR_PORT + index}"
                     for index in range(options.nodes * (600 + PARTITIONS_PER_600_NODES) // 600)]
        storage, leaders = addresses[:options.nodes], addresses[options.nodes:]
        with contextlib.ExitStack() as stack:
            roles, processes = {}, []
            for index, address in enumerate(addresses):
                followers = [storage[(5 * index + offset) % len(storage)]
                             for offset in range(5 if address in leaders else 0)]
                process = stack.enter_context(subprocess.Popen(
                    [options.floor_program, "node", "--listen", address, "--journal",
                     self.directory / f"journal.{index}",
                     *(["--followers", *followers] if followers else [])],
                    stdout=subprocess.PIPE))
                processes.append(process)
                stack.callback(process.kill)
                roles[process.pid] = "leader" if followers else "other_node"
            for process in processes:
                assert process.stdout and process.stdout.readline() == b"ready\n"
            for rate in (self.night_rate * factor for factor in (0.25, 1, 3, 6)):
                accounting = Accounting(self.directory, dict(roles))
                with accounting.record_samples(), subprocess.Popen(list(map(str, [
                        options.floor_program, "load", "--storage", *storage, "--leaders", *leaders,
                        "--threads", options.generators, "--clients", options.clients,
                        "--rate", rate, "--duration", options.seconds,
                        "--max-datagram-bytes", 60_000])),
                        stdout=subprocess.PIPE, text=True) as load:
                    accounting.roles[load.pid] = "client"
                    start_time = time.time() + FLOOR_WARMUP_SECONDS
                    output = load.communicate()[0]
                yield "floor_program", {
                    "offered_rate": rate, "output": output,
                    "shares": accounting.summarize_period(start_time,
                                                          start_time + options.seconds - 0.5)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="an existing directory on the disk")
    parser.add_argument("--memory-directory", type=Path, default="/dev/shm", help="on tmpfs")
    parser.add_argument("--binary", type=Path, help="quorumfs",
                        default=Path(__file__).resolve().parents[1] / "build/release/quorumfs")
    parser.add_argument("--floor-program", type=Path, help="night_floor",
                        default=Path(__file__).resolve().parents[1] / "build/release/night_floor")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS, help="in this order")
    parser.add_argument("--seconds", type=int, default=4, help="of a ramp step; half a night phase")
    parser.add_argument("--time-limit", type=int, default=240,
                        help="seconds after which no further step starts")
    for name, value_at_32_cpus, minimum, description in (
            ("nodes", 60, 18, "nodes"),
            ("generators", 20, 2, "client processes"), ("clients", 300, 2, "clients of all those"),
            ("rate", 15_000, 1, "writes/s of the night, if the ramp shows that they fit"),
            ("files", 50_000, 1, "files of the cleanup"), ("mounts", 250, 2, "jobs that start")):
        parser.add_argument(f"--{name}", type=int, help=description,
                            default=max(minimum, value_at_32_cpus * min(len(CPUS), 32) // 32))
    return parser.parse_args()


def run_steps(options: argparse.Namespace, directory: Path) -> int:
    """Return the number of failed steps and verifications."""
    profile, start_time, failure_count = NightProfile(options, directory), time.time(), 0

    def print_row(name: str, row: Row) -> None:
        text = json.dumps({"phase": name, "run_seconds": time.time() - start_time} | row,
                          default=str)
        print(json.dumps(json.loads(text, parse_float=lambda value: round(float(value), 4))),
              flush=True)

    print_row("options", vars(options) | {"cpus": len(CPUS),
                                          "version": run_command(options.binary, "--version")})
    for step in options.steps:
        if time.time() - start_time > options.time_limit:
            print_row(step, {"skipped": "--time-limit"})
            continue
        try:
            for name, row in getattr(profile, f"measure_{step}")():
                print_row(name, row)
                failure_count += row.get("verification", {}).get("failure_count", 0)
        # An overloaded cluster can fail a step's setup. The later steps have their own clusters.
        except (OSError, RuntimeError, ValueError, KeyError, subprocess.SubprocessError) as error:
            print_row(step, {"error": repr(error)})
            failure_count += 1
    print_row("end", {"failure_count": failure_count})
    return failure_count


def main() -> int:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        return int(run_steps(options, Path(directory)) > 0)


if __name__ == "__main__":
    sys.exit(main())
