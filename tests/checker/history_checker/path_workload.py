"""Two paths whose contents change by rename only, which exercises the caches of lookups.

Every client renames new files over `published`. Client 0 swaps the directory `swapped`. Each path
is a register: `set` is a rename, and `get` opens and reads the path.
"""

import contextlib
import random
import threading

from .cells import CORRUPT_TOKEN, create_tokens, decode_cells, encode_cells
from .file_workload import get_client_directory
from .interfaces import FileSystem
from .recorder import Recorder

_CELL_BYTES = 1000


class PathWorkload:
    def __init__(
        self, file_system: FileSystem, recorder: Recorder, root: str, client: int,
        stop_event: threading.Event,
    ) -> None:
        self._file_system = file_system
        self._recorder = recorder
        self._root = root
        self._client = client
        self._stop_event = stop_event
        self._published_path = f"{root}/published"
        self._swapped_directory = f"{root}/swapped"
        self._swapped_path = f"{self._swapped_directory}/subdirectory/file"

    def run_reader(self, interval: float) -> None:
        while not self._stop_event.wait(random.uniform(0, 2 * interval)):
            self.read_random_path()

    def read_random_path(self) -> None:
        path = random.choice([self._published_path, self._swapped_path])
        self._recorder.record_call(path, "get", lambda: self._read_token(path))

    def run_publisher(self, interval: float) -> None:
        while not self._stop_event.wait(random.uniform(0, 2 * interval)):
            token = create_tokens(1)[0]
            directory = random.choice([self._root, get_client_directory(self._root, self._client)])
            with contextlib.suppress(OSError):
                path = f"{directory}/new{token}"
                self._write_token(path, self._published_path, token)
                self._record_rename(self._published_path, path, self._published_path, token)

    def run_directory_swapper(self) -> None:
        while not self._stop_event.wait(random.uniform(0.2, 1.5)):
            token = create_tokens(1)[0]
            new_directory = f"{self._root}/moved/new{token}"
            # Old directories are kept, so that a lookup which has entered one can finish.
            old_directory = f"{self._root}/moved/old{token}"
            key = self._swapped_path
            with contextlib.suppress(OSError):
                self._file_system.create_directories(f"{new_directory}/subdirectory")
                self._write_token(f"{new_directory}/subdirectory/file", key, token)
                self._record_rename(key, self._swapped_directory, old_directory, None)
                self._record_rename(key, new_directory, self._swapped_directory, token)

    def _record_rename(self, key: str, old_path: str, new_path: str, token: int | None) -> None:
        self._recorder.record_call(
            key, "set", lambda: self._file_system.rename_path(old_path, new_path),
            tokens=[] if token is None else [token],
        )

    def _write_token(self, path: str, key: str, token: int) -> None:
        with contextlib.closing(self._file_system.open_file(path, "x+b")) as file:
            file.write(encode_cells(key, [token], _CELL_BYTES), 0)

    def _read_token(self, path: str) -> list[int]:
        with contextlib.closing(self._file_system.open_file(path, "rb")) as file:
            return decode_cells(path, file.read(2 * _CELL_BYTES, 0), _CELL_BYTES) or [CORRUPT_TOKEN]
