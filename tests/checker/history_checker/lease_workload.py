"""Files that have a write lease when another client first uses them.

The owner of such a file appends to it and reads it for several rounds. Its neighbour makes one
random call on it after the owner has had time to get the lease, and then reads the result.
"""

import random
import threading
from collections.abc import Iterator

from .file_workload import LEASED_SUFFIX, ROUND_SECONDS, RecordedFile, get_file_path
from .interfaces import FileSystem
from .recorder import Recorder

_ROUNDS_PER_FILE = 3
_FILE_SECONDS = _ROUNDS_PER_FILE * ROUND_SECONDS
# An open recalls the lease, and the file gets the next one about this much later.
_REGRANT_SECONDS = 2.5
_OWNER_ACTIONS: dict[str, float] = {"append": 20, "size": 2, "stat": 1, "read": 0.5}
_NEIGHBOUR_ACTIONS: dict[str, float] = {"append": 2, "read": 3, "size": 1, "stat": 1, "list": 1}


def _iterate_files(
    file_system: FileSystem, recorder: Recorder, root: str, owner: int, stop_event: threading.Event
) -> Iterator[tuple[RecordedFile, float]]:
    """Yields each file at the start of its rounds, with the time of their end."""
    while True:
        now = recorder.get_reference_time()
        index = int(now / _FILE_SECONDS) + 1
        if stop_event.wait(index * _FILE_SECONDS - now):
            return
        path = get_file_path(root, owner, index * _ROUNDS_PER_FILE, LEASED_SUFFIX)
        file = RecordedFile(file_system, recorder, root, path)
        # The margin keeps the last call from overlapping the start of the next file.
        yield file, (index + 0.95) * _FILE_SECONDS
        file.close_file()


def run_owner_thread(
    file_system: FileSystem, recorder: Recorder, root: str, client: int, interval: float,
    stop_event: threading.Event,
) -> None:
    for file, end_time in _iterate_files(file_system, recorder, root, client, stop_event):
        file.open_file("x+b")
        while file.is_open() and recorder.get_reference_time() < end_time:
            if stop_event.wait(random.uniform(0, 4 * interval)):
                break
            file.run_random_action(_OWNER_ACTIONS)


def run_neighbour_thread(
    file_system: FileSystem, recorder: Recorder, root: str, owner: int, stop_event: threading.Event
) -> None:
    for file, _ in _iterate_files(file_system, recorder, root, owner, stop_event):
        stop_event.wait(random.uniform(0.1, 0.5))
        file.open_file("r+b")
        stop_event.wait(_REGRANT_SECONDS + random.uniform(0, 2))
        if not file.is_open():
            continue
        if random.random() < 0.3:
            file.end_generation()
        else:
            file.run_random_action(_NEIGHBOUR_ACTIONS)
        file.run_random_action({"read": 1})
