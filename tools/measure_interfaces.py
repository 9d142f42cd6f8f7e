#!/usr/bin/python3
"""Times small and large files through the Python module and `get` and `put`; prints a table.

A SYSTEM is NAME=BINARY[,ARGUMENT...] as in compare_peers.py. The module must be on PYTHONPATH.
Files are read by another client than their writer, and compared. Local files are in /dev/shm. Cells
are `median (minimum-maximum)`.
"""

import argparse
import filecmp
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import quorumfs
from compare_peers import Metrics, format_cell, run_command, start_cluster

SMALL_FILE_BYTES = 13_312
SMALL_FILE_COUNT = 200
COMMAND_COUNT = 10
BLOCK_BYTES = 4 << 20


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def measure_median_ms(operation: Callable[[int], object], count: int) -> float:
    return 1000 * statistics.median(
        measure_seconds(lambda: operation(index)) for index in range(count))


def check_contents(is_equal: bool, name: str) -> None:
    if not is_equal:
        raise RuntimeError(f"{name} has unexpected contents")


def measure_module(config: Path, data: bytes) -> Metrics:
    writer, reader = quorumfs.FileSystem(config), quorumfs.FileSystem(config)
    offsets = range(0, len(data), BLOCK_BYTES)
    blocks: list[bytes] = []

    def write_small_file(index: int) -> None:
        writer.open(f"/small{index}", "wb").write(data[index:index + SMALL_FILE_BYTES])

    def read_small_file(index: int) -> None:
        contents = reader.open(f"/small{index}", "rb").read()
        check_contents(contents == data[index:index + SMALL_FILE_BYTES], f"small{index}")

    def write_blocks() -> None:
        file = writer.open("/blocks", "wb")
        for offset in offsets:
            file.write(memoryview(data)[offset:offset + BLOCK_BYTES])

    def read_blocks() -> None:
        file = reader.open("/blocks", "rb")
        for offset in offsets:
            check_contents(data.startswith(file.read(BLOCK_BYTES), offset), "blocks")
        check_contents(file.tell() == len(data), "blocks")

    metrics = {"Python small write ms": measure_median_ms(write_small_file, SMALL_FILE_COUNT),
               "Python small read ms": measure_median_ms(read_small_file, SMALL_FILE_COUNT)}
    transfers: dict[str, Callable[[], object]] = {
        "write, 4 MiB calls": write_blocks,
        "read, 4 MiB calls": read_blocks,
        "write, one call": lambda: writer.open("/whole", "wb").write(data),
        "read, one call": lambda: blocks.append(reader.open("/whole", "rb").read())}
    for name, transfer in transfers.items():
        metrics[f"Python {name} MB/s"] = len(data) / 1e6 / measure_seconds(transfer)
    check_contents(blocks == [data], "whole")
    return metrics


def measure_commands(binary: str, config: Path, data: bytes) -> Metrics:
    def run_file_command(*arguments: object) -> None:
        run_command(binary, *arguments, "--config", config)

    metrics = {}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        source, copy = Path(directory, "source"), Path(directory, "copy")
        source.write_bytes(data[:SMALL_FILE_BYTES])
        metrics["put small ms"] = measure_median_ms(
            lambda index: run_file_command("put", source, f"/copy{index}"), COMMAND_COUNT)
        metrics["get small ms"] = measure_median_ms(
            lambda index: run_file_command("get", f"/copy{index}", copy), COMMAND_COUNT)
        check_contents(filecmp.cmp(source, copy, shallow=False), "the small copy")
        source.write_bytes(data)
        metrics["put MB/s"] = len(data) / 1e6 / measure_seconds(
            lambda: run_file_command("put", source, "/large"))
        metrics["get MB/s"] = len(data) / 1e6 / measure_seconds(
            lambda: run_file_command("get", "/large", copy))
        check_contents(filecmp.cmp(source, copy, shallow=False), "the large copy")
    return metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", metavar="SYSTEM")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--mebibytes", type=int, default=512, help="size of the large files")
    arguments = parser.parse_args()

    values: dict[str, list[float]] = defaultdict(list)
    for _ in range(arguments.rounds):
        data = os.urandom(arguments.mebibytes << 20)
        with tempfile.TemporaryDirectory(prefix="measure-interfaces-") as parent_directory:
            directory = Path(parent_directory) / "cluster"
            config = directory / "cluster.toml"
            with start_cluster(arguments.system, Path(), directory, "--mounts=0") as binary:
                metrics = measure_module(config, data) | measure_commands(binary, config, data)
        for metric, value in metrics.items():
            values[metric].append(value)
    for metric, samples in values.items():
        print(f"|{metric}|{format_cell(samples)}|")


if __name__ == "__main__":
    main()
