#!/usr/bin/python3
"""Measures large transfers, small files and namespace operations through mounts; prints a table.

PEERS_DIRECTORY and SYSTEM are those of compare_peers.py. All systems stay up, and each round
measures them in turn. Files are written through mnt0 and first read through mnt1. Cells are
`median (minimum-maximum)`. Requires root and fio.
"""

import argparse
import contextlib
import hashlib
import json
import multiprocessing
import os
import shutil
import statistics
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from compare_peers import Metrics, SampleTable, print_samples, run_command, start_cluster

SMALL_FILE_BYTES = 13_312
PROCESS_COUNT = 32
FILES_PER_PROCESS = 100
TREE_DIRECTORY_COUNT = 8
LATENCY_SAMPLE_COUNT = 500
# A storage node serves small shards from memory until a checkpoint, at most this much later.
CHECKPOINT_SECONDS = 16


def run_fio(directory: Path, direction: str, block_size: str, job_count: int,
            total_mib: int) -> float:
    """Returns MB/s."""
    report = json.loads(run_command(
        "fio", "--name=data", f"--directory={directory}", f"--rw={direction}", "--ioengine=psync",
        "--fallocate=none", f"--create_on_open={int(direction == 'write')}", "--end_fsync=1",
        f"--bs={block_size}", f"--size={total_mib // job_count}m", f"--numjobs={job_count}",
        "--group_reporting", "--output-format=json"))
    return float(report["jobs"][0][direction]["bw_bytes"]) / 1e6


def measure_transfers(writer_root: Path, reader_root: Path) -> Metrics:
    metrics = {}
    for name, job_count, total_mib, write_size, read_size in [
            ("1x4m", 1, 1024, "4m", "4m"), ("8x4m", 8, 2048, "4m", "4m"),
            ("1x1m", 1, 512, "1m", "128k")]:
        (writer_root / name).mkdir()
        metrics[f"write {job_count}x{write_size} MB/s"] = run_fio(
            writer_root / name, "write", write_size, job_count, total_mib)
        metrics[f"cold read {job_count}x{read_size} MB/s"] = run_fio(
            reader_root / name, "read", read_size, job_count, total_mib)
        shutil.rmtree(writer_root / name)
    return metrics


def generate_contents(path: Path) -> bytes:
    return hashlib.shake_128(f"{path.parent.name}/{path.name}".encode()).digest(SMALL_FILE_BYTES)


def write_file(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        file.write(generate_contents(path))
        os.fsync(file.fileno())


def verify_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    contents = os.read(descriptor, 2 * SMALL_FILE_BYTES)
    os.close(descriptor)
    if contents != generate_contents(path):
        raise RuntimeError(f"{path} has unexpected contents")


def create_file(path: Path) -> None:
    os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))


def rename_file(path: Path) -> None:
    path.rename(path.with_suffix(".new"))


def unlink_renamed_file(path: Path) -> None:
    path.with_suffix(".new").unlink()


def apply_to_directory(operation: Callable[[Path], None], directory: Path) -> None:
    for index in range(FILES_PER_PROCESS):
        operation(directory / str(index))


def measure_rate(operation: Callable[[Path], None], directories: list[Path]) -> float:
    """Returns operations per second, with one process per directory."""
    with multiprocessing.Pool(len(directories)) as pool:
        start_time = time.monotonic()
        pool.starmap(apply_to_directory, [(operation, path) for path in directories], chunksize=1)
        return len(directories) * FILES_PER_PROCESS / (time.monotonic() - start_time)


def list_directories(root: Path, prefix: str) -> list[Path]:
    """The first is for the single process, and the others for the concurrent ones."""
    return [root / f"{prefix}{index}" for index in range(PROCESS_COUNT + 1)]


def measure_rates(name: str, operation: Callable[[Path], None], directories: list[Path]) -> Metrics:
    return {f"{name} x1 /s": measure_rate(operation, directories[:1]),
            f"{name} x{PROCESS_COUNT} /s": measure_rate(operation, directories[1:])}


