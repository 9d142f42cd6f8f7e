"""Takes snapshots and mirrors while one thread writes several files in turn, and checks them."""

import collections
import contextlib
import errno
import functools
import itertools
import re
import shutil
import subprocess
import tempfile
import threading
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from .history import Operation, Result
from .recorder import Recorder

if TYPE_CHECKING:
    import quorumfs

SNAPSHOT_KEY = "snapshot"
# Consecutive directories are in different partitions.
FILE_COUNT = 3
_COUNTER_BYTES = 8
_WRITE_INTERVAL_SECONDS = 0.01
_SNAPSHOT_INTERVAL_SECONDS = 0.5
_SNAPSHOTS_PER_MIRROR_RUN = 5
# A slower run is killed, and the next one finishes it.
_MIRROR_TIMEOUT_SECONDS = 3


def run_snapshot_thread(
    client: "quorumfs.FileSystem", recorder: Recorder, stop_event: threading.Event,
    config: Path | None,
) -> None:
    """Records nothing without the node key, or before the upgrade is finalized."""
    while not stop_event.wait(_SNAPSHOT_INTERVAL_SECONDS):
        with contextlib.suppress(OSError):
            client.get_volume_usage("/")  # Fails without a request before the finalization.
            with tempfile.TemporaryDirectory(prefix="quorumfs-mirror-") as target:
                _run_on_new_volume(client, recorder, stop_event, config, Path(target))


def _mirror_counters(volume: str, config: Path | None, target: Path) -> list[int]:
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(_MIRROR_TIMEOUT_SECONDS), "quorumfs", "mirror", volume,
         "--quiet", "--name=checker", f"--to-directory={target}",
         *([f"--config={config}"] if config else [])], capture_output=True, text=True)
    if result.returncode != 0:
        is_wrong = re.search(r"\b(conflict|not_found|not_empty|file_gone):", result.stderr)
        raise OSError(errno.EINVAL if is_wrong else errno.EIO, result.stderr)
    return [int.from_bytes((target / f"{index}/counter").read_bytes(), "big")
            for index in range(FILE_COUNT)]


def _run_on_new_volume(
    client: "quorumfs.FileSystem", recorder: Recorder, stop_event: threading.Event,
    config: Path | None, mirror_target: Path,
) -> None:
    volume = f"snapshots-{uuid.uuid4().hex}"
    record_call = functools.partial(recorder.record_call, SNAPSHOT_KEY, volume=volume)
    client.create_volume(volume)
    files = []
    for index in range(FILE_COUNT):
        client.makedirs(f"{volume}/{index}")
        files.append(client.open(f"{volume}/{index}/counter", "wb"))

    def write_counter(counter: int) -> None:
        files[counter % FILE_COUNT].seek(0)
        files[counter % FILE_COUNT].write(counter.to_bytes(_COUNTER_BYTES, "big"))

    def run_writer() -> None:
        counter = 1
        while not stop_event.wait(_WRITE_INTERVAL_SECONDS):
            write = functools.partial(write_counter, counter)
            counter += record_call("counter_write", write, counter=counter)[0] == Result.OK

    def read_counters(name: str) -> list[int]:
        read_file = functools.partial(client.read_snapshot_file, volume, name)
        return [int.from_bytes(read_file(f"{index}/counter", 0, _COUNTER_BYTES), "big")
                for index in range(FILE_COUNT)]

    def list_changed_paths(old_name: str, name: str) -> list[str]:
        return [change.path for change in client.diff_snapshots(volume, old_name, name)]

    writer = threading.Thread(target=run_writer, name="snapshot_writer")
    writer.start()
    names: list[str] = []
    for new_name in map(str, itertools.count()):
        if stop_event.wait(_SNAPSHOT_INTERVAL_SECONDS):
            break
        create = functools.partial(client.create_snapshot, volume, new_name)
        if record_call("snapshot_create", create, name=new_name)[0] == Result.OK:
            names.append(new_name)
        for name in names:
            record_call("snapshot_read", functools.partial(read_counters, name), name=name)
        if len(names) > 1:
            record_call("snapshot_diff", functools.partial(list_changed_paths, *names[-2:]),
                        old_name=names[-2], name=names[-1])
        if int(new_name) % _SNAPSHOTS_PER_MIRROR_RUN == 0 and shutil.which("quorumfs"):
            mirror = functools.partial(_mirror_counters, volume, config, mirror_target)
            record_call("mirror_run", mirror, name=f"mirror{new_name}")
        # The oldest one stays, so that its data meets every fault.
        if len(names) > 2:
            with contextlib.suppress(OSError):
                client.delete_snapshot(volume, names.pop(1))
    writer.join()


def find_snapshot_violations(operations: list[Operation]) -> Iterator[str]:
    writes = collections.defaultdict(list)
    creations = {}
    for operation in operations:
        if operation.action == "counter_write":
            writes[operation.arguments["volume"], operation.arguments["counter"]].append(operation)
        elif operation.action in ("snapshot_create", "mirror_run"):
            creations[operation.arguments["volume"], operation.arguments["name"]] = operation

    first_values: dict[tuple[str, str], list[int]] = {}
    for read in operations:
        if read.action not in ("snapshot_read", "mirror_run"):
            continue
        if read.result == Result.GONE:
            yield f"a listed snapshot is absent: {read}"
        if read.result != Result.OK:
            continue
        volume, name = read.arguments["volume"], read.arguments["name"]
        creation, counter = creations[volume, name], max(read.value)
        if read.value != first_values.setdefault((volume, name), read.value):
            yield f"the snapshot has changed: {read}"
        elif read.value != [max(counter - (counter - index) % FILE_COUNT, 0)
                            for index in range(FILE_COUNT)]:
            yield f"the snapshot lacks a write that preceded one that it has: {read}"
        elif any(write.result == Result.OK and write.end < creation.start
                 for write in writes[volume, counter + 1]):
            yield f"the snapshot lacks a write that preceded its creation: {read}"
        elif counter > 0 and all(write.start > creation.end for write in writes[volume, counter]):
            yield f"the snapshot has a write that followed its creation: {read}"

    # A repeated write changes a file but not its counter, so a diff may list further files.
    for diff in operations:
        if diff.action != "snapshot_diff" or diff.result != Result.OK:
            continue
        values = [first_values.get((diff.arguments["volume"], diff.arguments[key]), [])
                  for key in ("old_name", "name")]
        if any(old_counter != new_counter and f"{index}/counter" not in diff.value
               for index, (old_counter, new_counter) in enumerate(zip(*values))):
            yield f"the diff lacks a changed file: {diff}"
