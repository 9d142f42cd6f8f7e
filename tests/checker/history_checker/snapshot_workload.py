"""Takes snapshots while one thread writes several files in turn, and checks each cut."""

import collections
import contextlib
import functools
import itertools
import threading
import uuid
from collections.abc import Iterator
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


def run_snapshot_thread(
    client: "quorumfs.FileSystem", recorder: Recorder, stop_event: threading.Event
) -> None:
    """Records nothing without the node key, or before the upgrade is finalized."""
    while not stop_event.wait(_SNAPSHOT_INTERVAL_SECONDS):
        with contextlib.suppress(OSError):
            client.get_volume_usage("/")  # Fails without a request before the finalization.
            _run_on_new_volume(client, recorder, stop_event)


def _run_on_new_volume(
    client: "quorumfs.FileSystem", recorder: Recorder, stop_event: threading.Event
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
        elif operation.action == "snapshot_create":
            creations[operation.arguments["volume"], operation.arguments["name"]] = operation

    first_values: dict[tuple[str, str], list[int]] = {}
    for read in operations:
        if read.action != "snapshot_read":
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
