"""The command line of the history checker."""

import argparse
import dataclasses
import os
import signal
import sys
from pathlib import Path
from typing import Any

from .client_process import ClientOptions, run_audit, run_workload
from .clocks import parse_address, serve_clock
from .history import load_history
from .local_run import RunOptions, run_and_check
from .promises import check_history


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="history_checker", description="See docs/testing.md.")
    commands = parser.add_subparsers(dest="command", required=True)

    run = commands.add_parser("run", help="run a cluster with faults on this machine, and check it")
    run.add_argument("directory", type=Path, help="a new directory for data, logs and the history")
    run.add_argument("--build-directory", type=Path, default=Path("build/release"))
    run.add_argument("--duration", type=float, default=0, help="minimum, in seconds")
    run.add_argument("--scenarios", nargs="+", default=[], help="default: all")
    run.add_argument("--seed", type=int, default=1, help="of the fault schedule")
    run.add_argument("--nodes", dest="node_count", type=int, default=18)
    run.add_argument("--disks", dest="disk_count", type=int, default=1, help="per node")
    run.add_argument("--fast-directories", dest="has_fast_directories", action="store_true",
                     help="give each node a small storage.fast_directory")
    run.add_argument("--libraries", dest="library_count", type=int, default=3)
    run.add_argument("--mounts", dest="mount_count", type=int, default=3)
    run.add_argument("--load", type=float, default=0, help="writes per second of `bench night`")
    run.add_argument(
        "--steal-percent", type=int, default=0, choices=range(91), metavar="PERCENT",
        help="of the nodes' processor time during an overload; needs root",
    )
    run.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    run.add_argument(
        "--network-faults", dest="has_network_namespace", action="store_true",
        help="add partitions and packet loss; run under `unshare --net` as root",
    )

    record = commands.add_parser("record", help="run one client's workload until SIGTERM")
    record.add_argument("--interval", type=float, default=0.02, help="seconds between calls")
    record.add_argument(
        "--stream-interval", type=float, default=1, help="seconds between large writes"
    )
    audit = commands.add_parser("audit", help="read the recent files of all clients")
    audit.add_argument("--age", type=float, required=True, help="of the oldest file, in seconds")
    for client in (record, audit):
        client.add_argument("--output", type=Path, required=True, help="a new history file")
        client.add_argument("--root", required=True, help="a directory that no other run uses")
        client.add_argument(
            "--client", type=int, required=True,
            help="a unique index, from 0; from --client-count on, the client only reads",
        )
        client.add_argument("--client-count", type=int, required=True, help="of those that write")
        client.add_argument("--config", type=Path, default=os.environ.get("QUORUMFS_CONFIG"))
        client.add_argument("--mount", type=Path, help="use this mount instead of the library")
        client.add_argument("--mount-pid-file", type=Path, help="record the stalls of its process")
        client.add_argument(
            "--writeback", dest="is_writeback", action="store_true",
            help="the mount has -o writeback, so sync each write",
        )
        client.add_argument("--clock", dest="clock_address", type=parse_address)

    clock = commands.add_parser("clock", help="serve the reference clock for several machines")
    clock.add_argument("address", type=parse_address, metavar="HOST:PORT")
    check = commands.add_parser("check", help="merge and check history files")
    check.add_argument("paths", type=Path, nargs="+")
    check.add_argument("--examples", type=int, default=3, help="violations to print per rule")
    return parser


def get_fields(options_class: type, arguments: argparse.Namespace) -> dict[str, Any]:
    return {field.name: vars(arguments)[field.name] for field in dataclasses.fields(options_class)}


def main() -> int:
    arguments = create_parser().parse_args()
    if arguments.command == "record":
        options = ClientOptions(**get_fields(ClientOptions, arguments))
        run_workload(options, arguments.interval, arguments.stream_interval)
    if arguments.command == "audit":
        run_audit(ClientOptions(**get_fields(ClientOptions, arguments)), arguments.age)
    if arguments.command == "clock":
        serve_clock(arguments.address)
    if arguments.command == "run":
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        report = run_and_check(RunOptions(**get_fields(RunOptions, arguments)))
        print(report.format_text())
    else:
        report = check_history(load_history(arguments.paths))
        print(report.format_text(arguments.examples))
    return 1 if report.violations or not report.counts["writes: ok"] else 0


if __name__ == "__main__":
    sys.exit(main())