def measure_latency_us(operation: Callable[[], object]) -> float:
    durations = []
    for _ in range(LATENCY_SAMPLE_COUNT):
        start_time = time.monotonic()
        operation()
        durations.append(time.monotonic() - start_time)
    return statistics.median(durations) * 1e6


def populate_directories(writer_root: Path) -> None:
    for directory in list_directories(writer_root, "data") + list_directories(writer_root, "empty"):
        directory.mkdir()
    measure_rate(write_file, list_directories(writer_root, "data"))


def measure_small_files(writer_root: Path, reader_root: Path) -> Metrics:
    metrics = measure_rates("cold open+read", verify_file, list_directories(reader_root, "data"))
    for name, operation in [("create", create_file), ("rename", rename_file),
                            ("unlink", unlink_renamed_file)]:
        metrics |= measure_rates(name, operation, list_directories(writer_root, "empty"))
    # The root is the first of the 8 components.
    relative_path = Path(*["level"] * 6, "file")
    (writer_root / relative_path).parent.mkdir(parents=True)
    write_file(writer_root / relative_path)
    path = reader_root / relative_path
    metrics["deep stat us"] = measure_latency_us(path.stat)
    metrics["cached open+read us"] = measure_latency_us(path.read_bytes)
    with path.open("rb", buffering=0) as file:
        metrics["cached read us"] = measure_latency_us(
            lambda: os.pread(file.fileno(), SMALL_FILE_BYTES, 0))
    return metrics


@contextlib.contextmanager
def repeat_find(root: Path) -> Iterator[None]:
    stop_event = threading.Event()

    def run_until_stopped() -> None:
        while not stop_event.is_set():
            # It fails where a directory disappears during its walk.
            subprocess.run(["find", root], capture_output=True, check=False)

    thread = threading.Thread(target=run_until_stopped)
    thread.start()
    try:
        time.sleep(0.5)
        yield
    finally:
        stop_event.set()
        thread.join()


def measure_tree_changes(writer_root: Path, reader_root: Path) -> Metrics:
    metrics = {}
    tree = writer_root / "tree"
    for case, other_client in [("alone", contextlib.nullcontext()),
                               ("beside find", repeat_find(reader_root / "tree"))]:
        directories = [tree / str(index) for index in range(TREE_DIRECTORY_COUNT)]
        for directory in directories:
            directory.mkdir(parents=True)
        measure_rate(create_file, directories)
        with other_client:
            for command in (["chmod", "-R", "g+w"], ["rm", "-rf"]):
                start_time = time.monotonic()
                run_command(*command, tree)
                metrics[f"{command[0]} {case} s"] = time.monotonic() - start_time
    return metrics


WORKLOADS = {"transfers": measure_transfers, "small_files": measure_small_files,
             "tree_changes": measure_tree_changes}


def measure_round(cluster_directories: dict[str, Path], workload_names: list[str],
                  values: SampleTable) -> None:
    """Appends to values[metric][system]."""
    name = f"round{time.time_ns()}"
    for directory in cluster_directories.values():
        (directory / "mnt0" / name).mkdir()
        if "small_files" in workload_names:
            populate_directories(directory / "mnt0" / name)
    checkpoint_time = time.monotonic() + CHECKPOINT_SECONDS
    for workload_name in workload_names:
        if workload_name == "small_files":
            time.sleep(max(0, checkpoint_time - time.monotonic()))
        for system, directory in cluster_directories.items():
            metrics = WORKLOADS[workload_name](directory / "mnt0" / name, directory / "mnt1" / name)
            for metric, value in metrics.items():
                values[metric][system].append(value)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers_directory", type=Path)
    parser.add_argument("systems", nargs="+", metavar="SYSTEM")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()

    values: SampleTable = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as stack:
        parent_directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="compare-reads-"))
        directories = {}
        for system in arguments.systems:
            name = system.partition("=")[0]
            directories[name] = Path(parent_directory) / name
            stack.enter_context(
                start_cluster(system, arguments.peers_directory, directories[name], "--mounts=2"))
        for _ in range(arguments.rounds):
            measure_round(directories, arguments.workloads, values)
    print_samples("workload", list(directories), values)


if __name__ == "__main__":
    main()
