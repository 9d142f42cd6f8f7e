"""A file that all clients keep reading, and that changes rarely, so that a stale cache would show.

Reference time is divided into periods of several slots. Client 0 creates a file in each period.
One client changes it at the start of each later slot, and the last change ends its generation.
"""

import random
import threading

from .file_workload import IDLE_SUFFIX, ROUND_SECONDS, RecordedFile, get_file_path
from .interfaces import FileSystem
from .recorder import Recorder

_SLOT_SECONDS = 1.5
_SLOT_COUNT = 4
_READ_ACTIONS: dict[str, float] = {"read": 2, "size": 1, "stat": 1}
_CHANGE_ACTIONS: dict[str, float] = {"write": 2, "append": 2, "truncate": 1}


def run_idle_file_thread(
    file_system: FileSystem, recorder: Recorder, root: str, client: int, client_count: int,
    interval: float, stop_event: threading.Event,
) -> None:
    def get_slot() -> int:
        return int(recorder.get_reference_time() / _SLOT_SECONDS)

    file: RecordedFile | None = None
    # An earlier process of this client may have used the current slot.
    previous_slot = get_slot()
    while not stop_event.wait(random.uniform(0, 2 * interval)):
        slot = get_slot()
        period, slot_index = divmod(slot, _SLOT_COUNT)
        if period > previous_slot // _SLOT_COUNT:
            if file:
                file.close_file()
            round_index = int(period * _SLOT_COUNT * _SLOT_SECONDS / ROUND_SECONDS)
            path = get_file_path(root, 0, round_index, IDLE_SUFFIX)
            file = RecordedFile(file_system, recorder, root, path)
            if client == 0:
                file.open_file("x+b")
        elif file and not file.is_open():
            file.open_file("r+b")
        elif file and (slot == previous_slot or (period + slot_index) % client_count != client):
            file.run_random_action(_READ_ACTIONS)
        elif file and slot_index < _SLOT_COUNT - 1:
            file.run_random_action(_CHANGE_ACTIONS)
        elif file:
            file.end_generation()
        previous_slot = slot
    if file:
        file.close_file()
