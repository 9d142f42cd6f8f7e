"""A client that only reads, one call after another.

It reopens files often, because the first read after a lookup uses the lookup's extents.
"""

import random
import threading

from .file_workload import ROUND_SECONDS, RecordedFile, get_file_path
from .interfaces import FileSystem
from .path_workload import PathWorkload
from .recorder import Recorder

_CALL_INTERVAL_SECONDS = 0.003
_READ_ACTIONS: dict[str, float] = {"read": 4, "size": 1, "stat": 1}
_PATH_READ_PROBABILITY = 0.2
_REOPEN_PROBABILITY = 0.2


def run_serial_reader(
    file_system: FileSystem, recorder: Recorder, paths: PathWorkload, root: str, owner_count: int,
    stop_event: threading.Event,
) -> None:
    while not stop_event.is_set():
        round_index = int(recorder.get_reference_time() / ROUND_SECONDS)
        path = get_file_path(root, random.randrange(owner_count), round_index)
        file = RecordedFile(file_system, recorder, root, path)
        while not stop_event.wait(_CALL_INTERVAL_SECONDS):
            if random.random() < _PATH_READ_PROBABILITY:
                paths.read_random_path()
            elif not file.is_open() or random.random() < _REOPEN_PROBABILITY:
                file.close_file()
                file.open_file("rb")
            else:
                file.run_random_action(_READ_ACTIONS)
            if recorder.get_reference_time() > (round_index + 1) * ROUND_SECONDS:
                break
        file.close_file()
