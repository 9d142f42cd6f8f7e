#!/usr/bin/env python3
"""Run this host's part of the fleet procedure (docs/fleet-procedure.md).

Run `prepare` once, and copy the key to all hosts. Start the other steps on all hosts, with the same
arguments except --name.
"""

import argparse
import dataclasses
import os
import resource
import shutil
import signal
import socket
import sys
import tempfile
from pathlib import Path

from fleet.barriers import StepMismatchError
from fleet.coordinator_steps import run_coordinator_step
from fleet.host_steps import run_host_step
from fleet.local_host import LocalHost
from fleet.plan import INTERFACES, LOAD_STEPS, TARGET_PEAK_PERCENT, FleetError, Plan, read_hosts
from fleet.results import load_run, save_result
from fleet.summary import format_summary
from fleet.targets import FINAL_LOSS_COUNT, format_targets

STEPS = ("prepare", "floor", "setup", *LOAD_STEPS, "backfill", "verify", "stop")


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, actual {text!r}")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEPS)
    parser.add_argument("--name", default=socket.gethostname(), help="this host in the host list")
    for option, default_path, description in [
            ("--hosts", "hosts.txt", "the host list"),
            ("--key", "node.key", "the node key, which prepare creates"),
            ("--binary", "/usr/bin/quorumfs", "the quorumfs program"),
            ("--load-binary", None, "the program for `quorumfs bench`, to measure another release"),
            ("--floor-binary", "night_floor", "the floor program, from the build directory"),
            ("--data", "/var/tmp", "the parent of quorumfs-fleet/, which setup deletes"),
            ("--output", "fleet-results", "receives the results, on the coordinator")]:
        parser.add_argument(option, type=Path, default=default_path, help=description)
    for option, default_value, description in [
            ("--rate-per-node", 250, "the night's writes per second and storage host"),
            ("--clients-per-node", 5, "clients per storage host"),
            ("--peak-percent", TARGET_PEAK_PERCENT, "the ramp's last rate, relative to the night"),
            ("--phase-seconds", 20, "the duration of the healthy phase, which scales all phases"),
            ("--partitions", None, "metadata partitions, instead of one per 8 storage hosts"),
            ("--threads", max(1, len(os.sched_getaffinity(0)) - 1), "event loops of a generator"),
            ("--arrival-timeout", 60, "seconds to wait for all hosts to start a step"),
            ("--timeout", 600, "seconds for the backfill, and for the read-back")]:
        parser.add_argument(option, type=parse_positive_integer, default=default_value,
                            help=description, metavar="N")
    parser.add_argument("--step-percent", type=int, choices=(10, 20, 25, 50, 100),
                        default=Plan.step_percent, help="the ramp's step, relative to the night")
    parser.add_argument("--interface", choices=INTERFACES, default=Plan.interface,
                        help="what the clients use; each mount has its own load process")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE",
                        help="a configuration value, which setup stores")
    arguments = parser.parse_args()
    if arguments.peak_percent < TARGET_PEAK_PERCENT:
        parser.error(f"--peak-percent {arguments.peak_percent} is below {TARGET_PEAK_PERCENT}")
    if "prepare" in arguments.steps and len(arguments.steps) > 1:
        parser.error("prepare runs on one machine, and cannot be combined with other steps")
    return arguments


def create_local_host(arguments: argparse.Namespace) -> LocalHost:
    plan = Plan(read_hosts(arguments.hosts), arguments.rate_per_node, arguments.clients_per_node,
                arguments.peak_percent, arguments.phase_seconds, arguments.partitions,
                tuple(arguments.set), arguments.step_percent, arguments.interface)
    hosts = [host for host in plan.hosts
             if host.name == arguments.name or "prepare" in arguments.steps]
    if not hosts:
        raise FleetError(f"--name {arguments.name} is not in {arguments.hosts}")
    return LocalHost(plan, hosts[0], arguments.binary.resolve(),
                     (arguments.load_binary or arguments.binary).resolve(),
                     arguments.floor_binary.resolve(), arguments.key,
                     arguments.data.resolve() / "quorumfs-fleet" / hosts[0].name,
                     arguments.threads, arguments.arrival_timeout, arguments.timeout)


def prepare_run(local_host: LocalHost) -> None:
    """Check the configuration, create the key unless it exists, and print the plan."""
    with tempfile.TemporaryDirectory() as directory:
        dataclasses.replace(local_host, directory=Path(directory)).write_configuration()
        if not local_host.key_path.exists():
            shutil.move(Path(directory, "site/node.key"), local_host.key_path)
    plan = local_host.plan
    print(plan.format_description())
    for step in LOAD_STEPS:
        print(f"The step {step} takes {plan.get_phases(step)[-1].end_second} s and stores "
              f"{plan.get_bytes_per_node(step) / 1e9:.2f} GB per storage node.")


def coordinate_step(local_host: LocalHost, step: str, output_directory: Path) -> bool:
    """Run, store and summarize `step`. Return whether it had no verification failure."""
    output_directory.mkdir(parents=True, exist_ok=True)
    result = run_coordinator_step(local_host, step)
    save_result(result, output_directory)
    print(format_summary(result), flush=True)
    if result.error:
        raise FleetError(f"the step {step} failed")
    if step == "night":
        names = [name for name in result.segment_names if name not in result.down_names]
        print("After the backfill, cut the power of:", *names[:FINAL_LOSS_COUNT], flush=True)
    if step == "verify":
        print(format_targets(load_run(output_directory), None), flush=True)
    return result.count_verification_failures() == 0


def run_steps(arguments: argparse.Namespace) -> bool:
    local_host = create_local_host(arguments)
    is_successful = True
    for step in arguments.steps:
        if step == "prepare":
            prepare_run(local_host)
        elif step == "stop":
            local_host.stop_node()
        elif local_host.host.role == "coordinator":
            is_successful &= coordinate_step(local_host, step, arguments.output)
        else:
            try:
                run_host_step(local_host, step)
            except StepMismatchError as error:
                # A host that has missed a step can still join the next one.
                print(f"Skipping {step}: {error}", file=sys.stderr)
                is_successful = False
    return is_successful


def main() -> None:
    arguments = parse_arguments()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(0 if run_steps(arguments) else 1)
    except (FleetError, OSError, KeyboardInterrupt) as error:
        sys.exit(f"run_fleet.py: {str(error) or 'interrupted by a signal'}")


if __name__ == "__main__":
    main()
